"""Masked aggregation: a head learns only from the sites that label its task, and only at quorum."""

import math
from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np

from mtfed.aggregation.affinity import select_lending_tasks
from mtfed.aggregation.schedule import compute_head_rate
from mtfed.aggregation.updates import measure_head_norm, parse_head_delta
from mtfed.aggregation.weights import compute_clip_factors, estimate_event_counts, normalize_weights
from mtfed.codec import Model, Vector, get_head, get_training_head
from mtfed.protocol.definition import Layout
from mtfed.protocol.manifest import HeadRecord
from mtfed.protocol.rounds import HeadUpdate, RoundPlan

_MINIMUM_SQUARED_ERROR = 1e-4
"""The sites divide by a task's squared error, so it must be positive."""
_ERROR_MEDIAN_FACTOR = 1e4
"""A rare outcome's median squared error is that of a site without positives, so it is a loose bound."""
_MINIMUM_COMPARABLE_SITE_COUNT = 4


@dataclass(frozen=True, kw_only=True)
class FreshHead:
    record: HeadRecord
    head: Vector
    training_head: Vector
    squared_error: float | None


def aggregate_head(
    layout: Layout,
    plan: RoundPlan,
    task: str,
    *,
    updates: Mapping[str, HeadUpdate],
    clip_factors: Mapping[str, float],
    parent: Model,
) -> FreshHead:
    """Return the next state of a head that has its quorum.

    `updates` and `clip_factors` are by site. A site's head deltas are scaled like its encoder delta.
    """
    newton_steps, training_deltas = {}, {}
    for site_id in sorted(updates):
        factor, update = np.float32(clip_factors[site_id]), updates[site_id]
        newton_steps[site_id] = factor * parse_head_delta(layout, update.delta)
        training_deltas[site_id] = factor * parse_head_delta(layout, update.training_delta)
    label_counts = {site_id: plan.members[site_id].label_counts[task] for site_id in newton_steps}
    clip_factor = plan.settings.aggregation.clip_factor
    site_weights = _weigh_sites(label_counts, newton_steps, clip_factor)
    newton_step = _add_deltas(newton_steps, site_weights)
    head_rate = compute_head_rate(plan.rate) if task in parent.heads else 1
    training_delta = _add_deltas(training_deltas, _weigh_sites(label_counts, training_deltas, clip_factor))
    training_head = get_training_head(layout, parent, task) + training_delta
    # Without a decay the training head grows as the encoder shrinks, which cancels the regularization.
    decay = plan.settings.aggregation.unquantized_decay_ratio * plan.weight_decay
    training_head[:-1] *= np.float32(1 - decay)
    state = plan.learning_state
    event_counts = estimate_event_counts(plan.settings.tasks, plan.total_label_counts, state.squared_errors)
    lending_tasks = select_lending_tasks(task, state.affinity, event_counts)
    return FreshHead(
        record=HeadRecord(
            quorum=plan.quorums.heads[task],
            is_stale=False,
            changed_version=plan.base_version + 1,
            site_weights=site_weights,
            lending_tasks=lending_tasks if plan.settings.training.lending_strength else (),
        ),
        head=get_head(layout, parent, task) + np.float32(head_rate) * newton_step,
        training_head=training_head,
        squared_error=_average_squared_errors(plan, updates, site_weights),
    )


def _weigh_sites(
    counts: Mapping[str, int], deltas: Mapping[str, Vector], clip_factor: float
) -> dict[str, float]:
    """Return weights in proportion to `counts`, except where a delta is too noisy for its count.

    A delta is mostly sampling noise, so its norm times the root of the count is similar at all sites. An
    outlier gets the count that its norm implies. The threshold, relative to the reference norm, is:

    - the fourth root of `clip_factor` for the largest count, which a site that overstates its count has;
    - `clip_factor` for the other sites, whose norms vary with their few positives;
    - the square of `clip_factor` for all sites, if there are fewer than `_MINIMUM_COMPARABLE_SITE_COUNT`.
    """
    norms = {
        site_id: measure_head_norm(delta) * math.sqrt(counts[site_id]) for site_id, delta in deltas.items()
    }
    # With few sites, the head moves toward the favored one, whose norm then falls and favors it further.
    is_comparable = len(counts) >= _MINIMUM_COMPARABLE_SITE_COUNT
    factors = compute_clip_factors(norms, clip_factor if is_comparable else clip_factor * clip_factor)
    weights = {site_id: counts[site_id] * factor * factor for site_id, factor in factors.items()}
    if is_comparable:
        smallest_count, largest_count = min(counts.values()), max(counts.values())
        for site_id, factor in compute_clip_factors(norms, math.sqrt(math.sqrt(clip_factor))).items():
            if counts[site_id] == largest_count:
                weights[site_id] = min(weights[site_id], max(largest_count * factor * factor, smallest_count))
    return normalize_weights(weights)


def _add_deltas(deltas: Mapping[str, Vector], weights: Mapping[str, float]) -> Vector:
    terms = (weights[site_id] * delta.astype(np.float64) for site_id, delta in deltas.items())
    return np.asarray(sum(terms), np.float32)


def _average_squared_errors(
    plan: RoundPlan, updates: Mapping[str, HeadUpdate], site_weights: Mapping[str, float]
) -> float | None:
    """Return the weighted mean of the reported squared errors after clipping, or None without a report."""
    errors = {
        site_id: error
        for site_id, update in updates.items()
        if (error := update.report.squared_error) is not None and site_weights[site_id]
    }
    if not errors:
        return None
    factors = compute_clip_factors(
        errors, plan.settings.aggregation.clip_factor, median_factor=_ERROR_MEDIAN_FACTOR
    )
    weights = normalize_weights({site_id: site_weights[site_id] for site_id in errors})
    mean = math.fsum(weights[site_id] * factors[site_id] * error for site_id, error in errors.items())
    return max(min(mean, max(errors.values())), _MINIMUM_SQUARED_ERROR)
