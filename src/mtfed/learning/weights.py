"""Task weights and site weights, from the registered label counts.

The plan records the task weights and the noise. All else but `compute_row_gain` is bit-exact on any CPU.
"""

import math
from collections.abc import Collection, Iterable, Mapping
from statistics import median_low

from mtfed.learning.state import LearnerState
from mtfed.protocol.code_selection import count_primary_codes
from mtfed.protocol.definition import Definition
from mtfed.protocol.learning import AggregationSettings, TaskSettings
from mtfed.protocol.rounds import Receipt, RoundPlan
from mtfed.tasks import create_task_type

MAXIMUM_LABEL_COUNT = 10**8
HALF_WEIGHT_EVENT_COUNT = 50
"""A task with this many events gets half of the weight that its label count implies."""
EVENTS_PER_CODE = 0.7
"""With many codes it needs this many events for each, because rare codes single out its positives."""

_AMPLE_EVENTS_PER_CODE = 500
_MINIMUM_EXPONENT_FACTOR = 0.7
_NOISE_EVENT_COUNT = 600
_NOISE_EVENT_RATIO = 3
"""At the full rate, a task's noise in the encoder's sum is that of this many events, and at most this
multiple of its own."""
_NOISE_CODE_OFFSET, _CODES_PER_NOISE_FACTOR = 40, 16
"""The rarest task's `_compute_code_factor` is 1 up to 40 primary codes, and rises by 1 for each 16 more."""
_MAXIMUM_WEIGHT_RATIO = 10
"""Of one site to the other sites together. It is half of the ratio at which `has_dominant_site` withholds a
sum, which leaves room for absences."""

DEFAULT_SQUARED_ERROR = 0.1
"""The assumed squared error of a binary task until its sites have reported one."""
_BALANCED_SQUARED_ERROR = 0.25
"""The variance of a binary label with prevalence 1/2."""


def normalize_weights(weights: Mapping[str, float]) -> dict[str, float]:
    """Scale `weights` to a sum of 1, unless all are 0."""
    total = math.fsum(weights.values()) or 1.0
    return {name: weight / total for name, weight in weights.items()}


def cap_label_counts(
    label_counts: Mapping[str, Mapping[str, int]],
    settings: AggregationSettings,
    noisy_counts: Mapping[str, Mapping[str, int]] = {},
) -> dict[str, dict[str, int]]:
    """Cap the counts of each site at `count_cap_factor` times the task's median.

    A task's only site defines that median, so it is itself capped against the median of all counts.
    A site with a privacy budget enters the medians with its `noisy_counts`, and not with its lower weight.
    """
    counts_by_task: dict[str, list[int]] = {}
    for site_id, counts in label_counts.items():
        for task, count in counts.items():
            counts_by_task.setdefault(task, []).append(noisy_counts.get(site_id, {}).get(task) or count)
    if not counts_by_task:
        return {}
    factor = settings.count_cap_factor
    overall_median = median_low(count for counts in counts_by_task.values() for count in counts)
    caps = {}
    for task, task_counts in counts_by_task.items():
        median = min(median_low(task_counts), factor * overall_median)
        cap = factor * median
        caps[task] = max(1, int(min(cap, MAXIMUM_LABEL_COUNT)))
    return {
        site_id: {task: min(count, caps[task]) for task, count in counts.items()}
        for site_id, counts in label_counts.items()
    }


def estimate_event_counts(
    tasks: Mapping[str, TaskSettings], label_counts: Mapping[str, int], squared_errors: Mapping[str, float]
) -> dict[str, float]:
    """Return a measure of the information in each task's labels: for a rare outcome, its positives.

    A binary task's squared error is about its prevalence. A regression label counts like a balanced one.
    """

    def estimate_event_fraction(task: str) -> float:
        if create_task_type(tasks[task]).is_continuous:
            return _BALANCED_SQUARED_ERROR
        return min(squared_errors.get(task, DEFAULT_SQUARED_ERROR), _BALANCED_SQUARED_ERROR)

    return {task: count * estimate_event_fraction(task) for task, count in label_counts.items() if count > 0}


def compute_row_gain(row_ratio: float) -> float:
    """Return how many single labels a subject is worth who has `row_ratio` correlated rows, such as hours."""
    return math.cbrt(max(row_ratio, 1))


