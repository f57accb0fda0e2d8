"""The tables of events of a FHIR bulk export, one for each file. A resource's `id` is its events' key."""

import functools
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

import polars as pl

from mtfed.data.meds.directory import EVENTS_DIRECTORY, list_parquet_files
from mtfed.data.meds.identifiers import read_original_identifiers
from mtfed.data.meds.parquet import ParquetReader
from mtfed.data.sources.fhir import events, resources
from mtfed.data.sources.fhir.codings import find_linked_id, get_target_id
from mtfed.data.sources.fhir.encounters import Parent, describe_encounter, describe_parent
from mtfed.data.sources.fhir.files import (
    Medications,
    ResourceFile,
    decode_resource,
    list_modifiers,
    list_resource_files,
)
from mtfed.data.sources.files import SourceContext
from mtfed.data.sources.standard import codes
from mtfed.data.sources.standard.encounters import ENCOUNTER_SCHEMA, list_encounter_events
from mtfed.data.sources.standard.report import ReadReport
from mtfed.data.sources.standard.table import EMPTY_RECORD_CODE, RECORD_NUMBER, REPORT_CODE, StandardTable
from mtfed.data.sources.time_columns import TimeParser
from mtfed.data.store.batch_writer import BatchWriter
from mtfed.data.store.facts import ENCOUNTER_ID, LINKED_IDS, RECORD_ID, RECORD_VERSION
from mtfed.data.store.statuses import list_unknown_statuses
from mtfed.protocol.errors import DataError

_FRAME_ROW_COUNT = 100_000
_VERSION_SCHEMA = {
    LINKED_IDS: pl.String,
    RECORD_NUMBER: pl.Int64,
    "last_updated": pl.String,
    "version_id": pl.String,
}
_EVENT_SCHEMA = pl.Schema(
    {
        **_VERSION_SCHEMA,
        "line": pl.Int64,
        **dict.fromkeys(("subject_id", ENCOUNTER_ID, "key", *events.Event._fields), pl.String),
    }
)
_Version = tuple[int, str, str, int]
"""The columns of `_VERSION_SCHEMA` after the first, and `line`."""
_Readers = dict[str, tuple[type[Any], Callable[[Any], Iterable[events.Event]]]]


def iterate_fhir_tables(
    directory: Path, context: SourceContext, writer: BatchWriter, warnings: list[str]
) -> Iterator[StandardTable]:
    """Each table must be read before the next is requested."""
    paths, other_paths = list_resource_files(directory)
    if not paths:
        raise DataError(f"{directory} has no file of FHIR resources, which is named *.ndjson or *.ndjson.gz")
    if other_paths:
        warnings.append(
            f"{len(other_paths):,} files such as {other_paths[0]} are not read. A file of FHIR resources has "
            "one in each line, and is named *.ndjson or *.ndjson.gz"
        )
    medications = Medications(writer, paths, is_older=context.options.export_order == "older")
    iterate_uses = functools.partial(events.iterate_medication_events, find_codes=medications.find_codes)
    readers: _Readers = {
        "Patient": (resources.Patient, events.iterate_patient_events),
        "Observation": (resources.Observation, events.iterate_observation_events),
        "DiagnosticReport": (resources.DiagnosticReport, events.iterate_report_events),
        "Condition": (resources.Condition, events.iterate_condition_events),
        "Procedure": (resources.Procedure, events.iterate_procedure_events),
        "Immunization": (resources.Immunization, events.iterate_immunization_events),
        "MedicationAdministration": (resources.MedicationAdministration, iterate_uses),
        **{
            f"Medication{name}": (resources.MedicationUse, iterate_uses)
            for name in ("Request", "Dispense", "Statement")
        },
    }
    skipped_types = Counter[str]()
    find_parents = functools.cache(lambda: _find_parents(paths, writer.update.directory))
    for path in paths:
        report = ReadReport(path, context.rules.stated)
        times = TimeParser(path, context.options, context.offsets)
        reader = _FileReader(report, readers, times, find_parents)
        frames = reader.iterate_frames(writer.update.directory, context.deleted_ids)
        yield StandardTable(report, frames, reader.measure_progress, has_typed_numbers=True)
        skipped_types += reader.skipped_types
        if lines := reader.list_deleted_patient_lines():
            warnings.append(
                f"{path} deletes {len(lines):,} patients, first on line {min(lines)}. Their other resources "
                "stay stored; erase each patient with `mtfed data remove`, which cannot be undone"
            )
        if count := reader.untimed_count:
            warnings.append(
                f"{path}: {count:,} events are skipped, because they have no time and no encounter"
            )
    if skipped_types:
        counts = ", ".join(f"{count:,} {name!r}" for name, count in skipped_types.most_common(20))
        warnings.append(f"resources of these types give no events: {counts}")


