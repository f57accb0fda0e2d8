"""A stored row that a complete export omits is removed after one answer, and no other export removes any."""

import os
import random
from datetime import timedelta

import polars as pl
import pytest

from mtfed.data.importing import result_times
from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ImportOptions
from mtfed.data.importing.undo import undo_batch
from mtfed.protocol.errors import DataError
from tests.data.changing_records import SUBJECTS, create_history, create_resource, create_tables
from tests.data.samples import list_events
from tests.data.standard_records import (
    ADMISSION,
    DAY,
    DISCHARGE,
    create_death,
    create_diagnosis,
    create_measurement,
    create_observation,
    create_patient,
    create_time_cells,
    create_visit,
)
from tests.support.exports import write_fhir_export, write_omop_export
from tests.support.open_bugs import mark_open_bug

PERSONS = [{"person_id": subject, "year_of_birth": 1950, "gender_concept_id": 8507} for subject in (1, 2)]
RESULTS = [create_measurement(ADMISSION + timedelta(hours=hours)) for hours in range(30)]
OTHER_RESULT = create_measurement(ADMISSION + DAY, measurement_concept_id=3023103)
TABLES = {
    "person": PERSONS,
    "death": [create_death(DISCHARGE)],
    "visit_occurrence": [create_visit()],
    "condition_occurrence": [create_diagnosis(visit_occurrence_id=None)],
    "measurement": [*RESULTS, OTHER_RESULT],
}
REVISIONS = {
    "only_death": {"death": pl.DataFrame(TABLES["death"]).clear()},
    "stay_of_a_diagnosis": {"visit_occurrence": pl.DataFrame(TABLES["visit_occurrence"]).clear()},
    "billed_diagnosis": {"condition_occurrence": pl.DataFrame(TABLES["condition_occurrence"]).clear()},
    "result": {"measurement": RESULTS},
    "other_patient": {"measurement": [*RESULTS, OTHER_RESULT | {"person_id": 2}]},
    "other_time": {"measurement": [*RESULTS, OTHER_RESULT | create_time_cells("measurement", DISCHARGE)]},
}


@pytest.fixture
def append_export(tmp_path):
    """`content` is OMOP tables by name, or a list of FHIR resources. It returns the directory's events."""

    def run_import(content, name="meds", day=None, **options):
        path, is_omop = tmp_path / f"export_{len(list(tmp_path.iterdir()))}", isinstance(content, dict)
        if is_omop:
            write_omop_export(path, {table: pl.DataFrame(rows) for table, rows in content.items()})
        else:
            write_fhir_export(path, content)
        for file_path in () if day is None else path.iterdir():
            os.utime(file_path, ((ADMISSION + day * DAY).timestamp(),) * 2)
        options = ImportOptions(source_format="omop" if is_omop else "fhir", is_append=True, **options)
        import_csv([path], tmp_path / name, options=options)
        return list_events(tmp_path / name)

    return run_import


@pytest.mark.parametrize("revision", REVISIONS)
def test_a_revised_complete_export_equals_its_import_until_it_is_undone(append_export, tmp_path, revision):
    before, tables = append_export(TABLES), TABLES | REVISIONS[revision]
    with pytest.raises(DataError, match="--omitted-rows remove"):
        append_export(tables)
    assert append_export(tables, omitted_rows="remove") == append_export(tables, "expected") != before
    undo_batch(tmp_path / "meds")
    assert list_events(tmp_path / "meds") == before


@pytest.mark.parametrize(("answer", "expected_count"), [("keep", 9), ("remove", 7)])
def test_the_stored_answer_applies_to_omitted_fhir_resources(append_export, answer, expected_count):
    results = [create_observation(str(day), time=ADMISSION + day * DAY) for day in range(7)]
    append_export([create_patient(), *results])
    with pytest.raises(DataError, match="--omitted-rows remove"):
        append_export([create_patient(), results[0], *results[2:]])
    append_export([create_patient(), results[0], *results[2:]], omitted_rows=answer)
    assert len(append_export([create_patient(), results[0], *results[3:]])) == expected_count


@pytest.mark.parametrize("answer", [None, "remove"])
@pytest.mark.parametrize(
    "tables",
    [
        {"person": PERSONS, "measurement": RESULTS[-2:]},
        {"person": PERSONS, "measurement": TABLES["measurement"]},
        {"person": PERSONS[1:], "measurement": RESULTS, **REVISIONS["only_death"]},
        {"measurement": RESULTS},
        TABLES | {"measurement": RESULTS[:12]},
    ],
    ids=["changes", "fewer_tables", "other_patient", "no_persons", "cut_table"],
)
def test_a_partial_export_removes_nothing(append_export, tables, answer):
    before = append_export(TABLES)
    assert append_export(tables, omitted_rows=answer, export_order="newer") == before


