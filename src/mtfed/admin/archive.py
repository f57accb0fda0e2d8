"""Verified reads of a federation's history, from a running cluster or from a backup."""

import abc
from collections.abc import Container, Sequence

from mtfed import codec
from mtfed.protocol.admin_api import MAXIMUM_ROUND_COUNT
from mtfed.protocol.base import Digest, Struct, decode
from mtfed.protocol.cluster import BlobKey, BlobKind
from mtfed.protocol.concurrency import map_concurrently
from mtfed.protocol.definition import Definition
from mtfed.protocol.errors import ConfigurationError, VerificationError
from mtfed.protocol.manifest import Manifest, RoundResult, VersionRecord
from mtfed.protocol.progress import ProgressCallback, ignore_progress
from mtfed.protocol.signing import verify_version
from mtfed.protocol.site_api import MAXIMUM_VERSION_COUNT
from mtfed.storage.rebuilding import Rebuilder
from mtfed.storage.records import get_manifest_key


class SiteContribution(Struct, frozen=True, kw_only=True):
    """One site's update in one version."""

    version: int
    round_number: int
    digest: Digest
    weight: float
    applied_tasks: tuple[str, ...]
    withheld_tasks: tuple[str, ...]


class Archive(abc.ABC):
    """Subclasses supply unverified records and blobs. The other methods verify them."""

    def __init__(self, definition_hash: Digest) -> None:
        self.definition_hash = definition_hash
        self._definition: Definition | None = None

    @abc.abstractmethod
    async def get_latest(self) -> VersionRecord: ...

    @abc.abstractmethod
    async def list_site_ids(self) -> list[str]:
        """Return every site that was ever invited."""

    @abc.abstractmethod
    async def list_versions(self, first_version: int, version_count: int) -> Sequence[VersionRecord]: ...

    @abc.abstractmethod
    async def list_rounds(self, first_round: int, round_count: int) -> Sequence[RoundResult]:
        """Return up to `round_count` finished rounds whose number is at least `first_round`."""

    @abc.abstractmethod
    async def find_blob(self, key: BlobKey) -> bytes | None:
        """Return the blob, whose hash matches `key`, or None if the archive has no intact copy."""

    @abc.abstractmethod
    async def list_damaged_blobs(self, verified_keys: Container[BlobKey]) -> list[BlobKey]:
        """Return the temporary blobs that should be retained but cannot be read. Skip `verified_keys`."""

    async def get_blob(self, key: BlobKey) -> bytes:
        data = await self.find_blob(key)
        if data is None:
            raise VerificationError(f"blob {key} is missing or corrupt")
        return data

    async def get_definition(self) -> Definition:
        if self._definition is None:
            key = BlobKey(kind=BlobKind.DEFINITION, round_number=0, digest=self.definition_hash)
            self._definition = decode(await self.get_blob(key), Definition)
        return self._definition

    async def get_version(self, version: int | None = None) -> VersionRecord:
        """Return the record of `version` (None: the latest), with its signature verified."""
        if version is None:
            record = await self.get_latest()
        else:
            records = await self.list_versions(version, 1)
            if not records or records[0].version != version:
                latest = await self.get_latest()
                raise ConfigurationError(f"there is no version {version}; the latest is {latest.version}")
            record = records[0]
        verify_version(await self.get_definition(), record)
        return record

    async def get_versions(self, first_version: int, last_version: int) -> list[VersionRecord]:
        """Return the records from `first_version` to `last_version`, with their signatures verified."""
        definition = await self.get_definition()
        records: list[VersionRecord] = []
        for page_start in range(first_version, last_version + 1, MAXIMUM_VERSION_COUNT):
            page_size = min(MAXIMUM_VERSION_COUNT, last_version + 1 - page_start)
            records += await self.list_versions(page_start, page_size)
        if [record.version for record in records] != list(range(first_version, last_version + 1)):
            raise VerificationError(f"versions {first_version} to {last_version} are not all recorded")
        for record in records:
            verify_version(definition, record)
        return records

    async def get_rounds(self, first_round: int = 0) -> list[RoundResult]:
        """Return every finished round from `first_round` on, in order."""
        results: list[RoundResult] = []
        while page := await self.list_rounds(first_round, MAXIMUM_ROUND_COUNT):
            results += page
            if len(page) < MAXIMUM_ROUND_COUNT:
                break
            first_round = page[-1].round_number + 1
        return results

    async def read_manifest(self, record: VersionRecord) -> Manifest:
        return decode(await self.get_blob(get_manifest_key(record)), Manifest)

    async def get_manifest(self, version: int | None = None) -> Manifest:
        return await self.read_manifest(await self.get_version(version))

    async def find_versions_with_site(
        self, site_id: str, *, report_progress: ProgressCallback = ignore_progress
    ) -> list[SiteContribution]:
        """Scan every manifest for the updates of `site_id`."""
        if site_id not in await self.list_site_ids():
            raise ConfigurationError(
                f"site {site_id} was never invited; `mtfed status --sites` lists the IDs"
            )
        records = await self.get_versions(0, (await self.get_latest()).version)
        contributions = []
        async for manifest in map_concurrently(self.read_manifest, records):
            contributions += [
                SiteContribution(
                    version=manifest.version,
                    round_number=manifest.round_number,
                    digest=update.receipt.digest,
                    weight=update.weight,
                    applied_tasks=manifest.list_applied_tasks(site_id),
                    withheld_tasks=manifest.list_withheld_tasks(site_id),
                )
                for update in manifest.updates
                if update.receipt.site_id == site_id
            ]
            report_progress("Reading manifests", manifest.version + 1, len(records))
        return contributions

    async def create_rebuilder(self) -> Rebuilder:
        return Rebuilder(
            definition=await self.get_definition(),
            list_versions=lambda first, count: self.get_versions(first, first + count - 1),
            find_blob=self.find_blob,
            get_blob=self.get_blob,
        )

    async def fetch_model(
        self, version: int | None = None, *, report_progress: ProgressCallback = ignore_progress
    ) -> codec.Model:
        """Rebuild `version` from the nearest snapshot below it, verifying the hash after every step."""
        version = (await self.get_version(version)).version
        step_count = 0
        async for rebuilt in (await self.create_rebuilder()).iterate_versions(version):
            remaining_count = version - rebuilt.record.version
            report_progress(f"Rebuilding version {version}", step_count, step_count + remaining_count)
            step_count += 1
        return rebuilt.model
