"""A correction changes a result from the time at which it is known, in whichever order exports arrive."""

import json
import os
import shutil
from datetime import datetime

import polars as pl
import pytest

from mtfed.data.dataset import load_unlabelled_dataset
from mtfed.data.features import LAST, LOG_COUNT
from mtfed.data.importing.erasure import erase_subjects, unblock_subjects
from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ImportOptions, LabelSource
from mtfed.data.importing.undo import undo_batch
from mtfed.data.meds.reader import MedsReader
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataError
from tests.data.samples import NOW, create_events, read_events, subtract_hours, write_meds

pytestmark = pytest.mark.filterwarnings("ignore::mtfed.protocol.errors.DataWarning")

HEADER = "subject_id,time,code,numeric_value"
VERSION_HEADER = f"{HEADER},result_time,status,result_id"
HOURS = (8, 10, 12, 14, 16)


@pytest.fixture
def directory(tmp_path):
    return tmp_path / "meds"


@pytest.fixture
def import_files(tmp_path, directory):
    def run_import(*files, header=HEADER, modification_time=None, task=None, **options):
        paths = [tmp_path / f"export_{index}.csv" for index in range(len(files))]
        for path, lines in zip(paths, files, strict=True):
            path.write_text("\n".join([header, *lines, ""]))
            if modification_time:
                os.utime(path, (modification_time, modification_time))
        labels = [LabelSource(path, task) for path in paths if task]
        options = ImportOptions(is_append=True, **options)
        return import_csv([] if task else paths, directory, labels=labels, options=options)

    return run_import


def format_version(value, hour, status="final", result_id=""):
    return f"1,2024-01-01 07:30,K,{value},2024-01-01 {hour}:00,{status},{result_id}"


def read_history(directory):
    """Return the only value of K at each of `HOURS`, or None. Subject 2 has no correction."""
    rows = [(subject, datetime(2024, 1, 1, hour)) for subject in (1, 2) for hour in HOURS]
    index_path = directory.with_name("index.parquet")
    pl.DataFrame(rows, ["subject_id", "prediction_time"], orient="row").write_parquet(index_path)
    features = [FeatureSpec(code="K", mean=4, std=1)]
    channels = load_unlabelled_dataset(directory, features=features, index_path=index_path).features[:][:, 0]
    assert channels[len(HOURS) :, LAST].tolist() == [1] * len(HOURS)
    assert channels[:, LOG_COUNT].max() == channels[-1, LOG_COUNT]
    return [4 + row[LAST] if row[LOG_COUNT] else None for row in channels[: len(HOURS)]]


OTHER_SUBJECT = "2,2024-01-01 07:00,K,5,2024-01-01 07:30,final,"


@pytest.mark.parametrize("order", [(0, 1, 2), (2, 1, 0), (0, 2, 1), (1, 2, 0, 0)])
def test_each_prediction_time_has_the_version_that_was_known_then(import_files, directory, order):
    versions = [format_version(7, 9, "preliminary"), format_version(3, 11), format_version(2, 15, "amended")]
    for count, index in enumerate(order):
        import_files([versions[index], *[OTHER_SUBJECT] * (count + 1)], header=VERSION_HEADER)
    assert read_history(directory) == [None, 7, 3, 3, 2]
    assert pl.read_parquet(directory / "data").filter(subject_id=1)["numeric_value"].to_list() == [2]


def test_a_result_counts_until_its_retraction_is_known(import_files, directory):
    import_files([format_version(7, 9), OTHER_SUBJECT], header=VERSION_HEADER)
    import_files([format_version(7, 13, "entered-in-error")], header=VERSION_HEADER)
    assert read_history(directory) == [None, 7, 7, None, None]
    import_files([format_version(6, 15, "corrected")], header=VERSION_HEADER)
    assert read_history(directory) == [None, 7, 7, None, 6]
    undo_batch(directory)
    undo_batch(directory)
    assert read_history(directory) == [None, 7, 7, 7, 7]


def test_the_files_of_one_import_give_the_same_versions(import_files, directory):
    first = [format_version(7, 9, result_id="A"), OTHER_SUBJECT]
    second = [format_version(3, 11, result_id="A"), format_version(3, 15, "cancelled", "A")]
    import_files(first, second, header=VERSION_HEADER)
    assert read_history(directory) == [None, 7, 3, 3, None]
    erase_subjects(directory, ["1"])
    assert pl.read_parquet(directory / "data")["previous_versions"].count() == 0


