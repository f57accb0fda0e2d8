"""Single OMOP rows and FHIR resources about one stay, and a directory that imports them."""

import contextlib
import tempfile
from datetime import datetime, timedelta
from pathlib import Path

import polars as pl

from mtfed.protocol.errors import DataError
from tests.data.samples import list_events
from tests.support.commands import invoke_command
from tests.support.exports import SEPSIS, create_concept, write_fhir_export, write_omop_export
from tests.support.open_bugs import check_setup

HOUR, DAY = timedelta(hours=1), timedelta(days=1)
ADMISSION, DISCHARGE = datetime(2023, 5, 2, 9, 25), datetime(2023, 5, 7, 15, 40)
COLLECTION, DATA_END = ADMISSION + HOUR, ADMISSION + 200 * DAY
LOINC, SNOMED = "http://loinc.org", "http://snomed.info/sct"
HL7 = "http://terminology.hl7.org/CodeSystem/"
SEPSIS_CODE, CREATININE_CODE = f"SNOMED//{SEPSIS[1]}", "LOINC//2160-0"
INPATIENT_VISIT, EHR_RECORD, STILL_PATIENT, PATIENT_DIED = 9201, 32817, 32220, 4216643
SEPSIS_CONCEPT = {"concept_id": SEPSIS[0], "vocabulary_id": "SNOMED", "concept_code": SEPSIS[1]}


class ImportTarget:
    """A MEDS directory. A method that runs a command returns its output, and a refusal raises `DataError`."""

    def __init__(self, parent):
        self.parent, self.directory = parent, parent / "meds"

    def import_export(self, source_format, export):
        arguments = "--format", source_format, export, "--append", "--output-directory", self.directory
        return run_command("data", "import", *arguments)

    def import_omop(self, **tables):
        frames = {name: pl.DataFrame(rows) for name, rows in ({"concept": [SEPSIS_CONCEPT]} | tables).items()}
        return self.import_export("omop", write_omop_export(Path(tempfile.mkdtemp(dir=self.parent)), frames))

    def import_fhir(self, *resources):
        export = write_fhir_export(Path(tempfile.mkdtemp(dir=self.parent)), resources)
        return self.import_export("fhir", export)

    def import_text(self, text, *options):
        (path := self.parent / "events.csv").write_text(text)
        return run_command("data", "import", path, *options, "--output-directory", self.directory)

    def read_stored_rows(self, code=None):
        rows = pl.read_parquet(self.directory / "data").to_dicts()
        return [row for row in rows if code in (None, row["code"])]

    def list_known_times(self, code):
        return [event[1] for event in list_events(self.directory, code)]

    def derive_labels(self, task):
        """Return the label rows of the definition `tasks/TASK.yaml`, by default a template."""
        if not (self.parent / "tasks").exists():
            run_command("data", "templates", "--output-directory", self.parent / "tasks")
        run_command("data", "label", self.directory, self.parent / f"tasks/{task}.yaml")
        paths = (self.directory / "labels" / task).rglob("*.parquet")
        return [row for path in paths for row in pl.read_parquet(path).to_dicts()]

    def derive_values(self, task, column="boolean_value"):
        return [row[column] for row in self.derive_labels(task)]


def run_command(*arguments):
    result = invoke_command(*arguments)
    check_setup(result.exit_code == 0, result.output)
    return result.output


@contextlib.contextmanager
def accept_refusal(cause):
    """End the block at a `DataError` whose message has `cause`, which is correct for an ambiguous input."""
    try:
        yield
    except DataError as error:
        if cause not in str(error):
            raise


def create_time_cells(prefix, time):
    return {f"{prefix}_date": time.date(), f"{prefix}_datetime": time}


def create_visit(start=ADMISSION, end=DISCHARGE, **cells):
    row = {"visit_occurrence_id": 1, "person_id": 1, "visit_concept_id": INPATIENT_VISIT}
    row |= create_time_cells("visit_start", start) | create_time_cells("visit_end", end)
    return row | {"visit_type_concept_id": EHR_RECORD} | cells


def create_measurement(time=COLLECTION, **cells):
    row = {"person_id": 1, "measurement_concept_id": 3016723, "unit_concept_id": 8840, "value_as_number": 1.1}
    return row | create_time_cells("measurement", time) | cells


def create_diagnosis(time=ADMISSION, **cells):
    row = {"person_id": 1, "condition_concept_id": SEPSIS[0], "condition_type_concept_id": EHR_RECORD}
    return row | {"visit_occurrence_id": 1} | create_time_cells("condition_start", time) | cells


def create_death(time):
    return {"person_id": 1} | create_time_cells("death", time)


def format_instant(time):
    return f"{time.isoformat()}Z"


def create_reference(target):
    return {"reference": target}


def create_resource(resource_type, identifier, **elements):
    subject = create_reference("Patient/1")
    return {"resourceType": resource_type, "id": identifier, "subject": subject} | elements


def create_patient(**elements):
    return {"resourceType": "Patient", "id": "1", "gender": "female", "birthDate": "1961-07-19"} | elements


def create_encounter(identifier="stay", start=ADMISSION, end=DISCHARGE, **elements):
    period = {name: format_instant(time) for name, time in (("start", start), ("end", end)) if time}
    defaults = {"status": "finished", "class": {"system": f"{HL7}v3-ActCode", "code": "IMP"}}
    return create_resource("Encounter", identifier, period=period, **defaults | elements)


def create_quantity(value, unit):
    return {"value": value, "system": "http://unitsofmeasure.org", "code": unit}


def create_observation(identifier="result", loinc_code="2160-0", time=COLLECTION, **elements):
    defaults = {"status": "final", "code": create_concept(LOINC, loinc_code)}
    defaults["effectiveDateTime"] = format_instant(time)
    return create_resource("Observation", identifier, **defaults | elements)


def create_condition(category="encounter-diagnosis", **elements):
    categories = [create_concept(f"{HL7}condition-category", category)]
    code = create_concept(SNOMED, SEPSIS[1])
    return create_resource("Condition", "diagnosis", code=code, category=categories, **elements)


def create_report(targets, issued=DISCHARGE, **elements):
    elements |= {"issued": format_instant(issued), "result": list(map(create_reference, targets))}
    return create_resource("DiagnosticReport", "report", status="final", code={"text": "Report"}, **elements)
