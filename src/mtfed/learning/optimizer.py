"""The coordinator's optimizer: a chain of transforms that turns the mean encoder delta into a step.

A transform changes the step's coefficients in place, and may keep named state tensors of their size. Its
arithmetic must be bit-exact on any CPU.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from statistics import median_low
from typing import ClassVar, Protocol

import numpy as np

from mtfed.codec import Vector
from mtfed.codec.kernels import sum_squares
from mtfed.codec.subspace import reduce_layout
from mtfed.learning.directive import get_directive, get_state
from mtfed.learning.optimizer_state import parse_state, serialize_state
from mtfed.learning.schedule import compute_projection_decay, compute_step_gain
from mtfed.learning.sums import RoundSums
from mtfed.learning.whitening import whiten_step
from mtfed.protocol.base import Buffer
from mtfed.protocol.definition import Layout, Subspace
from mtfed.protocol.errors import RefusalReason, RoundRefusedError
from mtfed.protocol.masking import INPUT_TENSOR
from mtfed.protocol.rounds import RoundPlan

_FIRST_RADIUS = 0.08
_RADIUS_RANGE = (0.02, 0.12)
"""In step scales. The mean delta of large sites, whose local steps feel the curvature, is about 0.05."""
_MINIMUM_RADIUS_RATE = 0.1
"""The radius is divided by the root of the rate down to this, because the noise grows like that."""
_RADIUS_GROWTH = 1.3
_RADIUS_COSINE_GAIN = 1.5
"""The radius is the last delta's size times the growth plus this multiple of the two deltas' cosine."""
_MINIMUM_WHITENED_FRACTION = 0.01
"""A round whose whitened fraction is lower skips whitening."""
_DECAY_TO_STEP_RATIO = 1.5
"""The norm that the decay removes from a matrix is at most this multiple of its step's norm."""
_PROJECTION_TENSOR = "gated_projection"


@dataclass(kw_only=True)
class EncoderStep:
    """Each tensor of the training encoder is scaled by its `parent_factors` entry, and gains `delta`."""

    layout: Layout
    """The layout of the coefficients."""
    parents: Mapping[str, Vector]
    """The base version's tensors that are not hashed. They have about the norms of its training encoder."""
    hashed_parents: Mapping[str, Vector] = field(default_factory=dict)
    step_scales: Sequence[float]
    delta: Vector
    parent_factors: list[float]
    thread_count: int


class Transform(Protocol):
    state_names: ClassVar[tuple[str, ...]] = ()

    def transform_step(self, step: EncoderStep, state: Mapping[str, Vector]) -> None:
        """Change `step` and the tensors `state_names` of `state` in place. They start as zeros."""


def create_optimizer(plan: RoundPlan) -> Sequence[Transform]:
    settings, rate = plan.settings.aggregation, get_directive(plan).rate
    return [
        TrustRegion(settings.learning_rate, rate=rate, is_trained=bool(get_state(plan).squared_errors)),
        NesterovMomentum(settings.momentum, learning_rate=compute_step_gain(plan) * rate),
        HashedGain(get_directive(plan).hashed_gain),
        Whitening(
            settings.whitening_gain,
            fraction=get_directive(plan).rate * get_directive(plan).rate,
            damping=get_directive(plan).whitening_damping,
        ),
        WeightDecay(get_directive(plan).weight_decay, projection_factor=compute_projection_decay(plan)),
        InputGain(get_directive(plan).input_gain),
    ]


