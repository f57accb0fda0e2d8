"""The client of the administration API.

async with AdminClient(Path("cluster/admin")) as client:
    invitation = await client.invite_site("st-mary")
"""

import asyncio
import contextlib
import functools
import itertools
import random
import secrets
import shlex
import ssl
import urllib.parse
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Container, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Self

import aiohttp
import msgspec
from msgspec.structs import replace

from mtfed.admin.archive import Archive
from mtfed.admin.directory import AdminDirectory
from mtfed.admin.revocations import (
    Revocation,
    lock_invitations,
    prepare_invitation_record,
    record_invitation,
    record_pending_revocation,
    record_revocation,
)
from mtfed.protocol import admin_api, commands, listings, trust
from mtfed.protocol.accounts import MAXIMUM_REASON_LENGTH, REASON_HEADER
from mtfed.protocol.base import Name, T, hash_bytes
from mtfed.protocol.client import call_endpoint, fetch_bytes
from mtfed.protocol.cluster import BlobKey, MetadataDump, Service, get_majority
from mtfed.protocol.endpoint import Empty, Endpoint, RequestT, ResponseT
from mtfed.protocol.errors import (
    ConfigurationError,
    ErrorCode,
    MtfedError,
    RequestError,
    StorageError,
    UnavailableError,
)
from mtfed.protocol.failover import Failover
from mtfed.protocol.manifest import RoundResult, VersionRecord
from mtfed.protocol.settings import Settings
from mtfed.protocol.site_api import Invitation, VersionsRequest
from mtfed.protocol.validation import VersionValidation
from mtfed.runtime.concurrency import call_in_threads, map_concurrently
from mtfed.runtime.text import has_control_character
from mtfed.storage.files import raise_open_file_limit
from mtfed.storage.records import get_update_key

_MAXIMUM_RESPONSE_SIZE = 16 * 1024**3
_REQUEST_TIMEOUT_SECONDS = 10.0
_MINIMUM_BYTES_PER_SECOND = 100_000
_TRANSFER_TIMEOUT_SECONDS = 60.0
"""A replica may have to fetch a blob from a peer before its response begins."""
_CONCURRENT_INVITATION_COUNT = 96
"""Each of these requests has one of the session's 100 connections."""
_MAXIMUM_CONFLICT_BACKOFF_SECONDS = 2.0

_RequestSender = Callable[[str, dict[str, str]], Awaitable[T]]
"""It takes a replica's URL and the request headers."""


class UnknownOutcomeError(UnavailableError):
    """A command may have taken effect, or may still do so."""


