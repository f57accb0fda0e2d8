"""Ed25519 signatures of requests, updates and versions. No statement contains a time."""

import contextlib
from collections.abc import Sequence

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from mtfed.protocol.base import Buffer, Digest, encode, hash_bytes
from mtfed.protocol.definition import Definition
from mtfed.protocol.errors import VerificationError
from mtfed.protocol.manifest import VersionRecord
from mtfed.protocol.trust import RetiredKey, TrustRecord

SIGNED_VERSION_FIELDS = (
    "epoch",
    "version",
    "round_number",
    "manifest_hash",
    "model_hash",
    "snapshot_size",
    "step_hash",
    "step_size",
    "stale_tasks",
    "model_round_number",
    "header_hash",
    "mismatched_tasks",
)
"""An addition to this list raises `PROTOCOL_VERSION`."""


def create_request_statement(federation_id: str, *, path: str, caller_header: str, body: Buffer) -> bytes:
    return encode(("mtfed request 1", federation_id, path, caller_header, hash_bytes(body)))


def create_update_statement(federation_id: str, *, site_id: str, round_number: int, digest: Digest) -> bytes:
    return encode(("mtfed update 1", federation_id, site_id, round_number, digest))


def create_offer_statement(federation_id: str, *, site_id: str, public_key: bytes) -> bytes:
    return encode(("mtfed key offer 1", federation_id, site_id, public_key))


def create_enrollment_statement(
    federation_id: str, *, site_id: str, public_key: bytes, token_hash: Digest | None
) -> bytes:
    return encode(("mtfed enrollment 1", federation_id, site_id, public_key, token_hash))


def _create_version_statement(federation_id: str, record: VersionRecord) -> bytes:
    values = {name: getattr(record, name) for name in SIGNED_VERSION_FIELDS}
    fields = {name: value for name, value in values.items() if value is not msgspec.UNSET}
    return msgspec.msgpack.encode(("mtfed version 1", federation_id, fields | {"signature": b""}))


def verify_signature(public_key: bytes, *, signature: bytes, statement: bytes, subject: str) -> None:
    """Raise a `VerificationError` that names `subject` unless `signature` signs `statement`."""
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, statement)
    except InvalidSignature as error:
        raise VerificationError(f"the signature of {subject} is invalid") from error


def sign_version(federation_id: str, record: VersionRecord, private_key: Ed25519PrivateKey) -> VersionRecord:
    signature = private_key.sign(_create_version_statement(federation_id, record))
    return msgspec.structs.replace(record, signature=signature)


def verify_version(definition: Definition, record: VersionRecord, trust: TrustRecord | None) -> None:
    """Accept the key of the record's time or a later one. `trust` is the newest known rotation, if any."""
    retired_keys = [
        key
        for key in (trust.retired_keys if trust else ())
        if record.epoch <= key.last_epoch and record.version <= key.last_version
    ]
    _verify_with_keys(definition, record, [*retired_keys, trust or definition])


def verify_stored_version(definition: Definition, record: VersionRecord, trust: TrustRecord | None) -> None:
    """Accept any key of the federation, for a `record` from the reader's own disk or backup.

    A key that is retired after a restore has also signed the versions that the restore dropped.
    """
    _verify_with_keys(definition, record, [*(trust.retired_keys if trust else ()), trust or definition])


def _verify_with_keys(
    definition: Definition, record: VersionRecord, keys: Sequence[RetiredKey | TrustRecord | Definition]
) -> None:
    statement = _create_version_statement(definition.federation_id, record)
    for key in keys:
        with contextlib.suppress(InvalidSignature):
            return Ed25519PublicKey.from_public_bytes(key.public_key).verify(record.signature, statement)
    raise VerificationError(f"the signature of version {record.version} is invalid")
