"""Reusing the memory of an encoder vector, and of its 8-bit copy. See journal/wide-encoder.md.

In a virtual machine, the first write to 160 MB of new pages can take 0.5 s, and a later one 0.03 s.
"""

import weakref
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from mtfed.codec.geometry import Vector

_Scalar = TypeVar("_Scalar", bound=np.generic)

_spare_buffers: dict[type, NDArray[Any]] = {}
"""At most one of each dtype."""


def allocate_vector(size: int) -> Vector:
    return allocate_array(size, np.float32)


def allocate_array(size: int, dtype: type[_Scalar]) -> NDArray[_Scalar]:
    """Return an uninitialized vector. Once no view of it remains, its memory serves the next call."""
    buffer = _spare_buffers.pop(dtype, None)
    if buffer is None or buffer.size != size:
        buffer = np.empty(size, dtype)
    # Through the memoryview, the base of every view is `vector`, and not `buffer`.
    vector = np.frombuffer(buffer.data, dtype)
    weakref.finalize(vector, _spare_buffers.__setitem__, dtype, buffer)
    return vector
