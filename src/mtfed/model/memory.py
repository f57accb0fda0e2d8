"""Returning the memory of a round's activations to the operating system."""

import ctypes

_C_LIBRARY = ctypes.CDLL(None)


def release_free_memory() -> None:
    """glibc keeps freed blocks resident, and they fragment from round to round. See journal/site-state.md."""
    if hasattr(_C_LIBRARY, "malloc_trim"):
        _C_LIBRARY.malloc_trim(0)
