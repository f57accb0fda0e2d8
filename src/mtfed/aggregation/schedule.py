"""The learning rate of each round. journal/training-round.md has the alternatives.

The rate follows cycles. A cycle trains at its peak rate for some rounds, and then decays so fast that the
sum of its rates is finite: on unchanged data the encoder converges, and does not go on to memorize its
training rows. Falling validation scores lower the rate sooner. A new cycle starts when a task gains labels,
or when its validation loss rises after the rate has decayed.
"""

import math
from statistics import fmean

from msgspec.structs import replace

from mtfed.protocol.definition import Definition
from mtfed.protocol.learning import AggregationSettings, Cycle
from mtfed.protocol.manifest import Manifest
from mtfed.protocol.validation import ValidationSummary

REFERENCE_EVENT_COUNT = 15_000
"""With fewer events in all tasks together, a cycle is shorter and the weight decay is stronger."""
HALF_RATE_AGE = 10
"""The round of a cycle in which the rate is half of the peak, at `REFERENCE_EVENT_COUNT`."""
RESTART_PEAK_RATE = 0.5
"""The peak of a cycle that starts because the data or the model has changed."""
FINE_TUNING_PEAK_RATE = 0.1
"""The peak of a first cycle whose encoder is already trained."""
MINIMUM_HEAD_RATE = 0.05
"""Fitting a head is a convex problem, so the heads can follow the data at any age."""

_DATA_FACTOR_RANGE = (0.4, 1.8)
_DECAY_GAIN = 13
"""At the full rate and a data factor of 1, a round's decay is this multiple of `weight_decay`."""
_WHITENING_DAMPING = 0.3
"""The damping at a data factor of 1, relative to the mean eigenvalue."""
_MAXIMUM_DECAY = 0.5
_WARMUP_ROUND_COUNT = 3
"""A cycle whose peak is at most `RESTART_PEAK_RATE` reaches it linearly in this many rounds."""
_HEAD_RATE_GAIN = 4
"""With this gain, the heads take whole Newton steps until the encoder's rate is below 0.056."""
_GROWTH_FACTOR = 1.2
"""A cycle starts when a task's label count exceeds this multiple of its count at the last start."""
_REFERENCE_ANNEALING = 0.15
"""Validation losses are compared only once the rate is below this fraction of its peak."""
_FALL_RATE_FACTOR = 0.4
"""Each fall of the validation scores multiplies the cycle's peak by this factor."""
_MINIMUM_FALL = 0.002
"""The smallest mean decrease of AUROC or R² that counts as a fall."""
_FALL_STANDARD_ERROR_FRACTION = 0.25
"""This fraction of each score's standard error is subtracted from its decrease."""
_REFERENCE_RATE = 0.1
"""In each round, a reference loss moves this fraction of the way toward a lower loss."""
_MAXIMUM_RISE_RATE = 0.2
"""It moves at most this fraction of the way toward a higher loss."""
_CONVERGED_AGE = 70
"""After this round of a cycle, that fraction falls with the square of the round's number."""
_SHIFT_ROUND_COUNT = 2
"""A cycle starts after this many consecutive rounds in which a loss exceeds its threshold."""
_SHIFT_FRACTION = 0.02
"""The threshold is this fraction of the reference loss, plus the noise."""


def plan_cycle(
    definition: Definition, base: Manifest, label_counts: dict[str, int], event_count: float
) -> Cycle:
    """Return the cycle of the round on `base`. `label_counts` has the tasks that train the encoder."""
    cycle = base.learning_state.cycle
    if cycle is None:
        annealing = 0.0 if definition.is_pretrained else _compute_annealing(base.version, event_count)
        peak_rate = max(annealing, FINE_TUNING_PEAK_RATE)
        return Cycle(base_version=base.version, peak_rate=peak_rate, label_counts=label_counts)
    annealing = _compute_annealing(base.version - cycle.base_version, event_count)
    cycle = _track_scores(cycle, base)
    if annealing < _REFERENCE_ANNEALING:
        cycle = _track_losses(cycle, base)
    has_grown = any(
        count > _GROWTH_FACTOR * cycle.label_counts.get(task, 0) for task, count in label_counts.items()
    )
    if has_grown or cycle.shifted_round_count >= _SHIFT_ROUND_COUNT:
        peak_rate = max(RESTART_PEAK_RATE, cycle.peak_rate * annealing)
        if definition.is_pretrained and annealing >= _REFERENCE_ANNEALING:
            peak_rate = cycle.peak_rate  # Sites that join a few rounds late must not erase the weights.
        return Cycle(base_version=base.version, peak_rate=peak_rate, label_counts=label_counts)
    # A task that is removed, or has never met its quorum, starts a cycle when it trains again.
    trained_counts = {task: count for task, count in cycle.label_counts.items() if task in label_counts}
    return replace(cycle, label_counts=trained_counts)


