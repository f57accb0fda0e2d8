"""Writing the files of a MEDS directory.

PyArrow writes them, because the MEDS schemas require `string` where Polars writes `large_string`.
"""

import contextlib
import json
from collections.abc import Mapping
from pathlib import Path

import polars as pl
import pyarrow as pa
from pyarrow import parquet

from mtfed.data.meds import directory as layout
from mtfed.data.meds.parquet import insert_footer_checksum
from mtfed.storage.files import translate_write_errors

ETL_NAME = "mtfed"
MEDS_VERSION = "0.4.1"

_ROW_KEY = ["subject_id", "prediction_time"]
_DELTA_COLUMNS = ("local_time", "known_time", "source_line")
"""They are nearly sorted. The columns of MEDS keep the encodings that every reader knows."""
_DELTA_TYPES = (pl.Datetime("us"), pl.Int64)
_COLUMN_TYPES = {
    "code": pa.string(),
    "split": pa.string(),
    "description": pa.string(),
    "parent_codes": pa.list_(pa.string()),
}


def write_table(
    path: Path,
    table: pl.DataFrame,
    column_types: Mapping[str, pa.DataType] = {},
    *,
    footer_entries: Mapping[bytes, bytes] = {},
) -> None:
    """Write each column with its type in `column_types`, if that type can hold all of its values."""
    content = table.to_arrow()
    columns = {name: _cast_column(name, content[name], column_types.get(name)) for name in table.columns}
    with translate_write_errors(path):
        path.parent.mkdir(parents=True, exist_ok=True)
        content = pa.table(columns, metadata=footer_entries or None)
        encodings = {
            name: "DELTA_BINARY_PACKED" for name in _DELTA_COLUMNS if table.schema.get(name) in _DELTA_TYPES
        }
        parquet.write_table(
            content,
            path,
            compression="zstd",
            write_page_checksum=True,
            use_dictionary=[name for name in table.columns if name not in encodings] if encodings else True,
            column_encoding=encodings or None,
        )
        with path.open("r+b") as file:
            insert_footer_checksum(file)


def _cast_column(name: str, column: pa.ChunkedArray, data_type: pa.DataType | None) -> pa.ChunkedArray:
    if data_type is not None:
        with contextlib.suppress(pa.ArrowException):
            if (result := column.cast(data_type)).cast(column.type).equals(column):
                return result
    if zone := getattr(data_type, "tz", None):
        return column.cast(pa.timestamp(column.type.unit, zone))
    return column.cast(_COLUMN_TYPES.get(name, column.type))


def write_events(directory: Path, events: pl.DataFrame, *, shard_index: int = 0) -> None:
    """Write one shard in MEDS order. It must hold all the events of its subjects."""
    path = directory / layout.EVENTS_DIRECTORY / f"{shard_index}.parquet"
    write_table(path, events.sort("subject_id", "time", maintain_order=True))


def write_labels(
    directory: Path, task: str, labels: pl.DataFrame, *, is_binary: bool, shard_index: int = 0
) -> None:
    """Write `_ROW_KEY` and `label` under the value column of the task's type. No labels give no file."""
    label = pl.col("label")
    value = (
        label.cast(pl.Boolean).alias("boolean_value")
        if is_binary
        else label.cast(pl.Float32).alias("float_value")
    )
    if labels.height:
        path = directory / layout.LABELS_DIRECTORY / task / f"{shard_index}.parquet"
        write_table(path, labels.select(*_ROW_KEY, value).sort(_ROW_KEY))


def write_metadata(directory: Path, *, name: str, codes: pl.Series, splits: pl.DataFrame) -> None:
    code_table = (
        codes.drop_nulls()
        .unique()
        .sort()
        .to_frame("code")
        .with_columns(description=pl.lit(None, pl.String), parent_codes=pl.lit(None, pl.List(pl.String)))
    )
    write_table(directory / layout.CODES_FILE, code_table)
    write_table(directory / layout.SPLITS_FILE, splits)
    metadata = {"dataset_name": name, "etl_name": ETL_NAME, "meds_version": MEDS_VERSION}
    (directory / layout.METADATA_FILE).write_text(json.dumps(metadata, indent=2) + "\n", encoding="utf-8")
