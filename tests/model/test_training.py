import dataclasses
import math
import subprocess
import sys
from functools import partial

import numpy as np
import pytest
import torch

from mtfed.codec import Model, compute_training_encoder, hash_model
from mtfed.codec.linear_paths import create_path
from mtfed.data.dataset import SiteDataset
from mtfed.model.encoders.encoder import Encoder, load_encoder
from mtfed.model.evaluation import compute_outputs, evaluate_model
from mtfed.model.training.head_terms import HeadRows, compute_subject_terms
from mtfed.model.training.sampling import HEAD_ROWS_PER_SUBJECT, RowSampler
from mtfed.protocol.learning import TaskState
from mtfed.tasks import create_task_type
from mtfed.tasks.statistics import BIAS_INPUT, SUBJECT_BOUND, flatten_statistics
from tests.model.training_setup import (
    TASKS,
    create_dataset,
    create_directive,
    create_round,
    create_schema,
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
    return definition, trainer, train_rounds(definition, trainer, model, 20)


def replace_labels(dataset, **labels):
    return dataclasses.replace(dataset, labels={**dataset.labels, **labels})


def concatenate_values(result):
    return np.concatenate([result.coefficients, *map(flatten_statistics, result.tasks.values())])


def test_builtin_encoders_have_their_stated_sizes():
    assert Encoder("small", create_schema(32)).layout.parameter_count == pytest.approx(124_000, rel=0.05)
    layout = Encoder("40m", create_schema(32)).layout
    assert layout.parameter_count == pytest.approx(40e6, rel=0.02)
    assert sum(spec.size for spec in layout.tensors if not spec.is_quantized) < 2000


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
    assert np.array_equal(concatenate_values(first), concatenate_values(second))
    assert not any(np.array_equal(first.coefficients, other.coefficients) for other in others)
    assert hash_model(model) == model_hash


def test_the_labels_of_an_unassigned_task_have_no_effect(trained):
    definition, trainer, model = trained
    dataset = create_dataset(1000)
    dataset = replace_labels(
        dataset, trend=1 - dataset.labels["trend"], days=np.full(1000, np.nan, np.float32)
    )
    expected = train_round(trainer, model, names=["level"])
    actual = train_round(
        create_trainer(definition, SiteDataset(dataset, create_site_dataset().validation)),
        model,
        names=["level"],
    )
    assert actual.tasks.keys() == {"level"}
    assert np.array_equal(concatenate_values(actual), concatenate_values(expected))


def test_loss_weights_scale_the_encoder_loss_but_not_the_heads_or_the_reports(trained):
    _, trainer, model = trained
    weighted, unweighted = (
        train_round(trainer, model, loss_weights={"level": weight}, training={"step_count": 1})
        for weight in (1.0, 0.0)
    )
    assert weighted.coefficients.any()
    assert not unweighted.coefficients.any()
    expected, actual = (flatten_statistics(result.tasks["level"]) for result in (weighted, unweighted))
    np.testing.assert_allclose(actual, expected, atol=0.01)


def test_the_reported_squared_error_is_the_sum_over_the_tasks_subjects(trained):
    definition, trainer, model = trained
    dataset, model = create_dataset(1000), Model(model.encoder, model.heads)
    outputs = compute_outputs(load_encoder(definition), model, ["days"], dataset.features)[:, 0]
    expected = np.sum((outputs - (dataset.labels["days"] - 40) / 10) ** 2)
    assert train_round(trainer, model).tasks["days"]["squared_error_sum"] == pytest.approx(expected, rel=1e-3)


def test_a_heads_terms_are_those_of_the_encoder_of_the_version_that_it_joins(trained):
    definition, trainer, model = trained
    actual, expected, unexpected = (
        flatten_statistics(train_round(trainer, base).tasks["days"]["head"])
        for base in (
            model,
            Model(compute_training_encoder(definition.layout, model), model.heads, model.training_heads),
            Model(model.encoder, model.heads, model.training_heads),
        )
    )
    assert np.linalg.norm(actual - expected) < 0.01 * np.linalg.norm(actual - unexpected)


def test_a_validation_round_has_only_the_validation_sums_of_a_training_round(trained):
    _, trainer, model = trained
    result = trainer.train_round(create_round(model, create_directive(), subspace=None))
    assert (result.coefficients.size, result.step_scales) == (0, ())
    for name, terms in train_round(trainer, model).tasks.items():
        assert np.array_equal(flatten_statistics(result.tasks[name]), flatten_statistics(terms["validation"]))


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
        minimum_subject_count=0,
    )
    sample = batches.sample
    estimates = np.mean(
        [(labels[sample.rows[draws]] * sample.weights[draws]).sum(axis=0) for draws in batches.steps], axis=0
    )
    assert estimates == pytest.approx([np.nanmean(sparse), 0.5], rel=0.02)
    assert np.mean(sample.weights[:, 0] > 0) >= 0.5


@pytest.mark.parametrize("subject_count", [100, 3 * 4096])
def test_a_head_sample_has_a_bounded_size_and_counts_every_row_equally(subject_count):
    subject_ids = np.repeat(np.arange(subject_count), np.where(np.arange(subject_count) % 2, 19, 1))
    dataset = dataclasses.replace(create_dataset(len(subject_ids)), subject_ids=subject_ids)
    sample = RowSampler(dataset, 4096).draw_head_sample({"level": 10}, np.random.default_rng(0), 0)
    sampled_count = min(subject_count, 4096)
    assert len(sample.rows) < 1.2 * HEAD_ROWS_PER_SUBJECT * sampled_count
    assert sample.weights.sum() == pytest.approx(sampled_count, rel=0.1)
    assert sample.weights[subject_ids[sample.rows] % 2 == 0].sum() / sampled_count == pytest.approx(
        0.05, abs=0.02
    )


