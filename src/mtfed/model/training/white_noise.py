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


def randomize_noise(noise: Tensor, delta: Tensor, keys: NoiseKeys, *, input_axis: int | None) -> Tensor:
    """Return normal noise with the size of `noise`, which is white along one axis and like it in the others.

    That is the longest axis for the fresh part, and the `input_axis` of a matrix for the persistent part. A
    slice that is zero in `delta`, such as an embedding's padding row, stays zero.
    """
    longest_axis, fraction = int(np.argmax((*noise.shape, 1))), keys.persistent_fraction
    fresh = _randomize_axis(noise, delta, longest_axis, keys.fresh_key, is_aligned=False)
    axis = longest_axis if input_axis is None else input_axis
    persistent = _randomize_axis(noise, delta, axis, keys.persistent_key, is_aligned=True)
    return fresh.mul_(math.sqrt(1 - fraction)).add_(persistent, alpha=math.sqrt(fraction))


def _randomize_axis(noise: Tensor, delta: Tensor, axis: int, key: bytes, *, is_aligned: bool) -> Tensor:
    """Return independent normal slices along `axis`, with the second moment of those of `noise`."""
    slices, delta = (tensor.unsqueeze(-1).movedim(axis, 0) for tensor in (noise, delta))
    rows, is_trained = slices.reshape(len(slices), -1), delta.reshape(len(slices), -1).any(1, keepdim=True)
    sketch = torch.randn(_RANK, len(rows), device=rows.device) @ rows
    if is_aligned:
        sketch = _align_sketch(sketch, _draw_matrix(derive_key(key, "basis"), rows.shape[1]))
    weights = (
        _draw_matrix(key, len(rows)).to(rows) * is_trained / (_RANK * is_trained.sum().clamp(min=1)).sqrt()
    )
    return (weights @ sketch).view(slices.shape).movedim(0, axis).reshape(noise.shape)


def _align_sketch(sketch: Tensor, basis: Tensor) -> Tensor:
    """Rotate the rows of `sketch` toward `basis`. Two sketches with one second moment then are equal."""
    left, _, right = torch.linalg.svd((sketch.cpu().double() @ basis).nan_to_num(0, 0, 0))
    rotation: Tensor = (left @ right).T
    return rotation.to(sketch) @ sketch


def _draw_matrix(key: bytes, row_count: int) -> Tensor:
    return torch.from_numpy(draw_normal_vector(key, _RANK * row_count)).view(row_count, _RANK)
