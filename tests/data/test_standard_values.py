"""An import keeps the meaning of a result. Unmarked cases are controls."""

import polars as pl
import pytest
from deltalake import write_deltalake

from tests.data.standard_records import (
    COLLECTION,
    DISCHARGE,
    HL7,
    HOUR,
    SEPSIS_CODE,
    SEPSIS_CONCEPT,
    SNOMED,
    ImportTarget,
    accept_refusal,
    create_condition,
    create_measurement,
    create_observation,
    create_patient,
    create_reference,
    create_resource,
    format_instant,
    run_command,
)
from tests.support.exports import create_concept
from tests.support.open_bugs import mark_open_bug


@pytest.fixture
def target(tmp_path):
    return ImportTarget(tmp_path)


POUND_CONCEPT = {"concept_id": 8739, "vocabulary_id": "UCUM", "concept_code": "[lb_us]"}
REFUTED = {"system": f"{HL7}condition-ver-status", "code": "refuted"}
KNOWN_ABSENT = {"system": SNOMED, "code": "410516002"}


@pytest.mark.parametrize("is_defined", [True, False])
def test_a_weight_in_pounds_keeps_a_unit(target, is_defined):
    weights = [
        create_measurement(time, measurement_concept_id=3025315, unit_concept_id=unit, value_as_number=value)
        for time, unit, value in ((COLLECTION, 9529, 70.0), (DISCHARGE, 8739, 154.0))
    ]
    with accept_refusal("8739"):
        target.import_omop(measurement=weights, concept=[SEPSIS_CONCEPT, *[POUND_CONCEPT] * is_defined])
        assert [bool(row["unit"]) for row in target.read_stored_rows("LOINC//29463-7")] == [True, True]


@pytest.mark.parametrize(
    "coding",
    [{}, create_concept(f"{HL7}v3-NullFlavor", "UNK")],
)
def test_two_tests_with_an_unknown_coding_are_named_by_their_texts(target, coding):
    names = "Chloride", "Glucose"
    target.import_fhir(*(create_observation(n, code=coding | {"text": n}, valueInteger=99) for n in names))
    assert sorted(row["code"] for row in target.read_stored_rows()) == [f"TEXT//{name}" for name in names]


@pytest.mark.parametrize("numerator", [3, 0])
def test_a_ratio_is_not_stored_as_its_denominator(target, numerator):
    ratio = {"numerator": {"value": numerator}, "denominator": {"value": 100}}
    target.import_fhir(create_observation(valueRatio=ratio))
    (row,) = target.read_stored_rows()
    assert row["numeric_value"] != 100


def test_a_titer_below_the_limit_keeps_its_comparator(target):
    ratio = {"numerator": {"value": 1, "comparator": "<"}, "denominator": {"value": 40}}
    target.import_fhir(create_observation(valueRatio=ratio))
    (row,) = target.read_stored_rows()
    assert "<" in row["text_value"]


@pytest.mark.parametrize(
    "codings",
    [[REFUTED, KNOWN_ABSENT], [KNOWN_ABSENT, REFUTED]],
)
def test_a_refuted_condition_is_no_event_in_any_order_of_codings(target, codings):
    elements = {"recordedDate": format_instant(COLLECTION), "verificationStatus": {"coding": codings}}
    target.import_fhir(create_patient(), create_condition("problem-list-item", **elements))
    assert target.list_known_times(SEPSIS_CODE) == []


@pytest.mark.parametrize("values", [[0.8], [8.0, 0.8]])
def test_an_overwritten_delta_table_gives_only_its_current_rows(target, tmp_path, values):
    for value in values:
        table = pl.DataFrame([create_measurement(value_as_number=value)]).to_arrow()
        write_deltalake(tmp_path / "export/measurement", table, mode="overwrite")
    with accept_refusal("Delta"):
        target.import_export("omop", tmp_path / "export")
        assert [row["numeric_value"] for row in target.read_stored_rows()] == [pytest.approx(0.8)]


@mark_open_bug("the denominator of a fraction is dropped")
def test_two_visual_acuities_with_one_numerator_have_different_values(target):
    target.import_text(f"subject_id,time,code,text_value\n1,{COLLECTION},VA,6/15\n2,{COLLECTION},VA,6/30\n")
    first, second = (row["numeric_value"] for row in target.read_stored_rows())
    assert first is None or first != second


def test_the_source_value_na_is_sodium(target):
    target.import_omop(
        measurement=[create_measurement(measurement_concept_id=0, measurement_source_value="Na")]
    )
    assert [row["code"] for row in target.read_stored_rows()] == ["MEASUREMENT//Na"]


def test_a_placeholder_in_birth_datetime_does_not_replace_the_year_of_birth(target):
    target.import_omop(
        person=[{"person_id": 1, "year_of_birth": 1961, "birth_datetime": "1900-01-01 00:00:00"}]
    )
    assert [time.year for time in target.list_known_times("MEDS_BIRTH")] == [1961]


def test_a_corrected_medication_applies_to_later_exports_until_it_is_undone(target):
    def import_dose(number, *concepts):
        elements = {"status": "completed", "medicationReference": create_reference("Medication/m")}
        elements["effectiveDateTime"] = format_instant(COLLECTION + number * HOUR)
        medications = ({"resourceType": "Medication", "id": "m", "code": concept} for concept in concepts)
        target.import_fhir(create_resource("MedicationAdministration", str(number), **elements), *medications)
        return max(target.read_stored_rows(), key=lambda row: row["time"])["code"]

    assert import_dose(0, {"text": "Norepinephrine"}) == "TEXT//Norepinephrine"
    concept = create_concept("http://www.nlm.nih.gov/research/umls/rxnorm", "7512")
    assert import_dose(0, concept) == import_dose(1) == "RxNorm//7512"
    for _ in range(2):
        run_command("data", "undo", target.directory)
    assert import_dose(2) == "TEXT//Norepinephrine"
