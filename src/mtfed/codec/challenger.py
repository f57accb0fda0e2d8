"""The steps that start a version's challenger, and that promote or discard it."""

from dataclasses import replace
from typing import Literal

import numpy as np

from mtfed.codec.framing import Reader, encode_header
from mtfed.codec.geometry import Vector
from mtfed.codec.snapshot import Model, create_initial_model
from mtfed.protocol.base import Buffer, Count, Name, Struct
from mtfed.protocol.definition import Layout
from mtfed.protocol.errors import FormatError

CHALLENGER_PREAMBLE = b"MTFC\x01"


class ChallengerStep(Struct, frozen=True, kw_only=True, omit_defaults=True):
    action: Literal["seed", "values", "copy", "promote", "discard"]
    """The first three replace any challenger: by an encoder from `seed` or from the values after the header,
    without heads, or by a copy of the parent."""
    seed: Count = 0
    removed_tasks: tuple[Name, ...] = ()
    """The heads that a promoted challenger loses."""


def encode_challenger_step(header: ChallengerStep, values: Vector | None = None) -> bytes:
    """A promotion may be followed by a step of another kind, which then applies to the promoted model."""
    data = b"" if values is None else np.ascontiguousarray(values, "<f4").data
    return b"".join([CHALLENGER_PREAMBLE, encode_header(header), data])


def apply_challenger_step(layout: Layout, parent: Model, step: Buffer) -> tuple[Model, Buffer]:
    """Return the model that follows `parent` and the step that remains, or raise `FormatError`."""
    reader = Reader(step, "challenger step")
    reader.read_preamble(CHALLENGER_PREAMBLE)
    header, incumbent = reader.read_header(ChallengerStep), replace(parent, challenger=None)
    specification, layout = parent.in_force.specification, parent.in_force.get_layout(layout)
    values = reader.read_floats(layout.parameter_count if header.action == "values" else 0)
    if header.action != "promote":
        reader.check_end()
    if header.action == "copy":
        return replace(parent, challenger=incumbent), b""
    if header.action in ("seed", "values"):
        encoder = values.copy() if len(values) else create_initial_model(layout, header.seed).encoder
        return replace(parent, challenger=Model(encoder, {}, specification=specification)), b""
    if parent.challenger is None:
        raise FormatError(f"the step has the action {header.action!r}, but its parent has no challenger")
    model = incumbent if header.action == "discard" else parent.challenger.remove_heads(header.removed_tasks)
    return model, reader.read_remainder()
