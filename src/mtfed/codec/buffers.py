"""Reusing the memory of an encoder vector. See journal/wide-encoder.md.

In a virtual machine, the first write to 160 MB of new pages can take 0.5 s, and a later one 0.03 s.
"""

import weakref
from collections import deque

import numpy as np

from mtfed.codec.geometry import Vector

_spare_buffers: deque[Vector] = deque(maxlen=1)


def allocate_vector(size: int) -> Vector:
    """Return an uninitialized vector. Once no view of it remains, its memory serves the next call."""
    try:
        buffer = _spare_buffers.pop()
    except IndexError:
        buffer = None
    if buffer is None or buffer.size != size:
        buffer = np.empty(size, np.float32)
    # Through the memoryview, the base of every view is `vector`, and not `buffer`.
    vector = np.frombuffer(buffer.data, np.float32)
    weakref.finalize(vector, _spare_buffers.append, buffer)
    return vector
