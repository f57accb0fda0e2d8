"""The two parsers of a CSV file agree."""

import random

import polars as pl
import pytest

from mtfed.data.sources.csv.frames import iterate_cell_frames
from mtfed.data.sources.csv.table import CsvTable, open_table

REGULAR_CELLS = ["", "1.5", " a ", "é\0", "\ufeffx", "#", '""', '"a,;\t|b"', '"say ""no"""']
IRREGULAR_CELLS = ['5" wide', ' "a"', '"two\nlines"']


@pytest.mark.parametrize("has_literal_quotes", [False, True])
@pytest.mark.parametrize("separator", ",;\t|")
def test_regular_lines_give_the_cells_of_the_csv_module(tmp_path, monkeypatch, separator, has_literal_quotes):
    generator = random.Random(separator)
    cells = [cell for cell in REGULAR_CELLS if not (has_literal_quotes and separator in cell)] * 2000
    cells += IRREGULAR_CELLS[: 2 if has_literal_quotes else None] * 2
    rows = (separator.join(generator.choices(cells, k=3)) for _ in range(6000))
    endings = generator.choices(["\n", "\r\n", "\n\n"], [2000, 2000, 1], k=6000)
    text = f"title\n{separator.join('abc')}\n" + "".join(map(str.__add__, rows, endings))
    (path := tmp_path / "table.csv").write_text(text, newline="")

    def read_cells():
        with open_table(path, ["a"], has_literal_quotes=has_literal_quotes) as (table, _):
            frame = pl.concat(iterate_cell_frames(table, [0, 2], [1], 1000))
            return frame.with_columns(
                pl.exclude("line").str.strip_chars(" \t\ufeff")
            ).rows(), table._taken_line_count

    actual, fast_count = read_cells()
    monkeypatch.setattr(CsvTable, "take_lines", lambda *_: None)
    assert actual == read_cells()[0] and fast_count > 1000
