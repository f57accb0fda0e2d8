"""The metadata that a new cluster starts from: version 0, or a backup in a new epoch."""

import contextlib
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from mtfed.codec import Model, iterate_snapshot_parts, measure_snapshot_size
from mtfed.protocol.accounts import Accounts, ChangeRecord
from mtfed.protocol.base import decode, encode, hash_bytes
from mtfed.protocol.cluster import BlobKey, MetadataDump, ReplicaPaths
from mtfed.protocol.definition import Definition
from mtfed.protocol.errors import FormatError, RefusalReason
from mtfed.protocol.listings import Tags
from mtfed.protocol.manifest import Manifest, Refusal, RoundResult
from mtfed.protocol.rounds import Receipt
from mtfed.protocol.trust import TrustChain
from mtfed.storage import records
from mtfed.storage.blobs import BlobStore
from mtfed.storage.checksums import read_hashed_file, write_hashed_file
from mtfed.storage.metadata import ABSENT, MetadataStore, take_batch
from mtfed.storage.records import FederationRecord, RoundRecord, RoundState, SettingsRecord

ROUNDS_PER_EPOCH = 10_000_000
"""Each epoch has its own range of round numbers, so none is reused after a restore."""


def write_genesis(
    paths: ReplicaPaths,
    *,
    definition: Definition,
    manifest: Manifest,
    initial_model: Model,
    signing_key: Ed25519PrivateKey,
) -> None:
    """Write the blobs and the seed of version 0 into a replica's data directory."""
    version = records.create_version_record(
        manifest,
        snapshot_size=measure_snapshot_size(initial_model),
        step_size=0,
        federation_id=definition.federation_id,
        signing_key=signing_key,
    )
    federation = FederationRecord(
        epoch=1,
        definition_hash=manifest.definition_hash,
        initial_snapshot_hash=manifest.model_hash if definition.has_initial_snapshot else None,
    )
    blobs = BlobStore(paths.blob_directory)
    blobs.put_blob(records.get_definition_key(federation), encode(definition))
    blobs.put_blob(records.get_manifest_key(version), encode(manifest))
    if definition.has_initial_snapshot:
        blobs.put_blob(records.get_snapshot_key(version), iterate_snapshot_parts(initial_model))
    entries = {
        records.FEDERATION_KEY: encode(federation),
        records.SETTINGS_KEY: encode(SettingsRecord(settings=manifest.settings)),
        records.ROUND_KEY: encode(RoundRecord(round_number=0, state=RoundState.FINISHED, latest=version)),
        **records.encode_result(RoundResult(round_number=0, version=version)),
    }
    write_hashed_file(paths.seed, MetadataDump(entries=entries))


def read_seed(path: Path) -> MetadataDump:
    """Raise `FormatError` if the seed is corrupt."""
    with contextlib.suppress(FormatError):  # Format version 1 has no hash.
        if (seed := decode(path.read_bytes(), MetadataDump)).format_version == 1:
            return seed
    return read_hashed_file(path, MetadataDump)


def _select_values(dump: MetadataDump, prefix: str) -> list[bytes]:
    return [value for key, value in sorted(dump.entries.items()) if key.startswith(prefix)]


def get_federation(dump: MetadataDump) -> FederationRecord:
    return decode(dump.entries[records.FEDERATION_KEY], FederationRecord)


def get_round(dump: MetadataDump) -> RoundRecord:
    return decode(dump.entries[records.ROUND_KEY], RoundRecord)


def get_tags(dump: MetadataDump) -> Tags:
    """Return the tags of the versions in `dump`, from which a recovery may have dropped the newest."""
    tags = decode(dump.entries.get(records.TAGS_KEY, encode(Tags())), Tags)
    latest_version = get_round(dump).latest.version
    return Tags(
        versions={tag: version for tag, version in tags.versions.items() if version <= latest_version}
    )


def get_accounts(dump: MetadataDump) -> Accounts:
    return decode(dump.entries.get(records.ACCOUNTS_KEY, encode(Accounts())), Accounts)


def list_changes(dump: MetadataDump) -> list[ChangeRecord]:
    return [decode(value, ChangeRecord) for value in _select_values(dump, records.CHANGE_PREFIX)]


def get_trust_chain(dump: MetadataDump) -> TrustChain:
    return decode(dump.entries.get(records.TRUST_KEY, encode(TrustChain())), TrustChain)


def get_sites(dump: MetadataDump) -> dict[str, records.SiteRecord]:
    return {
        key.removeprefix(records.SITE_PREFIX): decode(value, records.SiteRecord)
        for key, value in dump.entries.items()
        if key.startswith(records.SITE_PREFIX)
    }


def list_results(dump: MetadataDump) -> list[RoundResult]:
    return [decode(value, RoundResult) for value in _select_values(dump, records.RESULT_PREFIX)]


def list_referenced_blobs(dump: MetadataDump) -> list[BlobKey]:
    """Return the permanent blobs, from which every version in `dump` can be rebuilt."""
    keys = records.list_federation_blobs(get_federation(dump))
    return keys + [key for result in list_results(dump) for key in records.list_result_blobs(result)]


def create_restored_dump(
    dump: MetadataDump, *, epoch: int, trust_chain: TrustChain
) -> tuple[MetadataDump, dict[BlobKey, bytes]]:
    """Return the seed of `epoch`, and the new blobs that it refers to.

    A round that was unfinished in `dump` is refused, with the receipts that it had.
    """
    federation = get_federation(dump)
    assert epoch > federation.epoch, f"epoch {epoch} does not follow epoch {federation.epoch}"
    kept_prefixes = (
        records.HISTORY_PREFIX,
        records.CHANGE_PREFIX,
        records.SITE_PREFIX,
        records.SETTINGS_KEY,
        records.ACCOUNTS_KEY,
    )
    entries = {key: value for key, value in dump.entries.items() if key.startswith(kept_prefixes)}
    blobs = {}
    current = get_round(dump)
    if current.state is not RoundState.FINISHED:
        receipts: dict[str, Receipt] = {}
        for value in _select_values(dump, records.RECEIPT_PREFIX):
            records.add_receipts(receipts, value)
        refusal = encode(
            Refusal(
                epoch=federation.epoch,
                round_number=current.round_number,
                reason=RefusalReason.RESTORED,
                message=f"the round was unfinished in the backup from which epoch {epoch} started",
                receipts=tuple(receipts[site_id] for site_id in sorted(receipts)),
            )
        )
        result = RoundResult(
            round_number=current.round_number, refusal_hash=hash_bytes(refusal), update_count=len(receipts)
        )
        blobs[records.get_refusal_key(result)] = refusal
        entries |= records.encode_result(result)
    entries[records.TAGS_KEY] = encode(get_tags(dump))
    entries[records.TRUST_KEY] = encode(trust_chain)
    entries[records.FEDERATION_KEY] = encode(replace(federation, epoch=epoch))
    entries[records.ROUND_KEY] = encode(
        replace(
            current, round_number=(epoch - 1) * ROUNDS_PER_EPOCH, state=RoundState.FINISHED, plan_hash=None
        )
    )
    return MetadataDump(entries=entries), blobs


async def apply_seed(store: MetadataStore, seed: MetadataDump) -> None:
    """Write `seed` unless the store is seeded. Several replicas may do so at once.

    `ROUND_KEY` is written last, and its absence is the condition of every transaction.
    """
    items = iter(sorted(seed.entries.items(), key=lambda item: item[0] == records.ROUND_KEY))
    while batch := take_batch(items):
        if await store.commit_transaction(conditions={records.ROUND_KEY: ABSENT}, puts=batch) is None:
            return
