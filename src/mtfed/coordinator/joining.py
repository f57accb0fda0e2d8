"""What a replica does before it serves: it seeds an empty metadata store, and fetches what it missed."""

import asyncio
import logging
from pathlib import Path

from msgspec.structs import replace

from mtfed.coordinator.blobs.history import History
from mtfed.coordinator.blobs.repair import BlobRepair
from mtfed.coordinator.blobs.replication import Replicator
from mtfed.coordinator.cluster.credentials import Credentials
from mtfed.coordinator.cluster.peers import Peers
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.protocol.base import encode
from mtfed.protocol.cluster import ReplicaConfiguration, ReplicaPaths
from mtfed.protocol.errors import ConfigurationError, FormatError, UnavailableError
from mtfed.storage import records
from mtfed.storage.files import translate_write_errors
from mtfed.storage.metadata import MetadataStore
from mtfed.storage.records import METADATA_VERSION, RoundState
from mtfed.storage.seed import apply_seed, read_seed

_logger = logging.getLogger(__name__)


async def catch_up_replica(
    store: MetadataStore,
    *,
    paths: ReplicaPaths,
    configuration: ReplicaConfiguration,
    view: ClusterView,
    peers: Peers,
    credentials: Credentials,
    replicator: Replicator,
    history: History,
    repair: BlobRepair,
) -> None:
    """Raise this replica's incarnation, then verify or fetch every retained blob. The disk may be faulty.

    The order matters. Once the incarnation is raised, no transaction succeeds on the strength of an
    earlier acknowledgement from this replica, so the references that are read afterwards include every
    blob that depends on one.
    """
    replicator.incarnation = None
    await asyncio.to_thread(replicator.blobs.create_directories)
    await repair.discard_missing_files()
    await _seed_store(store, paths.seed, has_peers=bool(peers.get_names()))
    await view.attach_store(store)
    if view.federation.epoch != configuration.epoch:
        raise ConfigurationError(
            f"{paths.configuration} has epoch {configuration.epoch}, "
            f"but the metadata has epoch {view.federation.epoch}"
        )
    await peers.update_addresses(view.replicas.values())
    key = records.REPLICA_PREFIX + configuration.name
    puts = {key: encode(peers.address)}
    if view.federation.format_version < METADATA_VERSION:
        puts[records.FEDERATION_KEY] = encode(replace(view.federation, format_version=METADATA_VERSION))
    incarnation = await store.commit_transaction(conditions=view.get_conditions(key), puts=puts)
    if incarnation is None:
        raise UnavailableError(f"the key {key} changed while the incarnation was being raised")
    await view.attach_store(store)
    record = view.round
    if record.state is not RoundState.FINISHED:
        update_keys = [
            records.get_update_key(receipt) for receipt in (*view.receipts.values(), *view.answers.values())
        ]
        update_keys = await replicator.select_required_updates(update_keys)
        # These are legitimately gone if the round has finished and expired in the meantime.
        await replicator.repair_blobs([records.get_plan_key(record), *update_keys])
    await repair.repair_all_blobs()
    await history.load_definition()
    credentials.get_signing_key(history.definition)  # A wrong key stops the replica now, not at a commit.
    replicator.incarnation = incarnation
    _logger.info("caught up", extra={"incarnation": incarnation, "version": record.latest.version})


async def _seed_store(store: MetadataStore, seed_path: Path, *, has_peers: bool) -> None:
    if not (await store.get_range(records.ROUND_KEY)).entries:
        if not seed_path.exists():
            error_type = UnavailableError if has_peers else ConfigurationError
            raise error_type(
                f"the metadata store is empty and {seed_path} does not exist; if the data directory was "
                "lost, run `mtfed coordinator restore`"
            )
        try:
            seed = await asyncio.to_thread(read_seed, seed_path)
        except FormatError as error:
            if has_peers:
                raise UnavailableError(f"waiting for another replica's seed, because {error}") from error
            raise
        await apply_seed(store, seed)
    # A seed that outlived its store would silently restart the history in the same epoch.
    with translate_write_errors(seed_path):
        seed_path.unlink(missing_ok=True)