def compute_rate(cycle: Cycle, base_version: int, event_count: float) -> float:
    """Return the fraction of the full rate for the round on `base_version`."""
    age = base_version + 1 - cycle.base_version
    warmup = 1.0 if cycle.peak_rate > RESTART_PEAK_RATE else min(age / _WARMUP_ROUND_COUNT, 1.0)
    small_data_factor = min(2 * _compute_data_factor(event_count) ** 2, 1.0)
    return cycle.peak_rate * small_data_factor * warmup * _compute_annealing(age, event_count)


def compute_weight_decay(settings: AggregationSettings, rate: float, event_count: float) -> float:
    """Return the fraction of each matrix that a round at `rate` removes."""
    return rate * min(
        _DECAY_GAIN * settings.weight_decay / _compute_data_factor(event_count) ** 2, _MAXIMUM_DECAY
    )


def compute_whitening_damping(event_count: float) -> float:
    """Return the relative eigenvalue below which a step is mostly sampling noise, and is not amplified."""
    return _WHITENING_DAMPING / _compute_data_factor(event_count) ** 4


def compute_head_rate(rate: float) -> float:
    """Return the fraction of its Newton step that a head takes in a round whose encoder has `rate`."""
    return min(MINIMUM_HEAD_RATE + _HEAD_RATE_GAIN * math.sqrt(rate), 1.0)


def _compute_data_factor(event_count: float) -> float:
    """Return `f` of docs/algorithm.md, which is 1 at `REFERENCE_EVENT_COUNT`."""
    factor = math.sqrt(math.sqrt(event_count / REFERENCE_EVENT_COUNT))
    return min(max(factor, _DATA_FACTOR_RANGE[0]), _DATA_FACTOR_RANGE[1])


def _compute_annealing(age: int, event_count: float) -> float:
    """Return the fraction of the peak rate that remains `age` rounds into a cycle."""
    half_rate_age = HALF_RATE_AGE * math.pow(_compute_data_factor(event_count), 1.5)
    return 1 / (1 + (age / half_rate_age) ** 4)


def _track_scores(cycle: Cycle, base: Manifest) -> Cycle:
    """Lower the rate if the validation scores in `base` are, on average, below their best."""
    scores, standard_errors = {}, {}
    for task, head in base.heads.items():
        summary = head.parent_validation
        if summary and summary.score is not None and summary.score_standard_error and not head.is_stale:
            scores[task], standard_errors[task] = summary.score, summary.score_standard_error
    if not scores:
        return cycle
    best_scores = {task: max(score, cycle.best_scores.get(task, score)) for task, score in scores.items()}
    fall = fmean(
        [
            best_scores[task] - scores[task] - _FALL_STANDARD_ERROR_FRACTION * standard_errors[task]
            for task in scores
        ],
        weights=[standard_errors[task] ** -2 for task in scores],
    )
    if fall > _MINIMUM_FALL:
        return replace(cycle, peak_rate=_FALL_RATE_FACTOR * cycle.peak_rate, best_scores=scores)
    return replace(cycle, best_scores=best_scores)


def _track_losses(cycle: Cycle, base: Manifest) -> Cycle:
    """Compare the validation losses in `base` with their references.

    A reference follows a rising loss while the model still changes. A gradual rise is then overfitting,
    which a new cycle would make worse. Later it can only be a change of the data.
    """
    rise_rate = _MAXIMUM_RISE_RATE / max((base.version - cycle.base_version) / _CONVERGED_AGE, 1) ** 2
    references, is_shifted = {}, False
    for task, head in base.heads.items():
        summary, reference = head.parent_validation, cycle.reference_losses.get(task)
        if summary is not None and summary.loss and not head.is_stale:
            # The threshold assumes standardized labels.
            loss = summary.loss / (base.settings.tasks[task].std ** 2 if summary.log_loss is None else 1)
            reference = loss if reference is None else reference
            is_shifted |= loss > reference + _compute_shift_threshold(summary, reference)
            reference += (rise_rate if loss > reference else _REFERENCE_RATE) * (loss - reference)
        if reference is not None:
            references[task] = reference
    shifted_round_count = cycle.shifted_round_count + 1 if is_shifted else 0
    return replace(cycle, reference_losses=references, shifted_round_count=shifted_round_count)


def _compute_shift_threshold(summary: ValidationSummary, reference: float) -> float:
    """Return the smallest rise of a loss that matters, and that exceeds sampling and privacy noise."""
    subject_count = max(summary.subject_count, 1)
    noise = math.sqrt(reference / subject_count) + math.sqrt(summary.site_count) / subject_count
    return _SHIFT_FRACTION * reference + noise
