import dataclasses
import math
import subprocess
import sys
from functools import partial

import numpy as np
import pytest

from mtfed.aggregation.metrics import summarize_reports
from mtfed.aggregation.updates import MAXIMUM_DELTA_NORM, TrainingResult
from mtfed.codec import Model, get_maximum_delta_size, hash_model
from mtfed.data.dataset import SiteDataset
from mtfed.model.encoder import Encoder, load_encoder
from mtfed.model.evaluation import compute_outputs, evaluate_model
from mtfed.model.sampling import MAXIMUM_HEAD_ROW_COUNT, RowSampler
from mtfed.model.training import LocalRound
from mtfed.protocol.base import decode, encode
from mtfed.protocol.learning import TaskReport
from tests.model.training_setup import (
    TASKS,
    apply_result,
    create_dataset,
    create_directive,
    create_site_dataset,
    create_trainer,
    define_federation,
    train_round,
    train_rounds,
)


@pytest.fixture(scope="module")
def trained(tmp_path_factory):
    definition, model = define_federation(tmp_path_factory.mktemp("trained"))
    trainer = create_trainer(definition)
    return definition, trainer, train_rounds(definition, trainer, model, 40)


def replace_labels(dataset, **labels):
    return dataclasses.replace(dataset, labels={**dataset.labels, **labels})


def get_reports(result):
    return {name: head.report for name, head in result.heads.items()}


def concatenate_deltas(result):
    deltas = [delta for head in result.heads.values() for delta in (head.delta, head.training_delta)]
    return np.concatenate([result.encoder_delta, *deltas])


def test_builtin_encoders_have_their_stated_sizes():
    assert Encoder("small", 32).layout.parameter_count == pytest.approx(100_000, rel=0.05)
    layout = Encoder("40m", 32).layout
    assert layout.parameter_count == pytest.approx(40e6, rel=0.02)
    assert sum(spec.size for spec in layout.tensors if not spec.is_quantized) < 2000
    assert get_maximum_delta_size(layout, 32) >= 4 * layout.parameter_count


def test_training_learns_levels_time_order_missingness_and_regression(trained):
    definition, _, model = trained
    metrics = evaluate_model(definition, model, TASKS, create_dataset(2000, seed=2))
    assert min(metrics[name].auroc for name in ("level", "trend", "missing")) > 0.95
    assert metrics["days"].r2 > 0.9
    assert metrics["days"].mean_absolute_error < 3


def test_training_is_a_pure_function_of_its_arguments(trained):
    definition, trainer, model = trained
    training, model_hash = {"dropout_rate": 0.3}, hash_model(model)
    first = train_round(trainer, model, training=training)
    others = [
        train_round(trainer, model, training=training, round_number=2),
        train_round(create_trainer(definition, secret_seed=b"1" * 32), model, training=training),
    ]
    second = train_round(create_trainer(definition), model, training=training)
    assert np.array_equal(concatenate_deltas(first), concatenate_deltas(second))
    assert not any(np.array_equal(first.encoder_delta, other.encoder_delta) for other in others)
    assert get_reports(first) == get_reports(second)
    assert hash_model(model) == model_hash


def test_the_labels_of_an_unassigned_task_have_no_effect(trained):
    definition, trainer, model = trained
    dataset = create_dataset(1000)
    dataset = replace_labels(
        dataset, trend=1 - dataset.labels["trend"], days=np.full(1000, np.nan, np.float32)
    )
    expected = train_round(trainer, model, names=["level"])
    actual = train_round(
        create_trainer(definition, SiteDataset.split_at(dataset, 1000)), model, names=["level"]
    )
    assert actual.heads.keys() == {"level"}
    assert np.array_equal(concatenate_deltas(actual), concatenate_deltas(expected))


def test_loss_weights_scale_the_encoder_loss_but_not_the_heads_or_the_reports(trained):
    _, trainer, model = trained
    weighted, unweighted = (
        train_round(trainer, model, loss_weights={"level": weight}, training={"step_count": 1})
        for weight in (1.0, 0.0)
    )
    assert weighted.encoder_delta.any()
    assert not unweighted.encoder_delta.any()
    expected, actual = weighted.heads["level"], unweighted.heads["level"]
    assert np.array_equal(actual.delta, expected.delta)
    np.testing.assert_allclose(actual.training_delta, expected.training_delta, atol=1e-5)
    assert actual.report == expected.report


def test_the_reported_squared_error_is_the_mean_over_the_tasks_rows_to_two_digits(trained):
    definition, trainer, model = trained
    dataset, model = create_dataset(1000), Model(model.encoder, model.heads)
    outputs = compute_outputs(load_encoder(definition), model, ["days"], dataset.features)[:, 0]
    expected = np.mean((outputs - (dataset.labels["days"] - 40) / 10) ** 2)
    assert train_round(trainer, model).heads["days"].report.squared_error == float(f"{expected:.1e}")


