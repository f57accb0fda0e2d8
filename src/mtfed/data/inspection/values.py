"""Deciding whether a dataset's values have the schema's units."""

import functools
from collections.abc import Iterator, Sequence

import numpy as np
import polars as pl
from numpy.typing import NDArray

from mtfed.data.inspection.findings import COHORT_SUBJECT_COUNT, MINIMUM_DEFECT_COUNT, Finding, format_codes
from mtfed.data.inspection.profiling import DEFECT_FRACTION_LIMIT, Profile
from mtfed.data.inspection.ranges import Deviation, classify_range
from mtfed.data.meds.directory import MAPPING_FILE
from mtfed.data.rules.codes import CONVERTED_PREFIX, CodeMatcher, get_stated_unit
from mtfed.data.rules.unit_names import is_equal_by_valence, normalize_unit
from mtfed.data.vocabulary import normalize_code
from mtfed.protocol.definition import FeatureSpec

_EXTREME_DISTANCE = 30.0
_DIVALENT_DISTANCE = 4.0
_TEXT_CODE_FRACTION_LIMIT = 0.015
_USUAL_DISTANCE = 3.0
_USUAL_TAIL_FRACTION = 0.05
_USUAL_RATIOS = (0.7, 1.4)
"""`classify_range` accepts values that are within all three."""


def inspect_values(profile: Profile) -> Iterator[Finding]:
    yield from _inspect_conversions(profile)
    yield from _inspect_mixed_units(profile)
    key = ("code_index", "unit")
    sample = _select_unusual_series(profile, profile.series.filter(pl.col("value_count") > 0))
    for (index, unit), series in sample.sort(key).group_by(key, maintain_order=True):
        spec = profile.features[index]
        if finding := _compare_stated_units(
            spec, unit or "", (series["value_sum"] / series["value_count"]).to_numpy()
        ):
            yield finding
        elif index not in profile.verified_indexes:
            yield from _inspect_range(spec, unit or "", series, profile.subjects.height)
    yield from _inspect_missing_values(profile)
    yield from _inspect_rejected_values(profile)


def _select_unusual_series(profile: Profile, series: pl.DataFrame) -> pl.DataFrame:
    """Omit each code and unit that no test can refuse, so that a large schema needs few calls per code."""
    key, value = ["code_index", "unit"], pl.col("value_sum") / pl.col("value_count")
    specs = pl.DataFrame(
        [(spec.mean, spec.std, spec.unit or None) for spec in profile.features],
        {"mean": pl.Float64, "std": pl.Float64, "schema_unit": pl.String},
        orient="row",
    )
    mean, std, schema_unit = (pl.lit(column).gather(pl.col("code_index")) for column in specs)
    groups = (
        series.select(*key, ratio=value / mean, distance=(value - mean).abs() / std, schema_unit=schema_unit)
        .group_by(*key, "schema_unit")
        .agg(
            is_distant=(pl.col("distance") > _USUAL_DISTANCE).mean() >= _USUAL_TAIL_FRACTION,
            is_rescaled=(pl.len() >= MINIMUM_DEFECT_COUNT)
            & ~(pl.mean("ratio").is_between(*_USUAL_RATIOS) & pl.median("ratio").is_between(*_USUAL_RATIOS)),
        )
    )
    has_other_unit = (pl.col("unit") != pl.col("schema_unit")).fill_null(False)
    unusual = groups.filter(pl.col("is_distant") | pl.col("is_rescaled") | has_other_unit)
    return series.join(unusual, key, "semi", nulls_equal=True)


def _inspect_rejected_values(profile: Profile) -> Iterator[Finding]:
    counts = profile.readings.group_by("code_index").agg(
        pl.sum("event_count", "rejected_count", "empty_count")
    )
    for column, description in (
        ("rejected_count", "have a value outside of the range in features.csv, which counts as missing"),
        ("empty_count", "have no result, and are ignored because features.csv has the kind measurement"),
    ):
        is_common = pl.col(column) > DEFECT_FRACTION_LIMIT * pl.col("event_count")
        if indexes := counts.filter(is_common)["code_index"].sort().to_list():
            codes = format_codes(profile.features[index].code for index in indexes)
            yield Finding(f"many events of {codes} {description}")


