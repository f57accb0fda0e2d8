"""Every replica refuses a revoked site, also one that was paused or down during the revocation."""

import asyncio
import contextlib

import pytest

from mtfed.protocol import site_api
from mtfed.protocol.endpoint import Empty
from mtfed.protocol.errors import ErrorCode, RequestError
from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.egress import UnloggedEgress
from mtfed.site.client import SiteClient
from mtfed.site.configuration import NetworkSettings
from mtfed.site.rounds.participation import PendingUpdate
from mtfed.site.rounds.upload import upload_update
from mtfed.site.state import read_file
from tests.coordinator.clusters import train_until


@contextlib.asynccontextmanager
async def connect_to_replica(site, replica):
    network = NetworkSettings(proxy="", urls=(replica.url,))
    async with UnloggedEgress(site.state.read_identity(), network) as egress:
        yield SiteClient(egress)


async def assert_refused(request):
    with pytest.raises(RequestError) as error:
        await request
    assert error.value.code == ErrorCode.REVOKED


async def assert_every_request_is_refused(client, pending, record, path):
    await assert_refused(
        client.download_artifact(record.version, "step", path, digest=record.step_hash, size=record.step_size)
    )
    await assert_refused(upload_update(client, round_number=pending.round_number, payload=pending.payload))
    round_number = pending.round_number
    for endpoint, request in (
        (site_api.GET_FEDERATION, Empty()),
        (site_api.POLL, site_api.PollRequest(handled_round=0, wait_seconds=0)),
        (site_api.LIST_VERSIONS, site_api.VersionsRequest(first_version=0, version_count=1)),
        (site_api.REGISTER_TASKS, site_api.RegisterTasksRequest(label_counts={"mortality": 100})),
        (site_api.GET_OUTCOME, site_api.OutcomeRequest(round_number=round_number)),
        (site_api.PROBE, site_api.ProbeRequest(padding=b"", response_size=0)),
    ):
        await assert_refused(client.call_endpoint(endpoint, request))


@pytest.mark.parametrize("fault", ["pause", "kill"])
async def test_every_replica_refuses_a_site_that_is_revoked_mid_round(start_cluster, tmp_path, fault):
    cluster = await start_cluster(replica_count=3, site_count=3, last_version=1, round_seconds=30)
    await cluster.wait_for_version(1)
    site = cluster.sites["site-000"]
    with cluster.breakpoints.arm_breakpoint(
        Failpoint.SITE_UPDATE_STORED, lambda arrival: arrival.name == site.name
    ) as hold:
        training = asyncio.create_task(train_until(cluster, 2))
        await cluster.supervise_operation(asyncio.shield(hold), "an update")
        pending = read_file(site.state.pending_update_path, PendingUpdate)
        await site.kill()
    absent = next(replica for name, replica in cluster.replicas.items() if name != cluster.get_leader_name())

    async with connect_to_replica(site, absent) as absent_client:
        first = (await absent_client.list_versions(await cluster.admin.get_definition(), 1, 1))[0]
        if fault == "pause":
            absent.pause()
        else:
            await absent.kill()
        await cluster.admin.revoke_site(site.name)
        for replica in cluster.replicas.values():
            if replica is not absent:
                async with connect_to_replica(site, replica) as client:
                    await assert_refused(client.call_endpoint(site_api.GET_FEDERATION, Empty()))
                    await assert_every_request_is_refused(client, pending, first, tmp_path / "step")
        await training

        # The replica's first request asks for a version that was committed after the revocation.
        second = await cluster.admin.get_version(2)
        requests = asyncio.create_task(
            assert_every_request_is_refused(absent_client, pending, second, tmp_path / "step")
        )
        await asyncio.sleep(0)
        if fault == "pause":
            absent.resume()
        else:
            await absent.start()
        await cluster.supervise_operation(requests, "the refusals")

    manifest = await cluster.admin.get_manifest(2)
    assert [update.receipt.site_id for update in manifest.updates] == ["site-001", "site-002"]
