"""Blobs that reach a peer in pieces."""

import asyncio
import contextlib
import errno
import os
from pathlib import Path

import aiohttp
import pytest
from msgspec.structs import replace

from mtfed.admin.audit import audit_federation
from mtfed.coordinator.blobs.piece_writer import PieceWriter
from mtfed.coordinator.blobs.replication import Replicator
from mtfed.coordinator.blobs.transfers import Receiver
from mtfed.coordinator.cluster.peer_api import (
    STORE_PIECES,
    Acknowledgement,
    StoreBlobRequest,
    StorePiecesRequest,
)
from mtfed.coordinator.processes.jobs import JobPool
from mtfed.protocol.base import hash_bytes
from mtfed.protocol.client import call_endpoint
from mtfed.protocol.cluster import BlobKey, BlobKind, Service
from mtfed.protocol.errors import ErrorCode, UnavailableError
from mtfed.protocol.settings import CodecSettings
from mtfed.site.link import LinkEstimator
from mtfed.storage.blobs import BlobStore
from mtfed.storage.records import get_step_key, get_update_key
from mtfed.storage.tls import create_client_context
from tests.coordinator.clusters import apply_settings, get_replica_blob_path, train_until
from tests.site.federation import wait_until
from tests.support.system import mount_file_system

DATA = os.urandom(30)
KEY = BlobKey(kind=BlobKind.UPDATE, round_number=5, digest=hash_bytes(DATA))
ACKNOWLEDGEMENT = Acknowledgement(name="replica-1", incarnation=1)


@pytest.fixture
def blobs(tmp_path):
    return BlobStore(tmp_path)


def create_piece(offset, *, data=DATA, transfer_id="first", slot="a"):
    piece = memoryview(data)[offset : offset + 10]
    return StoreBlobRequest(
        key=KEY, slot=slot, transfer_id=transfer_id, offset=offset, data=piece, is_last=offset == 20
    )


async def receive_piece(receiver, piece):
    """Return the next offset, None for an acknowledgement, or the error."""
    (response,) = await receiver.receive_pieces([piece], ACKNOWLEDGEMENT)
    return response.error or (None if response.acknowledgement else response.offset)


def count_partial_files(blobs):
    return len(list(blobs.temporary_directory.iterdir()))


async def test_blob_is_stored_only_at_its_last_piece_despite_repeats_and_gaps(blobs):
    receiver = Receiver(PieceWriter(blobs, JobPool()))
    offsets = [await receive_piece(receiver, create_piece(offset)) for offset in (0, 20, 10, 0, 10)]
    assert offsets == [10, 10, 20, 20, 20]
    assert not blobs.contains_blob(KEY)
    assert await receive_piece(receiver, create_piece(20)) is None
    assert (blobs.get_blob(KEY), count_partial_files(blobs)) == (DATA, 0)


async def test_corrupt_transfer_is_refused_and_does_not_affect_another_of_the_same_key(blobs):
    receiver = Receiver(PieceWriter(blobs, JobPool()))
    for offset in (0, 10):
        await receive_piece(receiver, create_piece(offset))
        await receive_piece(receiver, create_piece(offset, data=bytes(30), transfer_id="second", slot="b"))
    corrupt, intact = await receiver.receive_pieces(
        [create_piece(20, transfer_id="second", slot="b"), create_piece(20)], ACKNOWLEDGEMENT
    )
    assert "has hash" in corrupt.error
    assert (corrupt.acknowledgement, intact.acknowledgement) == (None, ACKNOWLEDGEMENT)
    assert (blobs.get_blob(KEY), count_partial_files(blobs)) == (DATA, 0)


async def test_abandoned_transfers_take_one_file_per_slot_until_their_round_finishes(blobs):
    receiver = Receiver(PieceWriter(blobs, JobPool()))
    for index in range(20):
        await receive_piece(receiver, create_piece(0, transfer_id=str(index), slot="ab"[index % 2]))
    receiver.discard_transfers(4)
    assert count_partial_files(blobs) == 2
    receiver.discard_transfers(5)
    assert count_partial_files(blobs) == 0
    assert await receive_piece(receiver, create_piece(10, transfer_id="18")) == 0


