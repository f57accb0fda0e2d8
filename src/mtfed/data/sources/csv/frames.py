"""The rows of a CSV table as frames. Polars parses the regular lines, and the `csv` module all others."""

import csv
import functools
import re
from collections.abc import Iterator, Sequence

import polars as pl

from mtfed.data.sources.csv.table import CsvTable

_PART_COUNT = 8
"""An irregular line slows only this fraction of a frame."""


def iterate_cell_frames(
    table: CsvTable, indexes: Sequence[int], other_indexes: Sequence[int], row_count: int
) -> Iterator[pl.DataFrame]:
    """Yield `line` and the cells, named by index, in frames of about `row_count` rows."""
    used_indexes = [*indexes, *other_indexes]
    parse_lines = functools.partial(_parse_regular_lines, table, used_indexes)
    blocks, parts, height = table.iterate_blocks(indexes), list[pl.DataFrame](), 0
    while True:
        if (part := table.take_lines(row_count // _PART_COUNT + 1, parse_lines)) is None:
            if (block := next(blocks, None)) is None:
                break
            columns = {str(index): [row[index] for row in block[1]] for index in used_indexes}
            part = pl.DataFrame({"line": list(block[0]), **columns})
        parts.append(part)
        if (height := height + part.height) >= row_count:
            yield pl.concat(parts, rechunk=True)
            parts, height = [], 0
    if parts:
        yield pl.concat(parts, rechunk=True)


def _parse_regular_lines(
    table: CsvTable, indexes: Sequence[int], lines: list[str], first_line_number: int
) -> pl.DataFrame | None:
    separator, text = re.escape(table.separator).replace("\\\t", "\t"), "".join(lines)
    cell = (
        rf"[^{separator}\r\n]*"
        if table.has_literal_quotes
        else rf'(?:[^{separator}"\r\n]*|"(?:[^"\r\n]|"")*")'
    )
    series = pl.Series(lines)
    is_regular = series.str.contains(rf"^{cell}(?:{separator}{cell})*\r?\n$").all()
    unquoted = (
        series.str.replace_all('"[^"]*"', "") if '"' in text and not table.has_literal_quotes else series
    )
    if (
        not is_regular
        or table.width < 2
        or (unquoted.str.count_matches(table.separator, literal=True) != table.width - 1).any()
        or (series.str.len_bytes() > csv.field_size_limit()).any()
    ):
        return None
    cells = pl.read_csv(
        ("\n" + text).encode(),  # Polars would take the first bytes for those of a compressed file.
        skip_lines=1,
        has_header=False,
        separator=table.separator,
        quote_char=None if table.has_literal_quotes else '"',
        schema=dict.fromkeys(map(str, range(table.width)), pl.String),
    )
    line_numbers = pl.int_range(first_line_number, first_line_number + len(lines)).alias("line")
    return cells.select(line_numbers, pl.col(list(map(str, indexes))).fill_null(""))