def compute_encoder_step(
    transforms: Sequence[Transform],
    *,
    layout: Layout,
    subspace: Subspace,
    parent: Vector,
    sums: RoundSums,
    optimizer_state: Buffer | None,
    thread_count: int,
) -> tuple[EncoderStep, bytes]:
    """Return the step for the mean delta of `sums`, and the next optimizer state."""
    step = EncoderStep(
        layout=reduce_layout(layout, subspace),
        parents={
            tensor.name: parent[part]
            for tensor, part in layout.iterate_slices()
            if tensor.name not in subspace.shapes
        },
        hashed_parents={
            tensor.name: parent[part]
            for tensor, part in layout.iterate_slices()
            if tensor.name in subspace.shapes
        },
        step_scales=sums.step_scales,
        delta=sums.mean_delta.copy(),
        parent_factors=[1.0] * len(layout.tensors),
        thread_count=thread_count,
    )
    _clear_untrained_rows(step, sums.rounding_errors)
    previous = {
        name: tensor
        for name, tensor in parse_state(optimizer_state).items()
        if tensor.size == step.delta.size
    }
    state = {
        name: previous.get(name, np.zeros_like(step.delta))
        for transform in transforms
        for name in transform.state_names
    }
    for transform in transforms:
        transform.transform_step(step, state)
    return step, serialize_state(state)


def _clear_untrained_rows(step: EncoderStep, rounding_errors: Sequence[float]) -> None:
    """Keep a zero row, such as an embedding's padding row, zero while its delta is only rounding error."""
    for (tensor, indexes), error in zip(step.layout.iterate_slices(), rounding_errors, strict=True):
        if tensor.is_quantized and tensor.name in step.parents:
            rows = step.delta[indexes].reshape(tensor.shape[0], -1)
            for index in np.flatnonzero(~step.parents[tensor.name].reshape(rows.shape).any(axis=1)):
                if math.sqrt(sum_squares(rows[index]) / rows.shape[1]) < 2 * error:
                    rows[index] = 0


@dataclass(frozen=True)
class TrustRegion(Transform):
    """Multiplies the mean delta by `gain`, and limits it to a radius that shrinks after an overshoot.

    A small site extrapolates its short local steps, so its delta is proportional to the gradient, whatever
    the curvature. Each overshoot would then cause a longer one. See journal/diverging-encoder-step.md.

    A size or a cosine is the median over the tensors, because a sparse input layer has a large and noisy
    delta in any round.
    """

    gain: float
    rate: float
    is_trained: bool
    """Without a last delta, as after an upgrade, a trained encoder starts at the smallest radius."""
    state_names: ClassVar[tuple[str, ...]] = ("last_delta",)

    def transform_step(self, step: EncoderStep, state: Mapping[str, Vector]) -> None:
        if not step.delta.any():  # A wrapped or withheld sum says nothing about the radius.
            return
        last_delta = state["last_delta"]
        factor = math.sqrt(max(self.rate, _MINIMUM_RADIUS_RATE))
        smallest, largest = (radius / factor for radius in _RADIUS_RANGE)
        radius = smallest if self.is_trained else _FIRST_RADIUS / factor
        if last_size := _measure_size(step, last_delta):
            growth = _RADIUS_GROWTH + _RADIUS_COSINE_GAIN * _measure_cosine(step, last_delta)
            radius = min(max(growth * last_size, smallest), largest)
        step.delta *= np.float32(radius / max(_measure_size(step, step.delta), radius / self.gain))
        last_delta[:] = step.delta


def _measure_size(step: EncoderStep, delta: Vector) -> float:
    """Return the median RMS of those tensors of `delta` that are not zero, in step scales."""
    sizes = [
        math.sqrt(energy / tensor.size) / scale
        for (tensor, indexes), scale in zip(step.layout.iterate_slices(), step.step_scales, strict=True)
        if (energy := sum_squares(delta[indexes]))
    ]
    return median_low(sizes or [0.0])


def _measure_cosine(step: EncoderStep, last_delta: Vector) -> float:
    """Return the median cosine with `last_delta`. A hashed matrix has none, because its subspace is new."""
    cosines = []
    for tensor, indexes in step.layout.iterate_slices():
        first, second = step.delta[indexes], last_delta[indexes]
        if tensor.name in step.parents and (energy := sum_squares(first) * sum_squares(second)):
            product = (sum_squares(first + second) - sum_squares(first - second)) / 4
            cosines.append(product / math.sqrt(energy))
    return median_low(cosines or [0.0])


