"""`data remove`, `data undo` and a changed status on stored events, and an index for times with offsets."""

import contextlib
from datetime import datetime, timedelta, timezone

import polars as pl
import pytest
from deltalake import write_deltalake

from mtfed.data.dataset import load_unlabelled_dataset
from mtfed.data.meds.reader import MedsReader
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataError
from tests.data.samples import create_events, read_events, subtract_hours
from tests.support.commands import invoke_command, invoke_successfully
from tests.support.exports import create_fhir_resources, create_patients, write_fhir_export


def mark_known_issue(reason):
    return pytest.mark.xfail(raises=AssertionError, strict=True, reason=reason)


def import_lines(directory, lines, *options):
    (path := directory / "events.csv").write_text("\n".join([*lines, ""]))
    invoke_successfully(
        "data", "import", path, *options, "--append", "--output-directory", directory / "meds"
    )


def test_an_erasure_leaves_a_linked_delta_partition_readable(tmp_path):
    events = create_events([(subject, subtract_hours(1), "HR", 70) for subject in range(10)])
    write_deltalake(
        tmp_path / "lake", events.with_columns(site=pl.lit("a")).to_arrow(), partition_by=["site"]
    )
    (directory := tmp_path / "meds").mkdir()
    (directory / "data").symlink_to(tmp_path / "lake/site=a")
    with contextlib.suppress(DataError):
        invoke_command("data", "remove", directory, "--subject", 1)
    row_count = 0
    with contextlib.suppress(DataError):
        row_count = sum(map(len, MedsReader(directory).iterate_stored_events()))
    assert row_count >= 9


def test_an_undo_moves_a_diagnosis_back_from_the_undone_discharge(tmp_path):
    (patient,) = create_patients(1)
    patient.stays[0].has_sepsis, directory = True, tmp_path / "meds"
    resources = create_fhir_resources([patient])
    encounters = [item for item in resources if item["resourceType"] == "Encounter"]
    ongoing = [
        item | {"status": "in-progress", "period": {"start": item["period"]["start"]}} for item in encounters
    ]

    def import_resources(name, items):
        export = write_fhir_export(tmp_path / name, items)
        invoke_successfully(
            "data", "import", "--format", "fhir", export, "--append", "--output-directory", directory
        )

    def list_diagnosis_times():
        events = pl.read_parquet(directory / "data/*.parquet")
        return sorted(events.filter(pl.col("code").str.starts_with("SNOMED"))["time"])

    import_resources("first", [item for item in resources if item not in encounters] + ongoing)
    expected = list_diagnosis_times()
    import_resources("second", encounters)
    invoke_successfully("data", "undo", directory)
    assert list_diagnosis_times() == expected


def test_a_changed_status_applies_to_the_second_status_column(tmp_path):
    header = "subject_id,time,code,numeric_value,order_status,result_status"
    import_lines(tmp_path, [header, "1,2024-03-02 10:15,LACTATE,8,completed,preliminary"])
    import_lines(
        tmp_path, [header, "2,2024-03-02 10:15,HR,70,completed,final"], "--status", "preliminary=exclude"
    )
    assert read_events(tmp_path / "meds")["code"].to_list() == ["HR"]


def test_a_row_stays_excluded_while_any_of_its_statuses_excludes_it(tmp_path):
    header = "subject_id,time,code,numeric_value,order_status,result_status"
    rows = ["1,2024-03-02 10:15,LACTATE,8,held,cancelled", "1,2024-03-02 10:15,K,4,held,final"]
    import_lines(tmp_path, [header, *rows])
    import_lines(tmp_path, [header, "2,2024-03-02 10:15,HR,70,,final"], "--status", "held=include")
    assert read_events(tmp_path / "meds")["code"].to_list() == ["K", "HR"]


@pytest.mark.parametrize("statuses", ["final,in progress", "in progress,final"])
def test_an_order_in_progress_does_not_make_a_final_result_replaceable(tmp_path, statuses):
    header = "subject_id,time,code,numeric_value,status,second_status"
    for cells in (f"5,{statuses}", "12,final,completed"):
        import_lines(tmp_path, [header, f"1,2024-03-02 10:15,GLU,{cells}"], "--changed-results", "add")
    assert sorted(read_events(tmp_path / "meds")["numeric_value"]) == [5, 12]


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ("Final,Final", "Corrected,Final"),
        ("Completed,Final", "Completed,Corrected"),
        ("Active,Preliminary", "Completed,Final"),
    ],
)
def test_any_status_column_may_state_a_results_version(tmp_path, first, second):
    header = "subject_id,time,code,numeric_value,status,second_status"
    for cells in (f"9,{first}", f"4,{second}"):
        import_lines(tmp_path, [header, f"1,2024-03-02 10:15,K,{cells}"], "--changed-results", "add")
    assert read_events(tmp_path / "meds")["numeric_value"].to_list() == [4]


@pytest.mark.parametrize("stored_status", ["", "in progress"])
def test_a_changed_second_status_does_not_hide_an_overlap(tmp_path, stored_status):
    header = "subject_id,time,code,numeric_value,status,order_status"
    for status, values in ((stored_status, (5, 60)), ("completed", (5, 6, 7))):
        rows = (f"1,2024-03-02 1{hour}:15,GLU,{value},final,{status}" for hour, value in enumerate(values))
        import_lines(tmp_path, [header, *rows])
    assert sorted(read_events(tmp_path / "meds")["numeric_value"]) == [5, 6, 7]


@mark_known_issue("imported times in UTC have no zone in their type, which TimeZoneCheck compares")
def test_an_index_with_a_zone_fits_times_that_were_imported_with_offsets(tmp_path):
    import_lines(tmp_path, ["subject_id,time,code,numeric_value", "1,2024-03-02T07:15:00+08:00,HR,70"])
    time = datetime(2024, 3, 2, 9, 30, tzinfo=timezone(timedelta(hours=8)))
    pl.DataFrame({"subject_id": [1], "prediction_time": [time]}).write_parquet(
        path := tmp_path / "index.parquet"
    )
    times, features = [], [FeatureSpec(code="HR", mean=80, std=10)]
    with contextlib.suppress(DataError):
        times = load_unlabelled_dataset(
            tmp_path / "meds", features=features, index_path=path
        ).prediction_times.tolist()
    assert times == [datetime(2024, 3, 2, 1, 30)]


@mark_known_issue("an excluded row withdraws an equal row of its own import, but no repeated stored one")
def test_an_append_and_one_import_agree_on_equal_doses_beside_one_that_was_not_given(tmp_path):
    lines = ["subject_id,time,code,numeric_value,status", *["1,2024-03-01,DOSE,5,given"] * 2]
    directories = [tmp_path / name for name in ("appended", "single")]
    for directory in directories:
        directory.mkdir()
    import_lines(directories[0], lines)
    for directory in directories:
        import_lines(directory, [*lines, "1,2024-03-01,DOSE,5,Not Given"], "--dated-results", "replace")
    assert len({read_events(directory / "meds").height for directory in directories}) == 1
