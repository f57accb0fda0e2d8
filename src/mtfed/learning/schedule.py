"""When a federation trains, and at which rate. See journal/training-cycles.md.

Training comes in cycles. A cycle holds its peak rate for some rounds, decays, and ends. The rounds after it
only validate, until the data gives a reason for another cycle.
"""

import math
from collections.abc import Collection, Mapping

from msgspec import UNSET
from msgspec.structs import replace

from mtfed.codec import UNCHANGED_STEP_HASH
from mtfed.learning.counts import list_subject_counts
from mtfed.learning.directive import get_directive, get_state
from mtfed.learning.divergence import has_diverged, has_upgrade_found_divergence, is_restart_pending
from mtfed.learning.returns import TaskReturn, advance_attempts
from mtfed.learning.state import CappedCount, Cycle, read_state
from mtfed.learning.weights import estimate_event_counts
from mtfed.protocol.definition import Definition
from mtfed.protocol.learning import AggregationSettings, CycleReason, TaskSettings
from mtfed.protocol.manifest import Manifest
from mtfed.protocol.rounds import RoundPlan
from mtfed.protocol.validation import TaskValidation
from mtfed.tasks import create_task_type

REFERENCE_EVENT_COUNT = 15_000
"""With fewer events in all tasks together, a cycle is shorter and the weight decay is stronger."""
HALF_RATE_AGE = 10
"""The round of a cycle in which the rate is half of the peak, at `REFERENCE_EVENT_COUNT`."""
FINAL_ANNEALING = 0.03
"""A cycle ends when its rate falls below this fraction of the peak."""
RESTART_PEAK_RATE = 0.25
"""The peak of a cycle that starts because the data or the model has changed."""
FINE_TUNING_PEAK_RATE = 0.1
"""The peak of a first cycle whose encoder is already trained."""
MINIMUM_HEAD_RATE = 0.05

_UNMEASURED_PEAK_RATE = 0.5
"""The highest peak after an upgrade from release 0.2.0 or earlier. At the full rate, its scores oscillate."""
_DATA_FACTOR_RANGE = (0.4, 1.8)
_HALF_RATE_AGE_RANGE = (6, 12.5)
"""A cycle lasts 14 to 29 rounds. The heads need the former to converge and to average their noise."""
_DECAY_GAIN = 13
"""At the full rate and a data factor of 1, a round's decay is this multiple of `weight_decay`."""
_WHITENING_DAMPING = 0.3
"""The damping at a data factor of 1, relative to the mean eigenvalue."""
_MAXIMUM_DECAY = 0.27
"""A stronger decay erases the features of a rare task."""
_INPUT_DECAY_GAIN = 250
"""Like `_DECAY_GAIN`, for the input matrix's further decay at its full strength."""
_MAXIMUM_INPUT_DECAY = 0.25
_MAXIMUM_STALE_INPUT_DECAY = 0.05
"""Only its anchor restores the features of a stale head."""
_UNPENALIZED_CODE_COUNT = 40
"""The ordinary decay suffices for this many codes."""
_CODES_PER_EVENT_RANGE = (0.02, 0.08)
"""The input decay rises from 0 to its full strength over this range of the further codes per event."""
_WARMUP_ROUND_COUNT = 3
"""A cycle whose peak is at most `RESTART_PEAK_RATE` reaches it linearly in this many rounds."""
_MAXIMUM_NOISE_FACTOR = 10
_HASHED_GAIN_EVENT_COUNT = 28_000
_HASHED_GAIN_RANGE = (0.6, 1.8)
"""See journal/additive-code.md."""
_GROWTH_FACTOR = 1.2
"""A cycle starts when a task delivers this multiple of the count that it had at the last start."""
_MAXIMUM_HEAD_LAG = 0.1
"""A head that ends a cycle with a longer lag, relative to the peak rate, is outdated."""
_SHIFT_ROUND_COUNT = 3
"""A cycle starts after this many consecutive checks in which a task's loss exceeds its threshold."""


