"""Protocol records with placeholder hashes and signatures."""

from msgspec.structs import replace

from mtfed.protocol.manifest import VersionRecord
from mtfed.protocol.rounds import Receipt, UpdateSummary

DIGEST = "0" * 64


def create_version_record(version, **changes):
    record = VersionRecord(
        epoch=1,
        version=version,
        round_number=version,
        manifest_hash=DIGEST,
        model_hash=DIGEST,
        snapshot_size=1,
        step_hash=DIGEST,
        step_size=1,
        stale_tasks=(),
    )
    return replace(record, **changes)


def create_receipt(site_id, *, round_number, tasks):
    return Receipt(
        site_id=site_id,
        round_number=round_number,
        digest=DIGEST,
        size=1,
        public_key=bytes(32),
        signature=bytes(64),
        summary=UpdateSummary(tasks=tasks),
    )
