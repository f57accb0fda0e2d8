import numpy as np
import pytest
import torch
from hypothesis import given
from hypothesis import strategies as st

from mtfed.model.losses import create_task_loss
from mtfed.protocol.base import decode, encode
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.validation import ValidationMetrics

BINARY = create_task_loss(TaskSettings(type="binary"))
REGRESSION = create_task_loss(TaskSettings(type="regression", mean=10, std=2))


@pytest.mark.parametrize("task_loss", [BINARY, REGRESSION])
def test_gradients_and_curvatures_are_the_derivatives_of_the_loss(task_loss):
    outputs = torch.linspace(-15, 15, 40, dtype=torch.float64, requires_grad=True)
    targets = task_loss.scale_labels(torch.arange(40.0) % 2)
    loss = task_loss.compute_losses(outputs, targets).sum()
    (gradients,) = torch.autograd.grad(loss, outputs, create_graph=True)
    (curvatures,) = torch.autograd.grad(gradients.sum(), outputs)
    torch.testing.assert_close(task_loss.compute_gradients(outputs, targets), gradients)
    torch.testing.assert_close(task_loss.compute_curvatures(outputs), curvatures)
    assert curvatures.max() <= task_loss.task_type.maximum_curvature


@given(st.lists(st.tuples(st.integers(-3, 3), st.booleans()), max_size=40))
def test_curve_areas_match_their_definitions_with_ties(rows):
    scores, labels = np.array([*rows, (0, True), (1, False)], np.float32).T
    positives, negatives = scores[labels == 1], scores[labels == 0]
    metrics = BINARY.task_type.compute_metrics(scores, labels)
    assert metrics.auroc == pytest.approx((np.sign(positives[:, None] - negatives).mean() + 1) / 2)
    assert metrics.auprc == pytest.approx(np.mean([labels[scores >= score].mean() for score in positives]))


def test_calibration_error_weights_bins_by_row_count():
    probabilities = np.repeat([0.25, 0.85], [300, 100])
    labels = np.concatenate([np.arange(300) < 75, np.arange(100) < 65]).astype(np.float32)
    metrics = BINARY.task_type.compute_metrics(np.log(probabilities / (1 - probabilities)), labels)
    assert metrics.calibration_error == pytest.approx(0.2 * 100 / 400)


def test_regression_metrics_are_in_the_labels_unit_and_skip_unlabelled_rows():
    metrics = REGRESSION.task_type.compute_metrics(
        np.array([-1.0, 0.0, 9.0, 0.5]), np.array([8, 10, np.nan, 12])
    )
    assert (metrics.row_count, metrics.mean_absolute_error) == (3, pytest.approx(1 / 3))
    assert metrics.r2 == pytest.approx(1 - 1 / 8)


@pytest.mark.parametrize("task", [BINARY, REGRESSION])
@pytest.mark.parametrize("output", [0, -3e38, 3e38, np.nan, np.inf])
def test_any_output_gives_metrics_that_the_coordinator_accepts(task, output):
    labels = np.tile(np.float32([0, 1]), 20)
    metrics = task.task_type.compute_metrics(np.full(40, output, np.float32), labels)
    assert decode(encode(metrics), ValidationMetrics) == metrics


@pytest.mark.parametrize("target", [-0.1, 0.0, 1.0, 1.1])
def test_a_binary_constant_is_finite_for_targets_that_the_policy_moved_out_of_range(target):
    output, squared_error = BINARY.fit_constant(torch.tensor([target]), torch.ones(1), 100)
    assert 5 < (output if target > 0.5 else -output) < 20
    assert squared_error > 0
