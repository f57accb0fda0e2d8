"""Within the documented limits a cluster works, and beyond them a command is refused at once."""

import asyncio

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from mtfed.admin.client import AdminClient
from mtfed.coordinator.api import serving
from mtfed.coordinator.metrics import Metrics
from mtfed.coordinator.rounds.overload import TIMER_SECONDS, OverloadDetector
from mtfed.protocol.base import encode
from mtfed.protocol.cluster import Service
from mtfed.protocol.errors import ConfigurationError, ErrorCode, RequestError, UnavailableError
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.settings import SiteSettings
from mtfed.simulation.cluster import ClusterOptions
from mtfed.storage import records, sqlite
from mtfed.storage.etcd.gateway import Gateway
from mtfed.storage.etcd.store import EtcdStore
from mtfed.storage.metadata import take_batch
from mtfed.storage.tls import create_client_context
from tests.coordinator.clusters import apply_settings
from tests.coordinator.counting_statuses import STATUS_MESSAGE
from tests.coordinator.failing_settings_write import ERROR_MESSAGE
from tests.coordinator.request_backlog import MARKER_NAME
from tests.site.federation import wait_until
from tests.storage.cluster import retry_until_available
from tests.storage.test_quota import QUOTA_OPTION, write_etcd_wrapper

TASKS = {f"住院期间急性肾损伤{index:02}": TaskSettings(type="binary") for index in range(14)}


def create_site_settings(tasks):
    return {f"hospital-{index:04}": SiteSettings(tasks=tuple(tasks)) for index in range(4096)}


async def test_three_replicas_serve_settings_for_the_largest_number_of_sites(start_cluster):
    sites = create_site_settings(TASKS)
    cluster = await asyncio.wait_for(start_cluster(replica_count=3, tasks=TASKS, sites=sites), 200)
    await cluster.admin.pause_training()
    assert (await cluster.admin.get_status()).settings.sites == sites


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"tasks": {"\U00020bb7" * 64: TaskSettings(type="binary")}}, "too long for its file names"),
        ({"tasks": TASKS, "sites": create_site_settings([*TASKS] * 6)}, r"remove some \[sites.NAME\] tables"),
    ],
)
async def test_settings_that_cannot_be_stored_are_refused(start_cluster, settings, message):
    with pytest.raises(ConfigurationError, match=message):
        await start_cluster(**settings)


async def test_exclude_absent_covers_more_sites_than_one_transaction_holds(start_cluster):
    cluster = await start_cluster()
    replica = cluster.replicas["replica-1"]
    await replica.kill()
    site_ids = tuple(f"hospital-{index:04}" for index in range(300))
    site = encode(records.SiteRecord(public_key=bytes(32), label_counts={"mortality": 50}))
    async with sqlite.SqliteStore(replica.paths.metadata_directory / sqlite.FILE_NAME) as store:
        for site_id in site_ids:
            await store.commit_transaction(conditions={}, puts={records.SITE_PREFIX + site_id: site})
    await replica.start()
    assert await cluster.admin.exclude_absent_sites() == site_ids
    task = (await cluster.admin.get_status()).tasks["mortality"]
    assert (task.site_count, task.quorum) == (0, 2)


async def test_a_failed_exclude_absent_excludes_no_site(start_cluster):
    options = ClusterOptions(replica_modules=["tests.coordinator.failing_settings_write"])
    cluster = await start_cluster(options=options)
    replica = cluster.replicas["replica-1"]
    await replica.kill()
    site = encode(records.SiteRecord(public_key=bytes(32), label_counts={"mortality": 50}))
    async with sqlite.SqliteStore(replica.paths.metadata_directory / sqlite.FILE_NAME) as store:
        for first_index in range(0, 300, 100):
            keys = (f"{records.SITE_PREFIX}hospital-{first_index + index}" for index in range(100))
            await store.commit_transaction(conditions={}, puts=dict.fromkeys(keys, site))
    await replica.start()

    async def has_batch_failed():
        try:
            await admin.exclude_absent_sites()
        except UnavailableError as error:  # It is also refused just after a replica's start.
            return ERROR_MESSAGE in str(error)
        pytest.fail("the fault was not injected")

    async with AdminClient(cluster.admin_directory, timeout_seconds=0) as admin:
        await wait_until(has_batch_failed)
    task = (await cluster.admin.get_status()).tasks["mortality"]
    assert (task.site_count, task.quorum) == (300, 30)


