"""Gradient sums to which one subject adds a bounded norm, whatever the model and the subject's data."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import torch
from torch import Tensor, nn
from torch.nn import functional

from mtfed.model.architectures import BuiltinEncoder
from mtfed.model.encoder import Encoder
from mtfed.model.task_types import TaskType

BIAS_INPUT = 0.5
"""The input of a head's bias, beside a whitened embedding of norm at most 1."""
_ERROR_RMS_LIMIT = 0.6
_ENCODER_ERROR_LIMIT = 0.7


@dataclass(frozen=True, kw_only=True)
class PublicInputs:
    """What a round's gradients depend on besides the data. None of it derives from the site's data."""

    task_types: list[TaskType]
    heads: Tensor
    training_weights: Tensor
    loss_weights: Tensor
    """The largest is 1."""
    embedding_mean: Tensor
    whitening: Tensor

    @property
    def error_limits(self) -> Tensor:
        """1 for a binary task, whose errors are thus not clipped, and 2 for a regression."""
        return torch.tensor([2 * math.sqrt(task_type.maximum_curvature) for task_type in self.task_types])

    @property
    def head_norm_limit(self) -> float:
        return max(_ERROR_RMS_LIMIT * math.sqrt(len(self.task_types)), 1) * math.hypot(1, BIAS_INPUT)


@dataclass(frozen=True, kw_only=True)
class Block:
    """The rows of some subjects. It has at most one target for each subject and task."""

    features: Tensor
    targets: Tensor
    """`[row_count, task_count]`, with NaN for no target."""
    subject_indexes: Tensor


def sum_gradients(encoder: Encoder, inputs: PublicInputs, block: Block) -> tuple[Tensor, Tensor]:
    """Return the sums for the heads and for the encoder. A subject adds a norm of at most 1 to each.

    Of a built-in encoder, only the input layer trains, since each further parameter would add noise. A
    custom encoder trains whole, and its `block` must have one subject.
    """
    module = encoder.module
    if isinstance(module, BuiltinEncoder):
        biases = module.input_bias.detach().repeat(len(block.features), 1).requires_grad_()
        outputs = torch.func.functional_call(module, {"input_bias": biases}, block.features)
        variables = [biases]
    else:
        with torch.backends.cudnn.flags(enabled=False):  # Its RNNs have no backward pass in evaluation mode.
            outputs, variables = encoder.embed(block.features), [*encoder.parameters.values()]
    embeddings = outputs.detach().cpu()
    head_outputs = functional.linear(embeddings, inputs.heads[:, :-1], inputs.heads[:, -1])
    columns = zip(inputs.task_types, head_outputs.T, block.targets.T, strict=True)
    errors = torch.stack([task_type.compute_gradients(*pair) for task_type, *pair in columns], dim=1)
    errors = _sanitize(errors / inputs.error_limits).clamp(-1, 1)

    whitened = _sanitize((embeddings - inputs.embedding_mean) @ inputs.whitening)
    whitened = functional.pad(
        whitened / whitened.norm(dim=1, keepdim=True).clamp(min=1), (0, 1), value=BIAS_INPUT
    )
    squared_norms = _sum_by_subject(errors.square().sum(1) * whitened.square().sum(1), block)
    head_sum = (errors.T / squared_norms.sqrt().clamp(min=inputs.head_norm_limit)) @ whitened

    # A gradient is scaled to the size of its errors, which needs no knowledge of the encoder's scale.
    errors *= inputs.loss_weights
    output_gradients = (errors.float() * inputs.error_limits) @ inputs.training_weights
    gradients = _compute_gradients((outputs * output_gradients.to(encoder.device)).sum(), variables, module)
    norms = errors.norm(dim=1) / _sum_by_subject(errors.norm(dim=1), block).clamp(min=_ENCODER_ERROR_LIMIT)
    if isinstance(module, BuiltinEncoder):
        layer_inputs = _normalize(module.filter_codes(block.features).detach())
        return head_sum, ((layer_inputs.T * norms) @ _normalize(gradients[0])).flatten()
    return head_sum, norms.sum() * _normalize(torch.cat([gradient.flatten() for gradient in gradients]))


def _compute_gradients(loss: Tensor, variables: list[Tensor], module: nn.Module) -> Sequence[Tensor]:
    if isinstance(module, BuiltinEncoder):
        return torch.autograd.grad(loss, variables)
    # `autograd.grad` would fail on reentrant checkpointing, and keep an embedding's gradient sparse.
    gradients = [torch.zeros_like(variable) for variable in variables]
    for variable, gradient in zip(variables, gradients, strict=True):
        variable.grad = gradient
    torch.autograd.backward(loss)
    return gradients


def _sum_by_subject(values: Tensor, block: Block) -> Tensor:
    """Return for each row the sum of `values` over its subject's rows."""
    return torch.bincount(block.subject_indexes, values)[block.subject_indexes]


def _sanitize(values: Tensor) -> Tensor:
    """A model that overflows on one subject must not make the round fail, which would reveal the subject."""
    return values.cpu().nan_to_num(0, 0, 0).double()


def _normalize(values: Tensor) -> Tensor:
    return functional.normalize(_sanitize(values), dim=-1)
