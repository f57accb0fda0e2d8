"""A long computation without a progress call is no stall."""

from mtfed.simulation.cluster import ClusterOptions
from mtfed.simulation.members import SiteOptions
from tests.cluster.test_absent_sites import list_contributors
from tests.coordinator.clusters import train_until


async def test_a_round_waits_for_a_computation_without_progress_calls(start_cluster, small_cohort):
    options = ClusterOptions(site_modules=["tests.cluster.silent_training"])
    cluster = await start_cluster(site_count=2, last_version=1, round_seconds=600, options=options)
    await cluster.wait_for_version(1)
    data_directory = small_cohort / "sites" / "site-002"
    await cluster.add_sites({"large": SiteOptions(data_directory=data_directory, training_seconds=20)})
    await train_until(cluster, 2)
    assert "large" in await list_contributors(cluster, 2)
