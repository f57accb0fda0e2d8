"""Which OMOP rows and FHIR resources of two exports are one record."""

import tarfile

import polars as pl
import pytest

from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ImportOptions
from mtfed.data.importing.undo import undo_batch
from mtfed.data.sources.standard.codes import FEMALE, MALE
from mtfed.protocol.errors import DataError
from tests.data.samples import list_events
from tests.data.test_fhir import create_observation
from tests.formats.feature_sample import FEATURE_SAMPLE_DIRECTORY
from tests.support.exports import write_fhir_export

OMOP_HEADERS = {
    "visit_occurrence": "visit_occurrence_id,person_id,visit_concept_id,visit_start_date,visit_end_date,"
    "discharged_to_concept_id\n",
    "condition_occurrence": "condition_occurrence_id,person_id,condition_concept_id,condition_start_date,"
    "condition_type_concept_id,visit_occurrence_id\n",
    "drug_exposure": "drug_exposure_id,person_id,drug_concept_id,drug_exposure_start_date\n",
    "measurement": "measurement_id,person_id,measurement_concept_id,measurement_date,value_as_number\n",
    "visit_detail": "visit_detail_id,person_id,visit_detail_concept_id,visit_detail_start_date,"
    "visit_detail_end_date\n",
    "person": "person_id,year_of_birth,gender_concept_id\n",
}
SHORT_STAY, FATAL_STAY = "7,1,9201,2024-05-01,2024-05-01,0\n", "8,1,9201,2024-05-01,2024-05-09,4216643\n"
RENUMBERED_STAYS = "8" + SHORT_STAY[1:] + "9" + FATAL_STAY[1:]


@pytest.fixture
def directory(tmp_path):
    return tmp_path / "meds"


@pytest.fixture
def append_export(tmp_path, directory):
    """`content` is the lines of OMOP tables by name, or a list of FHIR resources."""

    def run_import(content, **options):
        path = tmp_path / f"export_{len(list(tmp_path.iterdir()))}"
        if is_omop := isinstance(content, dict):
            path.mkdir()
            for name, lines in content.items():
                (path / f"{name}.csv").write_text(OMOP_HEADERS[name] + lines)
        else:
            write_fhir_export(path, content)
        options = ImportOptions(source_format="omop" if is_omop else "fhir", is_append=True, **options)
        import_csv([path], directory, options=options)

    return run_import


def list_days(directory, code):
    return sorted(time.day for _, time, *_ in list_events(directory, code))


@pytest.mark.parametrize("answer", [None, "add", "replace"])
def test_daily_visits_that_each_export_numbers_from_1_are_kept(append_export, directory, answer):
    for day in (1, 2, 3):
        visit = f"1,1,9202,2024-05-0{day},2024-05-0{day},0\n"
        append_export({"visit_occurrence": visit}, changed_results=answer)
    assert list_days(directory, "OUTPATIENT_VISIT") == [1, 2, 3]


@pytest.mark.parametrize("answer", [None, "replace"])
@pytest.mark.parametrize("second_time", ["2024-05-02 08:10", "2024-05-01 20:10"])
def test_daily_doses_that_each_export_numbers_from_1_are_kept(append_export, directory, answer, second_time):
    for time in ("2024-05-01 08:10", second_time):
        lines = "".join(f"{subject},{subject},1000,{time}\n" for subject in range(1, 21))
        append_export({"drug_exposure": lines}, changed_results=answer)
    assert len(list_events(directory)) == 40


@pytest.mark.parametrize("second_time", ["2024-05-02 08:10", "2024-05-01 20:10"])
def test_equal_results_among_others_that_each_export_numbers_from_1_are_kept(
    append_export, directory, second_time
):
    for time, values in (("2024-05-01 08:10", (1, 2, 3)), (second_time, (1, 4, 5))):
        lines = "".join(f"{index},{index},3016723,{time},{value}\n" for index, value in enumerate(values, 1))
        append_export({"measurement": lines}, changed_results="replace")
    assert len(list_events(directory)) == 6


