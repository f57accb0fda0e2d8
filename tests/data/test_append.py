"""Adding CSV exports to an existing MEDS directory."""

import contextlib
import os
import signal
import subprocess
import sys
from datetime import UTC, date, datetime, timedelta
from pathlib import Path

import polars as pl
import pyarrow as pa
import pytest
from pyarrow import parquet

from mtfed.data.cohort import CohortReader
from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ImportOptions, LabelSource
from mtfed.data.importing.undo import undo_batch
from mtfed.data.meds.directory import compute_fingerprint
from mtfed.data.meds.identifiers import read_original_identifiers
from mtfed.data.meds.reader import MedsReader
from mtfed.data.meds_writer import write_table
from mtfed.data.store import shards
from mtfed.data.store.batches import ChangeCounts
from mtfed.protocol.errors import ConfigurationError, DataError, StorageError

HEADER = "subject_id,time,code,numeric_value,unit\n"


@pytest.fixture
def directory(tmp_path):
    return tmp_path / "meds"


@pytest.fixture
def append_rows(tmp_path, directory):
    def run_import(events, labels="", **options):
        (tmp_path / "events.csv").write_text(HEADER + events)
        (tmp_path / "death.csv").write_text("subject_id,prediction_time,label\n" + labels)
        return import_csv(
            [tmp_path / "events.csv"],
            directory,
            labels=[LabelSource(tmp_path / "death.csv")],
            options=ImportOptions(is_append=True, **{"changed_results": "replace"} | options),
        )

    return run_import


def read_values(directory):
    return sorted(pl.read_parquet(directory / "data").select("subject_id", "numeric_value").rows())


def read_labels(directory, task_type="binary"):
    return sorted(MedsReader(directory).read_labels("death", task_type).select("subject_id", "label").rows())


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_a_later_export_adds_rows_and_corrects_stored_ones(append_rows, directory):
    append_rows("1,2024-01-01 08:00,K,4\n1,2024-01-01 09:00,K,50", "1,2024-01-01 12:00,0")
    second_export = (
        "1,2024-01-01 08:00,K,4\n1,2024-01-01 09:00,K,5\n2,2024-01-02 08:00,K,3",
        "1,2024-01-01 12:00,1\n2,2024-01-02 12:00,0",
    )
    summary = append_rows(*second_export)
    assert read_values(directory) == [(1, 4), (1, 5), (2, 3)]
    assert read_labels(directory) == [(1, 1), (2, 0)]
    assert (summary.event_changes, summary.tasks["death"].changes) == (
        ChangeCounts(2, 1, 1),
        ChangeCounts(2, 1, 0),
    )
    assert sorted(MedsReader(directory).read_splits().rows()) == [(1, "train"), (2, "train")]

    fingerprint = compute_fingerprint(directory)
    assert append_rows(*second_export).event_changes == ChangeCounts(0, 0, 3)
    assert compute_fingerprint(directory) == fingerprint


@pytest.mark.parametrize(("choice", "expected"), [("add", [4, 5, 6]), ("replace", [6])])
def test_another_result_of_one_date_needs_an_option(append_rows, directory, choice, expected):
    append_rows("1,2024-01-01,K,4")
    append_rows("1,2024-01-01,K,4\n1,2024-01-01,K,5")
    append_rows("1,2024-01-01,K,5")
    with pytest.raises(DataError, match=r"line 2 .* --dated-results replace .* --dated-results add"):
        append_rows("1,2024-01-01,K,6")
    assert read_values(directory) == [(1, 4), (1, 5)]
    append_rows("1,2024-01-01,K,6", dated_results=choice)
    assert read_values(directory) == [(1, value) for value in expected]


def test_labels_may_arrive_without_events_and_keep_their_type(append_rows, directory):
    append_rows("1,,K,4\n2,,K,4", "1,2024-01-01,6.5")
    assert append_rows("", "2,2024-01-01,1").tasks["death"].type == "regression"
    assert read_labels(directory, "regression") == [(1, 6.5), (2, 1)]


def test_a_patient_keeps_the_subject_id_of_the_first_export(append_rows, directory):
    append_rows("0417,2024-01-01 08:00,K,4")
    append_rows("417,2024-01-02 08:00,K,5\nB2,2024-01-02 08:00,K,6", similar_identifiers="same")
    originals = dict(read_original_identifiers(directory).rows())
    rows = sorted((originals[subject_id], value) for subject_id, value in read_values(directory))
    assert rows == [("0417", 4), ("0417", 5), ("B2", 6)]


@pytest.mark.parametrize(
    ("events", "labels", "message"),
    [
        ("417,2024-01-02 08:00,K,5", "", "'0417' and '417' may be one patient"),
        ("0417,2024-01-02 08:00Z,K,5", "", "has a time zone, but an earlier import"),
        ("0417,2024-01-02 08:00,K,16,mg/dL", "", r"'mmol/L' \(stored already\) and 'mg/dL'"),
        ("9,2024-01-02 08:00,K,5", "9,2024-01-02,3", "stored death labels are binary"),
    ],
)
def test_an_export_that_contradicts_the_directory_changes_nothing(
    append_rows, directory, events, labels, message
):
    append_rows("0417,2024-01-01 08:00,K,4,mmol/L", "0417,2024-01-02,1")
    files = read_files(directory)
    with pytest.raises(DataError, match=message):
        append_rows(events, labels)
    assert read_files(directory) == files


def test_each_subject_stays_in_one_sorted_shard(append_rows, directory, monkeypatch):
    monkeypatch.setattr(shards, "SHARD_ROW_COUNT", 4)
    expected = [(subject, day) for day in (3, 1, 2) for subject in range(day * 3, day * 3 + 7)]
    for day in (3, 1, 2):
        append_rows(
            "".join(
                f"{subject},2024-01-0{day} 08:00,K,{day}\n" for subject, other in expected if other == day
            )
        )
    tables = [pl.read_parquet(path) for path in (directory / "data").iterdir()]
    assert len(tables) > 2
    assert all(table.equals(table.sort("subject_id", "time")) for table in tables)
    assert sum(table["subject_id"].n_unique() for table in tables) == 13
    assert read_values(directory) == sorted(expected)


def test_another_tools_directory_keeps_its_columns_zones_and_splits(append_rows, directory):
    time = datetime(2024, 1, 1, 8, tzinfo=UTC)
    path = directory / "data/held_out/a.parquet"
    write_table(
        path, pl.DataFrame({"subject_id": 1, "time": time, "code": "K", "numeric_value": 4.1, "ward": "ICU"})
    )
    append_rows(
        "1,2024-01-01 08:00Z,K,4.1\n1,2024-01-01 09:00Z,K,5\n2,2024-01-01 09:00Z,K,6", "2,2024-01-02,1"
    )
    assert pl.read_parquet(path).select("time", "ward").rows() == [
        (time, "ICU"),
        (time.replace(hour=9), None),
    ]
    reader = MedsReader(directory)
    assert (reader.count_events(), reader.read_labels("death", "binary").height) == (3, 1)
    assert reader.read_splits().rows() == [(1, "held_out")]


