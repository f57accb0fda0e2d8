"""Staging the migrated directory.

Each file keeps its name, its rows and its columns, and so its split and its time zone. An event file gains
the columns of `mtfed.data.store.facts`.
"""

import re
import shutil
from pathlib import Path

import pyarrow as pa
from msgspec.structs import replace

from mtfed.data.legacy import records
from mtfed.data.legacy.events import EventConverter, convert_words
from mtfed.data.legacy.labels import convert_labels
from mtfed.data.legacy.site_rules import list_lossy_codes, survey_directory
from mtfed.data.meds import directory as layout
from mtfed.data.meds.parquet import ParquetReader, translate_errors
from mtfed.data.meds.reader import MedsReader
from mtfed.data.preparation import propose_label_codes
from mtfed.data.read_policy import ReadPolicy
from mtfed.data.rules.mapping import read_directory_mapping
from mtfed.data.rules.records import RULES_FILE, DataRules, StatedRules, read_rules, write_rules
from mtfed.data.rules.selection import merge_stated_rules
from mtfed.data.rules.zones import list_standard_zones
from mtfed.data.store.batch_writer import BatchWriter
from mtfed.data.store.batches import MIGRATED_BATCH_NUMBER, SourceRecord
from mtfed.data.store.shards import Shard, get_time_column, read_shard, write_shard
from mtfed.data.store.updates import Update
from mtfed.protocol.base import format_json
from mtfed.protocol.errors import DataError
from mtfed.storage.files import translate_write_errors

ORIGINALS_DIRECTORY = "originals"
_SPARK_FILE_NAME = re.compile(r"part-\d{5}-")


def stage_migration(directory: Path, update: Update, policy: ReadPolicy) -> None:
    """Stage the migrated `directory`, with the labels that `policy` allows. `update` may be of a copy."""
    record, words = records.read_zone_record(directory), records.read_word_record(directory)
    event_files, label_files = (
        [ParquetReader(path) for path in paths]
        for paths in (layout.list_event_files(directory), layout.list_all_label_files(directory, policy))
    )
    is_spark_naive = _has_naive_spark_appends([*event_files, *label_files], record)

    def get_zone(file: ParquetReader) -> str | None:
        return (
            None
            if is_spark_naive and file.has_instants
            else file.get_zone(get_time_column(file.column_types))
        )

    def get_name(path: Path) -> str:
        return path.relative_to(directory).as_posix()

    zones = {file.path: get_zone(file) for file in event_files if file.row_count}
    mapping = read_directory_mapping(directory)
    converter = EventConverter(zones, record, mapping)
    has_own_origin, changed_paths = records.has_own_origin(directory), []
    for file in (*event_files, *label_files):
        if not file.row_count or not (file.path in zones or converter.is_utc or is_spark_naive):
            continue
        shard = read_shard(file.path)
        rows, types = shard.rows, dict(shard.column_types)
        with translate_errors(file.path):
            if file.path in zones:
                rows = rows.with_columns(converter.convert_times(file.path, rows))
                rows = convert_words(rows, words, mapping, has_own_origin=has_own_origin)
            elif converter.is_utc:
                rows = convert_labels(file, rows, record)
        if shard.zone != get_zone(file):
            types[get_time_column(types)] = pa.timestamp("us")
        _write_verified(update.stage_file(get_name(file.path)), Shard(rows, types), file.path)
        changed_paths.append(file.path)

    # With the unchanged files, the update is a whole directory, from which the rules are proposed.
    old_paths = [path for name in records.RECORD_FILES if (path := directory / name).exists()]
    other_paths = {
        *(file.path for file in (*event_files, *label_files)),
        *(path / layout.LABEL_UNIT_FILE for path in layout.list_task_directories(directory, policy)),
        *(directory / name for name in (layout.SPLITS_FILE, layout.IDENTIFIERS_FILE, layout.MAPPING_FILE)),
        directory / layout.METADATA_FILE,
    }.difference(changed_paths)
    other_names = [get_name(path) for path in other_paths if path.exists()]
    for name in other_names:
        _copy_file(directory / name, update.stage_file(name))
    rules = _create_rules(directory, update.path, converter)
    write_rules(update.stage_file(RULES_FILE), rules, directory / RULES_FILE)
    has_offsets = converter.is_utc if (directory / records.ZONE_FILE).exists() or converter.is_utc else None
    exports = records.read_export_record(directory)
    sources = [SourceRecord(path="", digest=digest) for digest in exports.modification_times_ns]
    writer = BatchWriter(update, MIGRATED_BATCH_NUMBER)
    label_columns = {task: tuple(names) for task, names in records.read_label_columns(directory).items()}
    writer.write_record(
        replace(writer.create_record(sources), has_offsets=has_offsets, label_columns=label_columns)
    )
    if exports.mapping_lines:
        lines = {"format_version": 1, "lines": exports.mapping_lines}
        update.write_file("metadata/mapping_lines.json", format_json(lines))

    if update.directory != directory:
        for task in layout.list_excluded_tasks(directory, policy):  # A code of that name is ignored.
            update.write_file(f"{layout.LABELS_DIRECTORY}/{task}/.excluded", b"")
        return
    for name in other_names:
        (update.path / name).unlink()
    for path in (*changed_paths, *old_paths):
        _copy_file(path, update.stage_file(f"{ORIGINALS_DIRECTORY}/{get_name(path)}"))
    for path in old_paths:
        update.remove_file(get_name(path))


