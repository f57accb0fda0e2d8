"""Filling a site's feature cache. A large site reads only the subjects whose rows have changed.

A subject's features depend only on its own rows, the rules and the schema, so the result equals that of a
rebuild. The inspection's counts are only added to, so they include a changed subject's earlier rows. Any
refusal is therefore decided by a rebuild.
"""

import contextlib
import functools
import io
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

import polars as pl
from msgspec.structs import replace

from mtfed.data.assembly import INSPECTED_EVENT_COUNT, assemble_site_dataset, read_site_rows
from mtfed.data.event_pass import EventPass
from mtfed.data.features.arrays import SiteDataset
from mtfed.data.features.cache import CacheFile, open_cache, write_cache
from mtfed.data.features.event_files import EventFiles
from mtfed.data.features.event_table import EventFeatures
from mtfed.data.features.splicing import replace_subjects
from mtfed.data.label_index import LabelIndex
from mtfed.data.meds import directory as layout
from mtfed.data.meds.file_index import FileIndex, find_changed_subjects, read_all_rows
from mtfed.data.meds.reader import MedsReader
from mtfed.data.preparation import add_proposals, complete_rules, prepare_directory
from mtfed.data.rules.proposals import Survey
from mtfed.data.rules.records import DataRules, Proposal
from mtfed.data.site_source import SiteSource
from mtfed.data.store.batches import list_batch_numbers
from mtfed.data.vocabulary import normalize_spelling
from mtfed.protocol.base import Count, Digest, Struct, decode, encode, hash_bytes
from mtfed.protocol.endpoint import RELEASE
from mtfed.protocol.errors import DataMismatchError

INCREMENTAL_EVENT_COUNT = 2_000_000
"""A site with fewer events is rebuilt, in a few seconds."""
_REBUILD_FRACTION = 0.5
"""The cache is rebuilt once the events that were read again are this fraction of all, to free their space."""
_PREVIEW_FACTOR = 10
_RECORD_NAME = "record"
_TABLES_VERSION = 2


class _Record(Struct, frozen=True, kw_only=True):
    """How the cached events were read."""

    reading_key: Digest
    rules: DataRules
    last_batch: int
    updated_event_count: Count
    rule_warnings: tuple[str, ...]
    """Those of the last rebuild."""


@dataclass(frozen=True)
class _PreviousLoad:
    cache: CacheFile
    record: _Record
    tables: Mapping[str, pl.DataFrame]


def build_site_dataset(source: SiteSource, cache_directory: Path | None, *, is_preview: bool) -> SiteDataset:
    """Read `source`, and store the result in `cache_directory`, which the caller has locked."""
    reader = _open_reader(source, cache_directory)
    if cache_directory is None or reader.count_events() < INCREMENTAL_EVENT_COUNT:
        survey = _propose_rules(source, reader)
        with EventFiles.create_temporary(cache_directory) as files:
            rows = read_site_rows(reader, source.task_types)
            dataset = assemble_site_dataset(
                reader, rows, EventPass(reader, rows.rows, source.features, files), survey
            )
        if cache_directory is None:
            return dataset
        write_cache(
            cache_directory, source.compute_key(reader.stored_rules), dataset, schema_key=source.schema_key
        )
        return cache.read_dataset() if (cache := open_cache(cache_directory)) else dataset
    with contextlib.suppress(DataMismatchError):  # A sample may be unusual, so only all events refuse a site.
        if is_preview and reader.count_events() > _PREVIEW_FACTOR * INSPECTED_EVENT_COUNT:
            return _preview_site(source, reader)
    previous = _read_previous_load(source, reader, cache_directory)
    tables = previous.tables if previous else {}
    index = FileIndex.read_files(source.directory, reader.event_files, read_all_rows, tables.get("files"))
    with contextlib.suppress(DataMismatchError):
        if previous and (updated := _update_cache(source, reader.copy(), index, previous, cache_directory)):
            return updated
    survey = _propose_rules(source, reader)
    with EventFiles.create_persistent(cache_directory) as files:
        labels = LabelIndex.read_files(reader, source.task_types)
        rows = labels.read_rows(reader)
        event_pass, row_hashes = (
            EventPass(reader, rows.rows, source.features, files),
            rows.rows.hash_subjects(),
        )
        dataset = assemble_site_dataset(reader, rows, event_pass, survey)
        record = _create_record(reader, 0, event_pass.rule_warnings)
        tables = _collect_tables(index, row_hashes, event_pass) | labels.get_tables(reader)
        _store_load(source, reader, dataset, files, record, tables, cache_directory)
    return dataset


