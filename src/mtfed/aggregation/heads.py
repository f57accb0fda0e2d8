"""Masked aggregation: a head learns only from the sites that label its task, and only at quorum."""

from collections.abc import Mapping

import numpy as np

from mtfed.aggregation.affinity import select_lending_tasks
from mtfed.aggregation.updates import measure_head_norm, parse_head_delta
from mtfed.aggregation.weights import compute_clipped_weights
from mtfed.codec import Vector
from mtfed.protocol.definition import Layout
from mtfed.protocol.manifest import HeadRecord
from mtfed.protocol.rounds import HeadUpdate, RoundPlan


def aggregate_head(
    layout: Layout, plan: RoundPlan, task: str, updates: Mapping[str, HeadUpdate], parent: HeadRecord | None
) -> tuple[HeadRecord, Vector | None]:
    """Return the record and the delta of one head, from `updates` by site. A stale head has no delta."""
    settings = plan.settings.aggregation
    quorum = plan.quorums.heads[task]
    site_ids = sorted(updates)
    if len(updates) < quorum:
        stale_record = HeadRecord(
            quorum=quorum,
            is_stale=True,
            changed_version=parent.changed_version if parent else 0,
            withheld_sites=tuple(site_ids),
        )
        return stale_record, None

    deltas = {site_id: parse_head_delta(layout, updates[site_id]) for site_id in site_ids}
    weights = compute_clipped_weights(
        {site_id: plan.members[site_id].label_counts[task] for site_id in site_ids},
        {site_id: measure_head_norm(delta) for site_id, delta in deltas.items()},
        settings.clip_factor,
    )
    mean_delta = np.zeros(layout.head_size)
    for site_id in site_ids:
        mean_delta += weights[site_id] * deltas[site_id].astype(np.float64)
    lending_tasks = select_lending_tasks(task, plan.learning_state.affinity, plan.total_label_counts)
    record = HeadRecord(
        quorum=quorum,
        is_stale=False,
        changed_version=plan.base_version + 1,
        site_weights=weights,
        lending_tasks=lending_tasks if plan.settings.training.lending_strength else (),
    )
    return record, mean_delta.astype(np.float32)


def add_head_decay(delta: Vector, parent: Vector, decay: float) -> Vector:
    """Return `delta` minus `decay` times the parent's weights. The bias, which is last, does not decay.

    Without this, heads grow as the encoder decays, and its decay stops regularizing.
    """
    return np.append(delta[:-1] - np.float32(decay) * parent[:-1], delta[-1:])
