"""The templates give a stay its true label, or none. Unmarked cases are controls."""

import polars as pl
import pytest

from mtfed.protocol.errors import DataError
from tests.data.standard_records import (
    ADMISSION,
    COLLECTION,
    DATA_END,
    DAY,
    DISCHARGE,
    HOUR,
    PATIENT_DIED,
    STILL_PATIENT,
    ImportTarget,
    accept_refusal,
    create_death,
    create_encounter,
    create_measurement,
    create_observation,
    create_patient,
    create_quantity,
    create_reference,
    create_resource,
    create_time_cells,
    create_visit,
    format_instant,
    run_command,
)
from tests.support.open_bugs import create_open_case, mark_open_bug


@pytest.fixture
def target(tmp_path):
    return ImportTarget(tmp_path)


LAST_RESULT = create_measurement(DATA_END, person_id=2)
"""It completes the follow-up of subject 1."""
IN_HOSPITAL, DISCHARGED, DIED = range(3)
WEEK_END = ADMISSION + 7 * DAY


@pytest.mark.parametrize("hours", [6, 30])
def test_an_emergency_visit_before_a_fatal_stay_is_no_survived_stay(target, hours):
    end = ADMISSION - HOUR / 12
    visit = create_visit(end - hours * HOUR, end, visit_occurrence_id=2, visit_concept_id=9203)
    tables = {"death": [create_death(DISCHARGE)], "measurement": [LAST_RESULT]}
    target.import_omop(visit_occurrence=[visit, create_visit()], **tables)
    assert (set(target.derive_values("mortality")), target.derive_labels("readmission")) == ({True}, [])


@pytest.mark.parametrize("hours", [0, 3])
def test_a_death_before_the_recorded_discharge_gives_no_readmission_label(target, hours):
    death = create_death(DISCHARGE - hours * HOUR)
    target.import_omop(visit_occurrence=[create_visit()], death=[death], measurement=[LAST_RESULT])
    assert target.derive_labels("readmission") == []


@pytest.mark.parametrize("is_nested", [False, True])
@pytest.mark.parametrize(
    ("task", "column", "survival_values"),
    [
        ("mortality", "boolean_value", {False}),
        ("first_week_outcome", "integer_value", {DISCHARGED}),
        ("readmission", "boolean_value", {False, True}),
    ],
)
def test_intensive_care_within_a_fatal_stay_is_no_survived_stay(
    target, is_nested, task, column, survival_values
):
    end = ADMISSION + 19 * DAY
    inner = create_visit(ADMISSION + 2 * DAY, ADMISSION + 4 * DAY, visit_occurrence_id=2)
    visits = [create_visit(end=end), *[inner | {"visit_concept_id": 32037}] * is_nested]
    target.import_omop(visit_occurrence=visits, death=[create_death(end)], measurement=[LAST_RESULT])
    assert survival_values.isdisjoint(target.derive_values(task, column))


@pytest.mark.parametrize(
    "column",
    [
        "visit_type_concept_id",
        "discharged_to_concept_id",
    ],
)
def test_an_ongoing_stay_has_no_length(target, column):
    target.import_omop(visit_occurrence=[create_visit(**{column: STILL_PATIENT})])
    assert target.derive_labels("length_of_stay") == []


@pytest.mark.parametrize("is_planned", [False, True])
def test_a_planned_encounter_does_not_extend_the_follow_up(target, is_planned):
    subject = create_reference("Patient/2")
    result = create_observation(time=DISCHARGE + 3 * DAY, subject=subject, valueInteger=1)
    planned = create_encounter("planned", DATA_END, None, subject=subject, status="planned")
    target.import_fhir(create_encounter(), result, *[planned] * is_planned)
    assert target.derive_values("readmission", "float_value") == [pytest.approx(3)]


@pytest.mark.parametrize(
    ("value", "unit"),
    [(230, "10*3/uL"), (230_000, "/uL")],
)
def test_a_stable_platelet_count_in_two_units_is_no_sepsis(target, value, unit):
    time = COLLECTION + DAY
    with accept_refusal("/uL"):
        target.import_fhir(
            create_encounter(),
            create_observation("culture", "600-7", time, valueString="No growth"),
            create_observation("first", "777-3", valueQuantity=create_quantity(value, unit)),
            create_observation("second", "777-3", time, valueQuantity=create_quantity(228, "10*3/uL")),
            create_observation(time=DATA_END, subject=create_reference("Patient/2"), valueInteger=1),
        )
        assert True not in target.derive_values("sepsis_onset")


