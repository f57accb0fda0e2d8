"""Reading one patient's events from memory, by the rules that read a directory."""

import functools
import re
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import UTC, datetime

import numpy as np
import polars as pl
from msgspec.structs import replace

from mtfed.data.features.event_files import EventFiles
from mtfed.data.features.event_table import EventFeatures
from mtfed.data.features.extraction import EventTableBuilder
from mtfed.data.features.sparse_rows import SparseRows
from mtfed.data.inspection.findings import format_codes
from mtfed.data.inspection.readings import describe_pooled_modifiers
from mtfed.data.inspection.values import describe_unit_conflict
from mtfed.data.labels.rows import Timelines
from mtfed.data.meds.events import TimeZoneCheck, iterate_file_events
from mtfed.data.meds.frames import FrameReader
from mtfed.data.meds.identifiers import map_identifier
from mtfed.data.meds.reader import add_zone_facts
from mtfed.data.rules import calendar
from mtfed.data.rules.arrays import Strings, create_series
from mtfed.data.rules.code_readings import CodeResolver
from mtfed.data.rules.codes import CodeMatcher
from mtfed.data.rules.event_times import NO_TIME, PLACEHOLDER
from mtfed.data.rules.mapping import CodeMapping
from mtfed.data.rules.normalization import STORED_SCHEMA, ReadRules, annotate_events, normalize_modifier
from mtfed.data.rules.records import DataRules, Proposal
from mtfed.data.rules.zones import HospitalZones
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataError, DataMismatchError

MAXIMUM_EVENT_COUNT = 1_000_000
MODIFIER_COLUMN = "modifier"
_NUMBER_PATTERN = re.compile(r"[<>≤≥=\s-]*\.?[0-9]")
_TEXT_COLUMNS = ("code", "text_value", "unit", "status", "modifier")
_READING_SIZE, _MAXIMUM_RETAINED_SIZE = 1000, 10**7
"""In bytes. The limit is 10,000 short texts."""
_DEFECT_TEXTS = {PLACEHOLDER: "a placeholder date", NO_TIME: "no time"}


@dataclass(frozen=True)
class StoredPatient:
    original_id: str
    events: pl.DataFrame
    """`time`, `code`, `numeric_value`, and any other columns of `STORED_SCHEMA`."""
    prediction_time: datetime
    zone: str | None = None
    """That of the source's times."""
    has_offsets: bool = False
    proposed_zones: tuple[str, ...] = ()
    """Those that the patient's offsets add to the rules."""
    warnings: Sequence[str] = ()
    has_local_times: bool = False
    """Whether the times were written without offsets, and so are not in UTC like the site's stored ones."""


@dataclass(frozen=True)
class Patient:
    row: pl.DataFrame
    """`subject_id`, `original_subject_id` and `prediction_time`."""
    features: SparseRows
    events: pl.DataFrame
    """A result of `annotate_events`."""
    warnings: list[str]

    def list_unknown_codes(self) -> list[str]:
        """Return the codes, after any mapping, that the schema lacks."""
        if not (code_indexes := self.events["code_index"]).has_nulls():
            return []
        return sorted(set(self.events["code"][code_indexes.is_null().arg_true()]))


