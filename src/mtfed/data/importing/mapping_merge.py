"""Adding the lines of `--mapping` to the mapping that a directory has."""

import csv
import io
import itertools
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
import polars as pl

from mtfed.data.importing.exports import ExportHistory
from mtfed.data.importing.shards import ShardSet
from mtfed.data.meds.directory import MAPPING_FILE
from mtfed.data.rules.mapping import (
    OPTIONAL_COLUMNS,
    REQUIRED_COLUMNS,
    CodeMapping,
    MappingLine,
    create_mapping,
    read_directory_mapping,
    read_mapping,
    read_mapping_lines,
)
from mtfed.data.sources.csv.table import open_table
from mtfed.protocol.errors import DataError


def stage_mapping(
    directory: Path, staging_directory: Path, path: Path | None, shards: ShardSet, history: ExportHistory
) -> tuple[CodeMapping, list[str]]:
    """Return the mapping that `directory` has after the import of the one at `path`, and the warnings.

    A line replaces the stored one of its local code and unit. Every other stored line stays.
    """
    if path is None:
        return read_directory_mapping(directory), []
    stored_path, staged_path = directory / MAPPING_FILE, staging_directory / MAPPING_FILE
    lines, stored_lines, warnings = read_mapping_lines(path), list[MappingLine](), []
    if stored_path.exists():
        try:
            read_mapping(stored_path)
            stored_lines = read_mapping_lines(stored_path)
        except DataError as error:
            if any(map(history.is_repeated_line, lines)):  # A job's own file is no repair of an edit.
                raise DataError(f"{error}. Correct that file, or delete it to replace all of it") from error
            suffixes = (f".invalid{number or ''}.csv" for number in itertools.count())
            suffix = next(suffix for suffix in suffixes if not stored_path.with_suffix(suffix).exists())
            (backup_path := staged_path.with_suffix(suffix)).write_bytes(stored_path.read_bytes())
            warnings.append(f"{error}. {path} replaces all of that file, which is now {backup_path.name}")
    stored_by_key = {line.key: list[MappingLine]() for line in (*stored_lines, *lines)}
    for line in stored_lines:
        stored_by_key[line.key].append(line)
    replaced = {line.number: _list_replaced_lines(line, stored_by_key[line.key], shards) for line in lines}
    changed = [
        line for line in lines if repr(line.rule) not in (repr(old.rule) for old in replaced[line.number])
    ]
    time_ns = path.stat().st_mtime_ns
    stored_time_ns = history.find_mapping_time(stored_path) if stored_lines else 0
    for line in changed if stored_lines else ():
        # A repeated line differs only if the stored one was edited or deleted, whatever the files' times.
        if history.is_repeated_line(line) or (replaced[line.number] and time_ns < stored_time_ns):
            raise DataError(
                f"{line.location} maps {line.local_code!r} differently than {stored_path}, which was "
                "changed later. Make that line equal in both files, or omit --mapping"
            )
        if replaced[line.number] and not history.has_mapping_lines:
            raise DataError(
                f"{line.location} maps {line.local_code!r} differently than {stored_path}, and no earlier "
                "import has recorded which is newer. Make that line equal in both files, or omit --mapping"
            )
    history.add_mapping_lines(lines)
    replaced_numbers = {old.number for old_lines in replaced.values() for old in old_lines}
    kept_lines = [line for line in stored_lines if line.number not in replaced_numbers]
    content = _merge_files([(stored_path, kept_lines), (path, lines)]) if kept_lines else path.read_bytes()
    if changed or not (kept_lines or (stored_path.exists() and stored_path.read_bytes() == content)):
        staged_path.write_bytes(content)
        history.add_mapping(content, max(time_ns, stored_time_ns))
    warnings += [
        f"{stored_path} keeps {len(kept_lines)} lines that {path} lacks, such as that of "
        f"{line.local_code!r}; to remove a line, delete it there"
        for line in kept_lines[:1]
    ]
    return create_mapping([*kept_lines, *lines]), warnings


def _list_replaced_lines(
    line: MappingLine, stored_lines: Sequence[MappingLine], shards: ShardSet
) -> list[MappingLine]:
    """`stored_lines` have the key of `line`. Spellings such as `Co` and `CO` may be two measurements."""
    if len(stored_lines) != 1:
        return [old for old in stored_lines if old.local_code == line.local_code]
    (old,) = stored_lines
    is_other_measurement = (
        old.local_code != line.local_code
        and old.rule.code != line.rule.code
        and any(old.local_code in batch["code"].cast(pl.String) for batch in shards.iterate_batches(["code"]))
    )
    return [] if is_other_measurement else [old]


def _merge_files(files: Sequence[tuple[Path, Sequence[MappingLine]]]) -> bytes:
    rows = [row for path, lines in files for row in _iterate_rows(path, lines)]
    text = io.StringIO()
    writer = csv.DictWriter(
        text, list(dict.fromkeys(name for row in rows for name in row)), lineterminator="\n"
    )
    writer.writeheader()
    writer.writerows(rows)
    return text.getvalue().encode()


def _iterate_rows(path: Path, lines: Sequence[MappingLine]) -> Iterator[dict[str, str]]:
    """Yield the cells of `lines`, with any notes. Two files may differ in their headers and decimal marks."""
    rules = {line.number: line.rule for line in lines}
    with open_table(path, REQUIRED_COLUMNS) as (table, _):
        names = {index: name for index, name in enumerate(table.column_names) if name}
        for name in (*REQUIRED_COLUMNS, *OPTIONAL_COLUMNS):
            if (index := table.find_column(name)) is not None:
                names[index] = name
        for line_number, cells in table.iterate_cells(list(names)):
            if rule := rules.get(line_number):
                yield dict(zip(names.values(), cells, strict=True)) | {
                    "factor": _format_number(rule.factor) if rule.is_conversion else "",
                    "offset": _format_number(rule.offset) if rule.offset else "",
                }


def _format_number(number: float) -> str:
    """A fourth decimal shows that the point is no grouping mark."""
    return f"{number:.0f}" if number % 1 == 0 else np.format_float_positional(number, min_digits=4)
