"""Asking for the role of a column that has none, if its cells could change a row's meaning.

A question is an error that names the options that answer it. The import then stores the answer.
"""

import re
from collections.abc import Collection
from datetime import timedelta
from typing import NamedTuple

import polars as pl

from mtfed.data.rules.unit_names import is_known_unit, normalize_unit
from mtfed.data.sources import roles
from mtfed.data.sources.cells import drop_missing, is_missing, parse_result
from mtfed.data.sources.csv.table import normalize_column_name
from mtfed.data.sources.event_layouts import FALSE_CELLS, EventLayout, select_cell
from mtfed.data.sources.tables import SourceTable
from mtfed.data.sources.time_columns import (
    TimeParser,
    has_date,
    is_clock_time,
    select_instant,
    select_local_time,
)
from mtfed.data.store.facts import INSTANT, OFFSET, is_birth, select_period_end

_HARMLESS_TIME_NAME = re.compile(
    r"^predictiontime$|"  # That of a label, in a file that has both the events and the labels.
    r"^(?:date|time)?(?:export|extract(?!ion)|load|etl|snapshot|refresh|import|导出|抽取)"
    r"|schedul|planned|expected|due(?:date|time)|expir(?:y|ation|es)|计划|(?<!val)id$"
)
"""The time of an export or of a plan says nothing about when a row is known."""
_DURATION_NAME = re.compile("(?i)duration|elapsed|时长")
_MAXIMUM_CLOCK_DELAY = timedelta(hours=12)
"""A time of day that is further after midnight is taken as an earlier one of the row's own day."""
_BIRTH_NAME = re.compile(r"birth|^dob$|出生")
_TIME_NAME = re.compile("date|time|dt|日期|时间")
_SERIAL_NAME = re.compile(r"(?:id|seq|seqnum|sequence|code|line)$")
_OFFSET_NAME = re.compile(r"offset|time|hours?$|minutes?$|days?$")
_DISCHARGE_NAME = re.compile(
    r"^(?:hosp(?:ital)?|unit|icu)?(?:disch|disposition|expire)|lengthofstay|出院|离院|住院天数"
    r"|^(?:hosp(?:ital)?|icu|total)?los(?:days|hours)?$"
)
_DELAY_NAME = re.compile(
    r"turnaround|timetoresult|timetoreport|(?:result|report|lab)(?:ing)?(?:delay|lag|latency)|周转时间"
)
_SHORT_DELAY_NAME = re.compile(
    r"^(?:lab|result)?(?:tat|delay|lag|latency)(?:in)?(?:h|hrs?|hours?|mins?|minutes?|secs?|seconds?|days?)?$"
)
"""In a wide table, such a name may be that of a measurement, as TAT is."""
_RESULT_NAME = re.compile(
    r"value|result|finding|interpretation|answer|^[nt]val|categorical|^org(?:anism)?name|结果"
)
_DESCRIPTION_NAME = re.compile(
    r"(?:(?<!concept)id|name(?<!orgname)(?<!organismname)|type|code|flag|by|status|date|time|units?|uom)$"
    r"|^(?:ref|normal|range|low|high|prev|prior|last)|(?<!as)conceptid|(?<!value)sourcevalue|^has"
)
_SECOND_VALUE_NAME = re.compile(
    r"(?:numeric)?(?:value|result)(?:num)?2|value2num|second(?:value|result)|diastolic.*"
)
_VALIDITY_NAME = re.compile(r"(?:valid|given|administered|taken|done|performed|active)(?:flag|yn|ind)?$")
_RETRACTION_NAME = re.compile(
    r"cancel|delet|void(?!ing)|retract|invalid|inactive|negat(?:ed|ion)|refus|not(?:given|done)"
    r"|^(?:is|has|in)?error(?:flag|yn|ind)?$"
)
_NOTE_NAME = re.compile("note|comment|remark|race|ethnic|religion|language|备注")
_SPECIMEN_NAME = re.compile(r"^(?:specimen|sample)(?:name|desc(?:ription)?|code|kind)?$")
_UNIT_NAME = re.compile("unit(?!.*id$)|uom|einheit|unidad|单位")
_WARD_NAME = re.compile("nurs|care|ward|icu|dep(?:t|art)|pflege|护理")
_WARD_CELL = re.compile("(?![GU]/L)[A-Z]/[A-Z]")
_FINDING_CELL = r"(?i)^(?:positive|negative|pos|neg|(?:not )?detected|(?:non-?)?reactive|阳性|阴性)$"
_RETRACTION_CELL = (
    r"(?i)^.{0,12}\b(?:not[-_ ](?:given|done|administered|performed)|in[-_ ]error|cancell?ed|deleted|voided"
    r"|retracted|rewritten|rejected|(?:with)?held|hold dose|missed|refused)\b.{0,24}$"
    r"|^(?:作废|已?取消|未执行)$"
)
_BLOOD = r"(?i)^(?:(?:\w+ )?(?:blood|serum|plasma)(?:[ ,]+\w+)?|ser/plas|bld|全血|血清|血浆|血液?)$"
_SPECIMEN_CELL = rf"{_BLOOD}|^(?:urine?\b.{{0,20}}|ur|csf|stool|ascites|\w+ fluid|尿液?|脑脊液)$"


