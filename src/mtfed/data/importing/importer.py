"""Importing tables of events and labels into a new or an existing MEDS directory, as one batch."""

from collections.abc import Iterator, Sequence
from pathlib import Path

import polars as pl
from msgspec.structs import replace

from mtfed.data.importing.event_import import EventImporter
from mtfed.data.importing.event_keys import EventDescriber
from mtfed.data.importing.export_order import ExportOrder
from mtfed.data.importing.history import ImportHistory, mark_known_sources
from mtfed.data.importing.labels import LabelWriter
from mtfed.data.importing.mapping_merge import stage_mapping
from mtfed.data.importing.metadata import read_stored_codes, stage_metadata
from mtfed.data.importing.moved_resources import MovedResources
from mtfed.data.importing.records import ImportOptions, ImportSummary, LabelSource
from mtfed.data.importing.rule_changes import add_stated_statuses, stage_rules
from mtfed.data.importing.subjects import resolve_subjects
from mtfed.data.importing.units import UNITS_FILE, check_units, read_stored_units
from mtfed.data.labels.derived.records import list_derived_tasks, read_derivation
from mtfed.data.legacy import migrate_directory
from mtfed.data.meds import directory as layout
from mtfed.data.meds.events import read_modifier_columns
from mtfed.data.output import check_empty
from mtfed.data.rules.proposals import Survey
from mtfed.data.rules.records import RULES_FILE, DataRules
from mtfed.data.rules.selection import read_directory_rules
from mtfed.data.rules.times import IS_PERIOD, convert_local_times
from mtfed.data.rules.zones import HospitalZones, format_offset
from mtfed.data.sources.event_files import UNIT_SCHEMA, EventFiles
from mtfed.data.sources.fhir.export import iterate_fhir_tables
from mtfed.data.sources.files import SourceContext, SourceFile
from mtfed.data.sources.label_files import LabelFiles
from mtfed.data.sources.omop.export import iterate_omop_tables
from mtfed.data.sources.roles import merge_header_rules
from mtfed.data.sources.time_columns import OffsetCheck
from mtfed.data.store.batch_writer import BatchWriter
from mtfed.data.store.batches import (
    UNREPORTED_UNDO_DIRECTORY,
    BatchRecord,
    list_batch_numbers,
    read_batch_record,
)
from mtfed.data.store.facts import select_event_time
from mtfed.data.store.journal import Journal
from mtfed.data.store.shards import ShardSet
from mtfed.data.store.updates import Update, stage_update
from mtfed.protocol.errors import DataError
from mtfed.runtime.progress import ProgressCallback, ignore_progress

_EXPORT_READERS = {"omop": iterate_omop_tables, "fhir": iterate_fhir_tables}


def import_csv(
    event_paths: Sequence[Path],
    output_directory: Path,
    *,
    labels: Sequence[LabelSource] = (),
    options: ImportOptions | None = None,
    report_progress: ProgressCallback = ignore_progress,
) -> ImportSummary:
    """Write or extend a MEDS directory from tables or exports. After an error, its data is unchanged."""
    options = options or ImportOptions()
    if options.is_append:
        migrate_directory(output_directory)
    with stage_update(output_directory) as update:
        is_initial = not (output_directory / layout.EVENTS_DIRECTORY).exists()
        if is_initial:
            check_empty(output_directory)
        elif not options.is_append:
            check_empty(output_directory, "choose a new one, or pass --append")
        return _stage_import(update, event_paths, labels, options, report_progress, is_initial=is_initial)


