"""Reading and writing features.csv."""

import csv
import io
import re
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import get_args

from msgspec import UNSET, UnsetType

from mtfed.data.features import BIRTH_CODE
from mtfed.data.rules.unit_names import normalize_unit
from mtfed.data.sources.csv.decimal_marks import DecimalMarkResolver
from mtfed.data.sources.csv.numbers import parse_number
from mtfed.data.sources.csv.table import MISSING_MARKERS, TOTAL_PATTERN, CsvTable, Readings, open_table
from mtfed.data.vocabulary import normalize_code, normalize_spelling
from mtfed.protocol.definition import FeatureKind, FeatureSpec
from mtfed.protocol.errors import DataError
from mtfed.runtime.text import has_control_character
from mtfed.storage.files import write_atomically

COLUMNS = ("code", "mean", "std")
_OPTIONAL_COLUMNS = {
    "unit": ("unit", "units"),
    "kind": ("kind",),
    "static": ("static", "is_static"),
    "dated": ("dated", "is_dated"),
    "minimum": ("minimum",),
    "maximum": ("maximum",),
}
"""The accepted names of each."""
_NUMBER_COLUMNS = ("mean", "std", "minimum", "maximum")
_KINDS: tuple[FeatureKind, ...] = get_args(FeatureKind)
_KINDS_WITHOUT_VALUE = ("category", "occurrence")
_BOOLEAN_CELLS = {
    **dict.fromkeys(("yes", "y", "true", "1", "1.0", "wahr", "vrai", "是"), True),
    **dict.fromkeys(("no", "n", "false", "0", "0.0", "falsch", "faux", "否"), False),
}
DEFAULT_CODE_COUNT = 64
MAXIMUM_CODE_COUNT = 65_535
"""The feature cache has 16 bits for the index of a code."""

# A spreadsheet evaluates a cell that starts with one of these, unless an apostrophe precedes it.
_ESCAPED_PREFIXES = ("=", "+", "-", "@", "'")
# A footer of a table, such as a Markdown fence or a total row. An apostrophe makes it a code.
_FOOTER = re.compile(rf"[\W_]*(?:{TOTAL_PATTERN})?[\W_]*", re.IGNORECASE)
# Text with three words, a date, a caption or a row count, and without the separator of MEDS codes.
_FREE_TEXT = re.compile(
    r"(?!.*//).*?(?:\s\S+\s|\d[-/.年]\d\d?[-/.月]\d{1,4}|:\s|\uff1a|\d\s?(?:rows?|codes|条|行)\b)"
)
_SPREADSHEET_ERROR = re.compile(r"#(N/A|NV|[A-Z/0]+[!?])", re.IGNORECASE)


class NumberColumns:
    """The numeric cells of a small table, which share one decimal mark."""

    def __init__(self, table: CsvTable) -> None:
        self._path = table.path
        self._resolver = DecimalMarkResolver(
            table.path, table.separator, None, "write a fourth decimal, or no grouping mark"
        )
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


def read_rows(table: CsvTable, columns: Sequence[str]) -> Iterator[tuple[int, dict[str, str]]]:
    """Yield each row's line number and its cells by column. A failed formula is not an empty cell."""
    for line_number, cells in table.iterate_rows(columns):
        row = dict(zip(columns, cells, strict=True))
        for column, cell in row.items():
            if _SPREADSHEET_ERROR.fullmatch(cell):
                raise DataError(
                    f"{table.path}, line {line_number}: {column} is {cell}, a spreadsheet's error; "
                    "enter its value, or leave the cell empty"
                )
        yield line_number, row


def unescape_code(cell: str) -> str:
    """Remove the apostrophe that `_escape_code` adds to `cell`."""
    return cell[1:] if _escape_code(cell[1:], is_footer=bool(_FREE_TEXT.match(cell[1:]))) == cell else cell


def read_features(path: Path, *, refuses_free_text: bool = False) -> tuple[FeatureSpec, ...]:
    """Read features.csv, or raise `DataError`. The row order is the model's feature order."""
    line_numbers: dict[str, int] = {}
    rows: dict[str, dict[str, str]] = {}
    with open_table(path, COLUMNS) as (table, _):
        numbers = NumberColumns(table)
        columns = {
            column: name
            for column, names in _OPTIONAL_COLUMNS.items()
            for name in names[::-1]
            if table.find_column(name) is not None
        }
        for line_number, row in read_rows(table, [*COLUMNS, *columns.values()]):
            row |= {column: row.get(columns.get(column, ""), "") for column in _OPTIONAL_COLUMNS}
            code, location = unescape_code(row["code"]), f"{path}, line {line_number}"
            if not code:
                raise DataError(f"{location}: the code is empty")
            if code == row["code"] and _FOOTER.fullmatch(code):
                raise DataError(f"{location}: {code!r} is not a code; delete the line, or write '{code}")
            if has_control_character(code):
                raise DataError(f"{location}: code {code!r} has a control character")
            if code in line_numbers:
                raise DataError(f"{location}: code {code!r} is already on line {line_numbers[code]}")
            if len(line_numbers) == MAXIMUM_CODE_COUNT:
                raise DataError(f"{path} has more than {MAXIMUM_CODE_COUNT} codes")
            numbers.add_row(line_number, {name: row[name] for name in _NUMBER_COLUMNS})
            rows[code], line_numbers[code] = row, line_number
    if not line_numbers:
        raise DataError(f"{path} lists no code")
    number_rows = numbers.resolve_rows()
    features = [
        _create_feature(
            f"{path}, line {line_number}: code {code!r}", code, rows[code], number_rows[line_number]
        )
        for code, line_number in line_numbers.items()
    ]
    if refuses_free_text and code == row["code"] and _ends_with_free_text(features):
        raise DataError(f"{location}: {code!r} is not a code; delete the line, or write '{code}")
    return tuple(features)


