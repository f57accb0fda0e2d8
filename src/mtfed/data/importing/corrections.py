"""Deciding which stored event an imported one corrects."""

from collections import defaultdict

import polars as pl

from mtfed.data.rules.dates import is_date, is_day_end, is_midnight, survey_times
from mtfed.data.rules.mapping import CodeMapping, MappingRule
from mtfed.data.rules.text_results import UNPADDED_CODE_PATTERN, list_terminology_fields
from mtfed.data.rules.unit_names import normalize_unit
from mtfed.data.scaling import SENTINELS
from mtfed.data.vocabulary import normalize_spelling
from mtfed.protocol.errors import DataError

_TEXT, _NUMBER = pl.col("text_value"), pl.col("numeric_value").cast(pl.String)
_SENTINEL_BOUND_PATTERN = rf"^[<>≤≥]=?\s*({'|'.join(map(str, SENTINELS))})(?:\.0*)?$"
_IS_NEW_TEXT = _TEXT.str.contains(f"(?i)^none$|{UNPADDED_CODE_PATTERN}")
"""Releases up to 0.4.0 may have stored only the number of such a text."""
_BOUND_NUMBER = _TEXT.str.extract(_SENTINEL_BOUND_PATTERN).cast(pl.Float32).cast(pl.String)
"""A bound such as >999 may be stored as only its number, or as only its text."""
_TEXT_NUMBER = _TEXT.str.extract(r"^(-?(?:0|[1-9]\d{0,6})(?:\.\d+)?)$").cast(pl.Float32).cast(pl.String)
"""Another tool may store a number as text. A leading zero or more digits make it an identifier."""
_RESULT = pl.coalesce(pl.when(_IS_NEW_TEXT).then(_NUMBER), _BOUND_NUMBER, _TEXT_NUMBER, _TEXT, _NUMBER)
_IS_UTC_DATE = is_day_end(pl.col("time"))
"""A value of a DATE column, or a date that was imported before the offset was stated."""
_TIME_OR_DATE = pl.when(is_day_end(pl.col("local_time"))).then("local_time").otherwise("time")
_CODE_AND_UNIT = pl.col("code") + "\0" + pl.col("unit").fill_null("")
RESULT_KEY = [*map(pl.col, ("subject_id", "code", "unit")), _TIME_OR_DATE, _RESULT]
"""It is equal for one cell, whether or not an import has stored both its text and its number."""


def create_event_key(
    stored: pl.DataFrame, rows: pl.DataFrame, mapping: CodeMapping, dated_results: str | None
) -> list[pl.Expr]:
    """Return the key by which `rows` replace `stored` events. Both have `local_time` and `is_birth`.

    A time identifies a result, but one date can have several. Raise `DataError` if a result may correct a
    stored one of its date or add to it, and `dated_results` does not say which.
    """
    time, code = pl.col("local_time"), pl.col("code")
    columns = ["subject_id", "code", "local_time"]
    events = pl.concat(
        [stored.select(columns), rows.select(columns)] if stored.height else [rows[:0][columns]]
    )
    # Release 0.2.0 and other tools store a date as 00:00, but an hourly series has a real 00:00.
    kinds = events.group_by("code").agg(
        is_dated=is_date(time).all() | (is_date(time) & ~is_midnight(time)).any()
    )
    midnight_codes = survey_times([events]).date_codes
    date_codes = [*kinds.filter("is_dated")["code"], *midnight_codes]
    is_dated = (is_date(time) & code.is_in(date_codes)) | _IS_UTC_DATE
    date = pl.when(~_IS_UTC_DATE).then(time).otherwise("time").dt.date()
    common_code = code.replace(_select_common_spellings(stored, rows, mapping))
    if suffixes := _list_unit_suffixes(stored, rows, mapping):
        suffix = _CODE_AND_UNIT.replace_strict(suffixes, default="")
        # A result without a unit, such as "cancelled", stands for every unit of its sample.
        sample = pl.struct("subject_id", "code", "time")
        samples = pl.concat(
            table.filter(suffix == "", _TEXT.is_not_null()).select(sample).to_series()
            for table in (stored, rows)
        )
        common_code += pl.when(sample.is_in(samples.implode())).then(pl.lit("")).otherwise(suffix)
    if dated_results == "replace" and stored.height:
        is_dated &= ~_select_timed_midnights(stored, rows, set(date_codes) - set(midnight_codes), date)
    has_time_key = ~pl.col("is_birth") | _RESULT.is_not_null()  # A subject has one birth.
    key = [
        pl.col("subject_id"),
        common_code,
        pl.when(has_time_key & is_dated).then(date),
        pl.when(has_time_key & ~is_dated).then("time"),
    ]
    # The diagnoses 038.9 and 38.9 are two results, unless their date also has that number without a text.
    fields = list_terminology_fields(events["code"].drop_nulls().unique(), mapping)
    number_key = pl.struct("subject_id", common_code, date, "numeric_value")
    numbers = pl.concat(
        table.filter(code.is_in(fields), is_dated, _TEXT.is_null()).select(number_key).to_series()
        for table in (stored, rows if stored.height else stored)
    )
    has_text_key = code.is_in(fields) & ~number_key.is_in(numbers.implode())
    result = pl.coalesce(pl.when(has_text_key).then(_TEXT), _RESULT)
    if dated_results is None:
        day_key = ["subject_id", "code", "date"]
        old, new = (
            table.filter(is_dated).with_columns(common_code, date=date, result=result).drop_nulls("result")
            for table in (stored, rows)
        )
        absent = old.join(new, [*day_key, "result"], "anti")
        conflicts = new.join(old, [*day_key, "result"], "anti").join(absent, day_key, "semi")
        if conflicts.height:
            path, line_number, name = conflicts.sort("path", "line").select("path", "line", "code").row(0)
            name = name.partition("\0")[0]
            raise DataError(
                f"{path}, line {line_number} has a result of {name!r} with only a date, and another one is "
                "stored for that subject and date. Pass --dated-results replace if an export has all of a "
                "date's results of a code, or --dated-results add if it has only new ones"
            )
    return key if dated_results == "replace" else [*key, pl.when(is_dated).then(result)]


