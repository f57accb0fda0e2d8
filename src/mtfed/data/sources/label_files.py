"""CSV and Parquet tables of labels. Memory holds one frame of a file."""

import re
import unicodedata
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
import polars as pl
from msgspec.structs import replace

from mtfed.data.importing.records import FileSummary, LabelSource
from mtfed.data.rules.calendar import END_OF_DAY, is_maximum_date
from mtfed.data.rules.result_words import BOOLEAN_WORDS
from mtfed.data.sources.cells import (
    drop_missing,
    is_missing,
    parse_identifiers,
    parse_result,
    record_remark,
    skip_rows,
)
from mtfed.data.sources.event_layouts import select_cell
from mtfed.data.sources.files import SourceContext, SourceFile
from mtfed.data.sources.roles import ColumnRoles
from mtfed.data.sources.tables import SourceTable, open_source_table
from mtfed.data.sources.time_columns import select_local_time
from mtfed.data.store.facts import DATE, INSTANT, MONTH, YEAR, subtract_offset
from mtfed.protocol.base import Name
from mtfed.protocol.errors import DataError
from mtfed.runtime.text import has_control_character

_HOURS = re.compile(r"\d\s*[hH]$")
"""A result with this ending is flagged as high, but a label may be a duration."""
LABEL_VALUE_COLUMNS = ("boolean_value", "float_value", "integer_value", "label", "value")

EVENT_ROLE = "event_observed"
"""With such a column, the label is a duration, which is censored where the cell is false."""

_KEY_ROLES = ("subject_id", "prediction_time", "task")
_EXTENSION = re.compile(r"(\.(csv|tsv|psv|txt|tab|dat|parquet|parq|pq))*(\.gz)?$", re.IGNORECASE)
_STAGED_COLUMNS = (
    "line",
    "identifier",
    "subject_id",
    "name",
    "unit",
    "is_numeric",
    EVENT_ROLE,
    "^(?:number|time)_.*$",
)


@dataclass
class TaskFiles:
    spellings: list[tuple[SourceFile, str]] = field(default_factory=list)
    """Each file with labels of the task, and the task's name in it."""
    column_names: set[str] = field(default_factory=set)
    """The names of the columns that may hold the labels, before and after renaming."""


class LabelFiles:
    def __init__(self, context: SourceContext, stored_tasks: Iterable[str]) -> None:
        self._context = context
        self._roles = ColumnRoles("labels", context.options.renames, context.rules.columns)
        self._task_names = {_normalize_task(name): name for name in stored_tasks}
        self.tasks: dict[str, TaskFiles] = {}

    def read_file(self, source: LabelSource) -> FileSummary:
        """Parse and stage the file, or raise `DataError`."""
        task, counts = source.task or _EXTENSION.sub("", source.path.name), Counter[str]()
        with open_source_table(source.path, _KEY_ROLES[:2], self._roles, self._context.options) as table:
            if not source.task and table.find_column("task") is None:
                self._check_file_name(source.path, task)
            value_indexes = _find_value_columns(table, task)
            file = SourceFile(self._context, table, value_indexes, task=task)
            # The next import of this table may be that of another task's column.
            stated = {
                name: role
                for name, role in table.rules.stated.items()
                if role in (*_KEY_ROLES, EVENT_ROLE, "", "unit")
            }
            file.header_rules = replace(table.rules, stated=stated)
            unit_indexes = table.find_columns("unit") or table.find_columns("units")
            key_indexes = [
                index for role in (*_KEY_ROLES, EVENT_ROLE) if (index := table.find_column(role)) is not None
            ]
            for cells in table.iterate_frames(
                list(dict.fromkeys([*key_indexes, *unit_indexes, *value_indexes])), []
            ):
                frame = _select_fields(table, cells, value_indexes, task)
                frame = self._parse_frame(
                    file, frame.with_columns(unit=select_cell(min(unit_indexes, default=None)))
                )
                if source.task:
                    names = [
                        name
                        for name in frame["name"].unique()
                        if _normalize_task(name) == _normalize_task(task)
                    ]
                    frame = skip_rows(
                        file.summary, frame, ~pl.col("name").is_in(names), "another task", "name"
                    )
                counts.update(dict(frame["name"].value_counts().rows()))
                file.stage_frame(frame.select(_STAGED_COLUMNS))
            file.finish_reading()
        if not counts and "skipped: another task" in file.summary.diagnostics:
            raise DataError(f"{source.path} has no row whose task is {task!r}")
        if not (counts or self._context.options.is_append):
            raise DataError(f"{source.path} has no row with a subject_id, a prediction_time and a label")
        for spelling in sorted(counts, key=lambda name: (name != _normalize_task(name), -counts[name], name)):
            entry = self.tasks.setdefault(
                self._resolve_task_name(source.path, source.task or spelling), TaskFiles()
            )
            entry.spellings.append((file, spelling))
            entry.column_names.update(
                names[index] for index in value_indexes for names in (table.header, table.column_names)
            )
        self._context.label_columns.update(table.header[index] for index in value_indexes)
        return file.summary

    def iterate_labels(self, task: str) -> Iterator[pl.DataFrame]:
        """Yield `LABEL_FACTS`, `identifier`, `label`, `unit`, `EVENT_ROLE` and `is_numeric`."""
        is_date, offset = pl.col("time_kind") == DATE, pl.col("time_offset")
        is_end = is_date & (self._context.options.prediction_date == "end")
        for file, spelling in self.tasks[task].spellings:
            time = select_local_time("time", file.times.dates.resolve_index())
            label = pl.coalesce(file.values.select_number(), "number_0", "number_1").cast(pl.Float32)
            for frame in file.iterate_frames():
                yield frame.filter(name=spelling).select(
                    "subject_id",
                    "identifier",
                    "unit",
                    "is_numeric",
                    EVENT_ROLE,
                    prediction_time=subtract_offset(
                        pl.when(is_end).then(time + END_OF_DAY).otherwise(time), offset
                    ),
                    time_kind=pl.when(offset.is_null()).then("time_kind").otherwise(pl.lit(INSTANT)),
                    utc_offset_seconds=offset,
                    source_index=pl.lit(file.index, pl.Int32),
                    source_line="line",
                    label=label,
                )

    def _parse_frame(self, file: SourceFile, frame: pl.DataFrame) -> pl.DataFrame:
        summary, time = file.summary, select_local_time("time", 0)
        for condition, name in (
            (is_missing(pl.col("identifier")), "subject_id"),
            (pl.col("name").is_in(["", "NULL", "\\N"]), "task"),
            (is_missing(pl.col("time")), "prediction_time"),
            (is_missing(pl.col("value")), "label"),
        ):
            frame = skip_rows(summary, frame, condition, f"no {name}", "identifier")
        frame = file.times.parse_column(parse_identifiers(file.path, frame), "time", name="prediction_time")
        for line_number, text in (
            frame.filter(pl.col("time_kind").is_in([MONTH, YEAR]))["line", "time"].head(1).rows()
        ):
            raise DataError(
                f"{file.path}, line {line_number}: prediction_time {text!r} has no day. For offsets, such as "
                "minutes since admission, pass --time-unit"
            )
        frame = _parse_events(file.path, file.values.parse_values(frame, "label", _parse_label))
        file.values.observe_values(summary, frame)
        file.truncation.observe_rows(frame)
        frame = skip_rows(summary, frame, is_maximum_date(time), "placeholder date", "time")
        if self._context.options.prediction_date == "start":
            description = "no time of day, so that day's events are not used without --prediction-date end"
            record_remark(summary, description, frame.filter(time_kind=DATE), "time")
        return frame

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