class AdminClient(Archive):
    """Tries the replicas in turn for `timeout_seconds`, and each at least once.

    `urls` replaces the addresses in admin.toml. The history records `reason` with each change.
    """

    def __init__(
        self,
        admin_directory: Path,
        *,
        urls: Sequence[str] = (),
        timeout_seconds: float = 15.0,
        reason: str = "",
    ) -> None:
        self._reason_header = {REASON_HEADER: urllib.parse.quote(validate_reason(reason))}
        self.directory = AdminDirectory(admin_directory)
        self.configuration = self.directory.read_configuration()
        super().__init__(self.configuration.definition_hash)
        self._advertised_urls = tuple(address.get_url(Service.API) for address in self.configuration.replicas)
        self.failover = Failover(urls or self._advertised_urls, retry_seconds=timeout_seconds)
        self._barrier_lock = asyncio.Lock()
        self._invitation_slots = asyncio.Semaphore(_CONCURRENT_INVITATION_COUNT)
        self._position: commands.LogPosition | None = None
        """That of the last response. An old one is safe, and costs a request only after a conflict."""

    async def __aenter__(self) -> Self:
        context = ssl.create_default_context(cafile=self.directory.ca_certificate)
        self._session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=context))
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self._session.close()

    async def get_status(
        self, *, first_site_index: int = 0, site_count: int | None = None
    ) -> admin_api.ClusterStatus:
        """Return the status, with `site_count` of its sites or all."""
        request = admin_api.StatusRequest(first_site_index=first_site_index, site_count=site_count)
        return await self.call_endpoint(admin_api.GET_STATUS, request)

    async def invite_site(self, site_id: str) -> Invitation:
        return (await self.invite_sites([site_id]))[0]

    async def invite_sites(self, site_ids: Iterable[str]) -> list[Invitation]:
        """Return an invitation for each distinct site. An error can leave some of them invited."""
        invitations = list(map(self.create_invitation, dict.fromkeys(site_ids)))
        async for _ in map_concurrently(self.register_invitations, split_invitations(invitations)):
            pass
        return invitations

    def create_invitation(self, site_id: str) -> Invitation:
        """Return an invitation with a new one-time token, which is not valid until it is registered."""
        return Invitation(
            federation_id=self.configuration.federation_id,
            definition_hash=self.definition_hash,
            site_id=validate_new_name("site ID", site_id),
            token=secrets.token_bytes(32),
            urls=self._advertised_urls,
            ca_certificate=self.directory.ca_certificate.read_text(encoding="ascii"),
        )

    async def register_invitations(self, invitations: Sequence[Invitation]) -> None:
        """Replace the sites' unused invitations in one command. Only the tokens' hashes reach the cluster."""
        hashes = {invitation.site_id: hash_bytes(invitation.token) for invitation in invitations}
        directory = self.directory
        raise_open_file_limit()  # Each site has a lock file.
        async with self._invitation_slots, lock_invitations(directory, hashes.keys()):
            records = [prepare_invitation_record(directory, *item) for item in hashes.items()]
            request = admin_api.InviteRequest(token_hashes=dict(hashes))
            result = await self.execute_command(admin_api.INVITE, request)
            with report_unsaved_invitations(hashes):
                await call_in_threads(
                    functools.partial(record_invitation, directory),
                    [
                        replace(
                            item,
                            round_number=max(result.last_round_number, item.round_number),
                            position=result.position,
                        )
                        for item in records
                    ],
                )

    async def void_invitation(self, site_id: str) -> None:
        """Void the site's unused invitation. Its current key stays valid."""
        await self.execute_command(admin_api.INVITE, admin_api.InviteRequest(token_hashes={site_id: None}))

    async def revoke_site(self, site_id: str, *, forgets: bool = False) -> None:
        """The record precedes the command, so that a restore undoes no revocation of unknown outcome."""
        request = admin_api.RevokeRequest(site_id=_validate_name("site ID", site_id), forgets=forgets)
        revocation = Revocation(
            site_id=site_id,
            round_number=(await self.get_status(site_count=0)).last_round_number,
            position=await self.call_endpoint(commands.GET_POSITION, Empty()),
        )
        try:
            restore_record = record_pending_revocation(self.directory, revocation, forgets=forgets)
        except StorageError as error:
            raise StorageError(
                f"{site_id} is not revoked, because a restore needs a record of it; repeat the command "
                f"with a writable administration directory. Cause: {error}"
            ) from error
        try:
            result = await self.execute_command(admin_api.REVOKE, request)
        except UnknownOutcomeError:
            raise
        except MtfedError:
            restore_record()
            raise
        revocation = replace(revocation, round_number=result.last_round_number, position=result.position)
        with contextlib.suppress(StorageError):  # The pending record is only dated a little earlier.
            record_revocation(self.directory, revocation, forgets=forgets)

    async def pause_training(self) -> None:
        await self.execute_command(admin_api.PAUSE, admin_api.PauseRequest(is_paused=True))

    async def request_retraining(self) -> None:
        await self.execute_command(admin_api.RETRAIN, Empty())

    async def resume_training(self) -> None:
        await self.execute_command(admin_api.PAUSE, admin_api.PauseRequest(is_paused=False))

    async def apply_settings(self, settings: Settings) -> None:
        """Apply `settings`. The model, and any pending migration of it, stay as they are."""
        request = admin_api.ApplyModelRequest(
            settings=settings, base_specification_version=None, migration=b""
        )
        await self.execute_command(admin_api.APPLY_MODEL, request)

    async def apply_model(
        self, settings: Settings, migration: bytes, *, base_specification_version: int
    ) -> bool:
        """Apply `settings`, and schedule the step `migration`, if it is not empty.

        Return whether that has replaced or cancelled a pending migration.
        """
        request = admin_api.ApplyModelRequest(
            settings=settings, base_specification_version=base_specification_version, migration=migration
        )
        timeout_seconds = _REQUEST_TIMEOUT_SECONDS + len(migration) / _MINIMUM_BYTES_PER_SECOND
        result = await self.execute_command(admin_api.APPLY_MODEL, request, timeout_seconds=timeout_seconds)
        return result.has_dropped_migration

    async def exclude_absent_sites(self) -> tuple[str, ...]:
        """Recompute the quorums without the members that cannot take part, and return those."""
        return (await self.execute_command(admin_api.EXCLUDE_ABSENT, Empty())).excluded_sites

    async def dump_metadata(self) -> MetadataDump:
        return await self.call_endpoint(
            admin_api.DUMP_METADATA, Empty(), timeout_seconds=_TRANSFER_TIMEOUT_SECONDS
        )

    async def is_cluster_ready(self) -> bool:
        """Whether a replica, of any release, reaches a majority."""
        try:
            await self._run_with_failover(
                lambda url, _: fetch_bytes(self._session, f"{url}/readyz?metadata", maximum_size=1024)
            )
        except UnavailableError:
            return False
        return True

    async def fetch_running_epoch(self) -> int | None:
        """Return the epoch of a majority of the replicas, if there is one. They need not be ready."""

        async def fetch_epoch(url: str) -> int | None:
            try:
                return int(await fetch_bytes(self._session, f"{url}/epoch", maximum_size=32))
            except (UnavailableError, RequestError):
                return None

        epochs = await asyncio.gather(*map(fetch_epoch, self._advertised_urls))
        epoch, replica_count = Counter(epochs).most_common(1)[0]
        return epoch if replica_count >= get_majority(len(epochs)) else None

    async def fetch_trust(self) -> trust.TrustRecord | None:
        return trust.follow_chain(
            (await self.call_endpoint(trust.GET_TRUST, Empty())).chain,
            trusted=self.directory.read_trust_chain().latest,
            ca_certificate=self.directory.ca_certificate.read_text(encoding="ascii"),
        )

    async def get_latest(self) -> VersionRecord:
        return (await self.get_status(site_count=0)).latest

    async def list_site_ids(self) -> list[str]:
        return [site.site_id for site in (await self.get_status()).sites]

    async def list_versions(self, first_version: int, version_count: int) -> Sequence[VersionRecord]:
        request = VersionsRequest(first_version=first_version, version_count=version_count)
        return (await self.call_endpoint(admin_api.LIST_VERSIONS, request)).versions

    async def list_rounds(
        self, first_round: int = 0, round_count: int = admin_api.MAXIMUM_ROUND_COUNT
    ) -> Sequence[RoundResult]:
        request = admin_api.RoundsRequest(first_round=first_round, round_count=round_count)
        return (await self.call_endpoint(admin_api.LIST_ROUNDS, request)).rounds

    async def list_validation(self, first_version: int, version_count: int) -> Sequence[VersionValidation]:
        request = VersionsRequest(first_version=first_version, version_count=version_count)
        return (await self.call_endpoint(listings.LIST_VALIDATION, request)).versions

    async def list_contributions(
        self, site_id: str, first_version: int, version_count: int
    ) -> Sequence[listings.SiteContribution]:
        request = listings.ContributionsRequest(
            site_id=site_id, first_version=first_version, version_count=version_count
        )
        return (await self.call_endpoint(listings.LIST_CONTRIBUTIONS, request)).contributions

    async def get_tags(self) -> dict[str, int]:
        return (await self.call_endpoint(listings.GET_TAGS, Empty())).versions

    async def set_tag(self, tag: str, version: int, *, allows_move: bool = False) -> None:
        request = listings.TagRequest(
            tag=validate_new_name("tag", tag), version=version, allows_move=allows_move
        )
        await self.execute_command(listings.SET_TAG, request)

    async def delete_tag(self, tag: str) -> int:
        """Delete `tag`, and return the version that it named."""
        await self.get_tagged_version(tag)  # Its error lists the tags.
        result = await self.execute_command(listings.SET_TAG, listings.TagRequest(tag=tag, version=None))
        assert result.former_tag_version is not None
        return result.former_tag_version

    async def find_blob(self, key: BlobKey) -> bytes | None:
        """A broken download resumes, for as long as each series of attempts receives more of it."""
        received, highest_size = bytearray(), 0

        async def fetch_verified_blob(url: str, headers: dict[str, str]) -> bytes:
            data = await fetch_bytes(
                self._session,
                url + admin_api.BLOB_PATH.format(key=key),
                maximum_size=_MAXIMUM_RESPONSE_SIZE,
                headers=headers,
                timeout_seconds=_TRANSFER_TIMEOUT_SECONDS,
                received=received,
            )
            received.clear()
            if hash_bytes(data) != key.digest:
                raise UnavailableError(f"{url}: blob {key} does not match its hash")
            return data

        while True:
            try:
                return await self._run_with_failover(fetch_verified_blob)
            except RequestError as error:
                if error.code is ErrorCode.NOT_FOUND:
                    return None
                raise
            except UnavailableError:
                if len(received) <= highest_size:
                    raise
                highest_size = len(received)

    async def list_retained_versions(self, records: Sequence[VersionRecord]) -> list[int]:
        """They are the last `retained_round_count` of this epoch, or fewer just after that was raised."""
        status, versions = await self.get_status(site_count=0), list[int]()
        count = status.settings.retained_round_count
        for record in reversed(records):
            if record.version <= status.latest.version - count or record.epoch != status.epoch:
                break
            versions.append(record.version)
            if record.version:  # The setting at this commit decided which older versions were kept.
                earlier_count = (await self.read_manifest(record)).settings.retained_round_count
                count = min(count, status.latest.version - record.version + earlier_count)
        return versions

    async def list_damaged_blobs(self, verified_keys: Container[BlobKey]) -> list[BlobKey]:
        """The payloads of the latest version are always retained, unless it predates a restore."""
        status = await self.get_status(site_count=0)
        keys = map(get_update_key, (await self.read_manifest(status.latest)).input_receipts)
        missing_keys = [key for key in keys if key not in verified_keys and await self.find_blob(key) is None]
        is_retained = status.latest.epoch == status.epoch and await self.get_latest() == status.latest
        return missing_keys if is_retained else []

    async def execute_command(
        self,
        endpoint: commands.CommandEndpoint[RequestT],
        request: RequestT,
        *,
        timeout_seconds: float = _REQUEST_TIMEOUT_SECONDS,
    ) -> commands.CommandResult:
        """Make a change exactly once. After an error it has no effect, unless the message says otherwise."""
        command_id = secrets.token_hex(16)
        # Each barrier would make this client's other ones conflict.
        async with contextlib.nullcontext() if endpoint is admin_api.INVITE else self._barrier_lock:
            for conflict_count in itertools.count():
                position = self._position or await self.call_endpoint(commands.GET_POSITION, Empty())
                header = commands.CommandHeader(position=position, command_id=command_id)
                try:
                    response = await self.call_endpoint(
                        endpoint,
                        request,
                        headers={commands.COMMAND_HEADER: header.format_value()},
                        timeout_seconds=timeout_seconds,
                    )
                except MtfedError as error:
                    response = await self._cancel_command(header, error)
                self._position = response.position
                if response.result is not None:
                    break
                if conflict_count:  # The first conflict may be with a command that has long finished.
                    seconds = min(0.05 * conflict_count**2, _MAXIMUM_CONFLICT_BACKOFF_SECONDS)
                    await asyncio.sleep(random.uniform(0, seconds))
                    self._position = None
        assert response.result is not None
        return replace(response.result, position=position)

    async def _cancel_command(
        self, header: commands.CommandHeader, error: MtfedError
    ) -> commands.CommandResponse:
        """Return the response if the command has taken effect after all, or else raise `error`."""
        try:
            response = await self.call_endpoint(commands.CANCEL_COMMAND, header)
        except MtfedError as cancel_error:
            raise UnknownOutcomeError(
                "the change may have taken effect, or may still do so. "
                f"Check `mtfed status`, or repeat the command. Cause: {error}"
            ) from cancel_error
        self._position = response.position
        if response.result is None:
            raise error
        return response

    async def call_endpoint(
        self,
        endpoint: Endpoint[RequestT, ResponseT],
        request: RequestT,
        *,
        headers: Mapping[str, str] = {},
        timeout_seconds: float = _REQUEST_TIMEOUT_SECONDS,
    ) -> ResponseT:
        return await self._run_with_failover(
            lambda url, authorization: call_endpoint(
                self._session,
                url,
                endpoint,
                request,
                headers={
                    trust.ROTATION_HEADER: trust.ROTATION_VERSION,
                    **self._reason_header,
                    **headers,
                    **authorization,
                },
                timeout_seconds=timeout_seconds,
                maximum_size=_MAXIMUM_RESPONSE_SIZE,
            )
        )

    async def _run_with_failover(self, send_request: _RequestSender[T]) -> T:
        return await self.failover.retry_operation(lambda url: self._send_with_token(send_request, url))

    async def _send_with_token(self, send_request: _RequestSender[T], url: str) -> T:
        """Read the token for each request, so that a rotation does not interrupt a long command."""
        token = self.directory.read_token()
        try:
            return await send_request(url, {"Authorization": f"Bearer {token}"})
        except RequestError as error:
            newest_token = self.directory.read_newest_token()
            if error.code is not ErrorCode.UNAUTHORIZED or newest_token == token:
                raise
            return await send_request(url, {"Authorization": f"Bearer {newest_token}"})


