"""Controls of glibc's allocator. With another C library they do nothing."""

import ctypes

_C_LIBRARY = ctypes.CDLL(None)
_IS_GLIBC = hasattr(_C_LIBRARY, "malloc_trim")
_M_TRIM_THRESHOLD, _M_TOP_PAD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -2, -3, -8


def release_free_memory() -> None:
    """glibc keeps freed blocks resident, and they fragment from round to round. See journal/site-state.md."""
    if _IS_GLIBC:
        _C_LIBRARY.malloc_trim(0)


def use_one_heap() -> None:
    """Let `release_free_memory` work fully: it skips the end of another thread's heap. Call it first."""
    if _IS_GLIBC:
        _C_LIBRARY.mallopt(_M_ARENA_MAX, 1)


def reuse_large_buffers() -> None:
    """Serve update-sized buffers from two heaps that all threads share, without a page fault for each.

    Call it before the first thread starts. See journal/replica-cpu.md.
    """
    if _IS_GLIBC:
        _C_LIBRARY.mallopt(_M_ARENA_MAX, 2)
        _C_LIBRARY.mallopt(_M_MMAP_THRESHOLD, 32 * 2**20)
        _C_LIBRARY.mallopt(_M_TOP_PAD, 64 * 2**20)
        _C_LIBRARY.mallopt(_M_TRIM_THRESHOLD, 256 * 2**20)