@pytest.mark.parametrize("local_code", ["21", "20"])
def test_a_discharge_home_is_no_death_whatever_its_local_code(target, local_code):
    visit = create_visit(discharged_to_concept_id=581476, discharged_to_source_value=local_code)
    with accept_refusal("discharged_to"):
        target.import_omop(visit_occurrence=[visit])
        assert target.derive_values("mortality") == [False]


@pytest.mark.parametrize("concept_id", [PATIENT_DIED, 32218])
def test_a_fatal_disposition_without_a_death_row_is_a_death(target, concept_id):
    target.import_omop(visit_occurrence=[create_visit(discharged_to_concept_id=concept_id)])
    assert target.derive_values("mortality") == [True]


@pytest.mark.parametrize(
    "death",
    [
        {"deceasedDateTime": format_instant(DISCHARGE)},
        {"deceasedBoolean": True},
    ],
)
def test_a_deceased_patient_is_no_survivor_without_a_warning(target, death):
    with accept_refusal("deceasedBoolean"):
        output = target.import_fhir(create_patient(**death), create_encounter())
        assert False not in target.derive_values("mortality") or "deceasedBoolean" in output


@pytest.mark.parametrize(
    ("discharge", "death"),
    [
        (ADMISSION + 3 * DAY, ADMISSION + 3 * DAY),
        (None, ADMISSION + 3 * DAY),
        (WEEK_END - HOUR, WEEK_END.date()),
    ],
)
def test_a_death_in_the_first_week_has_no_other_class(target, discharge, death):
    events = {"HOSPITAL_ADMISSION": ADMISSION, "HOSPITAL_DISCHARGE": discharge, "MEDS_DEATH": death}
    rows = [f"1,{time},{code}\n" for code, time in events.items() if time]
    rows += [f"2,{DATA_END},HOSPITAL_ADMISSION\n", f"2,{DATA_END + HOUR},HOSPITAL_DISCHARGE\n"]
    target.import_text("subject_id,time,code\n" + "".join(rows))
    labels = target.derive_labels("first_week_outcome")
    assert {row["integer_value"] for row in labels if row["subject_id"] == 1} <= {DIED}


@pytest.mark.parametrize("last_class", [2, 1])
def test_class_indexes_stay_numbers_if_the_first_file_lacks_the_higher_classes(target, tmp_path, last_class):
    rows = "".join(f"{subject},{DISCHARGE},{index}\n" for subject, index in enumerate((0, 1, last_class)))
    (path := tmp_path / "stage.csv").write_text("subject_id,prediction_time,integer_value\n" + rows)
    events = "".join(f"{subject},{ADMISSION},HR,8{subject}\n" for subject in range(3))
    target.import_text("subject_id,time,code,numeric_value\n" + events, "--labels", path)
    assert "boolean_value" not in pl.read_parquet(target.directory / "labels/stage/*.parquet").columns


@pytest.mark.parametrize("time", ["1900-01-01 00:00:00", "1970-01-01T00:00:00", "01.01.1900 00:00"])
@pytest.mark.parametrize("has_date", [False, True])
def test_a_death_with_a_placeholder_time_is_no_survival(target, time, has_date):
    death = {
        "person_id": 1,
        "death_date": str(DISCHARGE.date()) if has_date else time,
        "death_datetime": time,
    }
    target.import_omop(visit_occurrence=[create_visit()], death=[death], measurement=[LAST_RESULT])
    assert target.derive_values("mortality") == [True] * has_date


@pytest.mark.parametrize("concept_id", [f"{PATIENT_DIED}.0000000000", "4.216643e+06"])
def test_a_concept_may_be_written_as_a_decimal(target, concept_id):
    visits = [
        create_visit(discharged_to_concept_id=concept_id),
        create_visit(visit_occurrence_id=2, person_id=2, discharged_to_concept_id="0E-10"),
    ]
    target.import_omop(visit_occurrence=visits)
    assert target.derive_values("mortality") == [True, False]


@pytest.mark.parametrize("disposition", ["exp", "home"])
def test_a_finished_stay_without_an_end_is_not_in_hospital(target, disposition):
    outcome = {"hospitalization": {"dischargeDisposition": {"text": disposition}}}
    last_result = create_observation(time=DATA_END, subject=create_reference("Patient/2"))
    target.import_fhir(create_encounter(end=None, **outcome), last_result)
    assert target.derive_labels("first_week_outcome") == []


