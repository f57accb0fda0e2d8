"""Erasing subjects from a MEDS directory: from its MEDS files, its batches and every other table in it."""

import os
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import polars as pl
import pyarrow as pa
from pyarrow import compute, parquet

from mtfed.data.importing.erased_subjects import ErasedSubjects
from mtfed.data.legacy import migrate_directory
from mtfed.data.meds import directory as layout
from mtfed.data.meds.identifiers import map_identifier, read_original_identifiers
from mtfed.data.meds.parquet import ParquetReader, insert_footer_checksum, translate_errors
from mtfed.data.meds.partitions import find_delta_table
from mtfed.data.store.label_kinds import has_label_kinds
from mtfed.data.store.shards import Shard, read_shard, write_shard
from mtfed.data.store.updates import Update, stage_update
from mtfed.protocol.errors import DataError
from mtfed.storage.files import translate_write_errors


@dataclass(frozen=True, kw_only=True)
class ErasureSummary:
    subject_ids: list[int]
    event_count: int
    label_count: int
    changed_file_count: int
    """It includes the batches, the metadata and the originals of a migration."""


def erase_subjects(directory: Path, identifiers: Sequence[str]) -> ErasureSummary:
    """`identifiers` are original identifiers or `subject_id`s. An unknown one changes nothing."""
    layout.list_event_files(directory)
    migrate_directory(directory)
    with stage_update(directory) as update:
        subject_ids = resolve_identifiers(directory, identifiers)
        found_ids, counts = set[int](), dict[str, int]()
        for path in _iterate_tables(directory):
            if (erased := _erase_rows(update, path, list(subject_ids.values()))).len():
                found_ids.update(erased)
                counts[path.relative_to(directory).as_posix()] = erased.len()
        erased_subjects = ErasedSubjects.read_from(directory)
        if unknown := [
            identifier
            for identifier, subject_id in subject_ids.items()
            if subject_id not in found_ids and not erased_subjects.has_subject(subject_id)
        ]:
            raise DataError(
                f"{directory} has no subject {', '.join(map(repr, unknown))}, so none of its files was "
                "changed"
            )
        _record_erasure(update, sorted(found_ids))
    event_count, label_count = (
        sum(count for name, count in counts.items() if name.startswith(f"{parent}/"))
        for parent in (layout.EVENTS_DIRECTORY, layout.LABELS_DIRECTORY)
    )
    return ErasureSummary(
        subject_ids=sorted(found_ids),
        event_count=event_count,
        label_count=label_count,
        changed_file_count=len(counts),
    )


def unblock_subjects(directory: Path, identifiers: Sequence[str]) -> None:
    """Let later imports add the erased subjects with `identifiers` again."""
    layout.list_event_files(directory)
    with stage_update(directory) as update:
        erased = ErasedSubjects.read_from(directory)
        for identifier, subject_id in resolve_identifiers(directory, identifiers).items():
            if not erased.has_subject(subject_id):
                raise DataError(f"{directory} has no erased subject {identifier!r}, so nothing was changed")
            erased = erased.remove_subject(subject_id)
        erased.stage_file(update)


def _record_erasure(update: Update, subject_ids: Sequence[int]) -> None:
    erased, originals = (
        ErasedSubjects.read_from(update.directory),
        read_original_identifiers(update.directory),
    )
    names = (
        {} if originals is None else dict(originals.filter(pl.col("subject_id").is_in(subject_ids)).rows())
    )
    for subject_id in subject_ids:
        erased = erased.add_subject(names.get(subject_id, str(subject_id)), subject_id)
    erased.stage_file(update)


def resolve_identifiers(directory: Path, identifiers: Sequence[str]) -> dict[str, int]:
    """Return the `subject_id` of each of `identifiers`, whether or not `directory` has that subject."""
    originals = read_original_identifiers(directory)
    subject_ids = {}
    for identifier in map(str.strip, identifiers):
        matches = (
            []
            if originals is None
            else originals.filter(original_subject_id=identifier)["subject_id"].to_list()
        )
        try:
            subject_ids[identifier] = matches[0] if matches else map_identifier(identifier)
        except ValueError as error:
            raise DataError(f"subject {identifier!r} {error}") from error
    return subject_ids


def _iterate_tables(directory: Path) -> Iterator[Path]:
    """Yield every Parquet file, also those that a reader skips, such as an abandoned write."""
    visited: set[Path] = set()
    for parent, directory_names, file_names in os.walk(directory, followlinks=True):
        if table := find_delta_table(Path(parent)):
            raise DataError(
                f"{table} is a Delta Lake table; delete and vacuum the rows with a Delta Lake tool"
            )
        if (resolved := Path(parent).resolve()) in visited or Path(parent).name.startswith(".incomplete-"):
            directory_names.clear()
            continue
        visited.add(resolved)
        names = (
            name
            for name in sorted(file_names)
            if name.lower().endswith(".parquet") and not name.startswith("._")
        )
        yield from (Path(parent, name) for name in names)


def _erase_rows(update: Update, path: Path, subject_ids: list[int]) -> pl.Series:
    """Stage the file without the rows of `subject_ids`, and return the `subject_id` of each erased row."""
    file, name = ParquetReader(path), path.relative_to(update.directory).as_posix()
    is_erased = pl.col("subject_id").is_in(subject_ids).fill_null(False)
    frames = file.iterate_batches(["subject_id"]) if "subject_id" in file.column_types else ()
    erased = pl.concat(
        [pl.Series("subject_id", dtype=pl.Int64), *(frame.filter(is_erased).to_series() for frame in frames)]
    )
    if not erased.len():
        return erased
    if path.is_symlink():
        raise DataError(f"{path} is a link to a file that has the subject; replace it with a copy first")
    if erased.len() == file.row_count and file.column_types.keys() & {"time", "prediction_time"}:
        update.remove_file(name)
    elif has_label_kinds(file):
        shard = read_shard(path)
        write_shard(update.stage_file(name), Shard(shard.rows.remove(is_erased), shard.column_types))
    else:
        _copy_other_rows(path, update.stage_file(name), subject_ids)
    return erased


def _copy_other_rows(source_path: Path, path: Path, subject_ids: list[int]) -> None:
    """Keep the types and the footer's entries, which may be another tool's."""
    with translate_errors(source_path), source_path.open("rb") as stream:
        source = parquet.ParquetFile(
            stream, coerce_int96_timestamp_unit="us", page_checksum_verification=True
        )
        has_int96 = any(column.physical_type == "INT96" for column in source.schema)
        options = {
            "compression": "zstd",
            "write_page_checksum": True,
            "use_deprecated_int96_timestamps": has_int96,
        }
        with translate_write_errors(path):
            with parquet.ParquetWriter(path, source.schema_arrow, **options) as writer:
                for batch in source.iter_batches(1 << 19):
                    is_erased = compute.is_in(
                        batch["subject_id"].cast(pa.int64()), pa.array(subject_ids, pa.int64())
                    )
                    writer.write_batch(batch.filter(compute.invert(is_erased)))
            with path.open("r+b") as file:
                insert_footer_checksum(file)
