"""Deriving features.csv from a reference dataset, or from several sites' summaries."""

import math
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Mapping
from pathlib import Path

import numpy as np
import polars as pl

from mtfed.data.directory import MAPPING_FILE
from mtfed.data.features import BIRTH_CODE
from mtfed.data.scaling import estimate_scaling, round_scaling
from mtfed.data.schema import DEFAULT_CODE_COUNT, MAXIMUM_CODE_COUNT
from mtfed.data.summary import CodeStatistics, SiteSummary, ValueSummary
from mtfed.data.units import is_other_scale
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import ConfigurationError, DataError

_ADDITIONAL_CODE_COUNT = 192
_MINIMUM_PREVALENCE = 0.005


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
        code: estimate_scaling(table["numeric_value"].to_numpy())
        for code, table in statistics.iterate_values(codes)
    }
    return _create_features(codes, scalings)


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
    for name, summary in summaries.items():
        for code, entry in summary.codes.items():
            subject_counts[code] += entry.subject_count
            if entry.values:
                values[code][name] = entry.values
                value_counts[code] += entry.values.subject_count
    # The sums leave out the sites with few such subjects, so no minimum prevalence applies to them.
    codes = select_codes(subject_counts, value_counts, 0, code_count)
    return _create_features(
        codes, {code: _pool_values(code, values[code], report_warning) for code in codes if code in values}
    )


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
        prefix = re.match(r"[^/:]+(?=[/:])", code)
        family = prefix[0] if prefix else "", value_counts[code] > 0
        family_ranks[code] = family_sizes[family]
        family_sizes[family] += 1
    candidates = [code for code in ranking[DEFAULT_CODE_COUNT:] if subject_counts[code] >= minimum_count]
    return (
        ranking[:DEFAULT_CODE_COUNT]
        + sorted(candidates, key=family_ranks.__getitem__)[:_ADDITIONAL_CODE_COUNT]
    )


def _pool_values(
    code: str, summaries: Mapping[str, ValueSummary], report_warning: Callable[[str], None]
) -> tuple[float, float]:
    """Pool the moments of the sites whose unit agrees with that of the site with the median mean."""
    # A site whose values are constant, such as one with a single ward, shows no unit.
    names = sorted((name for name in summaries if summaries[name].std), key=lambda name: summaries[name].mean)
    excluded_names = []
    if names:
        median_name = names[len(names) // 2]
        median = summaries[median_name]
        excluded_names = [name for name in names if _has_other_unit(summaries[name], median)]
    for name in excluded_names:
        message = (
            f"code {code!r} has mean {summaries[name].mean:g} in {name}, but {median.mean:g} in "
            f"{median_name}; a site converts its units in {MAPPING_FILE}"
        )
        if 2 * len(excluded_names) >= len(names):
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
    return round_scaling(mean, math.sqrt(np.average(stds**2 + (means - mean) ** 2, weights=counts)))


def _has_other_unit(site: ValueSummary, reference: ValueSummary) -> bool:
    if abs(site.mean - reference.mean) > 3 * max(site.std, reference.std):
        return True
    low, high = sorted([site.mean, reference.mean])
    if low <= 0:
        return False
    variation = max(site.std / site.mean, reference.std / reference.mean)
    return is_other_scale(high / low, variation, 1 / (1 / site.subject_count + 1 / reference.subject_count))


def _create_features(
    codes: Collection[str], scalings: Mapping[str, tuple[float, float]]
) -> tuple[FeatureSpec, ...]:
    return tuple(
        FeatureSpec(code=code, mean=scalings[code][0], std=scalings[code][1])
        if code in scalings
        else FeatureSpec(code=code)
        for code in sorted(codes)
    )