class PatientReader:
    """Keep it between patients, in one thread at a time."""

    def __init__(
        self,
        features: Sequence[FeatureSpec],
        rules: DataRules,
        mapping: CodeMapping,
        modifier_columns: Sequence[str] = (),
    ) -> None:
        self._features, self._rules, self._mapping = features, rules, mapping
        self._modifier_columns = modifier_columns
        self._verified_indexes = set(
            map(CodeMatcher(features).find_index, mapping.list_verified_codes(has_times=False))
        )
        self._batch = max((item.batch for item in rules.proposed), default=0)
        """Rows without their own are read like the newest import, or else like another tool's."""
        with EventFiles.create_temporary() as files:
            self._builder = EventTableBuilder(features, files)
        self._compile_rules = functools.lru_cache(8)(self._create_read_rules)
        self._schema_codes, self._retained_texts = {spec.code for spec in features}, set[str]()
        self._retained_size = 0
        self._describe_units = functools.lru_cache(2**16)(self._find_unit_conflict)

    def convert_events(self, events: pl.DataFrame, prediction_time: datetime) -> StoredPatient:
        """`events` have the columns of a MEDS event file. Their `subject_id` is optional, and may be text."""
        original_id = _identify_subject(events)
        if not isinstance(prediction_time, datetime):
            raise DataError(f"prediction_time is {prediction_time!r}, but must be a datetime")
        file, zone_check = FrameReader(_set_subject(events, 0)), TimeZoneCheck()
        ignored_columns = self._rules.stated.ignored_columns
        frames = list(iterate_file_events(file, zone_check, self._modifier_columns, ignored_columns))
        stored = frames[0] if frames else STORED_SCHEMA.to_frame()
        has_offsets = "utc_offset_seconds" in stored and stored["utc_offset_seconds"].count() > 0
        patient = StoredPatient(original_id, stored, prediction_time, file.get_zone("time"), has_offsets)
        if has_offsets and not zone_check.has_zone and prediction_time.tzinfo is None:
            raise DataError(
                "the events' times are in UTC, but prediction_time has no time zone; give it one, as "
                "datetime.now(UTC) has"
            )
        if zone_check.has_zone or not (patient.has_offsets or self._rules.stated.times_in_utc):
            zone_check.observe_column("prediction_time", has_zone=prediction_time.tzinfo is not None)
        return patient

    def read_patient(self, patient: StoredPatient) -> Patient:
        try:
            return self._read_events(patient)
        finally:
            self._limit_retained_texts(patient.events)

    def list_read_codes(self, events: pl.DataFrame) -> set[str]:
        """Return the local codes under which a number in one of `events`, with their `unit`, is a feature."""
        modifier = pl.col("modifier") if "modifier" in events else pl.lit(None, pl.String)
        keys = events.select("code", "unit", modifier=normalize_modifier(modifier)).unique().rows()
        return {
            code
            for code, unit, modifier_name in keys
            if self._resolver.resolve_code(code, unit, modifier_name, None)[1] is not None
        }

    @functools.cached_property
    def _resolver(self) -> CodeResolver:
        return CodeResolver(self._rules, self._mapping, self._features, lambda _: False, {})

    def _limit_retained_texts(self, events: pl.DataFrame) -> None:
        """The compiled rules keep a reading of each distinct text, so they are discarded after many."""
        columns = (events[name].unique().to_list() for name in _TEXT_COLUMNS if name in events)
        texts = set().union(*columns) - self._schema_codes - self._retained_texts - {None}
        self._retained_texts |= texts
        self._retained_size += sum(map(len, texts)) + _READING_SIZE * len(texts)
        if self._retained_size > _MAXIMUM_RETAINED_SIZE:
            self._compile_rules.cache_clear()
            self._retained_texts, self._retained_size = set(), 0

    def _read_events(self, patient: StoredPatient) -> Patient:
        original_id, prediction_time = patient.original_id.strip(), patient.prediction_time
        try:
            subject_id = map_identifier(original_id)
            if prediction_time.tzinfo is not None:
                prediction_time = prediction_time.astimezone(UTC).replace(tzinfo=None)
        except ValueError as error:
            raise DataError(f"subject_id {original_id!r} {error}") from error
        except OverflowError as error:
            raise DataError(f"prediction_time is {prediction_time}, which is out of range") from error
        stored, rules = (
            _set_subject(patient.events, subject_id),
            self._compile_rules(
                patient.zone, patient.has_offsets, patient.proposed_zones, patient.has_local_times
            ),
        )
        subject_ids, times = np.array([subject_id]), np.array([prediction_time], "M8[us]")
        if calendar.is_maximum_date(times)[0]:
            raise DataError(f"prediction_time is {prediction_time}, which is a placeholder for no time")
        row = pl.DataFrame(
            [
                pl.Series("subject_id", subject_ids),
                pl.Series("original_subject_id", [original_id]),
                create_series("prediction_time", times),
            ]
        )
        if self._batch and "batch" not in stored:
            stored = stored.with_columns(pl.Series("batch", np.full(stored.height, self._batch, np.int32)))
        events = versions = annotate_events(stored, rules, row, keeps_versions=True)
        has_code = ~np.isnan(versions["code_index"].to_numpy())
        is_feature = has_code & Strings.from_frame(versions, "defect").map_values(
            lambda defect: defect is None
        )
        selected = versions[np.flatnonzero(is_feature)] if not is_feature.all() else versions
        if versions["superseded_time"].count():
            events, timelines = (
                versions.filter(pl.col("superseded_time").is_null()),
                Timelines(row, HospitalZones(), ~subject_id),
            )
            selected = timelines.assign_events(selected)
            subject_ids = np.array(timelines.list_moved_rows()["timeline_id"].to_list() or [subject_id])
        warnings = [*self._check_modifiers(events), *patient.warnings]
        self._check_units(selected)
        with EventFiles.create_temporary() as files:
            builder = self._builder.create_sibling(files)
            builder.add_events(selected)
            features = EventFeatures(builder.build_table(), subject_ids, times).gather_rows(slice(None))
        is_ignored = has_code & ~is_feature
        warnings += _describe_ignored_events(versions.filter(is_ignored)) if is_ignored.any() else []
        return Patient(row, features, events, warnings + self._describe_unparsed_numbers(stored, selected))

    def _describe_unparsed_numbers(self, stored: pl.DataFrame, events: pl.DataFrame) -> list[str]:
        """Only an import turns a text such as `<0.5` into a number."""
        is_number = Strings.from_frame(stored, "text_value").map_values(
            lambda text: text is not None and _NUMBER_PATTERN.match(text) is not None
        )
        if not is_number.any() or not stored["numeric_value"].filter(is_number).has_nulls():
            return []
        specs = (
            self._features[index]
            for index in events.filter(pl.col("numeric_value").is_null())["code_index"].unique()
        )
        if not (codes := sorted(spec.code for spec in specs if spec.mean is not None)):
            return []
        return [
            f"events of {format_codes(codes)} have no value; a number in text_value needs numeric_value too"
        ]

    def _create_read_rules(
        self, zone: str | None, has_offsets: bool, proposed_zones: tuple[str, ...], has_local_times: bool
    ) -> ReadRules:
        rules = self._rules.add_proposal(Proposal(time_zones=proposed_zones))
        if has_local_times:
            rules = replace(rules, stated=replace(rules.stated, times_in_utc=False))
        rules = add_zone_facts(rules, [zone] if zone else [], has_offsets=has_offsets)
        return ReadRules(rules, self._mapping, self._features)

    def _check_modifiers(self, events: pl.DataFrame) -> list[str]:
        """Return the warnings. The model's other patients count as results without a modifier."""
        if not events["ignored_modifier"].count():
            return []
        has_value = pl.any_horizontal(pl.col("numeric_value", "rejected_value").is_not_null())
        keys = events.filter(has_value, pl.col("defect").is_null()).select(
            "code_index", "local_code", "ignored_modifier"
        )
        codes: dict[int, tuple[str, set[str]]] = {}
        for index, code, modifier in sorted(keys.drop_nulls().unique().rows()):
            if self._features[index].mean is not None:
                codes.setdefault(index, (code, set()))[1].add(modifier)
        findings = [
            finding
            for code, modifiers in codes.values()
            if (finding := describe_pooled_modifiers(code, sorted(modifiers), self._modifier_columns))
        ]
        if messages := [finding.message for finding in findings if finding.reason]:
            raise DataMismatchError(
                "unmapped_codes", f"the events do not fit the schema: {'. '.join(messages)}"
            )
        return [finding.message for finding in findings]

    def _check_units(self, events: pl.DataFrame) -> None:
        if not events["unit"].count():
            return
        units, has_value = Strings.from_frame(events, "unit"), ~np.isnan(events["numeric_value"].to_numpy())
        keys = np.unique(
            events["code_index"].to_numpy()[has_value].astype(np.intp) * len(units.values)
            + units.indexes[has_value]
        )
        spellings: dict[int, tuple[str, ...]] = {}
        for code_index, unit_index in zip(
            *(part.tolist() for part in np.divmod(keys, len(units.values))), strict=True
        ):
            if unit := units.values[unit_index]:
                spellings[code_index] = (*spellings.get(code_index, ()), unit)
        if messages := list(filter(None, map(self._describe_units, spellings, spellings.values()))):
            raise DataMismatchError("wrong_unit", f"the events do not fit the schema: {'. '.join(messages)}")

    def _find_unit_conflict(self, code_index: int, units: tuple[str, ...]) -> str | None:
        is_verified = code_index in self._verified_indexes
        return describe_unit_conflict(self._features[code_index], sorted(units), is_verified=is_verified)


def _identify_subject(events: pl.DataFrame) -> str:
    if not isinstance(events, pl.DataFrame):
        raise DataError(f"events is a {type(events).__name__}, but must be a Polars DataFrame")
    if events.height > MAXIMUM_EVENT_COUNT:
        raise DataError(f"events has {events.height:,} rows; the limit is {MAXIMUM_EVENT_COUNT:,}")
    if "subject_id" not in events or not events.height:
        return "0"
    if (count := events["subject_id"].n_unique()) > 1:
        raise DataError(f"events has {count:,} values of subject_id, but must be one patient's; use predict")
    return str(events["subject_id"][0] or 0)


def _set_subject(events: pl.DataFrame, subject_id: int) -> pl.DataFrame:
    columns = [column for column in events.get_columns() if column.name != "subject_id"]
    return pl.DataFrame([pl.Series("subject_id", np.full(events.height, subject_id)), *columns])


def _describe_ignored_events(events: pl.DataFrame) -> list[str]:
    return [
        f"events of {format_codes(sorted(codes))} are ignored, because they have {text}"
        for defect, text in _DEFECT_TEXTS.items()
        if (codes := events.filter(defect=defect)["code"].unique().to_list())
    ]
