"""The scale and the bias that finishing rounds give a head with fixed outputs, under the default noise."""

import numpy as np
import pytest
import torch
from scipy.special import expit

from mtfed.learning.stacking import FIELDS, ROUND_COUNT, advance_finishing, start_finishing
from mtfed.model.losses import create_task_loss
from mtfed.model.training.finishing_terms import BOUNDS, ScoredRows, compute_finishing_terms
from mtfed.model.training.subject_sums import sum_bounded_terms
from mtfed.protocol.learning import TaskState
from mtfed.tasks.statistics import NOISE_RATIO
from tests.learning.linear_sites import BINARY, REGRESSION


def finish_head(task, outputs, labels, **options):
    """Return the bias and the scale of `outputs`."""
    return fit_coefficients(task, outputs, labels, **options)[::2]


def fit_coefficients(task, outputs, labels, *, seed=0, noise_ratio=NOISE_RATIO, path=None, fold=None):
    """Return the bias and the scales of `path` and `outputs`. The first tenth is for validation."""
    loss, generator, count = create_task_loss(task), np.random.default_rng([seed, 1]), len(labels) // 10
    path_outputs = torch.tensor(np.zeros(len(labels)) if path is None else path)
    parts = [
        ScoredRows(
            head_outputs=torch.tensor(outputs[part]),
            path_outputs=path_outputs[part],
            fold_outputs=(path_outputs if fold is None else torch.tensor(fold))[part],
            targets=torch.tensor(labels[part]).double(),
            weights=torch.ones(len(labels[part])).double(),
            subject_indexes=torch.arange(len(labels[part])),
            is_held_out=is_held_out,
        )
        for part, is_held_out in ((slice(count), True), (slice(count, None), False))
    ]
    options = {
        "task_type": loss.task_type,
        "head": TaskState(row_ratio=1, output_mean=outputs.mean(), output_variance=outputs.var()),
        "event_count": len(labels) * min(labels.var(), 0.25),
    }
    state = start_finishing(0, squared_error=labels.var(), has_path=path is not None, **options)
    offsets = {
        field: np.random.default_rng([seed, 2, *field.encode()]).normal(size=FIELDS[field])
        for field in FIELDS
    }
    for _ in range(ROUND_COUNT):
        terms, sums = [compute_finishing_terms(state, loss, part) for part in parts], {}
        for field, bound in BOUNDS.items():
            values = np.concatenate([part[field] for part in terms])
            offset = state.constant_noise_variance**0.5 * offsets[field]
            noise = noise_ratio * bound * (generator.normal(size=values.shape[1]) + offset)
            sums[field] = sum_bounded_terms(values, np.arange(len(values)), bound) + noise
        state = advance_finishing(
            state,
            sums,
            task_weight=1.0,
            code_count=40,
            noise_ratio=noise_ratio,
            subject_counts=(len(labels), 0),
            weight=1.0,
            is_last=state.round_count + 1 == ROUND_COUNT,
            **options,
        )
    return state.coefficients


def draw_labels(task, outputs, generator):
    if task is BINARY:
        return np.float64(generator.random(len(outputs)) < expit(outputs))
    return outputs + generator.normal(size=len(outputs))


@pytest.mark.parametrize("task", [BINARY, REGRESSION], ids=["binary", "regression"])
@pytest.mark.parametrize("scale", [0.3, 1.0, 1.3])
def test_a_head_gets_the_scale_and_the_bias_of_its_labels(task, scale):
    generator = np.random.default_rng(0)
    outputs = generator.normal(-2, 1.2 / scale, 40_000)
    labels = draw_labels(task, scale * outputs + 0.5, generator)
    np.testing.assert_allclose(finish_head(task, outputs, labels), [0.5, scale], atol=0.08 * scale + 0.05)


@pytest.mark.parametrize("task", [BINARY, REGRESSION], ids=["binary", "regression"])
def test_a_head_that_has_only_memorized_its_subjects_seldom_has_evidence(task):
    scales = []
    for seed in range(200):
        generator = np.random.default_rng(seed)
        labels = draw_labels(task, np.zeros(1000), generator)
        standardized = (labels - labels.mean()) / labels.std()
        outputs = np.r_[generator.normal(size=100), standardized[100:]]
        scales.append(finish_head(task, outputs, labels, seed=seed)[1])
    assert np.count_nonzero(scales) <= 12 and np.mean(np.square(scales)) < 0.004


def test_the_noise_of_sites_beyond_the_quorum_does_not_move_the_risk_of_a_rare_task():
    """Any 30 of 180 sites add all of the noise, and 15 of their 1,800 subjects are positive."""
    outputs, labels = np.random.default_rng(0).normal(-4, 0.5, 1800), np.float64(np.arange(1800) % 120 == 0)
    heads = (
        finish_head(BINARY, outputs, labels, seed=seed, noise_ratio=NOISE_RATIO * 6**0.5)
        for seed in range(96)
    )
    ratios = [expit(bias + scale * outputs).mean() / labels.mean() for bias, scale in heads]
    assert np.sqrt(np.mean(np.square(np.log(ratios)))) < 0.4


def test_a_short_path_with_a_long_tail_does_not_cost_a_rare_outcome_its_head():
    """The first Newton step on the path's scale would be several times too long."""
    scales = []
    for seed in range(10):
        generator = np.random.default_rng(seed)
        tail = 1.5 * (generator.gamma(0.3, size=12_000) - 0.3)
        outputs = -5.5 + tail + generator.normal(size=len(tail))
        labels = draw_labels(BINARY, outputs, generator)
        scales.append(finish_head(BINARY, outputs, labels, seed=seed, path=0.1 * tail)[1])
    assert min(scales) > 0.4, scales


@pytest.mark.parametrize("task", [BINARY, REGRESSION], ids=["binary", "regression"])
@pytest.mark.parametrize("noise_variance", [0, 3])
def test_a_path_gets_its_own_scale_whatever_the_noise_of_its_fold_models(task, noise_variance):
    """With that noise, the best scale is 0.25 for one fold model and 0.5 for the mean of three."""
    ratios = []
    for seed in range(20):
        generator = np.random.default_rng(seed)
        signal, outputs = generator.normal(size=(2, 1500))
        folds = signal + np.sqrt(noise_variance) * generator.normal(size=(3, len(signal)))
        labels = draw_labels(task, 0.7 * signal, generator)
        coefficients = fit_coefficients(task, outputs, labels, seed=seed, path=folds.mean(0), fold=folds[0])
        ratios.append(coefficients[1] * (1 + noise_variance / 3) / 0.7)
    expected_ratio = 1.75 / 2 if noise_variance else 1  # The fit counts 0.75 of the folds' deviation.
    assert 0.85 < np.mean(ratios) / expected_ratio < 1.12, ratios


@pytest.mark.parametrize(
    ("task", "limit"), [(BINARY, 0.09), (REGRESSION, 0.01)], ids=["binary", "regression"]
)
def test_a_path_without_a_signal_lowers_the_scale_of_a_head_with_weak_evidence(task, limit):
    """The head agrees with 60 validation labels as it can by chance. `limit` is of the output's variance."""
    variances = []
    for seed in range(20):
        generator = np.random.default_rng(seed)
        labels, (path, noise) = draw_labels(task, np.zeros(600), generator), generator.normal(size=(2, 600))
        outputs = 0.35 * (labels - labels.mean()) / labels.std() + noise
        variances.append(np.sum(np.square(fit_coefficients(task, outputs, labels, seed=seed, path=path)[1:])))
    assert np.mean(variances) < limit
