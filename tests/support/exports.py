"""One invented cohort as an OMOP export, a FHIR bulk export and another tool's MEDS directory."""

import json
import math
import random
from dataclasses import dataclass, field
from datetime import date, datetime, timedelta

import polars as pl

CREATININE, LACTATE, HEART_RATE = "2160-0", "2524-7", "8867-4"
CONCEPTS = {
    CREATININE: (3016723, 8840, "mg/dL"),
    LACTATE: (3014111, 8753, "mmol/L"),
    HEART_RATE: (3027018, 8541, "/min"),
}
SEPSIS = (132797, "91302008")
"""Its `concept_id` and its SNOMED code."""


@dataclass
class Stay:
    start: datetime
    end: datetime
    has_died: bool = False
    has_sepsis: bool = False
    """It is billed with the time of the admission."""
    results: list = field(default_factory=list)
    """Each has a LOINC code, a time and a value."""


@dataclass
class Patient:
    identifier: int
    birth_date: date
    is_female: bool
    stays: list


def create_patients(count, seed=0):
    """A hidden severity raises the first results, the length of stay and the risk of each outcome."""
    generator = random.Random(seed)
    return [_create_patient(generator, 1000 * (seed + 1) + index) for index in range(count)]


def _create_patient(generator, identifier):
    start, stays = datetime(2022, 1, 1, 0, 7) + timedelta(hours=generator.randrange(8760)), []
    while len(stays) < 3:
        severity = generator.gauss(0, 1)
        hours = round(30 + 60 * math.exp(0.6 * severity + generator.gauss(0, 0.3)))
        stay = Stay(
            start, start + timedelta(hours=hours), severity + generator.gauss(0, 0.6) > 1.1, severity > 0.8
        )
        rise = max(0.0, 0.7 * severity + generator.gauss(0, 0.3))
        for hour in range(2, hours, 12):
            time = start + timedelta(hours=hour)
            stay.results += [
                (HEART_RATE, time, round(85 + 10 * severity + generator.gauss(0, 4))),
                (LACTATE, time, round(1.5 * math.exp(0.3 * severity + generator.gauss(0, 0.1)), 1)),
                (CREATININE, time, round(generator.uniform(0.9, 1.0) * (1 + 2 * rise * (hour > 30)), 2)),
            ]
        stays.append(stay)
        if stay.has_died or severity + generator.gauss(0, 0.6) < 0:
            break
        start = stay.end + timedelta(days=generator.randint(2, 40))
    return Patient(identifier, date(generator.randint(1935, 1995), 3, 14), generator.random() < 0.5, stays)


def _iterate_stays(patients):
    return (
        (patient, f"{patient.identifier}{index}", stay)
        for patient in patients
        for index, stay in enumerate(patient.stays)
    )


def create_omop_tables(patients):
    """Return tables of version 5.4."""
    stays = list(_iterate_stays(patients))

    def describe_time(prefix, time):
        return {f"{prefix}_date": time.date(), f"{prefix}_datetime": time}

    def describe_row(patient, key):
        return {"person_id": patient.identifier, "visit_occurrence_id": int(key)}

    tables = {
        "person": [
            {
                "person_id": patient.identifier,
                "gender_concept_id": 8532 if patient.is_female else 8507,
                **{
                    f"{unit}_of_birth": getattr(patient.birth_date, unit) for unit in ("year", "month", "day")
                },
            }
            for patient in patients
        ],
        "death": [
            {"person_id": patient.identifier, **describe_time("death", stay.end)}
            for patient, _, stay in stays
            if stay.has_died
        ],
        "visit_occurrence": [
            describe_row(patient, key)
            | {"visit_concept_id": 9201, "visit_type_concept_id": 32817}
            | describe_time("visit_start", stay.start)
            | describe_time("visit_end", stay.end)
            | {"discharged_to_concept_id": 4216643 if stay.has_died else 0}
            for patient, key, stay in stays
        ],
        "condition_occurrence": [
            describe_row(patient, key)
            | {"condition_concept_id": SEPSIS[0], "condition_type_concept_id": 32821}
            | describe_time("condition_start", stay.start)
            for patient, key, stay in stays
            if stay.has_sepsis
        ],
        "measurement": [
            describe_row(patient, key)
            | {"measurement_concept_id": CONCEPTS[code][0], "unit_concept_id": CONCEPTS[code][1]}
            | describe_time("measurement", time)
            | {"value_as_number": float(value)}
            for patient, key, stay in stays
            for code, time, value in stay.results
        ],
        "concept": [
            {
                "concept_id": SEPSIS[0],
                "concept_name": 'The "sepsis',
                "vocabulary_id": "SNOMED",
                "concept_code": SEPSIS[1],
            }
        ],
    }
    return {name: pl.DataFrame(rows) for name, rows in tables.items() if rows}


