"""Replacing the certificate authority (CA), the signing key or the token of a running federation.

Each rotation first stores its new secret beside the current one, and replaces the current one only after
the cluster has published the change. A rotation that was interrupted is therefore finished by repeating it.
A copy of the directory may have that secret by then, so the repetition goes on to replace it as well.
"""

import asyncio
import contextlib
import secrets
import time
from collections.abc import AsyncIterator, Callable, Iterator
from pathlib import Path

from msgspec.structs import replace

from mtfed.admin.accounts import revoke_foreign_users
from mtfed.admin.certificates import CertificateAuthority
from mtfed.admin.client import AdminClient
from mtfed.admin.directory import (
    AdminDirectory,
    create_token,
    derive_public_key,
    get_pending_path,
    hash_token,
)
from mtfed.admin.revocations import list_valid_invitations, lock_invitations
from mtfed.protocol import trust
from mtfed.protocol.base import Digest, hash_bytes
from mtfed.protocol.cluster import ReplicaAddress, Service
from mtfed.protocol.endpoint import Empty, Endpoint, RequestT, ResponseT
from mtfed.protocol.errors import ConfigurationError, ErrorCode, RequestError, UnavailableError
from mtfed.protocol.trust import TrustChain, TrustRecord
from mtfed.runtime.progress import ProgressCallback, ignore_progress
from mtfed.storage.files import lock_directory, replace_durably, write_atomically
from mtfed.storage.seed import get_sites

_CALL_TIMEOUT_SECONDS = 15.0
_RESTART_TIMEOUT_SECONDS = 600.0
_POLL_SECONDS = 0.25


async def rotate_token(admin_directory: Path, *, reason: str = "") -> tuple[list[str], list[str]]:
    """Replace the administration token. A majority of the replicas must be ready.

    A thief of the former one may have issued invitations and accounts, so void each account and each unused
    invitation that `admin_directory` has no record of. Return the sites and the users of those.
    """
    site_ids, user_names = [], []
    async with _start_rotation(admin_directory, reason) as rotation:
        path = rotation.admin.token
        for token in _iterate_secrets(rotation.admin, path, create_token):
            if rotation.current.admin_token_hash != (token_hash := hash_token(token)):
                await rotation.publish_record(replace(rotation.current, admin_token_hash=token_hash))
            await rotation.synchronize_replicas()
            user_names += await revoke_foreign_users(rotation.client)
            async with lock_invitations(rotation.admin):
                own_hashes = {
                    item.site_id: item.token_hash for item in list_valid_invitations(rotation.admin)
                }
                for site_id, site in get_sites(await rotation.client.dump_metadata()).items():
                    # Someone else has registered a token that was used already, or came from an account.
                    is_own = site.unused_token_hash == own_hashes.get(site_id) != site.used_token_hash
                    if site.unused_token_hash and (site.inviter_token_hash or not is_own):
                        await rotation.client.void_invitation(site_id)
                        site_ids.append(site_id)
            replace_durably(get_pending_path(path), path)
    return site_ids, user_names


async def rotate_signing_key(admin_directory: Path, *, reason: str = "") -> int:
    """Replace the key that signs versions, and return the last version that the former key can sign."""
    async with _start_rotation(admin_directory, reason) as rotation:
        await rotation.require_all_replicas()
        path = rotation.admin.signing_key
        for private_key in _iterate_secrets(rotation.admin, path, lambda: secrets.token_bytes(32)):
            if rotation.current.public_key != (public_key := derive_public_key(private_key)):
                for address in rotation.addresses:
                    await rotation.install_file(address, "next_signing_key", private_key)
                await _publish_signing_key(rotation, public_key)
            await rotation.synchronize_replicas()
            replace_durably(get_pending_path(path), path)
        return rotation.current.retired_keys[-1].last_version


async def rotate_authority(
    admin_directory: Path, *, reason: str = "", report_progress: ProgressCallback = ignore_progress
) -> None:
    """Replace the CA and every replica's certificate. Each replica restarts twice, one at a time."""
    admin = AdminDirectory(admin_directory)
    # Each CA needs a client of its own, which trusts it.
    for _ in range(1 + (admin.read_pending_secret(admin.ca_key) is not None)):
        await _rotate_authority_once(admin_directory, reason, report_progress)


