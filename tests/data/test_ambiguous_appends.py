"""An append loses no OMOP visit and keeps no corrected row, or else asks."""

import contextlib

import pytest

from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ImportOptions
from mtfed.data.importing.undo import undo_batch
from mtfed.protocol.errors import DataError
from tests.data.samples import list_events
from tests.support.open_bugs import mark_open_bug

EVENT_HEADER = "subject_id,time,code,numeric_value\n"
OMOP_HEADERS = {
    "visit_occurrence": "visit_occurrence_id,person_id,visit_concept_id,visit_start_date,visit_end_date,"
    "discharged_to_concept_id\n",
    "condition_occurrence": "condition_occurrence_id,person_id,condition_concept_id,condition_start_date,"
    "condition_type_concept_id,visit_occurrence_id\n",
    "measurement": "measurement_id,person_id,measurement_concept_id,measurement_date,value_as_number\n",
}
SHORT_STAY, FATAL_STAY = "7,1,9201,2024-05-01,2024-05-01,0\n", "8,1,9201,2024-05-01,2024-05-09,4216643\n"


@pytest.fixture
def directory(tmp_path):
    return tmp_path / "meds"


@pytest.fixture
def append_export(tmp_path, directory):
    """`content` is the lines of a CSV file, or those of OMOP tables by name."""

    def run_import(content, **options):
        path = tmp_path / f"export_{len(list(tmp_path.iterdir()))}"
        if isinstance(content, str):
            (path := path.with_suffix(".csv")).write_text(EVENT_HEADER + content)
        else:
            path.mkdir()
            for name, lines in content.items():
                (path / f"{name}.csv").write_text(OMOP_HEADERS[name] + lines)
        source_format = {str: "table", dict: "omop"}[type(content)]
        import_csv(
            [path], directory, options=ImportOptions(source_format=source_format, is_append=True, **options)
        )

    return run_import


@pytest.mark.parametrize("answer", [None, "add"])
def test_the_end_of_another_stay_releases_no_diagnosis_of_an_open_stay(append_export, directory, answer):
    diagnosis = "1,1,320128,2024-05-01,32821,8\n"
    append_export({"visit_occurrence": "8,1,9201,2024-05-01,,0\n", "condition_occurrence": diagnosis})
    with contextlib.suppress(DataError):  # The import may ask instead.
        append_export({"visit_occurrence": SHORT_STAY}, changed_results=answer)
    assert [time.year for _, time, *_ in list_events(directory, "OMOP//320128")] == [9999]


def test_a_second_stay_of_one_date_removes_no_fatal_discharge(append_export, directory):
    append_export({"visit_occurrence": FATAL_STAY}, changed_results="replace")
    with contextlib.suppress(DataError):
        append_export({"visit_occurrence": SHORT_STAY})
    assert list_events(directory, "HOSPITAL_DISCHARGE//DIED")


def test_a_second_outpatient_visit_of_one_date_is_added(append_export, directory):
    for number in (7, 8):
        append_export(
            {"visit_occurrence": f"{number},1,9202,2024-05-01,2024-05-01,0\n"}, changed_results="add"
        )
    assert len(list_events(directory, "OUTPATIENT_VISIT")) == 2


@pytest.mark.parametrize(
    "other_correction",
    ["", "1,1,320128,2024-04-20,32817,\n", "1,3,201826,2024-05-01,32817,\n9,1,201826,2024-05-02,32817,\n"],
)
def test_a_correction_of_another_row_leaves_a_new_row_correctable(append_export, directory, other_correction):
    for lines in (
        "1,1,201826,2024-05-01,32817,\n",
        f"{other_correction}2,2,201826,2024-05-02,32817,\n",
        "2,2,320128,2024-05-02,32817,\n",
    ):
        append_export({"condition_occurrence": lines}, changed_results="replace")
    assert [code for subject, _, code, _ in list_events(directory) if subject == 2] == ["OMOP//320128"]


def test_a_complete_export_corrects_the_dates_and_outcome_of_an_only_stay(append_export, directory):
    others = "".join(f"{subject},{subject},9201,2024-05-01,2024-05-03,0\n" for subject in range(2, 50))
    for stay in ("1,1,9201,2024-04-01,2024-04-09,4216643\n", "1,1,9201,2024-05-01,2024-05-09,0\n"):
        append_export({"visit_occurrence": stay + others}, changed_results="replace")
    assert not list_events(directory, "HOSPITAL_DISCHARGE//DIED")