@pytest.mark.parametrize(("answer", "expected_count"), [("add", 2), ("replace", 1)])
def test_the_answer_decides_on_a_visit_with_a_stored_identifier_and_date(
    append_export, directory, answer, expected_count
):
    append_export({"visit_occurrence": "1,1,9202,2024-05-01 08:10,2024-05-01 09:10,0\n"})
    export = {"visit_occurrence": "1,1,9202,2024-05-01 15:10,2024-05-01 16:10,0\n"}
    with pytest.raises(DataError, match="stored for that subject and identifier"):
        append_export(export)
    append_export(export, changed_results=answer)
    assert list_days(directory, "OUTPATIENT_VISIT") == [1] * expected_count


def test_one_repeated_row_does_not_prove_that_the_next_dose_is_a_correction(append_export, directory):
    first, second = (
        {"drug_exposure": f"1,1,2000,2024-04-20 08:10\n2,1,1000,2024-05-0{day} 08:10\n"} for day in (1, 2)
    )
    append_export(first)
    with pytest.raises(DataError, match="stored for that subject and identifier"):
        append_export(second)
    append_export(second, changed_results="add")
    assert list_days(directory, "OMOP//1000") == [1, 2]


def test_a_complete_export_corrects_the_date_of_a_dose(append_export, directory):
    others = "1,1,2000,2024-04-20 08:10\n2,1,2000,2024-04-21 08:10\n"
    for day in (1, 5):
        append_export({"drug_exposure": f"{others}3,1,1000,2024-05-0{day} 08:10\n"})
    assert list_days(directory, "OMOP//1000") == [5]


def test_a_repeated_row_replaces_no_earlier_row_with_its_identifier(append_export, directory):
    append_export({"drug_exposure": "1,1,1000,2024-05-01 08:10\n"})
    append_export({"drug_exposure": (lines := "1,1,1000,2024-05-02 08:10\n")})
    append_export({"drug_exposure": f"{lines}2,1,1000,2024-05-03 08:10\n"})
    assert list_days(directory, "OMOP//1000") == [1, 2, 3]


def test_a_later_version_id_corrects_a_resource_that_had_an_update_time(append_export, directory):
    append_export([create_observation(meta={"versionId": "1", "lastUpdated": "2024-05-01T18:00:00+08:00"})])
    append_export([create_observation(meta={"versionId": "2"}, valueQuantity={"value": 3})])
    assert [value for *_, value in list_events(directory)] == [3]


def test_an_update_time_does_not_outrank_a_version_id_in_one_file(append_export, directory):
    first = create_observation(meta={"versionId": "1", "lastUpdated": "2024-05-01T18:00:00+08:00"})
    append_export([first, create_observation(meta={"versionId": "2"}, valueQuantity={"value": 3})])
    assert [value for *_, value in list_events(directory)] == [3]


@pytest.mark.parametrize("lines", [SHORT_STAY, FATAL_STAY, FATAL_STAY + SHORT_STAY, RENUMBERED_STAYS])
def test_a_repeated_stay_removes_no_event_of_another_stay_of_its_day(append_export, directory, lines):
    append_export({"visit_occurrence": SHORT_STAY + FATAL_STAY})
    expected = list_events(directory)
    append_export({"visit_occurrence": lines})
    assert list_events(directory) == expected


@pytest.mark.parametrize("lines", [FATAL_STAY + SHORT_STAY, "7" + FATAL_STAY[1:] + "6" + SHORT_STAY[1:]])
def test_a_diagnosis_waits_for_its_own_stay_if_another_started_on_that_day(append_export, directory, lines):
    append_export({"visit_occurrence": SHORT_STAY})
    diagnosis = f"1,1,320128,2024-05-01,32821,{lines[0]}\n"
    append_export({"visit_occurrence": lines, "condition_occurrence": diagnosis})
    assert list_days(directory, "OMOP//320128") == [9]
    assert list_days(directory, "HOSPITAL_ADMISSION") == [1, 1]
    assert list_days(directory, "HOSPITAL_DISCHARGE") == [1, 9]
    assert not any("\t" in key for key in pl.read_parquet(directory / "data")["result_id"].drop_nulls())


