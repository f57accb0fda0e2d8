"""Reading the Parquet files of a MEDS directory."""

import functools
from collections.abc import Iterator, Sequence
from datetime import datetime, timedelta
from pathlib import Path

import polars as pl
import pyarrow as pa

from mtfed.data.inspection.findings import format_codes
from mtfed.data.labels.codes import count_label_repeats, list_label_candidates
from mtfed.data.labels.dates import DATE_FLAG_COLUMN, read_date_flags
from mtfed.data.meds import directory as layout
from mtfed.data.meds.import_records import has_own_origin, read_word_codes
from mtfed.data.meds.parquet import ParquetReader, read_table, translate_errors
from mtfed.data.meds.spark_appends import has_naive_appends, list_clock_warnings
from mtfed.data.read_policy import UNRESTRICTED, ReadPolicy
from mtfed.data.rules.codes import CodeMatcher, apply_mapping, has_verified_time, list_birth_codes
from mtfed.data.rules.dates import (
    END_OF_DAY,
    TimeSurvey,
    is_birth,
    is_day_end,
    is_midnight,
    is_origin,
    is_relative,
    list_fixed_offset_codes,
    list_midnight_codes,
    select_event_date_time,
    survey_times,
)
from mtfed.data.rules.local_times import (
    OFFSET_COLUMN,
    localize_times,
    read_daylight_zone,
    read_utc_offset,
    read_zone_record,
    select_local_time,
)
from mtfed.data.rules.mapping import CodeMapping, read_directory_mapping
from mtfed.data.rules.placeholders import Placeholders, SubjectSpans
from mtfed.data.rules.result_words import (
    BOOLEAN_UNIT,
    ResultWords,
    apply_schema_to_words,
    is_read_as_number,
    is_result_word,
    is_unflagged_word,
    list_unconditional_numbers,
    remove_none_numbers,
    remove_word_quantities,
    restore_flag_numbers,
    select_word_number,
)
from mtfed.data.rules.stray_dates import SERIES_KEY, StrayDateSurvey
from mtfed.data.rules.text_results import (
    derive_text_events,
    list_coded_fields,
    list_terminology_fields,
    remove_category_numbers,
    separate_bounds,
)
from mtfed.data.rules.utc_dates import DateZone, localize_day_end, merge_date_flags, resolve_date_flags
from mtfed.protocol.errors import DataError

TIME_TYPE = pl.Datetime("us")
ROW_KEY = ["subject_id", "prediction_time"]
LABEL_COLUMNS = {
    "binary": ("boolean_value", "integer_value", "float_value"),
    "regression": ("float_value", "integer_value"),
}
EVENT_SCHEMA = pl.Schema(
    {
        "subject_id": pl.Int64(),
        "time": TIME_TYPE,
        "code": pl.String(),
        "numeric_value": pl.Float32(),
        "unit": pl.String(),
    }
)
ROW_SCHEMA = pl.Schema({"subject_id": pl.Int64(), "prediction_time": TIME_TYPE})
ROW_IDENTITY = [*ROW_KEY, f"^{DATE_FLAG_COLUMN}$"]
"""Under a `date_zone`, rows also have that column, because a date differs from 00:00 UTC."""
IS_REPEATED_ROW = pl.all_horizontal(pl.col(name).eq_missing(pl.col(name).shift()) for name in ROW_IDENTITY)
"""For a table sorted by `ROW_IDENTITY`. A hash table of 10 million keys needs several times the memory."""

VALUE_COLUMNS = ("numeric_value", "numerical_value")  # Early MEDS tools wrote the second.
_TIME_RANGE = (datetime(1, 1, 1), datetime(9999, 12, 29))
"""Databases write `infinity` as the largest integer, which no library can print or convert to a zone."""
_WRITTEN_TIME_COLUMNS = ("local_time", "utc_time")
_SPLIT_SCHEMA = pl.Schema({"subject_id": pl.Int64, "split": pl.String})