@dataclass(frozen=True)
class NesterovMomentum(Transform):
    """`m = momentum * m + delta`, then `delta = learning_rate * (delta + momentum * m)`, in float32.

    A hashed matrix starts each round with zero momentum, because its subspace is new.
    """

    momentum: float
    learning_rate: float
    state_names: ClassVar[tuple[str, ...]] = ("momentum",)

    def transform_step(self, step: EncoderStep, state: Mapping[str, Vector]) -> None:
        velocity = state["momentum"]
        for tensor, indexes in step.layout.iterate_slices():
            velocity[indexes] *= np.float32(self.momentum * (tensor.name in step.parents))
        with np.errstate(over="ignore", invalid="ignore"):
            velocity += step.delta
            step.delta += np.float32(self.momentum) * velocity
            step.delta *= np.float32(self.learning_rate)
        if not np.isfinite(step.delta).all():
            raise RoundRefusedError(RefusalReason.NON_FINITE_AGGREGATE, "the encoder's step is not finite")


@dataclass(frozen=True)
class HashedGain(Transform):
    """Multiplies the step of each hashed matrix by `gain`. It takes the place of momentum."""

    gain: float

    def transform_step(self, step: EncoderStep, state: Mapping[str, Vector]) -> None:
        for tensor, indexes in step.layout.iterate_slices():
            if tensor.name not in step.parents:
                step.delta[indexes] *= np.float32(self.gain)


@dataclass(frozen=True)
class Whitening(Transform):
    """Blends each matrix's step with `fraction` of a step that has equal singular values."""

    gain: float
    fraction: float
    damping: float

    def transform_step(self, step: EncoderStep, state: Mapping[str, Vector]) -> None:
        if self.fraction >= _MINIMUM_WHITENED_FRACTION:
            whiten_step(
                step.layout,
                step.delta,
                gain=self.gain,
                fraction=self.fraction,
                damping=self.damping,
                thread_count=step.thread_count,
            )


@dataclass(frozen=True)
class WeightDecay(Transform):
    """Removes `fraction` of each matrix, but at most `_DECAY_TO_STEP_RATIO` times the norm of its step.

    That limit keeps the decay from erasing a matrix that trains slowly or not at all. Of the hashed matrices
    only the built-in block's projection decays, by `projection_factor` times `fraction`. That removes the
    noise of earlier subspaces from the block's output.
    """

    fraction: float
    projection_factor: float = 0.0

    def transform_step(self, step: EncoderStep, state: Mapping[str, Vector]) -> None:
        for index, (tensor, indexes) in enumerate(step.layout.iterate_slices()):
            parent, fraction = step.parents.get(tensor.name), self.fraction
            if parent is None and tensor.name == _PROJECTION_TENSOR:
                parent = step.hashed_parents[tensor.name]
                fraction *= self.projection_factor
            if tensor.is_quantized and parent is not None and (parent_energy := sum_squares(parent)):
                relative_step = math.sqrt(sum_squares(step.delta[indexes]) / parent_energy)
                step.parent_factors[index] *= 1 - min(fraction, _DECAY_TO_STEP_RATIO * relative_step)


@dataclass(frozen=True)
class InputGain(Transform):
    """Multiplies the step and the decay of the input layer by `gain`, if a hashed block follows it."""

    gain: float

    def transform_step(self, step: EncoderStep, state: Mapping[str, Vector]) -> None:
        for index, (tensor, indexes) in enumerate(step.layout.iterate_slices()):
            if tensor.name == INPUT_TENSOR and _PROJECTION_TENSOR in step.hashed_parents:
                step.delta[indexes] *= np.float32(self.gain)
                step.parent_factors[index] = 1 - self.gain * (1 - step.parent_factors[index])
