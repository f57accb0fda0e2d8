"""A billed record or a late result is no feature before it is known."""

import itertools

import polars as pl
import pytest

from mtfed.data.event_pass import find_last_events
from mtfed.data.importing import result_times
from mtfed.data.meds.reader import MedsReader
from mtfed.protocol.definition import FeatureSpec
from tests.data.samples import list_events, read_events
from tests.data.standard_records import (
    ADMISSION,
    COLLECTION,
    CREATININE_CODE,
    DAY,
    DISCHARGE,
    HL7,
    HOUR,
    SEPSIS_CODE,
    SNOMED,
    ImportTarget,
    accept_refusal,
    create_condition,
    create_diagnosis,
    create_encounter,
    create_measurement,
    create_observation,
    create_reference,
    create_report,
    create_resource,
    create_visit,
    format_instant,
    run_command,
)
from tests.support.exports import create_concept, write_fhir_export
from tests.support.open_bugs import create_open_case, mark_open_bug


@pytest.fixture
def target(tmp_path):
    return ImportTarget(tmp_path)


@pytest.mark.parametrize("visit_id", [None, 99, 0])
def test_a_diagnosis_of_an_unknown_visit_is_not_known_at_the_admission(target, visit_id):
    with accept_refusal("visit_occurrence_id"):
        diagnosis = create_diagnosis(visit_occurrence_id=visit_id)
        target.import_omop(visit_occurrence=[create_visit()], condition_occurrence=[diagnosis])
        assert all(time >= DISCHARGE for time in target.list_known_times(SEPSIS_CODE))


@pytest.mark.parametrize("status", [32896, 4230359, 32895, 32911, 32893])
def test_a_final_or_death_diagnosis_is_known_at_the_discharge(target, status):
    diagnosis = create_diagnosis(ADMISSION + HOUR, condition_status_concept_id=status)
    target.import_omop(visit_occurrence=[create_visit()], condition_occurrence=[diagnosis])
    assert target.list_known_times(SEPSIS_CODE) == [DISCHARGE]


@pytest.mark.parametrize("encounter", ["stay", "ward"])
def test_a_billed_diagnosis_of_a_ward_is_known_when_the_whole_stay_ends(target, encounter):
    ward = create_encounter("ward", end=ADMISSION + 10 * HOUR, partOf=create_reference("Encounter/stay"))
    condition = create_condition(encounter=create_reference(f"Encounter/{encounter}"))
    target.import_fhir(create_encounter(), ward, condition)
    assert target.list_known_times(SEPSIS_CODE) == [DISCHARGE]


@pytest.mark.parametrize("is_translated", [False, True])
def test_each_coding_of_a_billed_procedure_is_known_at_the_discharge(target, is_translated):
    code = create_concept("http://www.cms.gov/Medicare/Coding/ICD10", "5A1945Z")
    code["coding"] += [{"system": SNOMED, "code": "40617009"}] * is_translated
    elements = {"encounter": create_reference("Encounter/stay"), "status": "completed", "code": code}
    procedure = create_resource("Procedure", "a", performedDateTime=format_instant(ADMISSION), **elements)
    target.import_fhir(create_encounter(), procedure)
    times = target.list_known_times("ICD10PCS//5A1945Z") + target.list_known_times("SNOMED//40617009")
    assert set(times) == {DISCHARGE}


@pytest.mark.parametrize("has_reference", [True, False])
def test_a_discharge_diagnosis_with_an_earlier_onset_is_known_at_the_discharge(target, has_reference):
    use = create_concept(f"{HL7}diagnosis-role", "DD")
    stay = create_encounter(diagnosis=[{"condition": create_reference("Condition/diagnosis"), "use": use}])
    elements = {"encounter": create_reference("Encounter/stay")} if has_reference else {}
    target.import_fhir(stay, create_condition(onsetDateTime=format_instant(ADMISSION - DAY), **elements))
    assert target.list_known_times(SEPSIS_CODE) == [DISCHARGE]


