"""No unknown value of an OMOP or FHIR export has a silent default, and each record is counted."""

import json
import tempfile
from pathlib import Path

import polars as pl
import pytest

from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ImportOptions
from mtfed.protocol.errors import DataError
from tests.data.samples import list_events
from tests.data.standard_records import (
    ADMISSION,
    COLLECTION,
    CREATININE_CODE,
    DAY,
    DISCHARGE,
    HL7,
    HOUR,
    LOINC,
    SEPSIS_CODE,
    SNOMED,
    ImportTarget,
    create_condition,
    create_encounter,
    create_measurement,
    create_observation,
    create_patient,
    create_quantity,
    create_reference,
    create_report,
    create_visit,
    format_instant,
    run_command,
)
from tests.support.exports import create_concept, write_fhir_export, write_omop_export
from tests.support.open_bugs import create_open_case

LOCAL_SYSTEM = "http://hospital.example/codes"
STAY_CODES = ["HOSPITAL_ADMISSION", "HOSPITAL_DISCHARGE"]
FATAL_CODES = [*STAY_CODES, "HOSPITAL_DISCHARGE//DIED"]
VISIT_CODES = ["OUTPATIENT_VISIT", "OUTPATIENT_VISIT_END"]


@pytest.fixture
def target(tmp_path):
    return ImportTarget(tmp_path)


def import_records(target, records, answers=None):
    """`records` are FHIR resources, or OMOP rows by table. Return the summary."""
    export = Path(tempfile.mkdtemp(dir=target.parent))
    if is_omop := isinstance(records, dict):
        write_omop_export(export, {name: pl.DataFrame(rows) for name, rows in records.items()})
    else:
        write_fhir_export(export, records)
    options = ImportOptions(
        source_format="omop" if is_omop else "fhir", is_append=True, statuses=answers or {}
    )
    return import_csv([export], target.directory, options=options)


def list_codes(target):
    return sorted(event[2] for event in list_events(target.directory))


def create_disposition(concept):
    return [create_encounter(hospitalization={"dischargeDisposition": concept})]


def create_visits(**cells):
    return {"visit_occurrence": [create_visit(**cells)]}


def create_local_disposition(name, text):
    concept = {"concept_id": 2000000020, "concept_name": name, "vocabulary_id": "Local", "concept_code": text}
    visits = create_visits(discharged_to_concept_id=concept["concept_id"], discharged_to_source_value=text)
    return visits | {"concept": [concept]}


@pytest.mark.parametrize(
    ("records", "name", "included_codes", "excluded_codes"),
    [
        (create_visits(visit_concept_id=2000000017), "visit_concept_id 2000000017", STAY_CODES, VISIT_CODES),
        (create_visits(discharged_to_source_value="20"), "discharge disposition 20", FATAL_CODES, STAY_CODES),
        (
            create_visits(discharge_to_source_value="30"),
            "discharge disposition 30",
            STAY_CODES[:1],
            STAY_CODES,
        ),
        (
            [create_encounter(**{"class": {"system": LOCAL_SYSTEM, "code": "I"}})],
            f"class {LOCAL_SYSTEM}|I",
            STAY_CODES,
            VISIT_CODES,
        ),
        (
            create_disposition(create_concept(LOCAL_SYSTEM, "41")),
            "discharge disposition 41",
            FATAL_CODES,
            STAY_CODES,
        ),
        (
            create_visits(discharged_to_source_value="Expected death"),
            "discharge disposition Expected death",
            FATAL_CODES,
            STAY_CODES,
        ),
        (
            create_disposition({"text": "Sent home, expired"}),
            "discharge disposition Sent home, expired",
            FATAL_CODES,
            STAY_CODES,
        ),
        (create_local_disposition("Other", "20"), "discharge disposition 20", FATAL_CODES, STAY_CODES),
        ([create_observation(status="W", valueInteger=1)], "W", [CREATININE_CODE], []),
        (
            [create_observation(modifierExtension=[{"url": LOCAL_SYSTEM, "valueBoolean": True}])],
            f"modifierExtension {LOCAL_SYSTEM}",
            [CREATININE_CODE],
            [],
        ),
        (
            [create_encounter(hospitalization={"modifierExtension": [{"url": LOCAL_SYSTEM}]})],
            f"modifierExtension {LOCAL_SYSTEM}",
            STAY_CODES,
            [],
        ),
    ],
    ids=[
        "concept",
        "death",
        "ongoing",
        "class",
        "fhir_death",
        "text",
        "fhir_text",
        "local_concept",
        "status",
        "modifier",
        "nested_modifier",
    ],
)
@pytest.mark.parametrize("is_included", [False, True])
def test_an_unknown_value_raises_one_question(
    target, records, name, included_codes, excluded_codes, is_included
):
    with pytest.raises(DataError) as error:
        import_records(target, records)
    assert f"--status '{name}=include'" in str(error.value)
    import_records(target, records, {name: is_included})
    import_records(target, records)
    assert list_codes(target) == (included_codes if is_included else excluded_codes)


