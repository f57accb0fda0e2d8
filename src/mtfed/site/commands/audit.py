"""`mtfed site audit`: compares the site's egress log with the coordinator's signed manifests."""

import tempfile
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

from mtfed.protocol.base import Struct, decode
from mtfed.protocol.manifest import Manifest, VersionRecord
from mtfed.runtime.progress import ProgressCallback, ignore_progress
from mtfed.site.client import SiteClient, connect_site
from mtfed.site.egress_log import read_records
from mtfed.site.records import InstallRecord, Record, RequestRecord, ResponseRecord, UpdateRecord
from mtfed.site.state import SiteState


class SiteAuditReport(Struct, frozen=True, kw_only=True):
    first_version: int
    last_version: int
    request_count: int
    update_count: int
    """The updates in the log. Those of refused or missed rounds are in no version."""
    included_versions: tuple[int, ...]
    discrepancies: tuple[str, ...]


@dataclass
class LogSummary:
    request_count: int = 0
    first_version: int | None = None
    """The version that the site had installed where the retained log begins."""
    updates: dict[str, UpdateRecord] = field(default_factory=dict)
    """By digest."""
    acknowledged_rounds: dict[tuple[int, int], str] = field(default_factory=dict)
    """The digest of each receipt, by epoch and round."""


async def audit_site(
    state_directory: Path,
    *,
    first_version: int | None = None,
    report_progress: ProgressCallback = ignore_progress,
) -> SiteAuditReport:
    """Check the versions from `first_version`, by default all that the retained log covers."""
    state = SiteState(state_directory)
    definition = state.read_definition()
    included_versions, discrepancies = [], []
    async with connect_site(state) as client:
        site_id = client.egress.identity.site_id
        # The log is read second, so that it covers every update up to the latest version.
        last_version = (await client.get_latest(definition)).version
        log = summarize_log(read_records(state_directory))
        if first_version is None:
            first_version = 1 if log.first_version is None else log.first_version + 1
        records = await client.list_versions(definition, first_version, last_version + 1 - first_version)
        for index, record in enumerate(records, start=1):
            manifest = await _fetch_manifest(client, record)
            if any(receipt.site_id == site_id for receipt in manifest.receipts):
                included_versions.append(record.version)
            if discrepancy := compare_manifest(site_id, manifest, log):
                discrepancies.append(f"version {record.version} {discrepancy}")
            report_progress("Manifests", index, len(records))
    return SiteAuditReport(
        first_version=first_version,
        last_version=last_version,
        request_count=log.request_count,
        update_count=len(log.updates),
        included_versions=tuple(included_versions),
        discrepancies=tuple(discrepancies),
    )


def summarize_log(records: Iterable[Record]) -> LogSummary:
    log = LogSummary()
    for record in records:
        if isinstance(record, RequestRecord):
            log.request_count += 1
        elif isinstance(record, InstallRecord) and log.first_version is None:
            log.first_version = record.version
        elif isinstance(record, UpdateRecord):
            log.updates[record.digest] = record
        elif isinstance(record, ResponseRecord) and record.message:
            receipt = record.message.get("receipt")
            if receipt and (update := log.updates.get(receipt["digest"])):
                log.acknowledged_rounds[update.epoch, update.round_number] = update.digest
    return log


def compare_manifest(site_id: str, manifest: Manifest, log: LogSummary) -> str | None:
    """Describe how what `manifest` attributes to the site differs from what the site sent, if it does."""
    receipts = [receipt for receipt in manifest.receipts if receipt.site_id == site_id]
    tasks = {*manifest.list_applied_tasks(site_id), *manifest.list_withheld_tasks(site_id)}
    if len(receipts) > 1:
        return f"lists {len(receipts)} updates of this site"
    if not receipts:
        if digest := log.acknowledged_rounds.get((manifest.epoch, manifest.round_number)):
            return f"omits the acknowledged update {digest}"
        return f"lists this site for the heads {sorted(tasks)} without an update" if tasks else None
    sent = log.updates.get(receipts[0].digest)
    if sent is None:
        return f"lists update {receipts[0].digest}, which is not in the egress log"
    listed = (manifest.round_number, receipts[0].size, sorted(tasks))
    logged = (sent.round_number, sent.size, sorted(sent.reports))
    return None if listed == logged else f"lists the round, size and tasks {listed}, but the log has {logged}"


async def _fetch_manifest(client: SiteClient, record: VersionRecord) -> Manifest:
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "manifest"
        await client.download_manifest(record, path)
        return decode(path.read_bytes(), Manifest)
