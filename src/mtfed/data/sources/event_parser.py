"""Parsing one table of events frame by frame, and collecting the questions that its cells raise."""

import polars as pl

from mtfed.data.rules.calendar import is_past_placeholder, is_placeholder_birth, is_placeholder_date
from mtfed.data.sources.cells import is_missing, parse_identifiers, record_remark, skip_rows
from mtfed.data.sources.csv.table import TOTAL_PATTERN
from mtfed.data.sources.dummy_dates import DummyDateCheck
from mtfed.data.sources.event_layouts import EventLayout
from mtfed.data.sources.files import SourceContext, SourceFile
from mtfed.data.sources.questions import ColumnQuestions, format_answer
from mtfed.data.sources.result_cells import parse_results
from mtfed.data.sources.roles import AT_START, lacks_end_column
from mtfed.data.sources.standard.table import EMPTY_RECORD_CODE, StandardTable
from mtfed.data.sources.tables import SourceTable
from mtfed.data.sources.time_columns import select_local_time
from mtfed.data.store.facts import ENCOUNTER_RULE, INSTANT, NO_TIME, OPEN_TIME, PERIOD_LENGTHS, is_birth
from mtfed.data.store.statuses import (
    RETRACTED_STATUS,
    STATUS_SEPARATOR,
    list_excluded_statuses,
    list_unknown_statuses,
)
from mtfed.protocol.errors import DataError

HAS_NUMBER = pl.coalesce("number_0", "number_1").is_not_null()

_MAXIMUM_LISTED_COUNT = 20
_VALUE = pl.col("value")