def test_a_death_after_a_finished_stay_without_an_end_has_no_label_until_the_end_is_exported(target):
    earlier = create_encounter("earlier", ADMISSION - 60 * DAY, ADMISSION - 55 * DAY)
    patient = create_patient(deceasedDateTime=format_instant(DISCHARGE + 30 * DAY))
    target.import_fhir(patient, earlier, create_encounter(end=None))
    assert target.derive_values("mortality") == [False]
    assert target.derive_values("length_of_stay", "float_value") == [5]
    target.import_fhir(create_encounter())
    assert target.derive_values("mortality") == [False, False]
    assert not target.read_stored_rows("HOSPITAL_DISCHARGE//UNDATED")


def test_a_finished_stay_without_an_end_keeps_the_labels_of_the_other_stays(target):
    later = create_encounter("later", ADMISSION + 100 * DAY, ADMISSION + 105 * DAY)
    ongoing = create_encounter("other", end=None, status="in-progress", subject=create_reference("Patient/2"))
    target.import_fhir(create_encounter(end=None), later, ongoing, create_observation(time=DATA_END))
    assert target.derive_values("first_week_outcome", "integer_value") == [DISCHARGED, IN_HOSPITAL]


def test_the_end_of_a_fatal_omop_stay_replaces_its_undated_death(target):
    visit = create_visit(discharged_to_concept_id=PATIENT_DIED)
    target.import_omop(visit_occurrence=[visit | {"visit_end_date": None, "visit_end_datetime": None}])
    assert target.read_stored_rows("UNDATED_DEATH")
    target.import_omop(visit_occurrence=[visit])
    assert (target.read_stored_rows("UNDATED_DEATH"), target.derive_values("mortality")) == ([], [True])


@mark_open_bug("in a hospital's export, the period ends with the patient's last record")
def test_follow_up_ends_with_the_observation_period(target):
    dates = {"observation_period_start_date": ADMISSION, "observation_period_end_date": DISCHARGE + 5 * DAY}
    tables = {"observation_period": [{"person_id": 1} | dates], "measurement": [LAST_RESULT]}
    target.import_omop(visit_occurrence=[create_visit()], **tables)
    assert target.derive_values("readmission", "float_value") == [5]


def test_a_visit_that_ends_at_a_maximum_time_is_open_whatever_its_date(target):
    visit = create_visit(visit_end_date=str(DISCHARGE.date()), visit_end_datetime="9999-12-31 00:00:00")
    target.import_omop(visit_occurrence=[visit])
    assert not target.read_stored_rows("HOSPITAL_DISCHARGE")


@pytest.mark.parametrize(
    "source_format",
    ["omop", "fhir", create_open_case("table", reason="a planned row equals one that was recorded then")],
)
def test_a_planned_medication_does_not_extend_the_follow_up(target, source_format):
    end_time, start_time = DISCHARGE + 2 * DAY, DISCHARGE + 80 * DAY
    if source_format == "omop":
        order = {"drug_exposure_id": 1, "person_id": 2, "drug_concept_id": 1321341}
        order |= create_time_cells("drug_exposure_start", start_time)
        result = create_measurement(end_time, person_id=2)
        target.import_omop(visit_occurrence=[create_visit()], measurement=[result], drug_exposure=[order])
    elif source_format == "fhir":
        order = create_resource("MedicationStatement", "order", effectiveDateTime=format_instant(start_time))
        order |= {"status": "active", "medicationCodeableConcept": {"text": "Warfarin"}}
        target.import_fhir(create_encounter(), create_observation(time=end_time), order)
    else:
        times = {"HOSPITAL_ADMISSION": ADMISSION, "HOSPITAL_DISCHARGE": DISCHARGE}
        times |= {"HR": end_time, "WARFARIN": start_time}
        target.import_text("subject_id,time,code\n" + "".join(f"1,{t},{code}\n" for code, t in times.items()))
    assert target.derive_values("readmission", "float_value") == [2]


@mark_open_bug("no window can end at the earlier of a week and the discharge")
def test_the_first_weeks_outcome_ignores_a_death_in_the_next_stay(target):
    first = create_encounter(end=ADMISSION + 2 * DAY)
    second = create_encounter("second", ADMISSION + 4 * DAY, ADMISSION + 6 * DAY)
    patient = create_patient(deceasedDateTime=format_instant(ADMISSION + 6 * DAY))
    target.import_fhir(first, second, patient, create_observation(time=DATA_END))
    assert target.derive_values("first_week_outcome", "integer_value") == [DISCHARGED, DIED]