def _inspect_conversions(profile: Profile) -> Iterator[Finding]:
    """Find a code that the mapping is meant to convert, although no line matches any of its results."""
    mapping, matcher = profile.mapping, CodeMatcher(profile.features)
    stated = profile.series.filter(pl.col("value_count") > 0).group_by("code_index")
    units_by_index = dict(stated.agg(pl.col("unit").fill_null("").unique().sort()).iter_rows())
    for local_code, code in mapping.converted_codes.items():
        if (index := matcher.find_index(code)) is None:
            continue
        spec = profile.features[index]
        units = units_by_index.get(index, [])
        rules = (mapping.find_rule(name, unit) for name in (local_code, code) for unit in units)
        if (
            any(unit.startswith(CONVERTED_PREFIX) for unit in units)
            or any(rule and not rule.is_conversion for rule in rules)
            or all(_has_schema_unit(spec, unit) for unit in units)
        ):
            continue
        yield Finding(
            f"{MAPPING_FILE} converts {local_code!r} to {spec.code!r}, but no line matches the results of "
            f"{spec.code!r} in unit {format_codes(units)}; correct the line's local_code and unit, or "
            "add a line for those results",
            # A line for another local code may belong to a source system that this dataset lacks.
            "wrong_unit" if local_code == normalize_code(code) else None,
        )


def _inspect_mixed_units(profile: Profile) -> Iterator[Finding]:
    """Find a code with values in two units, which no unit of the schema would show."""
    stated = profile.series.filter(pl.col("value_count") > 0).drop_nulls("unit")
    codes = (
        stated.group_by("code_index")
        .agg(pl.col("unit").unique().sort())
        .filter(pl.col("unit").list.len() > 1)
    )
    for index, spellings in codes.sort("code_index").iter_rows():
        if index not in profile.verified_indexes and (
            finding := _compare_mixed_units(profile.features[index], spellings)
        ):
            yield finding


def describe_unit_conflict(spec: FeatureSpec, units: Sequence[str], *, is_verified: bool) -> str | None:
    """Return why one subject's results in `units` are refused, if they are."""
    if spec.mean is None:
        return None
    findings = [_compare_stated_units(spec, unit, np.empty(0)) for unit in units]
    findings.append(None if is_verified else _compare_mixed_units(spec, units))
    return next((finding.message for finding in findings if finding), None)


def _compare_mixed_units(spec: FeatureSpec, spellings: Sequence[str]) -> Finding | None:
    units = list(
        {normalize_unit(unit): unit for unit in filter(None, map(get_stated_unit, spellings))}.values()
    )
    assert spec.mean is not None and spec.std is not None
    is_equal = functools.partial(
        is_equal_by_valence, spec.code, mean=None, reference_scaling=(spec.mean, spec.std)
    )
    if spec.unit or all(is_equal(unit, units[0]) for unit in units[1:]):
        return None
    return Finding(
        f"code {spec.code!r} has results in the units {format_codes(units)}; add a line with "
        f"each unit and its factor to {MAPPING_FILE}, with factor 1 if the units are equal",
        "wrong_unit",
    )


def _compare_stated_units(spec: FeatureSpec, unit: str, values: NDArray[np.floating]) -> Finding | None:
    """`values` has each subject's mean."""
    assert spec.mean is not None and spec.std is not None
    stated_unit = get_stated_unit(unit)
    if not (spec.unit and stated_unit) or _has_schema_unit(spec, unit):
        return None
    # A few subjects suffice if a valence of 2 would put most of them far outside of the schema's range.
    divalent_values = values * (2 if "eq" in normalize_unit(spec.unit) else 0.5)
    distant_count = (abs(divalent_values - spec.mean) > _DIVALENT_DISTANCE * spec.std).sum()
    has_evidence = len(values) >= COHORT_SUBJECT_COUNT or (
        distant_count >= MINIMUM_DEFECT_COUNT and 2 * distant_count > len(values)
    )
    mean, scaling = values.mean() if has_evidence else None, (spec.mean, spec.std)
    if is_equal_by_valence(spec.code, stated_unit, spec.unit, mean=mean, reference_scaling=scaling):
        return None
    return Finding(
        f"code {spec.code!r} has results in {stated_unit!r}, but the schema has {spec.unit!r}; add a "
        f"line with that unit and its factor to {MAPPING_FILE}, with factor 1 if the units are equal",
        "wrong_unit",
    )