@pytest.mark.parametrize("command", ["read", "import"])
def test_the_next_command_completes_a_committed_update(append_rows, directory, monkeypatch, command):
    append_rows("1,,K,4", "1,2024-01-01,0")
    replace_path = Path.replace

    def fail_on_labels(source, destination):
        if "death" in destination.parts:
            raise OSError("injected")
        return replace_path(source, destination)

    with monkeypatch.context() as patch, pytest.raises(StorageError, match=r"injected.* is committed"):
        patch.setattr(Path, "replace", fail_on_labels)
        append_rows("2,,K,5", "2,2024-01-01,1")
    assert pl.read_parquet(directory / "labels/death")["subject_id"].to_list() == [1]
    if command == "read":
        compute_fingerprint(directory)
    else:
        append_rows("")
    assert not list(directory.glob(".*"))
    assert (read_values(directory), read_labels(directory)) == ([(1, 4), (2, 5)], [(1, 0), (2, 1)])


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_an_interrupted_import_leaves_no_staged_rows(append_rows, directory, signal_number):
    append_rows("1,,K,4")
    files = read_files(directory)
    arguments = ["data", "import", "/dev/stdin", "--append", "--output-directory", directory]
    with subprocess.Popen([sys.executable, "-m", "mtfed", *arguments], stdin=subprocess.PIPE) as process:
        process.stdin.write((HEADER + "2,,K,5\n" * 300_000).encode())  # It returns after the first batch.
        process.stdin.flush()
        assert list(directory.glob(".incomplete-*/**/*.parquet"))
        with pytest.raises(ConfigurationError, match="in use by another"):
            append_rows("3,,K,6")
        process.send_signal(signal_number)
        process.wait()
    if signal_number == signal.SIGKILL:
        append_rows("")
        assert (list(directory.glob(".*")), read_values(directory)) == ([], [(1, 4)])
        undo_batch(directory)
    assert read_files(directory) == files


@pytest.mark.parametrize("code", ["CREATININE", "CREA"])
@pytest.mark.parametrize("unit", ["mg/dL", ""])
def test_a_unit_that_the_mapping_lacks_changes_nothing(append_rows, directory, tmp_path, code, unit):
    mapping_path = tmp_path / "mapping.csv"
    mapping_path.write_text(f"local_code,unit,code,factor\nCREA,umol/L,{code},0.011312\n")
    append_rows("1,2024-03-04 06:00,CREA,88,umol/L", mapping_path=mapping_path)
    files, export = read_files(directory), f"2,2024-03-05 06:00,CREA,1.1,{unit}"
    with pytest.raises(DataError, match=f"{unit or 'unstated unit'}.*line 2"):
        append_rows(export)
    assert read_files(directory) == files
    mapping_path.write_text(mapping_path.read_text() + f"CREA,{unit},{code},\n")
    append_rows(export, mapping_path=mapping_path)
    assert CohortReader(directory).read_events()["numeric_value"].to_list() == pytest.approx(
        [1, 1.1], abs=0.01
    )


@pytest.mark.parametrize("time", ["2024-03-01 06:00", ""])
def test_a_row_without_a_value_or_unit_erases_neither(append_rows, directory, time):
    append_rows(f"1,{time},LACTATE,6.5,mmol/L")
    for value in ("6.5", ""):
        assert append_rows(f"1,{time},LACTATE,{value}").event_changes.replaced_row_count == 0
    rows = pl.read_parquet(directory / "data").select("numeric_value", "unit").rows()
    assert rows == [(6.5, "mmol/L"), (None, None)]


def test_a_repeated_export_upgrades_what_an_earlier_release_stored(append_rows, directory):
    stored = {"code": ["K", "SURGERY", "VENT"], "numeric_value": [4.0, None, None]}
    table = pl.DataFrame({"subject_id": 1, "time": datetime(2024, 3, 1), **stored})
    write_table(directory / "data/0.parquet", table.with_columns(text_value=pl.Series([None, None, "no"])))
    summary = append_rows("1,2024-03-01,K,4\n1,2024-03-01,SURGERY,\n1,2024-03-01,VENT,no")
    assert summary.event_changes == ChangeCounts(3, 3, 0)


def test_a_word_is_no_number_beside_stored_measurements(append_rows, directory):
    append_rows("1,2024-03-01 06:00,HCG,250,IU/L")
    append_rows("2,2024-03-02 06:00,HCG,positive")
    assert read_values(directory) == [(1, 250), (2, None)]


def run_import_command(directory, *arguments, prefix=()):
    """Run the command with four threads: Polars divides a large table among its threads."""
    command = [*prefix, sys.executable, "-m", "mtfed", "data", "import", *arguments, "--append"]
    environment = os.environ | {"POLARS_MAX_THREADS": "4"}
    return subprocess.run(
        [*command, "--output-directory", directory], env=environment, capture_output=True, text=True
    )


def test_a_large_directory_takes_a_correction(append_rows, directory, tmp_path):
    rows = (f"{index},2024-01-01 08:00,K,4\n{index},,SEX,{'FM'[index % 2]}\n" for index in range(150_000))
    append_rows("".join(rows))
    (tmp_path / "today.csv").write_text(HEADER + "7,2024-01-01 08:00,K,5\n7,2024-01-02 08:00,K,6")
    result = run_import_command(directory, tmp_path / "today.csv")
    assert result.returncode == 0, result.stderr
    events = pl.read_parquet(directory / "data")
    assert events.height == 300_001
    assert events.filter(subject_id=7, code="K")["numeric_value"].to_list() == [5, 6]


def write_stored_table(path, time_type, **columns):
    path.parent.mkdir(parents=True)
    name = "time" if "time" in columns else "prediction_time"
    parquet.write_table(pa.table({**columns, name: pa.array(columns[name], time_type)}), path)


@pytest.mark.parametrize(
    ("time_type", "stored_time", "new_time", "keeps_type"),
    [
        (pa.timestamp("us", "Asia/Shanghai"), datetime(2024, 3, 1, 16), "2024-12-01 09:15+08:00", True),
        (pa.timestamp("ms", "-05:00"), datetime(2024, 3, 1, 5), "2024-12-01 09:15Z", True),
        (pa.timestamp("ms", "America/New_York"), datetime(2024, 7, 1, 4), "2024-12-01", False),
        (pa.timestamp("ns"), datetime(2024, 3, 1), "2024-12-01 09:15", True),
        (pa.date32(), date(2024, 3, 1), "2024-12-01", True),
        (pa.date32(), date(2024, 3, 1), "2024-12-01 09:15", False),
    ],
)
@pytest.mark.parametrize("name", ["0", "other"])
def test_an_append_changes_no_stored_date(
    append_rows, directory, name, time_type, stored_time, new_time, keeps_type
):
    path, subject_ids = directory / f"data/{name}.parquet", pa.array(range(9), pa.int32())
    write_stored_table(path, time_type, subject_id=subject_ids, time=[stored_time] * 9, code=["SHOCK"] * 9)
    schema = parquet.read_schema(path)
    append_rows(f"1,{new_time},HR,80\n99,{new_time},HR,80\n99,{new_time.replace(':15', ':16')},K,4")
    times = CohortReader(directory).read_events().filter(code="SHOCK")["time"]
    end_time = pl.Series([stored_time]).cast(pl.Datetime("us"))[0] + timedelta(days=1, microseconds=-1)
    assert times.to_list() == [end_time] * 9
    new_schema = parquet.read_schema(path)
    assert (new_schema.field("time").type == time_type) == keeps_type
    assert new_schema.field("subject_id") == schema.field("subject_id")
    zones = {
        getattr(parquet.read_schema(other).field("time").type, "tz", None) for other in path.parent.iterdir()
    }
    assert zones == {getattr(time_type, "tz", None)}


