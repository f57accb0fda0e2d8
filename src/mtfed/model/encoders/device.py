"""Choosing the device on which an encoder runs."""

import contextlib
import logging
from collections.abc import Iterator

import torch

from mtfed.protocol.errors import ConfigurationError

_logger = logging.getLogger(__name__)


def select_device(name: str) -> torch.device:
    """Return the device `name`, or raise `ConfigurationError`. "auto" is a working GPU, or else the CPU."""
    if name != "auto":
        return _check_device(name)
    if reason := get_cpu_fallback_reason():
        _logger.warning("using the CPU, because %s", reason)
    return _check_device("cuda" if torch.cuda.is_available() and not reason else "cpu")


def get_cpu_fallback_reason() -> str | None:
    """Return why "auto" selects the CPU although the machine has a GPU, if it does."""
    if torch.cuda.is_available():
        try:
            _check_device("cuda")
        except ConfigurationError as error:
            return str(error)
    return None


def _check_device(name: str) -> torch.device:
    """Run kernels, because an allocation succeeds even on a GPU that the PyTorch build does not support."""
    operand = torch.arange(64 * 64, device="cpu").remainder(7).view(64, 64).float() - 3
    try:
        matrix = operand.to(name)
        # The products are small integers, which every floating-point format of a kernel holds exactly.
        is_correct = (matrix[:, :8] @ matrix[:8]).tolist() == (operand[:, :8] @ operand[:8]).tolist()
    except (RuntimeError, AssertionError, ImportError) as error:
        summary = str(error).strip().partition("\n")[0]
        raise ConfigurationError(
            f"device {name!r} is not available to PyTorch {torch.__version__}: {summary}"
        ) from error
    if not is_correct:
        raise ConfigurationError(f"device {name!r} and the CPU give different products of two matrices")
    return matrix.device


def has_bfloat16_instructions(device: torch.device) -> bool:
    """Return whether `device` is a CPU with AVX-512 BF16. Without it, bfloat16 is slower than float32."""
    # PyTorch 2.5 has no public query. The second one is false if ONEDNN_MAX_CPU_ISA excludes bfloat16.
    return (
        device.type == "cpu"
        and torch.cpu._is_avx512_bf16_supported()  # noqa: SLF001
        and torch.ops.mkldnn._is_mkldnn_bf16_supported()  # noqa: SLF001
    )


@contextlib.contextmanager
def cast_operands(device: torch.device) -> Iterator[None]:
    """Run a module of mixed dtypes under autocast: to bfloat16 if `device` has it, and else to float32."""
    is_cuda_native = device.type == "cuda" and torch.cuda.get_device_capability(device) >= (8, 0)
    is_native = is_cuda_native or has_bfloat16_instructions(device)
    with torch.autocast(device.type):
        # The constructor refuses float32. Its exit restores the previous dtype.
        torch.set_autocast_dtype(device.type, torch.bfloat16 if is_native else torch.float32)
        yield
