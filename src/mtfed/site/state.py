"""The files of a site's state directory. Each has one writer, and is replaced atomically."""

from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Literal, Self

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import Meta

from mtfed.protocol.base import Digest, Name, PositiveCount, Struct, T, decode, encode, hash_bytes
from mtfed.protocol.configuration import read_toml
from mtfed.protocol.definition import Definition
from mtfed.protocol.errors import ConfigurationError, FormatError, VerificationError
from mtfed.protocol.site_api import Invitation
from mtfed.protocol.trust import TrustRecord
from mtfed.site.configuration import SiteConfiguration
from mtfed.storage.files import write_atomically


class EpochNotAcceptedError(ConfigurationError):
    """The coordinator was restored from a backup, and the site's operator has not accepted that yet."""


class Credential(Struct, frozen=True, kw_only=True):
    private_key: Annotated[bytes, Meta(min_length=32, max_length=32)]
    token_hash: Digest
    """Of the invitation that registers this key, so that a repeated enrollment reuses the key."""

    @property
    def public_key(self) -> bytes:
        return Ed25519PrivateKey.from_private_bytes(self.private_key).public_key().public_bytes_raw()

    def sign_statement(self, statement: bytes) -> bytes:
        return Ed25519PrivateKey.from_private_bytes(self.private_key).sign(statement)


class Identity(Struct, frozen=True, kw_only=True):
    """Written by enrollment only."""

    format_version: Literal[1] = 1
    federation_id: str
    definition_hash: Digest
    site_id: Name
    urls: tuple[str, ...]
    ca_certificate: str
    credentials: Annotated[tuple[Credential, ...], Meta(min_length=1)]
    """Newest first. There are several while it is unknown which one the coordinator has registered."""

    @classmethod
    def from_invitation(cls, invitation: Invitation, credentials: tuple[Credential, ...]) -> Self:
        return cls(
            federation_id=invitation.federation_id,
            definition_hash=invitation.definition_hash,
            site_id=invitation.site_id,
            urls=invitation.urls,
            ca_certificate=invitation.ca_certificate,
            credentials=credentials,
        )


class AcceptedEpoch(Struct, frozen=True, kw_only=True):
    """Written by the first enrollment and by `mtfed site accept-epoch`."""

    format_version: Literal[1] = 1
    epoch: PositiveCount


class SecretSeed(Struct, frozen=True, kw_only=True):
    """The key of the site's private random numbers. It outlives key rotation and re-enrollment."""

    format_version: Literal[1] = 1
    seed: Annotated[bytes, Meta(min_length=32, max_length=32)]


class SiteTrust(Struct, frozen=True, kw_only=True):
    """What the site has verified about the federation's credentials since its invitation."""

    format_version: Literal[1] = 1
    record: TrustRecord | None = None
    """The newest rotation. Its authority replaces that of the identity."""
    enrollment_proof: bytes | None = None


class AnnouncedUrls(Struct, frozen=True, kw_only=True):
    """The replica URLs that the coordinator last announced."""

    format_version: Literal[1] = 1
    urls: tuple[str, ...]


def read_file(path: Path, value_type: type[T]) -> T | None:
    """Return the decoded file, or None if it does not exist."""
    try:
        return decode(path.read_bytes(), value_type)
    except FileNotFoundError:
        return None
    except FormatError as error:
        raise FormatError(f"{path} is corrupt: {error}") from error


def read_recomputable_file(path: Path, value_type: type[T]) -> T | None:
    """Like `read_file`, but treat a corrupt file as missing."""
    try:
        return read_file(path, value_type)
    except FormatError:
        return None


