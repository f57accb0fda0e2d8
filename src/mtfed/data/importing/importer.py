"""Importing event and label CSV files into a new or an existing MEDS directory."""

import contextlib
from collections.abc import Sequence
from pathlib import Path

import polars as pl

from mtfed.data.assembly import VALIDATION_FRACTION, hash_subjects
from mtfed.data.importing.events import EventImporter
from mtfed.data.importing.exports import ExportHistory
from mtfed.data.importing.labels import LabelImporter
from mtfed.data.importing.mapping_merge import stage_mapping
from mtfed.data.importing.records import ImportOptions, ImportSummary, LabelSource
from mtfed.data.importing.shards import ShardSet
from mtfed.data.importing.subjects import assign_subject_ids
from mtfed.data.importing.units import check_stored_liters, check_units, list_stored_units
from mtfed.data.importing.zones import ZoneTracker
from mtfed.data.labels.codes import list_label_candidates
from mtfed.data.meds import directory as layout
from mtfed.data.meds.identifiers import read_original_identifiers
from mtfed.data.meds.import_records import WordCodeRecord, has_own_origin, read_word_codes
from mtfed.data.meds.parquet import ParquetReader, translate_errors
from mtfed.data.meds.reader import MedsReader
from mtfed.data.meds.spark_appends import has_naive_appends
from mtfed.data.meds_writer import write_metadata, write_table
from mtfed.data.output import check_empty
from mtfed.data.store.updates import stage_update
from mtfed.protocol.base import format_json
from mtfed.protocol.errors import DataError
from mtfed.runtime.progress import ProgressCallback, ignore_progress


def import_csv(
    event_paths: Sequence[Path],
    output_directory: Path,
    *,
    labels: Sequence[LabelSource] = (),
    options: ImportOptions | None = None,
    report_progress: ProgressCallback = ignore_progress,
) -> ImportSummary:
    """Write or extend a MEDS directory. After an error, `output_directory` is unchanged."""
    options = options or ImportOptions()
    events_directory = output_directory / layout.EVENTS_DIRECTORY
    with stage_update(output_directory) as update:
        staging, scratch = update.path, update.scratch_directory
        if not events_directory.exists():
            check_empty(output_directory)
        elif not options.is_append:
            check_empty(output_directory, "choose a new one, or pass --append")
        (staging / layout.METADATA_FILE).parent.mkdir()
        shards = ShardSet(
            events_directory,
            staging / layout.EVENTS_DIRECTORY,
            "time",
            is_int96_naive=has_naive_appends(output_directory),
        )
        zones, history = ZoneTracker(output_directory, shards), ExportHistory(output_directory)
        mapping, warnings = stage_mapping(output_directory, staging, options.mapping_path, shards, history)

        label_importer = LabelImporter(output_directory, options, zones, history)
        files = [label_importer.read_file(source) for source in labels]  # Small, so their errors come early.
        event_importer = EventImporter(
            Path(scratch),
            options,
            zones,
            history,
            report_progress,
            is_imported=has_own_origin(output_directory),
        )
        files += event_importer.read_files(list(event_paths))
        if not (shards.files or event_importer.codes):
            raise DataError(
                f"{output_directory} has no events yet, so the import needs an event file with rows"
            )

        stored_units = list_stored_units(shards)
        event_importer.resolve_liters(stored_units)
        check_units(stored_units, event_importer.unit_locations, mapping)
        check_stored_liters(shards, event_importer.unit_locations, mapping)
        subjects = _resolve_subjects(output_directory, shards, event_importer, label_importer, options)
        tasks = label_importer.write_tasks(
            staging, subjects, event_shards=shards, measure_spans=lambda: event_importer.measure_spans(shards)
        )
        event_importer.write_shards(shards, subjects.select("identifier", "subject_id"), mapping)

        codes = event_importer.codes.union(
            *(batch["code"].drop_nulls().unique() for batch in shards.iterate_batches(["code"]))
        )
        subjects = subjects.unique("subject_id", keep="first").sort("subject_id")
        _write_metadata(output_directory, staging, subjects, pl.Series("code", sorted(codes)))
        mapped_count = _write_identifiers(staging, subjects)
        zones.write_record(staging, has_relative_times=options.time_unit is not None)
        history.write_record(staging)
        _write_word_codes(output_directory, staging, event_importer)
    with contextlib.suppress(DataError):  # The import is committed, even if other stored files are invalid.
        if list_label_candidates(output_directory, list(codes), layout.list_tasks(output_directory)):
            warnings += [
                f"code {code!r} holds the labels of task {task}, so it is not used as a feature"
                for code, task in MedsReader(output_directory).label_codes.items()
            ]
    return ImportSummary(
        subject_count=subjects.height,
        code_count=len(codes),
        mapped_identifier_count=mapped_count,
        is_converted_to_utc=zones.has_zone,
        files=files,
        tasks=tasks,
        event_changes=shards.changes,
        warnings=warnings,
    )