def _stage_import(
    update: Update,
    event_paths: Sequence[Path],
    label_sources: Sequence[LabelSource],
    options: ImportOptions,
    report_progress: ProgressCallback,
    *,
    is_initial: bool,
) -> ImportSummary:
    directory = update.directory
    batches = [read_batch_record(directory, number) for number in list_batch_numbers(directory)]
    shards = ShardSet(update, layout.EVENTS_DIRECTORY)
    rules = add_stated_statuses(read_directory_rules(directory), options.statuses)
    # Rows and proposals outlive a batch's record, and `undo_batch` selects them by their number.
    numbers = [shards.get_last_batch(), *(batch.number for batch in batches)]
    writer = BatchWriter(
        update, max(*numbers, 0, *(item.batch for item in rules.proposed)) + 1, report_progress
    )
    if update.find_file(UNREPORTED_UNDO_DIRECTORY):
        update.remove_file(UNREPORTED_UNDO_DIRECTORY)
    stored_codes = read_stored_codes(update, shards)
    mapping, warnings = stage_mapping(writer, options.mapping_path, stored_codes)

    context = SourceContext(options, rules, update.scratch_directory, report_progress)
    _observe_stored_offsets(context.offsets, shards, batches, rules, directory)
    derived_tasks = list_derived_tasks(directory)
    task_names = [
        path.name for path in layout.list_task_directories(directory) if path.name not in derived_tasks
    ]
    events, labels = EventFiles(context), LabelFiles(context, task_names)
    files = [labels.read_file(source) for source in label_sources]  # Smaller, so their errors come early.
    for task in (task for task in labels.tasks if read_derivation(directory, task)):
        raise DataError(f"the labels of {task} are derived; to import them instead, delete labels/{task}")
    for path in event_paths:
        if options.source_format == "table":
            files.append(events.read_file(path))
        elif not path.is_dir():
            raise DataError(
                f"{path} is no directory; with --format {options.source_format}, pass an export's"
            )
        else:
            files += map(
                events.read_table, _EXPORT_READERS[options.source_format](path, context, writer, warnings)
            )
    if not (shards.index.height or events.codes.len()):
        raise DataError(f"{directory} has no events yet, so the import needs an event file with rows")
    stored_units = read_stored_units(writer, shards)
    events.resolve_liters(stored_units.iter_rows())
    warnings += check_units(stored_units, events.units, mapping, is_table=options.source_format == "table")
    subjects = resolve_subjects(
        update, shards, task_names, context.files, events.files, options.similar_identifiers
    )
    context.subject_ids = subjects.select("identifier", "subject_id")
    for file in context.files:
        file.skip_erased_subjects()

    sources = [replace(file.create_record(), has_events=file in events.files) for file in context.files]
    if options.export_order != "newer":
        sources = mark_known_sources(sources, batches, is_one_export=options.source_format != "table")
    record = replace(
        writer.create_record(sources),
        source_format=options.source_format,
        dated_results=options.dated_results,
        changed_results=options.changed_results or (batches[-1].changed_results if batches else None),
        changed_visits=options.changed_visits or (batches[-1].changed_visits if batches else None),
        omitted_rows=options.omitted_rows or (batches[-1].omitted_rows if batches else None),
    )
    history, survey = ImportHistory(batches, record, context.files), Survey(rules, mapping)
    order = ExportOrder(batches, record, options.export_order)
    tables = [file for file in context.files if isinstance(file, SourceFile)]
    is_utc = True in context.offsets.descriptions
    zones = _select_zones(rules, shards.zone, context.offsets.first_seconds) if is_utc else HospitalZones()
    describer = EventDescriber(rules, mapping, zones, read_modifier_columns(directory))
    moved = MovedResources()
    event_importer = EventImporter(update, describer, history, order, survey, context.deleted_ids, moved)

    def iterate_events() -> Iterator[pl.DataFrame]:
        for frame in events.iterate_events():
            order.observe_events(frame)
            yield (rows := _add_event_times(frame, zones))
            if options.source_format == "fhir" and not is_initial:
                moved.observe_events(rows)
        if (rows := moved.list_empty_versions(update, shards)).height:
            yield rows

    event_changes = writer.write_rows(shards, iterate_events(), event_importer.merge_rows)
    label_writer = LabelWriter(
        writer,
        labels,
        history,
        order,
        Journal(update, writer.number),
        zones,
        subjects.filter("has_events"),
        rules.stated.label_midnight == "time",
    )
    tasks = {task: label_writer.write_task(task, shards.zone) for task in labels.tasks}

    codes = pl.concat([stored_codes, events.codes]).unique().sort()
    writer.extend_table(
        UNITS_FILE,
        pl.concat([stored_units, events.units.select(*UNIT_SCHEMA)]).unique(maintain_order=True),
        UNIT_SCHEMA.names(),
    )
    if (held_out_fraction := options.held_out_fraction) is None:
        held_out_fraction = batches[-1].held_out_fraction if batches else 0.0
    mapped_count = stage_metadata(writer, subjects, codes, held_out_fraction, is_initial=is_initial)
    rules = replace(rules, columns=merge_header_rules(rules.columns, [file.header_rules for file in tables]))
    if is_utc and zones.names == ("UTC",):  # The events may have only dates.
        for rows in (rows for task in labels.tasks for rows in labels.iterate_labels(task)):
            survey.observe_offsets(rows.select("utc_offset_seconds", time="prediction_time"))
    if event_changes.added_row_count or survey.offsets:
        rules = rules.add_proposal(survey.create_proposal(rules, writer.number))
    label_columns = {task: sorted(entry.column_names) for task, entry in labels.tasks.items()}
    for batch in batches[-1:]:
        for task, names in batch.label_columns.items():
            label_columns[task] = sorted({*names, *label_columns.get(task, ())})
    warnings += stage_rules(writer, rules, options.statuses, codes, mapping, label_columns)
    has_offsets = next(
        (file.times.has_offsets for file in tables if file.times.has_offsets is not None), None
    )
    writer.write_record(
        replace(
            record,
            held_out_fraction=held_out_fraction,
            last_event_time=order.last_event_time,
            next_batch=order.next_batch,
            has_offsets=has_offsets,
            is_initial=is_initial,
            label_columns={task: tuple(names) for task, names in label_columns.items()},
        )
    )
    return ImportSummary(
        batch_number=writer.number,
        subject_count=subjects["subject_id"].n_unique(),
        code_count=len(codes),
        mapped_identifier_count=mapped_count,
        is_converted_to_utc=is_utc,
        files=files,
        tasks=tasks,
        event_changes=event_changes,
        warnings=warnings,
    )


