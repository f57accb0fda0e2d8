"""Writing the files of a MEDS directory.

PyArrow writes them, because the MEDS schemas require `string` where Polars writes `large_string`.
"""

import json
from pathlib import Path

import polars as pl
import pyarrow as pa
from pyarrow import parquet

from mtfed.data import directory as layout
from mtfed.data.meds import ROW_KEY

MEDS_VERSION = "0.4.1"

_COLUMN_TYPES = {
    "code": pa.string(),
    "split": pa.string(),
    "description": pa.string(),
    "parent_codes": pa.list_(pa.string()),
}


def write_table(path: Path, table: pl.DataFrame) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    content = table.to_arrow()
    schema = pa.schema([(field.name, _COLUMN_TYPES.get(field.name, field.type)) for field in content.schema])
    parquet.write_table(content.cast(schema), path, compression="zstd", write_page_checksum=True)


def write_events(directory: Path, events: pl.DataFrame, *, shard_index: int = 0) -> None:
    """Write one shard in MEDS order. It must hold all the events of its subjects."""
    path = directory / layout.EVENTS_DIRECTORY / f"{shard_index}.parquet"
    write_table(path, events.sort("subject_id", "time", maintain_order=True))


def write_labels(directory: Path, task: str, labels: pl.DataFrame, *, is_binary: bool) -> None:
    """Write `ROW_KEY` and `label` under the value column of the task's type. No labels give no file."""
    label = pl.col("label")
    value = (
        label.cast(pl.Boolean).alias("boolean_value")
        if is_binary
        else label.cast(pl.Float32).alias("float_value")
    )
    if labels.height:
        path = directory / layout.LABELS_DIRECTORY / task / "0.parquet"
        write_table(path, labels.select(*ROW_KEY, value).sort(ROW_KEY))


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
    metadata = {"dataset_name": name, "etl_name": "mtfed", "meds_version": MEDS_VERSION}
    (directory / layout.METADATA_FILE).write_text(json.dumps(metadata, indent=2) + "\n", encoding="utf-8")
