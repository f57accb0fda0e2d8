"""The coordinator's step of a training head, from the sum of its sites' deltas.

The noise of that sum does not depend on a task's size, so with few events it exceeds the signal, and a full
step would accumulate it. See journal/noisy-training-heads.md. The arithmetic is bit-exact on any CPU.
"""

from collections import Counter

from mtfed.codec import Vector, split_head
from mtfed.learning.directive import get_directive
from mtfed.learning.linear_algebra import compute_dot
from mtfed.protocol.rounds import RoundPlan
from mtfed.tasks.statistics import Doubles

_HALF_GAIN_EVENT_COUNT = 75
"""With this many events and no site beyond `noise_site_counts`, a delta has as much noise as signal."""


def compute_training_gains(plan: RoundPlan) -> dict[str, float]:
    """Return the factor on each task's delta: its Wiener gain, relative to the largest of all tasks.

    The encoder learns only through the training heads, so the best measured task takes its full step.
    """
    noisy_site_counts = Counter(
        task
        for member in plan.members.values()
        if member.noise_scope in ("all", "training")  # A site with a privacy budget trains no training head.
        for task in member.label_counts
    )
    gains = {}
    for task, event_count in get_directive(plan).event_counts.items():
        if task in plan.noise_site_counts and task not in plan.budget_only_tasks:
            variance = noisy_site_counts[task] / plan.noise_site_counts[task]
            ratio = _HALF_GAIN_EVENT_COUNT / event_count
            gains[task] = 1 / (1 + variance * ratio * ratio)
    largest_gain = max(gains.values(), default=1.0)
    return {task: gain / largest_gain for task, gain in gains.items()}


def step_training_head(
    training_head: Vector, mean_delta: Doubles, *, gain: float, mean_embedding: Doubles
) -> Doubles:
    """Add `gain` times the weights of `mean_delta`, and all of its effect at `mean_embedding`."""
    omitted_weights = (1 - gain) * split_head(mean_delta).weights[0]
    result = training_head + mean_delta
    split_head(result).weights[0] -= omitted_weights
    split_head(result).bias[0] += compute_dot(mean_embedding, omitted_weights)
    return result
