"""Edits of the learner's parts of a plan or a manifest."""

from msgspec.structs import replace

from mtfed.learning.directive import get_directive
from mtfed.learning.state import format_state
from mtfed.protocol.base import encode


def replace_directive(plan, **fields):
    return replace(plan, directive=encode(replace(get_directive(plan), **fields)))


def replace_state(manifest, state):
    return replace(manifest, learning_state=format_state(state))


def convert_to_release_state(manifest, *, has_head_states=True, **cycle_fields):
    """Return `manifest` with the state of release 0.4.3 or, without `has_head_states`, of release 0.2.0."""
    document = manifest.learning_state
    records, cycle = document["tasks"].items(), document["cycle"] | cycle_fields
    state = {"cycle": cycle, "squared_errors": {task: record["squared_error"] for task, record in records}}
    if has_head_states:
        state["tasks"] = {task: record["head"] for task, record in records}
        state["embedding_norm"] = document["embedding_norm"]
        cycle["head_lags"] = {}
    return replace(manifest, learning_state=state)
