"""Reading the events for a derivation, in parts that have all rows of their subjects."""

import functools
from collections.abc import Iterable, Iterator, Sequence
from datetime import UTC, datetime
from pathlib import Path
from typing import NamedTuple

import polars as pl
from msgspec.structs import replace

from mtfed.data.labels.derived.kinds import KindedEvents, index_kinds
from mtfed.data.labels.derived.predicates import CodeFilter
from mtfed.data.labels.derived.records import read_derivation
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
from mtfed.data.scaling import FILLER_NUMBERS
from mtfed.data.sources.standard.codes import DEATH, UNDATED_DEATH, UNDATED_DISCHARGE
from mtfed.data.store.facts import ENCOUNTER_ID, MONTH, RECORD_ID, YEAR
from mtfed.data.store.shards import ShardSet
from mtfed.data.store.updates import Update
from mtfed.data.store.versions import VERSIONS_COLUMN
from mtfed.protocol.base import Digest, encode, hash_bytes

_READING_VERSION = 2
"""Increase it when the same definition, events and rules give other labels."""
_ORDER_KEY_PATTERN = r"^(?:drug|MedicationRequest|MedicationStatement)/"
"""The identifier of an OMOP or FHIR medication, whose start may be planned for a time after the export."""
_KEY_LENGTH = 16
_PARTS_PER_FILE = 32
"""A site opens every label file at each load."""


def _read_rules(directory: Path, site_rules: StatedRules | None) -> DataRules:
    return add_site_rules(
        read_directory_rules(directory), DataRules(stated=site_rules) if site_rules else None
    )


def compute_reading_key(directory: Path, site_rules: StatedRules | None) -> Digest:
    return hash_bytes(
        encode([_READING_VERSION, *_list_reading_inputs(directory, _read_rules(directory, site_rules))])
    )


def _list_reading_inputs(directory: Path, rules: DataRules) -> list[object]:
    """List what decides the reading of unchanged events. An import's proposals apply to its own rows."""
    proposals = [replace(item, label_codes={}) for item in rules.proposed if not item.batch]
    zones = sorted({name for item in rules.proposed for name in item.time_zones})
    paths = (directory / name for name in (layout.MAPPING_FILE, layout.METADATA_FILE))
    contents = [path.read_bytes() for path in paths if path.exists()]
    return [rules.stated, proposals, zones, contents]


def find_outdated_labels(directory: Path, tasks: Iterable[str]) -> dict[str, str]:
    """Return, by task, why its derived labels do not follow the directory's current rules and mapping."""
    reason = (
        f"its labels were derived with other rules or another mapping; run `mtfed data label {directory}`"
    )
    return {
        task: reason
        for task in tasks
        if (record := read_derivation(directory, task))
        and record.reading_key not in _iterate_valid_keys(directory, record.site_rules or None)
    }


def _iterate_valid_keys(directory: Path, site_rules: StatedRules | None) -> Iterator[Digest]:
    """Yield the current key, and those before each proposal that reading the directory has added."""
    rules = _read_rules(directory, site_rules)
    indexes = [index for index, item in enumerate(rules.proposed) if not item.batch]
    for count in (len(rules.proposed), *indexes):
        proposed = tuple(item for index, item in enumerate(rules.proposed) if item.batch or index < count)
        inputs = _list_reading_inputs(directory, replace(rules, proposed=proposed))
        # The key of release 0.5.0 has no version.
        yield from (hash_bytes(encode([*version, *inputs])) for version in ([_READING_VERSION], []))


class Part(NamedTuple):
    paths: list[Path]
    subject_ids: pl.Series | None
    """None for the only part."""
    file_index: int


class LastTimes(NamedTuple):
    """The fields of `PartRecord` with these names."""

    last_time: datetime | None = None
    held_out_last_time: datetime | None = None


def compute_events_fingerprint(directory: Path, paths: list[Path], held_out_ids: pl.Series) -> Digest:
    """`held_out_ids` are the isolated subjects among those of the event files at `paths`, sorted."""
    fingerprint = layout.compute_files_fingerprint(directory, paths)
    return hash_bytes(encode([fingerprint, held_out_ids.to_list()])) if len(held_out_ids) else fingerprint


def list_parts(update: Update, held_out_ids: pl.Series) -> dict[str, Part]:
    """Return the parts by their fingerprint. Each file is one, unless some files share a subject."""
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

    def compute_key(part: Part) -> str:
        ids = held_out_ids
        if part.subject_ids is not None and len(ids):
            ids = part.subject_ids.filter(part.subject_ids.is_in(ids.implode())).sort()
        return compute_events_fingerprint(update.directory, part.paths, ids)[:_KEY_LENGTH]

    return {compute_key(part): part for part in parts}