@mark_open_bug("the deletion retracts the Patient's death, and none of the other resources")
def test_a_deleted_patient_is_no_survivor(target):
    target.import_fhir(create_patient(deceasedDateTime=format_instant(DISCHARGE)), create_encounter())
    deletion = {"resourceType": "Bundle", "entry": [{"request": {"method": "DELETE", "url": "Patient/1"}}]}
    target.import_fhir(deletion, create_patient(id="2"))
    assert False not in target.derive_values("mortality")


def test_an_undo_restores_no_own_labels_among_derived_ones(target, tmp_path):
    target.import_fhir(create_encounter(), create_encounter("other", subject=create_reference("Patient/2")))
    for subjects, label in (((1,), 1), ((1, 2), 0)):
        rows = "".join(f"{subject},{format_instant(ADMISSION + DAY)},{label}\n" for subject in subjects)
        (path := tmp_path / "mortality.csv").write_text(f"subject_id,prediction_time,label\n{rows}")
        run_command("data", "import", "--labels", path, "--append", "--output-directory", target.directory)
    (target.directory / "labels/mortality").rename(tmp_path / "own_labels")
    expected = target.derive_labels("mortality")
    run_command("data", "undo", target.directory)
    assert (len(expected), target.derive_labels("mortality")) == (2, expected)


@pytest.mark.parametrize(
    ("code", "values", "expected"),
    [
        ("2160-0", (1, 9999, 1), False),
        ("777-3", (220, 9999, 220), False),
        ("777-3", (220_000, 9998, 9000), True),
    ],
)
def test_a_sentinel_is_no_change_from_the_baseline(target, code, values, expected):
    rows = [f"{ADMISSION},HOSPITAL_ADMISSION,", f"{DISCHARGE},HOSPITAL_DISCHARGE,", f"{DATA_END},HR,80"]
    rows += [f"{COLLECTION + 4 * index * HOUR},LOINC//{code},{value}" for index, value in enumerate(values)]
    rows.append(f"{COLLECTION},LOINC//600-7,")
    target.import_text("subject_id,time,code,numeric_value\n" + "".join(f"1,{row}\n" for row in rows))
    assert any(target.derive_values("sepsis_onset")) == expected


@pytest.mark.parametrize("cell", ["72 h", "72 H"])
def test_a_label_in_hours_is_not_read_as_a_flagged_number(target, tmp_path, cell):
    (path := tmp_path / "stay.csv").write_text(f"subject_id,prediction_time,label\n1,{ADMISSION},{cell}\n")
    with pytest.raises(DataError, match=f"'{cell}' is not a number"):
        target.import_text(f"subject_id,time,code\n1,{ADMISSION},HR\n", "--labels", path)


@mark_open_bug("the sentinel is sought after the mapping's factor")
def test_a_converted_sentinel_is_no_change_from_the_baseline(target):
    rows = [f"{ADMISSION},HOSPITAL_ADMISSION,", f"{DISCHARGE},HOSPITAL_DISCHARGE,", f"{DATA_END},HR,80"]
    rows += [f"{COLLECTION},LOINC//600-7,", f"{COLLECTION},CREA,88", f"{COLLECTION + HOUR},CREA,9999"]
    target.import_text("subject_id,time,code,numeric_value\n" + "".join(f"1,{row}\n" for row in rows))
    mapping = "local_code,code,factor\nCREA,LOINC//2160-0,0.0113\n"
    (target.directory / "metadata/code_mapping.csv").write_text(mapping)
    assert not any(target.derive_values("sepsis_onset"))


@mark_open_bug("only a predicate that matches HOSPITAL_DISCHARGE//UNDATED sees that end")
def test_an_exact_discharge_code_gives_no_label_to_a_stay_with_an_unknown_end(target):
    target.import_fhir(create_encounter(end=None), create_observation(time=DATA_END))
    run_command("data", "templates", "--output-directory", target.parent / "tasks")
    path = target.parent / "tasks/first_week_outcome.yaml"
    path.write_text(path.read_text().replace("{regex: ^HOSPITAL_DISCHARGE}", "HOSPITAL_DISCHARGE"))
    assert target.derive_labels("first_week_outcome") == []
