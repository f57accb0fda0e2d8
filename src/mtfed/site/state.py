"""The files of a site's state directory. Each has one writer, and is replaced atomically."""

import contextlib
import functools
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, Literal, Self

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import Meta
from msgspec.structs import replace

from mtfed.protocol.base import Digest, Name, PositiveCount, Struct, T, decode, encode, hash_bytes
from mtfed.protocol.configuration import read_toml
from mtfed.protocol.definition import Definition
from mtfed.protocol.errors import ConfigurationError, FormatError, StorageError, VerificationError
from mtfed.protocol.site_api import Invitation
from mtfed.protocol.trust import TrustRecord
from mtfed.site.configuration import Policy, SiteConfiguration
from mtfed.storage.files import create_directory, write_atomically

StateVersion = Literal[1, 2, 3]


class EpochNotAcceptedError(ConfigurationError):
    """The coordinator was restored from a backup, and the site's operator has not accepted that yet."""


class StateFile(Struct, frozen=True, kw_only=True):
    """The contents of a file that `encode_file` writes and `read_file` verifies."""

    format_version: StateVersion = 2
    """Version 2 adds the key `checksum`, the hash of the map without it. 3 adds fields to some files."""


class Credential(Struct, frozen=True, kw_only=True):
    private_key: Annotated[bytes, Meta(min_length=32, max_length=32)]
    token_hash: Digest
    """Of the invitation that registers this key, so that a repeated enrollment reuses the key."""

    @property
    def public_key(self) -> bytes:
        return _load_signing_key(self.private_key).public_key().public_bytes_raw()

    def sign_statement(self, statement: bytes) -> bytes:
        return _load_signing_key(self.private_key).sign(statement)


_load_signing_key = functools.cache(Ed25519PrivateKey.from_private_bytes)
"""Loading a key takes as long as a signature."""


class Identity(StateFile, frozen=True, kw_only=True):
    """Written by enrollment only."""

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


class AcceptedEpoch(StateFile, frozen=True, kw_only=True):
    """Written by the first enrollment and by `mtfed site accept-epoch`."""

    epoch: PositiveCount


class SecretSeed(StateFile, frozen=True, kw_only=True):
    """The key of the site's private random numbers. It outlives key rotation and re-enrollment."""

    seed: Annotated[bytes, Meta(min_length=32, max_length=32)]


class SiteTrust(StateFile, frozen=True, kw_only=True):
    """What the site has verified about the federation's credentials since its invitation."""

    record: TrustRecord | None = None
    """The newest rotation. Its authority replaces that of the identity."""
    enrollment_proof: bytes | None = None


class AnnouncedUrls(StateFile, frozen=True, kw_only=True):
    """The replica URLs that the coordinator last announced."""

    urls: tuple[str, ...]


class PolicyCopy(StateFile, frozen=True, kw_only=True):
    """The policy that was last in force. An enrollment starts from it if site.toml is lost."""

    format_version: StateVersion = 3
    policy: Policy


def encode_file(value: StateFile) -> bytes:
    """Raise `FormatError` if `value` violates its type, because a reader would take the file for corrupt."""
    data = encode(replace(value, format_version=max(value.format_version, 2)))
    decode(data, type(value))
    fields = decode(data, dict)
    return encode(fields | {"checksum": hash_bytes(encode(fields))})


def read_file(path: Path, value_type: type[T]) -> T | None:
    """Return the decoded file, or None if it does not exist. Raise `FormatError` if it is corrupt."""
    try:
        fields = decode(path.read_bytes(), dict)
        if issubclass(value_type, StateFile) and fields.get("format_version") != 1:
            checksum = fields.pop("checksum", None)
            if checksum != hash_bytes(encode(fields)):
                raise FormatError("its checksum does not match")
        return decode(encode(fields), value_type)
    except FileNotFoundError:
        return None
    except (FormatError, TypeError) as error:  # A damaged key need not be text, and then cannot be sorted.
        raise FormatError(f"{path} is corrupt: {error}") from error


def read_recomputable_file(path: Path, value_type: type[T]) -> T | None:
    """Like `read_file`, but treat a corrupt file as missing."""
    try:
        return read_file(path, value_type)
    except FormatError:
        return None


