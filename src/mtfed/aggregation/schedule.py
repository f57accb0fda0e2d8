"""The learning rate of each round. journal/training-round.md has the alternatives.

The rate follows cycles. A cycle trains at its peak rate for some rounds, and then decays so fast that the
sum of its rates is finite: on unchanged data the encoder converges, and does not go on to memorize its
training rows. A new cycle starts when a task gains labels, or when its validation loss rises.
"""

import math

from msgspec.structs import replace

from mtfed.protocol.definition import Definition
from mtfed.protocol.learning import Cycle
from mtfed.protocol.manifest import Manifest
from mtfed.protocol.validation import ValidationSummary

HALF_RATE_AGE = 10
"""The round of a cycle in which the rate is half of the peak."""
RESTART_PEAK_RATE = 0.5
FINE_TUNING_PEAK_RATE = 0.1
"""The peak of a first cycle whose encoder is already trained."""
MINIMUM_HEAD_RATE = 0.05
"""Fitting a head is a convex problem, so the heads can follow the data at any age."""

_WARMUP_ROUND_COUNT = 3
_GROWTH_FACTOR = 1.2
_REFERENCE_AGE = 15
_REFERENCE_RATE = 0.1
_SHIFT_ROUND_COUNT = 2
_SHIFT_FRACTION = 0.02


def plan_cycle(definition: Definition, base: Manifest, label_counts: dict[str, int]) -> Cycle:
    """Return the cycle of the round on `base`. `label_counts` has the tasks that train the encoder."""
    cycle = base.learning_state.cycle
    if cycle is None:
        peak_rate = FINE_TUNING_PEAK_RATE if definition.is_pretrained or base.version else 1.0
        peak_rate = max(peak_rate, 0.0 if definition.is_pretrained else _compute_decay(base.version))
        return Cycle(base_version=base.version, peak_rate=peak_rate, label_counts=label_counts)
    if base.version - cycle.base_version >= _REFERENCE_AGE:
        cycle = _track_losses(cycle, base)
    has_grown = any(
        count > _GROWTH_FACTOR * cycle.label_counts.get(task, 0) for task, count in label_counts.items()
    )
    if has_grown or cycle.shifted_round_count >= _SHIFT_ROUND_COUNT:
        peak_rate = max(RESTART_PEAK_RATE, compute_rate(cycle, base.version))
        return Cycle(base_version=base.version, peak_rate=peak_rate, label_counts=label_counts)
    # A task that is removed, or has never met its quorum, starts a cycle when it trains again.
    trained_counts = {task: count for task, count in cycle.label_counts.items() if task in label_counts}
    return replace(cycle, label_counts=trained_counts)


def compute_rate(cycle: Cycle, base_version: int) -> float:
    """Return the fraction of the full rate for the round on `base_version`."""
    age = base_version + 1 - cycle.base_version
    warmup = 1.0 if cycle.peak_rate > RESTART_PEAK_RATE else min(age / _WARMUP_ROUND_COUNT, 1.0)
    return cycle.peak_rate * warmup * _compute_decay(age)


def compute_head_rate(rate: float) -> float:
    """Return the fraction of its Newton step that a head takes in a round whose encoder has `rate`."""
    return min(MINIMUM_HEAD_RATE + 4 * math.sqrt(rate), 1.0)


def _compute_decay(age: int) -> float:
    return 1 / (1 + (age / HALF_RATE_AGE) ** 4)


def _track_losses(cycle: Cycle, base: Manifest) -> Cycle:
    """Compare the validation losses in `base` with their references, which only decrease."""
    references, is_shifted = {}, False
    for task, head in base.heads.items():
        summary, reference = head.parent_validation, cycle.reference_losses.get(task)
        if summary is not None and summary.loss and not head.is_stale:
            # The threshold assumes standardized labels.
            loss = summary.loss / (base.settings.tasks[task].std ** 2 if summary.log_loss is None else 1)
            reference = loss if reference is None else reference
            is_shifted |= loss > reference + _compute_shift_threshold(summary, reference)
            reference += _REFERENCE_RATE * min(loss - reference, 0)
        if reference is not None:
            references[task] = reference
    shifted_round_count = cycle.shifted_round_count + 1 if is_shifted else 0
    return replace(cycle, reference_losses=references, shifted_round_count=shifted_round_count)


def _compute_shift_threshold(summary: ValidationSummary, reference: float) -> float:
    """Return the smallest rise of a loss that matters, and that exceeds sampling and privacy noise."""
    subject_count = max(summary.subject_count, 1)
    noise = math.sqrt(reference / subject_count) + math.sqrt(summary.site_count) / subject_count
    return _SHIFT_FRACTION * reference + noise
