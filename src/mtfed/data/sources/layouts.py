"""Reading the column layouts of event and label files as rows of one form."""

import contextlib
import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

from mtfed.data.importing.records import ImportOptions
from mtfed.data.sources.csv.numbers import parse_number, split_result
from mtfed.data.sources.csv.table import (
    MISSING_MARKERS,
    CsvTable,
    MissingColumnError,
    QuotingError,
    open_table,
)
from mtfed.data.sources.other_columns import OTHER_UNIT_PREFIX
from mtfed.protocol.errors import DataError

LABEL_VALUE_COLUMNS = ("boolean_value", "float_value", "integer_value", "label", "value")
_UNIT_NAME = re.compile("unit|uom|einheit|unidad|单位", re.IGNORECASE)
_RESULT_NAMES = ("result", "value", "结果")

_Row = tuple[int, list[str]]


@dataclass(frozen=True)
class RowSource:
    fields: list[str]
    """`identifier`, `time`, `name` (a code or task), and any of `date`, `value`, `text`, `unit`,
    `value_column` and those with `OTHER_UNIT_PREFIX`."""
    rows: Iterator[_Row]
    """Each row's line number, and its cells in the order of `fields`."""
    label_columns: Sequence[str] = ()
    """The names of the columns that may hold labels, before and after renaming."""


@contextlib.contextmanager
def open_export(
    path: Path, required_columns: Sequence[str], options: ImportOptions
) -> Iterator[tuple[CsvTable, BinaryIO]]:
    """Like `open_table`, but each error names the option that resolves it."""
    try:
        with open_table(
            path,
            required_columns,
            encoding=options.encoding,
            encoding_advice="pass its encoding with --encoding, for example gb18030, cp1252 or utf-16",
            renames=options.renames,
            has_literal_quotes=options.has_literal_quotes,
        ) as table_and_file:
            yield table_and_file
    except MissingColumnError as error:
        advice = "For a column with another name, pass --rename OLD=NEW"
        if "code" in error.missing_columns:
            advice += ". For a file with one column per code, pass --wide or write one row per result"
        raise DataError(f"{error}. {advice}") from error
    except QuotingError as error:
        raise DataError(f"{error}, or pass --literal-quotes if the export quotes no cell") from error


def read_event_rows(table: CsvTable) -> RowSource:
    columns = _find_columns(
        table, identifier="subject_id", time="time", name="code", value="numeric_value", unit="unit"
    )
    columns |= _find_columns(table, date="date")
    if "name" not in columns:
        keys = {field: columns[field] for field in ("identifier", "time", "date") if field in columns}
        return RowSource([*keys, "name", "value"], _iterate_wide_rows(table, list(keys.values())))
    for spelling in ("text_value", "value_text", "result_text", "text_result", "value_as_string"):
        columns = _find_columns(table, text=spelling) | columns
    for spelling in ("units", "uom", "valueuom", "value_unit", "result_unit", "unit_of_measure", "单位"):
        columns = _find_columns(table, unit=spelling) | columns
    if "value" in columns and "unit" not in columns:
        others = _list_other_columns(table, list(columns.values())).items()
        columns |= {OTHER_UNIT_PREFIX + name: index for index, name in others if _UNIT_NAME.search(name)}
    indexes = list(columns.values())
    rows = table.iterate_cells(indexes) if "value" in columns else _iterate_valueless_rows(table, indexes)
    return RowSource(list(columns), rows)


def read_label_rows(table: CsvTable, task: str) -> RowSource:
    """`task` applies to a file without a `task` column, and may name the column of the labels."""
    value_columns = _find_columns(table, label=task) or _find_columns(
        table, **{name: name for name in LABEL_VALUE_COLUMNS}
    )
    if not value_columns:
        raise DataError(
            f"{table.path} has columns {', '.join(table.header)}; one must hold the labels, named "
            f"{', '.join(LABEL_VALUE_COLUMNS)}, or as the task ({task})"
        )
    key_columns = _find_columns(table, identifier="subject_id", time="prediction_time", name="task")
    key_columns |= _find_columns(table, unit="units") | _find_columns(table, unit="unit")
    default_names = [] if "name" in key_columns else [task]

    def iterate_rows() -> Iterator[_Row]:
        for line_number, cells in table.iterate_cells([*key_columns.values(), *value_columns.values()]):
            values = zip(cells[len(key_columns) :], value_columns, strict=True)
            filled = {cell: column for cell, column in values if cell.lower() not in MISSING_MARKERS}
            if len(filled) > 1:
                raise DataError(
                    f"{table.path}, line {line_number} has values in {' and '.join(filled.values())}; "
                    "exactly one must hold the label. To ignore a column, pass --rename COLUMN="
                )
            value, value_column = next(iter(filled.items()), ("", ""))
            yield line_number, [*cells[: len(key_columns)], value, value_column, *default_names]

    names = [names[index] for index in value_columns.values() for names in (table.header, table.column_names)]
    return RowSource(
        [*key_columns, "value", "value_column", *["name"] * len(default_names)], iterate_rows(), names
    )


def _find_columns(table: CsvTable, **names: str) -> dict[str, int]:
    """Map each field to the index of the column that `names` gives it, if `table` has that column."""
    return {field: index for field, name in names.items() if (index := table.find_column(name)) is not None}


def _list_other_columns(table: CsvTable, indexes: Sequence[int]) -> dict[int, str]:
    return {index: name for index, name in enumerate(table.column_names) if name and index not in indexes}


def _iterate_wide_rows(table: CsvTable, key_indexes: Sequence[int]) -> Iterator[_Row]:
    codes = _list_other_columns(table, key_indexes)
    for line_number, cells in table.iterate_cells([*key_indexes, *codes]):
        values: dict[str, str] = {}
        for (index, code), value in zip(codes.items(), cells[len(key_indexes) :], strict=True):
            if value.lower() not in MISSING_MARKERS:
                if values.setdefault(name := table.header[index], value) != value:
                    raise DataError(
                        f"{table.path}, line {line_number} has {values[name]!r} and {value!r} in two columns "
                        f"named {name!r}; give each column its own name"
                    )
                yield line_number, [*cells[: len(key_indexes)], code, value]


def _iterate_valueless_rows(table: CsvTable, indexes: Sequence[int]) -> Iterator[_Row]:
    """Refuse another column that has numbers or is named as a result, because it may hold the results."""
    others = {
        index: name
        for index, name in _list_other_columns(table, indexes).items()
        if not name.lower().endswith("id")
    }
    for line_number, cells in table.iterate_cells([*indexes, *others]):
        for name, cell in zip(others.values(), cells[len(indexes) :], strict=True):
            is_result = name.lower().endswith(_RESULT_NAMES) and cell.lower() not in MISSING_MARKERS
            if is_result or parse_number(split_result(cell).number) != (None, None):
                raise DataError(
                    f"{table.path} has no column numeric_value, but line {line_number} has "
                    f"{cell!r} in column {name!r}. Pass --rename '{name}=numeric_value' if that column holds "
                    f"the results, or --rename '{name}=' to ignore it"
                )
        yield line_number, cells[: len(indexes)]
