"""The decision on a challenger, with the standard errors that 14 tasks had at 9 sites."""

import numpy as np
import pytest

from mtfed.learning.challenger import prefers_challenger
from mtfed.protocol.validation import PairedGain

ERRORS = {"rare": 0.15, "common": 0.008, "other": 0.007, "third": 0.009, "fourth": 0.017, "unknown": 1.0}
ERRORS |= {f"small-{index}": error for index, error in enumerate(np.linspace(0.11, 0.28, 8))}


def measure_promotion_rate(true_gains, changed_tasks, error_factor):
    """Two cycles on the same data differ by 0.005 in each task."""
    generator, outcomes = np.random.default_rng(0), []
    for _ in range(500):
        gains = {}
        for task, error in ERRORS.items():
            value = generator.normal(true_gains.get(task, 0), np.hypot(error_factor * error, 0.005))
            gains[task] = PairedGain(value=value, standard_error=error_factor * error)
        outcomes.append(prefers_challenger(gains, changed_tasks=tuple(changed_tasks), new_task_count=0))
    return np.mean(outcomes)


@pytest.mark.parametrize("error_factor", [1, 0.2])
@pytest.mark.parametrize("true_gains", [{"rare": 0.1}, dict.fromkeys(ERRORS, 0.01)])
def test_the_noise_of_other_tasks_seldom_blocks_a_gain_on_changed_data(true_gains, error_factor):
    assert measure_promotion_rate(true_gains, true_gains, error_factor) > 0.95


@pytest.mark.parametrize("error_factor", [1, 0.2])
@pytest.mark.parametrize("changed_tasks", [(), ERRORS])
@pytest.mark.parametrize("true_gains", [{"common": -0.1}, dict.fromkeys(ERRORS, -0.05)])
def test_a_loss_of_one_task_or_of_all_is_seldom_promoted(true_gains, changed_tasks, error_factor):
    assert measure_promotion_rate(true_gains, changed_tasks, error_factor) < 0.05
