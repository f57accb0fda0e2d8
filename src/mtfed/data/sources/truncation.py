"""Recognizing an export that was cut within its last cell.

Many complete files lack a final line break, so the cell itself must also look incomplete.
"""

import numpy as np
import polars as pl

from mtfed.data.sources.csv.table import MINIMUM_REGULAR_ROW_COUNT, CsvTable
from mtfed.protocol.errors import DataError

_ADVICE = "so the file looks truncated; export it again, or end that line with a line break"


def mark_unterminated_value(batch: pl.DataFrame, table: CsvTable) -> pl.DataFrame:
    """Add `unterminated_value`, the text of a value that ends the file without a line break."""
    line_number, cell = table.get_unterminated_cell() or (0, "")
    is_last = (pl.int_range(pl.len()) == pl.len() - 1) & (pl.col("line") == line_number)
    return batch.with_columns(unterminated_value=pl.when(is_last & (pl.col("value") == cell)).then("value"))


def check_last_cell(rows: pl.DataFrame, table: CsvTable) -> None:
    """Refuse a last cell that is shorter than those of the other `rows`, which are the file's last ones."""
    line_number, cell = table.get_unterminated_cell() or (0, "")
    if not (cell and rows.height and rows["line"][-1] == line_number):
        return
    last_row, others = rows.row(-1, named=True), rows.filter(pl.col("line") < line_number)
    is_short = False
    for field in ("identifier", "time"):
        lengths = others[field].str.len_chars()
        lengths = lengths.filter(lengths > 0)
        is_regular = len(lengths) >= MINIMUM_REGULAR_ROW_COUNT and lengths.n_unique() == 1
        is_short |= last_row[field] == cell and is_regular and len(cell) < lengths[0]
    if last_row["value"] == cell and cell.rstrip(".,").isdecimal():
        numbers = others.filter(name=last_row["name"]).select(pl.min_horizontal("number_0", "number_1"))
        values = numbers.to_series().drop_nulls().to_numpy()
        is_short |= (
            len(values) >= MINIMUM_REGULAR_ROW_COUNT and 2 * float(cell.rstrip(".,")) < values.min() >= 10
        )
    if is_short:
        raise DataError(
            f"{table.path}, line {line_number} ends in {cell!r}, which is shorter than in the other rows, "
            f"{_ADVICE}"
        )


def check_cut_corrections(rows: pl.DataFrame, stored: pl.DataFrame, key: list[pl.Expr], column: str) -> None:
    """Refuse an `unterminated_value` of `rows` that is the start of the `stored` number that it replaces."""
    for row in rows.drop_nulls("unterminated_value").iter_slices(1):
        path, line_number, cell = row.select("path", "line", "unterminated_value").row(0)
        numbers = stored.join(row, key, "semi", nulls_equal=True)[column].drop_nulls()
        if not numbers.dtype.is_float() or row[column].is_in(numbers.implode()).all():
            continue
        for text in (np.format_float_positional(number, trim="-") for number in numbers.to_numpy()):
            if cell and text.startswith(cell.replace(",", ".")):
                raise DataError(
                    f"{path}, line {line_number} ends in {cell!r}, but {text} is stored, {_ADVICE}"
                )