def _preview_site(source: SiteSource, reader: MedsReader) -> SiteDataset:
    """Return a few rows of every subject, inspect only the events of a sample of them, and store nothing."""
    index = FileIndex.read_files(source.directory, reader.event_files)
    selection = index.select_subjects(index.list_first_subjects(INSPECTED_EVENT_COUNT))
    reader, survey = reader.copy(selection), None
    if not source.policy.isolates_subjects:
        rules, survey = complete_rules(reader)
        reader.replace_rules(rules)
    reader.thins_labels = True
    rows = read_site_rows(reader, source.task_types)
    with EventFiles.create_temporary(reader.temporary_directory) as files:
        event_pass = EventPass(
            reader, rows.rows.select_subjects(selection.subject_ids), source.features, files
        )
        return assemble_site_dataset(reader, rows, event_pass, survey)


def _open_reader(source: SiteSource, cache_directory: Path | None) -> MedsReader:
    return MedsReader(source.directory, source.policy, source.read_rules(), cache_directory)


def _propose_rules(source: SiteSource, reader: MedsReader) -> Survey | None:
    """Store the proposals for the whole directory, and give `reader` the rules that are then in force."""
    survey = None
    if source.rules_path and not source.policy.isolates_subjects:
        survey = prepare_directory(source.directory, source.rules_path, source.policy)
    reader.replace_rules(source.read_rules())
    return survey


def _update_cache(
    source: SiteSource,
    reader: MedsReader,
    index: FileIndex,
    previous: _PreviousLoad,
    cache_directory: Path,
) -> SiteDataset | None:
    """Read only the changed subjects, or return None if the cache must be rebuilt."""
    tables, record, survey = previous.tables, previous.record, None
    if not tables["files"]["subject_id"].is_in(index.table["subject_id"].implode()).all():
        return None  # An erased subject's events must leave the files.
    subject_ids = index.find_changed_subjects(tables["files"])
    event_limit = _REBUILD_FRACTION * reader.count_events() - record.updated_event_count
    if (selection := index.select_subjects(subject_ids)).event_count > event_limit:
        return None
    if source.rules_path and not source.policy.isolates_subjects:
        rules, survey = complete_rules(reader.copy(selection), minimum_repeat_count=1)
        # The times of some subjects are too little evidence for those of all.
        proposals = [
            replace(item, time_codes=()) for item in rules.proposed[len(reader.stored_rules.proposed) :]
        ]
        if not _spares_cached_events(proposals, record):
            return None
        add_proposals(source.rules_path, proposals)
        reader.replace_rules(source.read_rules())
    if not _extends_rules(reader.rules, record):
        return None
    labels, cached = (
        LabelIndex.read_files(reader, source.task_types, tables),
        previous.cache.read_dataset(maps_rows=True),
    )
    relabelled_ids = (
        labels.find_changed_subjects(tables, cached.training.labels).append(subject_ids).unique().sort()
    )
    reader = reader.copy(index.select_subjects(relabelled_ids))
    rows, is_relabelled = (
        labels.read_rows(reader, relabelled_ids),
        pl.col("subject_id").is_in(relabelled_ids.implode()),
    )
    row_hashes = rows.rows.hash_subjects()
    retimed_ids = find_changed_subjects(tables["rows"].filter(is_relabelled), row_hashes, "row_hash")
    if not retimed_ids.is_in(subject_ids.implode()).all():
        subject_ids = pl.concat([subject_ids, retimed_ids]).unique()
        if (selection := index.select_subjects(subject_ids)).event_count > event_limit:
            return None
    reader, row_hashes = reader.copy(selection), pl.concat([tables["rows"].remove(is_relabelled), row_hashes])
    assert previous.cache.header.event_files and isinstance(cached.training.features, EventFeatures)
    with EventFiles.open_persistent(cache_directory, previous.cache.header.event_files) as files:
        event_pass = EventPass(reader, rows.rows, source.features, files)
        is_changed = pl.col("subject_id").is_in(subject_ids.implode())
        outdated_ids = pl.concat([subject_ids, tables["timelines"].filter(is_changed)["timeline_id"]])
        event_pass.builder.keep_subjects(cached.training.features.table.arrays, outdated_ids.to_numpy())
        event_pass.profiler.restore_tables(tables, subject_ids, relabelled_ids)
        event_pass.timeline_rows.append(tables["timelines"].remove(is_changed))
        event_pass.other_subject_ids = row_hashes["subject_id"]
        reader.warnings += record.rule_warnings
        add_cached_rows = functools.partial(replace_subjects, cached, relabelled_ids.to_numpy())
        dataset = assemble_site_dataset(reader, rows, event_pass, survey, add_cached_rows)
        record = _create_record(
            reader, record.updated_event_count + selection.event_count, record.rule_warnings
        )
        tables = _collect_tables(index, row_hashes, event_pass) | labels.get_tables(reader)
        _store_load(source, reader, dataset, files, record, tables, cache_directory)
    return dataset


