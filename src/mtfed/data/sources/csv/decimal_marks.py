"""Deciding whether the numbers of a file have a decimal point or a decimal comma."""

from collections.abc import Callable
from pathlib import Path

from mtfed.data.sources.csv.numbers import DECIMAL_MARKS
from mtfed.data.sources.csv.table import Readings
from mtfed.protocol.errors import DataError

_CONCLUSIVE_CODE_COUNT = 3


class DecimalMarkResolver:
    """Settles cells like 7.350 by the cells that fit only one decimal mark.

    A column of results also holds text that resembles a number, such as the list `1,2`, so the cells of
    one code do not suffice to settle those of another.
    """

    def __init__(self, path: Path, separator: str, choice: str | None, advice: str) -> None:
        """`advice` tells the user how to remove an ambiguity."""
        self._advice = advice
        self._path, self._choice, self._separator = path, choice, separator
        self._evidence: tuple[dict[str, str], ...] = ({}, {})
        """For each decimal mark and code, a description of the first cell that fits only that mark."""
        self._has_grouped_decimal = [False, False]
        """For each decimal mark, whether a cell like 1,250.5 shows both it and the grouping mark."""
        self._ambiguous_cells: dict[tuple[str, bool], str] = {}
        """By code and by whether the cell has a dot."""

    def observe_cell(self, line_number: int, text: str, readings: Readings[float], code: str = "") -> None:
        if readings[0] == readings[1]:
            return
        if None not in readings:
            self._ambiguous_cells.setdefault((code, "." in text), f"line {line_number}: {text!r}")
            return
        index = int(readings[0] is None)
        self._evidence[index].setdefault(code, f"line {line_number} has {text!r} ({DECIMAL_MARKS[index]})")
        self._has_grouped_decimal[index] |= "." in text and "," in text

    def retain_ambiguous_cells(self, is_read: Callable[[str], bool]) -> None:
        """Accept either reading for each code whose numbers are not read. Its other cells remain evidence."""
        self._ambiguous_cells = {key: cell for key, cell in self._ambiguous_cells.items() if is_read(key[0])}

    def resolve_index(self) -> int:
        """Return the index of the reading to prefer, or raise `DataError`. Call it after the last cell."""
        return self._check_choice(self._choice) if self._choice else self._infer_index()

    def list_codes(self, index: int) -> list[str]:
        """List the codes that have a cell with a mark that fits `DECIMAL_MARKS[index]`."""
        return [*self._evidence[index], *(code for code, _ in self._ambiguous_cells)]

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
                f"{self._advice}"
            )
        return index

    def _find_unsettled(self, index: int) -> str | None:
        """Return the first ambiguous cell that the evidence for `DECIMAL_MARKS[index]` does not settle."""
        evidence = self._evidence[index]
        for (code, has_dot), cell in self._ambiguous_cells.items():
            # Only a comma or a semicolon as the separator suggests that the other mark groups thousands.
            is_grouping = has_dot == (index == 1)
            fits_separator = (
                self._separator == ",;"[index] if is_grouping else index == (self._separator == ";")
            )
            indications = [bool(evidence) and fits_separator, len(evidence) >= _CONCLUSIVE_CODE_COUNT]
            is_default = has_dot and index == 0 and self._separator == ","
            # Few exports group thousands with a dot, so reading 7.350 as 7350 needs both indications.
            is_indicated = all(indications) if has_dot and index == 1 else any(indications)
            if not (is_default or is_indicated or code in evidence or self._has_grouped_decimal[index]):
                return cell
        return None

    def _describe_evidence(self) -> str:
        return ", ".join(next(iter(cells.values())) for cells in self._evidence if cells)
