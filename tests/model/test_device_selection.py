"""`device = "auto"` on a simulated GPU. tests/model/test_cuda.py needs a real one."""

import pytest
import torch
from torch.overrides import TorchFunctionMode

from mtfed.model.encoders.device import get_cpu_fallback_reason

PRODUCTS = {"matmul", "__matmul__", "mm", "addmm", "linear"}


class GpuTensor(torch.Tensor):
    """A tensor in main memory that the code under test has put on "cuda"."""


class SimulatedGpu(TorchFunctionMode):
    """It multiplies each matrix product of a `GpuTensor` by `factor`."""

    def __init__(self, factor):
        super().__init__()
        self._factor = factor

    def __torch_function__(self, function, types, arguments=(), options=None):
        options = dict(options or {})
        if function.__name__ == "to" and any(map(is_gpu_name, (*arguments[1:], *options.values()))):
            return arguments[0].as_subclass(GpuTensor)
        if is_gpu_name(options.get("device")):
            return function(*arguments, **options | {"device": "cpu"}).as_subclass(GpuTensor)
        result = function(*arguments, **options)
        is_gpu_product = function.__name__ in PRODUCTS and isinstance(result, GpuTensor)
        return result * self._factor if is_gpu_product else result


def is_gpu_name(value):
    return isinstance(value, str | torch.device) and str(value).startswith("cuda")


@pytest.mark.parametrize("factor", [1, 2])
def test_a_gpu_is_selected_only_if_it_agrees_with_the_cpu(monkeypatch, factor):
    monkeypatch.setattr(torch.cuda, "is_available", lambda: True)
    with SimulatedGpu(factor):
        is_selected = get_cpu_fallback_reason() is None
    assert is_selected == (factor == 1)
