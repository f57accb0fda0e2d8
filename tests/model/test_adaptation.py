"""The change of one head, on simulated sites whose true outputs are known."""

import numpy as np
import pytest
import torch

from mtfed.model.inference.adaptation import fit_head_change
from mtfed.model.losses import create_task_loss
from mtfed.protocol.learning import TaskSettings

BINARY, REGRESSION = (create_task_loss(TaskSettings(type=name)) for name in ("binary", "regression"))
EMBEDDING_SIZE = 8
TEST_ROW_COUNT = 2000


def simulate_site(task_loss, *, subject_count, seed=0, bias_error=0.0, weight_error=0.0, repeat_count=1):
    """Return the shared, the adapted and the true outputs for new subjects. Rows are repeated exactly."""
    generator = torch.Generator().manual_seed(seed)
    shape = (subject_count + TEST_ROW_COUNT, EMBEDDING_SIZE)
    embeddings = 3 + torch.randn(shape, generator=generator, dtype=torch.float64)
    shared = embeddings[:, 0] - 6
    true = shared + bias_error + weight_error * (embeddings[:, 1] - 3)
    if task_loss is BINARY:
        targets = torch.bernoulli(true.sigmoid(), generator=generator)
    else:
        targets = torch.normal(true, 0.7, generator=generator)
    rows = np.arange(subject_count).repeat(repeat_count)
    change = fit_head_change(
        task_loss, embeddings=embeddings[rows], outputs=shared[rows], targets=targets[rows], subject_ids=rows
    )
    adapted = shared + embeddings @ change[:-1] + change[-1]
    return [outputs[subject_count:] for outputs in (shared, adapted, true)]


def compute_expected_loss(task_loss, outputs, true_outputs):
    return float(task_loss.compute_losses(outputs, task_loss.compute_means(true_outputs)).mean())


@pytest.mark.parametrize("task_loss", [BINARY, REGRESSION])
@pytest.mark.parametrize("bias_error", [-1.1, 0, 3])
def test_many_labels_correct_the_mean_and_the_weights(task_loss, bias_error):
    _, adapted, true = simulate_site(task_loss, subject_count=10_000, bias_error=bias_error, weight_error=0.5)
    assert (adapted - true).square().mean().sqrt() < 0.2
    assert abs((adapted - true).mean()) < 0.1


@pytest.mark.parametrize("task_loss", [BINARY, REGRESSION])
@pytest.mark.parametrize("subject_count", [1, 3, 10, 50])
def test_few_labels_improve_the_heads_of_sites_that_differ_moderately(task_loss, subject_count):
    """Most of the binary sites with up to 10 subjects have no positive."""
    bias_errors = np.random.default_rng(0).normal(scale=0.5, size=100)
    gains = []
    for seed, bias_error in enumerate(bias_errors):
        shared, adapted, true = simulate_site(
            task_loss, subject_count=subject_count, seed=seed, bias_error=bias_error
        )
        gains.append(
            compute_expected_loss(task_loss, shared, true) - compute_expected_loss(task_loss, adapted, true)
        )
    assert np.mean(gains) > -0.0005


@pytest.mark.parametrize("subject_count", [1, 3, 10, 50, 300])
def test_a_correct_head_loses_under_one_percent(subject_count):
    ratios = []
    for seed in range(50):
        shared, adapted, true = simulate_site(BINARY, subject_count=subject_count, seed=seed)
        ratios.append(
            compute_expected_loss(BINARY, adapted, true) / compute_expected_loss(BINARY, shared, true)
        )
    assert np.mean(ratios) < 1.01


@pytest.mark.parametrize("task_loss", [BINARY, REGRESSION])
@pytest.mark.parametrize("subject_count", [1, 40])
def test_identical_rows_of_a_subject_are_no_further_evidence(task_loss, subject_count):
    once, repeated = (
        simulate_site(task_loss, subject_count=subject_count, bias_error=1, repeat_count=count)[1]
        for count in (1, 50)
    )
    assert (once - repeated).abs().max() < 0.02


def test_ten_subjects_do_not_worsen_a_correct_regression_head():
    errors = []
    for seed in range(50):
        _, adapted, true = simulate_site(REGRESSION, subject_count=10, seed=seed)
        errors.append(float((adapted - true).square().mean()))
    assert np.mean(errors) < 0.001 * 0.7**2


@pytest.mark.parametrize(("subject_count", "bias_error"), [(10, 2.0), (30, 0.7), (200, 0.2)])
def test_a_regression_head_loses_most_of_a_significant_bias(subject_count, bias_error):
    biases = []
    for seed in range(20):
        _, adapted, true = simulate_site(
            REGRESSION, subject_count=subject_count, seed=seed, bias_error=bias_error
        )
        biases.append(float((adapted - true).mean().abs()))
    assert np.mean(biases) < 0.4 * bias_error
