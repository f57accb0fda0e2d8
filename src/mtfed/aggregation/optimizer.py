"""The coordinator's optimizer: a chain of transforms that turns the mean encoder delta into a step.

A transform changes the step in place, and may keep named, model-sized state tensors. Its arithmetic must be
bit-exact on any CPU.
"""

import math
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import ClassVar, Protocol

import numpy as np

from mtfed.aggregation.whitening import whiten_step
from mtfed.codec import Vector
from mtfed.codec.kernels import sum_squares
from mtfed.protocol.definition import Layout
from mtfed.protocol.errors import RefusalReason, RoundRefusedError
from mtfed.protocol.rounds import RoundPlan

_MINIMUM_WHITENED_FRACTION = 0.01
"""A round whose whitened fraction is lower skips whitening."""
_DECAY_TO_STEP_RATIO = 1.5
"""The norm that the decay removes from a matrix is at most this multiple of its step's norm."""
_CHUNK_SIZE = 1 << 17
"""The operands of a chunk of this many values fit in the CPU cache, so that memory is traversed once."""


@dataclass(kw_only=True)
class EncoderStep:
    """Each tensor of the training encoder is scaled by its `parent_factors` entry, and gains `delta`."""

    layout: Layout
    parent: Vector
    """The base version's encoder, which has about the norms of its training encoder."""
    delta: Vector
    parent_factors: list[float]
    thread_count: int


class Transform(Protocol):
    state_names: ClassVar[tuple[str, ...]] = ()

    def transform_step(self, step: EncoderStep, state: Mapping[str, Vector]) -> None:
        """Change `step` and the tensors `state_names` of `state` in place. They start as zeros."""


def create_optimizer(plan: RoundPlan) -> Sequence[Transform]:
    settings = plan.settings.aggregation
    return [
        NesterovMomentum(settings.momentum, learning_rate=settings.learning_rate * plan.rate),
        Whitening(settings.whitening_gain, fraction=plan.rate * plan.rate, damping=plan.whitening_damping),
        WeightDecay(plan.weight_decay),
    ]


@dataclass(frozen=True)
class NesterovMomentum(Transform):
    """`m = momentum * m + delta`, then `delta = learning_rate * (delta + momentum * m)`, in float32."""

    momentum: float
    learning_rate: float
    state_names: ClassVar[tuple[str, ...]] = ("momentum",)

    def transform_step(self, step: EncoderStep, state: Mapping[str, Vector]) -> None:
        def update_chunk(start: int) -> bool:
            delta, velocity = (
                vector[start : start + _CHUNK_SIZE] for vector in (step.delta, state["momentum"])
            )
            with np.errstate(over="ignore", invalid="ignore"):
                velocity *= np.float32(self.momentum)
                velocity += delta
                delta += np.float32(self.momentum) * velocity
                delta *= np.float32(self.learning_rate)
            return bool(np.isfinite(delta).all())

        with ThreadPoolExecutor(step.thread_count) as executor:
            if not all(executor.map(update_chunk, range(0, step.delta.size, _CHUNK_SIZE))):
                raise RoundRefusedError(
                    RefusalReason.NON_FINITE_AGGREGATE, "the encoder's step is not finite"
                )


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

    That limit keeps the decay from erasing a matrix that trains slowly or not at all.
    """

    fraction: float

    def transform_step(self, step: EncoderStep, state: Mapping[str, Vector]) -> None:
        for index, (tensor, indexes) in enumerate(step.layout.iterate_slices()):
            if tensor.is_quantized and (parent_energy := sum_squares(step.parent[indexes])):
                relative_step = math.sqrt(sum_squares(step.delta[indexes]) / parent_energy)
                step.parent_factors[index] *= 1 - min(self.fraction, _DECAY_TO_STEP_RATIO * relative_step)