async def _rotate_authority_once(
    admin_directory: Path, reason: str, report_progress: ProgressCallback
) -> None:
    async with _start_rotation(admin_directory, reason) as rotation:
        await rotation.require_all_replicas()
        rotation.client.report_progress = report_progress
        admin = rotation.admin
        pem = _prepare_secret(
            admin, admin.ca_key, lambda: admin.read_authority().create_successor().serialize_pem()
        )
        successor = CertificateAuthority.parse_pem(pem)
        certificate = successor.serialize_certificate()
        if rotation.current.ca_certificate != certificate.decode():
            await rotation.install_ca_file(admin.read_trusted_certificates(), "Adding the new CA")
            for address in rotation.addresses:
                await rotation.install_file(address, "certificate", successor.issue_certificate(address))
            await rotation.publish_record(replace(rotation.current, ca_certificate=certificate.decode()))
        await rotation.synchronize_replicas()
        await rotation.replace_foreign_certificates(successor)
        await rotation.install_ca_file(certificate, "Removing the former CA")
        _install_pending_authority(admin, certificate)


def finish_published_rotation(admin: AdminDirectory, chain: TrustChain, *, is_drill: bool) -> None:
    """Put the secrets of `chain` in force in `admin`, for a cluster that was lost during their rotation."""
    if (record := chain.latest) is None:
        return
    paths = [admin.signing_key, admin.ca_key, *([admin.token] if record.admin_token_hash else [])]
    outdated_paths = [path for path in paths if not admin.is_secret_in_force(path, path.read_bytes(), record)]
    for path in outdated_paths:
        secret = admin.read_pending_secret(path)
        if secret is None or not admin.is_secret_in_force(path, secret, record):
            raise ConfigurationError(
                f"{admin.root} has credentials that were rotated before the data was saved, such as "
                f"{path.name}; use the administration directory that rotated them"
            )
    if is_drill and outdated_paths:
        raise ConfigurationError(f"the rotation of {outdated_paths[0]} was interrupted; repeat it first")
    if not is_drill:
        admin.write_trust_chain(chain)
    for path in outdated_paths:
        if path == admin.ca_key:
            _install_pending_authority(admin, record.ca_certificate.encode())
        else:
            replace_durably(get_pending_path(path), path)


def _install_pending_authority(admin: AdminDirectory, certificate: bytes) -> None:
    write_atomically(admin.ca_certificate, certificate, mode=0o644)
    replace_durably(get_pending_path(admin.ca_key), admin.ca_key)
    admin.write_dashboard_certificate()


def _iterate_secrets(
    admin: AdminDirectory, path: Path, create_secret: Callable[[], bytes]
) -> Iterator[bytes]:
    """Yield the secret of an interrupted rotation, if any, and then a new one. The caller installs each."""
    for _ in range(1 + (admin.read_pending_secret(path) is not None)):
        yield _prepare_secret(admin, path, create_secret)


def _prepare_secret(admin: AdminDirectory, path: Path, create_secret: Callable[[], bytes]) -> bytes:
    """Return the pending successor of the secret in `path`, which an interrupted rotation may have left."""
    if (secret := admin.read_pending_secret(path)) is None:
        write_atomically(get_pending_path(path), secret := create_secret())
    return secret


async def _publish_signing_key(rotation: "_Rotation", public_key: bytes) -> None:
    while True:
        current, latest = rotation.current, await rotation.client.get_version()
        retired_key = trust.RetiredKey(
            public_key=current.public_key, last_epoch=latest.epoch, last_version=latest.version
        )
        try:
            return await rotation.publish_record(
                replace(current, public_key=public_key, retired_keys=(*current.retired_keys, retired_key))
            )
        except RequestError as error:
            if error.code is not ErrorCode.LATE:  # `LATE` means that a commit has followed `latest`.
                raise


@contextlib.asynccontextmanager
async def _start_rotation(admin_directory: Path, reason: str) -> AsyncIterator["_Rotation"]:
    async with AdminClient(admin_directory, reason=reason) as client:
        with lock_directory(admin_directory):
            admin = AdminDirectory(admin_directory)
            chain = (await client.call_endpoint(trust.GET_TRUST, Empty())).chain
            if await client.fetch_trust() != chain.latest:
                raise ConfigurationError(
                    f"the cluster's rotations do not continue those in {admin.trust_chain}"
                )
            current = chain.latest or TrustRecord(
                generation=0,
                ca_certificate=admin.ca_certificate.read_text(encoding="ascii"),
                public_key=(await client.get_definition()).public_key,
            )
            yield _Rotation(admin, client, chain, current)