def plan_cycle(
    definition: Definition,
    base: Manifest,
    label_counts: dict[str, int],
    *,
    event_count: float,
    retraining_count: int,
    can_train_encoder: bool = True,
    site_counts: Mapping[str, Mapping[str, int]] = {},
    capped_site_counts: Mapping[str, Mapping[str, int]] = {},
) -> Cycle:
    """Return the cycle of the round on `base`. `label_counts` has the tasks that train the encoder.

    `can_train_encoder` is whether the key holders would release the encoder's sum of the sites of `base`.
    `site_counts` has each site's registered label counts, and `capped_site_counts` the members' capped ones.
    """
    cycle = read_state(base).cycle
    capped_counts = _sum_capped_counts(site_counts, capped_site_counts)
    age = base.version - (cycle.base_version if cycle else 0)
    peak_rate = (cycle.peak_rate if cycle else not definition.is_pretrained) * _compute_annealing(
        age, event_count
    )
    returns = {task: TaskReturn(base, task, site_counts) for task in base.heads if cycle}
    reason: CycleReason | None
    if cycle is None or cycle.head_lags is UNSET or has_upgrade_found_divergence(definition, base):
        # The heads of an earlier release can be biased, or belong to an earlier encoder.
        reason, peak_rate = CycleReason.START, max(peak_rate, FINE_TUNING_PEAK_RATE)
        if read_state(base).embedding_norm is UNSET and base.version:
            peak_rate = min(peak_rate, _UNMEASURED_PEAK_RATE)
    elif reason := _find_restart_reason(
        cycle, base, label_counts, site_counts, returns, retraining_count, can_train_encoder
    ):
        is_fine_tuning = (
            definition.is_pretrained and cycle.reason is CycleReason.START and not cycle.has_ended
        )
        # Sites that join a few rounds late must not erase pretrained weights.
        peak_rate = cycle.peak_rate if is_fine_tuning else max(peak_rate, _compute_restart_rate(cycle))
    else:
        return replace(
            cycle,
            # A task that is removed, or has never met its quorum, starts a cycle when it trains again.
            label_counts={task: count for task, count in cycle.label_counts.items() if task in label_counts},
            capped_counts=capped_counts if cycle.capped_counts is UNSET else cycle.capped_counts,
        )
    keeps_failures = reason in (CycleReason.RETURN, CycleReason.NEW_TASK)
    attempts = {task: item.create_attempt(keeps_failures=keeps_failures) for task, item in returns.items()}
    if has_diverged(definition, base, reason) or is_restart_pending(definition, base):
        reason, peak_rate = CycleReason.DIVERGENCE, 1.0
    is_encoder_retry = (
        reason is CycleReason.RETURN
        and cycle is not None
        and cycle.is_encoder_incomplete
        and can_train_encoder
    )
    return Cycle(
        base_version=base.version,
        peak_rate=peak_rate,
        label_counts=label_counts,
        reason=reason,
        retraining_count=retraining_count,
        head_lags={},
        return_attempts={task: attempt for task, attempt in attempts.items() if attempt} or UNSET,
        capped_counts=capped_counts,
        is_encoder_retry=is_encoder_retry or UNSET,
    )


def _sum_capped_counts(
    site_counts: Mapping[str, Mapping[str, int]], capped_site_counts: Mapping[str, Mapping[str, int]]
) -> dict[str, CappedCount]:
    caps = {
        task: count
        for site_id, counts in capped_site_counts.items()
        for task, count in counts.items()
        if count < site_counts[site_id][task]
    }
    return {
        task: CappedCount(cap=cap, total=sum(counts.get(task, 0) for counts in capped_site_counts.values()))
        for task, cap in caps.items()
    }


def compute_migration_rate(parent: Manifest) -> float:
    """Return the peak rate of the cycle after a migration. It keeps a running cycle's higher rate."""
    cycle, tasks = read_state(parent).cycle, parent.settings.tasks
    if cycle is None or cycle.has_ended:
        return _compute_restart_rate(cycle)
    label_counts = {task: count for task, count in cycle.label_counts.items() if task in tasks}
    event_counts = estimate_event_counts(tasks, label_counts, read_state(parent).squared_errors)
    annealing = _compute_annealing(parent.version - cycle.base_version, math.fsum(event_counts.values()))
    return max(cycle.peak_rate * annealing, _compute_restart_rate(cycle))


def _compute_restart_rate(previous: Cycle | None) -> float:
    """Return the peak rate of a cycle after `previous`. It makes up for the rounds that were withheld."""
    return max(RESTART_PEAK_RATE, previous.peak_rate * previous.withheld_fraction if previous else 0)


def list_outdated_tasks(plan: RoundPlan, base: Manifest) -> set[str]:
    """Return the tasks whose head was not fitted to the encoder with which the cycle has ended.

    Such a head missed the last training round, or returned too late to follow the encoder's earlier steps.
    """
    cycle = get_state(plan).cycle
    if cycle is None or not cycle.has_ended:
        return set()
    lags, is_last_trained_version = cycle.head_lags or {}, base.step_hash != UNCHANGED_STEP_HASH
    return {
        task
        for task, head in base.heads.items()
        if head.changed_version
        and (
            head.is_outdated
            or (is_last_trained_version and head.is_stale)
            or lags.get(task, 0) > _MAXIMUM_HEAD_LAG * cycle.peak_rate
        )
    }


