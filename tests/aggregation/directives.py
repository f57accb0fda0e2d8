"""Edits of the learner's parts of a plan or a manifest."""

from msgspec.structs import replace

from mtfed.learning.directive import get_directive
from mtfed.learning.state import format_state
from mtfed.protocol.base import encode


def replace_directive(plan, **fields):
    return replace(plan, directive=encode(replace(get_directive(plan), **fields)))


def replace_state(manifest, state):
    return replace(manifest, learning_state=format_state(state))
