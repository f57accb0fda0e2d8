"""Adding the lines of `--mapping` to the mapping that a directory has."""

import csv
import io
import itertools
import json
from collections.abc import Collection, Iterator, Sequence
from dataclasses import astuple
from pathlib import Path
from typing import Literal

import numpy as np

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
from mtfed.data.store.batch_writer import BatchWriter
from mtfed.data.store.batches import read_record
from mtfed.protocol.base import Struct, format_json
from mtfed.protocol.errors import DataError

LINES_FILE = "metadata/mapping_lines.json"


class _LineRecord(Struct, frozen=True, kw_only=True):
    """The content of `LINES_FILE`. It shows which stored lines a user has edited since."""

    format_version: Literal[1] = 1
    lines: dict[str, str] = {}
    """By local code and unit, the rule that `--mapping` last gave. Both are JSON arrays."""


def stage_mapping(
    writer: BatchWriter, path: Path | None, stored_codes: Collection[str]
) -> tuple[CodeMapping, list[str]]:
    """Return the mapping that the directory has after the import of the one at `path`, and the warnings.

    A line replaces the stored one of its local code and unit. Every other stored line stays.
    """
    directory = writer.update.directory
    if path is None:
        return read_directory_mapping(directory), []
    stored_path, record = directory / MAPPING_FILE, read_record(directory / LINES_FILE, _LineRecord)
    passed = record.lines if record else {}
    lines, stored_lines, warnings = read_mapping_lines(path), list[MappingLine](), []
    repeated_numbers = {line.number for line in lines if _encode_line(line) in passed.items()}
    if stored_path.exists():
        try:
            read_mapping(stored_path)
            stored_lines = read_mapping_lines(stored_path)
        except DataError as error:
            if repeated_numbers:  # A job's own file is no repair of an edit.
                raise DataError(f"{error}. Correct that file, or delete it to replace all of it") from error
            names = (
                f"{MAPPING_FILE.removesuffix('.csv')}.invalid{number or ''}.csv"
                for number in itertools.count()
            )
            name = next(name for name in names if not (directory / name).exists())
            writer.write_file(name, stored_path.read_bytes())
            warnings.append(f"{error}. {path} replaces all of that file, which is now {Path(name).name}")
    stored_by_key = {line.key: list[MappingLine]() for line in (*stored_lines, *lines)}
    for line in stored_lines:
        stored_by_key[line.key].append(line)
    replaced = {
        line.number: _list_replaced_lines(line, stored_by_key[line.key], stored_codes) for line in lines
    }
    changed = [
        line for line in lines if repr(line.rule) not in (repr(old.rule) for old in replaced[line.number])
    ]
    for line in changed if stored_lines else ():
        # A repeated line differs only if the stored one was edited or deleted.
        is_edited = line.number in repeated_numbers
        if is_edited or (replaced[line.number] and not passed):
            reason = (
                "which was changed later"
                if is_edited
                else "and no earlier import has recorded which is newer"
            )
            raise DataError(
                f"{line.location} maps {line.local_code!r} differently than {stored_path}, {reason}. Make "
                "that line equal in both files, or omit --mapping"
            )
    writer.write_file(LINES_FILE, format_json(_LineRecord(lines=passed | dict(map(_encode_line, lines)))))
    replaced_numbers = {old.number for old_lines in replaced.values() for old in old_lines}
    kept_lines = [line for line in stored_lines if line.number not in replaced_numbers]
    if changed or not kept_lines:
        files = [(stored_path, kept_lines), (path, lines)]
        writer.write_file(MAPPING_FILE, _merge_files(files) if kept_lines else path.read_bytes())
    warnings += [
        f"{stored_path} keeps {len(kept_lines)} lines that {path} lacks, such as that of "
        f"{line.local_code!r}; to remove a line, delete it there"
        for line in kept_lines[:1]
    ]
    return create_mapping([*kept_lines, *lines]), warnings


def _encode_line(line: MappingLine) -> tuple[str, str]:
    return json.dumps([line.local_code, line.key[1]]), json.dumps(astuple(line.rule))


def _list_replaced_lines(
    line: MappingLine, stored_lines: Sequence[MappingLine], stored_codes: Collection[str]
) -> list[MappingLine]:
    """`stored_lines` have the key of `line`. Spellings such as `Co` and `CO` may be two measurements."""
    if len(stored_lines) != 1:
        return [old for old in stored_lines if old.local_code == line.local_code]
    (old,) = stored_lines
    is_other_measurement = (
        old.local_code != line.local_code
        and old.rule.code != line.rule.code
        and old.local_code in stored_codes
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
