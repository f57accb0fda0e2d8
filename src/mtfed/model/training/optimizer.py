"""The encoder's local optimizer: preconditioned SGD whose step is relative to each tensor's magnitude.

Nothing in it is specific to an architecture, and no statistic that it computes leaves the site.
journal/training-round.md records the alternatives.
"""

import math
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.overrides import TorchFunctionMode

from mtfed.codec import Vector
from mtfed.codec.subspace import TAIL_TENSOR
from mtfed.model.encoders.batches import Batch
from mtfed.model.encoders.encoder import Encoder
from mtfed.model.encoders.linear_layers import is_transform_active
from mtfed.model.encoders.trained_tensors import TrainedTensor
from mtfed.model.noise import derive_key, draw_normal_vector
from mtfed.model.training.heads import MAXIMUM_ERROR_RATIO
from mtfed.protocol.definition import Subspace
from mtfed.protocol.learning import MAXIMUM_BATCH_FACTOR, TrainingSettings

PRECONDITIONER_ROW_COUNT = 64
"""The number of rows from which each preconditioner is estimated."""

_RELATIVE_RATE_FACTOR = 6.0
"""A step's RMS is the learning rate times this factor times the tensor's step scale."""
_FREQUENCY_FLOOR = 0.01
_FREQUENCY_EXPONENT = 0.5
"""An input's scale is inversely proportional to this power of its frequency plus `_FREQUENCY_FLOOR`."""
_RELEVANCE_EXPONENT = 0.7
_RELEVANCE_RANGE = (0.5, 2.0)
"""The scale of a quantity's input is this power of the norm of its weights, relative to their RMS norm."""
_WHITENING_DAMPING = 0.03
"""It is relative to the trace of the inputs' second moment."""
_SAMPLING_DAMPING = 1.5
"""Among n subjects, each one alone has 1 / n of the trace. A lower damping would remove its gradient."""
_NOISE_RANK = 32


def compute_largest_step_sum(settings: TrainingSettings) -> float:
    """Return a bound on the RMS of a site's delta without its noise, in step scales. It holds for any data.

    Step t is divided by an RMS that is at least its own over the root of t.
    """
    root_sum = 2 / 3 * math.pow(settings.step_count + 1, 1.5)
    input_scale = math.pow(1 + 1 / _FREQUENCY_FLOOR, _FREQUENCY_EXPONENT)
    largest_step = _RELATIVE_RATE_FACTOR * settings.learning_rate * MAXIMUM_ERROR_RATIO * input_scale
    return largest_step * root_sum * math.sqrt(MAXIMUM_BATCH_FACTOR)  # The last factor is `SiteScale.gain`.