def _find_restart_reason(
    cycle: Cycle,
    base: Manifest,
    label_counts: Mapping[str, int],
    site_counts: Mapping[str, Mapping[str, int]],
    returns: Mapping[str, TaskReturn],
    retraining_count: int,
    can_train_encoder: bool,
) -> CycleReason | None:
    if retraining_count != (cycle.retraining_count or 0):
        return CycleReason.REQUEST
    deferred_tasks = {task for task, item in returns.items() if item.is_deferred}
    if label_counts.keys() - cycle.label_counts.keys() - deferred_tasks:
        return CycleReason.NEW_TASK
    delivered = {
        task: count
        for task, count in (cycle.delivered_counts or {}).items()
        if task in label_counts and task in cycle.label_counts
    }
    if any(
        count > _GROWTH_FACTOR * cycle.label_counts[task]
        or _has_grown_below_cap(cycle, base, task, site_counts)
        for task, count in delivered.items()
    ):
        return CycleReason.GROWTH
    if cycle.is_encoder_incomplete and can_train_encoder and not cycle.is_encoder_retry:
        return CycleReason.RETURN
    if any(returns[task].is_due for task in delivered):
        return CycleReason.RETURN
    return CycleReason.SHIFT if (cycle.shifted_round_count or 0) >= _SHIFT_ROUND_COUNT else None


def _has_grown_below_cap(
    cycle: Cycle, base: Manifest, task: str, site_counts: Mapping[str, Mapping[str, int]]
) -> bool:
    """Return whether the sites of `base` have grown under the cycle's cap, so no large count hides that."""
    if (initial := (cycle.capped_counts or {}).get(task)) is None:
        return False
    counts = (site_counts.get(site_id, {}).get(task, 0) for site_id in base.heads[task].site_weights)
    return sum(min(count, initial.cap) for count in counts) > _GROWTH_FACTOR * initial.total


def advance_cycle(
    cycle: Cycle,
    plan: RoundPlan,
    validations: dict[str, TaskValidation],
    task_sites: Mapping[str, Collection[str]],
    summed_tasks: Collection[str],
) -> Cycle:
    """Record a round of any phase in its cycle."""
    cycle = replace(
        cycle,
        delivered_counts={
            task: sum(list_subject_counts(plan, task, task_sites[task]).values()) for task in summed_tasks
        },
        return_attempts=advance_attempts(plan, task_sites) or UNSET,
    )
    if not cycle.has_ended:
        return cycle
    shifted_count = max((state.shifted_count for state in validations.values()), default=0)
    return replace(cycle, validations=validations, shifted_round_count=shifted_count)


def record_training_round(
    plan: RoundPlan,
    task_sites: Mapping[str, Collection[str]],
    member_counts: Mapping[str, Mapping[str, int]],
    step_fractions: Mapping[str, float],
    *,
    is_encoder_withheld: bool,
) -> Cycle:
    """Record a training round in its cycle. `member_counts` and `step_fractions` have the summed tasks."""
    cycle = get_directive(plan).cycle
    if is_encoder_withheld:
        cycle = replace(cycle, withheld_rate_sum=(cycle.withheld_rate_sum or 0) + get_directive(plan).rate)
    delivered_counts = {
        task: sum(counts[site_id] for site_id in task_sites[task]) for task, counts in member_counts.items()
    }
    rate_sum, previous = (cycle.rate_sum or 0) + get_directive(plan).rate, cycle.trained_counts or {}
    trained_counts = {
        task: previous.get(task, 0)
        + get_directive(plan).rate / rate_sum * (delivered_counts.get(task, 0) - previous.get(task, 0))
        for task in plan.settings.tasks
    }
    head_lags, fitted_counts = dict(cycle.head_lags or {}), dict(cycle.fitted_counts or {})
    for task, settings in plan.settings.tasks.items():
        if (count := delivered_counts.get(task)) is None:
            head_lags[task] = head_lags.get(task, 0) + get_directive(plan).rate
            continue
        head_rate = compute_head_rate(settings, get_directive(plan).rate)
        if task in head_lags:
            head_lags[task] *= 1 - head_rate
        fitted_count = fitted_counts.get(task, count)
        fitted_counts[task] = fitted_count + head_rate * step_fractions[task] * (count - fitted_count)
    return replace(
        cycle,
        rate_sum=rate_sum,
        trained_counts=trained_counts,
        fitted_counts=fitted_counts,
        head_lags=head_lags,
    )