def test_a_head_is_fitted_to_the_encoder_of_the_version_that_it_joins(tmp_path):
    definition, model = define_federation(tmp_path)
    trainer, layout = create_trainer(definition), definition.layout
    replacement = define_federation(tmp_path, seed=1)[1].encoder
    model = apply_result(layout, model, TrainingResult(replacement - model.encoder, {}))
    model = apply_result(layout, model, train_round(trainer, model))
    expected = apply_result(layout, Model(model.encoder, {}), train_round(trainer, Model(model.encoder, {})))
    np.testing.assert_allclose(model.heads["days"], expected.heads["days"], atol=1e-5)


def test_batches_are_unbiased_for_a_task_that_labels_few_rows():
    dataset = create_dataset(2000)
    sparse = np.where(np.arange(2000) < 40, dataset.labels["days"], np.nan).astype(np.float32)
    dataset = replace_labels(dataset, days=sparse, level=(np.arange(2000) < 1000).astype(np.float32))
    labels = np.nan_to_num(np.stack([sparse, dataset.labels["level"]], axis=1))
    batches = RowSampler(dataset).draw_batches(
        {"days": 0.5, "level": 0.5},
        np.random.default_rng(0),
        step_count=1000,
        minimum_batch_size=32,
    )
    sample = batches.sample
    estimates = np.mean(
        [(labels[sample.rows[draws]] * sample.weights[draws]).sum(axis=0) for draws in batches.steps], axis=0
    )
    assert estimates == pytest.approx([np.nanmean(sparse), 0.5], rel=0.02)
    assert np.mean(sample.weights[:, 0] > 0) >= 0.5


@pytest.mark.parametrize("subject_count", [100, 3 * MAXIMUM_HEAD_ROW_COUNT])
def test_a_subject_with_half_of_the_rows_has_a_bounded_share_of_a_head_sample(subject_count):
    subject_ids = np.minimum(np.arange(2 * subject_count), subject_count)
    dataset = dataclasses.replace(create_dataset(len(subject_ids)), subject_ids=subject_ids)
    sample = RowSampler(dataset).draw_head_sample({"level": 1}, np.random.default_rng(0))
    assert len(sample.rows) <= MAXIMUM_HEAD_ROW_COUNT
    assert sample.weights.sum() == pytest.approx(1)
    assert sample.weights[sample.rows >= subject_count].sum() < 10 / subject_count
    assert sample.weights[sample.rows < subject_count / 2].sum() == pytest.approx(0.5, abs=0.05)


def test_an_expired_deadline_leaves_one_step_and_the_whole_newton_step(trained):
    _, trainer, model = trained
    results, batch_counts = [], []
    for deadline in (0, math.inf):
        calls = []
        directive = create_directive(training={"step_count": 10})
        inputs = LocalRound(
            round_number=1,
            base=model,
            directive=directive,
            anchors={},
            deadline=deadline,
            report_progress=partial(calls.append, None),
        )
        results.append(trainer.train_round(inputs))
        batch_counts.append(len(calls))
    assert batch_counts[1] - batch_counts[0] == 9
    assert 0 < np.linalg.norm(results[0].encoder_delta) < np.linalg.norm(results[1].encoder_delta)
    assert np.array_equal(*(result.heads["level"].delta for result in results))


def fill_labels(dataset, value):
    labels = {
        name: np.full(dataset.row_count, value if name == "days" else value > 0, np.float32) for name in TASKS
    }
    return replace_labels(dataset, **labels)


def fill_features(dataset, value):
    return dataclasses.replace(dataset, features=np.full_like(dataset.features, value))


DEGENERATE_DATASETS = {
    "one row": lambda: create_dataset(1),
    "two rows": lambda: create_dataset(2),
    "one subject": lambda: dataclasses.replace(create_dataset(50), subject_ids=np.zeros(50, int)),
    "no positives": lambda: fill_labels(create_dataset(50), 0),
    "only positives": lambda: fill_labels(create_dataset(50), 40),
    "impossible labels": lambda: fill_labels(create_dataset(50), 3e38),
    "no events": lambda: fill_features(create_dataset(50), 0),
    "constant features": lambda: fill_features(create_dataset(50), 5),
}


def check_result(result):
    assert np.linalg.norm(concatenate_deltas(result)) < MAXIMUM_DELTA_NORM
    assert all(decode(encode(report), TaskReport) == report for report in get_reports(result).values())


