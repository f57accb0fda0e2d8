"""Turning a table with one row per result, or one column per code, into the same text fields."""

import re
from collections.abc import Sequence

import polars as pl

from mtfed.data.sources import roles
from mtfed.data.sources.cells import drop_missing, is_missing
from mtfed.data.sources.csv.table import normalize_column_name
from mtfed.data.sources.tables import SourceTable
from mtfed.data.sources.time_columns import is_date_name, join_date
from mtfed.data.store.statuses import RETRACTED_STATUS
from mtfed.protocol.errors import DataError

FALSE_CELLS = ["0", "0.0", "false", "f", "no", "n", "否"]

_TIME_SUFFIX = re.compile(r"(?:date|time|日期|时间)+$")
_UNSET_PATTERN = (
    r"^(?:0+(?:[.,]0*)?|\x00)$|^(?:0\d{3}|1[0-8]\d\d|19[0-6]\d|29\d\d|[3-9]\d{3})-\d\d-"
    r"|^(?:1970|2099|2[1-8]\d\d)-(?:01-01|12-31)|^\d\d[./]\d\d[./](?:9999|2999|2099|1900)"
)
"""Zero, and the placeholder dates of a column such as `deleted_at`."""
_WORD_BREAK = re.compile(r"(?<=[a-z])(?=[A-Z])|[\W\d_]+")
_OUTCOME_NAME = re.compile(
    r"^(?:is|has|was|patient|pt|in)? ?(?:hosp(?:ital)?|icu)? ?(?:died|dead(?! ?space)|deceased|alive|surviv)"
    r"|(?<!meds )death|mortality|outcome|\b(?:is|d|days?|icu|hosp(?:ital)?|unplanned)?re ?admi|死亡|转归"
)
"""It takes the words of a name, because `temperature_admission` is no readmission."""
_PREDICTOR_NAME = re.compile(r"prior|prev|past|history|hx|family|risk|score|predict|既往|评分")
"""Such as `prior_readmissions` and `mortality_score`."""
_BOUNDS = r"^(?:[<>]=?|[≤≥])$"


def select_cell(index: int | None) -> pl.Expr:
    return pl.lit("") if index is None else pl.col(str(index))


def select_retraction(cell: pl.Expr) -> pl.Expr:
    """Return the status that a cell of a retraction column gives, or null."""
    cell = pl.when(~cell.str.contains(_UNSET_PATTERN)).then(cell)
    return pl.when(~is_missing(cell) & ~cell.str.to_lowercase().is_in(FALSE_CELLS)).then(
        pl.lit(RETRACTED_STATUS)
    )


