"""Importing FHIR R4 bulk exports."""

import gzip
import json
from datetime import datetime

import polars as pl
import pytest

from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ImportOptions
from mtfed.protocol.errors import DataError
from tests.data.samples import list_events
from tests.support.exports import (
    create_concept,
    create_fhir_resources,
    create_patients,
    write_fhir_export,
    write_meds_export,
)

PATIENTS = create_patients(12)
OPTIONS = ImportOptions(source_format="fhir", is_append=True)
RXNORM = "http://www.nlm.nih.gov/research/umls/rxnorm"
TIME, ISSUED, DISCHARGE = (datetime(2024, 5, day, hour, 20) for day, hour in ((1, 8), (1, 11), (6, 9)))


def format_time(time):
    return f"{time.replace(hour=time.hour + 8).isoformat()}+08:00"


def create_resource(resource_type, **elements):
    return {"resourceType": resource_type, "id": "a", "subject": {"reference": "Patient/1"}, **elements}


def create_observation(**elements):
    code, time = create_concept("http://loinc.org", "2160-0"), format_time(TIME)
    defaults = {"status": "final", "code": code, "effectiveDateTime": time, "valueQuantity": {"value": 1.5}}
    return create_resource("Observation", **defaults | elements)


def create_encounter(status="finished", **elements):
    period = {"start": format_time(TIME), "end": format_time(DISCHARGE)}
    return create_resource("Encounter", status=status, period=period, **{"class": {"code": "IMP"}} | elements)


@pytest.fixture
def import_resources(tmp_path):
    """Return the time, the code and the value of each event."""

    def run_import(*resources):
        export = write_fhir_export(tmp_path / f"export_{len(list(tmp_path.iterdir()))}", resources)
        import_csv([export], tmp_path / "meds", options=OPTIONS)
        return [event[1:] for event in list_events(tmp_path / "meds")]

    return run_import


@pytest.mark.parametrize("prefix", ["Patient/", "https://example.org/fhir/R4/Patient/", "urn:uuid:"])
def test_an_export_gives_the_events_of_the_cohort_with_each_form_of_reference(tmp_path, prefix):
    (export := tmp_path / "export/nested").mkdir(parents=True)
    text = "\r\n\r\n".join(map(json.dumps, reversed(create_fhir_resources(PATIENTS))))
    text = text.replace('"Patient/', f'"{prefix}').replace(
        '"Encounter/', f'"{prefix.replace("Patient", "Encounter")}'
    )
    (export / "ALL.NDJSON.GZ").write_bytes(gzip.compress(text.encode("utf-8-sig")))
    (export / "log.ndjson").write_text('{"eventId": "kickoff"}\n')
    assert not import_csv([export.parent], tmp_path / "meds", options=OPTIONS).warnings
    assert list_events(tmp_path / "meds") == list_events(write_meds_export(tmp_path / "expected", PATIENTS))
    assert import_csv([export], tmp_path / "meds", options=OPTIONS).event_changes.added_row_count == 0


def test_a_bundles_entries_refer_to_each_other_by_their_full_urls(import_resources):
    entries = [
        {"fullUrl": "urn:uuid:5", "resource": {"resourceType": "Patient", "id": "1", "gender": "male"}},
        {"resource": create_observation(subject={"reference": "urn:uuid:5"})},
    ]
    expected = [(None, "GENDER//M", None), (TIME, "LOINC//2160-0", 1.5)]
    assert import_resources({"resourceType": "Bundle", "entry": entries}) == expected


def test_a_result_is_known_when_it_or_its_report_is_issued(import_resources):
    report = create_resource(
        "DiagnosticReport",
        issued=format_time(DISCHARGE),
        result=[{"reference": f"Observation/{key}"} for key in "ab"],
    )
    observations = create_observation(issued=format_time(ISSUED)), create_observation(id="b")
    assert [time for time, *_ in import_resources(report, *observations)] == [ISSUED, DISCHARGE]


def test_a_panel_gives_its_components_and_each_kind_of_value_is_read(import_resources, tmp_path):
    values = [
        {"valueQuantity": {"value": "5", "comparator": "<", "unit": "mg per dL", "code": "mg/dL"}},
        {"valueInteger": 3},
        {"valueBoolean": False},
        {"valueString": "7.25"},
        {"valueCodeableConcept": {"coding": [{"code": "10828004", "display": "Positive (qualifier value)"}]}},
        {"dataAbsentReason": {"text": "unknown"}},
    ]
    codings = [
        {"system": "urn:local", "code": "x"},
        {"system": "urn:oid:2.16.840.1.113883.6.1", "code": "1-8"},
    ]
    components = [
        {"code": create_concept("http://example.org/labs", str(index))} | value
        for index, value in enumerate(values)
    ]
    import_resources(
        create_observation(valueQuantity=None, component=[*components, {"code": {"coding": codings}}])
    )
    assert pl.read_parquet(tmp_path / "meds/data").select(
        "code", "numeric_value", "text_value", "unit"
    ).rows() == [
        ("labs//0", 5, "<5", "mg/dL"),
        ("labs//1", 3, None, None),
        ("labs//2", None, "no", None),
        ("labs//3", 7.25, None, None),
        ("labs//4", None, "Positive", None),
        ("LOINC//1-8", None, None, None),
    ]


@pytest.mark.parametrize(
    "change",
    [
        create_observation(status="entered-in-error"),
        {"resourceType": "Observation", "id": "a", "status": "entered-in-error"},
        {"resourceType": "Bundle", "entry": [{"request": {"method": "DELETE", "url": "Observation/a"}}]},
    ],
)
def test_a_later_export_retracts_a_result_by_its_id(import_resources, change):
    subject = {"reference": "Patient/MRN-1"}
    import_resources(
        create_observation(subject=subject),
        create_observation(id="b", subject=subject, valueQuantity={"value": 2}),
    )
    assert import_resources(change | ({"subject": subject} if "subject" in change else {})) == [
        (TIME, "LOINC//2160-0", 2)
    ]