def _find_value_columns(table: SourceTable, task: str) -> list[int]:
    for names in ([task], LABEL_VALUE_COLUMNS):
        if indexes := [index for name in names if (index := table.find_column(name)) is not None]:
            return indexes
    raise DataError(
        f"{table.path} has columns {', '.join(table.header)}; one must hold the labels, named "
        f"{', '.join(LABEL_VALUE_COLUMNS)}, or as the task ({task})"
    )


def _select_fields(
    table: SourceTable, cells: pl.DataFrame, value_indexes: list[int], task: str
) -> pl.DataFrame:
    values = [drop_missing(select_cell(index)) for index in value_indexes]
    for row in cells.filter(pl.min_horizontal(values) != pl.max_horizontal(values)).head(1).rows(named=True):
        names = " and ".join(table.column_names[index] for index in value_indexes if row[str(index)])
        raise DataError(
            f"{table.path}, line {row['line']} has values in {names}; exactly one must hold the label. To "
            f"ignore a column, pass --rename COLUMN=. For an event's flag, pass --rename COLUMN={EVENT_ROLE}"
        )
    event_index = table.find_column(EVENT_ROLE)
    task_index = table.find_column("task")
    numeric_indexes = {table.find_column(name) for name in ("float_value", "integer_value")}
    numbers = [value for index, value in zip(value_indexes, values, strict=True) if index in numeric_indexes]
    return cells.select(
        "line",
        "^[0-9]+$",
        identifier=select_cell(table.find_column("subject_id")),
        time=select_cell(table.find_column("prediction_time")),
        name=pl.lit(task) if task_index is None else select_cell(task_index),
        value=pl.coalesce(*values, pl.lit("")),
        event_text=pl.lit(None, pl.String) if event_index is None else select_cell(event_index),
        is_numeric=pl.coalesce(*numbers, pl.lit(None, pl.String)).is_not_null(),
    )


def _parse_events(path: Path, frame: pl.DataFrame) -> pl.DataFrame:
    words = {word: bool(value) for word, value in {**BOOLEAN_WORDS, "0": 0, "1": 1}.items()}
    word = pl.col("event_text").str.to_lowercase().str.strip_suffix(".0")
    frame = frame.with_columns(
        word.replace_strict(words, default=None, return_dtype=pl.Boolean).alias(EVENT_ROLE)
    )
    invalid = frame.filter(pl.col("event_text").is_not_null(), pl.col(EVENT_ROLE).is_null())
    for line_number, text in invalid.select("line", "event_text").head(1).rows():
        raise DataError(
            f"{path}, line {line_number}: {EVENT_ROLE} {text[:100]!r} is not 1, 0, true, false, yes or no"
        )
    return frame


def _parse_label(text: str) -> tuple[object, ...]:
    if (value := BOOLEAN_WORDS.get(text.casefold())) is not None:
        return value, value, False, False, None
    result = parse_result(text)
    if result[:2] == (None, None) or result[-1] or "/" in text or _HOURS.search(text):
        raise ValueError("is not a number, true, false, yes or no")
    return result
