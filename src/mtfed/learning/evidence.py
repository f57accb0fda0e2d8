"""The range of a task's evidence, from its sites' cross-validation. See journal/cross-validated-evidence.md.

Evidence is a subject count times an R². Each site's predictor has only that site's subjects, so the learning
curve of a linear model with one weight per code extrapolates its correlation to all subjects.
"""

import math

from msgspec import UNSET, UnsetType

from mtfed.learning.counts import list_subject_counts
from mtfed.learning.directive import get_directive, get_state
from mtfed.protocol.learning import CrossValidation, TaskState
from mtfed.protocol.rounds import RoundPlan
from mtfed.tasks import create_task_type
from mtfed.tasks.statistics import TaskStatistics, compute_noise_scale, flatten_statistics

FOLD_COUNT = 4
SUBJECT_COUNT_RANGE = (2 * FOLD_COUNT, 4096)
"""A site with fewer subjects of a task sends zeros, and one with more cross-validates a sample."""
MAXIMUM_CHANGE_COUNT = 10
"""A subject whose label changes this often adds 1 to `change_sum`."""
OFFSET_FACTORS = (2.0, 1.0, 1.0)
"""The standard deviation of each sum's constant offset, in units of `NOISE_SCALE`. A subject also moves the
other folds' predictors, which about doubles its effect on the covariance."""

_PREVIOUS_SUM_WEIGHT = 0.7
_AVERAGED_NOISE_FACTOR = 0.6
"""About the part of a sum's noise that its running mean has after three rounds."""
_MEMORIZED_EVIDENCE = 15
"""A task without any signal ends a cycle with about this training evidence, plus 1/2 for each code."""
_FULL_STEP_FACTOR = 0.5
"""From this `RoundPlan.step_factor` on, all of the other tasks' weight counts as trained features."""
_NONLINEAR_EVIDENCE_GAIN = 6
"""Training evidence beyond that counts this many times, because a linear predictor can miss all of it."""


def update_cross_validation(
    plan: RoundPlan,
    task: str,
    state: TaskState,
    terms: TaskStatistics,
    *,
    delivered_fraction: float,
    code_count: int,
) -> CrossValidation | UnsetType:
    """Return the `cross_validation` of `state`, which is the task's state after the round of `terms`."""
    counts, (smallest, largest) = list_subject_counts(plan, task, plan.members), SUBJECT_COUNT_RANGE
    validating_counts = [
        count
        for site_id, count in counts.items()
        if count >= smallest and plan.members[site_id].noise_scope != "budget"
    ]
    if not validating_counts:
        return UNSET
    covariance, variance, changes = (
        flatten_statistics(terms["cross_validation"]) / delivered_fraction
    ).tolist()
    noise_scale, cycle = compute_noise_scale(terms) / delivered_fraction, get_state(plan).cycle
    covariance_offset, _, change_offset = (factor * noise_scale for factor in OFFSET_FACTORS)
    change_error = math.sqrt(noise_scale * noise_scale + change_offset * change_offset)
    change_count = MAXIMUM_CHANGE_COUNT * min((changes - change_error) / sum(validating_counts), 1)
    if (previous := state.cross_validation) and cycle and cycle.base_version < plan.base_version:
        covariance += _PREVIOUS_SUM_WEIGHT * (previous.covariance_sum - covariance)
        variance += _PREVIOUS_SUM_WEIGHT * (previous.variance_sum - variance)
        noise_scale *= _AVERAGED_NOISE_FACTOR
    noise_variance = noise_scale * noise_scale + covariance_offset * covariance_offset

    # Centering takes one degree of freedom from each fold.
    sample_sizes = [min(count, largest) - FOLD_COUNT for count in validating_counts]
    sample_size, subject_count = sum(sample_sizes), sum(counts.values())
    size_root = math.fsum(size * math.sqrt(size) for size in sample_sizes) / sample_size
    # A signed rank has variance 1/3. Two folds predict each other, which doubles the variance of their sum.
    sampling_variance = max(variance, noise_scale) / 3
    correlation = covariance / math.sqrt(sampling_variance * sample_size)
    error = math.sqrt((2 + noise_variance / sampling_variance) / sample_size)
    minimum, maximum = (
        _extrapolate_evidence(
            value,
            site_ratio=code_count / (size_root * size_root * (1 - 1 / FOLD_COUNT)),
            subject_count=subject_count,
            code_count=code_count,
        )
        for value in (max(correlation - error, 0), max(correlation, 0) + error)
    )
    training_evidence = _measure_training_evidence(plan, task, state)
    # The features that other tasks train hold none of this task's labels. Limited tasks train few features.
    other_weight = min(get_directive(plan).step_factor / _FULL_STEP_FACTOR, 1) ** 2 * (
        1 - plan.task_weights[task]
    )
    surplus = training_evidence - (1 - other_weight) * (_MEMORIZED_EVIDENCE + code_count / 2)
    maximum = max(maximum, _NONLINEAR_EVIDENCE_GAIN * surplus)
    return CrossValidation(
        covariance_sum=covariance,
        variance_sum=variance,
        minimum_evidence=minimum,
        episode_count=max(min(change_count, state.row_ratio), 1.0),
        confirmed_fraction=maximum / max(training_evidence, maximum),
    )


def _extrapolate_evidence(
    correlation: float, *, site_ratio: float, subject_count: int, code_count: int
) -> float:
    """Return the evidence of `subject_count` subjects, if `site_ratio` codes per subject give `correlation`.

    With `r` codes per subject, a model whose R² tends to `limit` has the R² `limit² / (limit + r)`.
    """
    square = correlation * correlation
    limit = min((square + math.sqrt(square * square + 4 * square * site_ratio)) / 2, 1)
    return subject_count * limit * limit / (limit + code_count / subject_count)


def _measure_training_evidence(plan: RoundPlan, task: str, state: TaskState) -> float:
    signal = state.signal or 0.0
    if not create_task_type(plan.settings.tasks[task]).is_continuous:
        return get_directive(plan).event_counts[task] * signal
    return plan.total_label_counts[task] * signal / (1 + signal)