def test_an_audit_table_with_every_version_may_be_exported_again(import_files, directory):
    lines = [OTHER_SUBJECT, *(format_version(*cells, "final", "A") for cells in ((7, 9), (3, 11), (2, 15)))]
    for count in (3, 4):
        import_files(lines[:count], header=VERSION_HEADER)
    assert import_files(lines[::-1], header=VERSION_HEADER).event_changes.added_row_count == 0
    assert read_history(directory) == [None, 7, 3, 3, 2]


def test_a_further_result_time_column_postpones_a_stored_result(import_files, directory):
    import_files([format_version(7, 9), OTHER_SUBJECT], header=VERSION_HEADER)
    import_files([format_version(7, 9) + ",2024-01-01 13:00"], header=f"{VERSION_HEADER},verified_at")
    assert read_history(directory) == [None, None, None, 7, 7]


@pytest.mark.parametrize("value", [4, 5])
def test_an_append_keeps_the_result_time_and_the_modifier_of_another_tools_row(
    import_files, directory, value
):
    events = create_events([(1, subtract_hours(3), "X", 4)])
    write_meds(directory, events.with_columns(storetime=pl.lit(NOW), site=pl.lit("Urine")))
    (directory / "metadata").mkdir()
    (directory / "metadata/dataset.json").write_text('{"code_modifier_columns": ["site"]}')
    import_files(
        [f"1,{subtract_hours(3)},X,{value},mg/dL"], header=f"{HEADER},unit", changed_results="replace"
    )
    assert read_events(directory).select("time", "code", "numeric_value").rows() == [(NOW, "X//Urine", value)]


def read_values(directory):
    return read_events(directory).sort("time")["numeric_value"].to_list()


@pytest.mark.parametrize("modification_time", [1e9, None], ids=["older_file", "copied_file"])
def test_a_missed_export_adds_its_rows_and_undoes_no_newer_correction(
    import_files, directory, modification_time
):
    import_files(
        ["1,2024-01-01 08:00,K,1", "1,2024-01-01 09:00,K,2"],
        modification_time=0.9e9,
        changed_results="replace",
    )
    import_files(["1,2024-01-02 08:00,K,30", "1,2024-01-03 08:00,K,5"])
    missed = ["1,2024-01-01 09:00,K,20", "1,2024-01-02 08:00,K,3", "1,2024-01-02 09:00,K,4"]
    with pytest.raises(DataError, match=r"line 3 changes a result of import 2, but .* --export-order older"):
        import_files(missed, modification_time=modification_time)
    import_files(missed, modification_time=modification_time, export_order="older")
    assert read_values(directory) == [1, 20, 30, 4, 5]
    import_files(missed, modification_time=modification_time, export_order="newer")
    assert read_values(directory) == [1, 20, 3, 4, 5]


def test_a_missed_export_restores_no_retracted_result(import_files, directory):
    header = f"{HEADER},status"
    import_files(["1,2024-01-01 08:00,K,9,cancelled", "1,2024-01-03 08:00,K,5,final"], header=header)
    missed = ["1,2024-01-01 08:00,K,9,final", "1,2024-01-02 08:00,K,4,final"]
    import_files(missed, header=header, export_order="older")
    assert read_values(directory) == [4, 5]


def test_a_file_of_corrections_needs_no_option(import_files, directory):
    import_files(["1,2024-01-01 08:00,K,40", "1,2024-01-03 08:00,K,5"])
    import_files(["1,2024-01-01 08:00,K,3,corrected"], header=f"{HEADER},status")
    assert read_values(directory) == [3, 5]


def test_a_missed_export_changes_no_label_of_a_newer_one(import_files, directory):
    options = {"header": "subject_id,prediction_time,label", "task": "death"}
    import_files(["1,,AGE,60", "2,,AGE,70"])
    import_files(["1,2024-01-01 08:00,1"], **options)
    missed = ["1,2024-01-01 08:00,0", "2,2024-01-01 08:00,0"]
    with pytest.raises(DataError, match="its modification time is earlier"):
        import_files(missed, modification_time=1e9, **options)
    import_files(missed, modification_time=1e9, export_order="older", **options)
    assert MedsReader(directory).read_labels("death", "binary")["label"].to_list() == [1, 0]


