"""A reported metric is right or is not given, and versions are ranked only on the same data."""

import dataclasses
import re

import numpy as np
import pytest
from msgspec import to_builtins
from msgspec.structs import replace

from mtfed.data.dataset import SiteDataset
from mtfed.learning.served_metrics import find_best_versions, list_task_alerts
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.inference.recalibration import fit_offset
from mtfed.model.losses import create_task_loss
from mtfed.model.training.validation import validate_model
from mtfed.protocol.base import encode
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.listings import extract_validation
from mtfed.simulation.in_process import InProcessFederation
from mtfed.site.configuration import Policy
from tests.aggregation.directives import convert_to_release_state
from tests.learning.linear_sites import (
    BINARY,
    REGRESSION,
    create_federation,
    create_migrated_version,
    create_rows,
    define_value,
    finish_cycle,
)
from tests.support.validation import create_reports, draw_rows, summarize_reports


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
    task_loss, outputs = create_task_loss(REGRESSION), np.zeros(len(labels))
    assert fit_offset(task_loss, outputs, labels) == pytest.approx(labels.mean(), rel=0.005)
    assert fit_offset(task_loss, outputs, np.r_[1e9, labels[1:]]) == pytest.approx(labels.mean(), rel=0.005)


@pytest.mark.parametrize("task", [BINARY, REGRESSION])
def test_noise_never_makes_a_loss_zero_or_a_score_certain(task):
    for seed in range(50):
        sites = [draw_rows(task, 2, seed=10 * seed + index) for index in range(10)]
        summary = summarize_reports(task, create_reports(task, sites, seed=seed))
        assert summary.loss > 0.01
        assert summary.score is None or summary.score_standard_error > 0.05


@pytest.mark.parametrize("seed", [None, 0, 1])
def test_the_r2_of_a_label_with_a_long_tail_is_given_only_as_clipped(seed):
    generator = np.random.default_rng(0)
    means = np.exp(generator.normal(size=20_000))
    labels = means * np.exp(0.7 * generator.normal(size=len(means)) - 0.245)
    task = TaskSettings(type="regression", mean=float(labels.mean()), std=float(labels.std()))
    rows = (means - task.mean) / task.std, labels, np.arange(len(labels))
    summary = summarize_reports(task, create_reports(task, [rows], seed=seed))
    assert (summary.r2, summary.score_name) == (None, "clipped R²")
    means, labels = (np.minimum(values, task.mean + 5 * task.std) for values in (means, labels))
    assert summary.score == pytest.approx(1 - np.mean(np.square(means - labels)) / labels.var(), abs=0.03)


def test_predictions_beyond_the_reported_range_give_a_clipped_r2():
    outputs, labels, subject_ids = draw_rows(REGRESSION, 2000, seed=0)
    outputs[:10] = 30
    summary = summarize_reports(
        REGRESSION, create_reports(REGRESSION, [(outputs, labels, subject_ids)], seed=0)
    )
    assert summary.r2 is None and summary.clipped_r2 > 0


def test_small_sites_together_show_a_long_tail_and_keep_the_r2_of_another_label(tmp_path):
    """A site has about one subject beyond the range, and seldom among its validation subjects."""
    labels = {"cost": lambda values, _: np.exp(values[:, 0]), "standardized": define_value(1)}
    tasks = {"cost": TaskSettings(type="regression", mean=1.65, std=2.16), "standardized": REGRESSION}
    federation = create_federation(tmp_path, tasks, [])
    for index in range(30):
        federation.set_dataset(
            f"site-{index}", SiteDataset.split_at(create_rows(200, labels, seed=index), 180)
        )
    heads = federation.run_round().heads
    cost, standardized = (heads[task].parent_validation for task in tasks)
    assert cost.r2 is None and cost.is_clipped
    assert standardized.r2 == pytest.approx(0, abs=0.35) and not standardized.is_clipped