def test_nanoseconds_and_an_early_value_column_survive_an_append(append_rows, directory):
    path, time = directory / "data/0.parquet", 1_709_280_000_000_000_100  # 2024-03-01 08:00 and 100 ns.
    columns = {"subject_id": [1, 2], "time": [time] * 2, "code": ["K"] * 2, "numerical_value": [4.0, 50.0]}
    write_stored_table(path, pa.timestamp("ns"), **columns)
    append_rows("1,2024-03-01 08:00,K,\n2,2024-03-01 08:00,K,5")
    assert CohortReader(directory).read_events()["numeric_value"].drop_nulls().to_list() == [4, 5]
    assert time in pl.read_parquet(path)["time"].cast(pl.Int64)


def test_a_dated_label_is_corrected_among_millisecond_times(append_rows, directory):
    append_rows("1,,K,4")
    columns = {"subject_id": [2], "prediction_time": [datetime(2024, 1, 1, 8)], "boolean_value": [False]}
    write_stored_table(directory / "labels/death/0.parquet", pa.timestamp("ms"), **columns)
    for label in (0, 1):
        append_rows("", f"1,2024-12-01,{label}", prediction_date="end")
    assert read_labels(directory) == [(1, 1), (2, 0)]


def test_a_dated_label_is_corrected_after_the_offset_has_changed(append_rows, directory):
    append_rows("1,2024-01-05 08:00-05:00,K,4", "1,2024-01-05,0")
    append_rows("1,2024-07-05 08:00-04:00,K,4", "1,2024-01-05,1")
    assert read_labels(directory) == [(1, 1)]


def test_a_real_result_at_midnight_is_corrected(append_rows, directory):
    lines = (f"1,2024-01-02 {hour:02}:00,HR,{75 if hour else 800}\n" for hour in range(24))
    append_rows("".join(lines), changed_results=None)
    with pytest.raises(DataError, match="--changed-results replace"):
        append_rows("1,2024-01-02 00:00,HR,80", changed_results=None)
    append_rows("1,2024-01-02 00:00,HR,80", changed_results="replace")
    assert read_values(directory) == [(1, 75)] * 23 + [(1, 80)]


@pytest.mark.parametrize("is_label", [False, True])
def test_a_missed_export_is_reported_and_can_be_imported_in_order(append_rows, directory, tmp_path, is_label):
    def append_export(name, value, modification_time):
        header = "subject_id,prediction_time,label\n" if is_label else HEADER
        (path := tmp_path / name).write_text(
            f"{header}1,2024-01-01 08:00,{'' if is_label else 'K,'}{value}\n"
        )
        os.utime(path, (modification_time, modification_time))
        labels, options = [LabelSource(path, "death")] * is_label, ImportOptions(is_append=True)
        return import_csv([path] * (not is_label), directory, labels=labels, options=options).warnings

    append_rows("1,,AGE,60")
    assert not append_export("tuesday.csv", 1, 4e9)
    files = read_files(directory)
    with pytest.raises(DataError, match=r"monday.csv, line 2 changes .* earlier .* --export-order older"):
        append_export("monday.csv", 0, 3.9e9)
    assert read_files(directory) == files
    undo_batch(directory)
    assert not append_export("monday.csv", 0, 3.9e9) + append_export("tuesday.csv", 1, 4e9)
    assert (1, 1) in (read_labels if is_label else read_values)(directory)


def test_offsets_are_not_added_to_times_of_an_unknown_zone(append_rows, directory):
    columns = {"subject_id": [1], "time": [datetime(2024, 1, 1, 8)], "code": ["K"]}
    write_stored_table(directory / "data/0.parquet", pa.timestamp("us"), **columns)
    with pytest.raises(DataError, match=r"has none.* times_in_utc = true .* metadata/rules.toml"):
        append_rows("1,2024-01-02 09:00+08:00,K,4")
    (directory / "metadata").mkdir()
    (directory / "metadata/import.json").write_text('{"utc_offset_seconds": 28800}')
    append_rows("1,2024-01-02 09:00+08:00,K,4")
    assert pl.read_parquet(directory / "data")["time"].dt.hour().to_list() == [8, 1]


def test_label_files_that_differ_after_a_dot_are_not_one_task(append_rows, directory, tmp_path):
    def append_labels(name):
        (tmp_path / name).write_text("subject_id,prediction_time,label\n1,2024-01-02 08:00,1")
        sources, options = [LabelSource(tmp_path / name)], ImportOptions(is_append=True)
        return list(import_csv([], directory, labels=sources, options=options).tasks)

    append_rows("1,,K,4", "1,2024-01-02 08:00,0")
    assert append_labels("stay.30d.csv") + append_labels("stay.365d.CSV") == ["stay.30d", "stay.365d"]
    with pytest.raises(DataError, match=r"'death' or of a new task 'death.30d'; pass --labels TASK=FILE"):
        append_labels("death.30d.csv")


@pytest.mark.parametrize("rename_count", range(4))
def test_the_next_import_completes_a_killed_first_one(append_rows, directory, tmp_path, rename_count):
    program = f"""
import itertools, os, sys
from mtfed.cli.main import main
counter = itertools.count()
def kill_at_rename(event, arguments):
    if event == "os.rename" and ".pyc" not in str(arguments[1]) and next(counter) == {rename_count}:
        os.kill(os.getpid(), 9)
sys.addaudithook(kill_at_rename)
main()
"""
    (tmp_path / "events.csv").write_text(HEADER + "A1,2024-01-01 08:00,K,4")
    (tmp_path / "death.csv").write_text("subject_id,prediction_time,label\nA1,2024-01-02 08:00,1")
    arguments = ["data", "import", "events.csv", "--labels", "death.csv", "--output-directory", directory]
    status = subprocess.run([sys.executable, "-c", program, *arguments], cwd=tmp_path).returncode
    append_rows("A1,2024-01-01 08:00,K,4", "A1,2024-01-02 08:00,1")
    assert status == -signal.SIGKILL
    assert [len(read_values(directory)), len(read_labels(directory))] == [1, 1]
    assert read_original_identifiers(directory)["original_subject_id"].to_list() == ["A1"]


def test_a_failed_write_names_the_file_and_changes_nothing(append_rows, directory, tmp_path):
    append_rows("1,,K,4")
    files, path = read_files(directory), tmp_path / "today.csv"
    path.write_text(HEADER + "".join(f"{index},,K,{index}\n" for index in range(50_000)))
    result = run_import_command(directory, path, prefix=["sh", "-c", 'ulimit -f 128; exec "$@"', "sh"])
    assert (result.returncode, len(result.stderr.splitlines())) == (1, 1), result.stderr
    assert "cannot write" in result.stderr
    assert read_files(directory) == files


def test_a_repeated_export_does_not_undo_a_file_of_corrections(append_rows, directory):
    export = "1,2024-01-01 08:00,K,50\n2,2024-01-01 23:00,K,4"
    append_rows(export)
    append_rows("1,2024-01-01 08:00,K,5")
    assert "a later import has corrected" in str(append_rows(export).files[-1].diagnostics)
    assert read_values(directory) == [(1, 5), (2, 4)]


def test_milliliters_are_not_appended_to_stored_liters(append_rows, directory, tmp_path):
    append_rows("1,,URINE,1.5 L")
    with pytest.raises(DataError, match=r"'mL' .* '1.5 L'.* an empty unit"):
        append_rows("2,,URINE,500 mL")
    (tmp_path / "mapping.csv").write_text("local_code,unit,code,factor\nURINE,,URINE,1000\nURINE,mL,URINE,1")
    append_rows("2,,URINE,500 mL", mapping_path=tmp_path / "mapping.csv")
    assert CohortReader(directory).read_events()["numeric_value"].to_list() == [1500, 500]