@pytest.mark.parametrize(
    ("records", "expected"),
    [
        (create_visits(discharged_to_source_value="20 - Expired"), FATAL_CODES),
        (create_visits(discharged_to_source_value="IN_HOSPITAL_DEATH"), FATAL_CODES),
        (create_visits(discharged_to_source_value="Verstorben"), FATAL_CODES),
        (create_visits(discharged_to_source_value="Not deceased"), STAY_CODES),
        (create_local_disposition("Expired", "5"), FATAL_CODES),
        (
            create_visits(discharged_to_concept_id=8536, discharged_to_source_value="Leave expired"),
            STAY_CODES,
        ),
        (create_visits(discharged_to_source_value="Still a patient"), STAY_CODES[:1]),
        (
            create_visits(discharged_to_concept_id=7)
            | {"concept": [{"concept_id": 7, "vocabulary_id": "UB04 Pt dis status", "concept_code": "41"}]},
            FATAL_CODES,
        ),
        (
            create_visits(
                visit_concept_id=8863, admitted_from_source_value="1", discharged_to_source_value="1"
            ),
            VISIT_CODES,
        ),
        (create_visits(visit_concept_id=2000000017, end=ADMISSION + HOUR), VISIT_CODES),
        (create_disposition(create_concept("http://www.nubc.org/patient-discharge", "20")), FATAL_CODES),
        (create_disposition(create_concept(f"{HL7}v2-0112", "30")), STAY_CODES[:1]),
        (create_disposition(create_concept(LOCAL_SYSTEM, "20") | {"text": "Home"}), STAY_CODES),
        (create_disposition({"coding": [{"code": "7", "display": "Other"}], "text": "Died"}), FATAL_CODES),
        ([create_encounter(**{"class": {"code": "101", "display": "Inpatient"}})], STAY_CODES),
    ],
)
def test_a_visit_with_a_clear_meaning_raises_no_question(target, records, expected):
    import_records(target, records)
    assert list_codes(target) == expected


@pytest.mark.parametrize(
    "records",
    [
        [create_patient(deceasedBoolean=True), create_encounter()],
        create_visits() | {"death": [{"person_id": 1, "death_date": ""}]},
    ],
    ids=["fhir", "omop"],
)
def test_a_death_without_a_date_is_no_feature_and_gives_no_survivor(target, records):
    import_records(target, records)
    deaths = [time for _, time, code, _ in list_events(target.directory) if "DEATH" in code]
    assert ([time.year for time in deaths], target.derive_labels("mortality")) == ([9999], [])


@pytest.mark.parametrize(("disposition", "expected"), [("", []), ("exp", [True])])
@pytest.mark.parametrize("death", [{"deceasedDateTime": f"{DISCHARGE:%Y-%m}"}, {"deceasedBoolean": True}])
def test_only_the_disposition_labels_a_stay_before_a_death_without_a_day(
    target, death, disposition, expected
):
    import_records(target, [create_patient(**death), *create_disposition({"text": disposition})])
    assert target.derive_values("mortality") == expected


def test_a_changed_answer_applies_to_an_export_that_is_imported_as_newer(target):
    import_records(target, create_visits(discharged_to_source_value="20"), {"discharge disposition 20": True})
    (export,) = (path.parent for path in target.parent.glob("*/visit_occurrence.csv"))
    options = "--status", "discharge disposition 20=exclude", "--export-order", "newer", "--append"
    run_command(
        "data", "import", "--format", "omop", export, *options, "--output-directory", target.directory
    )
    assert list_codes(target) == STAY_CODES


@pytest.mark.parametrize(
    "status",
    ["finished", create_open_case("in-progress", reason="a part's kind is decided only when it is exported")],
)
def test_a_stay_after_an_emergency_visit_that_ends_in_a_later_export_is_an_admission(target, status):
    def create_parent(end, status):
        return create_encounter("visit", ADMISSION - HOUR, end, status=status, **{"class": {"code": "EMER"}})

    stay = create_encounter(partOf=create_reference("Encounter/visit"))
    import_records(target, [create_parent(None, status), stay])
    import_records(target, [create_parent(ADMISSION, "finished"), create_observation(time=DISCHARGE)])
    assert "HOSPITAL_ADMISSION" in list_codes(target)


