"""A vector's memory is reused only when nothing refers to it."""

import pytest
import torch

from mtfed.codec.buffers import allocate_vector


@pytest.mark.parametrize(
    "create_view",
    [
        lambda vector: vector[2:].reshape(2, -1)[1],
        lambda vector: vector[2:].data.cast("B"),
        lambda vector: torch.from_numpy(vector[2:])[1:],
        lambda vector: torch.from_dlpack(vector[2:])[1:],
    ],
)
def test_a_view_prevents_reuse(create_view):
    vector = allocate_vector(1000)
    address, view = vector.ctypes.data, create_view(vector)
    del vector
    other = allocate_vector(1000)
    assert other.ctypes.data != address
    del view
    assert allocate_vector(1000).ctypes.data == address
    assert allocate_vector(999).size == 999
