"""Upgrading the state files of format version 1, which have no checksum."""

from pathlib import Path

from mtfed.site.state import (
    AcceptedEpoch,
    Identity,
    SecretSeed,
    SiteState,
    StateFile,
    encode_file,
    read_file,
    read_recomputable_file,
)
from mtfed.storage.files import lock_directory, write_atomically


def add_checksums(state: SiteState) -> None:
    """Rewrite the files that nothing else rewrites. Call it after a successful request."""
    file_types: dict[Path, type[StateFile]] = {
        state.identity_path: Identity,
        state.epoch_path: AcceptedEpoch,
        state.secret_seed_path: SecretSeed,
    }
    for path, file_type in file_types.items():
        if (value := read_recomputable_file(path, file_type)) and value.format_version == 1:
            with lock_directory(path.parent):  # `site enroll` may be replacing the file.
                write_atomically(path, encode_file(read_file(path, file_type) or value))
