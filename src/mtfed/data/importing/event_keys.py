"""Describing stored and imported events in the terms by which they are compared."""

from collections.abc import Sequence
from dataclasses import dataclass

import polars as pl

from mtfed.data.importing.births import list_birth_codes
from mtfed.data.meds.events import TIME_RANGE
from mtfed.data.meds.foreign_columns import ForeignColumns
from mtfed.data.rules import calendar, times
from mtfed.data.rules.mapping import CodeMapping
from mtfed.data.rules.records import DataRules
from mtfed.data.rules.result_words import is_result_word
from mtfed.data.rules.unit_names import normalize_unit
from mtfed.data.rules.zones import HospitalZones, compute_offsets
from mtfed.data.sources.cells import parse_result
from mtfed.data.store.facts import DATE, EVENT_FACTS, EXACT, INSTANT, OFFSET, SOURCE_FACTS, TIME_TYPE
from mtfed.data.store.shards import Shard, select_batch
from mtfed.data.store.statuses import list_excluded_statuses, normalize_status
from mtfed.data.store.versions import VERSION_SCHEMA, VERSIONS_COLUMN, has_versions, list_versions
from mtfed.data.vocabulary import normalize_spelling

_COMPARED_SCHEMA = pl.Schema({**EVENT_FACTS, "time": TIME_TYPE, "batch": pl.Int32()})
STATE_SCHEMA = pl.Schema({**_COMPARED_SCHEMA, **SOURCE_FACTS})
_ORIGIN_COLUMNS = ("batch", "source_index", "source_line")
_PLAIN_NUMBER = r"^-?(?:0|[1-9]\d{0,6})(?:\.\d+)?$"
"""Another tool may store such a number as text. A leading zero or more digits make it an identifier."""
_CODE, _TIME, _KIND = pl.col("code"), pl.col("time"), pl.col("time_kind")
_NUMBER, _TEXT = pl.col("numeric_value"), pl.col("text_value")


def convert_rows(rows: pl.DataFrame, zone: str | None = None) -> pl.DataFrame:
    """Give `rows`, which another tool may have written in `zone`, the columns and types of imported ones."""
    if "numerical_value" in rows:  # Early MEDS tools wrote this name.
        rows = rows.with_columns(numeric_value=pl.coalesce(pl.col("^numeric(al)?_value$").cast(pl.Float32)))
    rows = (
        rows.select(
            (pl.col(name) if name in rows else pl.lit(None)).cast(data_type, strict=False).alias(name)
            for name, data_type in _COMPARED_SCHEMA.items()
        )
        if rows.height
        else _COMPARED_SCHEMA.to_frame()
    )
    if zone:
        offsets = pl.when(_KIND.is_null()).then(compute_offsets(rows["time"], zone))
        rows = rows.with_columns(pl.coalesce("utc_offset_seconds", offsets))
    return rows.with_columns(pl.col("code", "text_value").str.strip_chars(), _NUMBER.fill_nan(None))


def hash_facts(rows: pl.DataFrame) -> pl.Series:
    """Hash what each row and its versions state, whichever import has stored them."""
    names = [name for name in _COMPARED_SCHEMA if name not in _ORIGIN_COLUMNS]
    versions = list_versions(rows.select("^previous_versions$", pl.row_index("row")), "row")
    version_hash = pl.struct(name for name in VERSION_SCHEMA if name not in _ORIGIN_COLUMNS).hash()
    sums = versions.group_by("row").agg(versions=version_hash.bitwise_xor())
    facts = rows.select(names).with_row_index("row").join(sums, "row", "left", maintain_order="left")
    return facts.drop("row").hash_rows()


def _convert_times(times: pl.Series) -> pl.Series:
    return times.cast(TIME_TYPE).clip(*TIME_RANGE)


