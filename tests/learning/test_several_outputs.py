"""Multiclass, ordinal and time-to-event heads train like binary ones, under one quorum for each task."""

import dataclasses

import numpy as np
import pytest
from scipy.special import logit, softmax

from mtfed.codec import split_head
from mtfed.data.dataset import SiteDataset
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.evaluation import compute_outputs, evaluate_model, split_columns
from mtfed.model.inference.adaptation import adapt_export
from mtfed.model.inference.export import export_model, load_export, write_export
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.site_api import ExclusionReason
from mtfed.site.configuration import Policy, PrivacyBudget
from mtfed.site.rounds.permitted_data import apply_policy
from mtfed.tasks import create_task_type
from mtfed.tasks.time_to_event import encode_labels
from tests.learning.linear_sites import (
    BINARY,
    create_federation,
    create_rows,
    define_outcome,
    finish_cycle,
    split_subjects,
)

TASKS = {
    "death": BINARY,
    "cause": TaskSettings(type="multiclass", classes=("heart", "lung", "other")),
    "stage": TaskSettings(type="ordinal", classes=("none", "mild", "severe")),
    "survival": TaskSettings(type="time_to_event", horizons_days=(10, 30)),
}


def compute_true_probabilities(task, values):
    if task == "cause":  # Each class has its own code, so no single direction separates them.
        return softmax(1.5 * values[:, 1:4] + [0.7, 0, -0.7], axis=1)
    if task == "stage":
        return np.diff(1 / (1 + np.exp(1.5 * values[:, 4:5] - [0, 2])), axis=1, prepend=0, append=1)
    return 1 - np.exp(-np.outer(np.exp(values[:, 0]) / 60, [10, 30]))


def define_classes(task):
    def draw_labels(values, generator):
        cumulative = compute_true_probabilities(task, values).cumsum(1)
        return (generator.random((len(values), 1)) > cumulative).sum(1)

    return draw_labels


def draw_survival(values, generator):
    times, ends = generator.exponential(60 / np.exp(values[:, 0])), generator.uniform(0, 90, len(values))
    return encode_labels(np.minimum(times, ends), times <= ends)


LABELS = {
    "death": define_outcome(-1.5, 0),
    "cause": define_classes("cause"),
    "stage": define_classes("stage"),
    "survival": draw_survival,
}
HOLDOUT = create_rows(4000, LABELS, seed=99)


def create_sites(site_count=6, subject_count=700):
    return [create_rows(subject_count, LABELS, seed=seed) for seed in range(site_count)]


def predict_probabilities(definition, model, task):
    outputs = compute_outputs(load_encoder(definition, device="cpu"), model, [task], HOLDOUT.features)
    return create_task_type(TASKS[task]).convert_outputs(split_columns(outputs, model, [task])[task])


def assert_predicts_true_risks(federation, *, tolerance):
    for task in ("cause", "stage", "survival"):
        predicted = predict_probabilities(federation.definition, federation.model, task)
        expected = compute_true_probabilities(task, HOLDOUT.features[..., 0])
        assert np.abs(predicted - expected).mean() < tolerance
        assert predicted.mean(0) == pytest.approx(expected.mean(0), abs=tolerance / 2)


def test_a_cycle_predicts_the_true_risks_and_its_export_adapts_to_a_site(tmp_path):
    federation = create_federation(tmp_path, TASKS, create_sites())
    finish_cycle(federation)
    manifest, state = federation.manifest, federation.state
    assert manifest.answers and {head.state for head in manifest.heads.values()} == {"converged"}
    assert_predicts_true_risks(federation, tolerance=0.05)
    for task, metrics in evaluate_model(federation.definition, federation.model, TASKS, HOLDOUT).items():
        summary = state.validations[task].summary
        assert abs(summary.score - metrics.auroc) < 3 * summary.score_standard_error < 0.25
    assert state.affinity["death"]["survival"] > 0.5 > abs(state.affinity["death"]["stage"])

    export_model(
        tmp_path / "export", definition=federation.definition, manifest=manifest, model=federation.model
    )
    rows = create_rows(4000, LABELS, seed=50)
    rows = rows.select_rows((rows.labels["cause"] > 0) | (rows.subject_ids % 4 == 0))
    write_export(tmp_path / "adapted", adapt_export(load_export(tmp_path / "export"), split_subjects(rows)))
    shared, adapted = (
        predict_probabilities(federation.definition, load_export(tmp_path / name).model, "cause")[:, 0].mean()
        for name in ("export", "adapted")
    )
    expected = compute_true_probabilities("cause", HOLDOUT.features[..., 0])[:, 0].mean()
    assert shared == pytest.approx(expected, abs=0.03) and adapted < 0.32