def test_a_complete_renumbered_export_corrects_a_result_under_add(append_export, directory):
    rows = ["1,3016723,2024-05-01 08:10,4", "1,3016723,2024-05-01 09:10,50"]
    for export in (rows, ["2,3016723,2024-05-02 08:10,1", rows[0], "1,3016723,2024-05-01 09:10,5"]):
        lines = "".join(f"{number},{row}\n" for number, row in enumerate(export, 1))
        append_export({"measurement": lines}, changed_results="add")
    assert [value for subject, *_, value in list_events(directory) if subject == 1] == [4, 5]


def test_a_complete_export_corrects_a_daily_result_without_a_question(append_export, directory):
    first = "1,2024-01-01 08:10,K,4\n"
    append_export(first)
    for value in (50, 5):
        append_export(f"{first}1,2024-01-02 07:10,HR,80\n1,2024-01-02 08:10,K,{value}\n")
    assert [value for *_, value in list_events(directory, "K")] == [4, 5]


def list_days(directory, code):
    return [time.day for _, time, *_ in list_events(directory, code)]


@pytest.mark.parametrize(("answer", "expected_days"), [("add", [1, 9]), ("replace", [9])])
def test_the_stored_answer_about_visits_decides_on_an_open_stay(
    append_export, directory, answer, expected_days
):
    append_export({"visit_occurrence": "7,1,9201,2024-05-01,,0\n"}, changed_results="replace")
    with pytest.raises(DataError, match="--changed-visits add"):
        append_export({"visit_occurrence": FATAL_STAY})
    append_export({"visit_occurrence": FATAL_STAY}, changed_visits=answer)
    append_export({"visit_occurrence": SHORT_STAY if answer == "add" else "9" + FATAL_STAY[1:]})
    assert list_days(directory, "HOSPITAL_DISCHARGE") == expected_days
    assert len(list_days(directory, "HOSPITAL_ADMISSION")) == len(expected_days)


def test_a_stay_keeps_its_diagnosis_if_it_ends_when_another_of_its_date_begins(append_export, directory):
    diagnosis = "1,1,320128,2024-05-01,32821,7\n"
    append_export({"visit_occurrence": "7,1,9201,2024-05-01,,0\n", "condition_occurrence": diagnosis})
    append_export({"visit_occurrence": f"{SHORT_STAY}8,1,9201,2024-05-01,,0\n"})
    append_export({"visit_occurrence": FATAL_STAY})
    assert list_days(directory, "HOSPITAL_DISCHARGE") == [1, 9]
    assert list_days(directory, "OMOP//320128") == [1]


@pytest.mark.parametrize("first_number", [1, 1000])
@pytest.mark.parametrize("answer", [None, "add"])
def test_a_complete_renumbered_export_needs_no_answer(append_export, directory, answer, first_number):
    def format_tables(number, visits, results):
        tables = {"visit_occurrence": visits, "measurement": results}
        return {
            name: "".join(f"{index},{row}\n" for index, row in enumerate(rows, number))
            for name, rows in tables.items()
        }

    visits = [f"{subject},9201,2024-05-01,2024-05-03,0" for subject in (2, 3, 4)]
    visits.append("5,9202,2024-05-01,2024-05-01,0")
    results = [f"{subject},3016723,2024-05-01 08:10,1" for subject in (2, 3)]
    for number, new_visits, new_results in (
        (
            1,
            ["6,9201,2024-05-01,2024-05-02,4216643", "7,9201,2024-05-01,,0"],
            ["6,3016723,2024-05-01 07:10,50"],
        ),
        (
            first_number,
            ["6,9201,2024-05-01,2024-05-04,0", "7,9201,2024-05-01,2024-05-05,0"],
            ["6,3016723,2024-05-01 07:10,5"],
        ),
    ):
        append_export(
            format_tables(number, visits + new_visits, results + new_results), changed_results=answer
        )
        visits.insert(0, "1,9201,2024-05-04,,0")
        results.insert(0, "1,3016723,2024-05-04 08:10,1")
    assert sorted(list_days(directory, "HOSPITAL_DISCHARGE")) == [3, 3, 3, 4, 5]
    assert len(list_days(directory, "HOSPITAL_ADMISSION")) == 6
    assert list_days(directory, "OUTPATIENT_VISIT") == [1]
    assert not list_events(directory, "HOSPITAL_DISCHARGE//DIED")
    assert sorted(value for *_, value in list_events(directory, "LOINC//2160-0")) == [1, 1, 1, 5]


def test_dissimilar_corrections_do_not_hide_another_correction_of_their_export(append_export, directory):
    append_export({"condition_occurrence": "".join(f"{n},{n},201826,2024-05-01,32817,\n" for n in (1, 2, 3))})
    lines = "".join(f"{n},{n},320128,2024-05-0{day},32817,\n" for n, day in ((1, 2), (2, 2), (3, 1)))
    append_export({"condition_occurrence": lines}, changed_results="replace")
    assert [code for subject, _, code, _ in list_events(directory) if subject == 3] == ["OMOP//320128"]