def test_a_mistyped_date_makes_no_later_export_seem_older(import_files, directory):
    lines = (f"{subject},2024-01-01 08:00,K,40" for subject in range(200))
    import_files(["2,2025-01-01 08:00,K,4", *lines], changed_results="replace")
    assert (
        import_files(["1,2024-01-01 08:00,K,4", "1,2024-01-02 08:00,K,5"]).event_changes.replaced_row_count
        == 1
    )


STATUS_HEADER = f"{HEADER},status"


@pytest.mark.parametrize("has_modification_times", [False, True])
def test_a_second_missed_export_corrects_the_first(import_files, directory, has_modification_times):
    corrections = {3: ["1,2024-01-02 08:00,K,20,corrected"], 4: ["1,2024-01-01 08:00,K,40,corrected"]}
    for day in (1, 4, 2, 3):
        lines = [f"1,2024-01-0{day} 08:00,K,{day},final", *corrections.get(day, ())]
        time, order = has_modification_times * (1e9 + day * 86_400), "older" if day in (2, 3) else None
        import_files(lines, header=STATUS_HEADER, modification_time=time, export_order=order)
    assert read_values(directory) == [40, 20, 3, 4]


@pytest.mark.parametrize("second", [(7, 9, "preliminary"), (3, 9, "entered-in-error")])
def test_a_late_version_is_kept_if_it_is_equal_or_a_retraction(import_files, directory, second):
    import_files([format_version(3, 8, result_id="A"), OTHER_SUBJECT], header=VERSION_HEADER)
    for cells in ((7, 13, "final"), second):
        import_files([format_version(*cells, "A")], header=VERSION_HEADER)
    value = 7 if second[0] == 7 else None
    assert read_history(directory) == [3, value, value, 7, 7]


def test_a_missed_export_replaces_no_result_that_a_newer_one_has_repeated(import_files, directory):
    import_files(["1,2024-01-01 08:00,K,1"], changed_results="replace")
    import_files(["1,2024-01-01 08:00,K,1", "1,2024-01-02 14:00,K,3"])
    missed = ["1,2024-01-01 08:00,K,10", "1,2024-01-02 08:00,K,2"]  # It ends only 6 hours earlier.
    with pytest.raises(DataError, match="line 2 changes a result of import 2"):
        import_files(missed)
    import_files(missed, export_order="older")
    assert read_values(directory) == [1, 2, 3]


@pytest.mark.parametrize("task", [None, "stay"])
def test_a_copied_file_of_corrections_undoes_no_other_correction(import_files, directory, task):
    options = {"header": "subject_id,prediction_time,label", "task": task} if task else {}
    import_files(["1,,AGE,60"], changed_results="replace")

    def import_value(value, subject=1, **answers):
        import_files([f"{subject},2024-01-01 08:00,{'' if task else 'K,'}{value}"], **options, **answers)

    import_value(50)
    import_value(5)
    import_value(9, subject=2)
    with pytest.raises(DataError, match="changes a result of import 3, but it has only corrections"):
        import_value(6)
    import_value(6, export_order="older")
    stored = pl.read_parquet(directory / ("labels/stay" if task else "data"))
    assert stored["float_value" if task else "numeric_value"].to_list()[-2:] == [5, 9]


@pytest.mark.parametrize("days", [(1, 2, 3), (1, 3, 2), (3, 2, 1)])
def test_the_exports_may_be_imported_again_after_an_erasure(import_files, directory, days):
    def import_export(day):
        lines = [f"1,2024-01-01 08:00,K,{day % 2},corrected", f"1,2024-01-0{day} 09:00,K,5,final"]
        import_files([*lines, "2,2024-01-01 07:00,K,4,final"], header=STATUS_HEADER)

    for day in (1, 2, 3):
        import_export(day)
    erase_subjects(directory, ["1"])
    unblock_subjects(directory, ["1"])
    for count, day in enumerate(days, 1):
        import_export(day)
        assert read_values(directory) == [4, max(days[:count]) % 2, *[5] * count]


def test_a_retraction_withdraws_only_its_own_result(import_files, directory):
    import_files([f"1,2024-01-01 08:00,K,{value},final" for value in (4, 5)], header=STATUS_HEADER)
    import_files(["1,2024-01-01 08:00,K,4,cancelled"], header=STATUS_HEADER)
    lines = [f"1,2024-01-02 08:00,K,6,{status}" for status in ("final", "cancelled", "final")]
    import_files(lines, header=STATUS_HEADER)
    assert read_values(directory) == [5, 6]