def split_invitations(items: Sequence[T]) -> list[Sequence[T]]:
    """Return the items of each `AdminClient.register_invitations`."""
    count = admin_api.MAXIMUM_INVITATION_COUNT
    return [items[start : start + count] for start in range(0, len(items), count)]


@contextlib.contextmanager
def report_unsaved_invitations(site_ids: Collection[str]) -> Iterator[None]:
    """Explain a `StorageError` that follows the cluster's change."""
    try:
        yield
    except StorageError as error:
        raise StorageError(
            f"the cluster has invited {shlex.join(sorted(site_ids))}, and any earlier invitation is void, "
            f"but the new one was not saved; invite each again. Cause: {error}"
        ) from error


def validate_new_name(kind: str, name: str) -> str:
    """Also refuse the control characters that `Name` admits, and that stored names may therefore have."""
    if has_control_character(name):
        raise ConfigurationError(f"invalid {kind} {name!r}: it has a control character")
    return _validate_name(kind, name)


def validate_reason(reason: str) -> str:
    if len(reason) > MAXIMUM_REASON_LENGTH:
        raise ConfigurationError(
            f"the reason has {len(reason)} characters, over the limit of {MAXIMUM_REASON_LENGTH}"
        )
    return reason


def _validate_name(kind: str, name: str) -> str:
    try:
        return str(msgspec.convert(name, Name))
    except msgspec.ValidationError as error:
        raise ConfigurationError(
            f"invalid {kind} {name!r}: it must have 1 to 64 characters, no slash or control "
            "character, and no leading dot or space"
        ) from error
