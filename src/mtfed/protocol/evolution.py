"""How releases that differ work together: capabilities, and responses with fields that a reader lacks.

A new field of a response must be safe to ignore. A change that is not gets a new `Capability`, which the
plans that depend on it name. Requests stay closed, because they are what leaves a site.
"""

import contextlib
import enum
import functools
from collections.abc import Callable
from typing import Annotated

import msgspec
from msgspec import Meta, inspect

from mtfed.protocol.base import Buffer, T, decode
from mtfed.protocol.errors import FormatError


class Capability(enum.IntFlag):
    """Something that a site's release can do. A bit is never reused."""

    PLAN_VERSION_8 = 1 << 7
    """The training, updates and steps of plan version 8. Earlier releases used the lower bits."""
    CHECKED_TASKS = 1 << 8
    """The site registers `checked_tasks`, without which it would count toward every added task's quorum."""


CapabilityBits = Annotated[int, Meta(ge=0, lt=2**32)]
"""A set of capabilities. Bits that the reader does not know are valid."""

SUPPORTED_CAPABILITIES = sum(Capability)
BASELINE_CAPABILITIES = int(Capability.PLAN_VERSION_8 | Capability.CHECKED_TASKS)
"""What every site needs, whatever the plan."""

_inspect_type: Callable[[type], inspect.Type] = functools.cache(inspect.type_info)


def list_missing_capabilities(*, required: int, announced: int) -> tuple[str, ...]:
    """Return the names of the capabilities in `required` that are not in `announced`."""
    missing = required & ~announced
    return tuple(name.lower() for name, bit in Capability.__members__.items() if bit & missing)


def decode_response(data: Buffer, value_type: type[T]) -> T:
    """Like `decode`, but skip the fields, at any depth, that `value_type` does not have."""
    with contextlib.suppress(FormatError):
        return decode(data, value_type)
    document = _drop_unknown_fields(decode(data, object), _inspect_type(value_type))
    return decode(msgspec.msgpack.encode(document), value_type)


def _drop_unknown_fields(value: object, expected: inspect.Type) -> object:
    match expected, value:
        case inspect.StructType(fields=fields), dict() as entries:
            return {
                field.encode_name: _drop_unknown_fields(entries[field.encode_name], field.type)
                for field in fields
                if field.encode_name in entries
            }
        case inspect.DictType(value_type=item_type), dict() as entries:
            return {key: _drop_unknown_fields(item, item_type) for key, item in entries.items()}
        case inspect.CollectionType(item_type=item_type), list() as items:
            return [_drop_unknown_fields(item, item_type) for item in items]
        case inspect.UnionType(types=members), _:
            return functools.reduce(_drop_unknown_fields, members, value)
    return value