def _list_unit_suffixes(stored: pl.DataFrame, rows: pl.DataFrame, mapping: CodeMapping) -> dict[str, str]:
    """By `_CODE_AND_UNIT`, distinguish the units that `mapping` gives different codes of the schema."""
    if not (stored.height and any(unit for _, unit in mapping.rules)):
        return {}
    groups: defaultdict[str, dict[str, str]] = defaultdict(dict)
    for table in (stored, rows):
        pairs = table.select("code", "unit").drop_nulls("code").unique().with_columns(key=_CODE_AND_UNIT)
        for code, unit, key in pairs.rows():
            if rule := mapping.find_rule(code, unit):
                groups[mapping.get_key(code)][key] = f"\0{normalize_spelling(rule.code or '')}"
    return {
        key: suffix
        for group in groups.values()
        if len(set(group.values())) > 1
        for key, suffix in group.items()
    }


def _select_timed_midnights(
    stored: pl.DataFrame, rows: pl.DataFrame, codes: set[str], date: pl.Expr
) -> pl.Expr:
    """Select the 00:00 of `codes` in a series with times of day, unless a dated result repeats it."""
    time, series_key = pl.col("local_time"), ["subject_id", "code"]
    events = pl.concat(
        table.filter(pl.col("code").is_in(list(codes))).select(
            *series_key, time, date=date, result=_RESULT, is_dated=is_day_end(time) | _IS_UTC_DATE
        )
        for table in (stored, rows)
    )
    is_dated, day_key = pl.col("is_dated"), [*series_key, "date"]
    midnights = events.filter(is_midnight(time), (~is_dated & ~is_midnight(time)).any().over(series_key))
    repeats = midnights.join(events.filter(is_dated), [*day_key, "result"], "semi", nulls_equal=True)
    key = pl.struct(*series_key, time)
    return key.is_in(midnights.join(repeats, day_key, "anti").select(key).to_series().implode())


def _select_common_spellings(
    stored: pl.DataFrame, rows: pl.DataFrame, mapping: CodeMapping
) -> dict[str, str]:
    """Map the spellings of one measurement to one of them.

    Spellings such as `Co` and `CO` are two measurements if their rules or units differ, or if `stored` or
    `rows` has both for one subject and time.
    """
    groups: defaultdict[tuple[str, MappingRule | None], list[str]] = defaultdict(list)
    for code in pl.concat([stored["code"], rows["code"]]).drop_nulls().unique() if stored.height else ():
        groups[normalize_spelling(code), mapping.find_rule(code)].append(code)
    spellings = {code: min(codes) for codes in groups.values() if len(codes) > 1 for code in codes}
    if not spellings:
        return {}
    events = pl.concat(
        table.filter(pl.col("code").is_in(list(spellings))).select(
            "subject_id",
            "time",
            "code",
            "unit",
            is_stored=table is stored,
            common=pl.col("code").replace(spellings),
        )
        for table in (stored, rows)
    )
    units = {unit: normalize_unit(unit) or None for unit in events["unit"].drop_nulls().unique()}
    has_two_units = pl.col("unit").replace(units).drop_nulls().n_unique().over("common") > 1
    has_both_spellings = pl.n_unique("code").over("common", "is_stored", "subject_id", "time") > 1
    distinct = set(events.filter(has_two_units | has_both_spellings)["common"].unique())
    return {code: common for code, common in spellings.items() if common not in distinct}
