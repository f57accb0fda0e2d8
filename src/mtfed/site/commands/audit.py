"""`mtfed site audit`: compares the site's egress log with the coordinator's signed manifests."""

import asyncio
import functools
import tempfile
from collections.abc import Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from mtfed.protocol.base import Struct, decode
from mtfed.protocol.definition import Definition
from mtfed.protocol.manifest import Manifest, VersionRecord
from mtfed.protocol.manifest_header import SiteEntry, extract_entry, verify_entry
from mtfed.protocol.rounds import Receipt
from mtfed.protocol.signing import create_update_statement, verify_version
from mtfed.protocol.site_api import GET_PROOF, ProofRequest
from mtfed.protocol.trust import follow_chain
from mtfed.runtime.progress import ProgressCallback, ignore_progress
from mtfed.site.client import SiteClient, connect_site
from mtfed.site.egress_log import read_records
from mtfed.site.records import Record, RequestRecord, ResponseRecord, UpdateRecord
from mtfed.site.state import Identity, SiteState
from mtfed.storage.manifest_export import ManifestExport


class SiteAuditReport(Struct, frozen=True, kw_only=True):
    first_version: int
    last_version: int
    request_count: int
    update_count: int
    """The updates in the log. Those of refused or missed rounds are in no version."""
    included_versions: tuple[int, ...]
    uncovered_versions: tuple[int, ...]
    """Those of `included_versions` whose update may be older than the log. They are not checked."""
    discrepancies: tuple[str, ...]


class Position(NamedTuple):
    """A version's position in the history. A restore reuses version numbers, but in a higher epoch."""

    epoch: int
    version: int


@dataclass
class LogSummary:
    request_count: int = 0
    start: Position | None = None
    """The latest version where the retained log begins."""
    is_next_version_covered: bool = False
    """Whether the site is known to have sent no update for the version after `start` before the log."""
    updates: dict[str, UpdateRecord] = field(default_factory=dict)
    """By digest."""
    acknowledged_rounds: dict[tuple[int, int], str] = field(default_factory=dict)
    """The digest of each receipt, by epoch and round."""

    def covers_version(self, position: Position) -> bool:
        """Whether any update of the site in that version must be in the log."""
        assert self.start is not None
        return position > Position(self.start.epoch, self.start.version + (not self.is_next_version_covered))


async def audit_site(
    state_directory: Path,
    *,
    first_version: int | None = None,
    manifest_directory: Path | None = None,
    report_progress: ProgressCallback = ignore_progress,
) -> SiteAuditReport:
    """Check the versions from `first_version`, by default all that the retained log covers.

    With `manifest_directory`, the output of `mtfed admin export-manifests`, it contacts no replica.
    """
    state = SiteState(state_directory)
    if manifest_directory is not None:
        return await _audit_export(state, ManifestExport(manifest_directory), first_version, report_progress)
    definition = state.read_definition()
    async with connect_site(state) as client:
        epoch = (await client.get_federation()).epoch
        # The log is read second, so that it covers every update up to the latest version.
        last_version = (await client.get_latest(definition)).version
        log = summarize_log(read_records(state_directory))
        log.start = log.start or Position(epoch, last_version)
        if first_version is None:
            first_version = await _find_version_after(client, definition, log.start, last_version)
        records = await client.list_versions(definition, first_version, last_version + 1 - first_version)
        return await _compare_versions(
            client.egress.identity,
            log,
            records,
            functools.partial(_fetch_entry, client),
            versions=range(first_version, last_version + 1),
            report_progress=report_progress,
        )


async def _audit_export(
    state: SiteState, export: ManifestExport, first_version: int | None, report_progress: ProgressCallback
) -> SiteAuditReport:
    identity, definition, index = state.read_identity(), state.read_definition(), export.read_index()
    trust = follow_chain(
        index.trust_chain, trusted=state.read_trust().record, ca_certificate=identity.ca_certificate
    )
    for record in index.records:
        verify_version(definition, record, trust)
    first_version, last = max(first_version or 0, index.records[0].version), index.records[-1]
    log = summarize_log(read_records(state.directory))
    log.start = log.start or Position(last.epoch, last.version)
    return await _compare_versions(
        identity,
        log,
        [record for record in index.records if record.version >= first_version],
        lambda record: asyncio.to_thread(
            lambda: extract_entry(export.read_manifest(record), identity.site_id)
        ),
        versions=range(first_version, last.version + 1),
        report_progress=report_progress,
    )


