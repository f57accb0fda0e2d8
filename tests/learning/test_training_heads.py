"""The training head of a task with few events, beside a task with many, under the default noise."""

import numpy as np
import pytest

from mtfed.codec import split_head
from mtfed.learning.training_heads import compute_training_gains, step_training_head
from mtfed.site.configuration import Policy
from tests.learning.linear_sites import BINARY, create_federation, create_rows, define_outcome

LABELS = {"common": define_outcome(-1.5, 0), "scarce": define_outcome(-1.5, 0)}
SCARCE_LABEL_COUNT = 60
"""At each of five sites, so the task has about 50 events."""


def create_sites():
    sites = [create_rows(1000, LABELS, seed=index) for index in range(5)]
    for site in sites:
        site.labels["scarce"][SCARCE_LABEL_COUNT:] = np.nan
    return sites


def test_the_training_head_of_a_task_with_few_events_does_not_accumulate_its_noise(tmp_path):
    """Both tasks have the same risk. With full steps, noise gives the scarce one 8 times the norm."""
    federation = create_federation(tmp_path, dict.fromkeys(LABELS, BINARY), create_sites())
    for _ in range(5):
        federation.run_round()
    norms = {
        task: np.linalg.norm(split_head(head).weights)
        for task, head in federation.model.training_heads.items()
    }
    assert norms["scarce"] < 3 * norms["common"]


@pytest.mark.parametrize(
    ("tasks", "policy"), [(["scarce"], Policy()), (["common", "scarce"], Policy(minimum_subject_count=0))]
)
def test_the_only_task_and_a_task_without_noise_take_the_full_step(tmp_path, tasks, policy):
    federation = create_federation(tmp_path, dict.fromkeys(tasks, BINARY), create_sites(), policy)
    assert compute_training_gains(federation.open_round()) == dict.fromkeys(tasks, 1.0)


def test_a_damped_step_changes_the_output_at_the_mean_embedding_like_a_full_one():
    head, delta, mean_input = np.random.default_rng(0).normal(size=(3, 9))
    mean_input[-1] = 1
    result = step_training_head(head, delta, gain=0.25, mean_embedding=mean_input[:-1])
    assert result[:-1] == pytest.approx(head[:-1] + 0.25 * delta[:-1])
    assert result @ mean_input == pytest.approx((head + delta) @ mean_input)
