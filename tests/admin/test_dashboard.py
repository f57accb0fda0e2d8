"""The dashboard's routes and views. test_dashboard_page.py tests the page in browsers."""

import aiohttp
import pytest

from mtfed.coordinator.dashboard.views import MAXIMUM_POINT_COUNT, HistoryViews, sample_versions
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
