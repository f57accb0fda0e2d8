"""Which architecture a built-in encoder's name means in each version of the definition."""

import math
from collections.abc import Callable, Mapping, Sequence
from functools import partial

from mtfed.model.encoders.architectures import (
    BuiltinEncoder,
    SmallEncoder,
    WideEncoder,
)
from mtfed.model.encoders.legacy import Version1Encoder, Version2LargeEncoder
from mtfed.protocol.definition import FeatureSpec

BUILTIN_FACTORIES: Mapping[tuple[str, int], Callable[[Sequence[FeatureSpec]], BuiltinEncoder]] = {
    ("small", 1): partial(Version1Encoder, width=64, hidden_width=672, block_count=1),
    ("40m", 1): partial(Version1Encoder, width=512, hidden_width=4864, block_count=8),
    ("small", 2): partial(SmallEncoder, active_code_count=math.inf, has_basis=False),
    ("40m", 2): Version2LargeEncoder,
    ("small", 3): partial(SmallEncoder, has_basis=False),
    ("40m", 3): partial(WideEncoder, has_basis=False, is_compact=False),
    ("small", 4): SmallEncoder,
    ("40m", 4): partial(WideEncoder, is_compact=False),
    ("small", 5): SmallEncoder,
    ("40m", 5): WideEncoder,
}
"""The keys are an encoder's name and the definition's format version."""
