"""A new version of an OMOP row or a FHIR resource replaces all that the previous one gave."""

import os
from dataclasses import replace
from datetime import datetime

import polars as pl
import pytest

from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ImportOptions
from mtfed.data.importing.undo import undo_batch
from mtfed.protocol.errors import DataError
from tests.data.samples import list_events
from tests.data.test_fhir import (
    DISCHARGE,
    ISSUED,
    TIME,
    create_encounter,
    create_observation,
    create_resource,
    format_time,
)
from tests.support.exports import create_concept, write_fhir_export, write_omop_export

EARLY_END = datetime(2024, 5, 2, 9, 20)
PATIENT = {"resourceType": "Patient", "id": "1", "gender": "male", "birthDate": "1950-03-04"}
CONDITION = create_resource(
    "Condition", code=create_concept("http://snomed.info/sct", "7"), encounter={"reference": "Encounter/a"}
)
FIRST_RESOURCE = create_observation(id="first", subject={"reference": "Patient/2"})
"""It gives each directory the same time zone."""
COMPONENT = {"code": create_concept("http://loinc.org", "8480-6"), "valueQuantity": {"value": 60}}
DIED = {"hospitalization": {"dischargeDisposition": {"text": "exp"}}}
VISIT = {
    "visit_occurrence_id": 7,
    "visit_concept_id": 9201,
    "visit_start_date": TIME,
    "visit_end_date": DISCHARGE,
}
DIAGNOSIS = {"condition_occurrence_id": 3, "condition_concept_id": 4, "condition_start_date": TIME}
DIAGNOSIS |= {"condition_type_concept_id": 32821, "visit_occurrence_id": 7}
RESULT = {
    "measurement_id": 5,
    "measurement_concept_id": 3016723,
    "measurement_date": TIME,
    "value_as_number": 2,
}


def set_end(encounter, time):
    return encounter | {"period": encounter["period"] | {"end": format_time(time)}}


@pytest.fixture
def import_export(tmp_path):
    """It takes FHIR resources or OMOP rows, and returns the directory's events."""

    def run_import(*items, name="meds", modification_time=None, **options):
        path = tmp_path / f"export_{len(list(tmp_path.iterdir()))}"
        if is_fhir := "resourceType" in items[0]:
            write_fhir_export(path, [*items, *[FIRST_RESOURCE] * (not (tmp_path / name).exists())])
        else:
            tables = {}
            for row in items:
                tables.setdefault(next(iter(row)).removesuffix("_id"), []).append({"person_id": 1} | row)
            write_omop_export(path, {table: pl.DataFrame(rows) for table, rows in tables.items()})
        for file_path in path.iterdir() if modification_time else ():
            os.utime(file_path, (modification_time,) * 2)
        options = ImportOptions(source_format="fhir" if is_fhir else "omop", is_append=True, **options)
        import_csv([path], tmp_path / name, options=options)
        return list_events(tmp_path / name)

    return run_import