def _resolve_subjects(
    directory: Path, shards: ShardSet, events: EventImporter, labels: LabelImporter, options: ImportOptions
) -> pl.DataFrame:
    """Return `subject_id`, `has_events` and `is_new` for each stored or imported `identifier`."""
    originals = {subject_id: str(subject_id) for subject_id in shards.subjects["subject_id"]}
    for path in layout.list_all_label_files(directory):
        for batch in ParquetReader(path).iterate_batches(["subject_id"]):
            originals.update((subject_id, str(subject_id)) for subject_id in batch["subject_id"].unique())
    if (table := read_original_identifiers(directory)) is not None:
        originals.update(table.iter_rows())
    subject_ids = assign_subject_ids(
        {identifier: subject_id for subject_id, identifier in originals.items()},
        dict(events.subjects.select("identifier", "subject_id").iter_rows()) | labels.subject_ids,
        options.similar_identifiers,
    )
    subject_id = pl.col("subject_id")
    is_imported = pl.col("identifier").is_in(events.subjects["identifier"].implode())
    return pl.DataFrame(
        {"identifier": list(subject_ids), "subject_id": list(subject_ids.values())}
    ).with_columns(
        has_events=is_imported.any().over(subject_id)
        | subject_id.is_in(shards.subjects["subject_id"].implode()),
        is_new=~subject_id.is_in(list(originals)),
    )


def _write_metadata(
    directory: Path, staging_directory: Path, subjects: pl.DataFrame, codes: pl.Series
) -> None:
    """Create the metadata of a new dataset, or add the new rows to the tables that `directory` has."""
    splits = subjects.filter("is_new").select("subject_id", split=pl.lit(layout.TRAIN_SPLIT))
    if not (directory / layout.EVENTS_DIRECTORY).exists():
        write_metadata(staging_directory, name=directory.resolve().name, codes=codes, splits=splits)
    elif splits.height and layout.TUNING_SPLIT in MedsReader(directory).read_splits()["split"]:
        # Beside a tuning split, a site selects no validation subjects of its own.
        indexes = (hash_subjects(splits["subject_id"].to_numpy()) < VALIDATION_FRACTION).nonzero()[0]
        splits = splits.with_columns(splits["split"].clone().scatter(indexes, layout.TUNING_SPLIT))
        if len(indexes) and not (directory / layout.SPLITS_FILE).exists():
            write_table(staging_directory / layout.SPLITS_FILE, splits)
    for name, rows in ((layout.SPLITS_FILE, splits), (layout.CODES_FILE, codes.to_frame())):
        if (directory / name).exists():
            file = ParquetReader(directory / name)
            with translate_errors(file.path):
                batches = file.iterate_batches(list(file.column_types))
                stored = pl.concat([rows.clear(), *batches], how="diagonal_relaxed")
                added = rows.join(stored, on=rows.columns[0], how="anti", maintain_order="left")
            if added.height:
                write_table(staging_directory / name, pl.concat([stored, added], how="diagonal_relaxed"))


def _write_word_codes(directory: Path, staging_directory: Path, events: EventImporter) -> None:
    stored = read_word_codes(directory)
    has_other_origin = (directory / layout.EVENTS_DIRECTORY).exists() and not has_own_origin(directory)
    record = WordCodeRecord(
        codes=sorted({*stored.codes, *(events.word_codes if has_other_origin else events.all_word_codes)}),
        mixed_codes=sorted({*stored.mixed_codes, *events.list_mixed_codes()}),
    )
    if record != stored:
        (staging_directory / layout.WORD_CODES_FILE).write_bytes(format_json(record))


def _write_identifiers(staging_directory: Path, subjects: pl.DataFrame) -> int:
    """Return the number of subjects whose identifier is not their `subject_id`. With none, write no file."""
    number = pl.col("subject_id").cast(pl.String)
    is_mapped = pl.col("identifier").str.strip_suffix(".0") != number
    mapped_count = subjects.filter(is_mapped).height
    if mapped_count and subjects["is_new"].any():
        original = pl.when(is_mapped).then("identifier").otherwise(number)
        table = subjects.select("subject_id", original_subject_id=original)
        write_table(staging_directory / layout.IDENTIFIERS_FILE, table)
    return mapped_count
