"""The pooled baselines."""

import dataclasses
import json
import shutil

import numpy as np
import pytest
from threadpoolctl import threadpool_limits

from benchmarks.quality.baselines import Baseline, measure_baseline, write_baselines
from benchmarks.quality.boosting import fit_boosting_model, predict_labelled_rows
from benchmarks.quality.boosting_gap import format_gaps, plan_gap_jobs
from benchmarks.quality.central import CentralSettings
from benchmarks.quality.cohort import load_cohort
from benchmarks.quality.federation import Run
from benchmarks.quality.gaps import read_outputs, write_outputs
from benchmarks.quality.pooling import pool_datasets
from benchmarks.quality.runs import read_curve, record_run
from benchmarks.quality.scoring import TaskResult, measure_outputs
from benchmarks.quality.tabular import compute_linear_outputs
from benchmarks.quality.tuning import tune_pooled_model
from mtfed.data.output import write_federation_files
from mtfed.data.schema import read_features
from mtfed.protocol.learning import TaskSettings

pytestmark = pytest.mark.usefixtures("single_threaded_scikit_learn")

TASKS = {
    "mortality": TaskSettings(type="binary"),
    "length_of_stay": TaskSettings(type="regression", mean=4, std=2),
}


@pytest.fixture
def single_threaded_scikit_learn():
    with threadpool_limits(1):
        yield


@pytest.fixture(scope="module")
def cohort_directory(small_cohort, tmp_path_factory):
    directory = shutil.copytree(small_cohort, tmp_path_factory.mktemp("baselines") / "cohort")
    features = read_features(directory / "features.csv")[:14]
    write_federation_files(directory, name="two-tasks", seed=0, features=features, tasks=TASKS)
    return directory


def assert_learned(results):
    assert results["mortality"].score > 0.7
    assert 0.75 < results["mortality"].risk_ratio < 1.33
    assert results["length_of_stay"].score > 0.15


def test_results_are_computed_from_the_labelled_rows():
    outputs = {"mortality": np.log([1 / 9, 1 / 4, 1, 9]), "length_of_stay": np.array([-1, 0, 0, 9])}
    labels = {"mortality": np.array([1, 0, 1, np.nan]), "length_of_stay": np.array([2, 4, 6, np.nan])}
    assert measure_outputs(outputs, labels, TASKS) == {
        "mortality": TaskResult(score=0.5, risk_ratio=0.4),
        "length_of_stay": TaskResult(score=0.5, risk_ratio=None, mean_ratio=0.8333),
    }
    assert measure_outputs(outputs, {"mortality": np.zeros(4)}, TASKS) == {}


def test_a_changed_schema_invalidates_the_cached_test_set(cohort_directory, tmp_path):
    directory = shutil.copytree(cohort_directory, tmp_path / "cohort")
    features = load_cohort(directory).definition.features
    write_federation_files(directory, name="three-codes", seed=0, features=features[:3], tasks=TASKS)
    assert load_cohort(directory).test.features.shape[1] == 3


def test_pooling_counts_a_subject_once_per_site(cohort_directory):
    dataset = load_cohort(cohort_directory).test.select_rows(np.array([0, 0, 0, 1]))
    rows = pool_datasets([dataset, dataset], TASKS)
    assert len(rows.targets["mortality"]) == 8
    assert rows.subject_counts == dict.fromkeys(TASKS, 4)


def test_boosting_learns_without_the_test_set(cohort_directory):
    cohort = load_cohort(cohort_directory)
    models = {name: fit_boosting_model(dataclasses.replace(cohort, test=None), name) for name in TASKS}
    outputs = {name: predict_labelled_rows(model, cohort.test, name) for name, model in models.items()}
    assert_learned(cohort.measure_outputs(outputs))


def test_the_linear_baseline_learns_without_the_test_labels(cohort_directory):
    cohort, baseline = load_cohort(cohort_directory), Baseline.LINEAR
    results = measure_baseline(cohort, baseline)
    assert_learned(results)
    inverted_test = dataclasses.replace(
        cohort.test, labels={"mortality": 1 - cohort.test.labels["mortality"]}
    )
    inverted_results = measure_baseline(dataclasses.replace(cohort, test=inverted_test), baseline)
    assert inverted_results["mortality"].score == pytest.approx(1 - results["mortality"].score, abs=2e-5)


def test_the_gap_to_boosting_is_reported_for_each_task_from_stored_outputs(cohort_directory, tmp_path):
    arguments = cohort_directory, tmp_path, Run(round_count=1), [1]
    jobs = plan_gap_jobs(*arguments)
    _, boosting_path, run_path = jobs
    jobs[run_path].function()
    write_outputs(boosting_path, compute_linear_outputs(load_cohort(cohort_directory)))  # It is faster.
    assert list(plan_gap_jobs(*arguments)) == [cohort_directory]
    rows = {cells[1]: cells for cells in (line.split("|") for line in list(format_gaps(*arguments))[2:])}
    assert set(rows) == {" mortality ", " length_of_stay ", " Mean "}
    _, _, _, score, reference, gap, error, verdict, _ = rows[" length_of_stay "]
    assert float(gap) == pytest.approx(float(score) - float(reference), abs=0.002)
    assert float(gap) < -float(error) < 0 and verdict == " no "


def test_a_run_can_stop_at_the_end_of_its_cycle(cohort_directory, tmp_path):
    run = Run(round_count=100, first_scored_version=100, stops_at_cycle_end=True)
    record_run(run, cohort_directory, tmp_path / "curve")
    (evaluation,) = read_curve(tmp_path / "curve")
    assert evaluation.rate == 0 and evaluation.version < run.round_count
    assert read_outputs(tmp_path / "curve").keys() == TASKS.keys()


@pytest.mark.parametrize("encoder", ["small", "tests.model.encoders:Plain"])
def test_tuning_lowers_an_excessive_learning_rate(cohort_directory, encoder):
    cohort = load_cohort(cohort_directory, encoder=encoder)
    trial = tune_pooled_model(cohort, CentralSettings(step_count=60, batch_size=64, learning_rate=0.3))
    assert trial.settings.learning_rate < 0.15
    assert_learned(cohort.measure_model(trial.model))


def test_the_command_keeps_the_other_baselines_in_its_file(cohort_directory):
    path = cohort_directory / "baselines.json"
    path.write_text('{"pooled": {}, "linear": {}}')
    write_baselines(cohort_directory, [Baseline.LINEAR])
    document = json.loads(path.read_text())
    assert document["pooled"] == {}
    assert {task: set(result) for task, result in document["linear"].items()} == {
        "mortality": {"score", "risk_ratio"},
        "length_of_stay": {"score", "risk_ratio", "mean_ratio"},
    }