class _Rotation:
    """The steps that the rotations share. `current` has the credentials that are in force."""

    def __init__(
        self, admin: AdminDirectory, client: AdminClient, chain: TrustChain, current: TrustRecord
    ) -> None:
        self.admin = admin
        self.client = client
        self.current = current
        self.addresses = client.configuration.replicas
        self._chain = chain
        self._find_authority(current)

    async def require_all_replicas(self, *, timeout_seconds: float = _CALL_TIMEOUT_SECONDS) -> None:
        for address in self.addresses:
            try:
                await self._call_replica(address, trust.GET_TRUST, Empty(), timeout_seconds=timeout_seconds)
            except UnavailableError as error:
                raise UnavailableError(
                    f"{address.name} must receive a new key; start or replace it, then try again: {error}"
                ) from error

    async def synchronize_replicas(self) -> None:
        """Make each ready replica use the published record, and store the chain for a later restore."""
        self.admin.write_trust_chain(self._chain)
        for address in self.addresses:
            with contextlib.suppress(UnavailableError):
                await self._call_replica(address, trust.GET_TRUST, Empty(), timeout_seconds=0)

    async def publish_record(self, record: TrustRecord) -> None:
        record = replace(record, generation=self._chain.generation + 1)
        signers = [record] if record.ca_certificate == self.current.ca_certificate else [self.current, record]
        signatures = tuple(
            self._find_authority(item).sign_statement(record.create_statement()) for item in signers
        )
        record = replace(record, signatures=signatures)
        await self.client.call_endpoint(trust.PUBLISH_TRUST, record)
        self.current, self._chain = record, TrustChain(records=(*self._chain.records, record))

    async def install_file(
        self,
        address: ReplicaAddress,
        file: trust.InstalledFile,
        contents: bytes,
    ) -> None:
        request = trust.InstallRequest(
            replica_name=address.name, generation=self._chain.generation, file=file, contents=contents
        )
        signature = self._find_authority(self.current).sign_statement(request.create_statement())
        # The replica may still be restarting for the ca.pem that an interrupted rotation has installed.
        await self._call_replica(
            address,
            trust.INSTALL_FILE,
            replace(request, signature=signature),
            timeout_seconds=_RESTART_TIMEOUT_SECONDS,
        )

    async def replace_foreign_certificates(self, authority: CertificateAuthority) -> None:
        """A concurrent rotation can install its certificates until `authority` has been published."""
        for address in self.addresses:
            status = await self._call_replica(
                address, trust.GET_TRUST, Empty(), timeout_seconds=_RESTART_TIMEOUT_SECONDS
            )
            if not status.has_valid_certificate:
                await self.install_file(address, "certificate", authority.issue_certificate(address))

    async def install_ca_file(self, contents: bytes, description: str) -> None:
        """Replace each replica's ca.pem, and wait until it has restarted before going on to the next."""
        for index, address in enumerate(self.addresses):
            self.client.report_progress(description, index, len(self.addresses))
            # Otherwise a restart could cost the quorum.
            await self.require_all_replicas(timeout_seconds=_RESTART_TIMEOUT_SECONDS)
            await self.install_file(address, "ca_certificate", contents)
            await self._wait_for_restart(address, hash_bytes(contents))

    async def _wait_for_restart(self, address: ReplicaAddress, ca_file_hash: Digest) -> None:
        deadline = time.monotonic() + _RESTART_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            try:
                if (await self._call_replica(address, trust.GET_TRUST, Empty())).ca_file_hash == ca_file_hash:
                    return
                message = f"{address.name} has not loaded its new ca.pem; see its alerts"
            except UnavailableError as error:
                message = str(error)
            await asyncio.sleep(_POLL_SECONDS)
        raise UnavailableError(message)

    def _find_authority(self, record: TrustRecord) -> CertificateAuthority:
        for authority in self.admin.list_authorities():
            if authority.serialize_certificate().decode() == record.ca_certificate:
                return authority
        raise ConfigurationError(
            f"{self.admin.ca_key} has been rotated; use the administration directory that rotated it"
        )

    async def _call_replica(
        self,
        address: ReplicaAddress,
        endpoint: Endpoint[RequestT, ResponseT],
        request: RequestT,
        *,
        timeout_seconds: float = _CALL_TIMEOUT_SECONDS,
    ) -> ResponseT:
        urls = [address.get_url(Service.API)]
        async with AdminClient(self.admin.root, urls=urls, timeout_seconds=timeout_seconds) as client:
            return await client.call_endpoint(endpoint, request)
