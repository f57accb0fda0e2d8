"""The files under `retained/`, from which a site exports versions without the coordinator.

Only the running site writes them. A reader takes no lock, and verifies everything that it reads.
"""

import contextlib
import time
from pathlib import Path
from typing import Literal, get_args

from mtfed.codec import Model, parse_model
from mtfed.protocol.base import Count, Digest, Name, PositiveCount, decode, encode, hash_bytes, hash_file
from mtfed.protocol.errors import ConfigurationError, UnavailableError, VerificationError
from mtfed.protocol.manifest import Manifest, VersionRecord
from mtfed.protocol.signing import verify_stored_version
from mtfed.site.state import SiteState, StateFile, read_recomputable_file
from mtfed.site.versions.store import RETAINED_RECORD_NAME, read_installed_version
from mtfed.storage.files import synchronize_path, write_atomically

Kind = Literal["installed", "tagged"]

_RETENTION_TIMEOUT_SECONDS = 3.0
"""How long a reader waits for the running site to retain a version that it has just installed."""


class AnnouncedTags(StateFile, frozen=True, kw_only=True):
    """The tags that the coordinator last announced."""

    epoch: PositiveCount
    versions: dict[Name, Count]


class RetainedVersion:
    """The directory `retained/<kind>/<epoch>-<version>`. Its record is written last."""

    def __init__(self, state: SiteState, kind: Kind, epoch: int, version: int) -> None:
        self._state, self.version = state, version
        self.directory = state.retained_directory / kind / f"{epoch}-{version}"
        self.record_path = self.directory / RETAINED_RECORD_NAME
        self.manifest_path = self.directory / "manifest.msgpack"
        self.snapshot_path = self.directory / "snapshot"

    def read_record(self) -> VersionRecord | None:
        return read_recomputable_file(self.record_path, VersionRecord)

    def write_record(self, record: VersionRecord) -> None:
        """Complete the directory durably, so that no power loss takes the exports back to an older one."""
        synchronize_path(self.manifest_path)
        write_atomically(self.record_path, encode(record))

    def has_files(self) -> bool:
        return all(path.exists() for path in (self.record_path, self.manifest_path, self.snapshot_path))

    def matches_record(self, record: VersionRecord) -> bool:
        """Return whether the directory has intact copies of everything that `record` names."""
        try:
            with self.manifest_path.open("rb") as manifest, self.snapshot_path.open("rb") as snapshot:
                hashes = (hash_file(manifest), hash_file(snapshot))
        except FileNotFoundError:
            return False
        return self.read_record() == record and hashes == (record.site_manifest_hash, record.model_hash)

    def read_contents(self) -> tuple[VersionRecord, Manifest, Model]:
        """Return the verified version. Raise `FileNotFoundError` if the directory is incomplete."""
        record, definition = self.read_record(), self._state.read_definition()
        if record is None:
            raise FileNotFoundError(self.record_path)
        verify_stored_version(definition, record, self._state.read_trust().record)
        manifest = decode(_read_verified_file(self.manifest_path, record.site_manifest_hash), Manifest)
        snapshot = _read_verified_file(self.snapshot_path, record.model_hash)
        with contextlib.suppress(OSError):  # A read-only file system may refuse, and has nothing to flush.
            synchronize_path(self.directory)  # The record is visible before the site has flushed its name.
        return record, manifest, parse_model(definition.layout, snapshot)


def list_retained_versions(state: SiteState, kind: Kind, epoch: int) -> list[RetainedVersion]:
    """Return the versions of `epoch`, complete or not, newest first."""
    names = (path.name.partition("-")[2] for path in (state.retained_directory / kind).glob(f"{epoch}-*"))
    versions = sorted(map(int, filter(str.isdecimal, names)), reverse=True)
    return [RetainedVersion(state, kind, epoch, version) for version in versions]


def read_retained_version(
    state: SiteState, *, tag: str | None = None, tagged_version: int | None = None
) -> tuple[VersionRecord, Manifest, Model]:
    """Return the version that has `tag`, or else the newest installed version whose manifest is here.

    `tagged_version` is read instead of the version that the coordinator last announced for `tag`.
    """
    epoch, deadline = state.read_epoch(), time.monotonic() + _RETENTION_TIMEOUT_SECONDS
    while True:
        has_timed_out = time.monotonic() > deadline
        version = _select_version(state, epoch, tag) if tagged_version is None else tagged_version
        # A tag can be deleted, so the site's own version comes only from `installed/`, which only advances.
        kinds = get_args(Kind) if tag or tagged_version is not None else ("installed",)
        candidates = [RetainedVersion(state, kind, epoch, version) for kind in kinds]
        if has_timed_out and len(kinds) == 1:
            candidates += list_retained_versions(state, "installed", epoch)
        for candidate in candidates:
            with contextlib.suppress(FileNotFoundError):  # It is incomplete, or has just been replaced.
                return candidate.read_contents()
        if has_timed_out:
            raise UnavailableError(
                f"the site has not yet downloaded all files of version {version}"
                + (f", which tag {tag!r} names" if tag else "")
                + "; it does so in the background, so leave `mtfed site run` running and repeat this command"
            )
        time.sleep(0.02)


def _select_version(state: SiteState, epoch: int, tag: str | None) -> int:
    if tag is None:
        if installed := read_installed_version(state, epoch):
            return installed.record.version
        raise ConfigurationError(f"the site in {state.directory} has no version yet; start `mtfed site run`")
    announced = read_recomputable_file(state.tags_path, AnnouncedTags)
    versions = announced.versions if announced and announced.epoch == epoch else {}
    if tag not in versions:
        raise ConfigurationError(
            f"the site knows no tag {tag!r}; its tags are: {', '.join(sorted(versions)) or 'none'}. "
            "A running site learns of a new tag at its next poll"
        )
    return versions[tag]


def _read_verified_file(path: Path, expected_hash: Digest) -> bytes:
    data = path.read_bytes()
    if (actual_hash := hash_bytes(data)) != expected_hash:
        raise VerificationError(
            f"{path} has hash {actual_hash}, but the signed version has {expected_hash}; "
            "restart `mtfed site run`, which downloads it again"
        )
    return data
