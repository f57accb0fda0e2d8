import pytest

from tests.storage.cluster import create_cluster


@pytest.fixture
async def new_cluster(request, tmp_path):
    """Three replicas, or as many as an indirect parameter says, before their first start."""
    async with create_cluster(tmp_path, getattr(request, "param", 3), has_relays=True) as cluster:
        yield cluster


@pytest.fixture
async def cluster(new_cluster):
    await new_cluster.start()
    await new_cluster.write_keys(new_cluster.replicas[0])
    return new_cluster
