"""A tensor of the encoder as the local optimizer sees it: by its coefficients in the round's subspace."""

import torch
from torch import Tensor

from mtfed import knobs as K
from mtfed.codec.subspace import AxisHash, create_hashes, get_matrix_shape
from mtfed.protocol.definition import Subspace, TensorSpec


class TrainedTensor:
    """A tensor that the subspace does not hash, so its coefficients are its entries."""

    def __init__(self, parameter: Tensor) -> None:
        self.parameter, self.shape = parameter, tuple(parameter.shape)
        self.operand = parameter
        """The parameter that the module multiplies with its inputs."""

    def project_inputs(self, inputs: Tensor, axis: int) -> Tensor:
        """Return what multiplies the coefficients' `axis` when the rows `inputs` multiply the tensor's."""
        return inputs

    def take_gradient(self) -> Tensor:
        """Return the coefficients' gradient since the last call."""
        return _take_gradient(self.parameter)

    def add_step(self, step: Tensor) -> None:
        self.parameter.data += step


class HashedMatrix(TrainedTensor):
    """A hashed matrix of any module. Each step is expanded into the matrix."""

    def __init__(self, parameter: Tensor, spec: TensorSpec, subspace: Subspace) -> None:
        super().__init__(parameter)
        self._matrix_shape = get_matrix_shape(spec)
        self.row_hash, self._column_hash = (
            AxisHash(torch.from_numpy(axis.weights).to(parameter.device), axis.bucket_count)
            for axis in create_hashes(spec, subspace)
        )
        self.shape = self.row_hash.bucket_count, self._column_hash.bucket_count
        self._zeros = parameter.new_zeros(self.shape, requires_grad=True)

    def project_inputs(self, inputs: Tensor, axis: int) -> Tensor:
        return _project_rows((self.row_hash, self._column_hash)[axis], inputs.T).T

    def project_matrix(self, matrix: Tensor) -> Tensor:
        return self.project_inputs(_project_rows(self.row_hash, matrix.reshape(self._matrix_shape)), 1)

    def trace_product(self, inputs: Tensor) -> Tensor:
        """Return zeros. Added to `inputs @ parameter.detach().T`, they carry the coefficients' gradient."""
        buckets = self.project_inputs(inputs.detach(), 1) @ self._zeros.T
        row_count = len(self.row_hash.weights)
        return buckets.repeat(1, -(-row_count // self.shape[0]))[:, :row_count] * self.row_hash.weights

    def take_gradient(self) -> Tensor:
        gradient = _take_gradient(self._zeros)
        if (buckets := self._take_bucket_gradient()) is not None:
            gradient += _project_rows(self._column_hash, buckets.T).T
        return gradient

    def add_step(self, step: Tensor) -> None:
        buckets = step.new_zeros(len(step), self._matrix_shape[1])
        add_expansion(self._column_hash, step.T, buckets.T)
        self._add_buckets(buckets)

    def _take_bucket_gradient(self) -> Tensor | None:
        if self.parameter.grad is None:
            return None
        return _project_rows(self.row_hash, _take_gradient(self.parameter).reshape(self._matrix_shape))

    def _add_buckets(self, buckets: Tensor) -> None:
        add_expansion(self.row_hash, buckets, self.parameter.data.view(self._matrix_shape))


class RowAdapter(HashedMatrix):
    """A frozen matrix. The module computes as if the matrix had the expansion of `buckets` added."""

    def __init__(self, parameter: Tensor, spec: TensorSpec, subspace: Subspace) -> None:
        super().__init__(parameter, spec, subspace)
        self.buckets = torch.nn.Parameter(parameter.new_zeros(self.shape[0], self._matrix_shape[1]))
        self.operand = self.buckets if K.PRE else parameter

    def project_inputs(self, inputs: Tensor, axis: int) -> Tensor:
        return super().project_inputs(inputs, axis) if axis else inputs

    def _take_bucket_gradient(self) -> Tensor:
        return _take_gradient(self.buckets)

    def _add_buckets(self, buckets: Tensor) -> None:
        self.buckets.data += buckets


def add_projection(axis: AxisHash[Tensor], rows: Tensor, buckets: Tensor, first_row: int = 0) -> None:
    """Add `rows`, which start at the axis's index `first_row`, to their `buckets`."""
    for row_part, bucket_part, weights in axis.iterate_runs(first_row, len(rows)):
        buckets[bucket_part].addcmul_(weights, rows[row_part])


def add_expansion(axis: AxisHash[Tensor], buckets: Tensor, rows: Tensor, first_row: int = 0) -> None:
    """Add to `rows`, which start at the axis's index `first_row`, their `buckets`."""
    for row_part, bucket_part, weights in axis.iterate_runs(first_row, len(rows)):
        rows[row_part].addcmul_(weights, buckets[bucket_part])


def _project_rows(axis: AxisHash[Tensor], rows: Tensor) -> Tensor:
    if axis.is_identity:
        return rows
    buckets = torch.zeros_like(rows[: axis.bucket_count])
    add_projection(axis, rows, buckets)
    return buckets


def _take_gradient(tensor: Tensor) -> Tensor:
    gradient, tensor.grad = tensor.grad, None
    return torch.zeros_like(tensor) if gradient is None else gradient.to_dense()
