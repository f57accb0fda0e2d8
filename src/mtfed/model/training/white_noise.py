"""The random part of the encoder's noise. See journal/white-noise.md and journal/persistent-noise.md."""

import math
from dataclasses import dataclass

import numpy as np
import torch
from torch import Tensor

from mtfed.model.noise import derive_key, draw_normal_vector

_RANK = 32


@dataclass(frozen=True, kw_only=True)
class NoiseKeys:
    """An observer can average fresh noise over the rounds, and cancel persistent noise by differences."""

    fresh_key: bytes
    persistent_key: bytes
    persistent_fraction: float
    """Of the variance."""

    def derive_keys(self, name: str) -> "NoiseKeys":
        return NoiseKeys(
            fresh_key=derive_key(self.fresh_key, name),
            persistent_key=derive_key(self.persistent_key, name),
            persistent_fraction=self.persistent_fraction,
        )


def randomize_longest_axis(noise: Tensor, delta: Tensor, keys: NoiseKeys, *, input_axis: int | None) -> None:
    """Replace the slices along that axis by independent normal ones with their second moment.

    A slice that is zero in `delta`, such as an embedding's padding row, stays zero.
    """
    axis = int(np.argmax((*noise.shape, 1)))
    slices, delta = (tensor.unsqueeze(-1).movedim(axis, 0) for tensor in (noise, delta))
    rows, is_trained = slices.reshape(len(slices), -1), delta.reshape(len(slices), -1).any(1, keepdim=True)
    sketch = torch.randn(_RANK, len(rows), device=rows.device) @ rows
    basis = _draw_matrix(derive_key(keys.persistent_key, "basis"), rows.shape[1])
    if input_axis in (None, axis):
        persistent_sketch = _align_sketch(sketch, basis)
    else:  # The second moment of a few rows' inputs differs from round to round, so only its trace is kept.
        persistent_sketch = basis.T.to(sketch) * sketch.square().mean().sqrt()
    values = [
        math.sqrt(1 - keys.persistent_fraction) * _draw_matrix(keys.fresh_key, len(rows)),
        math.sqrt(keys.persistent_fraction) * _draw_matrix(keys.persistent_key, len(rows)),
    ]
    weights = torch.cat(values, dim=1).to(rows) * is_trained / (_RANK * is_trained.sum().clamp(min=1)).sqrt()
    slices.copy_((weights @ torch.cat([sketch, persistent_sketch])).view(slices.shape))


def _align_sketch(sketch: Tensor, basis: Tensor) -> Tensor:
    """Rotate the rows of `sketch` toward `basis`. Two sketches with one second moment then are equal."""
    left, _, right = torch.linalg.svd((sketch.cpu().double() @ basis).nan_to_num(0, 0, 0))
    rotation: Tensor = (left @ right).T
    return rotation.to(sketch) @ sketch


def _draw_matrix(key: bytes, row_count: int) -> Tensor:
    return torch.from_numpy(draw_normal_vector(key, _RANK * row_count)).view(row_count, _RANK)