@dataclass(frozen=True)
class SiteState:
    directory: Path

    @property
    def configuration_path(self) -> Path:
        return self.directory / "site.toml"

    @property
    def identity_path(self) -> Path:
        return self.directory / "identity" / "identity.msgpack"

    @property
    def definition_path(self) -> Path:
        return self.directory / "identity" / "definition.msgpack"

    @property
    def epoch_path(self) -> Path:
        return self.directory / "identity" / "epoch.msgpack"

    @property
    def secret_seed_path(self) -> Path:
        return self.directory / "identity" / "seed.msgpack"

    @property
    def ledger_path(self) -> Path:
        return self.directory / "privacy" / "ledger.msgpack"

    @property
    def trust_path(self) -> Path:
        return self.directory / "identity" / "trust.msgpack"

    @property
    def urls_path(self) -> Path:
        return self.directory / "urls.msgpack"

    @property
    def installed_version_path(self) -> Path:
        return self.directory / "version.msgpack"

    @property
    def pending_update_path(self) -> Path:
        return self.directory / "update.msgpack"

    @property
    def baselines_path(self) -> Path:
        return self.directory / "baselines.msgpack"

    @property
    def activity_path(self) -> Path:
        return self.directory / "activity.msgpack"

    @property
    def model_directory(self) -> Path:
        return self.directory / "models"

    @property
    def download_directory(self) -> Path:
        return self.directory / "downloads"

    @property
    def cache_directory(self) -> Path:
        return self.directory / "cache"

    def write_file(self, path: Path, value: Struct) -> None:
        """Write a file of the running site, whose `VersionStore` removes the leftovers of a crash."""
        write_atomically(path, encode(value), temporary_directory=self.model_directory / "temporary")

    def read_configuration(self) -> SiteConfiguration:
        return read_toml(self.configuration_path, SiteConfiguration)

    def read_identity(self) -> Identity:
        return self._read_enrollment_file(self.identity_path, Identity)

    def read_trust(self) -> SiteTrust:
        return read_file(self.trust_path, SiteTrust) or SiteTrust()

    def write_trust(self, trust: SiteTrust) -> None:
        if trust != read_recomputable_file(self.trust_path, SiteTrust):
            write_atomically(self.trust_path, encode(trust))

    def read_epoch(self) -> int:
        return self._read_enrollment_file(self.epoch_path, AcceptedEpoch).epoch

    def load_secret_seed(self) -> bytes:
        """Return the site's secret seed. The first call derives it from the private key, and stores it."""
        stored = read_file(self.secret_seed_path, SecretSeed)
        if stored is None:
            private_key = self.read_identity().credentials[-1].private_key
            stored = SecretSeed(seed=bytes.fromhex(hash_bytes(b"mtfed secret seed\0" + private_key)))
            write_atomically(self.secret_seed_path, encode(stored))
        return stored.seed

    def read_definition(self) -> Definition:
        definition = self._read_enrollment_file(self.definition_path, Definition)
        verify_definition(self.read_identity(), definition)
        return definition

    def _read_enrollment_file(self, path: Path, value_type: type[T]) -> T:
        value = read_file(path, value_type)
        if value is None:
            raise ConfigurationError(
                f"{self.directory} does not hold an enrolled site ({path.name} is missing); "
                "run `mtfed site enroll`, or pass the right --state-directory"
            )
        return value


def verify_definition(identity: Identity, definition: Definition) -> None:
    """Check that the schema, layout and signing key are those that the invitation names."""
    definition_hash = hash_bytes(encode(definition))
    if definition_hash != identity.definition_hash:
        raise VerificationError(
            f"the federation's definition (features, tensor layout, signing key) has hash {definition_hash}, "
            f"but the invitation names {identity.definition_hash}; enroll again with a current invitation"
        )


def check_epoch(accepted_epoch: int, epoch: int) -> None:
    if epoch > accepted_epoch:
        raise EpochNotAcceptedError(
            f"the coordinator is in epoch {epoch}, but this site has accepted epoch "
            f"{accepted_epoch}: it was restored from a backup, and may have lost versions. Confirm that "
            f"with the administrator, then run `mtfed site accept-epoch {epoch}`"
        )
    if epoch < accepted_epoch:
        raise VerificationError(
            f"a replica is in epoch {epoch}, but this site has accepted epoch {accepted_epoch}"
        )
