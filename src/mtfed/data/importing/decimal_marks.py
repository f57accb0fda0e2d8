"""Deciding whether the results of a file have a decimal point or a decimal comma."""

import polars as pl

from mtfed.data.csv_input.numbers import DECIMAL_MARKS
from mtfed.data.csv_input.table import CsvTable
from mtfed.protocol.errors import DataError

_CONCLUSIVE_CODE_COUNT = 3


class DecimalMarkResolver:
    """Settles cells like 7.350 by the cells that fit only one decimal mark.

    A column of results also holds text that resembles a number, such as the list `1,2`, so the cells of
    one code do not suffice to settle those of another.
    """

    def __init__(self, table: CsvTable, choice: str | None) -> None:
        self._path, self._choice, self._separator = table.path, choice, table.separator
        self._evidence: tuple[dict[str, str], ...] = ({}, {})
        """For each decimal mark and code, a description of the first cell that fits only that mark."""
        self._has_grouped_decimal = [False, False]
        """For each decimal mark, whether a cell like 1,250.5 shows both it and the grouping mark."""
        self._ambiguous_cells: dict[tuple[str, bool], str] = {}
        """By code and by whether the cell has a dot."""

    def observe_batch(self, batch: pl.DataFrame) -> None:
        has_dot, has_comma = (pl.col("value").str.contains(mark, literal=True) for mark in ".,")
        cells = (
            batch.filter(pl.col("number_0").ne_missing(pl.col("number_1")))
            .select(
                "line",
                "value",
                "name",
                index=pl.when(pl.col("number_1").is_null())
                .then(0)
                .when(pl.col("number_0").is_null())
                .then(1),
                has_dot=has_dot,
                has_comma=has_comma,
            )
            .unique(["name", "index", "has_dot", "has_comma"], keep="first", maintain_order=True)
        )
        for line_number, text, code, index, *marks in cells.iter_rows():
            if index is None:
                self._ambiguous_cells.setdefault((code, marks[0]), f"line {line_number}: {text!r}")
            else:
                description = f"line {line_number} has {text!r} ({DECIMAL_MARKS[index]})"
                self._evidence[index].setdefault(code, description)
                self._has_grouped_decimal[index] |= all(marks)

    def select_number(self) -> pl.Expr:
        """Return each row's number, or raise `DataError`. Call it after the last batch."""
        index = self._check_choice(self._choice) if self._choice else self._infer_index()
        other_reading = pl.col(f"number_{1 - index}")
        if self._choice:  # A code that has only cells with the other mark holds lists, not numbers.
            codes = [*self._evidence[index], *(code for code, _ in self._ambiguous_cells)]
            other_reading = pl.when(pl.col("name").is_in(codes)).then(other_reading)
        return pl.coalesce(f"number_{index}", other_reading).cast(pl.Float32)

    def _check_choice(self, choice: str) -> int:
        index = DECIMAL_MARKS.index(choice)
        if self._evidence[1 - index] and not self._evidence[index] and not self._find_unsettled(1 - index):
            raise DataError(f"{self._path} is not {choice} as specified: {self._describe_evidence()}")
        return index

    def _infer_index(self) -> int:
        index = int(bool(self._evidence[1]))
        if all(self._evidence):
            cell = next(iter(self._ambiguous_cells.values()), None)
            reason = f", and the file mixes both: {self._describe_evidence()}"
        else:
            cell, reason = self._find_unsettled(index), ""
        if cell:
            raise DataError(
                f"{self._path}, {cell} is ambiguous: it can be {' or '.join(DECIMAL_MARKS)}{reason}; "
                "pass --number-format"
            )
        return index

    def _find_unsettled(self, index: int) -> str | None:
        """Return the first ambiguous cell that the evidence for `DECIMAL_MARKS[index]` does not settle."""
        evidence = self._evidence[index]
        indications = [
            bool(evidence) and index == (self._separator == ";"),
            len(evidence) >= _CONCLUSIVE_CODE_COUNT,
        ]
        for (code, has_dot), cell in self._ambiguous_cells.items():
            is_default = has_dot and index == 0 and self._separator == ","
            # Few exports group thousands with a dot, so reading 7.350 as 7350 needs both indications.
            is_indicated = all(indications) if has_dot and index == 1 else any(indications)
            if not (is_default or is_indicated or code in evidence or self._has_grouped_decimal[index]):
                return cell
        return None

    def _describe_evidence(self) -> str:
        return ", ".join(next(iter(cells.values())) for cells in self._evidence if cells)
