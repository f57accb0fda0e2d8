"""The encoder's local optimizer: preconditioned SGD whose step is relative to each tensor's magnitude.

Nothing in it is specific to an architecture, and no statistic that it computes leaves the site.
journal/training-round.md records the alternatives.
"""

from collections.abc import Callable, Mapping, Sequence
from typing import Any

import torch
from torch import Tensor
from torch.overrides import TorchFunctionMode

from mtfed.codec import Vector
from mtfed.model.encoders.encoder import Encoder
from mtfed.model.encoders.linear_layers import is_transform_active
from mtfed.model.encoders.trained_tensors import TrainedTensor
from mtfed.protocol.definition import Subspace

PRECONDITIONER_ROW_COUNT = 64
"""The number of rows from which each preconditioner is estimated."""

_RELATIVE_RATE_FACTOR = 6.0
"""A step's RMS is the learning rate times this factor times the tensor's step scale."""
_FREQUENCY_FLOOR = 0.01
_FREQUENCY_EXPONENT = 0.5
"""An input's scale is inversely proportional to this power of its frequency plus `_FREQUENCY_FLOOR`."""
_WHITENING_DAMPING = 0.03
"""It is relative to the trace of the inputs' second moment."""
_SAMPLING_DAMPING = 1.5
"""Among n subjects, each one alone has 1 / n of the trace. A lower damping would remove its gradient."""


class LocalOptimizer:
    """Trains `encoder` within `Encoder.bind_subspace`.

    It reads the layers' inputs for `sample_features`.
    """

    def __init__(
        self,
        encoder: Encoder,
        subspace: Subspace,
        sample_features: Tensor,
        *,
        learning_rate: float,
        subject_count: int,
    ) -> None:
        damping = max(_WHITENING_DAMPING, _SAMPLING_DAMPING / subject_count)
        with torch.no_grad(), _InputRecorder() as recorder:
            encoder.embed(sample_features)
        self._tensors = [
            _TensorOptimizer(
                tensor,
                recorder.inputs.get(id(tensor.parameter)),
                step_size=_RELATIVE_RATE_FACTOR * learning_rate * scale,
                damping=damping,
            )
            for tensor, scale in zip(encoder.trained_tensors, encoder.get_step_scales(subspace), strict=True)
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

    def get_coefficients(self) -> Vector:
        """Return the sum of the steps so far, in the layout of the subspace."""
        return torch.cat([tensor.coefficients.flatten() for tensor in self._tensors]).cpu().numpy()


class _TensorOptimizer:
    def __init__(
        self, tensor: TrainedTensor, inputs: tuple[Tensor, int] | None, *, step_size: float, damping: float
    ) -> None:
        self._tensor, self._step_size = tensor, step_size
        self._preconditioner = (
            _Preconditioner(tensor.project_inputs(*inputs), inputs[1], damping) if inputs else None
        )
        self.coefficients = tensor.parameter.new_zeros(tensor.shape)
        self._squared_norm_sum, self._value_count = 0.0, 0

    def apply_gradient(self, error_ratio: float) -> None:
        step, preconditioner = self._tensor.take_gradient(), self._preconditioner
        self._squared_norm_sum += (
            preconditioner.transform_gradient(step) if preconditioner else _sum_squares(step)
        )
        self._value_count += step.numel()
        if self._squared_norm_sum:
            step *= -self._step_size * error_ratio / (self._squared_norm_sum / self._value_count) ** 0.5
            self.coefficients += step
            self._tensor.add_step(step)


class _Preconditioner:
    """Equalizes the curvature along the input axis of one matrix. It uses no label.

    An input that is seldom nonzero, such as a rare code, gets a higher rate. The
    directions in which the inputs are largest get a lower one.
    """

    def __init__(self, inputs: Tensor, input_axis: int, damping: float) -> None:
        self._input_axis = input_axis
        frequencies = (inputs != 0).float().mean(0)
        scales = ((1 + _FREQUENCY_FLOOR) / (frequencies + _FREQUENCY_FLOOR)) ** _FREQUENCY_EXPONENT
        self._scales = scales[:, None] if frequencies.min() < 1 / 2 else None
        if self._scales is not None:
            inputs = inputs * scales
        inputs = inputs[torch.randperm(len(inputs))[:PRECONDITIONER_ROW_COUNT]]
        gram = inputs @ inputs.T
        gram.diagonal().add_(damping * gram.trace() + 1e-12)
        self._basis = torch.linalg.solve_triangular(torch.linalg.cholesky(gram), inputs, upper=False)
        """`I - basis.T @ basis` is proportional to the inverse of the inputs' damped second moment."""

    def transform_gradient(self, gradient: Tensor) -> float:
        """Precondition `gradient` in place, and return its squared norm with the inputs rescaled."""
        matrix = gradient.movedim(self._input_axis, 0)
        if self._scales is not None:
            matrix *= self._scales
        matrix.addmm_(self._basis.T, self._basis @ matrix, alpha=-1)
        squared_norm = _sum_squares(gradient)
        if self._scales is not None:
            matrix *= self._scales
        return squared_norm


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


def _sum_squares(tensor: Tensor) -> float:
    return float(tensor.flatten() @ tensor.flatten())