class _FileReader:
    def __init__(
        self,
        report: ReadReport,
        readers: _Readers,
        times: TimeParser,
        find_parents: Callable[[], dict[str, Parent]],
    ) -> None:
        self._file, self._readers, self._times = ResourceFile(report.summary.path), readers, times
        self._report, self._find_parents = report, find_parents
        self._events: list[tuple[object, ...]] = []
        self._encounters: list[tuple[object, ...]] = []
        self._retracted_lines: dict[str, int] = {}
        """By key, the resources that were deleted, or are retracted without naming their events."""
        self.untimed_count, self.skipped_types = 0, Counter[str]()

    def measure_progress(self) -> tuple[int, int] | None:
        return self._file.measure_progress()

    def list_deleted_patient_lines(self) -> list[int]:
        return [line for key, line in self._retracted_lines.items() if key.startswith("Patient/")]

    def iterate_frames(self, meds_directory: Path, deleted_ids: list[str]) -> Iterator[pl.DataFrame]:
        """Add the keys of the retracted resources without a stored event to `deleted_ids`."""
        with self._file.translate_errors():
            for number, (header, content) in enumerate(self._file.iterate_resources()):
                self._add_resource(header, content, number)
                if len(self._events) + len(self._encounters) >= _FRAME_ROW_COUNT:
                    yield self._take_frame()
        yield self._take_frame()
        if self._retracted_lines:
            yield (rows := _list_retractions(meds_directory, self._retracted_lines))
            deleted_ids += sorted(self._retracted_lines.keys() - {"", *rows["result_id"]})

    def _add_resource(self, header: resources.Header, content: bytes, number: int) -> None:
        name, line = header.resource_type, self._file.line_number
        key = f"{name}/{header.id}" if header.id else ""
        meta = header.meta
        version = (number, meta.last_updated, str(meta.version_id), line) if meta else (number, "", "", line)
        if name == "Bundle":
            for request in (entry.request for entry in decode_resource(content, resources.Bundle).entry):
                if request and request.method == "DELETE":
                    self._retracted_lines["/".join(request.url.split("/")[-2:])] = line
        elif name == "Encounter":
            self._add_encounter(header, content, version, key)
        elif name in self._readers:
            self._add_events(header, content, version, key)
        elif not name:
            self._report.count_record("skipped: no resourceType", line)
        elif name != "Medication":
            self.skipped_types[name[:64]] += 1

    def _add_encounter(self, header: resources.Header, content: bytes, version: _Version, key: str) -> None:
        encounter, line = decode_resource(content, resources.Encounter), self._file.line_number
        origin = (events.format_linked_ids(encounter), *version)
        subject = get_target_id(encounter.subject, "Patient")
        self._count_contained(header)
        if subject and encounter.period and encounter.period.start:
            parent = None
            if encounter.part_of:
                parent = self._find_parents().get(find_linked_id(encounter.part_of, "Encounter"))
                if parent is None:
                    self._report.count_record("partOf is no known Encounter, so it is no admission", line)
            facts = describe_encounter(encounter, subject, parent)
            facts = facts._replace(status=self._find_excluding_modifier(content) or facts.status)
            self._encounters.append((*origin, subject, header.id, key, *facts))
            return
        if subject and key:
            self._events.append((*origin, subject, None, key, *events.Event(EMPTY_RECORD_CODE, "")))
        elif encounter.status == events.ERROR_STATUS:
            self._retracted_lines[key] = line
        reason = "no period.start" if subject else "no subject.reference to a Patient"
        self._report.count_record(f"skipped: the Encounter has {reason}", line)

    def _add_events(self, header: resources.Header, content: bytes, version: _Version, key: str) -> None:
        name, line = header.resource_type, self._file.line_number
        resource_type, iterate_events = self._readers[name]
        resource = decode_resource(content, resource_type)
        origin = (events.format_linked_ids(resource), *version)
        reference = resource.subject or getattr(resource, "patient", None)
        subject = header.id if name == "Patient" else get_target_id(reference, "Patient")
        count, modifier = len(self._events), self._find_excluding_modifier(content)
        listed = list(iterate_events(resource))
        if name == "DiagnosticReport":
            listed += _iterate_contained_results(resource)
        self._count_contained(header)
        for event in listed:
            encounter_id = get_target_id(resource.encounter, "Encounter") if event.encounter_rule else ""
            if event.time or encounter_id or name == "Patient":
                cells = event._replace(status=modifier) if modifier else event
                self._events.append((*origin, subject, encounter_id or None, key, *cells))
            else:
                self.untimed_count += 1
        if name == "Patient" and resource.deceased_boolean and not resource.deceased_date_time:
            self._report.count_record(codes.UNDATED_DEATH_REMARK, line, "deceasedBoolean")
        if name == "Patient" and any(link.type == "replaced-by" for link in resource.link):
            self._report.count_record("replaced by another Patient, but stays a separate subject", line)
        if name == "DiagnosticReport" and all(event.result_id for event in listed):
            self._report.count_record("no event: a report only dates its results", line)
            if resource.status in ("final", "preliminary", "partial", "registered"):
                return
            count = len(self._events)  # An earlier version may have contained results.
        elif not listed:
            self._report.count_record("skipped: no code, no result yet, or another person as the focus", line)
        if not subject and events.ERROR_STATUS.encode() in content:
            self._retracted_lines[key] = line
        elif subject and key and count == len(self._events):
            event = events.Event(EMPTY_RECORD_CODE, "", getattr(resource, "issued", ""))
            self._events.append((*origin, subject, None, key, *event))

    def _count_contained(self, header: resources.Header) -> None:
        for content in header.contained:
            name = decode_resource(content, resources.Header).resource_type
            if name in (*self._readers, "Encounter") and (header.resource_type, name) != (
                "DiagnosticReport",
                "Observation",
            ):
                self._report.count_record(
                    "skipped: contained in another resource", self._file.line_number, name
                )

    def _find_excluding_modifier(self, content: bytes) -> str:
        """Return the status of a resource with a modifier that the user has excluded."""
        names = list_modifiers(content)
        for name in (name for name in names if self._report.get_answer(name) is None):
            self._report.add_question(name, self._file.line_number, "the resources with it are valid events")
        return next((name for name in names if self._report.get_answer(name) is False), "")

    def _take_frame(self) -> pl.DataFrame:
        rows = pl.DataFrame(self._events, _EVENT_SCHEMA, orient="row")
        rows = rows.with_columns(
            pl.coalesce(pl.col("result_id").replace("", None), "key"),
            pl.when(code=REPORT_CODE).then("key").alias(RECORD_ID),
        )
        encounters = pl.DataFrame(self._encounters, {**_VERSION_SCHEMA, **ENCOUNTER_SCHEMA}, orient="row")
        rows, encounters = (table.with_columns(_select_version()) for table in (rows, encounters))
        self._events, self._encounters = [], []
        for table in (rows, encounters):
            local = table.remove(pl.col("status").is_in(events.STANDARD_STATUSES))
            unknown = list_unknown_statuses(local["status"], self._report.stated).implode()
            local = local.filter(pl.col("status").is_in(unknown))
            self._report.add_questions(local, "status", "the resources with this status are valid events")
        if not encounters.height:
            return rows
        return pl.concat(
            [rows, list_encounter_events(encounters, self._times, self._report)], how="diagonal_relaxed"
        )