def test_a_result_without_a_stored_delay_is_removed_after_it_has_got_one(append_export, monkeypatch):
    with monkeypatch.context() as patch:  # Release 0.5.0 stored no delay.
        patch.setattr(result_times, "delay_results", lambda rows: rows)
        append_export(TABLES)
    append_export(TABLES, export_order="newer")
    tables = TABLES | REVISIONS["result"]
    assert append_export(tables, omitted_rows="remove") == append_export(tables, "expected")


def test_an_export_of_the_last_days_needs_no_answer(append_export):
    """It also has a visit that began earlier, and a result that was reported late."""
    tables = {"person": PERSONS, "visit_occurrence": [create_visit()]}
    append_export(tables | {"measurement": RESULTS[:20]})
    assert len(append_export(tables | {"measurement": [RESULTS[1], *RESULTS[5:]]})) == 6 + len(RESULTS)


@pytest.mark.parametrize("first_index", [1, 2, 3])
def test_a_rolling_export_with_a_late_result_needs_no_answer(append_export, first_index):
    late_result = create_measurement(ADMISSION - DAY)
    append_export({"person": PERSONS, "measurement": RESULTS[:-3]})
    events = append_export({"person": PERSONS, "measurement": [late_result, *RESULTS[first_index:]]})
    assert len(events) == 5 + len(RESULTS)


def test_a_death_in_the_first_tenth_of_a_complete_export_raises_the_question(append_export):
    tables = {"person": PERSONS, "measurement": RESULTS}
    append_export(tables | {"death": [create_death(ADMISSION + timedelta(hours=1)) | {"person_id": 2}]})
    with pytest.raises(DataError, match=r"MEDS_DEATH.*--omitted-rows remove"):
        append_export(tables | REVISIONS["only_death"])


def test_a_complete_omop_export_removes_no_row_of_a_table(append_export, tmp_path):
    append_export(TABLES)
    (path := tmp_path / "registry.csv").write_text(f"subject_id,time,code\n2,{DISCHARGE},MEDS_DEATH\n")
    import_csv([path], tmp_path / "meds", options=ImportOptions(is_append=True))
    append_export(TABLES | REVISIONS["only_death"], omitted_rows="remove")
    assert [subject for subject, *_ in list_events(tmp_path / "meds", "MEDS_DEATH")] == [2]


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("style", ["omop", "omop_renumbered", "fhir"])
def test_complete_exports_in_any_order_equal_the_newest(append_export, style, seed):
    generator, deleted_numbers, exports = random.Random(seed), set(), []
    for day, records in enumerate(create_history(generator, 6, style)[2:]):
        deleted_numbers.add(generator.choice([key for key, item in records.items() if item.kind != "stay"]))
        kept = [item for number, item in records.items() if number not in deleted_numbers]
        if style == "fhir":
            patients = [create_patient(id=str(subject)) for subject in SUBJECTS]
            exports.append([*patients, *(create_resource(item, False) for item in kept)])
        else:
            persons = [PERSONS[0] | {"person_id": subject} for subject in SUBJECTS]
            exports.append({"person": persons} | create_tables(kept, day * (style != "omop")))
    last_day, answers = (
        -1,
        {
            "omitted_rows": "remove",
            "changed_results": "replace",
        },
    )
    for day in generator.sample(range(len(exports)), len(exports)):
        order = "older" if day < last_day else None
        actual, last_day = (
            append_export(exports[day], day=day, export_order=order, **answers),
            max(day, last_day),
        )
    assert actual == append_export(exports[-1], "expected")


@mark_open_bug("an export of some patients omits the others too")
def test_a_patient_that_a_complete_export_omits_is_removed(append_export):
    append_export(TABLES)
    events = append_export(TABLES | {"person": PERSONS[:1]}, omitted_rows="remove")
    assert {subject for subject, *_ in events} == {1}


@mark_open_bug("it equals a new row")
@pytest.mark.parametrize("revision", ["other_patient", "other_time"])
def test_a_row_that_an_export_of_changes_moves_is_stored_once(append_export, revision):
    before = append_export(TABLES)
    assert len(append_export({"measurement": REVISIONS[revision]["measurement"][-1:]})) == len(before)
