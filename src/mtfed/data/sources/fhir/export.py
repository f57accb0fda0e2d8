"""The tables of events of a FHIR bulk export, one for each file. A resource's `id` is its events' key."""

import functools
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

import polars as pl

from mtfed.data.meds.directory import EVENTS_DIRECTORY, list_parquet_files
from mtfed.data.meds.identifiers import read_original_identifiers
from mtfed.data.meds.parquet import ParquetReader
from mtfed.data.sources.fhir import events, resources
from mtfed.data.sources.fhir.codings import get_target_id
from mtfed.data.sources.fhir.files import Medications, ResourceFile, decode_resource, list_resource_files
from mtfed.data.sources.files import SourceContext
from mtfed.data.sources.standard.encounters import ENCOUNTER_SCHEMA, list_encounter_events
from mtfed.data.sources.standard.table import EMPTY_RECORD_CODE, RECORD_NUMBER, StandardTable
from mtfed.data.sources.time_columns import TimeParser
from mtfed.data.store.batch_writer import BatchWriter
from mtfed.data.store.facts import ENCOUNTER_ID, LINKED_IDS, RECORD_VERSION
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
_Readers = dict[str, tuple[type[Any], Callable[[Any], Iterable[events.Event]]]]


def iterate_fhir_tables(
    directory: Path, context: SourceContext, writer: BatchWriter, warnings: list[str]
) -> Iterator[StandardTable]:
    """Each table must be read before the next is requested."""
    if not (paths := list_resource_files(directory)):
        raise DataError(f"{directory} has no file of FHIR resources, which is named *.ndjson or *.ndjson.gz")
    iterate_uses = functools.partial(
        events.iterate_medication_events, find_codes=Medications(writer, paths).find_codes
    )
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
    for path in paths:
        reader = _FileReader(path, readers, TimeParser(path, context.options, context.offsets))
        frames = reader.iterate_frames(writer.update.directory, context.deleted_ids)
        yield StandardTable(path, frames, reader.measure_progress, has_typed_numbers=True)
        skipped_types += reader.skipped_types
        if count := reader.untimed_count:
            warnings.append(
                f"{path}: {count:,} events are skipped, because they have no time and no encounter"
            )
    if skipped_types:
        counts = ", ".join(f"{count:,} {name!r}" for name, count in skipped_types.most_common(20))
        warnings.append(f"resources of these types give no events: {counts}")


class _FileReader:
    def __init__(self, path: Path, readers: _Readers, times: TimeParser) -> None:
        self._file, self._readers, self._times = ResourceFile(path), readers, times
        self._events: list[tuple[object, ...]] = []
        self._encounters: list[tuple[object, ...]] = []
        self._retracted_lines: dict[str, int] = {}
        """By key, the resources that were deleted, or are retracted without naming their events."""
        self.untimed_count, self.skipped_types = 0, Counter[str]()

    def measure_progress(self) -> tuple[int, int] | None:
        return self._file.measure_progress()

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
            encounter = decode_resource(content, resources.Encounter)
            origin = (events.format_linked_ids(encounter), *version)
            subject = get_target_id(encounter.subject, "Patient")
            if subject and encounter.period and encounter.period.start:
                self._encounters.append(
                    (*origin, subject, header.id, key, *events.describe_encounter(encounter))
                )
            elif subject and key:
                self._events.append((*origin, subject, None, key, *events.Event(EMPTY_RECORD_CODE, "")))
            elif encounter.status == events.ERROR_STATUS:
                self._retracted_lines[key] = line
        elif name in self._readers:
            resource_type, iterate_events = self._readers[name]
            resource = decode_resource(content, resource_type)
            origin = (events.format_linked_ids(resource), *version)
            reference = resource.subject or getattr(resource, "patient", None)
            subject = header.id if name == "Patient" else get_target_id(reference, "Patient")
            count = len(self._events)
            for event in iterate_events(resource):
                encounter_id = get_target_id(resource.encounter, "Encounter") if event.encounter_rule else ""
                if event.time or encounter_id or name == "Patient":
                    self._events.append((*origin, subject, encounter_id or None, key, *event))
                else:
                    self.untimed_count += 1
            if not subject and events.ERROR_STATUS.encode() in content:
                self._retracted_lines[key] = line
            elif subject and key and count == len(self._events) and name != "DiagnosticReport":
                event = events.Event(EMPTY_RECORD_CODE, "", getattr(resource, "issued", ""))
                self._events.append((*origin, subject, None, key, *event))
        elif name not in ("", "Medication"):
            self.skipped_types[name[:64]] += 1

    def _take_frame(self) -> pl.DataFrame:
        rows = pl.DataFrame(self._events, _EVENT_SCHEMA, orient="row")
        rows = rows.with_columns(pl.coalesce(pl.col("result_id").replace("", None), "key"))
        encounters = pl.DataFrame(self._encounters, {**_VERSION_SCHEMA, **ENCOUNTER_SCHEMA}, orient="row")
        rows, encounters = (table.with_columns(_select_version()) for table in (rows, encounters))
        self._events, self._encounters = [], []
        if not encounters.height:
            return rows
        return pl.concat([rows, list_encounter_events(encounters, self._times)], how="diagonal_relaxed")


def _select_version() -> pl.Expr:
    time = pl.col("last_updated").str.to_datetime("%+", time_unit="us", time_zone="UTC", strict=False)
    return pl.coalesce(time.dt.epoch("us"), pl.col("version_id").cast(pl.Int64, strict=False)).alias(
        RECORD_VERSION
    )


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