def _inspect_range(
    spec: FeatureSpec, unit: str, series: pl.DataFrame, subject_count: int
) -> Iterator[Finding]:
    """Only where a unit is unstated does the range decide."""
    assert spec.mean is not None and spec.std is not None
    values, stated_unit = series["value_sum"] / series["value_count"], get_stated_unit(unit)
    is_same_unit = _has_schema_unit(spec, unit)
    deviation = classify_range(series, code=spec.code, unit=stated_unit, mean=spec.mean, std=spec.std)
    local_unit = unit.removeprefix(CONVERTED_PREFIX)
    conversion, schema_unit = (
        " after its conversion" * (local_unit != unit),
        f" in {spec.unit!r}" * bool(spec.unit),
    )
    message = (
        f"code {spec.code!r}{f' in unit {local_unit!r}' if local_unit else ''} has values around "
        f"{values.quantile(0.1):.4g} to {values.quantile(0.9):.4g}{conversion}, but the schema has mean "
        f"{spec.mean:g} and std {spec.std:g}{schema_unit}"
    )
    advice = f"convert the unit in {MAPPING_FILE}"
    if deviation == Deviation.OTHER_UNIT and not conversion:
        # `inspect_profile` adds the other remedy for a case mix, `verified`.
        name = f"{stated_unit!r} " if stated_unit else ""
        steps = [f"have the administrator add the unit {name}to features.csv"] * (not spec.unit)
        steps += ["state it in the events' unit column"] * (not stated_unit)
        advice = f"if the units differ, {advice}. If they are the same, {' and '.join(steps)}"
    if deviation == Deviation.IMPOSSIBLE or (deviation == Deviation.OTHER_UNIT and not is_same_unit):
        yield Finding(f"{message}; {advice}", "wrong_unit")
    elif deviation == (Deviation.OTHER_UNIT if is_same_unit else Deviation.CASE_MIX):
        yield Finding(f"{message}; they are accepted as a case mix, so make sure that the unit is correct")
    # One or two subjects cannot show a unit, but a prediction for them must not be silently wrong.
    elif (
        subject_count < MINIMUM_DEFECT_COUNT
        and ((values - spec.mean).abs() > _EXTREME_DISTANCE * spec.std).all()
    ):
        yield Finding(f"{message}; {advice}")


def _has_schema_unit(spec: FeatureSpec, unit: str) -> bool:
    return normalize_unit(get_stated_unit(unit)) == normalize_unit(spec.unit) if spec.unit else False


def _inspect_missing_values(profile: Profile) -> Iterator[Finding]:
    """Find codes whose numbers were lost, for example to `text_value`."""
    indexes = {index for index, spec in enumerate(profile.features) if spec.mean is not None}
    codes = (
        profile.series.filter(pl.col("code_index").is_in(indexes - profile.verified_indexes))
        .group_by("code_index")
        .agg(pl.len(), pl.col("number_count").sum())
        .filter(pl.col("len") >= COHORT_SUBJECT_COUNT)
        .sort("code_index")
    )
    names = [profile.features[index].code for index in codes.filter(number_count=0)["code_index"]]
    # A large schema has a few codes whose results are nearly always text.
    if len(names) > _TEXT_CODE_FRACTION_LIMIT * codes.height:
        message = f"no event of {format_codes(names)} has a numeric_value, but the schema expects one"
        yield Finding(message, "wrong_unit" if 2 * len(names) >= codes.height else None)
