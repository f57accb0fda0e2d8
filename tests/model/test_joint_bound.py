"""The bound on a subject's terms of all tasks, and the estimate of what it omits."""

import numpy as np
import pytest
import torch

from mtfed.model.training.joint_bound import estimate_unclipped_terms, get_joint_bound, sum_clipped_terms
from mtfed.tasks.statistics import BIAS_INPUT, OMITTED_INPUT

HEAD_SIZE = 3
ERROR_WEIGHTS = np.array([0, 0, 1, 0, 0, 0, BIAS_INPUT / OMITTED_INPUT])
"""They select the bias's gradient and `omitted_error`, whose sum is the whole error."""


@pytest.mark.parametrize("task_count", [1, 4, 100])
@pytest.mark.parametrize("has_only_biases", [False, True])
def test_no_subject_exceeds_the_joint_bound(task_count, has_only_biases):
    generator = np.random.default_rng(0)
    for scale in (0, *np.geomspace(0.01, 1e30, 200)):
        terms = generator.normal(0, scale, (1, task_count, 2 * HEAD_SIZE + 1))
        if has_only_biases:
            terms *= ERROR_WEIGHTS
        norm = sum_clipped_terms(torch.from_numpy(terms), HEAD_SIZE).norm()
        assert norm <= get_joint_bound(task_count) * (1 + 1e-12)


@pytest.mark.parametrize("subject_count", [0, 100])
def test_each_bias_gets_its_whole_gradient(subject_count):
    terms = np.random.default_rng(0).uniform(0, 0.3, (subject_count, 4, 20))
    terms[..., :7] /= np.where(ERROR_WEIGHTS, ERROR_WEIGHTS.sum(), 1)  # A whole error is at most 0.3.
    sums = sum_clipped_terms(torch.from_numpy(terms), HEAD_SIZE).numpy()
    estimate, _ = estimate_unclipped_terms(
        sums, task_count=4, head_size=HEAD_SIZE, subject_count=subject_count, noise_scale=1e-6
    )
    np.testing.assert_allclose(estimate[:, :7] @ ERROR_WEIGHTS, terms.sum(0)[:, :7] @ ERROR_WEIGHTS)
    np.testing.assert_allclose(estimate, terms.sum(0), rtol=0.05)
