"""A directory of signed manifests, with which a site audits its updates without a key or a connection."""

from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from mtfed.protocol.base import Struct, decode, hash_bytes
from mtfed.protocol.errors import ConfigurationError, VerificationError
from mtfed.protocol.manifest import Manifest, VersionRecord
from mtfed.protocol.trust import TrustChain


class ManifestIndex(Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    trust_chain: TrustChain
    records: tuple[VersionRecord, ...]
    """Those of consecutive versions."""


@dataclass(frozen=True)
class ManifestExport:
    directory: Path

    @property
    def index_path(self) -> Path:
        """It is written last."""
        return self.directory / "index.msgpack"

    def get_manifest_path(self, record: VersionRecord) -> Path:
        return self.directory / f"{record.version}.msgpack"

    def read_index(self) -> ManifestIndex:
        """The caller verifies the records' signatures."""
        index = decode(self._read_file(self.index_path), ManifestIndex)
        versions = [record.version for record in index.records]
        if not versions or versions != list(range(versions[0], versions[0] + len(versions))):
            raise VerificationError(f"{self.index_path} does not list consecutive versions")
        return index

    def read_manifest(self, record: VersionRecord) -> Manifest:
        data = self._read_file(path := self.get_manifest_path(record))
        if hash_bytes(data) != record.manifest_hash:
            raise VerificationError(f"{path} is not the signed manifest of version {record.version}")
        return decode(data, Manifest)

    def _read_file(self, path: Path) -> bytes:
        if not path.is_file():
            raise ConfigurationError(f"{path} is missing; `mtfed admin export-manifests` writes it")
        return path.read_bytes()