def test_a_parent_that_a_search_names_is_no_error(target):
    import_records(target, [create_encounter(partOf=create_reference("Encounter?identifier=7"))])
    assert list_codes(target) == ["WARD_ADMISSION", "WARD_DISCHARGE"]


def test_an_intensive_care_visit_at_the_start_of_an_ongoing_stay_has_no_label(target):
    visits = [
        create_visit(visit_type_concept_id=32220),
        create_visit(visit_occurrence_id=2, visit_concept_id=32037),
    ]
    import_records(target, {"visit_occurrence": visits})
    assert target.derive_labels("mortality") == []


def test_only_another_person_as_the_focus_skips_a_result(target):
    own = [
        {"reference": "Device/1"},
        {"reference": "Patient/1"},
        {"reference": "urn:uuid:7"},
        {"type": "Device", "display": "Arterial line"},
        {"reference": "#site"},
    ]
    others = [
        {"reference": "Patient/2"},
        {"reference": "urn:uuid:8", "type": "RelatedPerson"},
        {"reference": "#fetus"},
    ]
    contained = [{"resourceType": "BodyStructure", "id": "site"}, {"resourceType": "Patient", "id": "fetus"}]
    results = (
        create_observation(str(index), valueInteger=index, focus=[focus], contained=contained)
        for index, focus in enumerate(own + others)
    )
    import_records(target, list(results))
    assert sorted(row["numeric_value"] for row in target.read_stored_rows()) == list(range(len(own)))


def test_a_person_may_have_its_death_and_a_source_gender(target):
    person = {"person_id": 1, "year_of_birth": 1950, "gender_concept_id": 0, "gender_source_value": "F"}
    import_records(target, create_visits() | {"person": [person | {"death_datetime": DISCHARGE}]})
    assert "GENDER//F" in list_codes(target) and target.derive_values("mortality") == [True]


@pytest.mark.parametrize("is_parent_stored", [False, True])
@pytest.mark.parametrize(
    ("elements", "code"),
    [
        ({}, "WARD_ADMISSION"),
        ({"subject": create_reference("Patient/mother")}, "HOSPITAL_ADMISSION"),
        ({"class": {"code": "EMER"}, "end": ADMISSION + HOUR}, "HOSPITAL_ADMISSION"),
        ({"class": {"code": "EMER"}, "end": None, "status": "in-progress"}, "WARD_ADMISSION"),
    ],
    ids=["stay", "mother", "emergency", "ongoing_emergency"],
)
def test_only_a_part_of_the_same_patients_stay_is_no_admission(target, is_parent_stored, elements, code):
    parent = create_encounter(**elements)
    part = create_encounter("part", ADMISSION + 2 * HOUR, partOf=create_reference("Encounter/stay"))
    for records in [[parent], [part]] if is_parent_stored else [[part, parent]]:
        import_records(target, records)
    assert [event[2] for event in list_events(target.directory) if event[1] == ADMISSION + 2 * HOUR] == [code]


@pytest.mark.parametrize(
    ("elements", "expected"),
    [
        ({"valueRatio": {"denominator": {"value": 100}}}, (None, None, None)),
        ({"valueRange": {"low": {"value": 3}, "high": {"value": 5}}}, (None, "3 to 5", None)),
        ({"valueRange": {"high": create_quantity(5, "mg/L")}}, (5, "<=5", "mg/L")),
        (
            {"valueQuantity": {"value": 2, "unit": "mg/dL", "system": SNOMED, "code": "258797006"}},
            (2, None, "mg/dL"),
        ),
        (
            {"interpretation": [create_concept(f"{HL7}v3-ObservationInterpretation", "NEG")]},
            (None, "Negative", None),
        ),
        ({"code": create_concept(f"{LOINC}|2.77", "2160-0"), "valueInteger": 2}, (2, None, None)),
        ({"valueCodeableConcept": create_concept(SNOMED, "260385009")}, (None, "Negative", None)),
        ({"valueCodeableConcept": create_concept(SNOMED, "3092008")}, (None, "SNOMED//3092008", None)),
    ],
    ids=[
        "half_ratio",
        "range",
        "limit",
        "snomed_unit",
        "interpretation",
        "versioned_system",
        "answer",
        "organism",
    ],
)
def test_a_result_keeps_its_meaning(target, elements, expected):
    import_records(target, [create_observation(**elements)])
    (row,) = target.read_stored_rows(CREATININE_CODE)
    assert (row["numeric_value"], row["text_value"], row["unit"]) == expected


