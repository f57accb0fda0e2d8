"""Deriving features.csv from a reference dataset, or from several sites' summaries."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

import numpy as np
import polars as pl
from msgspec import UNSET
from msgspec.structs import replace

from mtfed.data.features import BIRTH_CODE
from mtfed.data.inspection.findings import format_codes
from mtfed.data.inspection.ranges import (
    estimate_lower_quartile,
    is_other_scale,
    is_small_factor,
    is_unambiguous_unit,
    keeps_lower_quartile,
)
from mtfed.data.meds.directory import MAPPING_FILE
from mtfed.data.rules.unit_names import is_equal_by_valence, normalize_unit
from mtfed.data.scaling import estimate_scaling, round_scaling
from mtfed.data.schema import DEFAULT_CODE_COUNT, MAXIMUM_CODE_COUNT
from mtfed.data.summary import (
    MINIMUM_VALUE_SUBJECT_COUNT,
    CodeStatistics,
    CodeSummary,
    SiteSummary,
    ValueSummary,
    find_common_unit,
)
from mtfed.data.vocabulary import get_family_prefix, select_spellings
from mtfed.protocol.code_selection import PRIMARY_LIMITS, mark_first_codes
from mtfed.protocol.definition import FeatureKind, FeatureSpec
from mtfed.protocol.errors import ConfigurationError, DataError

_ADDITIONAL_CODE_COUNT = 192
_MINIMUM_PREVALENCE = 0.005
_IMPOSSIBLE_RATIO = 50
"""Means that differ by more than this contradict the unit that both sites state."""
_RANGE_DISTANCE = 30
_RANGE_RATIO = 3
"""A range spans that many std, and at least that factor. It excludes a pH of 735 and a temperature of 0."""
_REGULATED_VARIATION = 0.1
_POSITIVE_VARIATION = 0.35
"""Of the coefficient of variation: up to which a quantity gets a range, and the minimum 0."""
_KIND_ORDER: tuple[FeatureKind, ...] = ("score", "measurement", "flag", "category", "occurrence")

_Scaling = tuple[float, float, str | None]
"""A mean, a std and their unit."""


def derive_features(
    directory: Path, *, code_count: int | None = None, excluded_subjects: pl.DataFrame | None = None
) -> tuple[FeatureSpec, ...]:
    """Derive the schema from a dataset that may be shared.

    `excluded_subjects` has a `subject_id` column and defaults to the held-out split.
    """
    statistics = CodeStatistics(directory, excluded_subjects)
    minimum_count = max(2, _MINIMUM_PREVALENCE * statistics.subject_count)
    codes = select_codes(statistics.subject_counts, statistics.value_counts, minimum_count, code_count)
    scalings = {
        code: (*estimate_scaling(table["numeric_value"].to_numpy()), find_common_unit(table))
        for code, table in statistics.iterate_values(codes)
    }
    features = tuple(
        _create_feature(
            code,
            scalings.get(code),
            statistics.propose_kind(code, has_scaling=code in scalings),
            statistics.propose_static(code),
            statistics.propose_dated(code),
        )
        for code in codes
    )
    if all(mark_first_codes(features, PRIMARY_LIMITS)):  # Otherwise the most common codes must be the first.
        return tuple(sorted(features, key=lambda feature: feature.code))
    return features


def combine_summaries(
    summaries: Mapping[str, SiteSummary],
    *,
    code_count: int | None = None,
    report_warning: Callable[[str], None],
) -> tuple[FeatureSpec, ...]:
    """Derive the schema from `summaries`, which are keyed by the name to use in messages."""
    subject_counts: Counter[str] = Counter()
    value_counts: Counter[str] = Counter()
    values: dict[str, dict[str, ValueSummary]] = defaultdict(dict)
    entries: dict[str, list[CodeSummary]] = defaultdict(list)
    spelling_counts: Counter[str] = Counter()
    for summary in summaries.values():
        spelling_counts.update({code: entry.subject_count for code, entry in summary.codes.items()})
    spellings = select_spellings(spelling_counts)
    for name, summary in summaries.items():
        for spelling, entry in summary.codes.items():
            subject_counts[code := spellings[spelling]] += entry.subject_count
            entries[code].append(entry)
            if entry.values:
                # An old summary lists each spelling.
                values[code][f"{name} ({spelling})" if name in values[code] else name] = entry.values
                value_counts[code] += entry.values.subject_count
    # The sums leave out the sites with few such subjects, so no minimum prevalence applies to them.
    codes = select_codes(subject_counts, value_counts, 0, code_count)
    common_codes = {
        spellings[spelling]
        for summary in summaries.values()
        for spelling, entry in summary.codes.items()
        if entry.subject_count >= MINIMUM_VALUE_SUBJECT_COUNT
    }
    if rare_codes := sorted(set(codes) - common_codes - {BIRTH_CODE}):
        report_warning(
            f"no site has {format_codes(rare_codes)} in the {MINIMUM_VALUE_SUBJECT_COUNT} subjects that a "
            "mean needs; give each measurement among them a mean and std, or its values are ignored"
        )
    features = tuple(
        _create_feature(
            code,
            _pool_values(code, values[code], report_warning) if code in values else None,
            _pool_kinds(entries[code]),
            flags.pop() if len(flags := {entry.is_static for entry in entries[code]}) == 1 else None,
            _pool_dated_flags([entry.is_dated for entry in entries[code]]),
        )
        for code in codes
    )
    if all(mark_first_codes(features, PRIMARY_LIMITS)):  # Otherwise the most common codes must be the first.
        return tuple(sorted(features, key=lambda feature: feature.code))
    return features


def _pool_dated_flags(flags: Sequence[bool | None]) -> bool | None:
    """Any site's dates forbid a time of day. Dates delay every site's results, so they need half of them."""
    if True in flags:
        return True if False not in flags and 2 * flags.count(True) >= len(flags) else None
    return False if False in flags else None


def _pool_kinds(entries: Sequence[CodeSummary]) -> FeatureKind | None:
    """Return the first kind of `_KIND_ORDER` that a site has, or None if it does not suit every site."""
    kinds = {entry.kind for entry in entries if entry.values} or {entry.kind for entry in entries}
    kind = next((kind for kind in _KIND_ORDER if kind in kinds), None)
    has_empty_events = kind == "measurement" and any(entry.kind == "occurrence" for entry in entries)
    return None if None in kinds or has_empty_events else kind


def select_codes(
    subject_counts: Mapping[str, int],
    value_counts: Mapping[str, int],
    minimum_count: float,
    code_count: int | None,
) -> list[str]:
    """Select `MEDS_BIRTH` and the `code_count` codes that the most subjects have.

    Routine measurements fill that list. Without `code_count`, each family of codes, such as `DIAGNOSIS//`
    or the codes without a value, therefore adds its next most common code in turn, if
    `minimum_count` subjects have it.
    """
    if code_count is not None and not 1 <= code_count <= MAXIMUM_CODE_COUNT:
        raise ConfigurationError(f"code_count is {code_count}; it must be from 1 to {MAXIMUM_CODE_COUNT}")
    ranking = sorted(
        subject_counts,
        key=lambda code: (code != BIRTH_CODE, -subject_counts[code], -value_counts[code], code),
    )
    if code_count is not None:
        return ranking[:code_count]
    family_sizes: Counter[tuple[str, bool]] = Counter()
    family_ranks = {}
    for code in ranking:
        family = get_family_prefix(code), value_counts[code] > 0
        family_ranks[code] = family_sizes[family]
        family_sizes[family] += 1
    candidates = [code for code in ranking[DEFAULT_CODE_COUNT:] if subject_counts[code] >= minimum_count]
    return (
        ranking[:DEFAULT_CODE_COUNT]
        + sorted(candidates, key=family_ranks.__getitem__)[:_ADDITIONAL_CODE_COUNT]
    )


def _pool_values(
    code: str, summaries: Mapping[str, ValueSummary], report_warning: Callable[[str], None]
) -> _Scaling:
    """Pool the moments of the sites whose unit agrees with that of a reference site.

    Among the sites that state the most common unit, or else among all, that site has the median mean.
    """
    # A site whose values are constant, such as one with a single ward, shows no unit by its range.
    names = sorted(
        (name for name, entry in summaries.items() if entry.std or entry.unit),
        key=lambda name: summaries[name].mean,
    )
    unit_counts = Counter(normalize_unit(summaries[name].unit) for name in names if summaries[name].unit)
    common_unit = max(unit_counts, key=unit_counts.__getitem__, default="")
    candidates = [name for name in names if normalize_unit(summaries[name].unit) == common_unit]
    candidates = [name for name in candidates if not summaries[name].is_verified] or candidates
    reference_name = candidates[len(candidates) // 2] if candidates else min(summaries)
    reference = summaries[reference_name]
    excluded_names = [name for name in names if _has_other_unit(code, summaries[name], reference)]
    stating_names = [name for name in excluded_names if summaries[name].unit]
    has_majority = 2 * len(excluded_names) < len(names) and len(stating_names) < (
        unit_counts[common_unit] or 1
    )
    for name in excluded_names:
        message = (
            f"code {code!r} has mean {_describe_mean(summaries[name])} in {name}, but "
            f"{_describe_mean(reference)} in {reference_name}; a site converts its units in {MAPPING_FILE}, "
            "or marks the code as verified there"
        )
        if not has_majority:
            raise DataError(message)
        report_warning(f"{message}. The scaling leaves out {name}")
    counts, means, stds = np.array(
        [
            (entry.subject_count, entry.mean, entry.std)
            for name, entry in summaries.items()
            if name not in excluded_names
        ]
    ).T
    mean = np.average(means, weights=counts) if np.ptp(means) else means[0]
    std = math.sqrt(np.average(stds**2 + (means - mean) ** 2, weights=counts))
    return *round_scaling(mean, std), reference.unit


def _describe_mean(values: ValueSummary) -> str:
    return f"{values.mean:g}" + (f" in unit {values.unit!r}" if values.unit else "")


def _has_other_unit(code: str, site: ValueSummary, reference: ValueSummary) -> bool:
    """Compare the stated units. Only where one is missing does the range decide."""
    low, high = sorted([site, reference], key=lambda values: values.mean)
    is_same_unit = False
    if site.unit and reference.unit:
        is_same_unit = normalize_unit(site.unit) == normalize_unit(reference.unit)
        if not is_same_unit:
            scaling = reference.mean, reference.std
            return not is_equal_by_valence(
                code, site.unit, reference.unit, mean=site.mean, reference_scaling=scaling
            )
    if (
        site.is_verified
        or not (site.std and reference.std)
        or is_unambiguous_unit(code, low.unit, low.mean, high.mean)
    ):
        return False
    if is_same_unit:
        return high.mean > _IMPOSSIBLE_RATIO * low.mean > 0 and high.std < high.mean
    if high.mean - low.mean > 3 * max(site.std, reference.std):
        return True
    if low.mean <= 0:
        return False
    variation = max(site.std / site.mean, reference.std / reference.mean)
    subject_count = 1 / (1 / site.subject_count + 1 / reference.subject_count)
    if is_small_factor(code, (site.mean, site.std), (reference.mean, reference.std), subject_count):
        return True
    if keeps_lower_quartile(estimate_lower_quartile(low.mean, low.std), high.mean, high.std):
        return False
    return is_other_scale(high.mean / low.mean, variation, subject_count)


def _create_feature(
    code: str,
    scaling: _Scaling | None,
    kind: FeatureKind | None,
    is_static: bool | None,
    is_dated: bool | None,
) -> FeatureSpec:
    spec = FeatureSpec(
        code=code,
        kind=kind or UNSET,
        is_static=UNSET if is_static is None else is_static,
        is_dated=UNSET if is_dated is None else is_dated,
    )
    if scaling is None:
        return spec
    mean, std, unit = scaling
    spec = replace(spec, mean=mean, std=std, unit=unit or UNSET)
    if kind == "flag":
        return replace(spec, minimum=0.0, maximum=1.0) if 0 <= mean <= 1 else replace(spec, kind=UNSET)
    if kind != "measurement" or std > _POSITIVE_VARIATION * mean:
        return spec
    if std > _REGULATED_VARIATION * mean:  # A lactate that varies little in a ward is tenfold in shock.
        return replace(spec, minimum=0.0)
    low = max(min(mean - _RANGE_DISTANCE * std, mean / _RANGE_RATIO), 0.0)
    high = max(mean + _RANGE_DISTANCE * std, mean * _RANGE_RATIO)
    return replace(spec, minimum=float(f"{low:.3g}"), maximum=float(f"{high:.3g}"))