def test_a_repeated_baseline_does_not_show_that_an_export_overlaps(append_export):
    baseline = "1,2024-01-01 08:10,K,4\n"
    append_export(baseline)
    append_export(f"{baseline}1,2024-01-02 08:10,K,4.5\n1,2024-01-03 08:10,K,5\n")
    with pytest.raises(DataError, match="--changed-results add"):
        append_export(f"{baseline}1,2024-01-03 08:10,K,6\n1,2024-01-04 08:10,K,4\n")


@pytest.mark.parametrize("row", ["1,2024-05-01,HEPARIN,\n", "1,2024-05-01 08:10,INSULIN,2\n"])
def test_an_overlapping_export_adds_a_second_equal_dose(append_export, directory, row):
    for day, (dose_count, expected_count) in enumerate([(1, 1), (3, 3), (3, 3), (1, 3), (4, 4)], 2):
        append_export(f"{row * dose_count}2,2024-05-0{day} 08:10,HR,80\n")
        assert len(list_events(directory, row.split(",")[2])) == expected_count
    undo_batch(directory)
    assert len(list_events(directory, row.split(",")[2])) == 3


@mark_open_bug("it equals the stored row in an overlapping export that is numbered anew")
def test_an_export_of_changes_adds_an_equal_result_with_another_identifier(append_export, directory):
    for number in (1, 2):
        append_export({"measurement": f"{number},1,3016723,2024-05-01,4\n"}, changed_results="add")
    assert len(list_events(directory)) == 2


@mark_open_bug("it equals a new row of an export that is numbered from 1")
def test_an_export_of_changes_corrects_both_the_date_and_the_code_of_a_row(append_export, directory):
    for line in ("1,1,201826,2024-04-20,32817,\n", "1,1,320128,2024-05-01,32817,\n"):
        append_export({"condition_occurrence": line}, changed_results="replace")
    assert len(list_events(directory)) == 1


def test_a_second_stay_with_the_same_default_start_time_removes_no_discharge(append_export, directory):
    append_export({"visit_occurrence": "8,1,9201,2024-05-01 12:00,2024-05-09 12:00,4216643\n"})
    with contextlib.suppress(DataError):
        append_export({"visit_occurrence": "7,1,9201,2024-05-01 12:00,2024-05-01 12:00,0\n"})
    assert list_events(directory, "HOSPITAL_DISCHARGE//DIED")


@pytest.mark.parametrize("table_answer", [None, "add", "replace"])
@pytest.mark.parametrize("stored_end", ["2024-05-09 16:40", ""])
@pytest.mark.parametrize(("answer", "admission_count"), [("add", 2), ("replace", 1)])
def test_the_answer_decides_on_another_stay_with_a_stored_start_time(
    append_export, directory, table_answer, stored_end, answer, admission_count
):
    others = "".join(f"{subject}0,{subject},9201,2024-04-01 08:10,2024-04-03 09:20,0\n" for subject in (2, 3))
    stored = f"{others}8,1,9201,2024-05-01 09:25,{stored_end},0\n"
    append_export({"visit_occurrence": stored}, changed_results=table_answer)
    export = {"visit_occurrence": "7,1,9201,2024-05-01 09:25,2024-05-02 11:15,0\n"}
    with pytest.raises(DataError, match="--changed-visits add"):
        append_export(export)
    append_export(export, changed_visits=answer)
    assert list_days(directory, "HOSPITAL_ADMISSION").count(1) == 2 + admission_count
    expected_days = [2, 3, 3] + [9] * (answer == "add" and bool(stored_end))
    assert sorted(list_days(directory, "HOSPITAL_DISCHARGE")) == expected_days


@pytest.mark.parametrize("end", ["2024-05-01 09:55", "2024-05-09 16:40"])
def test_a_visit_with_both_stored_times_and_a_new_identifier_needs_no_answer(append_export, directory, end):
    for number in (7, 8):
        append_export({"visit_occurrence": f"{number},1,9201,2024-05-01 09:25,{end},0\n"})
    assert len(list_events(directory)) == 2


@pytest.mark.parametrize(("answer", "expected"), [("add", [4, 5, 7]), ("replace", [4, 5])])
def test_a_repeated_result_removes_no_other_of_its_time_without_an_answer(
    append_export, directory, answer, expected
):
    append_export("1,2024-01-01 08:10,K,4\n1,2024-01-01 08:10,K,7\n")
    export = "1,2024-01-01 08:10,K,4\n1,2024-01-02 08:10,K,5\n"
    with pytest.raises(DataError, match="but not another one that is stored"):
        append_export(export)
    append_export(export, changed_results=answer)
    assert sorted(value for *_, value in list_events(directory)) == expected