def test_a_stored_code_with_a_trailing_space_is_corrected(append_rows, directory):
    columns = {"subject_id": [1], "time": [datetime(2024, 1, 1, 8)], "code": ["K "], "numeric_value": [50.0]}
    write_stored_table(directory / "data/0.parquet", pa.timestamp("us"), **columns)
    append_rows("1,2024-01-01 08:00,K ,5")
    assert read_values(directory) == [(1, 5)]


def test_added_results_of_one_date_do_not_replace_each_other(append_rows, directory):
    for value in (4, 5, 5):
        append_rows(f"1,2024-01-01,K,{value}", dated_results="add")
    assert read_values(directory) == [(1, 4), (1, 5)]


def test_a_stored_text_that_ends_in_liters_refuses_no_append(append_rows, directory):
    append_rows("1,2024-01-01 08:10,URINE,300,mL\n2,2024-01-01 09:20,URINE,about 2 L,")
    append_rows("3,2024-01-02 08:10,URINE,400,mL")
    assert read_values(directory) == [(1, 300), (2, None), (3, 400)]


def test_a_correction_may_have_another_spelling_of_the_code(append_rows, directory):
    append_rows("1,2024-01-01 08:10,LAB//POTASSIUM,8,mmol/L")
    append_rows("1,2024-01-01 08:10,LAB/Potassium,4,mmol/L")
    assert read_values(directory) == [(1, 4)]


@pytest.mark.parametrize(
    ("stored", "new", "expected"), [(["A_G,8,mmol/L"], "A/G,4,%", [4, 8]), (["Co,8", "CO,5"], "CO,4", [4, 8])]
)
def test_spellings_that_are_two_measurements_do_not_correct_each_other(
    append_rows, directory, stored, new, expected
):
    append_rows("\n".join(f"1,2024-01-01 08:10,{cells}" for cells in stored))
    append_rows(f"1,2024-01-01 08:10,{new}")
    assert read_values(directory) == [(1, value) for value in expected]


def test_an_export_that_ends_within_a_row_replaces_nothing(append_rows, directory):
    export = "\n".join(f"{subject},2024-01-01 08:10,SODIUM,139,mmol/L" for subject in range(20))
    append_rows(export + "\n(20 rows)")
    with pytest.raises(DataError, match=r"line 21 .* truncated"):
        append_rows(export.removesuffix("9,mmol/L"))
    append_rows(export.removesuffix(",mmol/L") + "\n")
    assert read_values(directory) == [(subject, 139) for subject in range(20)]


def test_an_export_that_ends_within_its_last_column_replaces_nothing(tmp_path, directory):
    export = "subject_id,time,code,numeric_value\n1,2024-01-01 08:10,SODIUM,139\n"
    for text in (export, export[:-2]):
        (path := tmp_path / "events.csv").write_text(text)
        with contextlib.suppress(DataError):
            import_csv([path], directory, options=ImportOptions(is_append=True))
    assert read_values(directory) == [(1, 139)]


@pytest.mark.parametrize("old_date", ["1995-03-04", "1915-03-04", "1900-01-01", ""])
def test_a_corrected_birth_replaces_the_stored_one(append_rows, directory, old_date):
    append_rows(f"1,{old_date},MEDS_BIRTH,\n2,1995-03-04,MEDS_BIRTH,\n1,2024-01-01 08:00,K,4")
    append_rows("1,1959-03-04,MEDS_BIRTH,\n1,2024-01-01 09:00,K,4")
    births = CohortReader(directory).read_events().filter(code="MEDS_BIRTH")
    assert births.select("subject_id", pl.col("time").dt.year()).rows() == [(1, 1959), (2, 1995)]


def test_an_unknown_or_outdated_birth_replaces_none(append_rows, directory):
    for text in ("1995-03-04", "1959-03-04", "1900-01-01", ""):
        append_rows(f"1,{text},MEDS_BIRTH,\n1,2024-01-01 08:00,K,4")
    assert CohortReader(directory).read_events().filter(code="MEDS_BIRTH")["time"].max() == datetime(
        1959, 3, 4
    )
    assert append_rows("1,1995-03-04,MEDS_BIRTH,\n1,2024-01-01 08:00,K,4").event_changes.added_row_count == 0


@pytest.mark.parametrize("has_split_file", [False, True])
def test_new_subjects_also_validate_beside_a_tuning_split(append_rows, directory, has_split_file):
    splits = pl.DataFrame({"subject_id": [0, 1, 2], "split": ["train", "tuning", "held_out"]})
    for subject, split in splits.rows():
        columns = {"subject_id": [subject], "time": [datetime(2024, 1, 1, 8)], "code": ["K"]}
        write_table(
            directory / "data" / ("" if has_split_file else split) / f"{subject}.parquet",
            pl.DataFrame(columns),
        )
    if has_split_file:
        write_table(directory / "metadata/subject_splits.parquet", splits)
    for subjects in (range(500), range(400, 1000)):
        append_rows("\n".join(f"{subject},2024-01-02 08:00,K,4" for subject in subjects))
    stored = MedsReader(directory).read_splits().sort("subject_id")
    assert stored[:3].equals(splits)
    assert stored[3:].filter(split="tuning").height == pytest.approx(100, abs=30)


def test_an_appended_mapping_keeps_the_other_stored_lines(append_rows, directory, tmp_path):
    path = tmp_path / "mapping.csv"
    path.write_text("Local Code;code;factor;note\nLAC;LACTATE;0,111;from mg/dL\nOLD;;;\nCREA;CREATININE;2;\n")
    append_rows("1,,LAC,1000\n1,,OLD,1\n1,,CREA,5\n1,,HR,80,/min", mapping_path=path)
    path.write_text("local_code,unit,code,factor\nHR,/min,HR,1\nHR,Hz,HR,60\nCREA,,CREATININE,0.2\n")
    summary = append_rows("2,,HR,1.5,Hz", mapping_path=path)
    events = CohortReader(directory).read_events().select("code", "numeric_value").rows()
    assert events == [("LACTATE", 111), ("CREATININE", 1), ("HR", 80), ("HR", 90)]
    assert "from mg/dL" in (directory / "metadata/code_mapping.csv").read_text()
    assert "keeps 2 lines" in summary.warnings[0]

    fingerprint = compute_fingerprint(directory)
    append_rows("2,,HR,1.5,Hz", mapping_path=path)
    assert compute_fingerprint(directory) == fingerprint


def test_a_repeated_mapping_does_not_undo_an_edit(append_rows, directory, tmp_path):
    path, stored_path = tmp_path / "mapping.csv", directory / "metadata/code_mapping.csv"
    path.write_text("local_code,code,factor\nCREA,CREATININE,\n")
    append_rows("1,,CREA,88", mapping_path=path)
    stored_path.write_text(edited := "local_code,code,factor\nCREA,CREATININE,0.0113\n")
    with contextlib.suppress(DataError):
        append_rows("2,,CREA,90", mapping_path=path)
    assert stored_path.read_text() == edited


