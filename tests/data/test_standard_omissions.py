"""Each record of an export is imported, or reported with its reason. Unmarked cases are controls."""

import json
import warnings

import pytest

from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import MtfedError
from tests.data.samples import NOW, load_features, write_meds
from tests.data.standard_records import (
    CREATININE_CODE,
    HL7,
    INPATIENT_VISIT,
    SEPSIS_CODE,
    ImportTarget,
    accept_refusal,
    create_diagnosis,
    create_encounter,
    create_observation,
    create_patient,
    create_reference,
    create_report,
    create_visit,
)
from tests.support.exports import write_fhir_export


@pytest.fixture
def target(tmp_path):
    return ImportTarget(tmp_path)


OTHER_INPATIENT_CONCEPTS = [8971, 8920, 581382, 581384]
IDENTIFIER = {"system": "http://hospital.example/record-number", "value": "52"}


def count_admissions(target):
    return len(target.read_stored_rows("HOSPITAL_ADMISSION"))


@pytest.mark.parametrize("concept_id", [INPATIENT_VISIT, *OTHER_INPATIENT_CONCEPTS])
def test_each_inpatient_visit_concept_gives_an_admission(target, concept_id):
    with accept_refusal(str(concept_id)):
        target.import_omop(visit_occurrence=[create_visit(visit_concept_id=concept_id)])
        assert count_admissions(target) == 1


@pytest.mark.parametrize(
    ("system", "code"),
    [("v3-ActCode", "IMP"), ("v2-0004", "I")],
)
def test_each_inpatient_encounter_class_gives_an_admission(target, system, code):
    with accept_refusal(system):
        target.import_fhir(create_encounter(**{"class": {"system": HL7 + system, "code": code}}))
        assert count_admissions(target) == 1


@pytest.mark.parametrize("is_linked", [False, True])
def test_a_newborns_stay_within_the_mothers_is_an_admission(target, is_linked):
    elements = {"partOf": create_reference("Encounter/stay")} if is_linked else {}
    birth = create_encounter("birth", subject=create_reference("Patient/2"), **elements)
    target.import_fhir(create_encounter(), birth)
    assert count_admissions(target) == 2


@pytest.mark.parametrize("is_contained", [False, True])
def test_a_result_that_its_report_contains_is_imported(target, is_contained):
    result = create_observation(valueInteger=4)
    separate = [result, create_report(["Observation/result"])]
    resources = [create_report(["#result"], contained=[result])] if is_contained else separate
    target.import_fhir(create_patient(), *resources)
    assert [row["numeric_value"] for row in target.read_stored_rows(CREATININE_CODE)] == [4]


@pytest.mark.parametrize(
    "elements",
    [
        {},
        {"subject": {"identifier": IDENTIFIER}},
        {"start": None},
    ],
)
def test_an_encounter_is_imported_or_reported_as_skipped(target, elements):
    with accept_refusal("Encounter"):
        output = target.import_fhir(create_patient(identifier=[IDENTIFIER]), create_encounter(**elements))
        assert target.read_stored_rows("HOSPITAL_DISCHARGE") or "skipped" in output.lower()


@pytest.mark.parametrize("suffix", [".ndjson", ".json"])
def test_each_file_of_a_fhir_export_is_read_or_named(target, tmp_path, suffix):
    export = write_fhir_export(tmp_path / "export", [create_patient(), create_observation(valueInteger=1)])
    name = f"Observation.001{suffix}"
    (export / "Observation.000.ndjson").rename(export / name)
    with accept_refusal(name):
        output = target.import_export("fhir", export)
        assert target.read_stored_rows(CREATININE_CODE) or name in output


@pytest.mark.parametrize("code_count", [20, 120])
def test_a_predicate_may_list_many_codes_in_one_regular_expression(target, tmp_path, code_count):
    target.import_omop(visit_occurrence=[create_visit()], condition_occurrence=[create_diagnosis()])
    pattern = "|".join([SEPSIS_CODE, *(f"ICD10CM//S72.{index:03}" for index in range(code_count))])
    window = {"start": "trigger", "end": "start + 7d", "start_inclusive": True, "end_inclusive": True}
    definition = {
        "predicates": {"admission": {"code": "HOSPITAL_ADMISSION"}, "outcome": {"code": {"regex": pattern}}},
        "trigger": "admission",
        "windows": {"target": window | {"label": "outcome", "index_timestamp": "start"}},
    }
    (tmp_path / "tasks").mkdir()
    (tmp_path / "tasks/outcome.yaml").write_text(json.dumps(definition))
    try:
        outcome = target.derive_values("outcome")
    except MtfedError as error:
        outcome = error
    assert outcome == [True]


@pytest.mark.parametrize("year", ["1981", "1,981"])
def test_a_year_of_birth_may_have_a_thousands_separator(target, year):
    try:
        target.import_omop(person=[{"person_id": 1, "gender_concept_id": 8532, "year_of_birth": year}])
        outcome = [row["time"].year for row in target.read_stored_rows("MEDS_BIRTH")]
    except MtfedError as error:
        outcome = error
    assert outcome == [1981]


def test_a_mapping_line_that_matches_no_code_is_reported(tmp_path):
    events = [(subject, NOW, code, 80) for subject in range(30) for code in ("HR", "AGE", "VENTILATOR")]
    (directory := write_meds(tmp_path, events)).joinpath("metadata").mkdir(exist_ok=True)
    (directory / "metadata/code_mapping.csv").write_text("local_code,code\nVENTILATER,VENT\n")
    with accept_refusal("VENTILATER"), warnings.catch_warnings(record=True, action="always") as caught:
        load_features(directory, [FeatureSpec(code=code) for code in ("HR", "AGE", "VENT")])
        assert any("VENTILATER" in str(item.message) for item in caught)


def test_an_import_reports_each_unused_mapping_line(target, tmp_path):
    lines = "local_code,code\nOUTCOME_COPY,\nhr,PULSE\nSEX//F,GENDER//F\nKREA,CREATININE\n"
    (path := tmp_path / "mapping.csv").write_text(lines)
    events = f"subject_id,time,code,numeric_value\n1,{NOW},HR,80\n1,{NOW},SEX,F\n"
    output = " ".join(target.import_text(events, "--mapping", path).split())
    assert "has lines for 'KREA', 'OUTCOME_COPY', which no usable event has" in output