class LocalOptimizer:
    """Trains `encoder` within `Encoder.bind_subspace`.

    It reads the layers' inputs for `sample_features`.
    """

    def __init__(
        self,
        encoder: Encoder,
        subspace: Subspace,
        sample_features: Batch,
        *,
        learning_rate: float,
        subject_count: int,
    ) -> None:
        damping = max(_WHITENING_DAMPING, _SAMPLING_DAMPING / subject_count)
        with torch.no_grad(), _InputRecorder() as recorder:
            encoder.embed(sample_features)
        self._names = list(encoder.parameters)
        self._step_scales = encoder.get_step_scales(subspace)
        self._tensors = [
            _TensorOptimizer(
                tensor,
                recorder.inputs.get(id(tensor.operand)),
                step_size=_RELATIVE_RATE_FACTOR * learning_rate * scale,
                damping=damping,
                quantity_rows=encoder.controls.quantity_rows.get(name),
            )
            for name, tensor, scale in zip(
                encoder.parameters, encoder.trained_tensors, self._step_scales, strict=True
            )
        ]

    def apply_gradients(self, error_ratio: float) -> None:
        """Take one step, and reset the gradients to zero.

        Each gradient is divided by its RMS so far, and multiplied by `error_ratio`: the RMS of the errors
        behind it, over that of the whole federation. The errors' size thus cancels from the divisor, and
        the step stays proportional to them. Otherwise a site without a positive would push as hard as one
        with positives, and the mean over sites would depend on how the subjects are split.
        """
        for tensor in self._tensors:
            tensor.apply_gradient(error_ratio)

    def add_noise(self, key: bytes, *, limit: float) -> float:
        """Turn the gradients of random errors into noise in the coefficients, at the last step's rate.

        The noise keeps the directions of the tasks, and is white along each tensor's longest axis. A subject
        stands out in the many weak directions of that axis, and predictions depend on the few strong ones.
        journal/white-noise.md compares it with noise in the errors alone.

        A gradient near zero gives any rate, so the noise's RMS, in step scales, is clipped to `limit`.
        Return that RMS.
        """
        noises = [
            # Untrained rows of the tail would show which codes the site lacks.
            tensor.draw_noise(derive_key(key, str(index)), keeps_zeros=self._names[index] != TAIL_TENSOR)
            for index, tensor in enumerate(self._tensors)
        ]
        energy = sum(
            float(noise.double().square().sum()) / scale**2
            for noise, scale in zip(noises, self._step_scales, strict=True)
        )
        rms = math.sqrt(energy / sum(noise.numel() for noise in noises))
        for tensor, noise in zip(self._tensors, noises, strict=True):
            tensor.coefficients += noise * (limit / rms) if rms > limit else noise
        return min(rms, limit)

    def compute_step_sum_bound(self) -> float:
        """Return `compute_largest_step_sum` for the past steps, with their error ratios and input scales."""
        bounds = np.divide([tensor.step_sum_bound for tensor in self._tensors], self._step_scales)
        sizes = [tensor.coefficients.numel() for tensor in self._tensors]
        return math.sqrt(np.average(np.square(bounds), weights=sizes))

    def get_coefficients(self) -> Vector:
        """Return the sum of the steps so far, in the layout of the subspace."""
        return torch.cat([tensor.coefficients.flatten() for tensor in self._tensors]).cpu().numpy()


class _TensorOptimizer:
    def __init__(
        self,
        tensor: TrainedTensor,
        inputs: tuple[Tensor, int] | None,
        *,
        step_size: float,
        damping: float,
        quantity_rows: Tensor | None,
    ) -> None:
        self._tensor, self._step_size = tensor, step_size
        self._preconditioner = _Preconditioner()
        if inputs:
            rows = tensor.project_inputs(*inputs)
            scales = _compute_input_scales(rows, tensor.parameter.detach(), quantity_rows)
            self._preconditioner = _InputPreconditioner(rows, inputs[1], scales, damping)
        self.coefficients = tensor.parameter.new_zeros(tensor.shape)
        self._squared_norm_sum, self._value_count, self._rate = 0.0, 0, 0.0
        self.step_sum_bound = 0.0

    def apply_gradient(self, error_ratio: float) -> None:
        step = self._tensor.take_gradient()
        self._preconditioner.scale_inputs(step)
        self._preconditioner.whiten_inputs(step)
        self._squared_norm_sum += float(step.flatten() @ step.flatten())
        self._value_count += step.numel()
        largest_rms = self._preconditioner.largest_scale * math.sqrt(self._value_count / step.numel())
        self.step_sum_bound += self._step_size * error_ratio * largest_rms
        if self._squared_norm_sum:
            self._rate = self._step_size * error_ratio / (self._squared_norm_sum / self._value_count) ** 0.5
            self._preconditioner.scale_inputs(step)
            step *= -self._rate
            self.coefficients += step
            self._tensor.add_step(step)

    def draw_noise(self, key: bytes, *, keeps_zeros: bool) -> Tensor:
        noise = self._tensor.take_gradient()
        self._preconditioner.scale_inputs(noise)
        self._preconditioner.whiten_inputs(noise)
        _randomize_longest_axis(noise, self.coefficients if keeps_zeros else torch.ones_like(noise), key)
        self._preconditioner.whiten_inputs(noise)
        self._preconditioner.scale_inputs(noise)
        return self._rate * noise