@pytest.mark.parametrize(
    ("header", "row", "cut_length"),
    [
        ("subject_id,time,code,numeric_value", "{0},2024-01-15 08:10,NA,{0}", 1),
        ("subject_id,time,K,NA_SERUM", "{0},2024-01-15 08:10,4,{0}", 2),
        ("subject_id,code,numeric_value,time", "{0},NA,140,2024-01-15 08:10", 6),
        ("time,code,numeric_value,subject_id", "2024-01-15 08:10,NA,140,{0}", 1),
    ],
)
def test_a_first_export_that_ends_within_its_last_cell_is_refused(
    tmp_path, directory, header, row, cut_length
):
    text, options = "\n".join([header, *map(row.format, range(125, 140))]), ImportOptions(is_wide=True)
    (path := tmp_path / "events.csv").write_text(text[:-cut_length])
    with pytest.raises(DataError, match=r"line 16 .* looks truncated"):
        import_csv([path], directory, options=options)
    path.write_text(text)
    assert import_csv([path], directory, options=options).subject_count == 15


def test_a_cut_label_replaces_nothing(append_rows, directory):
    append_rows("1,,K,4", "1,2024-01-01,139")
    with pytest.raises(DataError, match="ends in '13', but 139 is stored"):
        append_rows("", "1,2024-01-01,13")
    for text, label in (("13\n", 13), ("14", 14)):
        append_rows("", f"1,2024-01-01,{text}", export_order="newer")
        assert read_labels(directory, "regression") == [(1, label)]


def test_a_birth_under_a_local_code_is_corrected(append_rows, directory, tmp_path):
    (path := tmp_path / "mapping.csv").write_text("local_code,code\nDOB,MEDS_BIRTH")
    for text in ("1984-03-05", "05-MAR-24"):
        append_rows(f"1,{text},DOB,\n1,2020-01-01 08:00,K,4", mapping_path=path)
    assert CohortReader(directory).read_events().filter(code="MEDS_BIRTH")["time"].dt.year().to_list() == [
        1924
    ]


@pytest.mark.parametrize("year", [1940, 1998])
def test_a_birth_on_the_epoch_replaces_none(append_rows, directory, year):
    append_rows(f"1,{year}-03-05,MEDS_BIRTH,")
    append_rows("1,1970-01-01,MEDS_BIRTH,\n2,1970-01-01,MEDS_BIRTH,")
    assert CohortReader(directory).read_events()["time"].dt.year().to_list() == [year, 1970]


def test_an_appended_mapping_keeps_the_line_of_another_letter_case(append_rows, directory, tmp_path):
    for code, name in (("Co", "COBALT"), ("CO", "CARDIAC_OUTPUT")):
        (path := tmp_path / "mapping.csv").write_text(f"local_code,code\n{code},{name}\n")
        append_rows(f"{len(name)},,{code},5", mapping_path=path)
    assert CohortReader(directory).read_events()["code"].to_list() == ["COBALT", "CARDIAC_OUTPUT"]


def test_an_appended_mapping_corrects_a_line_in_another_letter_case(append_rows, directory, tmp_path):
    for line in ("eye,GCS_EYES", "EYE,GCS_EYE"):
        (path := tmp_path / "mapping.csv").write_text(f"local_code,code\n{line}\n")
        append_rows("1,,Eye,4", mapping_path=path)
    assert CohortReader(directory).read_events()["code"].to_list() == ["GCS_EYE"]


def test_a_mapping_replaces_an_invalid_stored_one(append_rows, directory, tmp_path):
    (path := tmp_path / "mapping.csv").write_text("local_code,code\nK,POTASSIUM\n")
    append_rows("1,,K,4")
    (directory / "metadata/code_mapping.csv").write_text(invalid := "local_code,code,factor\nK,K,#N/A\n")
    with contextlib.suppress(DataError):
        append_rows("2,,K,4", mapping_path=path)
    assert (directory / "metadata/code_mapping.csv").read_text() == path.read_text()
    assert (directory / "metadata/code_mapping.invalid.csv").read_text() == invalid


def test_a_copied_mapping_is_no_edit(append_rows, directory, tmp_path):
    path, stored_path = tmp_path / "mapping.csv", directory / "metadata/code_mapping.csv"
    path.write_text("local_code,code\nK,KALIUM\n")
    append_rows("1,,K,4", mapping_path=path)
    path.write_text("local_code,code\nK,POTASSIUM\n")
    os.utime(stored_path, ns=(path.stat().st_mtime_ns + 10**9,) * 2)
    with contextlib.suppress(DataError):
        append_rows("2,,K,4", mapping_path=path)
    assert stored_path.read_text() == path.read_text()


@pytest.mark.parametrize("edited_line", ["CREA,CREATININE\n", "CREA,CREAT\n", ""])
@pytest.mark.parametrize("added_line", ["", "NA,SODIUM\n"])
def test_a_rewritten_mapping_does_not_undo_an_edit(append_rows, directory, tmp_path, edited_line, added_line):
    path, stored_path = tmp_path / "mapping.csv", directory / "metadata/code_mapping.csv"
    header = "local_code,code\nK,POTASSIUM\n"

    def append_mapping(lines):
        path.write_text(header + lines)
        append_rows("1,,CREA,88", mapping_path=path)

    append_mapping("CREA,CREATININE\n")
    append_mapping("CREA,LACTATE\n")
    stored_path.write_text(header + edited_line)
    with contextlib.suppress(DataError):
        append_mapping("CREA,LACTATE\n" + added_line)
    assert stored_path.read_text() == header + edited_line
    append_mapping(edited_line + added_line)
    append_mapping("CREA,CR\n" + added_line)
    assert stored_path.read_text() == path.read_text()


@pytest.mark.parametrize("hours", [8, -8])
def test_a_date_from_before_the_stated_offset_is_corrected(append_rows, directory, hours):
    options = {"dated_results": "replace", "prediction_date": "end"}
    append_rows(
        "1,2024-01-05 08:00Z,HR,80\n1,2024-01-05,K,50\n1,2024-01-05,NA,140\n", "1,2024-01-05,0", **options
    )
    (directory / "metadata/import.json").write_text(f'{{"utc_offset_seconds": {3600 * hours}}}')
    append_rows("1,2024-01-05,K,5\n1,2024-01-05,NA,140\n", "1,2024-01-05,1", **options)
    assert (read_values(directory), read_labels(directory)) == ([(1, 5), (1, 80), (1, 140)], [(1, 1)])


def test_a_date_column_ends_at_the_stated_offset(directory):
    write_stored_table(
        directory / "data/0.parquet", pa.date32(), subject_id=[1], time=[date(2024, 1, 5)], code=["K"]
    )
    (directory / "metadata").mkdir()
    (directory / "metadata/import.json").write_text('{"utc_offset_seconds": -28800}')
    assert CohortReader(directory).read_events()["time"].to_list() == [
        datetime(2024, 1, 6, 7, 59, 59, 999_999)
    ]


@pytest.mark.parametrize(
    ("time", "time_unit", "verified"), [("2024-01-05 00:00", None, "times"), ("1", "days", "")]
)
def test_a_result_at_a_literal_midnight_is_corrected_although_dated_ones_are_added(
    append_rows, directory, tmp_path, time, time_unit, verified
):
    (path := tmp_path / "mapping.csv").write_text(f"local_code,code,verified\nK,K,{verified}\n")
    for value in (50, 5):
        append_rows(f"1,{time},K,{value}\n", mapping_path=path, time_unit=time_unit, dated_results="add")
    assert read_values(directory) == [(1, 5)]


