"""Deciding whether the dates of a file have the day or the month first."""

from datetime import datetime
from pathlib import Path

from mtfed.data.sources.csv.table import Readings
from mtfed.data.sources.csv.times import DATE_ORDERS
from mtfed.protocol.errors import DataError


class DateOrderResolver:
    """Settles a column's ambiguous cells, like 01/02/2024, by its unambiguous ones, like 13/02/2024."""

    def __init__(self, path: Path, choice: str | None) -> None:
        self._path, self._choice = path, choice
        self._evidence: dict[str, str] = {}
        self._ambiguous_cell: str | None = None

    def observe_cell(self, line_number: int, text: str, readings: Readings[datetime]) -> None:
        """Record a cell whose two `readings` differ."""
        if None not in readings:
            self._ambiguous_cell = self._ambiguous_cell or f"line {line_number}: {text!r}"
        elif (name := DATE_ORDERS[readings[0] is None]) not in self._evidence:
            self._evidence[name] = f"line {line_number} has {text!r} ({name})"

    def list_possible_indexes(self) -> list[int]:
        """Return both indexes if neither an option nor an observed cell has decided the order."""
        return [self.resolve_index()] if self._choice or self._evidence or self._ambiguous_cell else [0, 1]

    def resolve_index(self) -> int:
        """Return the index of the reading to prefer. A cell with a single reading keeps that one."""
        choice, evidence = self._choice, ", ".join(self._evidence.values())
        if choice and self._evidence and choice not in self._evidence:
            raise DataError(f"{self._path} is not {choice} as specified: {evidence}")
        candidates = [choice] if choice else list(self._evidence)
        if len(candidates) == 1:
            return DATE_ORDERS.index(candidates[0])
        if self._ambiguous_cell is None:
            return 0
        problem = f"{self._path}, {self._ambiguous_cell} is ambiguous: it can be {' or '.join(DATE_ORDERS)}"
        if candidates:
            problem += f", and the file mixes both: {evidence}"
        raise DataError(f"{problem}; pass --date-order")