@dataclass(frozen=True)
class EventDescriber:
    rules: DataRules
    mapping: CodeMapping
    zones: HospitalZones
    modifier_columns: Sequence[str]

    def convert_shards(self, shards: Sequence[Shard]) -> pl.DataFrame:
        """Return `STATE_SCHEMA` and the versions, with what the reader takes from another tool's columns."""
        ignored_names, tables = self.rules.stated.ignored_columns, [STATE_SCHEMA.to_frame()]
        modifier_names = [name for name in self.modifier_columns if name not in ignored_names]
        for shard in (shard for shard in shards if shard.rows.height):
            columns = ForeignColumns(shard.column_types, modifier_names, ignored_names)
            rows = convert_rows(columns.remove_false_facts(shard.rows), shard.zone)
            rows = columns.add_facts(rows, shard.rows, _convert_times)
            if "batch" in shard.rows:  # Another tool's column may have the name of a fact.
                batch = select_batch(shard.rows.columns)
                facts = (
                    pl.when(batch.is_not_null()).then(pl.col(name).cast(kind, strict=False))
                    for name, kind in SOURCE_FACTS.items()
                    if name in shard.rows
                )
                rows = rows.with_columns(shard.rows.select(pl.col("subject_id"), batch, *facts))
            tables.append(
                rows.with_columns(shard.rows[VERSIONS_COLUMN]) if has_versions(shard.rows) else rows
            )
        return pl.concat(tables, how="diagonal")

    def describe_events(self, stored: pl.DataFrame, rows: pl.DataFrame) -> pl.DataFrame:
        """Return the `stored` events and then `rows`, with `is_new`, and their `index` in either."""
        old = stored.select(_COMPARED_SCHEMA.names()).with_row_index()
        new = convert_rows(rows).with_row_index()
        events = pl.concat([old.with_columns(is_new=False), new.with_columns(is_new=True)], rechunk=True)
        return self._describe_units(self._describe_times(self._describe_results(events)))

    def _describe_results(self, events: pl.DataFrame) -> pl.DataFrame:
        """`result` is equal for two spellings of one result. A row that `has_value` can correct one."""
        excluded = list_excluded_statuses(events["status"], self.rules.stated)
        is_number = _TEXT.str.contains(_PLAIN_NUMBER) & (
            _NUMBER.is_null() | (_TEXT.cast(pl.Float32, strict=False) == _NUMBER)
        )
        events = events.with_columns(
            pl.coalesce(_NUMBER, pl.when(is_number).then(_TEXT).cast(pl.Float32)),
            pl.when(~is_number, _TEXT != "").then(_TEXT),
            number_text=pl.coalesce("number_text", pl.when(is_number).then(_TEXT)),
            is_birth=_CODE.is_in(list_birth_codes(events["code"].drop_nulls().unique(), self.mapping)),
            is_excluded=pl.col("status").is_in(excluded.implode()).fill_null(False),
            status=normalize_status(pl.col("status")),
            modifier=pl.col("modifier").str.to_lowercase(),
            written_modifier="modifier",
        )
        texts = events["text_value"].drop_nulls().unique()
        numbers = {text: parse_result(text)[0] for text in texts.filter(texts.str.contains(r"\d"))}
        text_number = _TEXT.replace_strict(numbers, default=None, return_dtype=pl.Float32)
        # A word or a bound is the result. A text such as `Oriented` beside 5 only describes it.
        is_result = _NUMBER.is_null() | text_number.is_not_null() | is_result_word(_TEXT)
        padded_number = pl.when(pl.col("number_text").str.contains(r"^0\d")).then("number_text")
        birth_time = pl.when("is_birth", _NUMBER.is_null(), _TEXT.is_null()).then(times.START_TIME)
        is_unknown_birth = calendar.is_placeholder_birth(birth_time) | calendar.is_maximum_date(birth_time)
        has_value = _NUMBER.is_not_null() | (_TEXT != "None") | ~is_unknown_birth
        return events.with_columns(
            result=pl.coalesce(
                pl.when(is_result).then(_TEXT),
                padded_number,
                _NUMBER.cast(pl.String),
                birth_time.cast(pl.String),
            ),
            value=pl.coalesce(_NUMBER, text_number),
            has_value=has_value.fill_null(False),
            is_birth=pl.col("is_birth") & _NUMBER.is_null() & _TEXT.is_null(),
        )

    def _describe_times(self, events: pl.DataFrame) -> pl.DataFrame:
        """`day` is the local start of the period that an event's time is or, if `is_dated`, stands for."""
        stated, codes = self.rules.stated, events["code"].drop_nulls().unique()
        date_codes = (code for section in (stated, *self.rules.proposed) for code in section.date_codes)
        date_keys, time_keys = (
            set(map(normalize_spelling, names)) for names in (date_codes, stated.time_codes)
        )
        is_date_code = _CODE.is_in(
            [code for code in codes if date_keys and normalize_spelling(code) in date_keys]
        )
        is_time_code = _CODE.is_in([code for code in codes if self._has_literal_times(code, time_keys)])
        is_day_end = _KIND.is_null() & calendar.is_midnight(_TIME - calendar.END_OF_DAY)
        events = events.with_columns(
            time_kind=pl.when(is_day_end).then(pl.lit(DATE)).otherwise(_KIND),
            local_time=pl.when(is_day_end).then(_TIME - calendar.END_OF_DAY).otherwise("local_time"),
        )
        events = events.with_columns(day=times.find_midnight_days(events, self.zones))
        is_midnight = pl.col("day").is_not_null()
        # For a key, 00:00 is a time of day if the subject has the code at any other, or wrote it as another.
        has_clock_times = (
            (~is_midnight & ~times.IS_PERIOD & _TIME.is_not_null()).any().over("subject_id", "code")
        )
        is_timed = has_clock_times if stated.midnight is None else pl.lit(stated.midnight == "time")
        is_written_time = (_KIND == INSTANT) & ~calendar.is_midnight(pl.col("local_time"))
        is_literal = _KIND.is_in([OFFSET, EXACT]) | (is_written_time & (pl.col("batch") > 0))
        is_timed = (is_timed & ~is_date_code) | is_time_code | is_literal.fill_null(False)
        has_time = ~pl.col("is_birth")  # A subject has one birth.
        return events.with_columns(
            instant=pl.when(has_time, ~times.IS_PERIOD).then(_TIME),
            day=pl.when(has_time).then(pl.when(times.IS_PERIOD).then("local_time").otherwise("day")),
            period=pl.when(times.IS_PERIOD).then(_KIND).otherwise(pl.lit(DATE)),
            is_period=times.IS_PERIOD & has_time,
            is_dated=(times.IS_PERIOD | (is_midnight & ~is_timed)) & has_time,
        )

    def _has_literal_times(self, code: str, time_keys: set[str]) -> bool:
        rule = self.mapping.find_rule(code) if self.mapping.rules else None
        return bool(rule and rule.has_verified_times) or (
            bool(time_keys) and normalize_spelling(code) in time_keys
        )

    def _describe_units(self, events: pl.DataFrame) -> pl.DataFrame:
        """Two units have one `quantity` if they are equal, or if the mapping gives them one code."""
        key = ["code", "unit", "has_number"]
        events = events.with_columns(has_number=_NUMBER.is_not_null())
        pairs = events.select(key).unique().drop_nulls("code")
        keys_with_units = {code for code, unit in self.mapping.rules if unit}
        rows = []
        for code, unit, has_number in pairs.iter_rows():
            name = normalize_unit(unit) or None
            has_lines = (
                keys_with_units and (name or has_number) and self.mapping.get_key(code) in keys_with_units
            )
            rule = self.mapping.find_rule(code, unit) if has_lines else None
            rows.append((name, f"code {normalize_spelling(rule.code or '')}" if rule else name))
        columns = pl.DataFrame(rows, {"unit_key": pl.String, "quantity": pl.String}, orient="row")
        return events.join(pairs.hstack(columns), key, "left", nulls_equal=True, maintain_order="left")
