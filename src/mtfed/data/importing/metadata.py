"""Keeping a MEDS directory's tables of codes, splits and identifiers complete."""

import polars as pl

from mtfed.data.assembly import VALIDATION_FRACTION, hash_subjects
from mtfed.data.meds import directory as layout
from mtfed.data.meds.parquet import ParquetReader, read_table
from mtfed.data.meds.reader import MedsReader
from mtfed.data.meds_writer import write_metadata
from mtfed.data.store.batch_writer import BatchWriter
from mtfed.data.store.batches import list_batch_numbers
from mtfed.data.store.shards import ShardSet
from mtfed.data.store.updates import Update

_CODE_SCHEMA = pl.Schema({"code": pl.String})


def read_stored_codes(update: Update, shards: ShardSet) -> pl.Series:
    """Another tool's table of codes may be incomplete until an import has extended it."""
    if (path := update.find_file(layout.CODES_FILE)) and list_batch_numbers(update.directory):
        return read_table(path, _CODE_SCHEMA)["code"].drop_nulls()

    def read_codes(name: str) -> pl.DataFrame:
        batches = ParquetReader(update.directory / name).iterate_batches(["code"])
        return pl.concat(batch.cast(pl.String).drop_nulls().unique() for batch in batches)

    return shards.collect_distinct(read_codes, _CODE_SCHEMA)["code"]


def stage_metadata(
    writer: BatchWriter,
    subjects: pl.DataFrame,
    codes: pl.Series,
    held_out_fraction: float,
    *,
    is_initial: bool,
) -> int:
    """Return the number of subjects whose identifier is not their `subject_id`.

    `subjects` has `identifier`, `subject_id` and `is_new`, with each subject's preferred identifier first.
    """
    update = writer.update
    subjects = subjects.unique("subject_id", keep="first").sort("subject_id")
    splits = subjects.filter("is_new").select("subject_id", split=pl.lit(layout.TRAIN_SPLIT))
    hashes = hash_subjects(splits["subject_id"].to_numpy())
    is_held_out = pl.lit(pl.Series(1 - hashes < held_out_fraction))
    splits = splits.with_columns(
        split=pl.when(is_held_out).then(pl.lit(layout.HELD_OUT_SPLIT)).otherwise("split")
    )
    if is_initial:
        write_metadata(update.path, name=update.directory.resolve().name, codes=codes, splits=splits)
    else:
        # Beside a tuning split, a site selects no validation subjects of its own.
        if (
            has_tuning := splits.height
            and layout.TUNING_SPLIT in MedsReader(update.directory).read_splits()["split"]
        ):
            indexes = (hashes < VALIDATION_FRACTION).nonzero()[0]
            splits = splits.with_columns(splits["split"].clone().scatter(indexes, layout.TUNING_SPLIT))
        if splits.height and (has_tuning or held_out_fraction or update.find_file(layout.SPLITS_FILE)):
            writer.extend_table(layout.SPLITS_FILE, splits, ["subject_id"])
        code_table = codes.to_frame("code").with_columns(
            description=pl.lit(None, pl.String), parent_codes=pl.lit(None, pl.List(pl.String))
        )
        writer.extend_table(
            layout.CODES_FILE,
            code_table.select("code") if update.find_file(layout.CODES_FILE) else code_table,
            ["code"],
        )
    number = pl.col("subject_id").cast(pl.String)
    is_mapped = pl.col("identifier").str.strip_suffix(".0") != number
    mapped_count = subjects.filter(is_mapped).height
    if mapped_count and subjects["is_new"].any():
        original = pl.when(is_mapped).then("identifier").otherwise(number)
        table = subjects.select("subject_id", original_subject_id=original)
        writer.extend_table(layout.IDENTIFIERS_FILE, table, ["subject_id"])
    return mapped_count
