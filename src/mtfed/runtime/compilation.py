"""Compiling numeric kernels with Numba."""

import contextlib
from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba

Function = TypeVar("Function", bound=Callable[..., Any])


def compile_kernel(function: Function) -> Function:
    """Compile `function` at its first call. It releases the GIL, and divides by zero as NumPy does."""
    kernel = numba.njit(nogil=True, error_model="numpy")(function)
    # Numba raises this if no cache directory is writable, as for a service user of a read-only
    # installation. Each process then compiles the kernel itself.
    with contextlib.suppress(RuntimeError):
        kernel.enable_caching()
    return cast(Function, kernel)