def format_answer(column: str, role: str) -> str:
    return "--rename '" + f"{column}={role}".replace("'", "'\"'\"'") + "'"


_END_TIME_CONDITION = (
    "columns such as an outcome are not known before then. All columns then wait for it, except each with "
    f"{format_answer('COLUMN', roles.AT_START)}"
)


class _Question(NamedTuple):
    evidence: str
    role: str
    condition: str
    """When `role` is the answer. The other answer is to ignore the column."""


class ColumnQuestions:
    def __init__(
        self,
        table: SourceTable,
        layout: EventLayout,
        times: TimeParser,
        label_columns: Collection[str],
        *,
        has_offsets: bool,
        lacks_end_column: bool,
    ) -> None:
        """`has_offsets` states that the times are numbers, such as minutes since admission.

        A code among the import's `label_columns` needs no question: it is tested against the labels.
        With `lacks_end_column`, the table's columns waited for an `end_time` in an earlier import.
        """
        self._lacks_end_column = lacks_end_column
        self._label_keys = set(map(normalize_column_name, label_columns))
        self._table, self._layout, self._times, self._has_offsets = table, layout, times, has_offsets
        self._questions: tuple[dict[int, _Question], ...] = ({}, {})
        """For each date order, by column."""
        self._first_cells: dict[tuple[int, str, str], dict[str, tuple[int, str]]] = {}
        """By column, role and code, the first line and spelling of each unit or specimen."""

    def list_questions(self, order_indexes: Collection[int]) -> list[str]:
        """Return one question for all columns that may have the same role."""
        groups: dict[tuple[str, str], dict[str, str]] = {}
        questions = dict(item for index in order_indexes for item in self._questions[index].items())
        for index, (evidence, role, condition) in sorted(questions.items()):
            groups.setdefault((role, condition), {})[self._table.header[index]] = evidence
        return [
            "; ".join(f"{evidence} in column {name!r}" for name, evidence in columns.items())
            + f". Pass {format_answer(next(iter(columns)), '')} to ignore that column, or "
            + f"{format_answer(next(iter(columns)), role)} if {condition}"
            + ". Answer for each of these columns" * (len(columns) > 1)
            for (role, condition), columns in groups.items()
        ]

    def observe_rows(self, frame: pl.DataFrame, time_prefixes: list[str]) -> None:
        """`frame` has the table's cells, and the parsed columns `time_prefixes` that a row waits for."""
        layout = self._layout
        if not layout.is_wide:
            frame = frame.remove(is_birth(select_cell(self._table.find_column("code"))))
        indexes = [
            index
            for index in (*layout.other_indexes, *layout.code_indexes)
            if index not in layout.start_indexes
        ]
        columns = {column.name: column for column in frame.get_columns()}
        rows = frame.select("line", *(f"^{prefix}_(?:0|1|offset|kind)$" for prefix in time_prefixes))
        has_dates, has_clocks = (
            frame.select(matches(select_cell(index)).any() for index in indexes).row(0) if indexes else ()
            for matches in (has_date, is_clock_time)
        )
        for index, may_be_time, has_clock in zip(indexes, has_dates, has_clocks, strict=True):
            if any(index not in entry for entry in self._questions):
                cells = rows.hstack([columns[str(index)]])
                if has_clock and not self._has_offsets:
                    self._check_later_times(
                        self._complete_clock_times(frame, index, indexes), index, time_prefixes
                    )
                if may_be_time or self._has_offsets:
                    self._check_later_times(cells, index, time_prefixes)
                self._check_delay(cells, index)
                (self._check_wide_column if layout.is_wide else self._check_status)(cells, index)

    def _complete_clock_times(self, frame: pl.DataFrame, index: int, indexes: list[int]) -> pl.DataFrame:
        """Give each time of day the date of its own date column, or else that of its next occurrence."""
        cell, name = select_cell(index), self._table.header[index]
        frame = frame.filter(
            is_clock_time(cell), pl.col("time_kind") == INSTANT, not _DURATION_NAME.search(name)
        )
        frame = frame.with_columns(self._layout.pair_time_columns(indexes).get(name, cell).alias(str(index)))
        frame = self._times.parse_later_column(
            frame, "next", pl.when(is_clock_time(cell)).then(cell).otherwise(pl.lit("")), name=name, advice=""
        )
        next_time = select_local_time("next", 0)
        is_next = (next_time - select_local_time("time", 0) <= _MAXIMUM_CLOCK_DELAY) | (
            next_time.dt.date() == select_local_time("time", 0).dt.date()
        )
        dated = pl.when(is_next).then(next_time.dt.to_string("%Y-%m-%d ") + cell).otherwise(cell)
        return frame.with_columns(dated.alias(str(index)))

    def _check_delay(self, frame: pl.DataFrame, index: int) -> None:
        key = self._get_key(index)
        is_delay = _DELAY_NAME.search(key) or (_SHORT_DELAY_NAME.search(key) and not self._layout.is_wide)
        if is_delay and not self._layout.known_times:
            condition = (
                "the row is not known before then. Export such a duration as the time at which it ends"
            )
            rows = frame.filter(select_cell(index).str.contains("[1-9]"))
            self._ask_for_role(rows, index, roles.KNOWN_TIME, condition)

    def _check_status(self, frame: pl.DataFrame, index: int) -> None:
        key, cell = self._get_key(index), select_cell(index)
        is_false, condition = cell.str.to_lowercase().is_in(FALSE_CELLS), "it states whether the row is valid"
        if _RETRACTION_NAME.search(key):
            self._ask_for_role(frame.remove(is_missing(cell) | is_false), index, roles.RETRACTED, condition)
        elif _VALIDITY_NAME.search(key):
            self._ask_for_role(frame.filter(is_false), index, roles.STATUS, condition)
        elif not (_NOTE_NAME.search(key) or (_is_result_name(key) and not self._layout.value_indexes)):
            self._ask_for_role(
                frame.filter(cell.str.contains(_RETRACTION_CELL)), index, roles.STATUS, condition
            )

    def _check_wide_column(self, frame: pl.DataFrame, index: int) -> None:
        key = self._get_key(index)
        if key.endswith(("status", "状态")):
            self._check_status(frame, index)
        if (
            (self._lacks_end_column or _DISCHARGE_NAME.search(key))
            and not self._layout.has_end
            and key not in self._label_keys
        ):
            condition = (
                f"it is known at the row's time. If it is known later, the table needs an {roles.END_TIME}"
            )
            self._ask_for_role(frame.remove(is_missing(select_cell(index))), index, roles.AT_START, condition)

    def observe_results(self, frame: pl.DataFrame) -> None:
        """`frame` has the table's cells and its parsed results."""
        has_number = pl.coalesce("number_0", "number_1").is_not_null()
        for index in self._layout.other_indexes:
            key, cell = self._get_key(index), select_cell(index)
            if index in self._questions[0]:
                continue
            if not self._layout.value_indexes:
                self._check_only_results(frame, index)
            is_result = cell.str.contains(_FINDING_CELL)
            if _is_result_name(key):
                is_result = ~is_missing(cell) & ((cell != "0") | (not key.endswith("id")))
            is_bound = cell.str.contains(r"^[<>≤≥]=?\s*[\d.]") & _is_result_name(key)
            rows = frame.filter((is_missing(pl.col("value")) & is_result) | (is_bound & ~pl.col("is_bound")))
            self._ask_for_role(rows, index, roles.TEXT, "it has the results that are no plain number")
            if _SECOND_VALUE_NAME.fullmatch(key):
                rows = frame.filter(has_number, ~is_missing(cell))
                self._ask_for_role(rows, index, roles.SECOND_VALUE, "it has a second number, as 80 in 120/80")
            if (
                _UNIT_NAME.search(key)
                and not _WARD_NAME.search(key)
                and self._table.find_column("unit") is None
            ):
                texts = (text for text in frame[str(index)].unique() if not _WARD_CELL.fullmatch(text))
                units = {text: normalize_unit(text) for text in texts if is_known_unit(text)}
                unit = cell.replace_strict(units, default=None, return_dtype=pl.String)
                self._check_variants(frame.filter(has_number), index, unit, "unit", "it has the units")
            is_specimen = cell.str.contains(_SPECIMEN_CELL) | (
                ~cell.str.contains(r"\d") & bool(_SPECIMEN_NAME.search(key))
            )
            if (rows := frame.filter(has_number, is_specimen)).height:
                self._check_specimens(rows, index)
        for index in self._table.find_columns(roles.MODIFIER):
            if self._table.header[index] in self._table.rules.proposed:
                self._check_specimens(frame.filter(has_number), index)

    def _check_specimens(self, frame: pl.DataFrame, index: int) -> None:
        specimen = drop_missing(select_cell(index)).str.replace(_BLOOD, "blood").str.to_lowercase()
        condition = "it tells two measurements apart. The mapping can then name each as CODE//MODIFIER"
        self._check_variants(frame, index, specimen, roles.MODIFIER, condition)

    def _get_key(self, index: int) -> str:
        return normalize_column_name(self._table.header[index])

    def _ask_for_role(self, rows: pl.DataFrame, index: int, role: str, condition: str) -> None:
        for line_number, text in rows.select("line", select_cell(index)).head(1).rows():
            self._add_question(index, _Question(f"line {line_number} has {text[:60]!r}", role, condition))

    def _add_question(self, index: int, question: _Question) -> None:
        for questions in self._questions:
            questions.setdefault(index, question)

    def _check_only_results(self, frame: pl.DataFrame, index: int) -> None:
        """In a table without a column `numeric_value`, any column with numbers may hold the results."""
        key, cell = self._get_key(index), select_cell(index)
        if _SERIAL_NAME.search(key):
            return
        rows = frame.select("line", cell).remove(is_missing(cell) | has_date(cell))
        if not re.fullmatch(r".*(?:result|(?<!source)value|结果)", key):
            texts = rows.filter(cell.str.contains(r"\d"))[str(index)].unique(maintain_order=True)
            number = next((text for text in texts if parse_result(text)[:2] != (None, None)), "")
            rows = rows.filter(cell == number)
        condition = "it has the results: the table has no column numeric_value"
        self._ask_for_role(rows, index, "numeric_value", condition)

    def _check_variants(
        self, frame: pl.DataFrame, index: int, variant: pl.Expr, role: str, condition: str
    ) -> None:
        rows = frame.select("line", "name", select_cell(index), variant=variant).drop_nulls("variant")
        rows = rows.unique(["name", "variant"], keep="first", maintain_order=True)
        for line_number, code, text, key in rows.rows():
            (cells := self._first_cells.setdefault((index, role, code), {})).setdefault(
                key, (line_number, text)
            )
            if len(cells) > 1:
                (_, first), (line_number, second), *_ = cells.values()
                evidence = f"code {code!r} has {first!r} and, on line {line_number}, {second!r}"
                self._add_question(index, _Question(evidence, role, condition))

    def _check_later_times(self, frame: pl.DataFrame, index: int, time_prefixes: list[str]) -> None:
        key, cell, is_wide = self._get_key(index), select_cell(index), self._layout.is_wide
        if _HARMLESS_TIME_NAME.search(key) or _BIRTH_NAME.search(self._table.column_names[index].lower()):
            return
        if not self._has_offsets:
            may_be_number = cell.str.contains(r"^[-+]?\d*[.,]?\d*$") & (not _TIME_NAME.search(key))
            frame = frame.filter(has_date(cell), ~may_be_number)
        elif not _OFFSET_NAME.search(key) or (is_wide and "offset" not in key):
            return
        if not frame.height:
            return
        role, condition = roles.KNOWN_TIME, "the row is not known before then"
        if is_wide:
            role, condition = roles.END_TIME, _END_TIME_CONDITION
        rows = self._times.parse_column(frame.with_columns(other=cell), "other", name=None)
        for order_index, questions in enumerate(self._questions):
            is_later = pl.all_horizontal(_is_later(prefix, order_index) for prefix in time_prefixes)
            is_later &= select_local_time("other", order_index).is_not_null()
            for line_number, text in rows.filter(is_later).select("line", "other").head(1).rows():
                questions.setdefault(
                    index, _Question(f"line {line_number} has the later time {text!r}", role, condition)
                )


def _is_result_name(key: str) -> bool:
    return bool(_RESULT_NAME.search(key)) and not _DESCRIPTION_NAME.search(key)


def _is_later(prefix: str, order_index: int) -> pl.Expr:
    """Compare the parsed column `other` with `prefix`. A date is later only if its whole day is."""
    is_instant = pl.col("other_kind").is_in([INSTANT, OFFSET]) & pl.col(f"{prefix}_kind").is_in(
        [INSTANT, OFFSET]
    )
    has_offsets = is_instant & pl.col("other_offset").is_not_null() & pl.col(f"{prefix}_offset").is_not_null()
    end = select_period_end(select_local_time(prefix, order_index), pl.col(f"{prefix}_kind"))
    is_later = select_instant("other", order_index, is_end=False) > select_instant(
        prefix, order_index, is_end=True
    )
    return (
        pl.when(has_offsets)
        .then(is_later)
        .otherwise(select_local_time("other", order_index) > end)
        .fill_null(True)
    )
