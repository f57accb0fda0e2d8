"""Reading a Polars frame as an event file."""

from collections.abc import Iterator, Sequence
from pathlib import Path

import polars as pl

from mtfed.data.meds.parquet import ParquetReader


class FrameReader(ParquetReader):
    """Messages call it `events`. Its `subject_id` is an Int64 column."""

    def __init__(self, frame: pl.DataFrame) -> None:
        self.path, self.row_count, self._frame = Path("events"), frame.height, frame
        self.column_types = {field.name: field.type for field in frame.schema.to_arrow()}

    def count_values(self, column: str) -> int:
        return self._frame[column].count() if column in self._frame else 0

    def iterate_batches(
        self, columns: Sequence[str], optional_columns: Sequence[str] = ()
    ) -> Iterator[pl.DataFrame]:
        if self.row_count:
            names = self.select_columns(columns, optional_columns)
            yield pl.DataFrame([_remove_zone(self._frame[name]) for name in names])


def _remove_zone(column: pl.Series) -> pl.Series:
    """Return times that have a zone as naive UTC."""
    if isinstance(column.dtype, pl.Datetime) and column.dtype.time_zone:
        return column.to_physical().cast(pl.Datetime(column.dtype.time_unit))
    return column