def test_an_amended_result_replaces_the_stored_one(import_resources):
    import_resources(create_observation(issued=format_time(ISSUED)))
    amended = create_observation(status="amended", issued=format_time(DISCHARGE), valueQuantity={"value": 2})
    assert import_resources(amended) == [(DISCHARGE, "LOINC//2160-0", 2)]


def test_what_did_not_take_place_is_no_event(import_resources):
    drug = {
        "medicationCodeableConcept": create_concept(RXNORM, "1191"),
        "effectiveDateTime": format_time(TIME),
    }
    condition = {"code": create_concept("http://snomed.info/sct", "1"), "recordedDate": format_time(TIME)}
    assert import_resources(
        create_resource("MedicationAdministration", status="completed", **drug),
        create_resource("MedicationAdministration", id="b", status="not-done", **drug),
        create_resource(
            "MedicationAdministration",
            id="c",
            status="completed",
            dosage={"method": {"text": "Not Given"}},
            **drug,
        ),
        create_resource("MedicationRequest", status="active", doNotPerform=True, **drug),
        create_resource("MedicationRequest", id="b", status="draft", **drug),
        create_resource("MedicationStatement", status="not-taken", **drug),
        create_resource("Condition", verificationStatus={"coding": [{"code": "refuted"}]}, **condition),
        create_resource("MedicationRequest", id="c", status="active", intent="proposal", **drug),
        create_resource(
            "Condition", id="b", verificationStatus={"coding": [{"code": "differential"}]}, **condition
        ),
        create_encounter("planned"),
        create_encounter("cancelled", id="b"),
        create_observation(status="cancelled"),
    ) == [(TIME, "RxNorm//1191", None)]


def test_a_medication_may_be_contained_or_in_an_earlier_export(import_resources):
    def create_medication(key):
        return {"resourceType": "Medication", "id": key, "code": create_concept(RXNORM, key)}

    def create_request(reference, **elements):
        elements |= {"authoredOn": format_time(TIME), "medicationReference": {"reference": reference}}
        return create_resource("MedicationRequest", id=reference[-1], **elements)

    import_resources(create_medication("1"), create_request("#2", contained=[create_medication("2")]))
    assert [code for _, code, _ in import_resources(create_request("Medication/1"))] == [
        "RxNorm//1",
        "RxNorm//2",
    ]


def test_a_diagnosis_without_a_time_waits_for_the_export_that_ends_its_encounter(import_resources):
    code = create_concept("http://hl7.org/fhir/sid/icd-10-cm", "A41.9")
    diagnosis = create_resource("Condition", code=code, encounter={"reference": "Encounter/a/_history/2"})
    problem = diagnosis | {
        "id": "b",
        "recordedDate": format_time(ISSUED),
        "category": [{"coding": [{"code": "problem-list-item"}]}],
    }
    known = [(TIME, "HOSPITAL_ADMISSION", None), (ISSUED, "ICD10CM//A41.9", None)]
    *events, (time, _, _) = import_resources(create_encounter("in-progress"), diagnosis, problem)
    assert (events, time.year) == (known, 9999)
    ended = [(DISCHARGE, name, None) for name in ("HOSPITAL_DISCHARGE", "ICD10CM//A41.9")]
    assert import_resources(create_encounter()) == known + ended


def test_a_part_of_a_stay_is_no_second_admission(import_resources):
    part = create_encounter(
        id="b", partOf={"reference": "Encounter/a"}, type=[create_concept("", "305351004")]
    )
    codes = [code for time, code, _ in import_resources(create_encounter(), part) if time == TIME]
    assert codes == ["HOSPITAL_ADMISSION", "ICU_ADMISSION"]


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("a.json", b"{}", r"has no file of FHIR resources, which is named \*.ndjson"),
        (
            "a.ndjson",
            b'{}\n{"resourceType": "Pat',
            "a.ndjson, line 2 is no FHIR R4 resource: Input data was truncated",
        ),
        ("a.ndjson.gz", gzip.compress(b"{}\n" * 99)[:-9], "cannot read .*a.ndjson.gz"),
        (
            "a.ndjson",
            json.dumps(create_encounter(**{"class": []})).encode(),
            r"line 1 is no FHIR R4 .*\$.class",
        ),
        (
            "a.ndjson",
            json.dumps(create_observation(subject={"reference": "Patient?identifier=1"})).encode(),
            "names no resource by its id",
        ),
    ],
    ids=["name", "truncated", "truncated_gzip", "release_5", "conditional_reference"],
)
def test_an_invalid_export_is_refused(tmp_path, name, content, message):
    (tmp_path / name).write_bytes(content)
    with pytest.raises(DataError, match=message):
        import_csv([tmp_path], tmp_path / "meds", options=OPTIONS)


def test_the_resource_types_without_events_are_named(tmp_path):
    export = write_fhir_export(tmp_path / "export", [create_observation(), create_resource("Goal")])
    assert import_csv([export], tmp_path / "meds", options=OPTIONS).warnings == [
        "resources of these types give no events: 1 'Goal'"
    ]


def test_a_directory_stays_readable_if_its_only_result_is_withdrawn(import_resources):
    import_resources(create_observation())
    assert import_resources(create_observation(valueQuantity=None, dataAbsentReason={})) == []
    assert import_resources(create_observation(status="corrected")) == [(TIME, "LOINC//2160-0", 1.5)]