def is_training_complete(cycle: Cycle, base_version: int, event_count: float) -> bool:
    return _compute_annealing(base_version + 1 - cycle.base_version, event_count) < FINAL_ANNEALING


def compute_rate(cycle: Cycle, base_version: int, event_count: float) -> float:
    """Return the fraction of the full rate for the round on `base_version`."""
    age = base_version + 1 - cycle.base_version
    warmup = 1.0 if cycle.peak_rate > RESTART_PEAK_RATE else min(age / _WARMUP_ROUND_COUNT, 1.0)
    small_data_factor = min(2 * _compute_data_factor(event_count) ** 2, 1.0)
    return cycle.peak_rate * small_data_factor * warmup * _compute_annealing(age, event_count)


def compute_noise_factor(cycle: Cycle, base_version: int, event_count: float, step_factor: float) -> float:
    """Return the multiple of `compute_noise_variances` that the round on `base_version` has.

    It is the inverse of the rate. As the rate falls, the sums drift too little to hide an absent site, and
    noise hardly moves the model.
    """
    rate = cycle.peak_rate * _compute_annealing(base_version + 1 - cycle.base_version, event_count)
    return 1 / max(rate * step_factor, 1 / _MAXIMUM_NOISE_FACTOR)


def compute_weight_decay(
    settings: AggregationSettings, rate: float, event_count: float, *, peak_rate: float = 1.0
) -> float:
    """Return the fraction of each matrix that a round at `rate` removes, in a cycle with `peak_rate`.

    A first cycle on few events ends before it overfits. Later cycles continue it, so only their decay keeps
    each from fitting the same subjects more closely. See journal/repeated-cycles-overfit.md.
    """
    decay = _DECAY_GAIN * settings.weight_decay / _compute_data_factor(event_count) ** 2
    return rate * min(decay, _MAXIMUM_DECAY / max(peak_rate, RESTART_PEAK_RATE))


def compute_input_decay(
    settings: AggregationSettings, rate: float, event_count: float, *, code_count: int, has_stale_head: bool
) -> float:
    """Return the further fraction of the input matrix that a round at `rate` removes.

    That matrix memorizes subjects in proportion to the codes per event, mostly at a low `rate`.
    See journal/strong-outcome-memorized.md.
    """
    ratio = (code_count - _UNPENALIZED_CODE_COUNT) / event_count
    onset_ratio, full_ratio = _CODES_PER_EVENT_RANGE
    strength = min(max((ratio - onset_ratio) / (full_ratio - onset_ratio), 0.0), 1.0)
    maximum = _MAXIMUM_STALE_INPUT_DECAY if has_stale_head else _MAXIMUM_INPUT_DECAY
    return min(_INPUT_DECAY_GAIN * settings.weight_decay * strength * rate, maximum)


def compute_hashed_gain(event_count: float) -> float:
    """Return the factor on a hashed matrix's step. With few events, a long step overfits."""
    return min(max(event_count / _HASHED_GAIN_EVENT_COUNT, _HASHED_GAIN_RANGE[0]), _HASHED_GAIN_RANGE[1])


def compute_whitening_damping(event_count: float) -> float:
    """Return the relative eigenvalue below which a step is mostly sampling noise, and is not amplified."""
    return _WHITENING_DAMPING / _compute_data_factor(event_count) ** 4


def compute_head_rate(task: TaskSettings, rate: float) -> float:
    """Return the fraction of its step that a head takes in a round whose encoder has `rate`."""
    return min(MINIMUM_HEAD_RATE + create_task_type(task).head_rate_gain * math.sqrt(rate), 1.0)


def _compute_data_factor(event_count: float) -> float:
    """Return the fourth root of `event_count` over `REFERENCE_EVENT_COUNT`, within `_DATA_FACTOR_RANGE`."""
    factor = math.sqrt(math.sqrt(event_count / REFERENCE_EVENT_COUNT))
    return min(max(factor, _DATA_FACTOR_RANGE[0]), _DATA_FACTOR_RANGE[1])


def _compute_annealing(age: int, event_count: float) -> float:
    """Return the fraction of the peak rate that remains `age` rounds into a cycle."""
    half_rate_age = HALF_RATE_AGE * math.pow(_compute_data_factor(event_count), 1.5)
    half_rate_age = min(max(half_rate_age, _HALF_RATE_AGE_RANGE[0]), _HALF_RATE_AGE_RANGE[1])
    return 1 / (1 + (age / half_rate_age) ** 4)