def test_a_subject_with_300_rows_has_a_bounded_part_of_a_heads_terms(trained):
    definition, _, model = trained
    dataset = dataclasses.replace(create_dataset(300), subject_ids=np.zeros(300, int))
    trainer = create_trainer(definition, SiteDataset(fill_labels(dataset, 400), dataset))
    result = train_round(trainer, model, task_states=dict.fromkeys(TASKS, TaskState(row_ratio=1)))
    for terms in result.tasks.values():
        gradient = np.append(terms["head"]["gradient"], terms["head"]["omitted_error"])
        assert np.linalg.norm(gradient) == pytest.approx(math.hypot(1, BIAS_INPUT))
        assert np.linalg.norm(flatten_statistics(terms["head"])) <= SUBJECT_BOUND * (1 + 1e-6)


def test_an_expired_deadline_leaves_one_step_and_the_heads_whole_terms(trained):
    _, trainer, model = trained
    results, batch_counts = [], []
    for deadline in (0, math.inf):
        calls = []
        directive = create_directive(training={"step_count": 10})
        inputs = create_round(
            model, directive, deadline=deadline, report_progress=partial(calls.append, None)
        )
        results.append(trainer.train_round(inputs))
        batch_counts.append(len(calls))
    assert batch_counts[1] - batch_counts[0] == 9
    assert 0 < np.linalg.norm(results[0].coefficients) < np.linalg.norm(results[1].coefficients)
    assert np.array_equal(*(flatten_statistics(result.tasks["level"]["head"]) for result in results))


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


@pytest.mark.parametrize("minimum_subject_count", [0, 1])
@pytest.mark.parametrize("name", DEGENERATE_DATASETS)
def test_degenerate_data_commits_finite_versions(trained, tmp_path, name, minimum_subject_count):
    definition, _, trained_model = trained
    dataset = DEGENERATE_DATASETS[name]()
    trainer = create_trainer(
        definition, SiteDataset(dataset, dataset), minimum_subject_count=minimum_subject_count
    )
    for model in (define_federation(tmp_path)[1], trained_model):
        model = train_rounds(definition, trainer, model, 4)
        assert np.isfinite(np.concatenate([model.encoder, *model.heads.values()])).all()
        for squared_error in (1e-4, 1e30):
            result = train_round(trainer, model, squared_errors=dict.fromkeys(TASKS, squared_error))
            assert np.isfinite(concatenate_values(result)).all()


def test_a_site_trains_256_tasks(trained):
    definition, _, model = trained
    tasks = {f"task-{index}": TASKS["level"] for index in range(256)}
    dataset = create_dataset(60)
    dataset = dataclasses.replace(dataset, labels=dict.fromkeys(tasks, dataset.labels["level"]))
    trainer = create_trainer(definition, SiteDataset.split_at(dataset, 50), minimum_subject_count=11)
    result = train_round(trainer, model, names=tasks, tasks=tasks)
    assert np.isfinite(concatenate_values(result)).all()
    assert result.tasks.keys() == tasks.keys()


def test_reports_describe_the_base_version(trained):
    definition, trainer, model = trained
    expected = evaluate_model(definition, model, TASKS, create_site_dataset().validation)
    for name, terms in train_round(trainer, model).tasks.items():
        summary = create_task_type(TASKS[name]).summarize_validation(terms, coverage=1)
        assert (summary.auroc, summary.r2) == pytest.approx((expected[name].auroc, expected[name].r2))


def test_metrics_can_be_turned_off_without_changing_the_deltas(trained):
    definition, trainer, model = trained
    result = train_round(create_trainer(definition, reports_metrics=False), model)
    expected = train_round(trainer, model)
    for terms in expected.tasks.values():
        flatten_statistics(terms["validation"])[:] = 0
    assert np.array_equal(concatenate_values(result), concatenate_values(expected))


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
        model = train_rounds(definition, trainer, fresh, 10, anchors=anchors, names=["level"])
        assert np.array_equal(model.heads["days"], fresh.heads["days"])
        before, after = (compute_outputs(encoder, version, ["days"], features) for version in (fresh, model))
        return np.std(after - before)

    drift = measure_drift({"days": fresh})
    assert drift < 0.5 * measure_drift({})
    path = create_path(1, len(definition.features)) + 1
    assert measure_drift({"days": dataclasses.replace(fresh, linear_paths={"days": path})}) == drift


def test_training_imports_no_compiler(tmp_path):
    script = (
        "import pathlib, sys, torch; torch.set_num_threads(1); from tests.model.training_setup import *;"
        "definition, model = define_federation(pathlib.Path(sys.argv[1]));"
        "train_round(create_trainer(definition), model);"
        "print([name for name in ('torch._dynamo', 'sympy') if name in sys.modules])"
    )
    assert subprocess.check_output([sys.executable, "-c", script, tmp_path], text=True).strip() == "[]"


def test_a_long_stay_keeps_its_whole_gradient_when_only_its_curvature_exceeds_the_bound():
    """Scaling both together made the head overpredict an hourly risk by a fifth."""
    weight, risk = 4.0, 0.2
    base = Model(np.zeros(0, np.float32), {"level": np.float32([0, 0, math.log(risk / (1 - risk))])})
    rows = HeadRows(
        embeddings=torch.tensor([[1.0, 0]]),
        targets=torch.zeros(1),
        weights=torch.tensor([weight]),
        subject_indexes=np.zeros(1, np.intp),
    )
    terms = compute_subject_terms("level", base, create_directive(), rows)[0][0].numpy()
    assert terms[:3] == pytest.approx(weight * risk * np.array([1, 0, BIAS_INPUT]))
    assert np.linalg.norm(terms) == pytest.approx(SUBJECT_BOUND)