@pytest.mark.parametrize("squared_error", [None, 1e-4, 1e30])
@pytest.mark.parametrize("name", DEGENERATE_DATASETS)
def test_degenerate_data_gives_a_valid_update(trained, tmp_path, name, squared_error):
    definition, _, trained_model = trained
    dataset = DEGENERATE_DATASETS[name]()
    trainer = create_trainer(definition, SiteDataset(dataset, dataset))
    fields = {
        "squared_errors": dict.fromkeys(TASKS, squared_error) if squared_error else {},
        "affinity": {"level": {"days": 1.0}},
        "total_label_counts": dict.fromkeys(TASKS, 10**6) | {"level": 1},
    }
    for model in (define_federation(tmp_path)[1], trained_model):
        for _ in range(3):
            result = train_round(trainer, model, **fields)
            check_result(result)
            model = apply_result(definition.layout, model, result)


def test_a_site_trains_256_tasks(trained):
    definition, _, model = trained
    tasks = {f"task-{index}": TASKS["level"] for index in range(256)}
    dataset = create_dataset(60)
    dataset = dataclasses.replace(dataset, labels=dict.fromkeys(tasks, dataset.labels["level"]))
    trainer = create_trainer(definition, SiteDataset.split_at(dataset, 50), minimum_subject_count=11)
    result = train_round(
        trainer, model, names=tasks, tasks=tasks, total_label_counts=dict.fromkeys(tasks, 50)
    )
    check_result(result)
    assert result.heads.keys() == tasks.keys()


def test_reports_describe_the_base_version(trained):
    definition, trainer, model = trained
    reports = get_reports(train_round(trainer, model))
    expected = evaluate_model(definition, model, TASKS, create_site_dataset().validation)
    for name, report in reports.items():
        summary = summarize_reports(TASKS[name], [report.validation])
        assert (summary.auroc, summary.r2) == pytest.approx((expected[name].auroc, expected[name].r2))
        assert report.correlations.keys() == TASKS.keys() - {name}


def test_correlations_are_those_of_the_heads_outputs(trained):
    _, trainer, model = trained
    level = model.heads["level"]
    model = Model(encoder=model.encoder, heads={"level": level, "trend": -2 * level, "missing": 0 * level})
    assert train_round(trainer, model, names=["level"]).heads["level"].report.correlations == {"trend": -1}


def test_metrics_can_be_turned_off_without_changing_the_deltas(trained):
    definition, trainer, model = trained
    result = train_round(create_trainer(definition, reports_metrics=False), model)
    assert all(
        report.validation is None and not report.correlations for report in get_reports(result).values()
    )
    assert np.array_equal(concatenate_deltas(result), concatenate_deltas(train_round(trainer, model)))


def test_a_subject_with_300_rows_has_the_weight_of_three_subjects_in_correlations(trained):
    definition, _, model = trained
    correlations = []
    for row_count in (3, 300):
        dataset = create_dataset(72).select_rows(np.r_[np.zeros(row_count, int), 1:72])
        trainer = create_trainer(definition, SiteDataset.split_at(dataset, dataset.row_count))
        correlations.append(train_round(trainer, model).heads["level"].report.correlations)
    assert correlations[0] and correlations[0] == correlations[1]


@pytest.mark.parametrize("rows_per_subject", [1, 5])
def test_correlations_over_ten_subjects_are_suppressed(trained, rows_per_subject):
    definition, _, model = trained
    dataset = create_dataset(20).select_rows(np.arange(10).repeat(rows_per_subject))
    trainer = create_trainer(definition, SiteDataset.split_at(dataset, dataset.row_count))
    reports = get_reports(train_round(trainer, model))
    assert reports and not any(report.correlations for report in reports.values())


def test_an_anchor_keeps_a_stale_heads_outputs(trained):
    definition, _, fresh = trained
    dataset = create_dataset(1000)
    # A task that contradicts the stale one on the shared feature pulls the encoder away from it.
    features = dataset.features
    dataset = replace_labels(dataset, level=(features[:, 1, 3] * features[:, 0, 3] > 0).astype(np.float32))
    trainer, encoder = (
        create_trainer(definition, SiteDataset.split_at(dataset, 1000)),
        load_encoder(definition),
    )

    def measure_drift(anchors):
        model = train_rounds(definition, trainer, fresh, 20, anchors=anchors, names=["level"])
        assert np.array_equal(model.heads["days"], fresh.heads["days"])
        before, after = (compute_outputs(encoder, version, ["days"], features) for version in (fresh, model))
        return np.std(after - before)

    assert measure_drift({"days": fresh}) < 0.5 * measure_drift({})


def test_training_imports_no_compiler(tmp_path):
    script = (
        "import pathlib, sys, torch; torch.set_num_threads(1); from tests.model.training_setup import *;"
        "definition, model = define_federation(pathlib.Path(sys.argv[1]));"
        "train_round(create_trainer(definition), model);"
        "print([name for name in ('torch._dynamo', 'sympy') if name in sys.modules])"
    )
    assert subprocess.check_output([sys.executable, "-c", script, tmp_path], text=True).strip() == "[]"