class SiteState:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.configuration_path = directory / "site.toml"
        self.policy_copy_path = directory / "policy.msgpack"
        self.identity_path = directory / "identity" / "identity.msgpack"
        self.definition_path = directory / "identity" / "definition.msgpack"
        self.epoch_path = directory / "identity" / "epoch.msgpack"
        self.secret_seed_path = directory / "identity" / "seed.msgpack"
        self.masking_marker_path = directory / "identity" / "masked"
        self.ledger_path = directory / "privacy" / "ledger.msgpack"
        self.trust_path = directory / "identity" / "trust.msgpack"
        self.urls_path = directory / "urls.msgpack"
        self.installed_version_path = directory / "version.msgpack"
        self.pending_update_path = directory / "update.msgpack"
        self.baselines_path = directory / "baselines.msgpack"
        self.erasure_directory = directory / "erasures"
        self.activity_path = directory / "activity.msgpack"
        self.model_directory = directory / "models"
        self.download_directory = directory / "downloads"
        self.initial_weights_directory = directory / "initial"
        self.task_definitions_directory = directory / "definitions"
        self.rules_path = directory / "rules.toml"
        self.schema_history_path = directory / "schemas.msgpack"
        self.cache_directory = directory / "cache"
        self.retained_directory = directory / "retained"
        self.tags_path = directory / "retained" / "tags.msgpack"

    def write_file(self, path: Path, value: StateFile) -> None:
        """Write a file of the running site, whose `VersionStore` removes the leftovers of a crash."""
        temporary_directory = self.model_directory / "temporary"
        create_directory(temporary_directory)  # The operator may have deleted `models/`.
        write_atomically(path, encode_file(value), temporary_directory=temporary_directory)

    def read_configuration(self) -> SiteConfiguration:
        """Read site.toml, and copy its policy, so that every policy that was ever read outlives the file."""
        configuration = read_toml(self.configuration_path, SiteConfiguration)
        with contextlib.suppress(StorageError, OSError):  # The next call tries again.
            self.write_policy_copy(configuration.policy)
        return configuration

    def read_policy_copy(self) -> Policy:
        copy = read_recomputable_file(self.policy_copy_path, PolicyCopy)
        return copy.policy if copy else Policy()

    def write_policy_copy(self, policy: Policy) -> None:
        with contextlib.suppress(PermissionError):  # A command of another user wrote the copy.
            if PolicyCopy(policy=policy) == read_recomputable_file(self.policy_copy_path, PolicyCopy):
                return
        write_atomically(self.policy_copy_path, encode_file(PolicyCopy(policy=policy)))

    def read_identity(self) -> Identity:
        return self._read_enrollment_file(self.identity_path, Identity)

    def read_trust(self) -> SiteTrust:
        with _advise_enrollment():
            return read_file(self.trust_path, SiteTrust) or SiteTrust()

    def write_trust(self, trust: SiteTrust) -> None:
        if trust != read_recomputable_file(self.trust_path, SiteTrust):
            write_atomically(self.trust_path, encode_file(trust))

    def read_epoch(self) -> int:
        return self._read_enrollment_file(self.epoch_path, AcceptedEpoch).epoch

    def load_secret_seed(self) -> bytes:
        """Return the site's secret seed. The first call derives it from the private key, and stores it."""
        stored = read_recomputable_file(self.secret_seed_path, SecretSeed)
        if stored is None:
            private_key = self.read_identity().credentials[-1].private_key
            stored = SecretSeed(seed=bytes.fromhex(hash_bytes(b"mtfed secret seed\0" + private_key)))
            write_atomically(self.secret_seed_path, encode_file(stored))
        return stored.seed

    def read_definition(self) -> Definition:
        definition = self._read_enrollment_file(self.definition_path, Definition)
        verify_definition(self.read_identity(), definition)
        return definition

    def _read_enrollment_file(self, path: Path, value_type: type[T]) -> T:
        with _advise_enrollment():
            value = read_file(path, value_type)
        if value is None:
            raise ConfigurationError(
                f"{self.directory} does not hold an enrolled site ({path.name} is missing); "
                "run `mtfed site enroll`, or pass the right --state-directory"
            )
        return value


@contextlib.contextmanager
def _advise_enrollment() -> Iterator[None]:
    try:
        yield
    except FormatError as error:
        raise FormatError(f"{error}; run `mtfed site enroll` with a new invitation") from error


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