def _create_feature(
    location: str, code: str, row: Mapping[str, str], numbers: Sequence[float | None]
) -> FeatureSpec:
    mean, std, minimum, maximum = numbers
    if (mean is None) != (std is None) or (std is not None and std <= 0):
        raise DataError(
            f"{location} has mean {mean} and std {std}; "
            "give a mean and a positive std, or leave both empty for a code without a value"
        )
    kind_cell = _normalize_choice(row["kind"])
    if (kind := next((name for name in _KINDS if name == kind_cell), None)) is None and kind_cell:
        raise DataError(f"{location} has kind {row['kind']!r}; it must be {', '.join(_KINDS)} or empty")
    if kind and (kind in _KINDS_WITHOUT_VALUE) != (mean is None):
        raise DataError(
            f"{location} has kind {kind}, which {'needs a' if mean is None else 'has no'} mean and std"
        )
    limits = [number for number in (minimum, mean, maximum) if number is not None]
    if limits != sorted(limits) or (limits and mean is None):
        raise DataError(
            f"{location} has minimum {minimum} and maximum {maximum}, which must enclose its mean, {mean}"
        )
    unit = " ".join(unescape_code(row["unit"]).split())
    return FeatureSpec(
        code=code,
        mean=mean,
        std=std,
        unit=unit if mean is not None and normalize_unit(unit) else UNSET,
        kind=kind or UNSET,
        is_static=_parse_flag(location, row, "static"),
        is_dated=_parse_flag(location, row, "dated"),
        minimum=UNSET if minimum is None else minimum,
        maximum=UNSET if maximum is None else maximum,
    )


def _normalize_choice(cell: str) -> str:
    return "" if cell.lower() in MISSING_MARKERS else normalize_code(cell)


def _parse_flag(location: str, row: Mapping[str, str], column: str) -> bool | UnsetType:
    if (cell := _normalize_choice(row[column])) and cell not in _BOOLEAN_CELLS:
        raise DataError(f"{location} has {column} {row[column]!r}; it must be yes, no or empty")
    return _BOOLEAN_CELLS.get(cell, UNSET)


def _format_flag(flag: bool | UnsetType) -> str:
    return "" if flag is UNSET else "yes" if flag else "no"


def _ends_with_free_text(features: Sequence[FeatureSpec]) -> bool:
    """Recognize a last line such as `Exported on 2024-03-01`, unless a code with values is free text too."""
    texts = [spec for spec in features if _FREE_TEXT.match(spec.code)]
    return features[-1] in texts and all(spec.mean is None for spec in texts)


def read_new_features(path: Path, stored_features: Sequence[FeatureSpec] = ()) -> tuple[FeatureSpec, ...]:
    """Read the features.csv of a new model, in which a birth code must give the age.

    Two spellings of one code are refused, unless both are among the `stored_features` of the model in force.
    """
    features = read_features(path, refuses_free_text=True)
    stored_codes, spellings = {spec.code for spec in stored_features}, dict[str, str]()
    for spec in features:
        other_code = spellings.setdefault(normalize_spelling(spec.code), spec.code)
        if other_code != spec.code and not {spec.code, other_code} <= stored_codes:
            raise DataError(
                f"{path}: {other_code!r} and {spec.code!r} match the same events, because matching ignores "
                "letter case, separators and an ICD dot. Delete one, or rename it and map it at the sites"
            )
        if spec.code != BIRTH_CODE and spec.code.upper().startswith(BIRTH_CODE):
            raise DataError(
                f"{path}: replace {spec.code!r} with {BIRTH_CODE}, which matches it and gives the age"
            )
    return features


def format_features(features: Sequence[FeatureSpec]) -> str:
    """Omit each optional column that is empty."""
    rows = [
        {
            "code": _escape_code(
                spec.code, is_footer=spec is features[-1] and _ends_with_free_text(features)
            ),
            "mean": spec.mean,
            "std": spec.std,
            "unit": _escape_cell(spec.unit or ""),
            "kind": spec.kind or "",
            "static": _format_flag(spec.is_static),
            "dated": _format_flag(spec.is_dated),
            "minimum": "" if spec.minimum is UNSET else spec.minimum,
            "maximum": "" if spec.maximum is UNSET else spec.maximum,
        }
        for spec in features
    ]
    columns = [*COLUMNS, *(name for name in _OPTIONAL_COLUMNS if any(row[name] != "" for row in rows))]
    text = io.StringIO()
    writer = csv.DictWriter(text, columns, extrasaction="ignore", lineterminator="\n")
    writer.writeheader()
    writer.writerows(rows)
    return text.getvalue()


def _escape_cell(text: str) -> str:
    return "'" * text.startswith(_ESCAPED_PREFIXES) + text


def _escape_code(code: str, *, is_footer: bool) -> str:
    return f"'{code}" if is_footer or _FOOTER.fullmatch(code) else _escape_cell(code)


def write_features(path: Path, features: Sequence[FeatureSpec]) -> None:
    write_atomically(path, format_features(features).encode(), mode=0o644)
