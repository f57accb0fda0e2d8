"""The rate of a cycle's training rounds. See journal/training-cycles.md.

Training comes in cycles. A cycle holds its peak rate for some rounds, decays, and ends. The rounds after it
only validate, until the data gives a reason for another cycle.
"""

import functools
import math
from collections.abc import Collection, Mapping

from msgspec.structs import replace

from mtfed.learning.directive import get_directive
from mtfed.learning.state import Cycle, LearnerState
from mtfed.protocol.learning import AggregationSettings, TaskSettings
from mtfed.protocol.rounds import RoundPlan
from mtfed.tasks import create_task_type

REFERENCE_EVENT_COUNT = 15_000
"""With fewer events in all tasks together, a cycle is shorter and the weight decay is stronger."""
HALF_RATE_AGE = 10
"""The round of a cycle in which the rate is half of the peak, at `REFERENCE_EVENT_COUNT`."""
FINAL_ANNEALING = 0.03
"""A cycle ends when its rate falls below this fraction of the peak."""
RESTART_PEAK_RATE = 0.25
"""The peak of a cycle that continues from a trained model."""
FINE_TUNING_PEAK_RATE = 0.1
"""The peak of a cycle that starts from pretrained weights."""
MINIMUM_HEAD_RATE = 0.05

_DATA_FACTOR_RANGE = (0.4, 1.8)
_HALF_RATE_AGE_RANGE = (6, 12.5)
"""A cycle lasts 14 to 29 rounds. The heads need the former to converge and to average their noise."""
_LONG_CYCLE_EVENT_COUNT = 400_000
_MAXIMUM_LENGTH_FACTOR = 1.44
"""With more events, a cycle grows with their root by up to this factor. See journal/workload.md."""
_LONGEST_CYCLE = 64
_DECAY_GAIN = 13
"""At the full rate and a data factor of 1, a round's decay is this multiple of `weight_decay`."""
_WHITENING_DAMPING = 0.3
"""The damping at a data factor of 1, relative to the mean eigenvalue."""
_MAXIMUM_DECAY = 0.27
"""A stronger decay erases the features of a rare task."""
_FULL_STEP_EVENT_COUNT = 4000
_MINIMUM_STEP_GAIN = 0.5
_WARMUP_ROUND_COUNT = 3
"""A cycle whose peak is at most `RESTART_PEAK_RATE` reaches it linearly in this many rounds."""
_MAXIMUM_NOISE_FACTOR = 10
_HASHED_GAIN_EVENT_COUNT = 28_000
_HASHED_GAIN_RANGE = (0.6, 1.8)
"""See journal/additive-code.md."""
_FULL_INPUT_ROUND_COUNT = 5
_MAXIMUM_INPUT_RATE = 0.5
"""See `compute_input_gain`."""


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
        cycle = replace(cycle, withheld_rate_sum=cycle.withheld_rate_sum + get_directive(plan).rate)
    delivered_counts = {
        task: sum(counts[site_id] for site_id in task_sites[task]) for task, counts in member_counts.items()
    }
    rate_sum, previous = cycle.rate_sum + get_directive(plan).rate, cycle.trained_counts
    trained_counts = {
        task: previous.get(task, 0)
        + get_directive(plan).rate / rate_sum * (delivered_counts.get(task, 0) - previous.get(task, 0))
        for task in plan.settings.tasks
    }
    fitted_counts = dict(cycle.fitted_counts)
    for task, count in delivered_counts.items():
        head_rate = compute_head_rate(plan.settings.tasks[task], get_directive(plan).rate)
        fitted_count = fitted_counts.get(task, count)
        fitted_counts[task] = fitted_count + head_rate * step_fractions[task] * (count - fitted_count)
    # A replica's restart can make a running site look offline, so one that has delivered does not count.
    offline_sites = {*cycle.offline_sites, *set(plan.offline_sites).difference(*task_sites.values())}
    slow_sites = set(cycle.slow_sites if cycle.rate_sum else plan.members)
    return replace(
        cycle,
        offline_sites=tuple(sorted(offline_sites)),
        slow_sites=tuple(sorted(slow_sites.difference(offline_sites, *task_sites.values()))),
        rate_sum=rate_sum,
        trained_counts=trained_counts,
        fitted_counts=fitted_counts,
    )


def is_training_complete(cycle: Cycle, base_version: int, event_count: float) -> bool:
    return _compute_annealing(base_version + 1 - cycle.base_version, event_count) < FINAL_ANNEALING