async def test_exclude_absent_is_refused_above_the_transaction_size_and_works_below_it(start_cluster):
    tasks = {f"{index:02}{'肾' * 60}": TaskSettings(type="binary") for index in range(14)}
    cluster = await start_cluster(replica_count=3, tasks=tasks)
    await cluster.admin.pause_training()
    await cluster.wait_until_ready()
    replica = cluster.replicas["replica-1"]
    site = records.SiteRecord(public_key=bytes(32), label_counts=dict.fromkeys(tasks, 50))
    site_ids = [f"hospital-{index:04}" for index in range(1835)]
    puts = ((records.SITE_PREFIX + site_id, encode(site)) for site_id in site_ids)
    connector = aiohttp.TCPConnector(ssl=create_client_context(replica.paths))
    async with aiohttp.ClientSession(connector=connector) as session:
        store = EtcdStore(Gateway(session, replica.address.get_url(Service.ETCD_CLIENT)))
        while batch := take_batch(puts):
            await retry_until_available(
                lambda batch=batch: store.commit_transaction(conditions={}, puts=batch)
            )

    async def count_members():
        return {task.site_count for task in (await admin.get_status()).tasks.values()}

    async with AdminClient(cluster.admin_directory, timeout_seconds=120) as admin:
        with pytest.raises(RequestError, match=r"no site was excluded: .* over the limit of 10485760"):
            await admin.exclude_absent_sites()
        assert await count_members() == {len(site_ids)}
        excluded_ids = ()
        while not excluded_ids:  # The remedy of the error, until etcd gets the largest admitted transaction.
            await admin.revoke_site(site_ids.pop())
            try:
                excluded_ids = await admin.exclude_absent_sites()
            except RequestError as error:
                if error.code is not ErrorCode.TOO_LARGE:
                    raise
        assert excluded_ids == tuple(site_ids)
        assert await count_members() == {0}


async def test_an_invitation_beyond_the_largest_number_of_sites_is_refused(start_cluster):
    cluster = await start_cluster()
    replica = cluster.replicas["replica-1"]
    await replica.kill()
    puts = ((f"{records.SITE_PREFIX}hospital-{index}", encode(records.SiteRecord())) for index in range(7998))
    async with sqlite.SqliteStore(replica.paths.metadata_directory / sqlite.FILE_NAME) as store:
        while batch := take_batch(puts):
            await store.commit_transaction(conditions={}, puts=batch)
    await replica.start()
    invitations = (cluster.admin.invite_site(f"new-{index}") for index in range(5))
    results = await asyncio.gather(*invitations, return_exceptions=True)
    errors = [str(result) for result in results if isinstance(result, Exception)]
    assert errors == ["a federation has at most 8000 sites"] * 3
    await cluster.admin.invite_site("hospital-0")
    assert len((await cluster.admin.get_status()).sites) == 8000


async def test_a_large_status_has_pages_and_is_cached_only_until_the_next_command(start_cluster):
    cluster = await start_cluster(
        options=ClusterOptions(replica_modules=["tests.coordinator.counting_statuses"])
    )
    site_ids = [f"hospital-{index:04}" for index in range(2000)]
    await cluster.admin.invite_sites(site_ids)
    pages = await asyncio.gather(
        *(cluster.admin.get_status(first_site_index=index, site_count=90) for index in range(0, 2000, 90))
    )
    assert [site.site_id for page in pages for site in page.sites] == site_ids
    assert {page.site_count for page in pages} == {2000}
    assert 0 < cluster.replicas["replica-1"].log_path.read_text().count(STATUS_MESSAGE) < len(pages) / 2
    await cluster.admin.revoke_site(site_ids[0])
    assert (await cluster.admin.get_status(site_count=1)).sites[0].state == "revoked"


@pytest.mark.parametrize(
    "builds", [["request_backlog"], ["request_backlog", "busy_event_loop"]], ids="+".join
)
async def test_an_overloaded_replica_shows_no_running_site_as_missing(start_cluster, builds):
    options = ClusterOptions(replica_modules=[f"tests.coordinator.{build}" for build in builds])
    cluster = await start_cluster(site_count=1, options=options)

    async def find_site(condition):
        (site,) = (await cluster.admin.get_status()).sites
        return site if condition(site) else None

    await wait_until(lambda: find_site(lambda site: site.is_available))
    (cluster.replicas["replica-1"].paths.root / MARKER_NAME).touch()
    site = await wait_until(
        lambda: find_site(lambda site: not site.is_available or site.seconds_since_seen > 60)
    )
    assert site.outcome != "absent"
    if "busy_event_loop" in builds:
        assert "lacks the CPU time" in (await cluster.admin.get_status()).replicas[0].alerts[0]