def _has_naive_spark_appends(files: list[ParquetReader], record: records.ZoneRecord) -> bool:
    """Releases up to 0.3.1 read Spark's timestamps without a zone, and wrote each changed or new file so."""
    is_recorded = record.format_version is not None and (
        record.utc_offset_seconds is not None or any(file.has_instants for file in files)
    )
    for file in files:
        column = get_time_column(file.column_types)
        has_times = pa.types.is_temporal(file.column_types.get(column, pa.null()))
        is_naive = has_times and not file.has_instants and file.get_zone(column) is None
        if is_naive and (is_recorded or _SPARK_FILE_NAME.match(file.path.name)):
            return True
    return False


def _write_verified(path: Path, shard: Shard, source_path: Path) -> None:
    write_shard(path, shard)
    expected = shard.rows.sort("subject_id", get_time_column(shard.rows.columns), maintain_order=True)
    if not read_shard(path).rows.select(expected.columns).equals(expected):
        raise DataError(f"the migrated copy of {source_path} differs from its rows, so nothing was changed")


def _copy_file(source_path: Path, path: Path) -> None:
    with translate_write_errors(path):
        shutil.copy2(source_path, path)


def _create_rules(directory: Path, migrated_directory: Path, converter: EventConverter) -> DataRules:
    """Keep what the user has stated, and add what release 0.4.3 decided at each read."""
    record, rules = records.read_zone_record(directory), read_rules(directory / RULES_FILE) or DataRules()
    zone = StatedRules(
        time_zone=record.time_zone,
        standard_offset_seconds=record.utc_offset_seconds
        if record.is_stated and not record.time_zone
        else None,
        times_in_utc=converter.is_utc,
    )
    rules = replace(rules, stated=merge_stated_rules(rules.stated, zone), proposed=())
    survey = survey_directory(MedsReader(migrated_directory, rules=rules))
    proposal = survey.create_proposal(rules, MIGRATED_BATCH_NUMBER)
    # These two decisions also held under a privacy budget, which ignores proposals.
    decisions = StatedRules(
        date_codes=tuple(sorted(converter.list_rule_codes())), timed_codes=list_lossy_codes(survey)
    )
    zones = proposal.time_zones
    if record.utc_offset_seconds and not (zones or record.is_stated):  # The offset may be that of a summer.
        offsets = (record.utc_offset_seconds, record.utc_offset_seconds - 3600)
        zones = tuple(name for seconds in offsets for name in list_standard_zones(seconds))
    proposals = (replace(proposal, date_codes=(), time_zones=zones),)
    rules = replace(rules, stated=merge_stated_rules(rules.stated, decisions), proposed=proposals)
    label_columns = records.read_label_columns(directory)
    return propose_label_codes(
        MedsReader(migrated_directory, rules=rules), batch=MIGRATED_BATCH_NUMBER, label_columns=label_columns
    )