def _mark_undated_deaths(events: pl.DataFrame) -> pl.DataFrame:
    """A death with only a month or a year may be within a stay that ended long before that period's end."""
    if "time_kind" not in events:
        return events
    deaths = events.filter(pl.col("time_kind").is_in([MONTH, YEAR]), code=DEATH)
    return pl.concat([events, deaths.with_columns(code=pl.lit(UNDATED_DEATH))]) if deaths.height else events


def _remove_fillers(events: pl.DataFrame) -> pl.DataFrame:
    """Without a schema, only a filler is known to be no value. Beside a text such as `<3`, it is a bound."""
    is_filler = pl.col("numeric_value").is_in(pl.Series(FILLER_NUMBERS, dtype=pl.Float32).implode())
    if "text_value" in events:
        is_filler &= ~pl.col("text_value").str.contains("[<>≤≥]").fill_null(False)
    return events.with_columns(pl.when(~is_filler).then("numeric_value"))


class PartReader:
    def __init__(self, update: Update, site_rules: StatedRules | None, policy: ReadPolicy) -> None:
        self._reader = MedsReader(update.directory, policy, _read_rules(update.directory, site_rules))
        self._temporary_directory, self._zone_check = update.scratch_directory, TimeZoneCheck()
        self.mapping, self.held_out_ids = self._reader.mapping, self._reader.isolated_ids
        self._is_held_out = pl.col("subject_id").is_in(self.held_out_ids.implode())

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

    def find_last_times(self, paths: Sequence[Path], future_time: datetime) -> LastTimes:
        """Where subjects are isolated, no event may decide it, so it is the files' modification time."""
        if self._reader.policy.isolates_subjects:
            seconds = max(path.stat().st_mtime for path in paths if path.exists())
            return LastTimes(datetime.fromtimestamp(seconds, UTC).replace(tzinfo=None))
        time = pl.col("time")
        rows = [
            events.filter(time <= future_time)
            .select(last=time.filter(~self._is_held_out).max(), held_out=time.filter(self._is_held_out).max())
            .row(0)
            for file in map(ParquetReader, paths)
            for events in self._iterate_recorded_events(file)
        ]
        return LastTimes(*(max(filter(None, times), default=None) for times in zip(*rows, strict=True)))

    def iterate_events(self, paths: Sequence[Path], codes: CodeFilter) -> Iterator[tuple[bool, KindedEvents]]:
        """Yield sorted frames of the current results, each at the time at which it took place.

        A frame's flag is true if all of its subjects are in `held_out_ids`, and false if none is.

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
        frames = group_subjects(files, batches, self._temporary_directory)
        for is_held_out, events in (item for frame in frames for item in self._split_events(frame)):
            events = annotate_events(_mark_undated_deaths(_remove_fillers(events)), self._rules).filter(
                pl.col("defect").is_null()
            )
            keys = self._rules.codes.table.select("modifier", "suffix")[events["key_index"]]
            kinded_events = index_kinds(
                events.select(
                    "subject_id",
                    "time",
                    "code",
                    "numeric_value",
                    "unit",
                    *keys,
                    has_encounter_ids=is_identified,
                )
                .with_columns(pl.when(~pl.col("code").is_in([UNDATED_DEATH, UNDATED_DISCHARGE])).then("time"))
                .remove(is_maximum_date(pl.col("time")))
                .sort("subject_id", "time")
            )
            yield is_held_out, kinded_events

    def _split_events(self, events: pl.DataFrame) -> list[tuple[bool, pl.DataFrame]]:
        parts = [(False, events)]
        if len(self.held_out_ids):
            parts = [(False, events.remove(self._is_held_out)), (True, events.filter(self._is_held_out))]
        return [(is_held_out, part) for is_held_out, part in parts if part.height]

    def _iterate_batches(self, file: ParquetReader, *text_columns: str) -> Iterator[pl.DataFrame]:
        modifier_columns, stated = self._reader.modifier_columns, self._reader.rules.stated
        return iterate_file_events(
            file, self._zone_check, modifier_columns, stated.ignored_columns, text_columns
        )

    def _iterate_recorded_events(self, file: ParquetReader) -> Iterator[pl.DataFrame]:
        """Omit what may follow the hospital's last record: planned events, and deaths from a registry."""
        names = (RECORD_ID, "result_id") if "time_kind" in file.column_types else ()
        for batch in self._iterate_batches(file, *names):
            keys = (pl.col(name).cast(pl.String) for name in names if name in batch)
            is_order = pl.any_horizontal(False, *(key.str.contains(_ORDER_KEY_PATTERN) for key in keys))
            events = batch.remove(is_order).select("subject_id", "time", "code", pl.col("^status$"))
            events = events.remove(code=DEATH)
            yield remove_excluded_rows(events, self._reader.rules) if "status" in events else events