def _iterate_contained_results(report: resources.DiagnosticReport) -> Iterator[events.Event]:
    for content in report.contained:
        if decode_resource(content, resources.Header).resource_type == "Observation":
            yield from events.iterate_contained_events(
                report, decode_resource(content, resources.Observation)
            )


def _select_version() -> pl.Expr:
    time = pl.col("last_updated").str.to_datetime("%+", time_unit="us", time_zone="UTC", strict=False)
    return pl.coalesce(time.dt.epoch("us"), pl.col("version_id").cast(pl.Int64, strict=False)).alias(
        RECORD_VERSION
    )


def _find_parents(paths: Sequence[Path], directory: Path) -> dict[str, Parent]:
    """Return, by `id`, the exported and the stored Encounters that the exported ones may be `partOf`."""
    parents, parent_ids = {}, set[str]()
    for file in map(ResourceFile, paths):
        with file.translate_errors():
            for header, content in file.iterate_resources(b'"Encounter"'):
                if header.resource_type == "Encounter":
                    encounter = decode_resource(content, resources.Encounter)
                    parent_ids.add(find_linked_id(encounter.part_of, "Encounter"))
                    if subject := get_target_id(encounter.subject, "Patient"):
                        parents[header.id] = describe_parent(encounter, subject)
    if keys := {f"Encounter/{name}": 0 for name in parent_ids - {"", *parents}}:
        end_codes = [codes.ENCOUNTER_CODES[kind][1] for kind in (codes.EMERGENCY, codes.OUTPATIENT)]
        stored = _list_retractions(directory, keys).group_by("result_id", "subject_id")
        for key, subject, is_visit in stored.agg(pl.col("code").is_in(end_codes).any()).rows():
            parents[key.removeprefix("Encounter/")] = Parent(subject, may_be_stay=not is_visit)
    return parents


def _list_retractions(directory: Path, lines: dict[str, int]) -> pl.DataFrame:
    """Find the subject and the codes of the stored resources with the keys of `lines`."""
    keys = pl.DataFrame({"result_id": list(lines), "line": list(lines.values())})
    tables = [keys.clear().with_columns(subject_id=pl.lit(0, pl.Int64), code=pl.lit(""))]
    for file in map(ParquetReader, list_parquet_files(directory / EVENTS_DIRECTORY)):
        if file.column_types.keys() >= {"result_id", "time_kind"}:
            tables += (
                keys.join(rows, "result_id")
                for rows in file.iterate_batches(["result_id", "subject_id", "code"])
            )
    rows, identifier = pl.concat(tables), pl.col("subject_id").cast(pl.String)
    if (originals := read_original_identifiers(directory)) is not None:
        rows, identifier = (
            rows.join(originals, "subject_id", "left"),
            pl.coalesce("original_subject_id", identifier),
        )
    return rows.with_columns(subject_id=identifier, status=pl.lit(events.ERROR_STATUS)).sort("line", "code")
