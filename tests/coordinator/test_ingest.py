"""An update's own signature is checked once, when its last byte has arrived."""

import pytest

from mtfed.admin.audit import audit_federation
from mtfed.protocol import site_api
from mtfed.protocol.base import hash_bytes
from mtfed.protocol.cluster import BlobKind
from mtfed.protocol.errors import ErrorCode, RequestError
from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.egress import UnloggedEgress
from mtfed.site.configuration import NetworkSettings
from mtfed.site.rounds.participation import PendingUpdate
from mtfed.site.state import read_file
from tests.coordinator.clusters import apply_settings, list_blob_paths


async def test_an_update_with_a_wrong_signature_gets_no_receipt_and_does_not_block_the_site(start_cluster):
    cluster = await start_cluster(site_count=2, minimum_site_count=3, last_version=1)
    replica = cluster.replicas["replica-1"]
    with cluster.breakpoints.arm_breakpoint(Failpoint.SITE_UPDATE_STORED, lambda _: True) as arrival:
        await apply_settings(cluster, minimum_site_count=2)
        state = cluster.sites[
            (await cluster.supervise_operation(arrival, "a stored update")).arrival.name
        ].state
        payload = read_file(state.pending_update_path, PendingUpdate).payload
        digest, middle = hash_bytes(payload), len(payload) // 2
        async with UnloggedEgress(state.read_identity(), NetworkSettings(proxy="")) as egress:

            async def send_piece(signature, start, end):
                request = site_api.UploadRequest(
                    round_number=1,
                    digest=digest,
                    size=len(payload),
                    signature=signature,
                    uplink_kilobits_per_second=None,
                    offset=start,
                    data=payload[start:end],
                )
                return await egress.call_endpoint(replica.url, site_api.UPLOAD, request, timeout_seconds=120)

            response = await send_piece(egress.sign_update(1, digest), 0, middle)
            assert (response.offset, response.receipt) == (middle, None)
            for signature, start, end in [
                (bytes(64), middle, len(payload)),
                # Status requests, which can also complete an upload that has every byte.
                (egress.sign_update(2, digest), 0, 0),
                (egress.sign_update(1, hash_bytes(b"another update")), 0, 0),
            ]:
                with pytest.raises(RequestError, match="the signature of the update") as refusal:
                    await send_piece(signature, start, end)
                assert refusal.value.code is ErrorCode.UNAUTHORIZED
        assert not [path for path in list_blob_paths(replica, BlobKind.UPDATE) if digest in path.name]
    await cluster.wait_for_version(1)

    assert digest in [receipt.digest for receipt in (await cluster.admin.get_manifest(1)).receipts]
    assert (await audit_federation(cluster.admin)).violations == ()  # It verifies each receipt's signature.
