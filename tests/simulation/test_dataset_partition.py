"""Partitioning a dataset, and the `mtfed data` commands."""

import json

import numpy as np
import polars as pl
import pytest

from mtfed.data.dataset import list_tasks, load_dataset
from mtfed.data.meds.identifiers import read_original_identifiers
from mtfed.data.schema import read_features
from mtfed.protocol.configuration import FederationConfiguration, read_toml
from mtfed.protocol.errors import ConfigurationError, DataError
from mtfed.simulation.dataset_partition import partition_dataset
from mtfed.simulation.scenario import Scenario
from tests.data.samples import NOW, assert_rows_equal, create_labels, write_meds
from tests.support.commands import invoke_successfully

SUBJECTS = range(600)


@pytest.fixture
def source(tmp_path):
    labels = {
        "death": create_labels([(subject, NOW, subject % 3 == 0) for subject in SUBJECTS]),
        "住院 [days]": create_labels(
            [(subject, NOW, subject % 2 * 4.0) for subject in SUBJECTS], "float_value"
        ),
        "flag": create_labels(
            [(subject, NOW, subject % 4 // 2) for subject in SUBJECTS[::2]], "integer_value"
        ),
        "cause": create_labels([(1, NOW, "x")], "categorical_value"),
    }
    events = [(subject, NOW, "HR", subject % 97) for subject in SUBJECTS]
    splits = {subject: ("held_out", "tuning", "train")[subject // 200] for subject in SUBJECTS}
    return write_meds(tmp_path / "source", events, labels, splits)


def test_sites_divide_the_subjects_and_keep_some_tasks(source, tmp_path):
    summary = partition_dataset(source, tmp_path / "out", site_count=8)
    scenario = read_toml(tmp_path / "out/scenario.toml", Scenario)
    federation = read_toml(scenario.federation, FederationConfiguration)
    assert {name: (task.type, task.mean, task.std) for name, task in federation.tasks.items()} == {
        "death": ("binary", 0, 1),
        "flag": ("binary", 0, 1),
        "住院 [days]": ("regression", 2, 2),
    }
    assert summary.skipped_tasks == ["cause"]
    options = {"features": read_features(federation.features), "tasks": federation.tasks}
    original = load_dataset(source, **options)
    test_set = load_dataset(scenario.data.test_directory, **options)
    assert_rows_equal(test_set, original.select_rows(slice(200)))
    site_directories = list(scenario.data.sites_directory.iterdir())
    for directory in site_directories:
        dataset = load_dataset(directory, **options)
        expected = original.select_rows(dataset.subject_ids)
        assert 1 <= len(dataset.labels) <= 2
        np.testing.assert_array_equal(dataset.features, expected.features)
        np.testing.assert_equal(dataset.labels, {task: expected.labels[task] for task in dataset.labels})
    subject_ids = [pl.read_parquet(directory / "data")["subject_id"] for directory in site_directories]
    assert pl.concat(subject_ids).sort().to_list() == list(SUBJECTS[200:])
    assert max(map(len, subject_ids)) > 2 * min(map(len, subject_ids))
    assert partition_dataset(source, tmp_path / "again", site_count=8) == summary
    assert partition_dataset(source, tmp_path / "other", site_count=8, seed=1) != summary


@pytest.mark.parametrize("site_count", [2, 3, 20])
def test_every_task_can_reach_a_quorum(source, tmp_path, site_count):
    partition_dataset(source, tmp_path / "out", site_count=site_count)
    tasks = [task for directory in (tmp_path / "out/sites").iterdir() for task in list_tasks(directory)]
    assert min(tasks.count(task) for task in ("death", "flag", "住院 [days]")) >= 2


def test_impossible_partitions_are_refused(source, tmp_path):
    with pytest.raises(ConfigurationError, match="enough for 200"):
        partition_dataset(source, tmp_path / "out", site_count=201)
    with pytest.raises(ConfigurationError, match="cannot omit task 'deaht'"):
        partition_dataset(source, tmp_path / "out", site_count=2, omitted_tasks=["deaht"])
    with pytest.raises(DataError, match="no Boolean or numeric labels"):
        partition_dataset(
            write_meds(tmp_path / "bare", [(1, NOW, "HR", 1)], {}), tmp_path / "out", site_count=2
        )


def run_data_command(*arguments):
    return invoke_successfully("data", *arguments).stdout


def test_commands_lead_from_csv_files_to_sites(tmp_path):
    events, labels = tmp_path / "events.csv", tmp_path / "labels.csv"
    events.write_text(
        "MRN,time,code,numeric_value\n" + "".join(f"p{index},,[b]HR,<{index}\n" for index in range(50))
    )
    labels.write_text(
        "MRN,prediction_time,label\n" + "".join(f"p{index},1/2/2024,{index % 2}\n" for index in range(50))
    )
    options = ["--labels", f"[red]death={labels}", "--rename", "MRN=subject_id", "--date-order", "day-first"]
    output = run_data_command("import", events, "--output-directory", tmp_path / "meds", *options)
    assert "value read as its bound: 50" in output
    assert "[red]death" in output
    assert (
        run_data_command("schema", tmp_path / "meds")
        == "code,mean,std,kind,static\n[b]HR,24.5,14.43,measurement,yes\n"
    )
    output = run_data_command(
        "partition", tmp_path / "meds", "--output-directory", tmp_path / "out", "--sites", 2, "--json"
    )
    assert json.loads(output)["label_counts"]["test"] == {"[red]death": 10}
    assert read_original_identifiers(tmp_path / "out/test").height == 10


@pytest.mark.parametrize("site_count", [2, 7])
def test_uniform_sites_are_equal_and_keep_every_label_and_split(source, tmp_path, site_count):
    options = ["--sites", site_count, "--uniform", "--omit-task", "flag", "--json"]
    summary = json.loads(
        run_data_command("partition", source, "--output-directory", tmp_path / "out", *options)
    )
    for name, subject_count in summary["subject_counts"].items():
        assert abs(subject_count - (200 if name == "test" else 400 / site_count)) < 1
        assert summary["label_counts"][name] == dict.fromkeys(["death", "住院 [days]"], subject_count)
    actual, expected = (
        pl.read_parquet(directory / "**/subject_splits.parquet").sort("subject_id").rows()
        for directory in (tmp_path / "out", source)
    )
    assert actual == expected


def test_synthesize_command(tmp_path):
    output = run_data_command(
        "synthesize", "--output-directory", tmp_path, "--sites", 3, "--subject-count", 300
    )
    assert "mtfed simulate" in output
    assert len(list(read_toml(tmp_path / "scenario.toml", Scenario).data.sites_directory.iterdir())) == 3
