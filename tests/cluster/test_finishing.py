"""Finishing rounds on real processes, with masks, a privacy budget and crashes."""

import numpy as np

from mtfed.admin.audit import audit_federation
from mtfed.learning.stacking import ROUND_COUNT
from mtfed.learning.state import read_state
from mtfed.protocol.learning import TaskSettings
from mtfed.simulation.members import SiteOptions
from mtfed.site.configuration import Policy, PrivacyBudget
from tests.cluster.test_challengers import train_until_converged
from tests.cluster.test_migrations import assert_promises_hold
from tests.coordinator.clusters import train_until

TASKS = {
    "length_of_stay": TaskSettings(type="regression", quorum=3),
    "mortality": TaskSettings(type="binary"),
}


async def fetch_latest_manifest(cluster):
    return await cluster.admin.get_manifest((await cluster.admin.get_latest()).version)


async def test_a_crash_of_3_of_7_sites_delays_only_the_finishing_of_their_head(start_cluster, small_cohort):
    cluster = await start_cluster(replica_count=3, minimum_site_count=7, tasks=TASKS, last_version=12)
    directory = small_cohort / "sites" / "site-000"
    policy = Policy(privacy_budget=PrivacyBudget(epsilon=50, round_count=40))
    await cluster.add_sites(
        dict.fromkeys("abcdef", directory) | {"g": SiteOptions(data_directory=directory, policy=policy)}
    )
    await cluster.wait_for_version(12)
    while read_state(before := await fetch_latest_manifest(cluster)).cycle.phase != "finishing":
        await train_until(cluster, before.version + 1)

    for site_id in "abc":
        await cluster.sites[site_id].kill()
    await train_until(cluster, before.version + ROUND_COUNT - 1)
    during = await fetch_latest_manifest(cluster)
    assert during.answers and during.stale_tasks == ("mortality",)
    models = [await cluster.admin.fetch_model(manifest.version) for manifest in (before, during)]
    assert [np.array_equal(*(model.heads[task] for model in models)) for task in TASKS] == [False, True]
    assert [read_state(during).is_finished(task) for task in TASKS] == [True, False]

    await cluster.start_sites(list("abc"))
    while not read_state(ended := await fetch_latest_manifest(cluster)).cycle.has_ended:
        await train_until(cluster, ended.version + 1)
    assert all(map(read_state(ended).is_finished, TASKS)) and not ended.stale_tasks
    assert ended.heads["length_of_stay"].mismatches == ("sites",)  # It was finished without the three sites.
    await train_until(cluster, ended.version + 2)
    await train_until_converged(cluster)
    latest = await fetch_latest_manifest(cluster)
    assert [head.state for head in latest.heads.values()] == ["converged"] * 2
    assert (await audit_federation(cluster.admin)).violations == ()
    await assert_promises_hold(cluster)