def test_coverage_omits_the_sites_that_send_no_report(tmp_path):
    federation = create_federation(tmp_path, {"value": REGRESSION}, [])
    policies = [None] * 4 + [Policy(reports_metrics=False), None, None]
    for index, policy in enumerate(policies):
        rows = create_rows(200, {"value": define_value(0)}, seed=index)
        if index == 5:
            rows.labels["value"][:10] = 8  # Over 4% of the labels are beyond the range.
        federation.set_dataset(
            f"site-{index}", SiteDataset.split_at(rows, 200 if index == 6 else 100), policy
        )
    for absent_sites, expected_count in (((), 400), (["site-3"], 300), (["site-4"], 400)):
        summary = federation.run_round(absent_sites=absent_sites).heads["value"].parent_validation
        assert summary.coverage == pytest.approx(expected_count / 800)


def test_a_converged_model_is_scored_again_if_release_0_4_0_scored_it(tmp_path):
    federation = create_federation(tmp_path, {"value": REGRESSION}, [])
    set_sites(federation, {"value": define_value(0)})
    finish_cycle(federation)
    expected = federation.state.validations["value"].summary
    stored = {"value": {"summary": to_builtins(replace(expected, r2=0.99, is_clipped=None))}}
    federation.manifest = convert_to_release_state(federation.manifest, validations=stored)
    assert federation.run_round().heads["value"].parent_validation.r2 == pytest.approx(expected.r2, abs=0.01)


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


def migrate_useful_code(directory, *, new_codes=(), value_factor=1.0):
    """Replace the task's only useful code by `new_codes` after a cycle, and scale their values."""
    federation = create_federation(directory, {"value": REGRESSION}, [])
    set_sites(federation, {"value": define_value(0)})
    finish_cycle(federation)
    before = federation.definition.features
    after = (*(replace(before[0], code=code) for code in new_codes), *before[1:])
    federation.manifest, federation.model = create_migrated_version(federation, directory, after)
    federation.definition = federation.definition.apply_specification(federation.model.specification)
    for index in range(3):
        rows = create_rows(1600, {"value": define_value(0)}, seed=index)
        rows.features[:, 0] *= value_factor
        rows = dataclasses.replace(rows, features=rows.features[:, -len(after) :])
        federation.set_dataset(f"site-{index}", SiteDataset.split_at(rows, 800))
    return federation


@pytest.mark.parametrize("new_codes", [(), ("misspelled",)])
def test_a_migration_that_ruins_a_task_raises_an_alert_until_a_request_accepts_it(tmp_path, new_codes):
    federation = migrate_useful_code(tmp_path, new_codes=new_codes, value_factor=0)
    version = federation.manifest.version
    for run_rounds in (InProcessFederation.run_round, finish_cycle):
        run_rounds(federation)
        assert find_best_versions(federation.manifest)["value"].version >= version
        alert = list_task_alerts(federation.manifest)["value"]
        match = re.search(r"is falling: .* against (\S+) in version (\d+), which may not suit", alert)
        assert match and float(match[1]) > 0.75 and int(match[2]) < version
    federation.retraining_count += 1
    assert not list_task_alerts(federation.run_round())


def test_a_replaced_code_leaves_no_alert_once_its_successor_is_learned(tmp_path):
    federation = migrate_useful_code(tmp_path, new_codes=("successor",))
    assert list_task_alerts(federation.run_round())
    finish_cycle(federation)
    assert not list_task_alerts(federation.manifest)


@pytest.mark.parametrize(
    "is_converged",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                raises=AssertionError, strict=True, reason="no round scores that version"
            ),
        ),
    ],
)
def test_the_version_before_a_migration_has_metrics(tmp_path, is_converged):
    federation = create_federation(tmp_path, {"value": REGRESSION}, [])
    set_sites(federation, {"value": define_value(0)})
    (finish_cycle if is_converged else InProcessFederation.run_round)(federation)
    parent, (manifest, _) = federation.manifest, create_migrated_version(federation, tmp_path)
    validation = extract_validation(encode(manifest))
    assert (validation.version, list(validation.tasks)) == (parent.version, ["value"])
    assert not is_converged or validation.tasks["value"] == parent.heads["value"].parent_validation