CHANGES = {
    "disposition": ([CONDITION], create_encounter(**DIED), create_encounter()),
    "death": ([], PATIENT | {"deceasedDateTime": format_time(DISCHARGE)}, PATIENT),
    "gender": ([], PATIENT, PATIENT | {"gender": "female"}),
    "cancelled_discharge": ([CONDITION], create_encounter(), create_encounter("in-progress")),
    "later_end": ([CONDITION], set_end(create_encounter(), EARLY_END), create_encounter()),
    "earlier_end": ([CONDITION], create_encounter(), set_end(create_encounter(), EARLY_END)),
    "class": ([CONDITION], create_encounter(**{"class": {"code": "EMER"}}), create_encounter()),
    "no_period": ([CONDITION], create_encounter(), create_encounter("cancelled") | {"period": None}),
    "code": ([], create_observation(), create_observation(code=COMPONENT["code"])),
    "patient": ([], create_observation(), create_observation(subject={"reference": "Patient/3"})),
    "patient_of_a_stay": ([], create_encounter(**DIED), create_encounter(subject={"reference": "Patient/3"})),
    "absent": ([], create_observation(), create_observation(valueQuantity=None, dataAbsentReason={})),
    "panel": ([], create_observation(component=[COMPONENT]), create_observation(status="entered-in-error")),
    "no_longer_refuted": (
        [create_encounter()],
        CONDITION | {"verificationStatus": {"coding": [{"code": "refuted"}]}},
        CONDITION,
    ),
    "other_encounter": (
        [create_encounter(), create_encounter("in-progress", id="b")],
        CONDITION,
        CONDITION | {"encounter": {"reference": "Encounter/b"}},
    ),
    "omop_disposition": ([DIAGNOSIS], VISIT | {"discharged_to_concept_id": 4216643}, VISIT),
    "omop_end": ([DIAGNOSIS], VISIT | {"visit_end_date": EARLY_END}, VISIT),
    "omop_cancelled_discharge": ([DIAGNOSIS], VISIT, VISIT | {"visit_end_date": None}),
    "omop_start": ([DIAGNOSIS], VISIT, VISIT | {"visit_start_date": ISSUED}),
    "omop_class": ([DIAGNOSIS], VISIT | {"visit_concept_id": 9203}, VISIT),
    "omop_stay_of_a_day": (
        [DIAGNOSIS | {"visit_occurrence_id": None}],
        VISIT | {"visit_end_date": None},
        VISIT,
    ),
    "omop_gender": (
        [],
        *({"person_id": 1, "year_of_birth": 1950, "gender_concept_id": gender} for gender in (8507, 8532)),
    ),
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_new_version_replaces_the_old_one_until_it_is_undone(import_export, tmp_path, change):
    others, old, new = CHANGES[change]
    before = import_export(*others, old)
    assert import_export(new) == import_export(*others, new, name="expected") != before
    undo_batch(tmp_path / "meds")
    assert list_events(tmp_path / "meds") == before


@pytest.mark.parametrize("change", CHANGES)
def test_a_missed_export_does_not_bring_the_old_version_back(import_export, change):
    others, old, new = CHANGES[change]
    import_export(new)
    actual = import_export(*others, old, modification_time=1e9, export_order="older")
    assert actual == import_export(*others, new, name="expected")


@pytest.mark.parametrize("meta", [{"lastUpdated": "2024-06-0{}T08:00:00.5+08:00"}, {"versionId": "{}"}])
def test_the_version_of_a_resource_orders_it_in_a_file_and_between_exports(import_export, meta):
    old, new = (
        resource | {"meta": {name: text.format(number) for name, text in meta.items()}}
        for number, resource in enumerate([create_encounter(**DIED), create_encounter()], 1)
    )
    assert import_export(new) == import_export(old) == import_export(new, old, name="history")


def test_a_deletion_applies_to_a_missed_export(import_export):
    deletion = {
        "resourceType": "Bundle",
        "entry": [{"request": {"method": "DELETE", "url": "Observation/a"}}],
    }
    expected = import_export(PATIENT, deletion)
    assert import_export(create_observation(), export_order="older") == expected


@pytest.mark.parametrize(
    "change", [{"measurement_date": ISSUED}, {"measurement_concept_id": 3023103}, {"value_as_number": 3}]
)
def test_an_omop_row_is_corrected_by_an_identifier_that_is_a_key(import_export, change):
    other = RESULT | {"measurement_id": 6, "measurement_date": DISCHARGE}
    expected = import_export(RESULT | change, other, name="expected")
    import_export(RESULT, other)
    assert import_export(RESULT | change, other) == expected
    import_export(RESULT, other, name="changes")
    with pytest.raises(DataError, match="stored for that subject and identifier"):
        import_export(RESULT | change, name="changes")
    assert import_export(RESULT | change, name="changes", changed_results="replace") == expected


def test_identifiers_that_each_export_numbers_anew_replace_nothing(import_export):
    for time, subjects in ((TIME, (1, 2, 3, 4)), (ISSUED, (1, 3, 4, 2))):
        rows = (
            RESULT | {"measurement_id": index, "person_id": subject, "measurement_date": time}
            for index, subject in enumerate(subjects)
        )
        events = import_export(*rows, changed_results="replace")
    assert len(events) == 8


def test_a_diagnosis_waits_for_its_own_stay_if_that_has_the_number_of_an_earlier_one(import_export):
    start_time = datetime(2024, 6, 1, 8, 20)
    import_export(VISIT)
    import_export(visit := VISIT | {"visit_start_date": start_time, "visit_end_date": None})
    assert import_export(DIAGNOSIS | {"condition_start_date": start_time})[-1][1].year == 9999
    events = import_export(visit | {"visit_occurrence_id": 1, "visit_end_date": datetime(2024, 6, 9, 8, 20)})
    assert [time.day for _, time, *_ in events] == [1, 6, 1, 9, 9]


def test_a_death_that_a_complete_export_omits_is_removed(tmp_path):
    tables = {"person": pl.DataFrame({"person_id": [1, 2], "year_of_birth": 1950})}
    for name, subjects in (("first", [1, 2]), ("second", [2])):
        tables["death"] = pl.DataFrame({"person_id": subjects, "death_date": DISCHARGE})
        options = ImportOptions(source_format="omop", is_append=True)
        export = write_omop_export(tmp_path / name, tables)
        if name == "second":
            with pytest.raises(DataError, match="stored 'MEDS_DEATH' that the export omits"):
                import_csv([export], tmp_path / "meds", options=options)
            options = replace(options, omitted_rows="remove")
        import_csv([export], tmp_path / "meds", options=options)
    assert [subject for subject, *_ in list_events(tmp_path / "meds", "MEDS_DEATH")] == [2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the link of a Patient is not read")
def test_merged_patients_are_one_subject(import_export):
    link = {"other": {"reference": "Patient/2"}, "type": "replaced-by"}
    import_export(create_observation())
    assert {subject for subject, *_ in import_export(PATIENT | {"active": False, "link": [link]})} == {2}
