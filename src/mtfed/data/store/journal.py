"""What each batch's export stated, whether or not that changed the directory.

With it, an export that is imported late can be applied in its position, before the newer ones. Most of an
export's events equal stored rows, so `batches/N/journal/` has only:

- `ranges_*.parquet`: a subject's `first_batch`. The export had each row of that batch or a later one that
  was stored after the import. The default is N.
- `omitted_*.parquet`: the keys of the exceptions.
- `events_*.parquet`: the export's other events.
- `deleted.json`: its `DeletedIds`.
- `labels/`: the keys of the labels that are not under `added/`.
"""

from collections.abc import Sequence
from pathlib import Path

import polars as pl

from mtfed.data.meds.directory import list_parquet_files
from mtfed.data.meds.parquet import ParquetReader, translate_errors
from mtfed.data.meds_writer import write_table
from mtfed.data.store import batches
from mtfed.data.store.deleted_ids import DeletedIds
from mtfed.data.store.facts import ENCOUNTER_ID, ENCOUNTER_RULE, LINKED_IDS, TIME_TYPE
from mtfed.data.store.scratch import drop_empty_columns
from mtfed.data.store.shards import Shard, read_shard
from mtfed.data.store.updates import Update
from mtfed.protocol.base import format_json

_RANGE_SCHEMA = pl.Schema({"subject_id": pl.Int64, "first_batch": pl.Int32})
_ROW_KEY = [
    "subject_id",
    "batch",
    "source_index",
    "source_line",
    "code",
    "time",
    "numeric_value",
    "result_id",
]
_CONTENT = pl.struct(
    pl.col("code", "text_value").str.strip_chars().replace("", None),
    pl.col("numeric_value").fill_nan(None),
    *(
        "time",
        "known_time",
        "unit",
        "status",
        "modifier",
        "result_id",
        ENCOUNTER_ID,
        ENCOUNTER_RULE,
        LINKED_IDS,
    ),
).hash()
_BATCH = pl.col("batch").fill_null(batches.MIGRATED_BATCH_NUMBER)
_LABEL_SCHEMA = pl.Schema(
    {"subject_id": pl.Int64(), "prediction_time": TIME_TYPE, "source_index": pl.Int32()}
)


class Journal:
    """That of the batch `number`. It reads the committed files, and writes to `update`."""

    def __init__(self, update: Update, number: int) -> None:
        self._update, self._number, self._file_count = update, number, 0
        self._name = f"{batches.format_batch_name(number)}/{batches.JOURNAL_DIRECTORY}"
        self._directory = update.directory / self._name

    def write_events(self, state: pl.DataFrame, rows: pl.DataFrame, known_rows: pl.DataFrame) -> None:
        """Record the export's `rows` and the `known_rows` of its known files. `state` is stored after it."""
        key, rows = ["subject_id", "content"], rows.with_columns(content=_CONTENT)
        stated = rows.select(*key, is_stated=True).unique()
        state = state.select(*_ROW_KEY, content=_CONTENT, number=_BATCH).join(stated, key, "left")
        # A subject's range has the most stated rows, less the omitted ones.
        gains = state.group_by("subject_id", "number").agg(
            gain=2 * pl.count("is_stated").cast(pl.Int64) - pl.len()
        )
        gains = gains.sort("number", descending=True).with_columns(
            pl.col("gain").cum_sum().over("subject_id")
        )
        first_batch = pl.when(pl.max("gain") > 0).then(pl.col("number").get(pl.col("gain").arg_max()))
        ranges = gains.group_by("subject_id").agg(
            first_batch=first_batch.otherwise(pl.max_horizontal(pl.max("number") + 1, self._number))
        )
        state = state.join(ranges, "subject_id").filter(pl.col("number") >= pl.col("first_batch"))
        omitted = state.filter(pl.col("is_stated").is_null()).select(_ROW_KEY)
        implied = state.join(omitted, _ROW_KEY, "anti", nulls_equal=True)
        others = pl.concat(
            [rows.join(implied, key, "anti", maintain_order="left").drop("content"), known_rows]
        )
        tables = {
            "ranges": ranges.remove(first_batch=self._number).cast(_RANGE_SCHEMA),
            "omitted": omitted,
            "events": drop_empty_columns(others),
        }
        for prefix, table in tables.items():
            if table.height:
                write_table(self._stage_file(prefix), table.sort("subject_id", maintain_order=True))

    def write_deleted_ids(self, deleted_ids: DeletedIds) -> None:
        self._update.write_file(f"{self._name}/deleted.json", format_json(deleted_ids))

    def write_labels(self, shard_name: str, rows: pl.DataFrame) -> None:
        if rows.height:
            keys = rows.select(_LABEL_SCHEMA.names()).sort("subject_id", "prediction_time")
            write_table(self._stage_file(f"{shard_name}/keys"), keys)

    def select_stated_rows(self, state: pl.DataFrame, subject_ids: pl.Series) -> pl.DataFrame:
        """Select those rows of `state`, as it was stored after the import, that the export had."""
        ranges, omitted = (
            _read_subjects(sorted(self._directory.glob(f"{prefix}_*.parquet")), subject_ids)
            for prefix in ("ranges", "omitted")
        )
        rows = state.join(
            pl.concat([_RANGE_SCHEMA.to_frame(), *ranges]), "subject_id", "left", maintain_order="left"
        )
        rows = rows.filter(_BATCH.is_between(pl.col("first_batch").fill_null(self._number), self._number))
        for table in omitted:
            rows = rows.join(table, _ROW_KEY, "anti", nulls_equal=True, maintain_order="left")
        return rows.drop("first_batch")

    def read_events(self, subject_ids: pl.Series) -> list[pl.DataFrame]:
        """The frames lack the columns without a value."""
        return _read_subjects(sorted(self._directory.glob("events_*.parquet")), subject_ids)

    def read_deleted_ids(self) -> DeletedIds | None:
        return batches.read_record(self._directory / "deleted.json", DeletedIds)

    def read_labels(self, shard_name: str, subject_ids: pl.Series) -> pl.DataFrame:
        """Return the key and the `source_index` of each label that the export had."""
        parents = (self._directory, self._directory.with_name(batches.ADDED_DIRECTORY))
        paths = [path for parent in parents for path in list_parquet_files(parent / shard_name)]
        tables = (rows.select(_LABEL_SCHEMA.names()) for rows in _read_subjects(paths, subject_ids))
        return pl.concat([_LABEL_SCHEMA.to_frame(), *(rows.cast(_LABEL_SCHEMA) for rows in tables)])

    def read_replaced_rows(self, shard_name: str, subject_ids: pl.Series) -> list[Shard]:
        is_selected = pl.col("subject_id").is_in(subject_ids.implode())
        paths = list_parquet_files(self._directory.with_name(batches.REPLACED_DIRECTORY) / shard_name)
        return [Shard(shard.rows.filter(is_selected), shard.column_types) for shard in map(read_shard, paths)]

    def _stage_file(self, prefix: str) -> Path:
        self._file_count += 1
        return self._update.stage_file(f"{self._name}/{prefix}_{self._file_count}.parquet")


def _read_subjects(paths: Sequence[Path], subject_ids: pl.Series) -> list[pl.DataFrame]:
    tables: list[pl.DataFrame] = []
    for path in paths:
        with translate_errors(path):
            file = ParquetReader(path).select_subjects(subject_ids)
            tables += filter(len, file.iterate_batches(list(file.column_types)))
    return tables
