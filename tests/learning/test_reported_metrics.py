"""A reported metric is right or is not given, and versions are ranked only on the same data."""

import dataclasses

import numpy as np
import pytest

from mtfed.aggregation.ranking import VersionRanking
from mtfed.data.dataset import SiteDataset
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.inference.recalibration import fit_offset
from mtfed.model.task_types import create_task_type
from mtfed.model.training.validation import validate_model
from mtfed.protocol.base import encode
from mtfed.protocol.learning import CycleReason, TaskSettings
from mtfed.protocol.listings import extract_validation
from tests.learning.linear_sites import (
    BINARY,
    REGRESSION,
    create_federation,
    create_rows,
    define_value,
)
from tests.support.validation import create_reports, draw_rows, summarize_reports

pytestmark = pytest.mark.usefixtures("single_threaded_torch")


def set_sites(federation, labels):
    for index in range(3):
        rows = create_rows(1600, labels, seed=index)
        federation.set_dataset(f"site-{index}", SiteDataset.split_at(rows, 800))


def test_labels_beyond_the_reported_range_get_no_metrics(tmp_path):
    labels = {"standardized": define_value(0), "haemoglobin": lambda *items: 11 + 2 * define_value(1)(*items)}
    federation = create_federation(tmp_path, dict.fromkeys(labels, REGRESSION), [])
    set_sites(federation, labels)
    heads = [federation.run_round() for _ in range(5)][-1].heads
    assert heads["standardized"].parent_validation.r2 == pytest.approx(0.8, abs=0.1)
    assert heads["haemoglobin"].parent_validation is None


def test_recalibration_reaches_the_mean_of_labels_that_often_exceed_20_but_limits_an_impossible_one():
    labels = 11 * np.exp(0.8 * np.random.default_rng(0).normal(size=5000))
    task_type, outputs = create_task_type(REGRESSION), np.zeros(len(labels))
    assert fit_offset(task_type, outputs, labels) == pytest.approx(labels.mean(), rel=0.005)
    assert fit_offset(task_type, outputs, np.r_[1e9, labels[1:]]) == pytest.approx(labels.mean(), rel=0.005)


@pytest.mark.parametrize("task", [BINARY, REGRESSION])
def test_noise_never_makes_a_loss_zero_or_a_score_certain(task):
    for seed in range(50):
        sites = [draw_rows(task, 2, seed=10 * seed + index) for index in range(10)]
        summary = summarize_reports(task, create_reports(task, sites, seed=seed))
        assert summary.loss > 0.01
        assert summary.score is None or summary.score_standard_error > 0.05


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="a report clips labels to 5 standard deviations"
)
def test_the_reported_r2_of_a_label_with_a_long_tail_is_its_true_one():
    generator = np.random.default_rng(0)
    means = np.exp(generator.normal(size=20_000))
    labels = means * np.exp(0.7 * generator.normal(size=len(means)) - 0.245)
    task = TaskSettings(type="regression", mean=float(labels.mean()), std=float(labels.std()))
    rows = (means - task.mean) / task.std, labels, np.arange(len(labels))
    summary = summarize_reports(task, create_reports(task, [rows]))
    assert summary.r2 == pytest.approx(1 - np.mean(np.square(means - labels)) / labels.var(), abs=0.05)


def test_a_large_site_validates_on_every_subject_and_every_prediction_time(tmp_path):
    federation = create_federation(tmp_path, {"death": BINARY}, [])
    rows = create_rows(4500, {}, seed=0, rows_per_subject=3)
    rows = dataclasses.replace(
        rows, labels={"death": (np.arange(rows.row_count) % 3 == 0).astype(np.float32)}
    )
    encoder = load_encoder(federation.definition, device="cpu")
    for subject_count in (3000, 4500):
        dataset = rows.select_rows(slice(3 * subject_count))
        report = validate_model(encoder, federation.model, {"death": BINARY}, dataset, secret_seed=None)[
            "death"
        ]
        assert report.subject_count == subject_count
        assert report.label_sum / subject_count == pytest.approx(1 / 3, abs=0.03)


@pytest.mark.parametrize("reason", [CycleReason.SHIFT, CycleReason.REQUEST])
def test_the_best_version_after_a_change_of_the_labels_is_one_that_was_trained_on_them(tmp_path, reason):
    def define_labels(index, weight):
        return {
            "sepsis": lambda values, generator: (
                generator.logistic(size=len(values)) < weight * values[:, index]
            )
        }

    def finish_cycle():
        while True:
            ranking.add_version(extract_validation(encode(federation.run_round())))
            cycle = federation.manifest.learning_state.cycle
            if cycle.has_ended and cycle.base_version >= first_version:
                return cycle

    federation, ranking, first_version = (
        create_federation(tmp_path, {"sepsis": BINARY}, []),
        VersionRanking(),
        0,
    )
    set_sites(federation, define_labels(0, 4))
    finish_cycle()
    set_sites(federation, define_labels(1, 1))
    federation.retraining_count += reason is CycleReason.REQUEST
    first_version = federation.manifest.version
    assert finish_cycle().reason is reason
    assert ranking.find_best_versions()["sepsis"].version > first_version
    assert not ranking.list_alerts(["sepsis"])
