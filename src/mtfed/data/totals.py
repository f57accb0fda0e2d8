"""Statistics that are merged over the batches of one pass."""

from collections.abc import Sequence

import polars as pl

_MINIMUM_MERGE_ROW_COUNT = 300_000
_STATISTICS = (
    pl.col("^minimum_.*$").min(),
    pl.col("^maximum_.*$").max(),
    pl.col("^.*_(count|sum)$").sum(),
    pl.col("^.*_bits$").bitwise_or(),
)


class Totals:
    """Merges tables by `key`. A column's name, such as `minimum_time` or `event_count`, selects how.

    A merge waits until the new rows outnumber the merged ones, so that the total time is linear.
    """

    def __init__(self, key: Sequence[str]) -> None:
        self._key = key
        self._tables: list[pl.DataFrame] = []

    def add_table(self, table: pl.DataFrame) -> bool:
        """Return whether the tables were merged."""
        self._tables.append(table)
        new_count = sum(other.height for other in self._tables[1:])
        if is_due := new_count > max(self._tables[0].height, _MINIMUM_MERGE_ROW_COUNT):
            self.merge_tables()
        return is_due

    def merge_tables(self) -> pl.DataFrame:
        self.replace_tables(
            pl.concat(self._tables, how="diagonal_relaxed").group_by(self._key).agg(_STATISTICS)
        )
        return self._tables[0]

    def replace_tables(self, table: pl.DataFrame) -> None:
        self._tables = [table]