@pytest.mark.parametrize("is_in_report", [True, False])
def test_a_member_of_a_panel_is_known_when_the_report_is_issued(target, is_in_report):
    panel = create_observation("panel", "600-7", hasMember=[create_reference("Observation/organism")])
    organism = create_observation("organism", "634-6", valueString="Escherichia coli")
    report = create_report(["Observation/panel", *["Observation/organism"] * is_in_report], DISCHARGE)
    target.import_fhir(panel, organism, report)
    assert target.list_known_times("LOINC//634-6") == [DISCHARGE]


@pytest.mark.parametrize("name", ["died", "In-hospital_death", "mortality_30d", "Readmitted", "ICU LOS"])
def test_an_outcome_column_of_a_wide_table_is_not_known_at_the_admission(target, name):
    rows = "".join(f"{index},{ADMISSION},{70 + index},{index % 2}\n" for index in range(40))
    with accept_refusal(name):
        target.import_text(f"subject_id,time,heart_rate,{name}\n" + rows, "--wide")
        assert ADMISSION not in target.list_known_times(name)


@pytest.mark.parametrize("time", [ADMISSION, ADMISSION.date(), ""])
def test_an_outcome_column_is_a_feature_only_once_it_is_stated_to_be_known_at_the_start(target, time):
    rows = "".join(f"{index},{time},{70 + index},{index % 2},{index % 3}\n" for index in range(40))
    text = "subject_id,time,heart_rate,readmitted,prior_readmissions\n" + rows

    def list_known_codes():
        events = read_events(target.directory).remove(pl.col("time") > DISCHARGE)
        return dict(events["code"].value_counts().rows())

    expected = {"heart_rate": 40, "prior_readmissions": 40}
    assert "--rename 'readmitted=at_start'" in target.import_text(text, "--wide")
    assert list_known_codes() == expected
    target.import_text(text, "--wide", "--append", "--rename", "readmitted=at_start")
    assert list_known_codes() == expected | {"readmitted": 40}


@pytest.mark.parametrize("name", ["turnaround_minutes", "TAT", "result_delay_hours"])
def test_a_result_is_not_known_before_its_turnaround_time_has_passed(target, name):
    rows = "".join(f"{index},{COLLECTION},LACTATE,2.{index},180\n" for index in range(40))
    with accept_refusal(name):
        target.import_text(f"subject_id,time,code,numeric_value,{name}\n" + rows)
        assert min(target.list_known_times("LACTATE")) >= COLLECTION + 3 * HOUR


def test_a_turnaround_time_beside_the_result_time_needs_no_answer(target):
    header = "subject_id,time,code,numeric_value,turnaround_minutes,result_time"
    target.import_text(f"{header}\n1,{COLLECTION},LACTATE,2.1,180,{COLLECTION + 3 * HOUR}\n")
    assert target.list_known_times("LACTATE") == [COLLECTION + 3 * HOUR]


def test_a_measurement_with_a_name_like_an_outcome_needs_no_answer(target):
    target.import_text(f"subject_id,time,dead_space,blood_loss,TAT\n1,{COLLECTION},150,20,4\n", "--wide")
    assert target.list_known_times("dead_space") == [COLLECTION]


@mark_open_bug("times that are all written in UTC give days of UTC")
def test_a_dated_result_is_not_known_before_its_day_ends_west_of_utc(target):
    rows = f"1,{format_instant(ADMISSION)},HR,80\n1,{ADMISSION.date()},LACTATE,4.2\n"
    end_in_new_york = ADMISSION.replace(hour=4, minute=0) + DAY
    with accept_refusal("time_zone"):
        target.import_text("subject_id,time,code,numeric_value\n" + rows)
        assert target.list_known_times("LACTATE")[0] >= end_in_new_york


