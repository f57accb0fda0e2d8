"""Finding the FHIR resources of an import that are stored for another patient."""

import polars as pl

from mtfed.data.meds.parquet import ParquetReader
from mtfed.data.sources.standard.table import EMPTY_RECORD_CODE
from mtfed.data.store.facts import NO_TIME, TIME_TYPE, add_missing_columns
from mtfed.data.store.shards import ShardSet, select_batch
from mtfed.data.store.updates import Update

_MATCH_SCHEMA = pl.Schema(
    {"subject_id": pl.Int64, "result_id": pl.String, "batch": pl.Int32, "source_index": pl.Int32}
)
_ORIGINAL_SCHEMA = pl.Schema({"original_time": TIME_TYPE, "original_time_kind": pl.String()})


class MovedResources:
    """Two servers may use one `id`, so a moved resource must also keep the code and the time of an event."""

    def __init__(self) -> None:
        self._tables: list[pl.DataFrame] = []
        self.matches = _MATCH_SCHEMA.to_frame()
        """The stored `subject_id` and `batch` of each moved resource, and its new `source_index`."""

    def observe_events(self, events: pl.DataFrame) -> None:
        rows = events.drop_nulls("result_id")
        self._tables.append(rows.select("subject_id", "source_index", key=_hash_event(pl.col("time"))))

    def list_empty_versions(self, update: Update, shards: ShardSet) -> pl.DataFrame:
        """Return the rows that remove each moved resource from its former patient. It reads every shard."""
        if not self._tables:
            return pl.DataFrame()
        new, self._tables = pl.concat(self._tables).sort("key", maintain_order=True).rechunk(), []

        def list_matches(name: str) -> pl.DataFrame:
            file, tables = ParquetReader(update.directory / name), [_MATCH_SCHEMA.to_frame()]
            names = ["subject_id", "result_id", "code", "time", "time_kind", "batch"]
            if new.height and file.column_types.keys() >= set(names):
                for rows in file.iterate_batches(names, _ORIGINAL_SCHEMA.names()):
                    rows = add_missing_columns(rows, _ORIGINAL_SCHEMA).with_columns(select_batch(names))
                    is_moved = pl.col("original_time_kind").is_not_null()
                    time = pl.when(is_moved).then("original_time").otherwise(pl.col("time").cast(TIME_TYPE))
                    rows = rows.drop_nulls(["result_id", "batch"]).with_columns(key=_hash_event(time))
                    # The import's last version of the resource decides.
                    indexes = new["key"].search_sorted(rows["key"], "right").clip(lower_bound=1) - 1
                    rows = rows.hstack(new[indexes].rename({"key": "new_key", "subject_id": "new_id"}))
                    is_match = (pl.col("key") == pl.col("new_key")) & (
                        pl.col("subject_id") != pl.col("new_id")
                    )
                    tables.append(rows.filter(is_match).select(_MATCH_SCHEMA.names()))
            return pl.concat(tables)

        self.matches = shards.collect_distinct(list_matches, _MATCH_SCHEMA)
        return self.matches.drop("batch").with_columns(
            code=pl.lit(EMPTY_RECORD_CODE),
            time_kind=pl.lit(NO_TIME),
            has_century=True,
            has_end_time=False,
            has_retraction_column=False,
        )


def _hash_event(time: pl.Expr) -> pl.Expr:
    return pl.struct(pl.col("result_id", "code").cast(pl.String), time.alias("time")).hash()
