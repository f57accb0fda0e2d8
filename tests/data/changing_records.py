"""A hospital whose records change every day, and its exports as a table, as OMOP and as FHIR."""

from dataclasses import dataclass, replace
from datetime import datetime, timedelta

import polars as pl

from tests.support.exports import create_concept, write_fhir_export, write_omop_export

START_TIME = datetime(2024, 3, 1, 8, 7)
SUBJECTS = (1, 2, 3)
CONCEPTS = {"2160-0": 3016723, "2823-3": 3023103}


@dataclass(frozen=True)
class Record:
    """One version of a `result`, a `stay` or a billed `diagnosis`. `day` is when it was written."""

    kind: str
    number: int
    subject: int
    time: datetime
    day: int
    code: str = "2160-0"
    value: int | None = None
    """A result without one was withdrawn. For a diagnosis, it is the number of its stay."""
    end_time: datetime | None = None
    has_died: bool = False

    @property
    def issue_time(self):
        return START_TIME + timedelta(days=self.day, hours=12)


def create_history(generator, day_count, style):
    """Return the records of each day by number. A `style` has only the changes that its exports can state."""
    days, records = [], {}
    for day in range(day_count):
        records, start_time = dict(records), START_TIME + timedelta(days=day)
        for number, record in records.items():
            # One result of each day stays, so that a copied export does not equal a file of corrections.
            if generator.random() < 0.4 and (record.kind, record.subject) != ("result", SUBJECTS[0]):
                records[number] = replace(change_record(generator, record, day, style), day=day)
        for subject in SUBJECTS:
            number, time = len(records) + 1, start_time + timedelta(minutes=subject)
            code = generator.choice(list(CONCEPTS))
            records[number] = Record("result", number, subject, time + timedelta(hours=9), day, code, 5)
            stays = [item for item in records.values() if (item.kind, item.subject) == ("stay", subject)]
            if not style.startswith("table") and (not stays or generator.random() < 0.3):
                records[number + 1] = Record("stay", number + 1, subject, time, day)
            elif stays:
                stay = generator.choice(stays)
                records[number + 1] = Record("diagnosis", number + 1, subject, time, day, "", stay.number)
        days.append(records)
    return days


def change_record(generator, record, day, style):
    choose = generator.choice
    if record.kind == "stay":
        end_time = choose([None, *(START_TIME + timedelta(days=day - 1, hours=hours) for hours in (2, 5))])
        return replace(record, end_time=end_time, has_died=bool(end_time) and choose([False, True]))
    if record.kind == "diagnosis":
        return record
    changes = [{"value": choose([5, 6, 7])}]
    if style.startswith(("table", "fhir")):
        changes.append({"value": None})
    if style.startswith("fhir") or style == "omop":
        changes.append({"code": choose(list(CONCEPTS))})
    return replace(record, **choose(changes))


def write_export(path, style, records, renumbering=0):
    """Return the path to import. `renumbering` changes the identifiers of OMOP's rows."""
    if style.startswith("fhir"):
        return write_fhir_export(path, [create_resource(item, style == "fhir_issued") for item in records])
    if style.startswith("omop"):
        return write_omop_export(path, create_tables(records, renumbering))
    rows = [
        {"subject_id": item.subject, "time": item.time, "code": item.code, "numeric_value": item.value}
        | {"status": "final" if item.value else "cancelled"}
        | ({"result_id": item.number, "result_time": item.issue_time} if style == "table_issued" else {})
        for item in records
    ]
    pl.DataFrame(rows).write_csv(path := path.with_suffix(".csv"))
    return path


def create_resource(record, has_issue_time):
    def format_time(time):
        return f"{time.isoformat()}Z"

    resource = {"id": str(record.number), "subject": {"reference": f"Patient/{record.subject}"}}
    if record.kind == "stay":
        end = {"end": format_time(record.end_time)} if record.end_time else {}
        return resource | {
            "resourceType": "Encounter",
            "status": "finished" if end else "in-progress",
            "class": {"code": "IMP"},
            "period": {"start": format_time(record.time), **end},
            "hospitalization": {"dischargeDisposition": {"text": "exp" if record.has_died else "home"}},
        }
    if record.kind == "diagnosis":
        return resource | {
            "resourceType": "Condition",
            "code": create_concept("http://snomed.info/sct", str(record.number)),
            "onsetDateTime": format_time(record.time),
            "encounter": {"reference": f"Encounter/{record.value}"},
        }
    return resource | {
        "resourceType": "Observation",
        "status": "final",
        "code": create_concept("http://loinc.org", record.code),
        "effectiveDateTime": format_time(record.time),
        **({"issued": format_time(record.issue_time)} if has_issue_time else {}),
        **(
            {"valueQuantity": {"value": record.value}}
            if record.value
            else {"dataAbsentReason": {"text": "?"}}
        ),
    }


def create_tables(records, renumbering):
    def get_id(number):
        return (number + 3 * renumbering) % 41

    tables = {}
    for item in records:
        if item.kind == "stay":
            name, row = "visit_occurrence", {"visit_concept_id": 9201, "visit_start_date": item.time}
            row |= {"visit_end_date": item.end_time, "discharged_to_concept_id": 4216643 * item.has_died}
        elif item.kind == "diagnosis":
            name, row = "condition_occurrence", {"condition_concept_id": item.number}
            row |= {"condition_start_date": item.time, "condition_type_concept_id": 32821}
            row |= {"visit_occurrence_id": get_id(item.value)}
        else:
            name, row = "measurement", {"measurement_concept_id": CONCEPTS[item.code]}
            row |= {"measurement_date": item.time, "value_as_number": item.value}
        tables.setdefault(name, []).append(
            {f"{name}_id": get_id(item.number), "person_id": item.subject} | row
        )
    return {name: pl.DataFrame(rows) for name, rows in tables.items()}
