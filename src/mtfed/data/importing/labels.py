"""Importing label files. Memory holds all of their labels."""

import re
import unicodedata
from collections.abc import Callable
from datetime import timedelta
from pathlib import Path

import msgspec
import polars as pl

from mtfed.data.importing.exports import ExportHistory
from mtfed.data.importing.records import FileSummary, ImportOptions, LabelSource, TaskSummary
from mtfed.data.importing.shards import ShardSet, convert_stored_rows
from mtfed.data.importing.units import stage_label_unit
from mtfed.data.importing.zones import ZoneTracker
from mtfed.data.labels.dates import DATE_FLAG_COLUMN, RECORDED_DATE_FLAG
from mtfed.data.meds.directory import LABEL_COLUMNS_FILE, LABELS_DIRECTORY
from mtfed.data.meds.import_records import LabelColumnRecord, has_own_origin, read_record
from mtfed.data.meds.reader import ROW_KEY, ROW_SCHEMA, TIME_TYPE
from mtfed.data.rules.dates import is_midnight
from mtfed.data.rules.placeholders import Placeholders, SubjectSpans
from mtfed.data.rules.utc_dates import localize_day_end
from mtfed.data.sources.layouts import open_export, read_label_rows
from mtfed.data.sources.parsing import FileParser, format_path, record_remark
from mtfed.data.sources.truncation import check_cut_corrections
from mtfed.protocol.base import Name, format_json
from mtfed.protocol.errors import DataError
from mtfed.runtime.text import has_control_character

_EXTENSION = re.compile(r"(\.(csv|tsv|psv|txt|tab|dat))*(\.gz)?$", re.IGNORECASE)


