"""One replica of three that cannot work never halts the rounds, and a halt is shown."""

import asyncio
import contextlib
import contextvars

import pytest

from mtfed.admin.client import AdminClient
from mtfed.protocol import site_api
from mtfed.protocol.cluster import PORT_COUNT, Service
from mtfed.protocol.endpoint import Empty
from mtfed.protocol.errors import UnavailableError
from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.cluster import ClusterOptions
from mtfed.simulation.faults.partition import Partition, ReplicaNetwork
from mtfed.site.client import connect_site
from tests.coordinator.clusters import apply_settings
from tests.coordinator.hanging_disk import MARKER_NAME
from tests.site.federation import wait_until

HANGING_DISK = ClusterOptions(replica_modules=["tests.coordinator.hanging_disk"])


@pytest.fixture
def block_ports(monkeypatch):
    """`block_ports(replica, *services)` drops the data of the inbound connections of those services."""
    relay_connection, blocked_ports = ReplicaNetwork._relay_connection, set()
    relayed_port = contextvars.ContextVar("relayed_port")

    async def relay_with_port(network, relay, connection):
        relayed_port.set(relay.upstream_port)
        await relay_connection(network, relay, connection)

    def find_partition(_network, _direction):
        return Partition(frozenset()) if relayed_port.get() in blocked_ports else None

    monkeypatch.setattr(ReplicaNetwork, "_relay_connection", relay_with_port)
    monkeypatch.setattr(ReplicaNetwork, "_find_partition", find_partition)
    return lambda replica, *services: blocked_ports.update(
        replica.address.port + PORT_COUNT + service for service in services
    )


async def wait_until_sites_are_refused(cluster, replica, message):
    async def is_refused():
        try:
            await client.egress.call_endpoint(
                replica.url, site_api.GET_FEDERATION, Empty(), timeout_seconds=30
            )
        except UnavailableError as error:
            return message in str(error)
        return False

    async with connect_site(cluster.sites["site-000"].state) as client:
        await wait_until(is_refused)


async def start_sites_beside_blocked_leader(start_cluster, small_cohort, block_ports, *services):
    cluster = await start_cluster(replica_count=3, last_version=2, options=ClusterOptions(has_relays=True))

    async def find_leader():
        return [item.address.name for item in (await cluster.admin.get_status()).replicas if item.is_leader]

    leader = cluster.replicas[(await wait_until(find_leader))[0]]
    block_ports(leader, *services)
    await cluster.add_sites({path.name: path for path in sorted((small_cohort / "sites").iterdir())[:6]})
    return cluster, leader


async def test_rounds_continue_if_the_leader_accepts_no_connection(block_ports, start_cluster, small_cohort):
    cluster, _ = await start_sites_beside_blocked_leader(
        start_cluster, small_cohort, block_ports, Service.API, Service.PEER
    )
    await cluster.wait_for_version(2, timeout_seconds=120)


async def test_a_replica_that_gets_no_reports_excludes_no_running_site(
    block_ports, start_cluster, small_cohort
):
    _, replica = await start_sites_beside_blocked_leader(
        start_cluster, small_cohort, block_ports, Service.PEER
    )

    async def exclude_absent_sites():
        with contextlib.suppress(UnavailableError):  # It is refused just after a replica's start.
            return [await replica.admin.exclude_absent_sites()]

    assert await wait_until(exclude_absent_sites) == [()]


async def test_another_replica_leads_while_the_disk_of_the_leader_hangs(start_cluster):
    cluster = await start_cluster(replica_count=3, site_count=2, last_version=1, options=HANGING_DISK)
    await cluster.wait_for_version(1)
    replica = cluster.replicas[cluster.get_leader_name()]
    async with cluster.hold_rounds():
        await apply_settings(cluster, last_version=3)
        (replica.paths.data_directory / MARKER_NAME).touch()
    await cluster.wait_for_version(3, timeout_seconds=120)
    await wait_until_sites_are_refused(cluster, replica, "a write to the disk")


async def test_a_replica_that_reaches_no_peer_port_sends_its_sites_to_the_others(block_ports, start_cluster):
    cluster = await start_cluster(
        replica_count=3, site_count=2, last_version=1, options=ClusterOptions(has_relays=True)
    )
    await cluster.wait_for_version(1)
    replica, *others = cluster.replicas.values()
    for other in others:
        block_ports(other, Service.PEER)
    await wait_until_sites_are_refused(cluster, replica, "cannot reach the peer ports")


async def test_sites_that_every_replica_refuses_are_not_absent(block_ports, start_cluster):
    cluster = await start_cluster(
        replica_count=3, site_count=2, last_version=1, options=ClusterOptions(has_relays=True)
    )
    await cluster.wait_for_version(1)
    for replica in cluster.replicas.values():
        block_ports(replica, Service.PEER)

    async def list_silent_outcomes():
        sites = (await replica.admin.get_status()).sites
        return not any(site.is_available for site in sites) and [site.outcome for site in sites]

    await wait_until_sites_are_refused(cluster, replica, "cannot reach the peer ports")
    assert await wait_until(list_silent_outcomes) == ["unknown"] * 2
    assert await cluster.admin.is_cluster_ready()  # So a restore is still a drill.


async def test_no_site_is_excluded_while_an_isolated_replica_may_hold_its_poll(start_cluster):
    """A paused replica and stopped sites are as silent as an isolated replica with running sites."""
    cluster = await start_cluster(replica_count=3, site_count=2, last_version=1)
    await cluster.wait_for_version(1)
    replica = cluster.replicas["replica-1"]

    async def exclude_absent_sites():
        try:
            return [await client.exclude_absent_sites()]
        except UnavailableError as error:
            return "may still be connected" in str(error) and ["refused"]

    async def are_sites_absent():
        with contextlib.suppress(UnavailableError):
            return all(site.outcome == "absent" for site in (await client.get_status()).sites)

    async with AdminClient(cluster.admin_directory, urls=[replica.url], timeout_seconds=0) as client:
        assert await wait_until(exclude_absent_sites) == [()]
        cluster.replicas["replica-3"].pause()
        for site in cluster.sites.values():
            await site.kill()
        await wait_until(are_sites_absent)
        assert await wait_until(exclude_absent_sites) == ["refused"]


async def test_the_status_shows_that_the_only_replica_hangs(start_cluster):
    cluster = await start_cluster(site_count=2, last_version=1, options=HANGING_DISK)
    await cluster.wait_for_version(1)
    async with cluster.hold_rounds():
        await apply_settings(cluster, last_version=2)
        (marker := cluster.replicas["replica-1"].paths.data_directory / MARKER_NAME).touch()

    async def get_stalled_status():
        return (status := await cluster.admin.get_status()).is_stalled and status

    status = await wait_until(get_stalled_status)
    assert "cannot advance the round" in status.alerts[0] and "disk" in status.replicas[0].alerts[0]
    marker.unlink()
    await cluster.wait_for_version(2)


async def test_a_leader_that_is_paused_after_the_seal_refuses_no_round(start_cluster):
    cluster = await start_cluster(site_count=5, last_version=1)
    await cluster.wait_for_version(1)
    with cluster.breakpoints.arm_breakpoint(Failpoint.SEAL_WRITTEN, lambda _: True) as hold:
        await apply_settings(cluster, last_version=2)
        await cluster.supervise_operation(hold, "the seal of round 2")
        await asyncio.sleep(35)  # It outlasts the wait for the key holders' answers.
    await cluster.wait_for_version(2)
    assert cluster.last_round == 2