def _select_zones(rules: DataRules, column_zone: str | None, offset_seconds: int | None) -> HospitalZones:
    """Return the zones of the rules, or else what the stored type or the import's first offset shows."""
    if (zones := HospitalZones.from_rules(rules)).names != ("UTC",) or rules.stated.time_zone:
        return zones
    if column_zone not in (None, "UTC"):
        return HospitalZones((column_zone,))
    return HospitalZones((format_offset(offset_seconds),)) if offset_seconds else zones


def _add_event_times(events: pl.DataFrame, zones: HospitalZones) -> pl.DataFrame:
    """Add the MEDS `time`, in which other tools see a date end in `zones`. mtfed reads `local_time`."""
    events = events.with_columns(select_event_time())
    is_local = IS_PERIOD & pl.col("utc_offset_seconds").is_null()
    local_times = events.select(pl.when(is_local).then("time")).to_series()
    return events.with_columns(
        convert_local_times(local_times, zones, is_latest=True).fill_null(events["time"])
    )


def _observe_stored_offsets(
    offsets: OffsetCheck, shards: ShardSet, batches: Sequence[BatchRecord], rules: DataRules, directory: Path
) -> None:
    recorded = {batch.has_offsets for batch in batches} - {None}
    if shards.zone or rules.stated.times_in_utc or True in recorded:
        offsets.observe_times(f"the data in {directory}", has_offset=True)
    elif recorded:
        offsets.observe_times(f"an earlier import into {directory}", has_offset=False)
    elif shards.index["has_times"].any() and not any(batch.is_initial for batch in batches):
        offsets.observe_times(f"the data in {directory}", has_offset=False)
        offsets.advice = (
            "if the stored times are local, export local times without an offset. If they are in UTC, state "
            f"times_in_utc = true and the hospital's time_zone in {RULES_FILE}"
        )