def _extends_rules(rules: DataRules, record: _Record) -> bool:
    """Decide whether `rules` read every cached event as those of `record` did."""
    new_proposals = [item for item in rules.proposed if item not in record.rules.proposed]
    return (
        rules.stated == record.rules.stated
        and all(item in rules.proposed for item in record.rules.proposed)
        and _spares_cached_events(new_proposals, record)
    )


def _spares_cached_events(proposals: Sequence[Proposal], record: _Record) -> bool:
    """Decide whether each proposal applies only to a later batch, or only to codes that are new."""
    for item in proposals:
        if item.label_codes or item.time_zones:
            return False
        if item.batch > record.last_batch:
            continue
        if (
            replace(item, static_codes=(), timed_codes=()) != Proposal(batch=item.batch)
            or not record.rules.proposed
        ):
            return False
        if item.timed_codes:
            static_codes = {
                normalize_spelling(code) for old in record.rules.proposed for code in old.static_codes
            }
            if not static_codes.isdisjoint(map(normalize_spelling, item.timed_codes)):
                return False
    return True


def _compute_reading_key(reader: MedsReader) -> Digest:
    """Hash what else than the rules and the schema decides a reading, and what defines the stored tables."""
    directory, policy = reader.directory, reader.policy
    tasks = layout.list_excluded_tasks(directory, policy)
    tasks += layout.list_tasks(directory, policy) if policy.isolates_subjects else []
    parts = [RELEASE, _TABLES_VERSION, pl.__version__, reader.mapping.list_records(), reader.modifier_columns]
    return hash_bytes(encode([*parts, list(map(ascii, tasks))]))


def _create_record(reader: MedsReader, updated_event_count: int, rule_warnings: Sequence[str]) -> _Record:
    return _Record(
        reading_key=_compute_reading_key(reader),
        rules=reader.rules,
        last_batch=max(list_batch_numbers(reader.directory), default=0),
        updated_event_count=updated_event_count,
        rule_warnings=tuple(rule_warnings),
    )


def _collect_tables(
    index: FileIndex, row_hashes: pl.DataFrame, event_pass: EventPass
) -> dict[str, pl.DataFrame]:
    tables = {"files": index.table, "rows": row_hashes, "timelines": pl.concat(event_pass.timeline_rows)}
    return tables | event_pass.profiler.get_tables()


def _store_load(
    source: SiteSource,
    reader: MedsReader,
    dataset: SiteDataset,
    files: EventFiles,
    record: _Record,
    tables: Mapping[str, pl.DataFrame],
    cache_directory: Path,
) -> None:
    if layout.compute_fingerprint(source.directory, source.policy) != source.fingerprint:
        return  # The index and the events may be those of two states of a file.
    attachments = {
        name: table.write_ipc(None, compression="lz4").getvalue() for name, table in tables.items()
    }
    write_cache(
        cache_directory,
        source.compute_key(reader.stored_rules),
        dataset,
        schema_key=source.schema_key,
        event_files=files.create_record(),
        attachments=attachments | {_RECORD_NAME: encode(record)},
    )


def _read_previous_load(
    source: SiteSource, reader: MedsReader, cache_directory: Path
) -> _PreviousLoad | None:
    cache = open_cache(cache_directory)
    if not (
        cache
        and cache.header.event_files
        and cache.header.schema_key == source.schema_key
        and cache.is_valid()
    ):
        return None
    attachments = cache.read_attachments()
    record = decode(attachments.pop(_RECORD_NAME), _Record)
    if record.reading_key != _compute_reading_key(reader):
        return None
    return _PreviousLoad(
        cache, record, {name: pl.read_ipc(io.BytesIO(item)) for name, item in attachments.items()}
    )
