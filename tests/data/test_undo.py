"""Undoing an import, erasing a patient, and killing or racing either of them."""

import itertools
import json
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from datetime import date, datetime
from pathlib import Path

import polars as pl
import pytest
from typer.testing import CliRunner

from mtfed.cli.main import app
from mtfed.data.dataset import load_dataset, load_site_dataset
from mtfed.data.importing.erased_subjects import ERASED_SUBJECTS_FILE
from mtfed.data.importing.erasure import erase_subjects
from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ImportOptions, LabelSource
from mtfed.data.importing.undo import undo_batch
from mtfed.data.meds.directory import list_event_files
from mtfed.data.meds.identifiers import map_identifier
from mtfed.data.rules.records import RULES_FILE, read_rules
from mtfed.data.store import batch_writer, shards
from mtfed.model.training import revisions
from mtfed.protocol.errors import DataError
from mtfed.site.rounds.baselines import StoredBaselines
from mtfed.site.state import SiteState
from tests.data.samples import FEATURES, TASKS, load_features, write_meds

HEADER = "subject_id,time,code,numeric_value\n"
FIRST_EVENTS = "".join(f"P-{index},2024-01-01 08:10,HR,{70 + index}\n" for index in range(1, 7))
FIRST_LABELS = "".join(f"P-{index},2024-01-02,0\n" for index in range(1, 7))
SECOND_EVENTS = "P-1,2024-01-01 08:10,HR,99\nP-5,2024-01-01 09:10,VENT,\nP-9,2024-01-01 08:10,HR,60\n"
SECOND_LABELS = "P-1,2024-01-02,1\nP-9,2024-01-02,1\n"
KILLING_PROGRAM = """
import itertools, json, os, shutil, sys
import mtfed.data.importing.erasure, mtfed.data.importing.importer, mtfed.data.importing.undo
from mtfed.cli.main import main

source, step, arguments = sys.argv[1], int(sys.argv[2]), sys.argv[3:]
for index in itertools.count(0, step):
    shutil.copytree(source, directory := f"killed_{index // step}")
    if not os.fork():
        counter = itertools.count()
        def kill_at_change(event, values):
            is_change = event in ("os.rename", "os.remove", "os.rmdir") and "scratch" not in str(values[0])
            if is_change and ".pyc" not in str(values[0]) and next(counter) == index:
                os.kill(os.getpid(), 9)
        sys.addaudithook(kill_at_change)
        sys.argv[1:] = [item.replace("DIRECTORY", directory) for item in arguments]
        main()
    if (status := os.wait()[1]) != 9:
        sys.exit(os.waitstatus_to_exitcode(status))
"""


@pytest.fixture
def directory(tmp_path):
    return tmp_path / "meds"


@pytest.fixture
def append_rows(tmp_path, directory, monkeypatch):
    monkeypatch.setattr(shards, "SHARD_ROW_COUNT", 3)
    monkeypatch.setattr(batch_writer, "GROUP_ROW_COUNT", 4)

    def run_import(events, labels="", task="death", **options):
        (tmp_path / "events.csv").write_text(HEADER + events)
        (path := tmp_path / f"{task}.csv").write_text("subject_id,prediction_time,label\n" + labels)
        options = ImportOptions(is_append=True, changed_results="replace", **options)
        return import_csv([tmp_path / "events.csv"], directory, labels=[LabelSource(path)], options=options)

    return run_import


def read_contents(directory):
    """Return the content of each file, apart from the index and the time of an import."""
    list_event_files(directory)
    contents = {}
    for path in filter(Path.is_file, directory.rglob("*")):
        name = path.relative_to(directory).as_posix()
        if not name.startswith((".incomplete-", "batches/index/")) and path.name != "batch.json":
            is_table = path.suffix == ".parquet"
            contents[name] = sorted(map(repr, pl.read_parquet(path).rows())) if is_table else path.read_text()
    return contents


def test_undo_restores_every_file_of_each_earlier_state(append_rows, directory, tmp_path):
    (path := tmp_path / "mapping.csv").write_text("local_code,code\nPULSE,HR\n")
    append_rows(FIRST_EVENTS, FIRST_LABELS)
    states = []
    for arguments, options in (
        ((SECOND_EVENTS, SECOND_LABELS), {"mapping_path": path}),
        (
            ("P-1,2024-01-01 08:10,HR,50\n", "P-1,2024-01-02,4.5\n", "stay"),
            {"statuses": {"X": False}, "export_order": "newer"},
        ),
        ((SECOND_EVENTS,), {}),
    ):
        states.append(read_contents(directory))
        append_rows(*arguments, **options)
    for state in reversed(states):
        undo_batch(directory)
        assert read_contents(directory) == state
    assert not (directory / "labels/stay").exists()
    with pytest.raises(DataError, match="created it; to undo that, delete the directory"):
        undo_batch(directory)


