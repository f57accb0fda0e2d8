"""A faster forward pass for a custom encoder's large `nn.Linear` layers. See journal/wide-encoder.md."""

import contextlib
import functools
from collections.abc import Callable, Iterator

import torch
from torch import Tensor, nn
from torch.nn import functional

from mtfed.model.encoders.trained_tensors import HashedMatrix

_MINIMUM_WEIGHT_COUNT = 2**18
"""In a smaller layer, the additional operations cost more than they save."""

FindMatrix = Callable[[Tensor], HashedMatrix | None]


@contextlib.contextmanager
def replace_linear_passes(module: nn.Module, find_matrix: FindMatrix) -> Iterator[None]:
    """In the block, a layer whose weight `find_matrix` knows computes only its coefficients' gradient.

    Any other use of that weight, such as by a tied embedding, still computes the full gradient.
    """
    layers = [
        layer
        for layer in module.modules()
        if type(layer) is nn.Linear
        and layer.in_features * layer.out_features >= _MINIMUM_WEIGHT_COUNT
        and "forward" not in vars(layer)
    ]
    for layer in layers:
        vars(layer)["forward"] = functools.partial(_run_layer, layer, find_matrix)
    try:
        yield
    finally:
        for layer in layers:
            del vars(layer)["forward"]


def _run_layer(layer: nn.Linear, find_matrix: FindMatrix, input: Tensor) -> Tensor:
    if torch.compiler.is_compiling() or not _is_plain_product(layer.weight, input):
        return functional.linear(input, layer.weight, layer.bias)
    rows = input.reshape(-1, layer.in_features)
    matrix = find_matrix(layer.weight) if torch.is_grad_enabled() else None
    weight = layer.weight if matrix is None else layer.weight.detach()
    if rows.is_cpu and torch.backends.mkldnn.is_available():  # type: ignore[no-untyped-call]
        outputs = functional.linear(rows.to_mkldnn(), weight).to_dense()  # MKL has half this speed on AMD.
    else:
        outputs = functional.linear(rows, weight)
    if layer.bias is not None:
        outputs += layer.bias
    if matrix is not None:
        outputs += matrix.trace_product(rows)
    return outputs.view(*input.shape[:-1], layer.out_features)


def _is_plain_product(weight: Tensor, inputs: Tensor) -> bool:
    """Return whether both factors are dense float32, outside of autocast and `torch.func` transforms."""
    return (
        (inputs.layout, inputs.is_nested, inputs.dtype, weight.dtype)
        == (torch.strided, False, torch.float32, torch.float32)
        and inputs.numel() > 0
        and not torch.is_autocast_enabled(inputs.device.type)
        and not is_transform_active()
    )


def is_transform_active() -> bool:
    """Return whether the caller runs within a `torch.func` transform, whose tensors must not escape it."""
    return torch._C._are_functorch_transforms_active()  # noqa: SLF001