def test_an_omop_culture_result_is_not_known_when_its_specimen_is_taken(target):
    concept = {"concept_id": 3023368, "vocabulary_id": "LOINC", "concept_code": "600-7"}
    culture = create_measurement(measurement_concept_id=3023368, unit_concept_id=0)
    with accept_refusal("delay"):
        target.import_omop(measurement=[culture], concept=[concept])
        assert target.list_known_times("LOINC//600-7")[0] > COLLECTION


def test_an_omop_laboratory_result_is_not_known_when_its_specimen_is_taken(target):
    with accept_refusal("delay"):
        target.import_omop(measurement=[create_measurement()])
        assert target.list_known_times(CREATININE_CODE)[0] > COLLECTION


@pytest.mark.parametrize(
    ("cells", "minutes"),
    [
        ({"measurement_concept_id": 0, "measurement_type_concept_id": 32856}, 120),
        ({"measurement_concept_id": 3027315}, 30),
        ({"measurement_concept_id": 3027018}, 0),
        ({"value_as_number": None}, 0),
        create_open_case({}, 390, reason="OMOP has no result time, and 5% of results take over 6.5 hours"),
    ],
    ids=["local_test", "blood_gas", "heart_rate", "no_result", "late_result"],
)
def test_an_omop_result_is_known_when_it_is_reported(target, cells, minutes):
    target.import_omop(measurement=[create_measurement(measurement_source_value="HCG", **cells)])
    assert target.list_known_times(None) == [COLLECTION + minutes * HOUR / 60]


def test_a_repeated_omop_result_gets_its_delay_and_still_shows_an_overlap(target, monkeypatch):
    results = [create_measurement(value_as_number=value) for value in (1, 2)]
    with monkeypatch.context() as patch:  # Release 0.5.0 stored no delay.
        patch.setattr(result_times, "delay_results", lambda rows: rows)
        target.import_omop(measurement=results)
    target.import_omop(measurement=[results[0], results[1] | {"value_as_number": 3}])
    assert [row["numeric_value"] for row in target.read_stored_rows()] in ([1, 3], [3, 1])
    assert target.list_known_times(CREATININE_CODE) == [COLLECTION + 2 * HOUR] * 2
    run_command("data", "undo", target.directory)
    assert target.list_known_times(CREATININE_CODE) == [COLLECTION] * 2


def test_a_repeated_export_does_not_delay_a_charted_copy_of_a_laboratory_result(target):
    cells = {"measurement_concept_id": 0, "measurement_source_value": "HCG"}
    results = [create_measurement(measurement_type_concept_id=kind, **cells) for kind in (32856, 32817)]
    for other in range(2):
        target.import_omop(measurement=[*results, create_measurement(person_id=2 + other)])
        assert target.list_known_times("MEASUREMENT//HCG") == [COLLECTION, COLLECTION + 2 * HOUR]


def test_an_omop_culture_without_a_result_is_known_when_its_specimen_is_taken(target):
    concept = {"concept_id": 3023368, "vocabulary_id": "LOINC", "concept_code": "600-7"}
    culture = create_measurement(measurement_concept_id=3023368, unit_concept_id=0, value_as_number=None)
    target.import_omop(measurement=[culture], concept=[concept])
    assert target.list_known_times("LOINC//600-7") == [COLLECTION]


@pytest.mark.parametrize("cells", [{"condition_status_concept_id": 32899}, {"visit_occurrence_id": 99}])
def test_a_diagnosis_that_is_charted_during_a_stay_keeps_its_time(target, cells):
    diagnosis = create_diagnosis(ADMISSION + HOUR, **cells)
    target.import_omop(visit_occurrence=[create_visit()], condition_occurrence=[diagnosis])
    assert target.list_known_times(SEPSIS_CODE) == [ADMISSION + HOUR]