def test_sites_with_privacy_budgets_finish_every_output(tmp_path):
    """One site follows nobody into the second interval, which under a budget must not show."""
    sites = create_sites(subject_count=1500)
    sites[0].labels["survival"][
        (sites[0].labels["survival"] > 10) | (sites[0].labels["survival"] < -11)
    ] = -11
    federation = create_federation(tmp_path, TASKS, sites, Policy(privacy_budget=PrivacyBudget(epsilon=8)))
    finish_cycle(federation)
    assert "site-00" in federation.manifest.heads["survival"].site_weights
    assert_predicts_true_risks(federation, tolerance=0.09)


def test_all_outputs_of_a_head_below_its_quorum_stay_unchanged(tmp_path):
    sites = create_sites(subject_count=200)
    federation = create_federation(tmp_path, TASKS, sites)
    for _ in range(4):
        federation.run_round()
    model, record = federation.model, federation.state.get_record("cause")
    assert split_head(model.heads["cause"]).weights.shape == (3, federation.definition.layout.head_size - 1)
    for _ in range(2):  # The second round protects the stale heads.
        assert set(federation.run_round(absent_sites={"site-00", "site-01", "site-02"}).stale_tasks) == set(
            TASKS
        )
    assert federation.model.heads["cause"].tobytes() == model.heads["cause"].tobytes()
    assert federation.model.linear_paths["cause"].tobytes() == model.linear_paths["cause"].tobytes()
    assert federation.state.get_record("cause") == record


def test_a_site_whose_classes_are_reversed_withholds_the_task(tmp_path):
    sites = create_sites(site_count=5, subject_count=500)
    sites[0].labels["stage"][:] = 2 - sites[0].labels["stage"]
    federation = create_federation(tmp_path, {task: TASKS[task] for task in ("death", "stage")}, sites)
    for _ in range(6):
        federation.run_round()
    assert {site: list(tasks) for site, tasks in federation.withheld_tasks.items() if tasks} == {
        "site-00": ["stage"]
    }


def test_one_horizon_gives_one_output(tmp_path):
    settings = TaskSettings(type="time_to_event", horizons_days=(30,))
    federation = create_federation(tmp_path, {"survival": settings}, create_sites(site_count=3))
    finish_cycle(federation)
    encoder = load_encoder(federation.definition, device="cpu")
    outputs = compute_outputs(encoder, federation.model, ["survival"], HOLDOUT.features)[:, 0]
    expected = compute_true_probabilities("survival", HOLDOUT.features[..., 0])[:, 1]
    assert create_task_type(settings).convert_outputs(outputs).shape == (4000, 1)
    assert np.corrcoef(outputs, logit(expected.clip(0.01, 0.99)))[0, 1] > 0.9


def test_the_policy_applies_to_every_class_and_interval():
    rows = create_rows(300, LABELS, seed=0)
    labels = {
        "cause": np.r_[[2] * 3, np.arange(297) % 2].astype(np.float32),
        "stage": rows.labels["stage"] + 1,
        "survival": rows.labels["survival"].clip(-6, 5),
    }
    dataset = SiteDataset.split_at(dataclasses.replace(rows, labels=labels), 300)
    admission = apply_policy(Policy(), dataset, TASKS, secret_seed=bytes(32)).admission
    assert list(admission.masked_only_tasks) == ["cause"]
    assert admission.classes.counts["cause"] == (11, 11, 11, 11, 11, 3)
    assert admission.reasons == {
        "stage": ExclusionReason.WRONG_LABEL_SCALE,
        "survival": ExclusionReason.TOO_FEW_SUBJECTS,
    }