def test_undo_keeps_what_the_user_has_edited_since(append_rows, directory, tmp_path):
    (path := tmp_path / "mapping.csv").write_text("local_code,code\nPULSE,HR\n")
    append_rows(FIRST_EVENTS)
    append_rows(SECOND_EVENTS, mapping_path=path)
    (directory / "metadata/code_mapping.csv").write_text(edited := "local_code,code\nPULS,HR\n")
    rules_path = directory / "metadata/rules.toml"
    rules_path.write_text(rules_path.read_text().replace("\n[stated]\n", '\n[stated]\ntime_codes = ["HR"]\n'))
    (warning,) = undo_batch(directory).warnings
    assert "code_mapping.csv was edited" in warning
    assert (directory / "metadata/code_mapping.csv").read_text() == edited
    assert 'time_codes = ["HR"]' in rules_path.read_text() and "VENT" not in rules_path.read_text()


@pytest.mark.parametrize("time", [datetime(2024, 1, 1, 8, 10), date(2024, 1, 1)])
def test_undo_restores_the_features_of_another_tools_directory(append_rows, directory, time):
    write_meds(directory, pl.DataFrame({"subject_id": 1, "time": time, "code": "HR", "numeric_value": 70.0}))
    with pytest.raises(DataError, match="none can be undone"):
        undo_batch(directory)
    expected = load_features(directory)
    append_rows(
        f"1,{time},HR,99\n1,2024-01-03 09:10,VENT,\n", "1,2024-06-01 12:00,0\n", dated_results="replace"
    )
    assert (load_features(directory) != expected).any()
    assert (undo_batch(directory).restored_row_count, (load_features(directory) == expected).all()) == (
        2,
        True,
    )


def test_an_erased_patient_is_in_no_file_and_no_undo_restores_it(append_rows, directory):
    append_rows(FIRST_EVENTS, FIRST_LABELS)
    before = load_dataset(directory, features=FEATURES, tasks=TASKS)
    append_rows(SECOND_EVENTS, SECOND_LABELS)
    shutil.copytree(directory / "data", directory / "originals/data")
    with pytest.raises(DataError, match="no subject 'P-7', so none of its files was changed"):
        erase_subjects(directory, ["P-1", "P-7"])
    summary = erase_subjects(directory, ["P-1", str(map_identifier("P-9"))])
    assert (summary.event_count, summary.label_count) == (2, 2)
    for _ in range(2):
        tables = [str(pl.read_parquet(path).rows()) for path in directory.rglob("*.parquet")]
        for text in ("P-1", "P-9", *map(str, summary.subject_ids)):
            assert not any(text in table for table in tables)
        if (directory / "batches/000002").exists():
            undo_batch(directory)
    after = load_dataset(directory, features=FEATURES, tasks=TASKS)
    assert (after.features[:] == before.features[:][before.subject_ids != map_identifier("P-1")]).all()


def test_the_command_erases_the_patient_from_the_sites_state(append_rows, directory, tmp_path):
    append_rows(FIRST_EVENTS, FIRST_LABELS)
    (state_directory := tmp_path / "site").mkdir()
    (state_directory / "site.toml").write_text(f"data_directory = {json.dumps(str(directory))}\n")
    state = SiteState(state_directory)
    dataset = load_site_dataset(
        directory, features=FEATURES, tasks=TASKS, cache_directory=state.cache_directory
    )
    baseline = revisions._replace_baseline(dataset.training, "death", 1, None, has_cycle_ended=False)
    state.write_file(state.baselines_path, StoredBaselines(tasks={"death": baseline, "grade/0": baseline}))

    def list_copies():
        paths = filter(Path.is_file, state_directory.rglob("*"))
        return sorted(
            path.name for path in paths if map_identifier("P-2").to_bytes(8, "little") in path.read_bytes()
        )

    assert list_copies() == ["baselines.msgpack", "features.cache"]
    arguments = [
        "data",
        "remove",
        str(directory),
        "--subject",
        "P-2",
        "--state-directory",
        str(state_directory),
    ]
    assert "Erased 1 events and 1 labels" in CliRunner().invoke(app, arguments).output
    assert not list_copies()


