"""Verified reads of a federation's history, from a running cluster or from a backup."""

import abc
from collections.abc import Awaitable, Callable, Container, Sequence

from mtfed import codec
from mtfed.codec.migration import parse_migration
from mtfed.learning.served_metrics import find_best_versions
from mtfed.protocol.admin_api import MAXIMUM_ROUND_COUNT
from mtfed.protocol.base import Digest, decode
from mtfed.protocol.cluster import BlobKey, BlobKind
from mtfed.protocol.definition import Definition
from mtfed.protocol.errors import ConfigurationError, VerificationError
from mtfed.protocol.listings import SiteContribution
from mtfed.protocol.manifest import Manifest, RoundResult, VersionRecord
from mtfed.protocol.signing import verify_version
from mtfed.protocol.site_api import MAXIMUM_VERSION_COUNT
from mtfed.protocol.trust import TrustRecord
from mtfed.protocol.validation import BestVersion, VersionValidation
from mtfed.runtime.concurrency import ResultT, T, map_concurrently
from mtfed.runtime.progress import ProgressCallback, ignore_progress
from mtfed.storage.rebuilding import Rebuilder
from mtfed.storage.records import get_manifest_key, get_step_key


class Archive(abc.ABC):
    """Subclasses supply unverified records and blobs. The other methods verify them."""

    def __init__(self, definition_hash: Digest) -> None:
        self.definition_hash = definition_hash
        self.report_progress: ProgressCallback = ignore_progress
        """It receives the progress of every long operation on this archive."""
        self._definition: Definition | None = None
        self._trust: TrustRecord | None = None
        self._trust_version = -1
        """A version that existed before `_trust` was fetched, so no later rotation affects it."""

    @abc.abstractmethod
    async def get_latest(self) -> VersionRecord: ...

    @abc.abstractmethod
    async def fetch_trust(self) -> TrustRecord | None:
        """Return the newest rotation of the credentials."""

    @abc.abstractmethod
    async def list_site_ids(self) -> list[str]:
        """Return every site that was ever invited."""

    @abc.abstractmethod
    async def list_versions(self, first_version: int, version_count: int) -> Sequence[VersionRecord]: ...

    @abc.abstractmethod
    async def list_rounds(self, first_round: int, round_count: int) -> Sequence[RoundResult]:
        """Return up to `round_count` finished rounds whose number is at least `first_round`."""

    @abc.abstractmethod
    async def list_validation(self, first_version: int, version_count: int) -> Sequence[VersionValidation]:
        """Return the metrics of those versions that the sites have scored, which excludes the latest."""

    @abc.abstractmethod
    async def list_contributions(
        self, site_id: str, first_version: int, version_count: int
    ) -> Sequence[SiteContribution]: ...

    @abc.abstractmethod
    async def get_tags(self) -> dict[str, int]:
        """Return the version of each tag."""

    @abc.abstractmethod
    async def find_blob(self, key: BlobKey) -> bytes | None:
        """Return the blob, whose hash matches `key`, or None if the archive has no intact copy."""

    @abc.abstractmethod
    async def list_damaged_blobs(self, verified_keys: Container[BlobKey]) -> list[BlobKey]:
        """Return the temporary blobs that should be retained but cannot be read. Skip `verified_keys`."""

    async def list_retained_versions(self, records: Sequence[VersionRecord]) -> list[int]:
        """Return those of the ascending `records` whose payloads the archive promises to have."""
        return []

    async def map_items(
        self, description: str, function: Callable[[T], Awaitable[ResultT]], items: Sequence[T]
    ) -> list[ResultT]:
        """Await `function` for several `items` at a time, and report the progress under `description`."""
        results = []
        async for result in map_concurrently(function, items):
            results.append(result)
            self.report_progress(description, len(results), len(items))
        return results

    async def find_best_versions(self) -> dict[str, BestVersion]:
        return find_best_versions(await self.read_manifest(await self.get_latest()))

    async def get_blob(self, key: BlobKey) -> bytes:
        data = await self.find_blob(key)
        if data is None:
            raise VerificationError(f"blob {key} is missing or corrupt")
        return data

    async def get_definition(self) -> Definition:
        """Return the definition of version 0."""
        if self._definition is None:
            key = BlobKey(kind=BlobKind.DEFINITION, round_number=0, digest=self.definition_hash)
            self._definition = decode(await self.get_blob(key), Definition)
        return self._definition

    async def read_definition(self, manifest: Manifest) -> Definition:
        """Return the definition with the model specification that `manifest` references."""
        definition = await self.get_definition()
        if not manifest.specification_version:
            return definition
        step = await self.get_blob(get_step_key(await self.get_version(manifest.specification_version)))
        return definition.apply_specification(parse_migration(step)[0].specification)

    async def verify_versions(self, records: Sequence[VersionRecord]) -> None:
        """Verify the signatures of `records`, which are in ascending order."""
        if records and records[-1].version > self._trust_version:
            self._trust, self._trust_version = await self.fetch_trust(), records[-1].version
        definition = await self.get_definition()
        for record in records:
            verify_version(definition, record, self._trust)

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
        await self.verify_versions([record])
        return record

    async def get_versions(self, first_version: int, last_version: int) -> list[VersionRecord]:
        """Return the records from `first_version` to `last_version`, with their signatures verified."""
        records: list[VersionRecord] = []
        for page_start in range(first_version, last_version + 1, MAXIMUM_VERSION_COUNT):
            page_size = min(MAXIMUM_VERSION_COUNT, last_version + 1 - page_start)
            records += await self.list_versions(page_start, page_size)
        if [record.version for record in records] != list(range(first_version, last_version + 1)):
            raise VerificationError(f"versions {first_version} to {last_version} are not all recorded")
        await self.verify_versions(records)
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

    async def get_tagged_version(self, tag: str) -> int:
        tags = await self.get_tags()
        if tag not in tags:
            raise ConfigurationError(f"there is no tag {tag}; the tags are: {', '.join(tags) or 'none'}")
        return tags[tag]

    async def create_rebuilder(self) -> Rebuilder:
        return Rebuilder(
            definition=await self.get_definition(),
            list_versions=lambda first, count: self.get_versions(first, first + count - 1),
            find_blob=self.find_blob,
            get_blob=self.get_blob,
        )

    async def fetch_model(self, version: int | None = None) -> codec.Model:
        """Rebuild `version` from the nearest snapshot below it, verifying the hash after every step."""
        version = (await self.get_version(version)).version
        return await (await self.create_rebuilder()).rebuild_model(version, self.report_progress)