async def _compare_versions(
    identity: Identity,
    log: LogSummary,
    records: Sequence[VersionRecord],
    read_entry: Callable[[VersionRecord], Awaitable[SiteEntry]],
    *,
    versions: range,
    report_progress: ProgressCallback,
) -> SiteAuditReport:
    included_versions, uncovered_versions, discrepancies = [], [], []
    for index, record in enumerate(records, start=1):
        entry = await read_entry(record)
        digests = [update.receipt.digest for update in entry.updates]
        if digests:
            included_versions.append(record.version)
        is_unlogged = len(digests) == 1 and digests[0] not in log.updates
        if is_unlogged and not log.covers_version(Position(record.epoch, record.version)):
            uncovered_versions.append(record.version)
        elif discrepancy := _compare_entry(identity, record, entry, log):
            discrepancies.append(f"version {record.version} {discrepancy}")
        report_progress("Manifests", index, len(records))
    return SiteAuditReport(
        first_version=versions.start,
        last_version=versions.stop - 1,
        request_count=log.request_count,
        update_count=len(log.updates),
        included_versions=tuple(included_versions),
        uncovered_versions=tuple(uncovered_versions),
        discrepancies=tuple(discrepancies),
    )


async def _find_version_after(
    client: SiteClient, definition: Definition, position: Position, last_version: int
) -> int:
    """Bisect the history. The result is `last_version + 1` if no version is after `position`."""
    low, high = 1, last_version + 1
    while low < high:
        (record,) = await client.list_versions(definition, (low + high) // 2, 1)
        is_after = Position(record.epoch, record.version) > position
        low, high = (low, record.version) if is_after else (record.version + 1, high)
    return low


def summarize_log(records: Iterable[Record]) -> LogSummary:
    log, epoch = LogSummary(), 0
    for record in records:
        if isinstance(record, RequestRecord):
            log.request_count += 1
            epoch = max(epoch, record.known_version.epoch if record.known_version else 0)
        elif isinstance(record, UpdateRecord):
            log.updates[record.digest] = record
        elif isinstance(record, ResponseRecord) and (message := record.message):
            epoch = max(epoch, message.get("epoch", 0))
            if log.start is None and message.get("has_registered") is False:  # The site has never run.
                log.start, log.is_next_version_covered = Position(0, 0), True
            elif log.start is None and (latest := message.get("latest")):
                log.start = Position(max(epoch, latest["epoch"]), latest["version"])
                log.is_next_version_covered = message["assignment"] is not None
            receipt = message.get("receipt")
            if receipt and (update := log.updates.get(receipt["digest"])):
                log.acknowledged_rounds[update.epoch, update.round_number] = update.digest
    return log


def _compare_entry(
    identity: Identity, record: VersionRecord, entry: SiteEntry, log: LogSummary
) -> str | None:
    """Describe how the site's `entry` in the version `record` differs from what the site sent, if it does."""
    receipts = [update.receipt for update in entry.updates]
    tasks = {*entry.head_weights, *entry.withheld_tasks}
    if len(receipts) > 1:
        return f"lists {len(receipts)} updates of this site"
    if not receipts:
        if digest := log.acknowledged_rounds.get((record.epoch, record.round_number)):
            return f"omits the acknowledged update {digest}"
        return f"lists this site for the heads {sorted(tasks)} without an update" if tasks else None
    sent = log.updates.get(receipts[0].digest)
    if sent is None:
        return f"lists update {receipts[0].digest}, which is not in the egress log. " + _describe_signer(
            identity, receipts[0]
        )
    listed = (record.round_number, receipts[0].size, sorted(tasks))
    logged = (sent.round_number, sent.size, sorted(sent.reports))
    return None if listed == logged else f"lists the round, size and tasks {listed}, but the log has {logged}"


def _describe_signer(identity: Identity, receipt: Receipt) -> str:
    statement = create_update_statement(
        identity.federation_id,
        site_id=identity.site_id,
        round_number=receipt.round_number,
        digest=receipt.digest,
    )
    # An Ed25519 signature is deterministic.
    if any(credential.sign_statement(statement) == receipt.signature for credential in identity.credentials):
        return (
            "This site's key signed it, so a copy of the state directory has run, the directory was restored "
            "from an older copy, or records of the log were deleted"
        )
    return "This site's current key did not sign it"


async def _fetch_entry(client: SiteClient, record: VersionRecord) -> SiteEntry:
    site_id = client.egress.identity.site_id
    if record.header_hash:
        response = await client.call_endpoint(GET_PROOF, ProofRequest(version=record.version))
        return verify_entry(record, response.header, response.proof, site_id)
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "manifest"
        await client.download_manifest(record, path)
        return extract_entry(decode(path.read_bytes(), Manifest), site_id)
