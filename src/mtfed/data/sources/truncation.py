"""Recognizing an export that was cut within its last cell.

Many complete files lack a final line break, so the cell itself must also look incomplete.
"""

import numpy as np
import polars as pl

from mtfed.data.sources.csv.table import MINIMUM_REGULAR_ROW_COUNT
from mtfed.data.sources.tables import SourceTable
from mtfed.protocol.errors import DataError

_ADVICE = "so the file looks truncated; export it again, or end that line with a line break"


class TruncationCheck:
    def __init__(self, table: SourceTable) -> None:
        self._path, self._table = table.path, table.csv
        self._last_frames: list[pl.DataFrame] = []
        self._unterminated_value: tuple[int, str] | None = None

    def observe_rows(self, frame: pl.DataFrame) -> None:
        if self._table and frame.height:
            rows = frame.select("line", "identifier", "time", "name", "value", "number_0", "number_1")
            self._last_frames = [*self._last_frames[-1:], rows]

    def check_last_row(self) -> None:
        """Refuse a last cell that is shorter than those of the other rows."""
        if not (self._table and self._last_frames):
            return
        rows, self._last_frames = pl.concat(self._last_frames), []
        self._table.check_complete_row(rows["line"][-1])
        line_number, cell = self._table.get_unterminated_cell() or (0, "")
        if not (cell and rows["line"][-1] == line_number):
            return
        last_row, others = rows.row(-1, named=True), rows.filter(pl.col("line") < line_number)
        is_short = False
        for field in ("identifier", "time"):
            lengths = others[field].str.len_chars()
            lengths = lengths.filter(lengths > 0)
            is_regular = len(lengths) >= MINIMUM_REGULAR_ROW_COUNT and lengths.n_unique() == 1
            is_short |= last_row[field] == cell and is_regular and len(cell) < lengths[0]
        if last_row["value"] == cell:
            self._unterminated_value = line_number, cell
        if last_row["value"] == cell and cell.rstrip(".,").isdecimal():
            numbers = others.filter(name=last_row["name"]).select(pl.min_horizontal("number_0", "number_1"))
            values = numbers.to_series().drop_nulls().to_numpy()
            is_short |= (
                len(values) >= MINIMUM_REGULAR_ROW_COUNT and 2 * float(cell.rstrip(".,")) < values.min() >= 10
            )
        if is_short:
            raise DataError(
                f"{self._path}, line {line_number} ends in {cell!r}, which is shorter than in the other "
                f"rows, {_ADVICE}"
            )

    def check_corrections(self, corrections: pl.DataFrame) -> None:
        """Refuse a last value that starts the `stored_number` that its `source_line` replaces."""
        line_number, cell = self._unterminated_value or (0, "")
        for number in corrections.filter(source_line=line_number)["stored_number"].drop_nulls().to_numpy():
            text = np.format_float_positional(number, trim="-")
            if text.startswith(cell.replace(",", ".")) and text != cell.replace(",", "."):
                raise DataError(
                    f"{self._path}, line {line_number} ends in {cell!r}, but {text} is stored, {_ADVICE}"
                )