class TimeZoneCheck:
    """Refuses a mixture of times with and without a time zone, which cannot be ordered."""

    def __init__(self) -> None:
        self._first_columns: dict[bool, str] = {}

    @property
    def has_zone(self) -> bool:
        return True in self._first_columns

    def observe_column(self, description: str, *, has_zone: bool) -> None:
        self._first_columns.setdefault(has_zone, description)
        if len(self._first_columns) > 1:
            raise DataError(
                f"{self._first_columns[True]} has a time zone, but {self._first_columns[False]} has none; "
                "give both a time zone, or neither. Spark writes its timestamps in UTC"
            )


class MedsReader:
    """Reads one MEDS directory. Times with a time zone are converted to UTC."""

    def __init__(
        self, directory: Path, policy: ReadPolicy = UNRESTRICTED, *, minimum_repeat_count: int = 1
    ) -> None:
        """A code is no feature if it repeats a task's labels in `minimum_repeat_count` subjects."""
        self.directory, self.policy = directory, policy
        self._minimum_repeat_count = minimum_repeat_count
        self.warnings: list[str] = []
        self._zone_check = TimeZoneCheck()

    def count_events(self) -> int:
        return sum(ParquetReader(path).row_count for path in layout.list_event_files(self.directory))

    def iterate_events(self, matcher: CodeMatcher | None = None) -> Iterator[pl.DataFrame]:
        """Yield the events that may be features in batches of `EVENT_SCHEMA`, after the code mapping.

        `matcher` has the schema, if there is one already. The batches then also have `has_verified_time`.
        `date_offset` is not applied.
        """
        mapping, code = read_directory_mapping(self.directory), pl.col("code")
        time = self._select_known_time(mapping)
        label_codes = [*self.label_codes, *self._list_untested_label_codes(mapping, matcher)]
        if matcher:
            self._record_label_warnings(mapping, matcher)
        columns = EVENT_SCHEMA.names() + (["has_verified_time"] if matcher else [])
        word_record = read_word_codes(self.directory)
        # Another tool's 0 beside "negative" is that tool's statement.
        word_codes = self._survey.codes if has_own_origin(self.directory) else word_record.codes
        # A stored schema may have a code such as DIAGNOSIS as a measurement.
        fields = [] if matcher else list_terminology_fields(self._survey.codes, mapping)
        coded_fields = list_coded_fields(self._iterate_stored_events(has_values=True), fields)
        for events in self._iterate_stored_events(has_values=True):
            events = events.remove(code.is_in(label_codes))
            events = events.with_columns(has_verified_time=has_verified_time(events, mapping))
            events = events.with_columns(pl.when("has_verified_time").then("time").otherwise(time))
            if events["text_value"].count() and not self.policy.isolates_subjects:
                if word_codes:
                    events = remove_word_quantities(events, word_codes, mapping, matcher, lambda: self._words)
                if matcher:
                    events = restore_flag_numbers(
                        events, word_record.mixed_codes, mapping, matcher, lambda: self._words
                    )
            if coded_fields:
                events = events.with_columns(pl.when(~code.is_in(coded_fields)).then("numeric_value"))
            if matcher and word_codes and self.policy.isolates_subjects:
                events = remove_none_numbers(events, word_codes, mapping, matcher)
            if matcher and events["text_value"].count():
                events = apply_schema_to_words(
                    events,
                    mapping,
                    matcher,
                    converted_codes=word_record.codes,
                    isolated_word_codes=word_codes if self.policy.isolates_subjects else [],
                )
            events = separate_bounds(self._convert_words(events, matcher))
            if matcher and events["text_value"].count():
                events = remove_category_numbers(events, mapping, matcher)
            yield apply_mapping(events.select(columns), mapping)
            if events["text_value"].count():
                yield derive_text_events(events, mapping, matcher).select(columns)

    def _select_known_time(self, mapping: CodeMapping) -> pl.Expr:
        """Return when a stored event is known, unless its time is verified. `date_offset` is not applied."""
        time, code = pl.col("time"), pl.col("code")
        offset_subject_ids = self.subject_spans.build_table().filter("has_offsets")["subject_id"].implode()
        is_offset = (is_relative(time) | self._has_relative_times) & pl.col("subject_id").is_in(
            offset_subject_ids
        )
        for column, codes in self._date_codes.items():
            # A date that a database wrote as 00:00 UTC ends later at a hospital west of Greenwich.
            delay = (pl.col(column) - pl.col("site_time")).clip(lower_bound=pl.duration())
            delay = delay if column in _WRITTEN_TIME_COLUMNS else pl.duration()
            has_only_date = code.is_in(codes)
            if column in _WRITTEN_TIME_COLUMNS:
                has_only_date |= self._select_stray_dates(column)
            has_only_date &= is_midnight(pl.col(column))
            if self.policy.isolates_subjects:
                has_only_date &= ~is_origin(pl.col(column)) & ~is_offset & ~is_birth("code")
            time = pl.when(has_only_date).then(pl.col("time") + END_OF_DAY + delay).otherwise(time)
        # A date is stored before the mapping applies, and only a birth starts with its day.
        has_day_end = is_day_end(pl.col("time")) | is_day_end(pl.col("local_time"))
        birth_time = pl.when(has_day_end).then(pl.col("time") - END_OF_DAY).otherwise("time")
        is_mapped_birth = code.is_in(list_birth_codes(self._survey.codes, mapping)) & ~is_birth("code")
        return pl.when(is_mapped_birth).then(birth_time).otherwise(time)

    def _select_stray_dates(self, column: str) -> pl.Expr:
        series = self._stray_dates if column == "local_time" else self._utc_dates[1]
        keys = series.select(pl.struct(SERIES_KEY)).to_series()
        return pl.struct(SERIES_KEY).is_in(keys.implode()) if len(keys) else pl.lit(False)

    @functools.cached_property
    def label_codes(self) -> dict[str, str]:
        """The task of each local code that holds a task's labels, and is therefore no feature."""
        repeats = self._label_repeats.items()
        return {code: task for code, (count, task) in repeats if count >= self._minimum_repeat_count}

    @functools.cached_property
    def _label_repeats(self) -> dict[str, tuple[int, str]]:
        """For each local code that repeats a task's labels, the number of such subjects and the task."""
        repeats: dict[str, tuple[int, str]] = {}
        tasks = [] if self.policy.isolates_subjects else layout.list_tasks(self.directory, self.policy)
        for code, task in list_label_candidates(self.directory, self._survey.codes, tasks):
            if task_type := self.infer_task_type(task):
                batches = self._iterate_stored_events(has_values=True)
                events = pl.concat(batch.filter(code=code) for batch in batches)
                mapping = read_directory_mapping(self.directory)
                events = events.with_columns(known_time=self._select_known_time(mapping))
                if count := count_label_repeats(events, self.read_labels(task, task_type), self.date_offset):
                    repeats[code] = max(repeats.get(code, (0, "")), (count, task))
        return repeats

    def _record_label_warnings(self, mapping: CodeMapping, matcher: CodeMatcher) -> None:
        for code, (count, task) in self._label_repeats.items():
            rule = mapping.merge_rules(code)
            if matcher.find_index(rule.code or "") is None:
                continue
            message = f"code {code!r} repeats the labels of task {task} in {count} subjects"
            if code in self.label_codes:
                self.warnings.append(f"{message}, so its events are ignored")
            elif not rule.is_verified:
                self.warnings.append(
                    f"{message}. It is used, because so few may agree by chance; if it holds the labels, "
                    f"discard it in {layout.MAPPING_FILE}"
                )

    def _list_untested_label_codes(self, mapping: CodeMapping, matcher: CodeMatcher | None) -> list[str]:
        """List the codes that are named like a task whose labels the policy keeps from deciding."""
        tasks = layout.list_excluded_tasks(self.directory, self.policy)
        tasks += layout.list_tasks(self.directory, self.policy) if self.policy.isolates_subjects else []
        pairs = list_label_candidates(self.directory, self._survey.codes, tasks)
        rules = {code: mapping.merge_rules(code) for code, _ in pairs}
        codes = sorted(code for code, rule in rules.items() if not rule.is_verified)
        if used := [
            code for code in codes if matcher and matcher.find_index(rules[code].code or "") is not None
        ]:
            self.warnings.append(
                f"the events of {format_codes(used)} are ignored: they are named like a task, and the policy "
                f"forbids testing whether they repeat its labels. If they do not, mark them as verified in "
                f"{layout.MAPPING_FILE}"
            )
        return codes

    @functools.cached_property
    def subject_spans(self) -> SubjectSpans:
        return self._first_pass[1]

    def find_placeholders(self, rows: pl.DataFrame) -> Placeholders:
        """`rows` has `ROW_KEY`."""
        if self.policy.isolates_subjects:
            return self.subject_spans.find_placeholders_by_subject(rows)
        return self.subject_spans.find_placeholders(rows["prediction_time"])

    def remove_placeholder_rows(self, rows: pl.DataFrame, description: str) -> pl.DataFrame:
        """Remove the `rows` whose prediction time is unknown, and record a warning."""
        time = pl.col("prediction_time")
        if not rows.filter(Placeholders().match_times(time)).height:
            return rows
        is_placeholder = self.find_placeholders(rows).match_times(time)
        if (skipped := rows.filter(is_placeholder)).height:
            message = (
                f"{skipped.height} {description} are skipped: their prediction_time is a placeholder date"
            )
            self.warnings.append(f"{message}, such as {skipped['prediction_time'].dt.date().min()!s}")
        return rows.remove(is_placeholder)

    @functools.cached_property
    def date_zone(self) -> DateZone:
        return DateZone.from_directory(self.directory)

    @property
    def date_offset(self) -> timedelta:
        return self.date_zone.offset

    def read_events(self) -> pl.DataFrame:
        events = pl.concat([EVENT_SCHEMA.to_frame(), *self.iterate_events()])
        return events.with_columns(localize_day_end(pl.col("time"), self.date_offset))

    def read_label_rows(self, paths: Sequence[Path]) -> pl.DataFrame:
        """Read `ROW_IDENTITY` and the numeric and Boolean value columns of one task's files at `paths`."""
        tables = [self.mark_timed_rows(ROW_SCHEMA.to_frame())]
        for file in map(self._open_file, paths):
            if not file.row_count:
                continue
            stored = pl.concat(file.iterate_batches(ROW_KEY, LABEL_COLUMNS["binary"]))
            for column in ROW_KEY:
                if null_count := stored[column].null_count():
                    raise DataError(f"{file.path}: column {column} is null in {null_count} rows")
            rows = stored.with_columns(self._convert_times(file, stored["prediction_time"]))
            tables.append(rows.with_columns(read_date_flags(file, stored)) if self.date_zone else rows)
        rows = pl.concat(tables, how="diagonal_relaxed")
        if self.date_zone and len(paths) > 1:
            rows = merge_date_flags(rows, self.date_offset)
        return resolve_date_flags(rows, self.date_zone) if self.date_zone else rows

    def mark_timed_rows(self, rows: pl.DataFrame) -> pl.DataFrame:
        """Complete `ROW_IDENTITY` for `rows` whose prediction times are no dates."""
        return rows.with_columns(pl.lit(False).alias(DATE_FLAG_COLUMN)) if self.date_zone else rows

    def infer_task_type(self, task: str) -> str | None:
        """Return the type that the values of `task` suggest, or None if none is Boolean or numeric."""
        table = self.read_label_rows(layout.list_label_files(self.directory, task))
        if not (
            columns := [
                column for column in table.select(pl.exclude(*ROW_KEY, DATE_FLAG_COLUMN)) if column.count()
            ]
        ):
            return None
        with translate_errors(self.directory / layout.LABELS_DIRECTORY / task):
            is_binary = all(column.cast(pl.Float64).drop_nans().is_in([0.0, 1.0]).all() for column in columns)
        return "binary" if is_binary else "regression"

    def read_labels(self, task: str, task_type: str) -> pl.DataFrame:
        """Read the distinct labels of `task` as `ROW_IDENTITY` and `label`, without null and NaN labels."""
        path = self.directory / layout.LABELS_DIRECTORY / task
        table = self.read_label_rows(layout.list_label_files(self.directory, task))
        columns = [name for name in LABEL_COLUMNS[task_type] if name in table and table[name].count()]
        if not columns and table.height:
            expected = " or ".join(LABEL_COLUMNS[task_type])
            raise DataError(f"{path}: a {task_type} task needs values in column {expected}")
        with translate_errors(path):
            label = pl.coalesce(
                *(pl.col(name).cast(pl.Float32) for name in columns), pl.lit(None, pl.Float32)
            )
            table = table.select(*ROW_IDENTITY, label=label).drop_nulls("label").drop_nans()
            table = table.sort(ROW_IDENTITY)
        table = self.remove_placeholder_rows(table, f"rows of task {task}")
        is_valid = table["label"].is_in([0.0, 1.0]) if task_type == "binary" else table["label"].is_finite()
        if not is_valid.all():
            raise DataError(f"{path}: {table['label'].filter(~is_valid)[0]:g} is not a {task_type} label")
        if (conflicts := table.filter(IS_REPEATED_ROW, pl.col("label").diff() != 0)).height:
            subject_id, time = conflicts.select(ROW_KEY).row(0)
            raise DataError(f"{path}: subject_id {subject_id} has different labels at prediction_time {time}")
        return table.filter(~IS_REPEATED_ROW)

    def read_splits(self, literal_name: str = "") -> pl.DataFrame:
        """Read `subject_id` and `split`.

        A subject that the split file does not list has the split of its directory, such as data/held_out/.
        A synonym such as `test` becomes the MEDS name, unless it is `literal_name`.
        """
        listed = _SPLIT_SCHEMA.to_frame()
        if (path := self.directory / layout.SPLITS_FILE).exists():
            names = layout.SPLITS_BY_NAME | {literal_name: literal_name}
            split = pl.col("split").str.strip_chars().str.to_lowercase().replace(names)
            listed = read_table(path, _SPLIT_SCHEMA).with_columns(split)
        splits = listed.drop_nulls().unique()
        if (conflicts := splits.filter(pl.col("subject_id").is_duplicated())).height:
            raise DataError(f"{path}: subject_id {conflicts['subject_id'].min()!s} is in more than one split")
        unlisted = (
            batch.unique().with_columns(split=pl.lit(name))
            for name, shard_path in layout.list_split_files(self.directory, self.policy)
            for batch in ParquetReader(shard_path).iterate_batches(["subject_id"])
        )
        return pl.concat([splits, *unlisted]).unique("subject_id", keep="first", maintain_order=True)

    def _open_file(self, path: Path) -> ParquetReader:
        file = ParquetReader(path)
        return (
            ParquetReader(path, is_int96_naive=True) if file.has_instants and self._is_int96_naive else file
        )

    @functools.cached_property
    def _is_int96_naive(self) -> bool:
        if is_naive := has_naive_appends(self.directory, self.policy):
            self.warnings += list_clock_warnings(self.directory)
        return is_naive

    def _convert_words(self, events: pl.DataFrame, matcher: CodeMatcher | None) -> pl.DataFrame:
        """Give a number to the results such as "yes" that another tool stored only as `text_value`."""
        value, text = pl.col("numeric_value"), pl.col("text_value")
        if not (codes := events.filter(value.is_null(), is_result_word(text))["code"].unique().to_list()):
            return events
        mapping = read_directory_mapping(self.directory)
        words = (
            list_unconditional_numbers(events, mapping, matcher)
            if self.policy.isolates_subjects
            else self._word_numbers
        )
        # A stored schema may have a flagged word as a code of its own, so only the others are refused.
        checked_codes = set(events.filter(value.is_null(), is_unflagged_word(text))["code"].unique())
        numbers = {
            code: words[code]
            for code in sorted(words.keys() & codes)
            if is_read_as_number(code, words[code] if code in checked_codes else {}, mapping, matcher)
        }
        number = pl.when(value.is_null()).then(select_word_number(numbers, "code", text))
        return events.with_columns(
            numeric_value=pl.coalesce(number, "numeric_value"),
            unit=pl.when(number.is_null()).then("unit").otherwise(pl.lit(BOOLEAN_UNIT)),
        )

    @functools.cached_property
    def _word_numbers(self) -> dict[str, dict[str, float]]:
        return self._words.list_numbers()

    @functools.cached_property
    def _words(self) -> ResultWords:
        words = ResultWords()
        for events in self._iterate_stored_events(has_values=True):
            words.observe_results(events, "code", pl.col("numeric_value"), pl.col("text_value"))
        return words

    @functools.cached_property
    def _first_pass(self) -> tuple[TimeSurvey, SubjectSpans, StrayDateSurvey]:
        spans, stray_dates = SubjectSpans(has_relative_times=self._has_relative_times), StrayDateSurvey()
        batches = map(spans.observe_events, self._iterate_stored_events(has_values=False))
        if not self.policy.isolates_subjects:
            batches = map(stray_dates.observe_events, batches)
        return survey_times(batches), spans, stray_dates

    @functools.cached_property
    def _stray_dates(self) -> pl.DataFrame:
        """`SERIES_KEY` of the subjects whose 00:00 is a date, although that of their code is not."""
        survey = StrayDateSurvey() if self.subject_spans.has_common_offsets() else self._first_pass[2]
        return survey.find_series(lambda: self._iterate_stored_events(has_values=False))

    @functools.cached_property
    def _utc_dates(self) -> tuple[list[str], pl.DataFrame]:
        """The codes, and `SERIES_KEY` of the further subjects, whose 00:00 in `utc_time` is a date."""

        def iterate_batches() -> Iterator[pl.DataFrame]:
            for events in self._iterate_stored_events(has_values=False):
                yield events.with_columns(local_time="utc_time")

        stray_dates, codes = StrayDateSurvey(), self._survey.codes
        if not self.policy.isolates_subjects:
            codes = survey_times(map(stray_dates.observe_events, iterate_batches())).date_codes
        return codes, stray_dates.find_series(iterate_batches)

    @functools.cached_property
    def _has_relative_times(self) -> bool:
        return bool(read_zone_record(self.directory).has_relative_times)

    @property
    def _survey(self) -> TimeSurvey:
        return self._first_pass[0]

    @functools.cached_property
    def _date_codes(self) -> dict[str, list[str]]:
        """For each column of local times, the codes whose 00:00 in that column stands for a date."""
        has_utc_times = read_zone_record(self.directory).has_local_offsets is False
        utc_codes = {"utc_time": self._utc_dates[0]} if has_utc_times and self.date_offset else {}
        if self.policy.isolates_subjects:
            return dict.fromkeys(("local_time", "site_time", "daylight_time"), self._survey.codes) | utc_codes
        if (
            self.subject_spans.has_common_offsets() and self._survey.has_only_whole_days
        ):  # Hours 0, 24 and 48 are no dates.
            return {}
        codes = {"local_time": self._survey.date_codes} | utc_codes
        has_offset = bool(read_utc_offset(self.directory))
        files = map(self._open_file, layout.list_event_files(self.directory))
        if any(
            OFFSET_COLUMN in file.column_types or (has_offset and file.get_zone("time")) for file in files
        ):
            batches = self._iterate_stored_events(has_values=False)
            codes["site_time"] = survey_times(batches, "site_time").date_codes
        if read_daylight_zone(self.directory):
            codes["daylight_time"] = self._list_daylight_codes(codes.get("site_time", codes["local_time"]))
        return codes

    def _list_daylight_codes(self, standard_codes: list[str]) -> list[str]:
        """List the codes whose dates follow daylight saving time. `standard_codes` have dates without it."""
        codes = list_midnight_codes(self._iterate_stored_events(has_values=False), "daylight_time")
        if standard_codes:
            batches = self._iterate_stored_events(has_values=False)
            codes += set(standard_codes).difference(list_fixed_offset_codes(batches))
        return codes

    def _iterate_stored_events(self, *, has_values: bool) -> Iterator[pl.DataFrame]:
        """Yield the columns of `EVENT_SCHEMA`, with the local codes, and `text_value`.

        `local_time` is the time as its source wrote it. Where that is UTC, `site_time` is the hospital's.
        Where only the directory's offset gives that, `daylight_time` adds daylight saving time.
        `utc_time` is null if the event or its column has another zone than UTC.
        """
        daylight_zone = read_daylight_zone(self.directory)
        has_local_offsets = read_zone_record(self.directory).has_local_offsets
        utc_offset, time = read_utc_offset(self.directory), pl.col("time")
        for file in map(self._open_file, layout.list_event_files(self.directory)):
            value_columns = _list_value_columns(file) if has_values else []
            text_columns = ["unit", "text_value"] if has_values else []
            optional_columns, zone = [*value_columns, *text_columns, OFFSET_COLUMN], file.get_zone("time")
            for batch in file.iterate_batches(["subject_id", "time", "code"], optional_columns):
                values = (pl.col(name).cast(pl.Float32).fill_nan(None) for name in value_columns)
                with translate_errors(file.path):
                    events = batch.with_columns(
                        self._convert_times(file, batch["time"]),
                        pl.col("code").cast(pl.String),
                        *(
                            pl.lit(batch.get_column(name, default=None)).cast(pl.String).alias(name)
                            for name in text_columns
                        ),
                        numeric_value=pl.coalesce(*values, pl.lit(None, pl.Float32)),
                    ).drop_nulls(["subject_id", "code"])
                    if batch["time"].dtype == pl.Date:
                        events = events.with_columns(select_event_date_time())
                    events = events.with_columns(local_time=select_local_time(events, zone, utc_offset))
                    zone_time = pl.lit(localize_times(events["time"], zone, utc_offset))
                    site_time = pl.coalesce(
                        *(pl.when(other != time).then(other) for other in (pl.col("local_time"), zone_time)),
                        time + utc_offset,
                    )
                    columns = ["subject_id", "time", "code", *text_columns, "numeric_value", "local_time"]
                    daylight_time = site_time
                    if daylight_zone:
                        has_unknown_offset = (pl.col("local_time") == time) | (not has_local_offsets)
                        daylight_time = (
                            pl.when(
                                site_time == time + utc_offset,
                                (zone_time == time) | (zone is None),
                                has_unknown_offset,
                            )
                            .then(localize_times(events["time"], daylight_zone, utc_offset))
                            .otherwise(site_time)
                        )
                    utc_time = pl.when(select_local_time(events, zone, timedelta()) == time).then(time)
                    events = events.select(
                        *columns, site_time=site_time, daylight_time=daylight_time, utc_time=utc_time
                    )
                yield events

    def _convert_times(self, file: ParquetReader, times: pl.Series) -> pl.Series:
        if not times.count():
            return pl.repeat(None, len(times), dtype=TIME_TYPE, eager=True).alias(times.name)
        if not isinstance(times.dtype, pl.Datetime | pl.Date):
            raise DataError(
                f"{file.path}: column {times.name} has type {times.dtype}, but MEDS requires a timestamp"
            )
        has_zone = file.get_zone(times.name) is not None
        if not (times.dtype == pl.Date and file.has_instants):  # Spark has no date with a zone.
            self._zone_check.observe_column(f"column {times.name} of {file.path}", has_zone=has_zone)
        return (times if times.dtype == pl.Datetime("ns") else times.clip(*_TIME_RANGE)).cast(TIME_TYPE)


def _list_value_columns(file: ParquetReader) -> list[str]:
    """List the columns of `file` that hold the events' numbers, or refuse numbers under another name."""
    if (names := [name for name in VALUE_COLUMNS if name in file.column_types]) or not file.row_count:
        return names
    for name, data_type in file.column_types.items():
        is_fractional = pa.types.is_floating(data_type) or pa.types.is_decimal(data_type)
        is_named_as_value = "value" in name.lower() and "text" not in name.lower()
        if name not in EVENT_SCHEMA and (is_named_as_value or (is_fractional and not name.endswith("id"))):
            raise DataError(
                f"{file.path} has column {name}, but MEDS names the events' numbers numeric_value; "
                "rename it, or add a null column numeric_value if these events have no number"
            )
    return []
