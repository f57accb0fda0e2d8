"""Compiling numeric kernels with Numba, and caching their machine code. See journal/kernel-cache.md."""

import ast
import contextlib
import functools
import pickle
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar, cast

import blake3
import numba
from numba.core import caching, serialize

Function = TypeVar("Function", bound=Callable[..., Any])


def compile_kernel(function: Function) -> Function:
    """Compile `function` at its first call. It releases the GIL, and divides by zero as NumPy does."""
    return _compile_function(function, set())


def compile_inexact_kernel(function: Function) -> Function:
    """Like `compile_kernel`, with sums in any order. Its results can differ between CPUs."""
    return _compile_function(function, {"reassoc", "contract"})


def _compile_function(function: Function, fastmath_flags: set[str]) -> Function:
    kernel: Any = numba.njit(nogil=True, error_model="numpy", fastmath=fastmath_flags or False)(function)
    # Numba raises this if no cache directory is writable, as for a service user of a read-only
    # installation. Each process then compiles the kernel itself.
    with contextlib.suppress(RuntimeError):
        kernel._cache = _KernelCache(function)  # noqa: SLF001
    return cast(Function, kernel)


class _KernelCache(caching.FunctionCache):
    """Numba's cache, in which any failure only costs a compilation."""

    def __init__(self, function: Callable[..., Any]) -> None:
        super().__init__(function)  # type: ignore[no-untyped-call]
        self._cache_file: Any = _VerifiedCacheFile(self._cache_file, _hash_sources(function.__module__))

    def save_overload(self, sig: object, data: object) -> None:
        with contextlib.suppress(Exception):
            super().save_overload(sig, data)  # type: ignore[no-untyped-call]


class _VerifiedCacheFile:
    """Stores each entry with a checksum of its machine code, its key and the sources that it came from.

    Numba checks only the kernel's own file, although it inlines the functions and constants of others.
    """

    def __init__(self, file: caching.IndexDataCacheFile, source_hash: bytes) -> None:
        file._source_stamp = source_hash  # noqa: SLF001
        self._file = file
        self._source_hash = source_hash
        self.flush: Callable[[], None] = file.flush

    def load(self, key: object) -> object:
        try:
            checksum, payload = self._file.load(key) or (None, b"")
        except Exception:  # Unpickling a corrupt file can raise anything.
            with contextlib.suppress(OSError):
                self.flush()
            return None
        return pickle.loads(payload) if checksum == self._compute_checksum(key, payload) else None

    def save(self, key: object, data: object) -> None:
        payload = serialize.dumps(data)
        self._file.save(key, (self._compute_checksum(key, payload), payload))

    def _compute_checksum(self, key: object, payload: bytes) -> bytes:
        return blake3.blake3(repr(key).encode() + payload, key=self._source_hash).digest()


def _hash_sources(module_name: str) -> bytes:
    """Hash the module, and every module of its package that it imports directly or indirectly."""
    names, hasher = [module_name], blake3.blake3()
    for name in names:
        source, imported_names = _read_module(name)
        hasher.update(source)
        names += [imported for imported in imported_names if imported not in names]
    return hasher.digest()


@functools.cache
def _read_module(name: str) -> tuple[bytes, list[str]]:
    """Return the source of a loaded module, and the modules of its package that it imports at its start."""
    source = Path(cast(str, sys.modules[name].__file__)).read_bytes()
    names = set()
    for node in ast.parse(source).body:
        if isinstance(node, ast.Import):
            names |= {alias.name for alias in node.names}
        elif isinstance(node, ast.ImportFrom):
            names |= {str(node.module), *(f"{node.module}.{alias.name}" for alias in node.names)}
    package = name.partition(".")[0]
    return source, sorted(item for item in names if item.partition(".")[0] == package and item in sys.modules)
