"""Deciding whether a dataset's values have the schema's units."""

from collections.abc import Iterator

import polars as pl

from mtfed.data.inspection.findings import COHORT_SUBJECT_COUNT, MINIMUM_DEFECT_COUNT, Finding, format_codes
from mtfed.data.inspection.profiling import Profile
from mtfed.data.meds.directory import MAPPING_FILE
from mtfed.data.rules.codes import CONVERTED_PREFIX, CodeMatcher, get_stated_unit
from mtfed.data.rules.unit_names import is_equal_by_valence, normalize_unit
from mtfed.data.rules.units import Deviation, classify_range
from mtfed.data.vocabulary import normalize_code
from mtfed.protocol.definition import FeatureSpec

_EXTREME_DISTANCE = 30.0
_DIVALENT_DISTANCE = 4.0
_TEXT_CODE_FRACTION_LIMIT = 0.015


def inspect_values(profile: Profile) -> Iterator[Finding]:
    yield from _inspect_conversions(profile)
    sample = profile.series.filter(pl.col("value_count") > 0)
    key = ("code_index", "unit")
    for (index, unit), series in sample.sort(key).group_by(key, maintain_order=True):
        spec = profile.features[index]
        if finding := _compare_stated_units(spec, unit or "", series):
            yield finding
        elif index not in profile.verified_indexes:
            yield from _inspect_range(spec, unit or "", series, profile.subjects.height)
    yield from _inspect_missing_values(profile)


def _inspect_conversions(profile: Profile) -> Iterator[Finding]:
    """Find a code that the mapping is meant to convert, although no line matches any of its results."""
    mapping, matcher = profile.mapping, CodeMatcher(profile.features)
    for local_code, code in mapping.converted_codes.items():
        if (index := matcher.find_index(code)) is None:
            continue
        spec = profile.features[index]
        units = (
            profile.series.filter(pl.col("value_count") > 0, code_index=index)["unit"].fill_null("").unique()
        )
        rules = (mapping.find_rule(name, unit) for name in (local_code, code) for unit in units)
        if (
            units.str.starts_with(CONVERTED_PREFIX).any()
            or any(rule and not rule.is_conversion for rule in rules)
            or all(_has_schema_unit(spec, unit) for unit in units)
        ):
            continue
        yield Finding(
            f"{MAPPING_FILE} converts {local_code!r} to {spec.code!r}, but no line matches the results of "
            f"{spec.code!r} in unit {format_codes(units.sort())}; correct the line's local_code and unit, or "
            "add a line for those results",
            # A line for another local code may belong to a source system that this dataset lacks.
            "wrong_unit" if local_code == normalize_code(code) else None,
        )


def _compare_stated_units(spec: FeatureSpec, unit: str, series: pl.DataFrame) -> Finding | None:
    assert spec.mean is not None and spec.std is not None
    values, stated_unit = (series["value_sum"] / series["value_count"]).to_numpy(), get_stated_unit(unit)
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
