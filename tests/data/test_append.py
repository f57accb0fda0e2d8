"""Adding CSV exports to an existing MEDS directory."""

import signal
import subprocess
import sys
from datetime import UTC, datetime
from pathlib import Path

import polars as pl
import pytest

from mtfed.data.directory import compute_fingerprint
from mtfed.data.identifiers import read_original_identifiers
from mtfed.data.importing import shards
from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ChangeCounts, ImportOptions, LabelSource
from mtfed.data.meds import MedsReader
from mtfed.data.meds_writer import write_table
from mtfed.protocol.errors import ConfigurationError, DataError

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
            options=ImportOptions(is_append=True, **options),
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


def test_results_of_one_date_do_not_replace_each_other(append_rows, directory):
    for value in (4, 5, 5):
        append_rows(f"1,2024-01-01,K,{value}")
    assert read_values(directory) == [(1, 4), (1, 5)]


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
    assert (reader.read_events().height, reader.read_labels("death", "binary").height) == (3, 1)
    assert reader.read_splits().rows() == [(1, "held_out")]


def test_the_next_import_completes_a_committed_update(append_rows, directory, monkeypatch):
    append_rows("1,,K,4", "1,2024-01-01,0")
    replace_path = Path.replace

    def fail_on_labels(source, destination):
        if "death" in destination.parts:
            raise OSError("injected")
        return replace_path(source, destination)

    with monkeypatch.context() as patch, pytest.raises(OSError, match="injected"):
        patch.setattr(Path, "replace", fail_on_labels)
        append_rows("2,,K,5", "2,2024-01-01,1")
    assert read_labels(directory) == [(1, 0)]
    append_rows("")
    assert (read_values(directory), read_labels(directory)) == ([(1, 4), (2, 5)], [(1, 0), (2, 1)])
    assert not list(directory.glob(".*"))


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
    assert MedsReader(directory).read_events()["numeric_value"].to_list() == pytest.approx([1, 1.1], abs=0.01)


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