def list_remaining_annealings(cycle: Cycle, base_version: int, event_count: float) -> list[float]:
    """Return the fraction of the peak rate in each training round from the one on `base_version`."""
    return list(_compute_remaining_annealings(base_version + 1 - cycle.base_version, event_count))


@functools.lru_cache(maxsize=1)  # Each site's assignment needs it.
def _compute_remaining_annealings(first_age: int, event_count: float) -> list[float]:
    annealings = (_compute_annealing(first_age + index, event_count) for index in range(_LONGEST_CYCLE))
    return [annealing for annealing in annealings if annealing >= FINAL_ANNEALING]


def compute_annealed_peak(cycle: Cycle, base_version: int, event_count: float) -> float:
    """Return what remains of the cycle's peak rate at `base_version`."""
    return cycle.peak_rate * _compute_annealing(base_version - cycle.base_version, event_count)


def compute_rate(cycle: Cycle, base_version: int, event_count: float) -> float:
    """Return the fraction of the full rate for the round on `base_version`."""
    age = base_version + 1 - cycle.base_version
    warmup = 1.0 if cycle.peak_rate > RESTART_PEAK_RATE else min(age / _WARMUP_ROUND_COUNT, 1.0)
    small_data_factor = min(2 * _compute_data_factor(event_count) ** 2, 1.0)
    return cycle.peak_rate * small_data_factor * warmup * _compute_annealing(age, event_count)


def compute_noise_factor(cycle: Cycle, base_version: int, event_count: float) -> float:
    """Return the multiple of `compute_noise_variances` that the round on `base_version` has.

    It is the inverse of the rate. As the rate falls, the sums drift too little to hide an absent site, and
    noise hardly moves the model.
    """
    rate = cycle.peak_rate * _compute_annealing(base_version + 1 - cycle.base_version, event_count)
    return 1 / max(rate, 1 / _MAXIMUM_NOISE_FACTOR)


def compute_weight_decay(
    settings: AggregationSettings, rate: float, event_count: float, *, peak_rate: float = 1.0
) -> float:
    """Return the fraction of each matrix that a round at `rate` removes, in a cycle with `peak_rate`.

    A first cycle on few events ends before it overfits. Later cycles continue it, so only their decay keeps
    each from fitting the same subjects more closely. See journal/repeated-cycles-overfit.md.
    """
    decay = _DECAY_GAIN * settings.weight_decay / _compute_data_factor(event_count) ** 2
    return rate * min(decay, _MAXIMUM_DECAY / max(peak_rate, RESTART_PEAK_RATE))


def compute_step_gain(plan: RoundPlan) -> float:
    """Return the factor on the encoder's step, which its decay lacks. It is bit-exact on any CPU.

    With few events the decay is at its limit, so only a shorter step regularizes further. Sites with
    a privacy budget memorize nothing, and have too few rounds for a shorter step.
    """
    if any(member.noise_scope == "budget" for member in plan.members.values()):
        return 1.0
    event_count = math.fsum(get_directive(plan).event_counts.values())
    return min(max(event_count / _FULL_STEP_EVENT_COUNT, _MINIMUM_STEP_GAIN), 1.0)


def compute_projection_decay(plan: RoundPlan) -> float:
    """Return the factor on a hashed projection's weight decay. It is bit-exact on any CPU.

    It starts at a `hashed_gain` of 1, because shorter steps add little noise, and could not restore what the
    decay removes. Sites that take more steps are far from overfitting. See journal/hashed-decay.md.
    """
    directive = get_directive(plan)
    return 0.0 if directive.state.step_factor > 1 else min(max(directive.hashed_gain - 1, 0.0), 1.0)


def compute_input_gain(state: LearnerState, base_version: int, rate: float) -> float:
    """Return the factor that limits a wide encoder's input rate after a cycle's first rounds.

    Its steps are then mostly noise, which delays the regressions until the rate falls. Sites that take more
    steps have too much data for that. See journal/hashed-decay.md.
    """
    assert state.cycle is not None
    if base_version - state.cycle.base_version < _FULL_INPUT_ROUND_COUNT or state.step_factor > 1:
        return 1.0
    return _MAXIMUM_INPUT_RATE / max(rate, _MAXIMUM_INPUT_RATE)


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
    half_rate_age *= min(max(math.sqrt(event_count / _LONG_CYCLE_EVENT_COUNT), 1), _MAXIMUM_LENGTH_FACTOR)
    return 1 / (1 + (age / half_rate_age) ** 4)
