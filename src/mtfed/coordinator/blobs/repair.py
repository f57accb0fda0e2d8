"""Keeping one replica's blobs complete: at a rejoin, after each round and in periodic scrubs."""

import asyncio
import contextlib
import logging

from mtfed.coordinator.alerts import AlertKind
from mtfed.coordinator.node import Node
from mtfed.protocol.base import decode, encode
from mtfed.protocol.cluster import BlobKey, MetadataDump
from mtfed.protocol.errors import ConfigurationError, FormatError, UnavailableError
from mtfed.protocol.manifest import RoundResult
from mtfed.storage import records
from mtfed.storage.metadata import MetadataStore
from mtfed.storage.records import RoundState
from mtfed.storage.seed import apply_seed

_VERIFIED_ROUND_COUNT = 64
"""A rejoin hashes the blobs of this many recent rounds. The scrub that follows it hashes all."""

_CHECK_BATCH_SIZE = 128

_logger = logging.getLogger(__name__)


async def catch_up(node: Node, store: MetadataStore) -> None:
    """Raise this replica's incarnation, then fetch every referenced blob. The disk may be old or empty.

    The order matters. Once the incarnation is raised, no transaction succeeds on the strength of an
    earlier acknowledgement from this replica, so the references that are read afterwards include every
    blob that depends on one.
    """
    view = node.view
    node.replicator.incarnation = None
    await _seed_store(node, store)
    await view.attach(store)
    if view.federation.epoch != node.configuration.epoch:
        raise ConfigurationError(
            f"{node.paths.configuration} has epoch {node.configuration.epoch}, "
            f"but the metadata has epoch {view.federation.epoch}"
        )
    await node.peers.update_addresses(view.replicas.values())
    key = records.REPLICA_PREFIX + node.configuration.name
    incarnation = await store.transact(
        conditions=view.get_conditions(key), puts={key: encode(node.peers.address)}
    )
    if incarnation is None:
        raise UnavailableError(f"the key {key} changed while the incarnation was being raised")
    await view.attach(store)
    record = view.round
    if record.state is not RoundState.FINISHED:
        update_keys = [records.get_update_key(receipt) for receipt in view.receipts.values()]
        # These are legitimately gone if the round has finished and expired in the meantime.
        await node.replicator.repair([records.get_plan_key(record), *update_keys])
    await repair_history(node, first_verified_round=record.round_number - _VERIFIED_ROUND_COUNT)
    await node.history.load_definition()
    node.get_signing_key()  # A replica with the wrong key stops now, and not at its first commit.
    node.replicator.incarnation = incarnation
    _logger.info("caught up", extra={"incarnation": incarnation, "version": record.latest.version})


async def repair_history(node: Node, *, first_verified_round: int) -> None:
    """Fetch the permanent blobs that are missing, or corrupt from `first_verified_round` on."""

    def select_damaged_blobs(keys: list[BlobKey]) -> list[BlobKey]:
        """Check a batch in one call, because a task per blob would occupy the event loop for minutes."""
        blobs = node.blobs
        return [
            key
            for key in keys
            if not (blobs.contains(key) if key.round_number < first_verified_round else blobs.verify(key))
        ]

    await node.replicator.repair(records.list_settings_blobs(node.view.settings))
    lost_keys = await node.replicator.repair(records.list_federation_blobs(node.view.federation))
    async for page in node.history.iterate_result_pages(0):
        keys = [key for result in page for key in records.list_result_blobs(result)]
        for start in range(0, len(keys), _CHECK_BATCH_SIZE):
            damaged_keys = await asyncio.to_thread(
                select_damaged_blobs, keys[start : start + _CHECK_BATCH_SIZE]
            )
            lost_keys += await node.replicator.repair(damaged_keys)
    if lost_keys:
        _report_lost_blobs(node, lost_keys)
    elif first_verified_round <= 0:
        node.alerts.clear_alert(AlertKind.LOST_BLOB)


async def repair_round(node: Node, result: RoundResult) -> None:
    """Fetch the blobs of a finished round whose pushes did not reach this replica."""
    if lost_keys := await node.replicator.repair(records.list_result_blobs(result), verifies=False):
        _report_lost_blobs(node, lost_keys)
    age = node.view.round.last_finished_round - result.round_number
    if result.plan_hash is not None and age < node.view.settings.settings.retained_round_count:
        with contextlib.suppress(UnavailableError):  # Only an audit or a recomputation needs these.
            update_keys = map(records.get_update_key, await node.history.get_receipts(result))
            await node.replicator.repair([records.get_plan_key(result), *update_keys], verifies=False)


def _report_lost_blobs(node: Node, lost_keys: list[BlobKey]) -> None:
    node.alerts.set_alert(
        AlertKind.LOST_BLOB,
        f"no reachable replica has {len(lost_keys)} permanent blobs, among them {lost_keys[0]}; "
        "copy them from a backup into the blob directory of any replica",
    )


async def _seed_store(node: Node, store: MetadataStore) -> None:
    seed_path = node.paths.seed
    if not (await store.get_range(records.ROUND_KEY)).entries:
        if not seed_path.exists():
            error_type = UnavailableError if node.peers.get_names() else ConfigurationError
            raise error_type(
                f"the metadata store is empty and {seed_path} does not exist; if the data directory was "
                "lost, run `mtfed coordinator restore`"
            )
        try:
            seed = decode(await asyncio.to_thread(seed_path.read_bytes), MetadataDump)
        except FormatError as error:
            raise FormatError(f"{seed_path} is corrupt: {error}") from error
        await apply_seed(store, seed)
    # A seed that outlived its store would silently restart the history in the same epoch.
    seed_path.unlink(missing_ok=True)