@pytest.mark.parametrize("status", [create_concept(SNOMED, "410516002"), {"text": "Ruled out"}])
def test_a_condition_is_refuted_without_the_code_of_hl7(target, status):
    elements = {"recordedDate": format_instant(COLLECTION), "verificationStatus": status}
    import_records(target, [create_patient(), create_condition("problem-list-item", **elements)])
    assert SEPSIS_CODE not in list_codes(target)


@pytest.mark.parametrize("concept_id", [-1, 0, 44814650])
def test_a_unit_concept_for_a_missing_value_is_no_unit(target, concept_id):
    import_records(target, {"measurement": [create_measurement(unit_concept_id=concept_id)]})
    assert [row["unit"] for row in target.read_stored_rows()] == [None]


def test_two_answers_without_a_name_are_two_categories(target, tmp_path):
    rows = [
        create_measurement(ADMISSION + index * DAY, value_as_number=None, value_as_concept_id=concept_id)
        for index, concept_id in enumerate((9189, 9191))
    ]
    import_records(target, {"measurement": rows})
    window = {"start": "trigger", "end": "start", "start_inclusive": True, "end_inclusive": True}
    definition = {
        "predicates": {
            "test": {"code": CREATININE_CODE},
            "positive": {"code": f"{CREATININE_CODE}//OMOP//9191"},
        },
        "trigger": "test",
        "windows": {"target": window | {"label": "positive", "index_timestamp": "start"}},
    }
    (tmp_path / "tasks").mkdir()
    (tmp_path / "tasks/result.yaml").write_text(json.dumps(definition))
    assert target.derive_values("result") == [False, True]


@pytest.mark.parametrize("hours", [0, 1])
def test_a_report_gives_and_withdraws_the_results_that_it_contains(target, hours):
    results = [
        create_observation(
            str(value), time=COLLECTION + value * hours * HOUR, valueInteger=value, subject=None
        )
        for value in (4, 5)
    ]
    for _ in range(2):
        import_records(target, [create_patient(), create_report(["#4", "#5"], contained=results)])
    assert [event[1::2] for event in list_events(target.directory, CREATININE_CODE)] == [
        (DISCHARGE, 4),
        (DISCHARGE, 5),
    ]
    import_records(target, [create_report([]) | {"status": "entered-in-error"}])
    assert CREATININE_CODE not in list_codes(target)


def test_a_bundle_within_a_bundle_is_read(target):
    inner = {"resourceType": "Bundle", "entry": [{"resource": create_observation(valueInteger=1)}]}
    import_records(target, [{"resourceType": "Bundle", "entry": [{"resource": inner}]}])
    assert list_codes(target) == [CREATININE_CODE]


@pytest.mark.parametrize(
    "record",
    [
        create_observation(code={}),
        create_observation(status="registered"),
        create_observation(dataAbsentReason={"text": "error"}),
        create_observation(valueInteger=140, focus=[{"display": "Fetus"}]),
        create_observation(valueInteger=1, subject=create_reference("#patient")),
        create_observation(valueInteger=1, subject=create_reference("Group/1")),
        create_report(["Observation/absent"]),
        create_encounter(start=None, end=None),
        {"visit_occurrence": [create_visit() | {"visit_start_date": None, "visit_start_datetime": None}]},
        {
            "visit_detail": [
                {"person_id": 1, "visit_detail_concept_id": 9201, "visit_detail_start_date": "2023-05-02"}
            ]
        },
        {"person": [{"person_id": 1, "year_of_birth": None}]},
    ],
)
def test_a_record_without_an_event_is_counted_and_not_imported(target, record):
    import_records(target, [create_patient(id="2")])
    (file,) = import_records(target, [record] if "resourceType" in record else record).files
    assert (file.imported_row_count, {item.row_count for item in file.diagnostics.values()}) == (0, {1})
    assert {row["subject_id"] for row in target.read_stored_rows()} == {2}


def test_a_file_that_is_no_ndjson_is_named(target, tmp_path):
    export = write_fhir_export(tmp_path / "export", [create_patient()])
    (export / "bundle.json").write_text(json.dumps(create_observation(), indent=2))
    assert "bundle.json" in target.import_export("fhir", export)
