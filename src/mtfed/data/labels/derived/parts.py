"""Reading the events for a derivation, in parts that have all rows of their subjects."""

import functools
from collections.abc import Iterator, Sequence
from datetime import UTC, datetime
from pathlib import Path
from typing import NamedTuple

import polars as pl
from msgspec.structs import replace

from mtfed.data.labels.derived.kinds import KindedEvents, index_kinds
from mtfed.data.labels.derived.predicates import CodeFilter
from mtfed.data.meds import directory as layout
from mtfed.data.meds.events import TimeZoneCheck, group_subjects, iterate_file_events
from mtfed.data.meds.parquet import ParquetReader
from mtfed.data.meds.partitions import DELTA_LOG_DIRECTORY
from mtfed.data.meds.reader import MedsReader
from mtfed.data.read_policy import ReadPolicy
from mtfed.data.rules.calendar import is_maximum_date
from mtfed.data.rules.normalization import ReadRules, annotate_events, remove_excluded_rows
from mtfed.data.rules.records import DataRules, StatedRules
from mtfed.data.rules.selection import add_site_rules, read_directory_rules
from mtfed.data.sources.standard.codes import DEATH, UNDATED_DEATH
from mtfed.data.store.facts import ENCOUNTER_ID, MONTH, YEAR
from mtfed.data.store.shards import ShardSet
from mtfed.data.store.updates import Update
from mtfed.data.store.versions import VERSIONS_COLUMN
from mtfed.protocol.base import Digest, encode, hash_bytes

_READING_VERSION = 2
"""Increase it when the same definition, events and rules give other labels."""
_KEY_LENGTH = 16
_PARTS_PER_FILE = 32
"""A site opens every label file at each load."""


def _read_rules(directory: Path, site_rules: StatedRules | None) -> DataRules:
    return add_site_rules(
        read_directory_rules(directory), DataRules(stated=site_rules) if site_rules else None
    )


def compute_reading_key(directory: Path, site_rules: StatedRules | None) -> Digest:
    """Hash what decides the reading of unchanged events. An import's proposals apply to its own rows."""
    rules = _read_rules(directory, site_rules)
    proposals = [replace(item, label_codes={}) for item in rules.proposed if not item.batch]
    zones = sorted({name for item in rules.proposed for name in item.time_zones})
    paths = (directory / name for name in (layout.MAPPING_FILE, layout.METADATA_FILE))
    contents = [path.read_bytes() for path in paths if path.exists()]
    return hash_bytes(encode([_READING_VERSION, rules.stated, proposals, zones, contents]))


class Part(NamedTuple):
    paths: list[Path]
    subject_ids: pl.Series | None
    """None for the only part."""
    file_index: int