class LabelImporter:
    def __init__(
        self, directory: Path, options: ImportOptions, zones: ZoneTracker, history: ExportHistory
    ) -> None:
        self._history = history
        self._directory, self._options, self._zones = directory / LABELS_DIRECTORY, options, zones
        self._stored_record = read_record(directory / LABEL_COLUMNS_FILE, LabelColumnRecord)
        self._columns = dict(self._stored_record.columns) if self._stored_record else {}
        self._files: list[tuple[FileParser, pl.DataFrame]] = []
        self._task_names = {_normalize_task(path.name): path.name for path in self._directory.glob("[!.]*")}
        self.subject_ids: dict[str, int] = {}

    def read_file(self, source: LabelSource) -> FileSummary:
        with open_export(source.path, ROW_KEY, self._options) as (table, _):
            parser = FileParser(table, self._options, self._zones, has_labels=True)
            task = source.task or _EXTENSION.sub("", source.path.name)
            if not source.task and table.find_column("task") is None:
                self._check_file_name(source.path, task)
            row_source = read_label_rows(table, task)
            batches = list(parser.iterate_batches(row_source))
        if not any(batch.height for batch in batches):
            if self._options.is_append:
                return parser.summary
            raise DataError(f"{source.path} has no row with a subject_id, a prediction_time and a label")
        rows = pl.concat(batches)
        counts = rows["name"].value_counts().sort("count", "name", descending=[True, False])
        spellings = sorted(counts["name"], key=lambda name: name != _normalize_task(name))
        if source.task:
            spellings = [name for name in spellings if _normalize_task(name) == _normalize_task(task)]
            if not spellings:
                raise DataError(f"{source.path} has no row whose task is {task!r}")
            rows = parser.skip_rows(rows, ~pl.col("name").is_in(spellings), "another task", "name")
        names = {name: self._resolve_task_name(source.path, source.task or name) for name in spellings}
        for name in names.values():
            self._columns[name] = sorted({*self._columns.get(name, []), *row_source.label_columns})
        if self._options.prediction_date == "start":
            description = "no time of day, so that day's events are not used without --prediction-date end"
            record_remark(parser.summary, description, rows.filter("is_date"), "time")
        parser.summary.imported_row_count = rows.height
        self.subject_ids.update(rows.select("identifier", "subject_id").unique().iter_rows())
        self._files.append((parser, rows.with_columns(task=pl.col("name").replace(names))))
        return parser.summary

    def write_tasks(
        self,
        staging_directory: Path,
        subjects: pl.DataFrame,
        *,
        event_shards: ShardSet,
        measure_spans: Callable[[], SubjectSpans],
    ) -> dict[str, TaskSummary]:
        """`subjects` has `subject_id` and `has_events` for each `identifier`."""
        if not self._files:
            return {}
        self._mark_outdated_rows()
        self._skip_placeholders(measure_spans)
        if (record := LabelColumnRecord(columns=self._columns)) != self._stored_record:
            (staging_directory / LABEL_COLUMNS_FILE).write_bytes(format_json(record))
        labels = pl.concat(
            parser.add_times(rows, pl.lit(self._options.prediction_date == "end")).select(
                "identifier",
                "is_outdated",
                "task",
                "line",
                "unit",
                "unterminated_value",
                pl.col("is_date").alias(DATE_FLAG_COLUMN),
                path=pl.lit(format_path(parser.summary.path)),
                prediction_time="time",
                date_time=pl.when("is_date").then("local_time"),
                label=pl.coalesce(parser.select_number(), "number_0", "number_1").cast(pl.Float32),
                is_float=pl.col("value_column") == "float_value",
            )
            for parser, rows in self._files
        ).join(subjects, on="identifier", maintain_order="left")
        summaries = {}
        for (task,), rows in labels.group_by("task", maintain_order=True):
            shards = ShardSet(
                self._directory / task,
                staging_directory / LABELS_DIRECTORY / task,
                "prediction_time",
                is_int96_naive=event_shards.is_int96_naive,
            )
            shards.zone = shards.zone or event_shards.zone
            if not (shards.files or rows["has_events"].any()):
                raise DataError(
                    f"no subject with a {task} label has events: {_locate_row(rows, 0)} has subject_id "
                    f"{rows['identifier'][0]!r}, and the events have identifiers like "
                    f"{subjects.filter('has_events')['identifier'].min()!r}"
                )
            rows = _adopt_stored_times(
                shards, rows, self._zones, is_imported=has_own_origin(self._directory.parent)
            )
            summaries[task] = _write_task(shards, task, rows, self._history, self._zones.date_offset)
            if summaries[task].type == "regression":
                stage_label_unit(self._directory.parent, staging_directory, task, rows)
        return summaries

    def _mark_outdated_rows(self) -> None:
        for index, (parser, rows) in enumerate(self._files):
            tasks = self._history.add_file(
                parser.summary.path, set(rows["task"].unique()), parser.latest_time_us, is_label=True
            )
            self._files[index] = parser, rows.with_columns(is_outdated=pl.col("task").is_in(tasks))

    def _skip_placeholders(self, measure_spans: Callable[[], SubjectSpans]) -> None:
        """The events show whether such a date is instead the origin of relative times."""
        time = pl.coalesce("time_0", "time_1").cast(TIME_TYPE)
        times = pl.concat(rows.select(time=time) for _, rows in self._files)
        if not times.filter(Placeholders().match_times(pl.col("time"))).height:
            return
        is_unknown = measure_spans().find_placeholders(times["time"]).match_times(time)
        for index, (parser, rows) in enumerate(self._files):
            self._files[index] = parser, parser.skip_rows(rows, is_unknown, "placeholder date", "time")
            parser.summary.imported_row_count = self._files[index][1].height

    def _check_file_name(self, path: Path, task: str) -> None:
        """Refuse a name such as mortality.30d.csv beside the task `mortality`: its suffix may be a date."""
        stem = self._task_names.get(_normalize_task(task.partition(".")[0]))
        if stem and _normalize_task(task) not in self._task_names:
            raise DataError(
                f"{path} may hold labels of the task {stem!r} or of a new task {task!r}; "
                "pass --labels TASK=FILE"
            )

    def _resolve_task_name(self, path: Path, spelling: str) -> str:
        """Return the stored spelling of a task's name, or else the first that was passed."""
        if (key := _normalize_task(spelling)) not in self._task_names:
            try:
                is_valid = not has_control_character(msgspec.convert(spelling, Name))
            except msgspec.ValidationError:
                is_valid = False
            if not is_valid:
                raise DataError(
                    f"{path}: task name {spelling!r} must have 1 to 64 characters, "
                    "no slash or control character, and no leading dot"
                )
        return self._task_names.setdefault(key, spelling)


def _normalize_task(name: str) -> str:
    return re.sub(r"[-\s_]+", "_", unicodedata.normalize("NFKC", name).strip(" .")).casefold()


def _locate_row(rows: pl.DataFrame, index: int) -> str:
    return f"{rows['path'][index]}, line {rows['line'][index]}"