class EventLayout:
    def __init__(self, table: SourceTable) -> None:
        self._table = table
        self.is_wide = table.find_column("code") is None
        names = roles.ROW_ROLES if self.is_wide else (*roles.ROW_ROLES, *roles.RESULT_ROLES)
        self.used_indexes = [index for role in names for index in table.find_columns(role)]
        others = [
            index for index, name in enumerate(table.column_names) if name and index not in self.used_indexes
        ]
        self.other_indexes = [] if self.is_wide else others
        self.code_indexes = others if self.is_wide else []
        self.used_indexes += self.code_indexes
        self.start_indexes = table.find_columns(roles.AT_START)
        self.known_times = self.pair_time_columns(table.find_columns(roles.KNOWN_TIME))
        self.end_times = self.pair_time_columns(table.find_columns(roles.END_TIME))
        """By the name of a column, its cells."""
        self.has_end = bool(self.end_times) or roles.KNOWN_TIME in table.rules.stated.values()
        """Whether the table states when the outcomes of a row are known."""

    @property
    def value_indexes(self) -> list[int]:
        return self.code_indexes or self._table.find_columns("numeric_value")

    def select_row_fields(self) -> dict[str, pl.Expr]:
        """Return `identifier`, `time`, `result_id`, `has_retraction_column`, and `status_0` and so on."""
        time = self._select_role("time")
        if (index := self._table.find_column("date")) is not None:
            time = join_date(select_cell(index), time)
        statuses = [drop_missing(select_cell(index)) for index in self._table.find_columns(roles.STATUS)]
        statuses += map(select_retraction, map(select_cell, self._table.find_columns(roles.RETRACTED)))
        return {
            "identifier": self._select_role("subject_id"),
            "time": time,
            "result_id": drop_missing(self._select_role(roles.RESULT_ID)).str.replace(r"^(\d+)\.0$", "$1"),
            "has_retraction_column": pl.lit(bool(self._table.find_columns(roles.RETRACTED))),
        } | {f"status_{index}": status for index, status in enumerate(statuses)}

    def select_results(self, frame: pl.DataFrame) -> pl.DataFrame:
        """Add `name`, `value`, `text`, `unit`, `modifier` and `is_at_start`, with one row for each result."""
        if self.is_wide:
            return self._unpivot_cells(frame)
        value, second_value = self._select_role("numeric_value"), self._select_role(roles.SECOND_VALUE)
        if self._table.find_columns(roles.SECOND_VALUE):
            has_pair = ~is_missing(value) & ~is_missing(second_value)
            pair = pl.concat_str(
                (cell.str.strip_suffix(".0") for cell in (value, second_value)), separator="/"
            )
            value = pl.when(has_pair).then(pair).otherwise(value)
        if self._table.find_columns(roles.COMPARATOR):
            comparator = self._select_role(roles.COMPARATOR)
            is_bound = comparator.str.contains(_BOUNDS) & value.str.contains(r"^[-+]?[.,]?\d")
            value = pl.when(is_bound).then(comparator + value).otherwise(value)
        texts = list(map(select_cell, self._table.find_columns(roles.TEXT)))
        modifiers = [drop_missing(select_cell(index)) for index in self._table.find_columns(roles.MODIFIER)]
        modifier = pl.concat_str(modifiers, separator="//", ignore_nulls=True) if modifiers else pl.lit("")
        return frame.with_columns(
            name=self._select_role("code"),
            value=value,
            text=pl.coalesce(*map(drop_missing, texts), *texts[:1], pl.lit("")),
            unit=drop_missing(self._select_role("unit")),
            modifier=pl.when(modifier != "").then(modifier),
            is_at_start=False,
        )

    def list_undated_outcomes(self) -> dict[str, str]:
        """Return the code of each column that is named as an outcome, and has no time of its own."""
        indexes = [index for index in self.code_indexes if index not in self.start_indexes]
        return {
            self._table.header[index]: self.get_code(index)
            for index in ([] if self.has_end else indexes)
            if _OUTCOME_NAME.search(key := _WORD_BREAK.sub(" ", self.get_code(index)).strip().lower())
            and not _PREDICTOR_NAME.search(key)
        }

    def get_code(self, index: int) -> str:
        return (self._table.header if index in self.start_indexes else self._table.column_names)[index]

    def _select_role(self, role: str) -> pl.Expr:
        return select_cell(self._table.find_column(role))

    def pair_time_columns(self, column_indexes: Sequence[int]) -> dict[str, pl.Expr]:
        """A column such as `result_date` completes `result_time`."""
        stems: dict[str, list[int]] = {}
        for index in column_indexes:
            stems.setdefault(
                _TIME_SUFFIX.sub("", normalize_column_name(self._table.header[index])), []
            ).append(index)
        columns = {}
        for indexes in stems.values():
            dates = [index for index in indexes if is_date_name(self._table.header[index])]
            for index in [index for index in indexes if index not in dates[:1]] or dates:
                time = select_cell(None if index in dates else index)
                date_index = index if index in dates else next(iter(dates), None)
                columns[self._table.header[index]] = (
                    time if date_index is None else join_date(select_cell(date_index), time)
                )
        return columns

    def _unpivot_cells(self, frame: pl.DataFrame) -> pl.DataFrame:
        frame = frame.drop(
            name for name in frame.columns if name.isdecimal() and int(name) not in self.code_indexes
        )
        columns = list(map(str, self.code_indexes))
        if not columns:
            raise DataError(
                f"{self._table.path} has no column that could be a code; it has {self._table.header}"
            )
        cells = (
            frame.select(columns).with_row_index().unpivot(index="index").remove(is_missing(pl.col("value")))
        )
        cells = cells.sort("index", maintain_order=True).with_columns(
            column=pl.col("variable").cast(pl.Int64)
        )
        column = pl.col("column")
        results = frame.drop(columns)[cells["index"]].hstack(cells.select("value", column))
        self._check_repeated_names(results)
        return results.with_columns(
            name=column.replace_strict(
                {index: self.get_code(index) for index in self.code_indexes}, return_dtype=pl.String
            ),
            text=pl.lit(""),
            unit=pl.lit(None, pl.String),
            modifier=pl.lit(None, pl.String),
            is_at_start=column.is_in(self.start_indexes),
        )

    def _check_repeated_names(self, results: pl.DataFrame) -> None:
        names = {index: self._table.header[index] for index in self.code_indexes}
        if len(set(names.values())) == len(names):
            return
        name = pl.col("column").replace_strict(names, return_dtype=pl.String)
        groups = results.group_by("line", name, maintain_order=True).agg(
            pl.col("value").unique(maintain_order=True)
        )
        for line_number, column, values in groups.filter(pl.col("value").list.len() > 1).head(1).rows():
            raise DataError(
                f"{self._table.path}, line {line_number} has {values[0]!r} and {values[1]!r} in two columns "
                f"named {column!r}; give each column its own name"
            )
