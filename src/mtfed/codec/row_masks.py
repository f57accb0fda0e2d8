"""The masks of a delta's all-zero rows, such as an embedding's padding row.

The rotation spreads quantization noise over a whole block. A masked row is reset to zero after decoding.
"""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from mtfed.codec.framing import Reader, encode_bitmap, get_bitmap_size
from mtfed.codec.geometry import Geometry, Vector

RowMasks = Mapping[int, NDArray[np.bool_]]
"""Whether each row is zero, by index in `Geometry.matrices`."""


def encode_row_masks(geometry: Geometry, delta: Vector, *, budget: int) -> bytes:
    """Encode the masks that have a zero row, smallest first, within an eighth of `budget` bytes."""
    masks, maximum_size = {}, budget // 8
    for index, matrix in sorted(enumerate(geometry.matrices), key=lambda item: item[1].row_count):
        size = get_bitmap_size(matrix.row_count)
        if size <= maximum_size and (mask := np.asarray(~matrix.get_rows(delta).any(axis=1))).any():
            masks[index] = mask
            maximum_size -= size
    has_mask = np.array([index in masks for index in range(len(geometry.matrices))], np.bool_)
    return b"".join(map(encode_bitmap, [has_mask, *(masks[index] for index in sorted(masks))]))


def read_row_masks(reader: Reader, geometry: Geometry) -> RowMasks:
    indexes = np.flatnonzero(reader.read_bitmap(len(geometry.matrices))).tolist()
    return {index: reader.read_bitmap(geometry.matrices[index].row_count) for index in indexes}


def clear_masked_rows(geometry: Geometry, masks: RowMasks, delta: Vector) -> None:
    for index, mask in masks.items():
        geometry.matrices[index].get_rows(delta)[mask] = 0
