"""Reading and writing features.csv."""

import csv
import io
from collections.abc import Mapping, Sequence
from pathlib import Path

from mtfed.data.csv_input.decimal_marks import DecimalMarkResolver
from mtfed.data.csv_input.numbers import parse_number
from mtfed.data.csv_input.table import MISSING_MARKERS, CsvTable, Readings, open_table
from mtfed.data.features import BIRTH_CODE
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataError
from mtfed.runtime.text import has_control_character
from mtfed.storage.files import write_atomically

COLUMNS = ("code", "mean", "std")
DEFAULT_CODE_COUNT = 64
MAXIMUM_CODE_COUNT = 4096

# A spreadsheet evaluates a cell that starts with one of these, unless an apostrophe precedes it.
_ESCAPED_PREFIXES = ("=", "+", "-", "@", "'")


class NumberColumns:
    """The numeric cells of a small table, which share one decimal mark."""

    def __init__(self, table: CsvTable) -> None:
        self._path = table.path
        self._resolver = DecimalMarkResolver(table, None, "write a fourth decimal, or no grouping mark")
        self._rows: dict[int, list[Readings[float]]] = {}

    def add_row(self, line_number: int, cells: Mapping[str, str]) -> None:
        self._rows[line_number] = [parse_number(cell) for cell in cells.values()]
        for (column, cell), readings in zip(cells.items(), self._rows[line_number], strict=True):
            if readings == (None, None) and cell.lower() not in MISSING_MARKERS:
                raise DataError(f"{self._path}, line {line_number}: {column} {cell!r} is not a finite number")
            self._resolver.observe_cell(line_number, cell, readings)

    def resolve_rows(self) -> dict[int, list[float | None]]:
        """Return the numbers by line number. An empty cell gives None."""
        index = self._resolver.resolve_index()
        return {
            line_number: [
                readings[1 - index] if readings[index] is None else readings[index] for readings in row
            ]
            for line_number, row in self._rows.items()
        }


def unescape_code(cell: str) -> str:
    """Remove the apostrophe that stops a spreadsheet from evaluating `cell`."""
    return cell[1:] if cell.startswith("'") and cell[1:].startswith(_ESCAPED_PREFIXES) else cell


def read_features(path: Path) -> tuple[FeatureSpec, ...]:
    """Read features.csv, or raise `DataError`. The row order is the model's feature order."""
    line_numbers: dict[str, int] = {}
    with open_table(path, COLUMNS) as (table, _):
        numbers = NumberColumns(table)
        for line_number, (cell, *cells) in table.iterate_rows(COLUMNS):
            code, location = unescape_code(cell), f"{path}, line {line_number}"
            if not code:
                raise DataError(f"{location}: the code is empty")
            if has_control_character(code):
                raise DataError(f"{location}: code {code!r} has a control character")
            if code in line_numbers:
                raise DataError(f"{location}: code {code!r} is already on line {line_numbers[code]}")
            if len(line_numbers) == MAXIMUM_CODE_COUNT:
                raise DataError(f"{path} has more than {MAXIMUM_CODE_COUNT} codes")
            numbers.add_row(line_number, dict(zip(COLUMNS[1:], cells, strict=True)))
            line_numbers[code] = line_number
    if not line_numbers:
        raise DataError(f"{path} lists no code")
    scalings = numbers.resolve_rows()
    features = []
    for code, line_number in line_numbers.items():
        mean, std = scalings[line_number]
        if (mean is None) != (std is None) or (std is not None and std <= 0):
            raise DataError(
                f"{path}, line {line_number}: code {code!r} has mean {mean} and std {std}; "
                "give a mean and a positive std, or leave both empty for a code without a value"
            )
        features.append(FeatureSpec(code=code, mean=mean, std=std))
    return tuple(features)


def read_new_features(path: Path) -> tuple[FeatureSpec, ...]:
    """Read the features.csv of a new model, in which a birth code must give the age."""
    features = read_features(path)
    for spec in features:
        if spec.code != BIRTH_CODE and spec.code.upper().startswith(BIRTH_CODE):
            raise DataError(
                f"{path}: replace {spec.code!r} with {BIRTH_CODE}, which matches it and gives the age"
            )
    return features


def format_features(features: Sequence[FeatureSpec]) -> str:
    text = io.StringIO()
    writer = csv.writer(text, lineterminator="\n")
    writer.writerow(COLUMNS)
    for spec in features:
        writer.writerow(("'" * spec.code.startswith(_ESCAPED_PREFIXES) + spec.code, spec.mean, spec.std))
    return text.getvalue()


def write_features(path: Path, features: Sequence[FeatureSpec]) -> None:
    write_atomically(path, format_features(features).encode(), mode=0o644)
