"""The dashboard's routes and views. test_dashboard_page.py tests the page in browsers."""

import asyncio

import aiohttp
import pytest
from msgspec.structs import replace

from mtfed.admin.directory import AdminDirectory
from mtfed.admin.rotation import rotate_token
from mtfed.coordinator.dashboard.tables import PAGE_SIZE
from mtfed.coordinator.dashboard.views import MAXIMUM_POINT_COUNT, HistoryViews, sample_versions
from mtfed.protocol import admin_api
from mtfed.protocol.endpoint import PROTOCOL_HEADER, PROTOCOL_VERSION
from mtfed.simulation.cluster import ClusterOptions, run_cluster
from mtfed.storage.records import get_manifest_key
from tests.admin.federation import write_federation
from tests.admin.large_history import LATEST_VERSION, TOKEN, LargeHistory


@pytest.mark.parametrize(
    "path",
    ["api/session", "api/status", "api/highlights", "api/versions/1", "api/rounds/9", "api/curves/9/9"],
)
async def test_every_data_route_needs_the_token(large_history_url, path):
    url = f"{large_history_url}dashboard/{path}"
    async with aiohttp.ClientSession() as session:
        for authorization in ("", "Bearer", "Bearer other", "Basic OnRva2Vu", "Bearer ü", f"Digest {TOKEN}"):
            async with session.get(url, headers={"Authorization": authorization}) as response:
                assert response.status == 401
        async with session.get(url, headers={"Authorization": f"Bearer {TOKEN}"}) as response:
            assert response.status == 200
            assert response.headers["Content-Security-Policy"].startswith("default-src 'none'")


async def test_the_replica_sorts_and_filters_the_sites_and_sends_one_page(large_history_url):
    async with aiohttp.ClientSession(headers={"Authorization": f"Bearer {TOKEN}"}) as session:

        async def read_view(path):
            async with session.get(f"{large_history_url}dashboard/api/{path}") as response:
                return await response.json() if response.ok else response.status

        view = await read_view("status?sort=outcome")
        assert (len(view["page"]["rows"]), view["page"]["row_count"]) == (PAGE_SIZE, 1000)
        assert view["page"]["rows"][0]["outcome"] == "late"
        assert view["condition_counts"] == {"included": 999, "late": 1}
        assert view["status"]["sites"] == view["conditions"] == []
        page = (await read_view("status?filter=SITE-99&order=descending&limit=2"))["page"]
        assert ([row["site_id"] for row in page["rows"]], page["row_count"]) == (["site-998", "site-997"], 9)
        assert (await read_view("status?filter=out of time"))["page"]["row_count"] == 1
        view = await read_view("versions/1")
        assert (len(view["updates"]["rows"]), view["updates"]["row_count"]) == (PAGE_SIZE, 1000)
        assert "site-998" not in str(view)
        for query in ("sort=other", "limit=-1", "order=1", "other=1"):
            assert await read_view(f"status?{query}") == 400


async def test_a_failed_read_of_etcd_is_explained(tmp_path):
    async with run_cluster(write_federation(tmp_path), tmp_path / "run") as cluster:
        replica = cluster.replicas["replica-1"]
        headers = {"Authorization": f"Bearer {AdminDirectory(cluster.admin_directory).read_token()}"}

        async def read_error(path):
            async with (
                aiohttp.ClientSession(headers=headers) as session,
                session.get(f"{replica.url}/dashboard/api/{path}", ssl=False) as response,
            ):
                assert response.status == 503
                return await response.text()

        (etcd,) = (process for process in replica.list_processes() if process.name() == "etcd")
        etcd.suspend()  # The replica counts as ready until its watch times out.
        for message in await asyncio.gather(*map(read_error, ["status", "versions/0", "rounds/1"])):
            assert "replica-1 is cut off from the majority" in message and "Check that" in message
        assert "cannot read the metadata store: etcd at" in replica.log_path.read_text()


async def test_a_replica_that_is_cut_off_accepts_no_former_token(tmp_path):
    options = ClusterOptions(has_relays=True)
    async with run_cluster(write_federation(tmp_path), tmp_path / "run", options=options) as cluster:
        admin = AdminDirectory(cluster.admin_directory)
        headers = {"Authorization": f"Bearer {admin.read_token()}", PROTOCOL_HEADER: str(PROTOCOL_VERSION)}
        blob_path = admin_api.BLOB_PATH.format(key=get_manifest_key(await cluster.admin.get_version()))

        async def fetch_status(path):
            async with (
                aiohttp.ClientSession(headers=headers) as session,
                session.get(cluster.replicas["replica-3"].url + path, ssl=False) as response,
            ):
                return response.status

        paths = ["/dashboard/api/session", blob_path]
        assert await asyncio.gather(*map(fetch_status, paths)) == [200, 200]
        # The administrator cannot reach the replica either, so the rotation does not wait for it.
        configuration = admin.read_configuration()
        admin.write_configuration(replace(configuration, replicas=configuration.replicas[:2]))
        links = {("replica-3", name) for name in ("replica-1", "replica-2")}
        with cluster.network.cut_links(frozenset(links | {link[::-1] for link in links})):
            await rotate_token(admin.root)
            assert await asyncio.gather(*map(fetch_status, paths)) == [503, 503]


async def test_curves_read_a_bounded_number_of_manifests():
    source = LargeHistory()
    views = HistoryViews(source)
    await views.list_curve_points(LATEST_VERSION - 1, LATEST_VERSION)
    first_read_count = source.manifest_read_count
    assert first_read_count <= MAXIMUM_POINT_COUNT + 2
    await views.list_curve_points(LATEST_VERSION, LATEST_VERSION)
    assert source.manifest_read_count == first_read_count + 1


@pytest.mark.parametrize("last_version", [1, 2, 128, 129, 130, 257, 1000, LATEST_VERSION])
@pytest.mark.parametrize("version_count", [1, 100, 1000, 10**12])
def test_sampled_versions_span_the_range(last_version, version_count):
    versions = sample_versions(last_version, version_count)
    total_count = min(last_version, version_count)
    assert (versions[0], versions[-1]) == (last_version - total_count + 1, last_version)
    assert min(total_count, MAXIMUM_POINT_COUNT // 2) <= len(versions) <= MAXIMUM_POINT_COUNT + 2