def test_a_second_result_of_one_time_in_a_later_export_is_kept(append_rows, directory):
    append_rows("1,2024-01-01 08:00,K,4", changed_results=None)
    with pytest.raises(DataError, match=r"line 2 .* --changed-results replace .* --changed-results add"):
        append_rows("1,2024-01-01 08:00,K,5", changed_results=None)
    assert read_values(directory) == [(1, 4)]
    append_rows("1,2024-01-01 08:00,K,5", changed_results="add")
    append_rows("1,2024-01-01 08:00,K,6", changed_results=None)
    assert read_values(directory) == [(1, 4), (1, 5), (1, 6)]


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="a cut number equals a result in the code's range"
)
def test_a_first_export_does_not_store_a_plausible_cut_number(tmp_path, directory):
    rows = (f"{subject},2024-01-01 08:10,CRP,{10 * subject + 5}" for subject in range(14))
    (path := tmp_path / "events.csv").write_text(
        "\n".join(["subject_id,time,code,numeric_value", *rows])[:-1]
    )
    with contextlib.suppress(DataError):
        import_csv([path], directory)
        assert read_values(directory)[-1] == (13, 135)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a correction of 720 to 72 equals a cut number")
def test_a_correction_without_a_final_line_break_may_start_the_stored_number(tmp_path, directory):
    for value in (720, 72):
        (path := tmp_path / "events.csv").write_text(f"subject_id,time,code,numeric_value\n1,,WEIGHT,{value}")
        with contextlib.suppress(DataError):
            import_csv([path], directory, options=ImportOptions(is_append=True))
    assert read_values(directory) == [(1, 72)]


def test_a_second_result_of_a_date_that_a_database_wrote_as_midnight_needs_an_option(append_rows, directory):
    append_rows("1,2024-01-05 00:00:00,K,4\n")
    with pytest.raises(DataError, match="--dated-results add"):
        append_rows("1,2024-01-05 00:00:00,K,5\n")
    append_rows("1,2024-01-05 00:00:00,K,5\n", dated_results="add")
    assert read_values(directory) == [(1, 4), (1, 5)]


def append_export(directory, rows, modification_time, **options):
    (path := directory.with_name("export.csv")).write_text(HEADER + rows)
    os.utime(path, (modification_time, modification_time))
    import_csv([path], directory, options=ImportOptions(is_append=True, changed_results="replace", **options))


@pytest.mark.parametrize("modification_time", [1000, 2000])
def test_a_repeated_export_undoes_no_correction_whatever_its_modification_time(directory, modification_time):
    append_export(directory, first_rows := "1,2024-01-01 08:00,K,50,\n", modification_time)
    append_export(directory, "1,2024-01-01 08:00,K,5,\n1,2024-01-02 08:00,K,4,\n", 1000, export_order="newer")
    with contextlib.suppress(DataError):
        append_export(directory, first_rows, modification_time)
    assert read_values(directory) == [(1, 4), (1, 5)]


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="a newer export that was copied first equals a missed one"
)
def test_an_export_with_later_rows_is_newer_although_its_modification_time_is_earlier(directory):
    append_export(directory, "1,2024-02-06 08:00,K,40,\n", 2000)
    with contextlib.suppress(DataError):
        append_export(directory, "1,2024-02-06 08:00,K,4,\n1,2024-02-07 08:00,K,5,\n", 1000)
    assert read_values(directory) == [(1, 4), (1, 5)]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="nothing shows the date of the copied export")
def test_a_missed_export_without_its_modification_time_undoes_no_correction(directory):
    append_export(directory, "1,2024-01-01 08:00,K,5,\n", 2000)
    with contextlib.suppress(DataError):
        append_export(directory, "1,2024-01-01 08:00,K,50,\n", 3000)
    assert read_values(directory) == [(1, 5)]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a result_id is compared within one subject")
def test_a_result_that_moves_to_another_subject_leaves_the_first(tmp_path, directory):
    for subject_id in (1, 2):
        (path := tmp_path / f"export_{subject_id}.csv").write_text(
            f"subject_id,time,code,numeric_value,result_id\n{subject_id},2024-01-01 08:00,K,5,R7\n"
        )
        import_csv([path], directory, options=ImportOptions(is_append=True, changed_results="replace"))
    assert read_values(directory) == [(2, 5)]


def test_a_missed_export_with_later_events_undoes_no_correction(directory):
    append_export(directory, "1,2024-01-01 08:00,K,5,\n", 2000)
    with contextlib.suppress(DataError):
        append_export(directory, "1,2024-01-01 08:00,K,50,\n1,2024-01-02 08:00,K,4,\n", 1000)
    assert (1, 5) in read_values(directory)


def test_a_missed_export_does_not_undo_a_file_of_only_corrections(directory):
    append_export(directory, rows := "1,2024-01-01 08:00,K,50,\n1,2024-01-01 09:00,K,3,\n", 1000)
    append_export(directory, "1,2024-01-01 08:00,K,5,\n", 3000)
    with pytest.raises(DataError, match="--export-order older"):
        append_export(directory, rows + "1,2024-01-02 08:00,K,4,\n", 2000)
    append_export(directory, "1,2024-01-03 08:00,K,60,\n", 5000)
    rows = "1,2024-01-03 08:00,K,6,\n1,2024-01-04 08:00,K,7,\n"
    with pytest.raises(DataError, match=r"modification time is earlier .* --export-order newer"):
        append_export(directory, rows, 4000)
    assert read_values(directory) == [(1, 3), (1, 5), (1, 60)]
    append_export(directory, rows, 4000, export_order="newer")
    assert read_values(directory) == [(1, 3), (1, 5), (1, 6), (1, 7)]


def append_dated_export(directory, modification_time, events, labels, **options):
    paths = [directory.with_name(name) for name in ("events.csv", "death.csv")]
    for path, text in zip(
        paths, (HEADER + events, "subject_id,prediction_time,label\n" + labels), strict=True
    ):
        path.write_text(text)
        os.utime(path, (modification_time, modification_time))
    options = ImportOptions(is_append=True, changed_results="replace", **options)
    import_csv(paths[:1], directory, labels=[LabelSource(paths[1])], options=options)


@pytest.mark.parametrize("events", ["", "2,2024-01-08 09:00,K,4,\n"])
def test_a_missed_export_with_a_later_prediction_time_undoes_no_correction(directory, events):
    append_dated_export(directory, 2000, "1,2024-01-09 09:00,K,4,\n", "1,2024-01-01 08:00,1\n")
    with pytest.raises(DataError, match="--export-order older"):
        append_dated_export(directory, 1000, events, "1,2024-01-01 08:00,0\n2,2024-01-07 08:00,0\n")
    assert read_labels(directory) == [(1, 1)]


@pytest.mark.parametrize("date_order", [None, "day-first"])
def test_a_missed_export_with_day_first_dates_undoes_no_correction(directory, date_order):
    events = "1,31.05.2024 08:00,K,5,\n1,01.06.2024 08:00,K,4,\n"
    append_dated_export(directory, 2000, events, "", date_order=date_order)
    with pytest.raises(DataError, match="--export-order older"):
        events = "1,31.05.2024 08:00,K,50,\n1,31.05.2024 22:00,K,3,\n"
        append_dated_export(directory, 1000, events, "", date_order=date_order)
    assert read_values(directory) == [(1, 4), (1, 5)]