async def test_transfer_has_one_writer_and_leaves_no_file_if_discarded_during_a_write(blobs):
    receiver = Receiver(PieceWriter(blobs, JobPool()))
    writes = [asyncio.create_task(receive_piece(receiver, create_piece(0))) for _ in range(2)]
    await asyncio.sleep(0)
    receiver.discard_transfers(5)
    assert await asyncio.gather(*writes) == [10, "an earlier piece is still being written"]
    assert count_partial_files(blobs) == 0


async def test_forwarded_updates_are_durable_on_a_bare_majority(start_cluster):
    codec = CodecSettings(uplink_bits=32, downlink_bits=32)
    cluster = await start_cluster(replica_count=3, site_count=3, last_version=1, codec=codec)
    await cluster.wait_for_version(1)
    await cluster.replicas["replica-1"].kill()
    await train_until(cluster, 3)

    updates = (await cluster.admin.get_manifest(3)).updates
    assert len(updates) == 3
    for receipt in (update.receipt for update in updates):
        assert receipt.size > LinkEstimator().get_piece_size(acknowledged_size=0, unsent_size=receipt.size)
        for name in ("replica-2", "replica-3"):
            assert (
                hash_bytes(
                    get_replica_blob_path(cluster.replicas[name], get_update_key(receipt)).read_bytes()
                )
                == receipt.digest
            )
    assert (await audit_federation(cluster.admin)).violations == ()


async def test_a_partial_blob_on_a_read_only_disk_is_discarded_without_an_error(blobs, monkeypatch):
    def fail_deletion(path, **_):
        raise OSError(errno.EROFS, os.strerror(errno.EROFS), str(path))

    receiver, is_discarded = Receiver(PieceWriter(blobs, JobPool())), False
    await receive_piece(receiver, create_piece(0))
    with monkeypatch.context() as patch, contextlib.suppress(OSError):
        patch.setattr(Path, "unlink", fail_deletion)
        receiver.discard_transfers(KEY.round_number)
        is_discarded = True
    assert is_discarded
    assert [await receive_piece(receiver, create_piece(offset)) for offset in (0, 10, 20)] == [10, 20, None]


async def test_a_replica_with_a_partial_blob_outlasts_a_read_only_mount(start_cluster):
    cluster = await start_cluster(replica_count=3, site_count=2, last_version=1)
    await cluster.wait_for_version(1)
    replica = cluster.replicas["replica-3"]
    piece = replace(create_piece(0), key=replace(KEY, round_number=cluster.last_round + 1))
    connector = aiohttp.TCPConnector(ssl=create_client_context(cluster.replicas["replica-1"].paths))
    async with aiohttp.ClientSession(connector=connector) as session:
        request = StorePiecesRequest(pieces=(piece,))
        await call_endpoint(session, replica.address.get_url(Service.PEER), STORE_PIECES, request)
    with mount_file_system(replica.paths.blob_directory, "--bind", "-o", "ro", replica.paths.blob_directory):
        await apply_settings(cluster, last_version=2)
        await wait_until(
            lambda: not replica.is_running or "maintain_blobs failed" in replica.log_path.read_text()
        )
        assert replica.is_running
        await cluster.wait_for_version(2)
    path = get_replica_blob_path(replica, get_step_key(await cluster.admin.get_version(2)))
    await cluster.wait_until(path.exists, "the repair")


async def test_a_catch_up_skips_a_later_snapshot_but_not_the_initial_one(blobs):
    class CatchingUpPeers:
        majority = 2

        def get_names(self):
            return ["catching-up", "stopped"]

        async def fetch_blob(self, name, _):
            if name == "stopped":
                raise UnavailableError("no response")
            return ErrorCode.NOT_CAUGHT_UP

    replicator = Replicator(blobs, CatchingUpPeers(), JobPool())
    initial, later = (
        BlobKey(kind=BlobKind.SNAPSHOT, round_number=number, digest=KEY.digest) for number in (0, 64)
    )
    assert await replicator.repair_blobs([later], skips_undecided=True) == []
    with pytest.raises(UnavailableError, match="cannot fetch blob"):
        await replicator.repair_blobs([initial], skips_undecided=True)
