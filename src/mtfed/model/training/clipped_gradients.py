"""The encoder's gradient sum, to which one subject adds a bounded norm, whatever the model and the data."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import torch
from torch import Tensor, nn
from torch.nn import functional

from mtfed.codec import split_head
from mtfed.model.encoders.architectures import BuiltinEncoder
from mtfed.model.encoders.batches import Batch
from mtfed.model.encoders.encoder import Encoder
from mtfed.model.encoders.tail_layer import TAIL_RANK, compute_tail_values
from mtfed.model.losses import TaskLoss

_ENCODER_ERROR_LIMIT = 0.7
_PART_SIZE = 2**16
"""A float64 copy of this many values stays in the CPU's cache."""


@dataclass(frozen=True, kw_only=True)
class PublicHeads:
    """What a round's gradients depend on besides the data. None of it derives from the site's data."""

    task_losses: list[TaskLoss]
    heads: Tensor
    loss_weights: Tensor
    """The largest is 1."""
    label_units: Sequence[float]

    @property
    def error_limits(self) -> Tensor:
        """1 for a binary task, whose errors are thus not clipped, and 2 `label_units` for a regression."""
        curvatures = [task_loss.task_type.maximum_curvature for task_loss in self.task_losses]
        return 2 * torch.tensor(curvatures).sqrt() * torch.tensor(self.label_units)

    def compute_errors(self, embeddings: Tensor, targets: Tensor) -> Tensor:
        """Return errors from -1 to 1 in units of `error_limits`, and 0 where `targets` is NaN."""
        outputs = functional.linear(embeddings, split_head(self.heads).weights, split_head(self.heads).bias)
        columns = zip(self.task_losses, outputs.T, targets.T, strict=True)
        errors = torch.stack([task_loss.compute_gradients(*pair) for task_loss, *pair in columns], dim=1)
        return sanitize_values(errors / self.error_limits).clamp(-1, 1)


@dataclass(frozen=True, kw_only=True)
class Block:
    """The rows of some subjects. It has at most one target for each subject and task."""

    features: Batch
    targets: Tensor
    """`[row_count, task_count]`, with NaN for no target."""
    weights: Tensor
    """The weight of each target's error, before the bound."""
    subject_indexes: Tensor


def sum_gradients(encoder: Encoder, public: PublicHeads, block: Block, total: Tensor | None = None) -> Tensor:
    """Return the block's gradient sum, to which a subject adds a norm of at most 1. It is added to `total`.

    Of a built-in encoder, only the input layer and the tail train, since each further parameter would add
    noise. A custom encoder trains whole, and its `block` must have one subject.
    """
    module = encoder.module
    if isinstance(module, BuiltinEncoder):
        biases = module.input_bias.detach().repeat(len(block.features), 1).requires_grad_()
        outputs = torch.func.functional_call(module, {"input_bias": biases}, (block.features,))
        variables = [biases]
    else:
        with torch.backends.cudnn.flags(enabled=False):  # Its RNNs have no backward pass in evaluation mode.
            outputs, variables = encoder.embed(block.features), [*encoder.parameters.values()]
    embeddings = outputs.detach().cpu()

    # A gradient is scaled to the size of its errors, which needs no knowledge of the encoder's scale.
    errors = public.compute_errors(embeddings, block.targets) * block.weights * public.loss_weights
    output_gradients = (errors.float() * public.error_limits) @ split_head(public.heads).weights
    gradients = _compute_gradients((outputs * output_gradients.to(encoder.device)).sum(), variables, module)
    norms = errors.norm(dim=1)
    norms /= torch.bincount(block.subject_indexes, norms)[block.subject_indexes].clamp(
        min=_ENCODER_ERROR_LIMIT
    )
    if isinstance(module, BuiltinEncoder):
        sums = _sum_input_gradients(module, block.features, _normalize(gradients[0]), norms)
        return sums if total is None else total.add_(sums)
    total = torch.zeros(encoder.layout.parameter_count, dtype=torch.float64) if total is None else total
    parts = [part for gradient in gradients for part in torch.split(gradient.flatten(), _PART_SIZE)]
    norm = math.hypot(*(float(sanitize_values(part).norm()) for part in parts))
    for sums, part in zip(total.split_with_sizes([len(part) for part in parts]), parts, strict=True):
        sums.add_(sanitize_values(part), alpha=float(norms.sum()) / max(norm, 1e-12))
    return total


def _sum_input_gradients(module: BuiltinEncoder, batch: Batch, gradients: Tensor, norms: Tensor) -> Tensor:
    """Return the sums for the input layer, and then for the tail. A row's terms have its `norms`.

    `gradients` are those of the input layer's outputs, as unit vectors.
    """
    inputs = sanitize_values(module.compute_layer_inputs(batch).detach())
    if not module.tail_rows.row_count:
        return torch.flatten((_normalize(inputs).T * norms) @ gradients)
    tail = module.tail_rows.select_codes(batch)
    indexes, rows = module.tail_rows.find_entry_rows(tail).cpu(), tail.row_indexes.cpu()
    values = sanitize_values(compute_tail_values(tail.channels))[:, : indexes.shape[1]]
    values *= indexes < module.tail_rows.row_count
    factors = norms / inputs.square().sum(1).index_add(0, rows, values.square().sum(1)).sqrt().clamp(
        min=1e-12
    )
    tail_gradients = factors[:, None] * _normalize(
        gradients @ sanitize_values(module.tail_projection.detach()).T
    )
    terms = values[:, :, None] * tail_gradients[rows, None]
    sums = terms.new_zeros(module.tail_rows.row_count + 1, TAIL_RANK)
    sums.index_add_(0, indexes.flatten(), terms.flatten(0, 1))
    return torch.cat([((inputs.T * factors) @ gradients).flatten(), sums[:-1].flatten()])


def _compute_gradients(loss: Tensor, variables: list[Tensor], module: nn.Module) -> Sequence[Tensor]:
    if isinstance(module, BuiltinEncoder):
        return torch.autograd.grad(loss, variables)
    # `autograd.grad` would fail on reentrant checkpointing, and keep an embedding's gradient sparse.
    gradients = [torch.zeros_like(variable) for variable in variables]
    for variable, gradient in zip(variables, gradients, strict=True):
        variable.grad = gradient
    torch.autograd.backward(loss)
    return gradients


def sanitize_values(values: Tensor) -> Tensor:
    """A model that overflows on one subject must not make the round fail, which would reveal the subject."""
    return values.cpu().nan_to_num(0, 0, 0).double()


def _normalize(values: Tensor) -> Tensor:
    return functional.normalize(sanitize_values(values), dim=-1)