@pytest.mark.parametrize(
    "arguments",
    [
        "import events.csv --labels death.csv --append --output-directory DIRECTORY",
        "undo DIRECTORY",
        "remove DIRECTORY --subject P-1",
    ],
)
def test_a_kill_leaves_the_old_or_the_new_data(append_rows, directory, tmp_path, arguments):
    """SIGKILL arrives before every fourth rename or deletion."""
    append_rows(FIRST_EVENTS, FIRST_LABELS)
    append_rows(SECOND_EVENTS, SECOND_LABELS)
    if arguments.startswith("import"):
        undo_batch(directory)
    command = [sys.executable, "-c", KILLING_PROGRAM, directory, "4", "data", *arguments.split()]
    subprocess.run(command, cwd=tmp_path, check=True, capture_output=True)
    count = len(list(tmp_path.glob("killed_*")))
    *states, new_state = (read_contents(tmp_path / f"killed_{index}") for index in range(count))
    old_state = read_contents(directory)
    for state in (*states, new_state):  # Each erasure draws a key.
        if ERASED_SUBJECTS_FILE in state:
            state[ERASED_SUBJECTS_FILE] = len(json.loads(state[ERASED_SUBJECTS_FILE])["entries"])
    assert old_state != new_state and len(states) > 3
    assert [state for state, _ in itertools.groupby(states)] == [old_state, new_state]


def test_repeating_a_killed_undo_removes_no_second_import(append_rows, directory, tmp_path):
    append_rows(FIRST_EVENTS, FIRST_LABELS)
    append_rows(SECOND_EVENTS, SECOND_LABELS)
    expected = read_contents(directory)
    append_rows("P-1,2024-01-03 08:10,HR,50\n")
    command = [sys.executable, "-c", KILLING_PROGRAM, directory, "3", "data", "undo", "DIRECTORY"]
    subprocess.run(command, cwd=tmp_path, check=True, capture_output=True)
    *paths, _ = (tmp_path / f"killed_{index}" for index in range(len(list(tmp_path.glob("killed_*")))))
    for path in paths:
        list_event_files(path)  # A running site may complete the update first.
        assert (undo_batch(path).batch_number, read_contents(path)) == (3, expected)
    assert len(paths) > 3 and undo_batch(paths[-1]).batch_number == 2


@pytest.mark.parametrize("name", ["batches", "batches/000002"])
def test_undo_removes_no_row_of_an_import_whose_record_is_lost(append_rows, directory, name):
    append_rows(FIRST_EVENTS, FIRST_LABELS)
    append_rows(SECOND_EVENTS, SECOND_LABELS)
    shutil.rmtree(directory / name)
    expected = pl.read_parquet(directory / "data").sort(pl.all())
    append_rows("P-1,2024-01-03 08:10,HR,50\nP-5,2024-01-03 08:10,HR,50\n")
    undo_batch(directory)
    with pytest.raises(DataError, match="000002 is missing, so the last import cannot be undone"):
        undo_batch(directory)
    assert pl.read_parquet(directory / "data").sort(pl.all()).equals(expected)


def test_undo_reverts_the_answers_of_its_import_in_edited_rules(append_rows, directory):
    append_rows(FIRST_EVENTS, statuses={"P": True})
    expected = read_rules(path := directory / RULES_FILE)
    append_rows(SECOND_EVENTS, statuses={"P": False, "Q": False}, renames={"numeric_value": "text_value"})
    path.write_text("# Reviewed.\n" + path.read_text())
    undo_batch(directory)
    assert read_rules(path) == expected


def test_a_reader_never_sees_half_an_append(append_rows, directory, tmp_path):
    def write_export(value):
        """Each subject's label equals its scaled heart rate, in several shards."""
        rows = [
            (f"{index},2024-01-01 08:10,HR,{value}\n", f"{index},2024-01-02,{(value - 80) / 10}\n")
            for index in range(30)
        ]
        return append_rows(*map("".join, zip(*rows, strict=True)), task="stay", export_order="newer")

    write_export(60)
    observed = []
    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(lambda: [write_export(value) for value in range(61, 64)])
        while not writer.done() or not observed:
            try:
                dataset = load_dataset(directory, features=FEATURES, tasks=TASKS)
            except DataError as error:
                assert "changed during each" in str(error)
            else:
                observed.append(dataset)
        writer.result()
    for dataset in observed:
        (label,) = set(dataset.labels["stay"].tolist())
        assert dataset.features[:][:, 0, 0] == pytest.approx(label, abs=1e-5)