@pytest.mark.parametrize(
    ("visit_id", "time"), [(2, ADMISSION + HOUR), (None, ADMISSION + HOUR), (0, ADMISSION + 2 * DAY)]
)
def test_a_billed_diagnosis_waits_for_the_outer_one_of_two_nested_stays(target, visit_id, time):
    inner_stay = create_visit(ADMISSION + HOUR, ADMISSION + DAY, visit_occurrence_id=2)
    diagnosis = create_diagnosis(time, visit_occurrence_id=visit_id, condition_type_concept_id=32821)
    target.import_omop(visit_occurrence=[create_visit(), inner_stay], condition_occurrence=[diagnosis])
    assert target.list_known_times(SEPSIS_CODE) == [DISCHARGE]


def test_a_diagnosis_of_a_ward_waits_until_a_later_export_ends_the_stay(target):
    period = ADMISSION - HOUR, ADMISSION + 10 * HOUR
    ward = create_encounter("ward", *period, partOf=create_reference("Encounter/stay"))
    condition = create_condition(encounter=create_reference("Encounter/ward"))
    target.import_fhir(create_encounter(end=None, status="in-progress"), ward, condition)
    assert [time.year for time in target.list_known_times(SEPSIS_CODE)] == [9999]
    target.import_fhir(create_encounter())
    assert target.list_known_times(SEPSIS_CODE) == [DISCHARGE]


def test_an_encounter_that_lists_a_stored_diagnosis_moves_it_until_it_is_undone(target):
    condition = create_condition(onsetDateTime=format_instant(ADMISSION - DAY))
    target.import_fhir(create_encounter(), condition)
    target.import_fhir(create_encounter(diagnosis=[{"condition": create_reference("Condition/diagnosis")}]))
    target.import_fhir(condition)
    assert target.list_known_times(SEPSIS_CODE) == [DISCHARGE]
    for _ in range(2):
        run_command("data", "undo", target.directory)
    assert target.list_known_times(SEPSIS_CODE) == [ADMISSION - DAY]


def test_a_comorbidity_that_was_recorded_before_a_stay_keeps_its_time(target):
    stay = create_encounter(diagnosis=[{"condition": create_reference("Condition/diagnosis")}])
    target.import_fhir(stay, create_condition(recordedDate=format_instant(ADMISSION - 9 * DAY)))
    assert target.list_known_times(SEPSIS_CODE) == [ADMISSION - 9 * DAY]


def test_a_member_of_nested_panels_is_known_when_the_outer_one_is_issued(target):
    members = {name: [create_reference(f"Observation/{name}")] for name in ("outer", "inner", "organism")}
    target.import_fhir(
        create_observation("outer", "600-7", hasMember=members["inner"], issued=format_instant(DISCHARGE)),
        create_observation("inner", "29576-6", hasMember=members["organism"] + members["outer"]),
        create_observation("organism", "634-6", valueString="Escherichia coli"),
    )
    assert target.list_known_times("LOINC//634-6") == [DISCHARGE]


def test_a_report_of_a_later_export_delays_its_stored_result_until_it_is_undone(target):
    target.import_fhir(result := create_observation(valueQuantity={"value": 1.1}))
    target.import_fhir(create_report(["Observation/result"], DISCHARGE))
    assert target.list_known_times(CREATININE_CODE) == [DISCHARGE]
    target.import_fhir(result, create_encounter())
    assert target.list_known_times(CREATININE_CODE) == [DISCHARGE]
    for _ in range(2):
        run_command("data", "undo", target.directory)
    assert target.list_known_times(CREATININE_CODE) == [COLLECTION]


def test_a_later_report_undoes_no_correction_of_a_missed_export(target, tmp_path):
    target.import_fhir(create_observation(valueQuantity={"value": 9}), create_encounter())
    target.import_fhir(create_report(["Observation/result"], DISCHARGE))
    export = write_fhir_export(tmp_path / "missed", [create_observation(valueQuantity={"value": 4})])
    options = "--format", "fhir", "--append", "--export-order", "older"
    run_command("data", "import", export, *options, "--output-directory", target.directory)
    assert [row["numeric_value"] for row in target.read_stored_rows(CREATININE_CODE)] == [4]
    assert target.list_known_times(CREATININE_CODE) == [DISCHARGE]