def test_each_version_of_a_stay_leaves_the_other_stay_of_its_day(append_export, directory):
    diagnoses = "1,1,201826,2024-05-01,32821,7\n2,1,320128,2024-05-01,32821,8\n"
    open_stay = "8,1,9201,2024-05-01,,0\n"
    append_export({"visit_occurrence": SHORT_STAY + open_stay, "condition_occurrence": diagnoses})
    for day, disposition in ((9, 4216643), (1, 4216643), (5, 0)):
        append_export({"visit_occurrence": f"8,1,9201,2024-05-01,2024-05-0{day},{disposition}\n"})
        append_export({"visit_occurrence": SHORT_STAY, "person": f"{day},1950,8507\n"})
        assert list_days(directory, "HOSPITAL_DISCHARGE") == [1, day]
        assert list_days(directory, "HOSPITAL_DISCHARGE//DIED") == [day] * bool(disposition)
        assert list_days(directory, "OMOP//201826") + list_days(directory, "OMOP//320128") == [1, day]
    undo_batch(directory)
    undo_batch(directory)
    assert list_days(directory, "HOSPITAL_DISCHARGE") == [1, 1]


@pytest.mark.parametrize(
    ("answer", "expected_days"),
    [
        ({"changed_results": "add"}, [1, 9]),
        ({"changed_visits": "add"}, [1, 9]),
        ({"changed_visits": "replace"}, [1]),
    ],
)
def test_the_answer_decides_on_another_stay_of_a_stored_date(append_export, directory, answer, expected_days):
    append_export({"visit_occurrence": FATAL_STAY})
    with pytest.raises(DataError, match="stored for that subject and date"):
        append_export({"visit_occurrence": SHORT_STAY})
    append_export({"visit_occurrence": SHORT_STAY}, **answer)
    assert list_days(directory, "HOSPITAL_DISCHARGE") == expected_days


def test_a_repeated_icu_stay_removes_no_event_of_another_one_of_its_day(append_export, directory):
    short_stay = "1,1,32037,2024-05-01,2024-05-01\n"
    append_export({"visit_detail": f"{short_stay}2,1,32037,2024-05-01,2024-05-09\n"})
    append_export({"visit_detail": short_stay})
    assert list_days(directory, "ICU_DISCHARGE") == [1, 9]


def test_an_export_of_changes_adds_a_second_visit_with_the_same_dates(append_export, directory):
    for number in (7, 8):
        visit = f"{number},1,9202,2024-05-01,2024-05-01,0\n"
        append_export({"visit_occurrence": visit}, changed_results="add")
    assert list_days(directory, "OUTPATIENT_VISIT") == [1, 1]


def extract_earlier_directory(tmp_path):
    with tarfile.open(FEATURE_SAMPLE_DIRECTORY / "0.5.0.tar.xz") as archive:
        members = [member for member in archive if member.name.startswith("./omop/")]
        archive.extractall(tmp_path, members, filter="data")
    return (tmp_path / "omop").rename(tmp_path / "meds")


def test_a_complete_export_corrects_a_fatal_stay_that_an_earlier_release_stored(append_export, tmp_path):
    events = pl.read_parquet((directory := extract_earlier_directory(tmp_path)) / "data")
    death = events.filter(code="HOSPITAL_DISCHARGE//DIED").row(0, named=True)
    stays = events.filter(code="HOSPITAL_ADMISSION").join(
        events.filter(code="HOSPITAL_DISCHARGE"), "result_id"
    )
    lines = ""
    for stay in stays.iter_rows(named=True):
        is_fatal = stay["result_id"] == death["result_id"]
        period = "2024-05-01,2024-05-09" if is_fatal else f"{stay['time']},{stay['time_right']}"
        lines += f"{stay['encounter_id']},{stay['subject_id']},9201,{period},0\n"
    append_export({"visit_occurrence": lines})
    assert (
        len(list_events(directory, "HOSPITAL_ADMISSION")) == events.filter(code="HOSPITAL_ADMISSION").height
    )
    assert not list_events(directory, "HOSPITAL_DISCHARGE//DIED")


def test_a_person_corrects_the_sex_that_an_earlier_release_stored(append_export, tmp_path):
    directory = extract_earlier_directory(tmp_path)
    females, males = ([event[0] for event in list_events(directory, code)] for code in (FEMALE, MALE))
    append_export({"person": f"{females[0]},,8507\n{males[0]},,8507\n"})
    assert sorted(event[0] for event in list_events(directory, FEMALE)) == sorted(females[1:])
    assert sorted(event[0] for event in list_events(directory, MALE)) == sorted([females[0], *males])
    undo_batch(directory)
    assert sorted(event[0] for event in list_events(directory, FEMALE)) == sorted(females)