def list_parts(update: Update) -> dict[str, Part]:
    """Return the parts by their files' fingerprint. Each file is one, unless some files share a subject."""
    paths = layout.list_event_files(update.directory)
    parts = [Part(paths, None, 0)]
    if len(paths) > 1 and all(path.name != DELTA_LOG_DIRECTORY for path in paths):
        shards = ShardSet(update, layout.EVENTS_DIRECTORY, is_read_only=True)
        shards.write_index()
        if shards.index["subject_id"].is_unique().all():
            tables = shards.index.partition_by("name", as_dict=True)
            names = sorted((name for (name,) in tables), key=lambda name: (len(name), name))
            parts = [
                Part([update.directory / name], tables[name,]["subject_id"], index // _PARTS_PER_FILE)
                for index, name in enumerate(names)
            ]
    return {
        layout.compute_files_fingerprint(update.directory, part.paths)[:_KEY_LENGTH]: part for part in parts
    }


def _mark_undated_deaths(events: pl.DataFrame) -> pl.DataFrame:
    """A death with only a month or a year may be within a stay that ended long before that period's end."""
    if "time_kind" not in events:
        return events
    deaths = events.filter(pl.col("time_kind").is_in([MONTH, YEAR]), code=DEATH)
    return pl.concat([events, deaths.with_columns(code=pl.lit(UNDATED_DEATH))]) if deaths.height else events


class PartReader:
    def __init__(self, update: Update, site_rules: StatedRules | None, *, isolates_subjects: bool) -> None:
        policy = ReadPolicy(isolates_subjects=isolates_subjects)
        self._reader = MedsReader(update.directory, policy, _read_rules(update.directory, site_rules))
        self._temporary_directory, self._zone_check = update.scratch_directory, TimeZoneCheck()
        self.mapping = self._reader.mapping

    @functools.cached_property
    def zone(self) -> str | None:
        """The zone of the labels' times, which must have one if the events' times do."""
        return "UTC" if any(file.get_zone("time") for file in self._reader.event_files) else None

    @functools.cached_property
    def _rules(self) -> ReadRules:
        """A code that is no feature because it holds a task's labels is still an event."""
        rules, is_isolated = self._reader.rules, self._reader.policy.isolates_subjects
        proposals = tuple(replace(item, label_codes={}) for item in rules.proposed)
        rules = replace(rules, stated=replace(rules.stated, label_codes={}), proposed=proposals)
        return ReadRules(rules, self.mapping, None, trusts_exact_times=not is_isolated)

    def find_last_time(self, paths: Sequence[Path], future_time: datetime) -> datetime | None:
        """Where subjects are isolated, no event may decide it, so it is the files' modification time."""
        if self._reader.policy.isolates_subjects:
            seconds = max(path.stat().st_mtime for path in paths if path.exists())
            return datetime.fromtimestamp(seconds, UTC).replace(tzinfo=None)
        last_times = (
            events.filter(pl.col("time") <= future_time)["time"].max()
            for file in map(ParquetReader, paths)
            for events in map(self._select_recorded_events, self._iterate_batches(file))
        )
        return max((time for time in last_times if isinstance(time, datetime)), default=None)

    def iterate_events(self, paths: Sequence[Path], codes: CodeFilter) -> Iterator[KindedEvents]:
        """Yield sorted frames of the current results, each at the time at which it took place.

        `has_encounter_ids` marks the subjects of OMOP and FHIR exports, which store each encounter once.
        """
        files = list(map(ParquetReader, paths))
        identified_ids = [
            batch.drop_nulls()["subject_id"].unique()
            for file in files
            if file.column_types.keys() >= {ENCOUNTER_ID, "time_kind"}
            for batch in file.iterate_batches(["subject_id", ENCOUNTER_ID])
        ]
        is_identified = (
            pl.col("subject_id").is_in(pl.concat(identified_ids).implode()) if identified_ids else False
        )
        batches = (
            codes.filter_events(batch).drop("known_time", VERSIONS_COLUMN, strict=False)
            for file in files
            for batch in self._iterate_batches(file)
        )
        for events in filter(len, group_subjects(files, batches, self._temporary_directory)):
            events = annotate_events(_mark_undated_deaths(events), self._rules).filter(
                pl.col("defect").is_null()
            )
            keys = self._rules.codes.table.select("modifier", "suffix")[events["key_index"]]
            yield index_kinds(
                events.select(
                    "subject_id",
                    "time",
                    "code",
                    "numeric_value",
                    "unit",
                    *keys,
                    has_encounter_ids=is_identified,
                )
                .with_columns(pl.when(pl.col("code") != UNDATED_DEATH).then("time"))
                .remove(is_maximum_date(pl.col("time")))
                .sort("subject_id", "time")
            )

    def _iterate_batches(self, file: ParquetReader) -> Iterator[pl.DataFrame]:
        reader = self._reader
        return iterate_file_events(
            file, self._zone_check, reader.modifier_columns, reader.rules.stated.ignored_columns
        )

    def _select_recorded_events(self, events: pl.DataFrame) -> pl.DataFrame:
        """Remove what may follow the hospital's last record: planned events, and deaths from a registry."""
        events = events.select("time", "code", pl.col("^status$")).remove(code=DEATH)
        return remove_excluded_rows(events, self._reader.rules) if "status" in events else events