def _compute_input_scales(inputs: Tensor, weights: Tensor, quantity_rows: Tensor | None) -> Tensor | None:
    """Return each input's factor on the root of its rate, or None if all are about 1.

    Under weight decay, a rate acts as a prior's variance. A rare code needs a wide prior. Of the many inputs
    of the quantities few matter, and those have large weights. One whose weights are zero is new.
    """
    frequencies = (inputs != 0).float().mean(0)
    if quantity_rows is None and frequencies.min() >= 1 / 2:
        return None
    scales = ((1 + _FREQUENCY_FLOOR) / (frequencies + _FREQUENCY_FLOOR)) ** _FREQUENCY_EXPONENT
    if quantity_rows is not None and len(scales) == len(weights):  # Else the subspace has mixed the rows.
        squares = weights[quantity_rows].square().sum(1)
        relevances = (squares / squares.mean()).pow(_RELEVANCE_EXPONENT / 2).clamp(*_RELEVANCE_RANGE)
        scales[quantity_rows] = relevances.where(squares > 0, 1)
    return scales


class _Preconditioner:
    """Transforms one tensor's gradient in place. This one is for a tensor whose inputs are unknown."""

    largest_scale = 1.0
    """The largest factor of `scale_inputs`."""

    def scale_inputs(self, gradient: Tensor) -> None:
        """Apply the factors of `_compute_input_scales`. A step needs them twice."""

    def whiten_inputs(self, gradient: Tensor) -> None:
        """Lower the rate of the directions in which the scaled inputs are largest."""


class _InputPreconditioner(_Preconditioner):
    """Equalizes the curvature along the input axis of one matrix. It uses no label."""

    def __init__(self, inputs: Tensor, input_axis: int, scales: Tensor | None, damping: float) -> None:
        self._input_axis = input_axis
        self._scales = None if scales is None else scales[:, None]
        if scales is not None:
            inputs, self.largest_scale = inputs * scales, float(scales.max())
        inputs = inputs[torch.randperm(len(inputs))[:PRECONDITIONER_ROW_COUNT]]
        gram = inputs @ inputs.T
        gram.diagonal().add_(damping * gram.trace() + 1e-12)
        self._basis = torch.linalg.solve_triangular(torch.linalg.cholesky(gram), inputs, upper=False)
        """`I - basis.T @ basis` is proportional to the inverse of the inputs' damped second moment."""

    def scale_inputs(self, gradient: Tensor) -> None:
        if self._scales is not None:
            gradient.movedim(self._input_axis, 0).mul_(self._scales)

    def whiten_inputs(self, gradient: Tensor) -> None:
        matrix = gradient.movedim(self._input_axis, 0)
        matrix.addmm_(self._basis.T, self._basis @ matrix, alpha=-1)


def _randomize_longest_axis(noise: Tensor, delta: Tensor, key: bytes) -> None:
    """Replace the slices along that axis by independent normal ones with their second moment.

    A slice that is zero in `delta`, such as an embedding's padding row, stays zero.
    """
    axis = int(np.argmax((*noise.shape, 1)))
    slices, delta = (tensor.unsqueeze(-1).movedim(axis, 0) for tensor in (noise, delta))
    rows, is_trained = slices.reshape(len(slices), -1), delta.reshape(len(slices), -1).any(1, keepdim=True)
    values = torch.from_numpy(draw_normal_vector(key, _NOISE_RANK * len(rows))).to(rows)
    sketch = torch.randn(_NOISE_RANK, len(rows), device=rows.device) @ rows
    weights = values.view(len(rows), -1) * is_trained / (_NOISE_RANK * is_trained.sum().clamp(min=1)).sqrt()
    slices.copy_((weights @ sketch).view(slices.shape))


class _InputRecorder(TorchFunctionMode):
    """Records the input rows of each matrix product, and the matrix's input axis, by the matrix's `id`."""

    def __init__(self) -> None:
        self.inputs: dict[int, tuple[Tensor, int]] = {}

    def __torch_function__(
        self,
        function: Callable[..., Any],
        types: object,
        arguments: Sequence[Any] = (),
        keywords: Mapping[str, Any] | None = None,
    ) -> Any:
        match name := getattr(function, "__name__", ""), arguments:
            case ("linear" | "matmul", [inputs, matrix, *_]) | ("addmm", [_, inputs, matrix]) if (
                not is_transform_active()
            ):
                if isinstance(matrix, torch.nn.Parameter) and matrix.ndim == 2 and inputs.numel():
                    # `inputs` can be a parameter, whose views require a gradient even under `no_grad`.
                    rows = inputs.detach().to_dense().reshape(-1, inputs.shape[-1]).float()
                    self.inputs[id(matrix)] = rows, int(name == "linear")
        return function(*arguments, **(keywords or {}))
