"""Finding the files of each OMOP table in an export's directory, and reading their cells by column name."""

import contextlib
import re
from collections.abc import Iterator, Sequence
from dataclasses import replace
from pathlib import Path

import polars as pl

from mtfed.data.importing.records import ImportOptions
from mtfed.data.sources.cells import drop_missing
from mtfed.data.sources.roles import ColumnRoles
from mtfed.data.sources.tables import SourceTable, open_source_table
from mtfed.protocol.errors import DataError

_SUFFIX = re.compile(r"(?:\.(?:snappy|zstd|gz))?\.(?:parquet|parq|pq)$|\.(?:csv|tsv|txt)(?:\.gz)?$")
_SHARD_SUFFIX = r"(?:[-_. ]+(?:part|shard|chunk|of)|[-_. ]?\d|[-_. ][a-z]{1,8}\d|(?<=\d)[a-z])*"
_TABLE_LOGS = {"Delta Lake": "_delta_log", "Iceberg": "metadata/*.metadata.json*", "Hudi": ".hoodie"}
_OTHER_TABLES = re.compile(r"observation_period|concept_(?:anc|class|rel|syn|meta)|concept_map|_ext\b")


def list_table_files(directory: Path, tables: Sequence[str]) -> tuple[dict[str, list[Path]], list[Path]]:
    """Return each table's files, and the other files whose name contains a table's.

    A file or its directory has the table's name, with any schema before and any number after it.
    """
    names = re.compile("|".join(tables))
    pattern = re.compile(rf"(?:.*\.|(?:omop|cdm)_)?({names.pattern}){_SHARD_SUFFIX}")
    files: dict[str, list[Path]] = {table: [] for table in tables}
    similar_paths = []
    for path in sorted(directory.rglob("*")):
        parts = [part.lower() for part in path.relative_to(directory).parts]
        if any(part.startswith((".", "_")) for part in parts) or not (path.is_file() and path.stat().st_size):
            continue
        matches = (pattern.fullmatch(_SUFFIX.sub("", part)) for part in reversed(parts))
        if (match := next(filter(None, matches), None)) and _SUFFIX.search(parts[-1]):
            _refuse_versioned_table(path, directory)
            files[match[1]].append(path)
        elif names.search(name := "/".join(parts)) and not _OTHER_TABLES.search(name):
            similar_paths.append(path)
    return files, similar_paths


def _refuse_versioned_table(path: Path, directory: Path) -> None:
    for parent in (parent for parent in path.parents if parent.is_relative_to(directory)):
        for name, pattern in _TABLE_LOGS.items():
            if any(parent.glob(pattern)):
                raise DataError(
                    f"{parent} is a table of {name}, whose files also hold its removed rows; export its "
                    "current version as plain Parquet or CSV files"
                )


@contextlib.contextmanager
def open_omop_table(
    path: Path, required_columns: Sequence[str], options: ImportOptions
) -> Iterator[SourceTable]:
    roles = ColumnRoles("labels", options.renames)  # No column's name gives it a role.
    with open_source_table(path, required_columns, roles, options) as table:
        # Athena's tab-separated vocabulary has quotation marks within its unquoted names.
        is_unquoted = "concept_code" in required_columns and table.csv and table.csv.separator == "\t"
        if not is_unquoted:
            yield table
            return
    with open_source_table(path, required_columns, roles, replace(options, has_literal_quotes=True)) as table:
        yield table


def iterate_cells(table: SourceTable, names: Sequence[str]) -> Iterator[pl.DataFrame]:
    """Yield `line` and the columns `names`, in which a missing cell is null. So is an absent column."""
    indexes = {name: table.find_column(name) for name in names}
    for frame in table.iterate_frames([index for index in indexes.values() if index is not None], []):
        yield frame.select(
            "line", *(_select_cell(name, index).alias(name) for name, index in indexes.items())
        )


def _select_cell(name: str, index: int | None) -> pl.Expr:
    if index is None:
        return pl.lit(None, pl.String)
    cell = pl.col(str(index))
    if name.endswith(("_id", "_of_birth")):  # A column with missing integers is often written as floats.
        return drop_missing(cell).str.strip_suffix(".0")
    is_result = (cell == "None") & (name == "value_as_string")
    return pl.when(is_result).then(cell).otherwise(drop_missing(cell))


def parse_concept_ids(path: Path, cells: pl.Series) -> pl.Series:
    numbers = cells.cast(pl.Int64, strict=False)
    if (invalid := cells.filter(numbers.is_null() & cells.is_not_null())).len():
        raise DataError(f"{path}: {cells.name} {invalid[0][:100]!r} is not an integer")
    return numbers