@pytest.mark.parametrize(("name", "day_count"), [("Urine culture", 5), ("UA with reflex to culture: WBC", 0)])
def test_only_a_local_culture_itself_is_delayed(target, name, day_count):
    target.import_omop(
        measurement=[create_measurement(measurement_concept_id=0, measurement_source_value=name)]
    )
    assert target.list_known_times(f"MEASUREMENT//{name}") == [COLLECTION + day_count * DAY]


@pytest.mark.parametrize("column", ["measurement_source_value", "measurement_source_concept_id"])
def test_the_source_names_a_culture_of_any_concept(target, column):
    concept = {"concept_id": 2 * 10**9, "vocabulary_id": "local", "concept_code": "7"}
    concept |= {"domain_id": "Measurement", "concept_name": "URINE CULTURE"}
    cell = concept["concept_name" if column.endswith("value") else "concept_id"]
    culture = create_measurement(measurement_concept_id=4024509, **{column: cell})
    target.import_omop(measurement=[culture], concept=[concept])
    assert target.list_known_times(None) == [COLLECTION + 5 * DAY]


def test_the_assumed_time_of_a_culture_is_no_prediction_time(target):
    culture = create_measurement(measurement_concept_id=0, measurement_source_value="Urine culture")
    heart_rate = create_measurement(COLLECTION + HOUR, measurement_concept_id=3027018)
    target.import_omop(measurement=[culture, heart_rate])
    rows = find_last_events(MedsReader(target.directory), [FeatureSpec(code="LOINC//8867-4")])
    assert rows["prediction_time"].to_list() == [COLLECTION + HOUR]


@pytest.mark.parametrize(
    ("exports", "status"),
    [
        *itertools.product([[(0, 1, 2, 3)], [(0, 1), (2,), (3,)]], ["preliminary", "final"]),
        ([(0, 1), (3,), (2,)], "preliminary"),
        create_open_case(
            [(0, 1), (3,), (2,)], "final", reason="without its result, the report equals a summary"
        ),
    ],
)
def test_a_final_result_is_not_known_at_its_preliminary_report(target, exports, status):
    resources = [
        create_observation(valueString="No growth", status="preliminary"),
        create_report(["Observation/result"], COLLECTION + DAY) | {"status": status},
        create_observation(valueString="E. coli"),
        create_report(["Observation/result"], DISCHARGE),
    ]
    for indexes in exports:
        target.import_fhir(*(resources[index] for index in indexes))
    events = read_events(target.directory).filter(pl.col("code").str.ends_with("E. COLI"))
    assert events["time"].to_list() == [DISCHARGE]


def create_results_of_report(is_in_panel, *results):
    """Return the reference of a report to the Observation `result`, and the resources."""
    panel = create_observation("panel", "24321-2", hasMember=[create_reference("Observation/result")])
    return ("Observation/panel", [panel, *results]) if is_in_panel else ("Observation/result", results)


@pytest.mark.parametrize("is_in_panel", [False, True])
@pytest.mark.parametrize("history", ["single", "repeated", "preliminary"])
@pytest.mark.parametrize(
    "identifier", [create_open_case("report", reason="it equals a report that also corrects the result"), ""]
)
def test_an_extended_report_does_not_delay_an_unchanged_result(target, is_in_panel, history, identifier):
    result = create_observation(valueQuantity={"value": 2})
    preliminary = create_observation(valueQuantity={"value": 1}, status="preliminary")
    earlier = {"single": [], "repeated": [result], "preliminary": [preliminary]}[history]
    name, results = create_results_of_report(is_in_panel, *earlier, result)
    reports = [create_report([name], COLLECTION + DAY), create_report([name, "Observation/added"], DISCHARGE)]
    if history == "preliminary":
        reports.insert(0, create_report([name], COLLECTION + HOUR) | {"status": "preliminary"})
    added = create_observation("added", "2524-7", valueQuantity={"value": 5})
    target.import_fhir(*results, added, *(report | {"id": identifier} for report in reports))
    assert target.list_known_times(CREATININE_CODE) == [COLLECTION + DAY]
    assert target.list_known_times("LOINC//2524-7") == [DISCHARGE]


