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
    """Return each table's files, and the other files whose name contains a table's."""
    names = re.compile("|".join(tables))
    files: dict[str, list[Path]] = {table: [] for table in tables}
    similar_paths = []
    for path in sorted(directory.rglob("*")):
        parts = [part.lower() for part in path.relative_to(directory).parts]
        if any(part.startswith((".", "_")) for part in parts) or not (path.is_file() and path.stat().st_size):
            continue
        if (table := find_table_name(parts, tables)) and _SUFFIX.search(parts[-1]):
            _refuse_versioned_table(path, directory)
            files[table].append(path)
        elif names.search(name := "/".join(parts)) and not _OTHER_TABLES.search(name):
            similar_paths.append(path)
    return files, similar_paths


def find_table_name(parts: Sequence[str], tables: Sequence[str]) -> str | None:
    """The last of a path's `parts` that names one of `tables` decides. It may add a schema and a number."""
    pattern = re.compile(rf"(?:.*\.|(?:omop|cdm)_)?({'|'.join(tables)}){_SHARD_SUFFIX}")
    matches = (pattern.fullmatch(_SUFFIX.sub("", part.lower())) for part in reversed(parts))
    return next((match[1] for match in matches if match), None)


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
    if name == "person_id":  # A stored subject must keep its identifier.
        return drop_missing(cell).str.strip_suffix(".0")
    if name.endswith(("_id", "_of_birth")):
        return drop_missing(cell).map_batches(_normalize_integers, pl.String)
    is_result = (cell == "None") & (name == "value_as_string")
    is_result |= cell.is_in(["Na", "NA", "na"]) & (name == "measurement_source_value")  # It is sodium.
    return pl.when(is_result).then(cell).otherwise(drop_missing(cell))


def _normalize_integers(cells: pl.Series) -> pl.Series:
    """A column of floats or decimals has cells such as 7.0, 7.0000000000, 0E-10 and 1e+05."""
    if cells.cast(pl.Int64, strict=False).null_count() == cells.null_count():
        return cells
    text = pl.lit(cells).str.replace(r"^(-?\d+)\.0+$", "$1").str.strip_suffix(".0")
    number = pl.when(text.str.contains(r"^-?\d(?:\.\d+)?[eE][-+]\d+$")).then(text).cast(pl.Float64)
    integer = pl.when(number == number.round()).then(number).cast(pl.Int64, strict=False)
    return pl.select(pl.coalesce(integer.cast(pl.String), text)).to_series()


def parse_concept_ids(path: Path, cells: pl.Series) -> pl.Series:
    numbers = cells.cast(pl.Int64, strict=False)
    if (invalid := cells.filter(numbers.is_null() & cells.is_not_null())).len():
        raise DataError(f"{path}: {cells.name} {invalid[0][:100]!r} is not an integer")
    return numbers