def write_omop_export(directory, tables):
    directory.mkdir(parents=True, exist_ok=True)
    for name, table in tables.items():
        table.write_csv(directory / f"{name}.csv")
    return directory


def create_concept(system, code):
    return {"coding": [{"system": system, "code": code}]}


def create_fhir_resources(patients):
    def format_time(time):
        return f"{time.isoformat()}Z"

    resources = [
        {
            "resourceType": "Patient",
            "id": str(patient.identifier),
            "gender": "female" if patient.is_female else "male",
            "birthDate": str(patient.birth_date),
        }
        | ({"deceasedDateTime": format_time(patient.stays[-1].end)} if patient.stays[-1].has_died else {})
        for patient in patients
    ]
    for patient, key, stay in _iterate_stays(patients):
        subject = {"id": key, "subject": {"reference": f"Patient/{patient.identifier}"}}
        resources.append(
            subject
            | {
                "resourceType": "Encounter",
                "status": "finished",
                "class": {"code": "IMP"},
                "period": {"start": format_time(stay.start), "end": format_time(stay.end)},
                "hospitalization": {
                    "dischargeDisposition": {"coding": [{"code": "exp" if stay.has_died else "home"}]}
                },
            }
        )
        diagnosis = {
            "resourceType": "Condition",
            "code": create_concept("http://snomed.info/sct", SEPSIS[1]),
            "encounter": {"reference": f"Encounter/{key}"},
            "onsetDateTime": format_time(stay.start),
        }
        resources += [subject | diagnosis] * stay.has_sepsis
        resources += [
            subject
            | {
                "resourceType": "Observation",
                "id": f"{key}-{index}",
                "status": "final",
                "code": create_concept("http://loinc.org", code),
                "effectiveDateTime": format_time(time),
                "valueQuantity": {"value": value, "code": CONCEPTS[code][2]},
            }
            for index, (code, time, value) in enumerate(stay.results)
        ]
    return resources


def write_fhir_export(directory, resources):
    directory.mkdir(parents=True, exist_ok=True)
    for name in {resource["resourceType"] for resource in resources}:
        lines = (json.dumps(resource) + "\n" for resource in resources if resource["resourceType"] == name)
        (directory / f"{name}.000.ndjson").write_text("".join(lines))
    return directory


def write_meds_export(directory, patients):
    rows = []
    for patient in patients:
        events = [
            (None, "GENDER//F" if patient.is_female else "GENDER//M", None, None),
            (datetime.combine(patient.birth_date, datetime.min.time()), "MEDS_BIRTH", None, None),
        ]
        for stay in patient.stays:
            events.append((stay.start, "HOSPITAL_ADMISSION", None, None))
            events += [
                (time, f"LOINC//{code}", value, CONCEPTS[code][2]) for code, time, value in stay.results
            ]
            codes = ["HOSPITAL_DISCHARGE", *["HOSPITAL_DISCHARGE//DIED", "MEDS_DEATH"] * stay.has_died]
            events += [
                (stay.end, code, None, None) for code in codes + [f"SNOMED//{SEPSIS[1]}"] * stay.has_sepsis
            ]
        rows += [(patient.identifier, *event) for event in events]
    schema = {
        "subject_id": pl.Int64,
        "time": pl.Datetime("us"),
        "code": pl.String,
        "numeric_value": pl.Float32,
        "unit": pl.String,
    }
    (directory / "data").mkdir(parents=True)
    pl.DataFrame(rows, schema, orient="row").write_parquet(directory / "data/0.parquet")
    return directory
