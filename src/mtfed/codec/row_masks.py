"""The masks of a delta's all-zero rows, such as an embedding's padding row.

The rotation spreads quantization noise over a whole block. A masked row is reset to zero after decoding.
"""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from mtfed.codec.framing import Reader, encode_bitmap, get_bitmap_size
from mtfed.codec.geometry import Geometry, Vector
from mtfed.codec.kernels import get_read_only_view
from mtfed.runtime.compilation import compile_kernel

RowMasks = Mapping[int, NDArray[np.bool_]]
"""Whether each row is zero, by index in `Geometry.matrices`."""


def encode_row_masks(geometry: Geometry, delta: Vector, *, budget: int) -> bytes:
    """Encode the masks that have a zero row, smallest first, within an eighth of `budget` bytes."""
    masks, maximum_size, delta = {}, budget // 8, get_read_only_view(delta)
    for index, matrix in sorted(enumerate(geometry.matrices), key=lambda item: item[1].row_count):
        size = get_bitmap_size(matrix.row_count)
        if size <= maximum_size and (mask := _find_zero_rows(matrix.get_rows(delta))).any():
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


@compile_kernel
def _find_zero_rows(rows: Vector) -> NDArray[np.bool_]:
    mask = np.ones(len(rows), np.bool_)
    for row_index in range(len(rows)):
        for value in rows[row_index]:
            if value != 0:
                mask[row_index] = False
                break
    return mask