@pytest.mark.parametrize(
    ("delays", "is_overloaded", "lacks_cpu_time"),
    [
        ([0.8] * 4, True, True),
        ([0.2, 3, 0, 0, 0.2, 3], True, True),
        ([0.3] * 12, True, True),
        ([10], True, False),
        ([10, 0], False, False),
        ([0.05] * 1000, False, False),
        ([*[0] * 20, 1] * 10, False, False),
    ],
)
def test_an_overload_is_detected_from_the_delays_of_timers(delays, is_overloaded, lacks_cpu_time):
    detector, now = OverloadDetector(), 0.0
    for delay_seconds in delays:
        detector.start_timer(now)
        now += TIMER_SECONDS + delay_seconds
        started_at = detector.find_overload_start(now)
        detector.end_timer(now)
    assert (started_at, detector.lacks_cpu_time) == (0.0 if is_overloaded else None, lacks_cpu_time)


async def test_an_overload_gets_no_round_of_running_sites_refused(start_cluster):
    options = ClusterOptions(replica_modules=["tests.coordinator.request_backlog"])
    cluster = await start_cluster(site_count=2, last_version=1, options=options)
    await cluster.wait_for_version(1)
    (marker := cluster.replicas["replica-1"].paths.root / MARKER_NAME).touch()
    await apply_settings(cluster, last_version=2, round_seconds=3)
    recovery = asyncio.get_running_loop().call_later(60, marker.unlink)
    await cluster.wait_until(lambda: cluster.last_round >= 2, "the end of round 2")
    recovery.cancel()
    assert cluster.rounds[2].version is not None


async def test_a_body_that_only_trickles_is_not_awaited(monkeypatch):
    monkeypatch.setattr(serving, "STALL_TIMEOUT_SECONDS", 3.0)
    sent_count, counts_at_timeout = 0, []

    async def read_body(request):
        with pytest.raises(UnavailableError):
            await serving.read_body(request)
        counts_at_timeout.append(sent_count)
        return web.Response()

    application = web.Application()
    application.router.add_post("/", read_body)
    async with TestServer(application) as server:
        _, writer = await asyncio.open_connection(server.host, server.port)
        writer.write(b"POST / HTTP/1.1\r\nHost: test\r\nContent-Length: 1000\r\n\r\n")
        while sent_count < 20 and not counts_at_timeout:
            writer.write(b"x")
            sent_count += 1
            await asyncio.sleep(0.5)
        writer.transport.abort()
        assert counts_at_timeout


async def test_a_client_that_reads_no_response_loses_its_connection(monkeypatch):
    monkeypatch.setattr(serving, "STALL_TIMEOUT_SECONDS", 1.0)
    monkeypatch.setattr(serving, "_MINIMUM_BYTES_PER_SECOND", 10**9, raising=False)
    connections = []

    async def send_large_response(request):
        connections.append(request.protocol)
        return web.Response(body=bytes(64 * 1024**2))

    application = web.Application(
        middlewares=[serving.create_error_middleware(serving.RequestOutcomes(Metrics()))]
    )
    application.router.add_get("/", send_large_response)
    async with TestServer(application) as server:
        _, writer = await asyncio.open_connection(server.host, server.port)
        writer.write(b"GET / HTTP/1.1\r\nHost: test\r\n\r\n")
        try:
            await wait_until(lambda: connections and not connections[0].connected, timeout_seconds=60)
        finally:
            writer.transport.abort()


async def test_the_history_can_outgrow_the_quota_of_etcd(start_cluster, tmp_path, monkeypatch):
    """A default of 2 MiB stands for 2 GiB, and the names of the stale tasks add 80 kB to each round."""
    monkeypatch.setenv("MTFED_ETCD", str(write_etcd_wrapper(tmp_path, f'{QUOTA_OPTION} "$@"')))
    cluster = await start_cluster(replica_count=3, site_count=2, last_version=1)
    await cluster.wait_for_version(1)
    stale_tasks = {f"{index:03}{'肾' * 60}": TaskSettings(type="binary") for index in range(220)}
    tasks = (await cluster.admin.get_status()).settings.tasks | stale_tasks
    await apply_settings(cluster, tasks=tasks, last_version=50)
    for version in range(2, 51):
        await wait_until(lambda version=version: cluster.latest_version >= version, timeout_seconds=30)