def _adopt_stored_times(
    shards: ShardSet, rows: pl.DataFrame, zones: ZoneTracker, *, is_imported: bool
) -> pl.DataFrame:
    """Give a label that has only a date the time at which that date is stored under another offset.

    `is_imported` states that `mtfed` created the directory, so that an unrecorded 00:00 UTC may be its date.
    """
    offsets = [*sorted(zones.offsets - {0}), 0] if zones.date_offset else sorted(zones.offsets)
    dates = rows.select("subject_id", "date_time").drop_nulls().unique()
    if len(offsets) == 1 or not (shards.files and dates.height):
        return rows
    candidates = pl.concat(
        dates.with_columns(prediction_time=pl.col("date_time") - timedelta(seconds=offset))
        for offset in offsets
    )
    is_timed = ~pl.col(DATE_FLAG_COLUMN) & bool(zones.date_offset)
    if not (is_imported or 0 in zones.offsets):
        is_timed = is_timed.fill_null(is_midnight(pl.col("prediction_time")))
    stored = pl.concat(
        shards.read_shard(index, ROW_SCHEMA).remove(is_timed).select(ROW_KEY).cast(ROW_SCHEMA)
        for index in range(len(shards.files))
    )
    matches = candidates.join(stored, ROW_KEY, "semi", maintain_order="left").unique(
        dates.columns, keep="first"
    )
    rows = rows.join(matches, dates.columns, "left", suffix="_stored", maintain_order="left")
    return rows.with_columns(prediction_time=pl.coalesce("prediction_time_stored", "prediction_time"))


def _update_date_flags(stored: pl.DataFrame, rows: pl.DataFrame) -> pl.DataFrame:
    """Give each `stored` label that `rows` repeat the `DATE_FLAG_COLUMN` of its repeat."""
    flags = rows.select(*ROW_KEY, RECORDED_DATE_FLAG, is_repeated=True)
    flags = stored.select(ROW_KEY).cast(ROW_SCHEMA).join(flags, ROW_KEY, "left", maintain_order="left")
    return stored.with_columns(
        pl.when(flags["is_repeated"]).then(flags[DATE_FLAG_COLUMN]).otherwise(DATE_FLAG_COLUMN)
    )


def _write_task(
    shards: ShardSet, task: str, rows: pl.DataFrame, history: ExportHistory, date_offset: timedelta
) -> TaskSummary:
    rows = rows.unique([*ROW_KEY, "label"], keep="first", maintain_order=True)
    if (conflicts := rows.filter(rows.select(ROW_KEY).is_duplicated())).height:
        conflicts = conflicts.sort(ROW_KEY, maintain_order=True)
        raise DataError(
            f"{_locate_row(conflicts, 0)} and {_locate_row(conflicts, 1)} give different {task} labels "
            "for one subject and prediction_time"
        )
    non_binary = rows.filter(~pl.col("label").is_in([0.0, 1.0]))
    is_binary = not (rows["is_float"].any() or non_binary.height)
    if shards.files:
        is_binary = any(batch["boolean_value"].count() for batch in shards.iterate_batches(["boolean_value"]))
    if is_binary and non_binary.height:
        raise DataError(
            f"{_locate_row(non_binary, 0)} has the label {non_binary['label'][0]:g}, but the stored {task} "
            f"labels are binary. To change the type, delete labels/{task} and import all of its labels"
        )
    label = pl.col("label")
    value = label.cast(pl.Boolean).alias("boolean_value") if is_binary else label.alias("float_value")
    labels, schema = rows.with_columns(value), rows.select(*ROW_KEY, value).schema
    assignments = shards.assign_shards(labels.group_by("subject_id").len("row_count"))
    # Releases up to 0.4.1 may have stored the end of one day both in UTC and at the stated offset.
    key = [pl.col("subject_id"), localize_day_end(pl.col("prediction_time"), date_offset)]
    result_key = [*key, pl.col(schema.names()[-1])]
    for (index,), group in labels.join(assignments, on="subject_id").group_by("shard_index"):
        stored = shards.read_shard(index, schema)
        updated = _update_date_flags(stored, group) if stored.height else stored
        comparable, columns = convert_stored_rows(stored, schema), schema.names()
        check_cut_corrections(group, comparable, key, columns[-1])
        is_modified = not updated.equals(stored)
        history.check_corrections(
            shards.merge_rows(
                index, updated, comparable, group, columns, key, result_key, is_modified=is_modified
            )
        )
    return TaskSummary(
        type="binary" if is_binary else "regression",
        label_count=rows.height,
        label_count_without_events=rows.filter(has_events=False).height,
        changes=shards.changes,
    )