@pytest.mark.parametrize("is_in_panel", [False, True])
@pytest.mark.parametrize(
    "evidence",
    [
        "earlier_version",
        "status",
        create_open_case("stored_version", reason="the export alone equals a result and a later summary"),
    ],
)
def test_a_corrected_result_is_not_known_at_another_earlier_report(target, is_in_panel, evidence):
    correction = create_observation(valueQuantity={"value": 7})
    correction |= {"status": "corrected"} if evidence == "status" else {}
    name, earlier = create_results_of_report(is_in_panel, create_observation(valueQuantity={"value": 2}))
    earlier = [*earlier, create_report([name], COLLECTION + HOUR)]
    if evidence == "stored_version":
        target.import_fhir(*earlier)
    target.import_fhir(
        *earlier * (evidence == "earlier_version"),
        *create_results_of_report(is_in_panel, correction)[1],
        create_report([name], COLLECTION + DAY) | {"id": "other"},
        create_report([name], DISCHARGE),
    )
    events = list_events(target.directory, CREATININE_CODE)
    assert [time for _, time, _, value in events if value == 7] == [DISCHARGE]


@pytest.mark.parametrize("added", [[], ["Observation/added"]])
def test_a_report_that_is_issued_again_replaces_its_first_version(target, added):
    first_report = create_report(["Observation/result"], COLLECTION + HOUR)
    target.import_fhir(create_observation(valueQuantity={"value": 2}), first_report)
    reports = first_report, create_report(["Observation/result", *added], DISCHARGE)
    target.import_fhir(create_observation(valueQuantity={"value": 7}), *reports)
    events = list_events(target.directory, CREATININE_CODE)
    assert [time for _, time, _, value in events if value == 7] == [DISCHARGE]


def test_a_version_without_a_result_is_no_change(target):
    results = create_observation(status="registered"), create_observation(valueQuantity={"value": 2})
    summary = create_report(["Observation/result"], DISCHARGE) | {"id": "summary"}
    target.import_fhir(*results, create_report(["Observation/result"], COLLECTION + HOUR), summary)
    assert target.list_known_times(CREATININE_CODE) == [COLLECTION + HOUR]


def test_a_member_that_a_panel_gains_is_not_known_at_the_panels_first_report(target):
    panels = (
        create_observation("panel", "24321-2", hasMember=[create_reference(f"Observation/{name}")])
        for name in ("other", "result")
    )
    reports = (create_report(["Observation/panel"], time) for time in (COLLECTION + DAY, DISCHARGE))
    target.import_fhir(*panels, *reports, create_observation(valueQuantity={"value": 2}))
    assert target.list_known_times(CREATININE_CODE) == [DISCHARGE]


@pytest.mark.parametrize("type_concept_id", [32856, 32817])
def test_a_concept_that_was_stored_without_its_name_becomes_a_culture(target, type_concept_id):
    """Release 0.5.0 stored no such name. Only the second export has it."""
    concept = {"concept_id": 4024509, "vocabulary_id": "SNOMED", "concept_code": "117010004"}
    cells = {"measurement_concept_id": 4024509, "measurement_type_concept_id": type_concept_id}
    cultures = [create_measurement(COLLECTION + day * DAY, **cells) for day in range(3)]
    target.import_omop(measurement=cultures[:1], concept=[concept])
    before = target.list_known_times(None)
    concept |= {"domain_id": "Measurement", "concept_name": "Urine culture"}
    target.import_omop(measurement=cultures[:2], concept=[concept])
    target.import_omop(measurement=cultures)
    assert target.list_known_times(None) == [COLLECTION + day * DAY for day in (5, 6, 7)]
    for _ in range(2):
        run_command("data", "undo", target.directory)
    target.import_omop(measurement=cultures[:1])
    assert target.list_known_times(None) == before


