"""The first rounds on a model of release 0.2.0 or earlier. See journal/upgrade-lowered-a-score.md.

Those releases stored neither `embedding_norm` nor `row_ratio`, without which no head can follow a step of the
encoder. So *measurement rounds* keep the encoder and the heads until both are known. They also discard the
pending change, which had no trust radius, and can be too large for one step of a head.
"""

from collections.abc import Mapping

from msgspec import UNSET

from mtfed.codec import Model
from mtfed.codec.step import encode_head_step
from mtfed.learning.directive import get_state
from mtfed.learning.heads import FreshHead
from mtfed.protocol.definition import Layout
from mtfed.protocol.learning import CycleReason
from mtfed.protocol.rounds import RoundPlan

_MAXIMUM_MEASUREMENT_ROUND_COUNT = 3
"""The estimate of the embeddings' norm grows up to fourfold in a round, so this covers a norm of 128."""


def is_measurement_round(plan: RoundPlan, parent: Model, fresh_heads: Mapping[str, FreshHead]) -> bool:
    state, cycle = get_state(plan), get_state(plan).cycle
    assert cycle is not None
    return (
        plan.code is not None
        and cycle.reason is CycleReason.START
        and cycle.base_version > 0
        and plan.base_version - cycle.base_version < _MAXIMUM_MEASUREMENT_ROUND_COUNT
        and (state.embedding_norm is UNSET or not parent.pending_change)
        and not any(head.state.steps for head in fresh_heads.values())
    )


def encode_measurement_step(layout: Layout, parent: Model, fresh_heads: Mapping[str, FreshHead]) -> bytes:
    """Return a step that keeps every prediction. Only a task without a head gets that of `fresh_heads`."""
    return encode_head_step(
        layout, {task: parent.heads.get(task, head.head) for task, head in fresh_heads.items()}
    )