class EventParser:
    def __init__(
        self, context: SourceContext, table: SourceTable, layout: EventLayout, file: SourceFile
    ) -> None:
        self._layout, self._file, self._summary, self._stated = (
            layout,
            file,
            file.summary,
            context.rules.stated,
        )
        self._questions = ColumnQuestions(
            table,
            layout,
            file.times,
            context.label_columns,
            has_offsets=bool(context.options.time_unit),
            lacks_end_column=lacks_end_column(table.header, context.rules.columns),
        )
        self._time_columns = {
            f"known{index}": entry
            for index, entry in enumerate((layout.known_times | layout.end_times).items())
        }
        self._end_prefixes = list(self._time_columns)[len(layout.known_times) :]
        indexes = [] if isinstance(table, StandardTable) else table.find_columns("status")
        self._status_names = [table.header[index] for index in indexes]
        """The columns whose statuses may be unknown. A standard has defined its own."""
        self._unknown_statuses: dict[str, set[str]] = {}
        self._dummy_dates = DummyDateCheck(table, is_enabled=not context.options.time_unit)

    def parse_frame(self, cells: pl.DataFrame) -> pl.DataFrame:
        file, summary = self._file, self._summary
        frame = cells.with_columns(**self._layout.select_row_fields())
        frame = skip_rows(summary, frame, is_missing(pl.col("identifier")), "no subject_id", "identifier")
        if self._layout.is_wide:
            is_total = pl.col("identifier").str.contains(rf"(?i)^(?:{TOTAL_PATTERN})\W*$")
            frame = skip_rows(summary, frame, is_total, "total row", "identifier")
        else:
            frame = self._layout.select_results(frame)
            frame = skip_rows(
                summary, frame, pl.col("name").is_in(["", "NULL", "\\N"]), "no code", "identifier"
            )
        frame = self._parse_times(parse_identifiers(file.path, frame))
        self._questions.observe_rows(frame, ["time", *self._time_columns])
        frame = self._select_status(frame)
        if self._layout.is_wide:
            frame = self._move_birth_dates(self._layout.select_results(frame))
        frame = parse_results(frame, file.values, summary)
        self._questions.observe_results(frame)
        file.truncation.observe_rows(frame)
        frame = self._withhold_outcomes(self._apply_end_times(frame))
        self._record_remarks(frame)
        return frame

    def raise_questions(self) -> None:
        """Raise `DataError` with every question that the table's cells have raised."""
        self._dummy_dates.check_dates()
        questions = self._questions.list_questions(self._file.times.dates.list_possible_indexes())
        for name, statuses in self._unknown_statuses.items():
            first, *others = sorted(statuses)
            listed = ", ".join(map(repr, [first, *others][:_MAXIMUM_LISTED_COUNT]))
            questions.append(
                f"column {name!r} has the unknown status {listed}. For each, pass --status '{first}=include' "
                f"if its rows are valid events, or --status '{first}=exclude'. To ignore that column, pass "
                f"{format_answer(name, '')}"
            )
        if questions:
            separator = " " if len(questions) == 1 else "\n- "
            raise DataError(f"{self._file.path}:{separator}{separator.join(questions)}")

    def _parse_times(self, frame: pl.DataFrame) -> pl.DataFrame:
        frame = self._file.times.parse_column(frame, "time", name="time")
        self._dummy_dates.observe_rows(frame)
        for prefix, (name, cell) in self._time_columns.items():
            advice = f". To ignore that column, pass {format_answer(name, '')}"
            frame = self._file.times.parse_later_column(frame, prefix, cell, name=name, advice=advice)
        return frame

    def _move_birth_dates(self, frame: pl.DataFrame) -> pl.DataFrame:
        """In a table with one column per code, the cell of a birth is its time."""
        is_birth_row = is_birth(pl.col("name"))
        if not frame.select(is_birth_row.any()).item():
            return frame
        frame = frame.drop("^time_.*$").with_columns(
            pl.when(~is_birth_row).then(pl.col(r"^known\d+_[01]$")),
            time=pl.when(is_birth_row).then(_VALUE).otherwise("time"),
            value=pl.when(is_birth_row).then(pl.lit("")).otherwise(_VALUE),
        )
        return self._file.times.parse_column(frame, "time", name="time")

    def _select_status(self, frame: pl.DataFrame) -> pl.DataFrame:
        """Add `is_excluded` and `status`. That has all status columns, for the rules of later imports."""
        columns = frame.select("^status_.*$").get_columns()
        for name, column in zip(self._status_names, columns, strict=False):
            if (unknown := list_unknown_statuses(column, self._stated)).len():
                self._unknown_statuses.setdefault(name, set()).update(unknown.head(_MAXIMUM_LISTED_COUNT))
        cells = [pl.col(column.name).cast(pl.String) for column in columns] or [pl.lit(None, pl.String)]
        status = pl.concat_str(cells, separator=STATUS_SEPARATOR, ignore_nulls=True).replace("", None)
        is_retracted = pl.any_horizontal(cell == RETRACTED_STATUS for cell in cells)
        frame = frame.with_columns(
            status=pl.when(is_retracted).then(pl.lit(RETRACTED_STATUS)).otherwise(status)
        )
        excluded = list_excluded_statuses(frame["status"], self._stated)
        return frame.with_columns(is_excluded=pl.col("status").is_in(excluded.implode()).fill_null(False))

    def _apply_end_times(self, frame: pl.DataFrame) -> pl.DataFrame:
        """A value, such as an infused amount, is known at the end. A mere start is known at once."""
        if not self._end_prefixes:
            return frame.with_columns(has_end_time=False)
        waits = ~is_missing(_VALUE) & ~pl.col("is_at_start") & ~is_birth(pl.col("name"))
        if self._layout.is_wide:
            start_time = select_local_time("time", 0)
            is_open = pl.all_horizontal(
                (pl.col(f"{prefix}_kind") == NO_TIME)
                | is_past_placeholder(select_local_time(prefix, 0), start_time).fill_null(False)
                for prefix in self._end_prefixes
            )
            frame = skip_rows(self._summary, frame, waits & is_open, "no end time yet", "name")
        names = [f"{prefix}_{index}" for prefix in self._end_prefixes for index in (0, 1)]
        frame = frame.with_columns(pl.when(waits).then(pl.col(names)))
        return frame.with_columns(has_end_time=pl.any_horizontal(pl.col(names).is_not_null()))

    def _withhold_outcomes(self, frame: pl.DataFrame) -> pl.DataFrame:
        """An outcome without a time is never known. It stays an event for the labels."""
        if not (outcomes := self._layout.list_undated_outcomes()):
            return frame
        for column, code in outcomes.items():
            remark = f"named as an outcome, so no feature without {format_answer(column, AT_START)}"
            record_remark(self._summary, remark, frame.filter(name=code), "value")
        is_outcome, prefix = pl.col("name").is_in(list(outcomes.values())), f"known{len(self._time_columns)}"
        return frame.with_columns(
            *(pl.when(is_outcome).then(OPEN_TIME).alias(f"{prefix}_{index}") for index in (0, 1)),
            pl.when(is_outcome).then(pl.lit(INSTANT)).otherwise(pl.lit(NO_TIME)).alias(f"{prefix}_kind"),
            pl.lit(None, pl.Int32).alias(f"{prefix}_offset"),
        )

    def _record_remarks(self, frame: pl.DataFrame) -> None:
        time, kind, is_birth_row = select_local_time("time", 0), pl.col("time_kind"), is_birth(pl.col("name"))
        has_encounter = pl.col(ENCOUNTER_RULE).is_not_null() if ENCOUNTER_RULE in frame else pl.lit(False)
        names = (
            "line",
            "name",
            "value",
            "time",
            "status",
            "is_excluded",
            "number_0",
            "number_1",
            "^time_.*$",
        )
        frame = frame.select(*names, has_encounter=has_encounter).remove(name=EMPTY_RECORD_CODE)
        is_valued = pl.col("name").is_in(frame.filter(HAS_NUMBER)["name"].unique().implode())
        remarks = (
            ("no time, imported as static", (kind == NO_TIME) & ~pl.col("has_encounter"), "name"),
            (
                "no time of day, read as the end of that day",
                kind.is_in(list(PERIOD_LENGTHS)) & ~is_birth_row,
                "time",
            ),
            (
                "placeholder date, which stands for an unknown time",
                is_placeholder_date(time) & (~is_birth_row | is_placeholder_birth(time)),
                "time",
            ),
            ("value is not a number, kept only as text_value", ~HAS_NUMBER & ~is_missing(_VALUE), "value"),
            ("no value, although the code has numbers", is_missing(_VALUE) & is_valued, "name"),
            ("excluded by its status", pl.col("is_excluded"), "status"),
        )
        for description, condition, field in remarks:
            record_remark(
                self._summary,
                description,
                frame.lazy().filter(condition).select("line", field).collect(),
                field,
            )