def test_a_missed_export_does_not_undo_a_file_of_only_corrected_labels(directory):
    append_dated_export(directory, 1000, "1,2024-01-01 07:00,K,4,\n", "1,2024-01-01 08:00,0\n")
    append_dated_export(directory, 3000, "", "1,2024-01-01 08:00,1\n")
    with pytest.raises(DataError, match="--export-order older"):
        labels = "1,2024-01-01 08:00,0\n2,2024-01-02 08:00,0\n"
        append_dated_export(directory, 2000, "2,2024-01-02 07:00,K,4,\n", labels)
    assert read_labels(directory) == [(1, 1)]


def test_a_dated_correction_replaces_another_tools_summer_midnight_in_utc(append_rows, directory):
    columns = {"subject_id": [1], "time": [datetime(2024, 6, 1, 4)], "code": ["K"], "numeric_value": [50.0]}
    write_stored_table(directory / "data/0.parquet", pa.timestamp("us", "UTC"), **columns)
    (directory / "metadata").mkdir()
    (directory / "metadata/import.json").write_text('{"utc_offset_seconds": -18000}')
    append_rows("1,2024-06-01,K,5\n", dated_results="replace")
    assert read_values(directory) == [(1, 5)]


def test_a_date_at_the_local_midnight_of_a_utc_column_is_corrected(append_rows, directory):
    times = [datetime(2024, 1, day, 16, tzinfo=UTC) for day in (4, 5)]
    columns = {"subject_id": [1, 1], "time": times, "code": ["K", "K"], "numeric_value": [50.0, 4.0]}
    write_stored_table(directory / "data/0.parquet", pa.timestamp("us", "UTC"), **columns)
    (directory / "metadata").mkdir()
    (directory / "metadata/import.json").write_text('{"utc_offset_seconds": 28800}')
    append_rows("1,2024-01-05,K,5\n1,2024-01-05 16:00Z,K,4\n", dated_results="replace")
    assert read_values(directory) == [(1, 4), (1, 5)]


def test_an_invalid_edit_of_the_mapping_is_never_lost(append_rows, directory, tmp_path):
    path, stored_path = tmp_path / "mapping.csv", directory / "metadata/code_mapping.csv"
    append_rows("1,,K,4")
    edits = [f"local_code,code,verified\nCREA,CREATININE{index},y\n" for index in range(3)]
    for edit, code in zip(edits, ("KALIUM", "POTASSIUM", "POTASSIUM"), strict=True):
        path.write_text(f"local_code,code\nK,{code}\n")
        stored_path.write_text(edit)
        with contextlib.suppress(DataError):
            append_rows("1,,K,4", mapping_path=path)
    assert stored_path.read_text() == edits[-1]
    assert sorted(other.read_text() for other in stored_path.parent.glob("*.csv")) == edits


@pytest.mark.parametrize("hours", [8, -8])
def test_a_label_that_an_earlier_release_stored_twice_is_corrected(append_rows, directory, hours):
    append_rows("1,2024-01-05 09:00Z,HR,80\n")
    (directory / "metadata/import.json").write_text(f'{{"utc_offset_seconds": {3600 * hours}}}')
    times = [datetime(2024, 1, 6) - timedelta(hours=offset, microseconds=1) for offset in (0, hours)]
    columns = {"subject_id": [1, 1], "prediction_time": times, "boolean_value": [False, False]}
    write_stored_table(directory / "labels/death/0.parquet", pa.timestamp("us"), **columns)
    append_rows("", "1,2024-01-05,1", prediction_date="end")
    assert read_labels(directory) == [(1, 1)]


@pytest.mark.parametrize("hours", [8, -8])
def test_a_stated_offset_changes_no_prediction_time(append_rows, directory, hours):
    append_rows("1,2024-01-05 09:00Z,HR,80\n", "1,2024-01-05,1", prediction_date="end")
    (directory / "metadata/import.json").write_text(f'{{"utc_offset_seconds": {3600 * hours}}}')
    expected = pl.read_parquet(directory / "labels/death/0.parquet")["prediction_time"].to_list()
    assert MedsReader(directory).read_labels("death", "binary")["prediction_time"].to_list() == expected


@pytest.mark.parametrize(
    ("stored_time", "dated_results", "expected"),
    [("2024-01-06", "replace", [4, 5]), ("2024-01-05 16:00Z", "add", [5])],
)
def test_a_result_in_utc_at_local_midnight_is_appended_as_timed(
    append_rows, directory, stored_time, dated_results, expected
):
    append_rows(f"1,{stored_time},K,4\n2,2024-01-05 09:10Z,K,3\n2,2024-01-06,K,6\n")
    (directory / "metadata/import.json").write_text('{"utc_offset_seconds": 28800}')
    append_rows("1,2024-01-05 16:00Z,K,5\n", dated_results=dated_results)
    assert [value for subject_id, value in read_values(directory) if subject_id == 1] == expected


def test_a_repeated_export_undoes_no_correction_of_a_trailing_zero(directory):
    append_export(directory, first_rows := "1,2024-01-01 08:00,DX,250.1,\n", 1000)
    append_export(directory, "1,2024-01-01 08:00,DX,250.10,\n", 2000)
    with contextlib.suppress(DataError):
        append_export(directory, first_rows, 1000)
    assert pl.read_parquet(directory / "data")["number_text"].to_list() == ["250.10"]


def test_a_mapping_replaces_no_line_before_its_source_is_recorded(append_rows, directory, tmp_path):
    append_rows("1,,K,4")
    (stored_path := directory / "metadata/code_mapping.csv").write_text(edited := "local_code,code\nK,\n")
    (path := tmp_path / "mapping.csv").write_text("local_code,code\nK,POTASSIUM\n")
    with contextlib.suppress(DataError):
        append_rows("2,,K,4", mapping_path=path)
    assert stored_path.read_text() == edited


def test_a_correction_at_hour_24_replaces_its_result_although_dated_ones_are_added(append_rows, directory):
    for value in (50, 5):
        append_rows(f"1,24,K,{value}\n", time_unit="hours", dated_results="add")
    assert read_values(directory) == [(1, 5)]


@pytest.mark.parametrize("cell", ["", "NULL"])
def test_a_last_row_without_a_value_or_a_line_break_erases_no_result(append_rows, directory, tmp_path, cell):
    append_rows("1,2024-01-01 08:00,K,4\n")
    (path := tmp_path / "orders.csv").write_text(
        f"subject_id,time,code,numeric_value\n1,2024-01-01 08:00,K,{cell}"
    )
    import_csv([path], directory, options=ImportOptions(is_append=True))
    assert pl.read_parquet(directory / "data")["numeric_value"].drop_nulls().to_list() == [4]


@pytest.mark.parametrize(("dated_results", "expected"), [("add", ["038.9", "38.9"]), (None, ["038.9"])])
def test_a_diagnosis_with_the_same_number_is_another_result(append_rows, directory, dated_results, expected):
    append_rows("1,2024-01-01,ICD9_CODE,038.9\n")
    with contextlib.suppress(DataError):
        append_rows("1,2024-01-01,ICD9_CODE,38.9\n", dated_results=dated_results)
    assert pl.read_parquet(directory / "data")["number_text"].to_list() == expected


@pytest.mark.parametrize("identifier", [".", "<NA>", "-"])
def test_a_missing_identifier_is_no_subject(append_rows, directory, identifier):
    append_rows(f"1,,K,4\n{identifier},,K,5\n", f"1,2024-01-01 08:00,1\n{identifier},2024-01-01 08:00,0\n")
    assert (read_values(directory), read_labels(directory)) == ([(1, 4)], [(1, 1)])


