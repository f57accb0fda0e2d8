"""Keeping a running site from storing what it loaded before `mtfed data remove`.

An erasure replaces a token, and cleans the site's files, under one lock. The site writes patient data only
under that lock, and only if the token is still the one that it read before it loaded the data.
"""

import contextlib
import os
import secrets
from collections.abc import Iterator
from pathlib import Path

from mtfed.protocol.errors import ConfigurationError
from mtfed.site.state import SiteState, StateFile, encode_file
from mtfed.storage.files import lock_directory, translate_write_errors, write_atomically

_TOKEN_NAME = "token"
_LOCK_TIMEOUT_SECONDS = 60.0


def read_erasure_token(state: SiteState) -> bytes:
    """Return a value that every erasure changes."""
    try:
        return (state.erasure_directory / _TOKEN_NAME).read_bytes()
    except FileNotFoundError:
        return b""


def write_unless_erased(state: SiteState, path: Path, value: StateFile, erasure_token: bytes) -> None:
    """Write `value`, unless an erasure has started since `erasure_token` was read."""
    with contextlib.suppress(ConfigurationError), _lock_erasures(state, timeout_seconds=0):
        if read_erasure_token(state) == erasure_token:
            write_atomically(path, encode_file(value), temporary_directory=state.erasure_directory)


@contextlib.contextmanager
def start_erasure(state: SiteState) -> Iterator[None]:
    """Within the block, the caller cleans the files with `write_cleaned_file`."""
    with _lock_erasures(state, timeout_seconds=_LOCK_TIMEOUT_SECONDS):
        _copy_owner(state, state.erasure_directory)
        write_cleaned_file(state, state.erasure_directory / _TOKEN_NAME, secrets.token_bytes(16), mode=0o644)
        yield


def write_cleaned_file(state: SiteState, path: Path, data: bytes, *, mode: int = 0o600) -> None:
    write_atomically(path, data, mode=mode, temporary_directory=state.erasure_directory)
    _copy_owner(state, path)


@contextlib.contextmanager
def _lock_erasures(state: SiteState, *, timeout_seconds: float) -> Iterator[None]:
    with lock_directory(state.erasure_directory, timeout_seconds=timeout_seconds):
        with translate_write_errors(state.erasure_directory):
            for path in state.erasure_directory.glob(".*.tmp"):  # A killed writer has left it.
                path.unlink()
        yield


def _copy_owner(state: SiteState, path: Path) -> None:
    """The site's user may be unable to write the data directory, so that root erases."""
    if os.geteuid() == 0:
        status = state.directory.stat()
        with translate_write_errors(path):
            os.chown(path, status.st_uid, status.st_gid)
