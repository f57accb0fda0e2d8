"""The files under `retained/`, from which a site exports versions without the coordinator.

Only the running site writes them. A reader takes no lock, and verifies everything that it reads.
"""

import time
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from mtfed.codec import Model, parse_model
from mtfed.protocol.base import Count, Digest, Name, PositiveCount, Struct, decode, hash_bytes, hash_file
from mtfed.protocol.definition import Definition
from mtfed.protocol.errors import ConfigurationError, UnavailableError, VerificationError
from mtfed.protocol.manifest import Manifest, VersionRecord
from mtfed.protocol.signing import verify_stored_version
from mtfed.protocol.trust import TrustRecord
from mtfed.site.state import SiteState, read_recomputable_file
from mtfed.site.versions.store import read_installed_version

_RETENTION_TIMEOUT_SECONDS = 3.0
"""How long a reader waits for the running site to retain a version that it has just installed."""


class AnnouncedTags(Struct, frozen=True, kw_only=True):
    """The tags that the coordinator last announced."""

    format_version: Literal[1] = 1
    epoch: PositiveCount
    versions: dict[Name, Count]


@dataclass(frozen=True)
class RetainedVersion:
    """A directory named `<epoch>-<version>`. Its record is written last."""

    directory: Path

    @property
    def record_path(self) -> Path:
        return self.directory / "record.msgpack"

    @property
    def manifest_path(self) -> Path:
        return self.directory / "manifest.msgpack"

    @property
    def snapshot_path(self) -> Path:
        return self.directory / "snapshot"

    def read_record(self) -> VersionRecord | None:
        return read_recomputable_file(self.record_path, VersionRecord)

    def matches_record(self, record: VersionRecord) -> bool:
        """Return whether the directory has intact copies of everything that `record` names."""
        try:
            with self.manifest_path.open("rb") as manifest, self.snapshot_path.open("rb") as snapshot:
                hashes = (hash_file(manifest), hash_file(snapshot))
        except FileNotFoundError:
            return False
        return self.read_record() == record and hashes == (record.manifest_hash, record.model_hash)

    def read_contents(self, definition: Definition, trust: TrustRecord | None) -> tuple[Manifest, Model]:
        """Return the verified version. Raise `FileNotFoundError` if the directory is incomplete."""
        record = self.read_record()
        if record is None:
            raise FileNotFoundError(self.record_path)
        verify_stored_version(definition, record, trust)
        manifest = decode(_read_verified_file(self.manifest_path, record.manifest_hash), Manifest)
        return manifest, parse_model(
            definition.layout, _read_verified_file(self.snapshot_path, record.model_hash)
        )


@dataclass(frozen=True)
class RetainedVersions:
    """A directory of `RetainedVersion`s."""

    directory: Path

    def get_version(self, epoch: int, version: int) -> RetainedVersion:
        return RetainedVersion(self.directory / f"{epoch}-{version}")

    def list_records(self, epoch: int) -> list[VersionRecord]:
        """Return the records of the complete versions of the accepted `epoch`, newest first."""
        records = (RetainedVersion(path).read_record() for path in self.directory.glob(f"{epoch}-*"))
        return sorted(filter(None, records), key=lambda record: -record.version)


class RetainedFiles:
    def __init__(self, state: SiteState) -> None:
        directory = state.directory / "retained"
        self.installed = RetainedVersions(directory / "installed")
        self.tagged = RetainedVersions(directory / "tagged")
        self.tags_path = directory / "tags.msgpack"


def read_retained_version(state: SiteState, *, tag: str | None = None) -> tuple[Manifest, Model]:
    """Return the version that has `tag`, or else the newest installed version whose manifest is here."""
    definition, epoch, files = state.read_definition(), state.read_epoch(), RetainedFiles(state)
    deadline = time.monotonic() + _RETENTION_TIMEOUT_SECONDS
    while True:
        has_timed_out = time.monotonic() > deadline
        version = _get_installed_version(state, epoch) if tag is None else _resolve_tag(files, epoch, tag)
        candidates = [files.installed.get_version(epoch, version), files.tagged.get_version(epoch, version)]
        if has_timed_out and tag is None:
            records = files.installed.list_records(epoch)
            candidates += [files.installed.get_version(epoch, record.version) for record in records]
        for candidate in candidates:
            try:
                return candidate.read_contents(definition, state.read_trust().record)
            except FileNotFoundError:
                continue  # The running site has not completed it, or has just replaced it.
        if has_timed_out:
            raise UnavailableError(
                f"the site has not yet downloaded all files of version {version}; it does so in the "
                "background, so leave `mtfed site run` running and repeat this command"
            )
        time.sleep(0.02)


def _get_installed_version(state: SiteState, epoch: int) -> int:
    installed = read_installed_version(state, epoch)
    if installed is None:
        raise ConfigurationError(f"the site in {state.directory} has no version yet; start `mtfed site run`")
    return installed.record.version


def _resolve_tag(files: RetainedFiles, epoch: int, tag: str) -> int:
    announced = read_recomputable_file(files.tags_path, AnnouncedTags)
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