def test_a_later_report_does_not_delay_a_result_with_its_own_time(target):
    target.import_fhir(
        create_observation(valueQuantity={"value": 1}, issued=format_instant(COLLECTION + HOUR))
    )
    target.import_fhir(create_report(["Observation/result"], DISCHARGE))
    assert target.list_known_times(CREATININE_CODE) == [COLLECTION + HOUR]


@pytest.mark.parametrize("first_end", ["1900-01-01 00:00:00", ADMISSION + HOUR])
def test_a_wrong_end_of_a_wide_row_releases_no_outcome(target, first_end):
    for end in (first_end, DISCHARGE):
        text = f"subject_id,time,end_time,age,severity\n1,{ADMISSION},{end},70,4\n"
        target.import_text(text, "--wide", "--append", "--rename", "age=at_start")
        assert ADMISSION not in target.list_known_times("severity")
    (row,) = target.read_stored_rows("severity")
    assert (row["known_time"], row.get("previous_versions")) == (DISCHARGE, None)


def test_the_earlier_concept_of_a_billing_diagnosis_is_billed(target):
    diagnosis = create_diagnosis(ADMISSION + HOUR, condition_type_concept_id=32019)
    target.import_omop(visit_occurrence=[create_visit()], condition_occurrence=[diagnosis])
    assert target.list_known_times(SEPSIS_CODE) == [DISCHARGE]


def test_a_diagnosis_belongs_to_the_stay_in_which_it_was_recorded(target):
    times = {"onsetDateTime": format_instant(ADMISSION - 2 * DAY), "recordedDate": format_instant(ADMISSION)}
    target.import_fhir(create_encounter(), create_condition(**times))
    assert target.list_known_times(SEPSIS_CODE) == [DISCHARGE]


@mark_open_bug("a correction without a known_time has no time of its own")
def test_a_correction_is_not_known_before_the_export_that_lacked_it(target):
    header, later_row = "subject_id,time,code,numeric_value,status\n", f"1,{DISCHARGE},HR,80,final\n"
    target.import_text(f"{header}1,{COLLECTION},K,4,final\n{later_row}")
    target.import_text(f"{header}1,{COLLECTION},K,7,corrected\n{later_row}", "--append")
    assert min(time for _, time, _, value in list_events(target.directory, "K") if value == 7) >= DISCHARGE


@pytest.mark.parametrize("is_one_export", [False, True])
def test_a_summary_does_not_delay_the_result_of_a_final_report(target, is_one_export):
    first = [
        create_observation(valueQuantity={"value": 1}),
        create_report(["Observation/result"], COLLECTION + HOUR),
    ]
    summary = [create_report(["Observation/result"], DISCHARGE) | {"id": "summary"}]
    for resources in [first + summary] if is_one_export else [first, summary]:
        target.import_fhir(*resources)
    assert target.list_known_times(CREATININE_CODE) == [COLLECTION + HOUR]


def test_an_outcomes_name_does_not_span_the_words_of_a_column(target):
    names = ["temperature_admission", "preadmission_creatinine", "GradeAtHour6", "MEDS_DEATH"]
    target.import_text(f"subject_id,time,{','.join(names)}\n1,{COLLECTION},37,1,2,1\n", "--wide")
    assert target.list_known_times(None) == [COLLECTION] * len(names)


def test_a_charted_copy_that_an_earlier_release_stored_is_not_added_again(target, monkeypatch):
    cells = {"measurement_concept_id": 0, "measurement_source_value": "HCG"}
    results = [create_measurement(measurement_type_concept_id=kind, **cells) for kind in (32856, 32817)]
    with monkeypatch.context() as patch:  # Release 0.5.0 stored no delay.
        patch.setattr(result_times, "delay_results", lambda rows: rows)
        target.import_omop(measurement=results)
    target.import_omop(measurement=[*results, create_measurement(person_id=2)])
    assert len(target.read_stored_rows("MEASUREMENT//HCG")) == 2