def test_a_superscript_is_no_digit(append_rows, directory):
    numbers = {
        "10⁵": 1e5,
        ">10⁵ CFU/mL": 1e5,
        "<10³": 1e3,
        "10⁻¹": pytest.approx(0.1),
        "5\u00d710⁹/L": 5,
        "24 kg/m²": 24,
        "250 10⁹/L": None,
        "5¹": None,
        "5①": None,
    }
    append_rows("".join(f"{index},,X{index},{cell}\n" for index, cell in enumerate(numbers)))
    assert read_values(directory) == list(enumerate(numbers.values()))


def test_a_dated_result_does_not_replace_a_timed_one_at_midnight(append_rows, directory):
    append_rows("1,2024-01-02 00:00,K,4\n1,2024-01-02 08:10,K,3\n")
    append_rows("1,2024-01-02,K,5\n", dated_results="replace")
    assert read_values(directory) == [(1, 3), (1, 4), (1, 5)]


@pytest.mark.parametrize("texts", [("82.50", "82.5"), ("428.0", "428")])
def test_a_respelled_measurement_of_a_date_is_the_same_result(directory, texts):
    for text in texts:
        (path := directory.with_name("a.csv")).write_text(
            f"subject_id,time,code,text_value\n1,2024-01-01,X,{text}\n"
        )
        import_csv([path], directory, options=ImportOptions(is_append=True, dated_results="add"))
    assert len(read_values(directory)) == 1


def test_a_dated_bound_that_was_stored_without_its_number_may_be_repeated(append_rows, directory):
    columns = {"subject_id": [1], "time": [date(2024, 1, 1)], "code": ["GLUCOSE"], "text_value": [">999"]}
    write_stored_table(directory / "data/0.parquet", pa.date32(), **columns)
    append_rows("1,2024-01-01,GLUCOSE,>999\n", dated_results="add")
    assert pl.read_parquet(directory / "data")["text_value"].to_list() == [">999"]


HOURLY_ROWS = "".join(f"1,2024-01-02 {hour:02}:00,HR,{60 + hour}\n" for hour in range(24))


def test_a_dated_result_and_an_hourly_one_at_midnight_do_not_replace_each_other(append_rows, directory):
    append_rows(HOURLY_ROWS)
    append_rows("1,2024-01-02,HR,84\n", dated_results="replace")
    assert read_values(directory) == [(1, value) for value in range(60, 85)]
    append_rows("1,2024-01-02 00:00,HR,85\n", dated_results="replace")
    assert read_values(directory) == [(1, value) for value in range(61, 86)]


def test_another_tools_result_at_midnight_that_is_exported_as_a_date_is_stored_once(append_rows, directory):
    times = [datetime(2024, 1, 2, hour) for hour in range(24)]
    columns = {"subject_id": 1, "time": times, "code": "HR", "numeric_value": range(60, 84)}
    write_table(directory / "data/0.parquet", pl.DataFrame(columns).cast({"numeric_value": pl.Float32}))
    append_rows("1,2024-01-02,HR,60\n", dated_results="replace")
    assert read_values(directory) == [(1, value) for value in range(60, 84)]


@pytest.mark.parametrize("time", ["2024-01-01 08:10", "2024-01-01"])
@pytest.mark.parametrize(("second_code", "expected"), [("NEUT_COUNT", [4, 50]), ("NEUT_PERCENT", [50])])
def test_a_correction_keeps_the_unit_that_the_mapping_gives_another_code(
    append_rows, directory, tmp_path, time, second_code, expected
):
    lines = f"local_code,unit,code\nNEUT,%,NEUT_PERCENT\nNEUT,K/uL,{second_code}\n"
    (path := tmp_path / "mapping.csv").write_text(lines)
    append_rows(f"1,{time},NEUT,5,%\n1,{time},NEUT,4,10^9/L\n", mapping_path=path)
    append_rows(f"1,{time},NEUT,50,percent\n", dated_results="replace")
    assert read_values(directory) == [(1, value) for value in expected]


def test_a_text_without_a_unit_stands_for_each_mapped_unit(append_rows, directory, tmp_path):
    (path := tmp_path / "mapping.csv").write_text("local_code,unit,code\nN,%,PERCENT\nN,K/uL,COUNT\n")
    for cells in (["pending,"], ["61,%", "4,K/uL"], ["Cancelled,"]):
        append_rows("".join(f"1,2024-01-01 08:10,N,{cell}\n" for cell in cells), mapping_path=path)
        assert pl.read_parquet(directory / "data").height == len(cells)


def test_a_result_that_replaces_a_pending_one_keeps_that_of_another_unit(append_rows, directory, tmp_path):
    (path := tmp_path / "mapping.csv").write_text("local_code,unit,code\nN,%,PERCENT\nN,K/uL,COUNT\n")
    for cells in (["pending,", "4,K/uL"], ["61,%"]):
        append_rows("".join(f"1,2024-01-01 08:10,N,{cell}\n" for cell in cells), mapping_path=path)
    assert read_values(directory) == [(1, 4), (1, 61)]


def test_a_result_in_an_unmapped_second_unit_replaces_nothing(append_rows, directory):
    for cells in ("4,K/uL", "61,%"):
        append_rows(f"1,2024-01-01 08:10,NEUT,{cells}\n1,2024-01-01 08:10,K,5,\n")
    assert read_values(directory) == [(1, 4), (1, 5), (1, 61)]


def test_a_dated_result_replaces_the_event_that_had_none(append_rows, directory):
    for cell in ("", "no"):
        append_rows(f"1,2024-01-01,X,{cell}\n")
    assert pl.read_parquet(directory / "data")["text_value"].to_list() == ["no"]


def test_a_duration_is_stored_with_its_event_and_either_may_be_corrected(append_rows, directory, tmp_path):
    def append_labels(header, *lines):
        (path := tmp_path / "death.csv").write_text(
            "\n".join([f"subject_id,prediction_time,{header}", *lines, ""])
        )
        return import_csv([], directory, labels=[LabelSource(path)], options=ImportOptions(is_append=True))

    append_rows("1,,AGE,60\n2,,AGE,70\n")
    append_labels("label,event_observed", "1,2024-01-01 08:00,1,no", "2,2024-01-01 08:00,0,1")
    summary = append_labels("label,event_observed", "1,2024-01-01 08:00,1,yes", "2,2024-01-01 08:00,0,true")
    assert (summary.tasks["death"].type, summary.tasks["death"].changes) == (
        "time_to_event",
        ChangeCounts(1, 1, 1),
    )
    assert pl.read_parquet(directory / "labels/death").select("float_value", "boolean_value").rows() == [
        (1, True),
        (0, True),
    ]
    with pytest.raises(DataError, match="line 2 has no event_observed, unlike other death labels"):
        append_labels("label", "1,2024-01-01 08:00,1")
    with pytest.raises(DataError, match="line 2: event_observed '' is not 1, 0"):
        append_labels("label,event_observed", "1,2024-01-01 08:00,1,")


def test_a_held_out_fraction_continues_in_later_imports(append_rows, directory):
    for start, options in ((0, {"held_out_fraction": 0.2}), (1000, {})):
        append_rows("".join(f"{subject},,AGE,60\n" for subject in range(start + 1000)), **options)
        held_out = MedsReader(directory).read_splits().filter(pl.col("subject_id") >= start, split="held_out")
        assert 160 < held_out.height < 240