def compute_exponent_factor(event_count: float, code_count: int) -> float:
    """Return the factor on `task_weight_exponent` of the wide encoder, for `event_count` events in all tasks.

    Its hashed block has no momentum, so with ample events for each code, a small task lacks steps and not
    data. See journal/hashed-decay.md.
    """
    ample_count = _AMPLE_EVENTS_PER_CODE * code_count
    return max(math.sqrt(ample_count / max(event_count, ample_count)), _MINIMUM_EXPONENT_FACTOR)


def compute_task_weights(
    label_counts: Mapping[str, float], event_counts: Mapping[str, float], exponent: float, *, code_count: int
) -> dict[str, float]:
    """Return `w_t` for the tasks that have labels: a power of `N_t`, reduced for a task with few events.

    Such a task would make the encoder memorize them. Its head still learns from the other tasks' features.
    """
    half_weight_count = _compute_half_weight_count(code_count)
    return normalize_weights(
        {
            task: math.pow(label_counts[task], exponent) / (1 + (half_weight_count / event_count) ** 2)
            for task, event_count in event_counts.items()
        }
    )


def _compute_half_weight_count(code_count: int) -> float:
    return max(HALF_WEIGHT_EVENT_COUNT, EVENTS_PER_CODE * code_count)


def compute_noise_variances(
    label_counts: Mapping[str, int],
    event_counts: Mapping[str, float],
    state: LearnerState,
    strength: float,
    definition: Definition,
) -> dict[str, float]:
    """Return `TrainingDirective.encoder_noise_variances`. See journal/white-noise.md.

    The errors of a subject's many rows partly cancel, so such a task needs less noise.
    """
    return {
        task: strength
        * _compute_code_factor(definition, event_count)
        * min(_NOISE_EVENT_COUNT, _NOISE_EVENT_RATIO * event_count)
        / (label_counts[task] * compute_row_gain(state.get_task(task).row_ratio) ** 2)
        for task, event_count in event_counts.items()
    }


def _compute_code_factor(definition: Definition, event_count: float) -> float:
    """Return the factor on the noise's variance for many codes. See journal/noise-for-many-codes.md.

    The noise is spread over all inputs, and an observer gains from each. The addition falls as the task's
    weight rises, because its other events then hide a subject.
    """
    code_count = count_primary_codes(definition.features)
    addition = max(code_count - _NOISE_CODE_OFFSET, 0) / _CODES_PER_NOISE_FACTOR
    return 1 + addition / (1 + (event_count / _compute_half_weight_count(code_count)) ** 2)


def compute_task_shares(
    label_counts: Mapping[str, int], task_weights: Mapping[str, float], total_label_counts: Mapping[str, int]
) -> dict[str, float]:
    """Return one site's `q_it = w_t n_it / N_t`. Their sum is the site's weight."""
    return {
        task: task_weights[task] * count / total_label_counts[task] for task, count in label_counts.items()
    }


def sum_training_shares(shares: Mapping[str, float], untrained_tasks: Collection[str]) -> float:
    """Return a site's weight without `untrained_tasks`, which have no part in its encoder delta."""
    return math.fsum(share for task, share in shares.items() if task not in untrained_tasks)


def cap_site_weights(weights: Mapping[str, float], groups: Iterable[Collection[str]]) -> dict[str, float]:
    """Lower the largest weight of each of `groups`, so that the key holders release the group's sum."""
    capped = dict(weights)
    for site_ids in groups:
        if len(site_ids) > 1:
            *others, largest = sorted(site_ids, key=lambda site_id: (capped[site_id], site_id))
            limit = _MAXIMUM_WEIGHT_RATIO * math.fsum(capped[site_id] for site_id in others)
            capped[largest] = min(capped[largest], limit)
    return capped


def compute_weight_factors(
    shares: Mapping[str, Mapping[str, float]], weights: Mapping[str, float]
) -> dict[str, float]:
    """Return the factor on each site's task `shares` that makes their sum proportional to `weights`.

    The total of all sites stays the same, because the range of the encoder's sum assumes it.
    """
    share_sums = {site_id: math.fsum(site_shares.values()) for site_id, site_shares in shares.items()}
    if not (total := math.fsum(weights.values())):
        return dict.fromkeys(shares, 1.0)
    scale = math.fsum(share_sums.values()) / total
    return {site_id: scale * weights[site_id] / share_sums[site_id] for site_id in shares}


def compute_site_weight(plan: RoundPlan, receipt: Receipt) -> float:
    """Return the weight of an update. Over all members, these add up to at most 1."""
    member = plan.members[receipt.site_id]
    shares = compute_task_shares(member.label_counts, plan.task_weights, plan.total_label_counts)
    return math.fsum(member.weight_factor * shares[task] for task in receipt.summary.tasks)
