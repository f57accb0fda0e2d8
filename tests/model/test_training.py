import dataclasses
import subprocess
import sys

import numpy as np
import pytest

from mtfed.aggregation.metrics import summarize_reports
from mtfed.codec import Model, get_maximum_delta_size, hash_model
from mtfed.data.dataset import SiteDataset
from mtfed.model.definition import build_layout
from mtfed.model.encoder import load_encoder
from mtfed.model.evaluation import compute_outputs, evaluate_model
from mtfed.model.sampling import draw_sample
from tests.model.training_setup import (
    TASKS,
    create_dataset,
    create_directive,
    create_site_dataset,
    create_trainer,
    define_federation,
    train_rounds,
)


@pytest.fixture(scope="module")
def trained(tmp_path_factory):
    definition, model = define_federation(tmp_path_factory.mktemp("trained"))
    trainer = create_trainer(definition)
    return definition, trainer, train_rounds(definition, trainer, model, 40)


def replace_labels(dataset, **labels):
    return dataclasses.replace(dataset, labels={**dataset.labels, **labels})


def test_builtin_encoders_have_their_stated_sizes():
    assert build_layout("small", 32).parameter_count == pytest.approx(100_000, rel=0.05)
    layout = build_layout("40m", 32)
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
    directive, model_hash = create_directive(seed=7, training={"dropout_rate": 0.3}), hash_model(model)
    first = trainer.train(model, directive)
    other = trainer.train(model, create_directive(seed=8))
    second = create_trainer(definition).train(model, directive)
    assert np.array_equal(first.encoder_delta, second.encoder_delta)
    assert not np.array_equal(first.encoder_delta, other.encoder_delta)
    assert all(np.array_equal(first.head_deltas[name], second.head_deltas[name]) for name in TASKS)
    assert first.reports == second.reports
    assert hash_model(model) == model_hash


def test_only_assigned_tasks_with_labels_get_a_head_delta(trained):
    definition, _, model = trained
    dataset = replace_labels(create_dataset(100), trend=np.full(100, np.nan, np.float32))
    trainer = create_trainer(definition, SiteDataset.split_at(dataset, 100))
    result = trainer.train(model, create_directive(["level", "trend"]))
    assert result.head_deltas.keys() == result.reports.keys() == {"level"}
    result = trainer.train(model, create_directive(["trend"]))
    assert not result.head_deltas
    assert not result.encoder_delta.any()


def test_loss_weights_scale_the_encoder_loss_but_not_the_heads_or_gradient_norms(trained):
    _, trainer, model = trained
    directive = create_directive(["level"], training={"step_count": 1})
    weighted = trainer.train(model, directive)
    directive.loss_weights["level"] = 0.0
    unweighted = trainer.train(model, directive)
    assert weighted.encoder_delta.any()
    assert not unweighted.encoder_delta.any()
    assert np.array_equal(weighted.head_deltas["level"], unweighted.head_deltas["level"])
    assert weighted.reports == unweighted.reports


def test_the_reported_gradient_norm_is_the_mean_over_the_tasks_rows(trained):
    definition, _, model = trained
    dataset = create_dataset(64)
    trainer = create_trainer(definition, SiteDataset.split_at(dataset, 64))
    directive = create_directive(["days"], training={"step_count": 1, "batch_size": 64, "dropout_rate": 0})
    outputs = compute_outputs(load_encoder(definition), model, ["days"], dataset.features)[:, 0]
    errors = outputs - (dataset.labels["days"] - 40) / 10
    expected = np.mean(errors**2) * np.sum(model.heads["days"][:-1] ** 2)
    report = trainer.train(model, directive).reports["days"]
    assert report.squared_gradient_norm == pytest.approx(expected, rel=1e-3)


def test_a_sample_is_unbiased_for_a_task_that_labels_few_rows():
    dataset = create_dataset(2000)
    sparse = np.where(np.arange(2000) < 40, dataset.labels["days"], np.nan).astype(np.float32)
    dataset = replace_labels(dataset, days=sparse, level=(np.arange(2000) < 1000).astype(np.float32))
    samples = [
        draw_sample(dataset, ["days", "level"], 320, np.random.default_rng(seed)) for seed in range(200)
    ]
    estimates = np.mean([(sample.labels * sample.weights).mean(axis=0) for sample in samples], axis=0)
    assert estimates == pytest.approx([np.nanmean(sparse), 0.5], rel=0.02)
    assert all((sample.weights[:, 0] > 0).sum() >= 160 for sample in samples)


def test_an_expired_time_limit_leaves_one_step(trained):
    _, trainer, model = trained
    one_step = trainer.train(model, create_directive(), time_limit_seconds=0).encoder_delta
    assert (
        0
        < np.abs(one_step).max()
        <= 4e-3
        < np.abs(trainer.train(model, create_directive()).encoder_delta).max()
    )


def test_impossible_labels_keep_training_finite(trained):
    definition, _, model = trained
    dataset = replace_labels(create_dataset(50), days=np.full(50, 3e38, np.float32))
    result = create_trainer(definition, SiteDataset.split_at(dataset, 25)).train(model, create_directive())
    assert np.isfinite(result.encoder_delta).all()
    assert np.isfinite(result.head_deltas["days"]).all()
    assert np.isfinite(result.reports["days"].squared_gradient_norm)


def test_reports_describe_the_base_version(trained):
    definition, trainer, model = trained
    reports = trainer.train(model, create_directive()).reports
    expected = evaluate_model(definition, model, TASKS, create_site_dataset().validation)
    for name, report in reports.items():
        summary = summarize_reports(TASKS[name], [report.validation])
        assert (summary.auroc, summary.r2) == pytest.approx((expected[name].auroc, expected[name].r2))
        assert report.correlations.keys() == TASKS.keys() - {name}


def test_correlations_are_those_of_the_heads_outputs(trained):
    _, trainer, model = trained
    level = model.heads["level"]
    model = Model(encoder=model.encoder, heads={"level": level, "trend": -2 * level, "missing": 0 * level})
    assert trainer.train(model, create_directive(["level"])).reports["level"].correlations == {"trend": -1}


def test_metrics_can_be_turned_off_without_changing_the_deltas(trained):
    _, trainer, model = trained
    result = trainer.train(model, create_directive(), reports_metrics=False)
    assert all(report.validation is None and not report.correlations for report in result.reports.values())
    assert np.array_equal(result.encoder_delta, trainer.train(model, create_directive()).encoder_delta)


def test_correlations_over_ten_rows_are_suppressed(trained):
    definition, _, model = trained
    trainer = create_trainer(definition, SiteDataset.split_at(create_dataset(20), 10))
    reports = trainer.train(model, create_directive()).reports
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
        model = train_rounds(
            definition, trainer, fresh, 20, anchors=anchors, names=["level"], anchor_versions={"days": 40}
        )
        assert np.array_equal(model.heads["days"], fresh.heads["days"])
        before, after = (compute_outputs(encoder, version, ["days"], features) for version in (fresh, model))
        return np.std(after - before)

    assert measure_drift({40: fresh}) < 0.5 * measure_drift({})


def test_training_imports_no_compiler(tmp_path):
    script = (
        "import pathlib, sys, torch; torch.set_num_threads(1); from tests.model.training_setup import *;"
        "from mtfed.model.training import LocalTrainer;"
        "definition, model = define_federation(pathlib.Path(sys.argv[1]));"
        "create_trainer(definition).train(model, create_directive());"
        "print([name for name in ('torch._dynamo', 'sympy') if name in sys.modules])"
    )
    assert subprocess.check_output([sys.executable, "-c", script, tmp_path], text=True).strip() == "[]"