@pytest.mark.parametrize(("answer", "expected"), [("add", [4]), ("replace", [])])
def test_a_result_after_its_retraction_raises_a_question(import_files, directory, answer, expected):
    lines = ["1,2024-01-01 08:00,K,4,cancelled", "1,2024-01-01 08:00,K,4,final"]
    with pytest.raises(DataError, match=r"line 2 retracts a result, and .* line 3 has an equal valid one"):
        import_files(lines, header=STATUS_HEADER)
    import_files(lines, header=STATUS_HEADER, changed_results=answer)
    assert read_values(directory) == expected


def test_a_correction_of_one_of_two_results_raises_a_question(import_files):
    import_files([f"1,2024-01-01 08:00,K,{value},final" for value in (4, 5)], header=STATUS_HEADER)
    with pytest.raises(DataError, match="--changed-results"):
        import_files(["1,2024-01-01 08:00,K,6,corrected"], header=STATUS_HEADER)


def test_a_later_file_of_one_import_corrects_a_result_by_its_status(import_files, directory):
    files = ([f"1,2024-01-01 08:00,K,{cells}"] for cells in ("50,final", "6,corrected", "5,corrected"))
    import_files(*files, header=STATUS_HEADER)
    assert read_values(directory) == [5]


def test_a_known_file_undoes_no_correction_by_another_file_of_its_import(import_files, directory):
    files = [[f"1,2024-01-01 08:00,K,{value},A"] for value in (50, 5)]
    import_files(*files, header=f"{HEADER},result_id")
    import_files(files[0], header=f"{HEADER},result_id")
    assert read_values(directory) == [5]


@pytest.mark.parametrize(("answer", "expected"), [("add", [1, 4, 5, 7]), ("replace", [1, 5, 7])])
def test_a_missed_export_keeps_what_release_0_5_0_did_with_a_date(import_files, directory, answer, expected):
    import_files(["1,2024-01-01 08:00,K,10", "1,2024-01-02,K,4"])
    import_files(["1,2024-01-02,K,5", "1,2024-01-04 08:00,K,7"], dated_results=answer)
    for path in directory.glob("batches/*/batch.json"):
        record = json.loads(path.read_text())
        path.write_text(json.dumps(record | {"format_version": 1, "dated_results": None}))
        shutil.rmtree(path.with_name("journal"), ignore_errors=True)
    import_files(["1,2024-01-01 08:00,K,1,corrected", "2,2024-01-03 08:00,NA,0,final"], header=STATUS_HEADER)
    assert sorted(read_values(directory)) == [0, *expected]


@pytest.mark.parametrize(("stored", "unit"), [(500, "mL"), (400, "/min")])
def test_a_large_value_may_be_one_of_two_results(import_files, stored, unit):
    lines = (f"1,2024-01-01 {hour:02}:10,X,{50 if hour else stored},{unit}" for hour in range(24))
    import_files(list(lines), header=f"{HEADER},unit")
    with pytest.raises(DataError, match="--changed-results"):
        import_files([f"1,2024-01-01 00:10,X,50,{unit}"], header=f"{HEADER},unit")


def test_an_overlapping_export_corrects_a_result_without_a_question(import_files, directory):
    for value in (50, 5):
        import_files(["1,2024-01-01 08:00,K,4", f"1,2024-01-01 09:00,K,{value}"])
    assert read_values(directory) == [4, 5]


def test_an_overlap_of_another_code_needs_the_answer(import_files, directory):
    import_files(["1,2024-01-01 08:00,NA,140", "1,2024-01-01 09:00,K,50"])
    lines = ["1,2024-01-01 08:00,NA,140", "1,2024-01-01 09:00,K,5"]
    with pytest.raises(DataError, match="--changed-results replace"):
        import_files(lines)
    import_files(lines, changed_results="replace")
    assert read_values(directory) == [140, 5]


def test_a_complete_export_is_not_stored_a_second_time(import_files, directory):
    import_files(
        [
            "0,2023-01-01 08:00,K,1",
            *(f"{index % 3},2024-01-01 08:{index:02},K,{index}" for index in range(19)),
        ]
    )
    for count in (20, 21, 22):  # They omit the first row.
        import_files([f"{index % 3},2024-01-01 08:{index:02},K,{index}" for index in range(count)])
    assert not list(directory.glob("batches/*/journal/events*"))
