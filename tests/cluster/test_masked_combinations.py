"""Masked rounds on five replicas keep the promises under faults, also with a budget or a migration."""

from mtfed.data.schema import read_features
from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.cluster import ClusterOptions
from mtfed.simulation.faults.specification import Fault, FaultKind
from mtfed.simulation.history.events import AnswerSent, read_history
from mtfed.simulation.scenario import Scenario
from mtfed.site.configuration import Policy
from mtfed.site.privacy_budget import PrivacyBudget
from tests.cluster.broken_builds import sending_invalid_envelopes
from tests.cluster.scenarios import run_without_violation
from tests.cluster.test_migrations import apply_changes, assert_valid_history, create_absent_features


async def test_masks_and_a_privacy_budget_survive_the_loss_of_two_of_five_replicas(tmp_path):
    scenario = Scenario(
        site_count=6,
        replica_count=5,
        round_count=3,
        round_seconds=600,
        policy=Policy(privacy_budget=PrivacyBudget(epsilon=8, round_count=7)),
        faults=(
            Fault(kind=FaultKind.WIPE_DISK, replicas="any", count=2, round=2),
            Fault(kind=FaultKind.KILL, sites="any", step=Failpoint.HOLDER_ANSWER_CREATED, round=2),
        ),
    )
    report = await run_without_violation(scenario, tmp_path)
    events = read_history(tmp_path / "history.jsonl")
    assert {event.round_number for event in events if isinstance(event, AnswerSent)} == {1, 2, 3}
    assert sum(summary.update_count for summary in report.rounds) == report.acknowledged_update_count


async def test_masks_and_a_suspension_survive_a_migration_whose_leader_dies(start_cluster, small_cohort):
    options = ClusterOptions(site_modules=[sending_invalid_envelopes.__name__])
    cluster = await start_cluster(
        replica_count=5, site_count=5, options=options, minimum_site_count=5, last_version=1
    )
    await cluster.wait_for_version(1)
    features = (*create_absent_features(3), *read_features(small_cohort / "features.csv"))
    migration_round = cluster.last_round + 2
    with cluster.breakpoints.arm_breakpoint(
        Failpoint.COMMIT_DURABLE, lambda arrival: arrival.round_number == migration_round
    ) as commit:
        with cluster.breakpoints.arm_breakpoint(Failpoint.SITE_TRAINED, lambda _: True) as training:
            await apply_changes(cluster, last_version=4, encoder_quorum=4)
            await cluster.supervise_operation(training, "an open round")
            await apply_changes(cluster, features=features)
        await cluster.replicas[
            (await cluster.supervise_operation(commit, "the migration")).arrival.name
        ].kill()
    await cluster.wait_for_version(4)
    manifest = await cluster.admin.get_manifest(4)
    expected_sites = cluster.sites.keys() - {sending_invalid_envelopes.SITE_ID}
    assert ({receipt.site_id for receipt in manifest.receipts}, len(manifest.answers)) == (expected_sites, 2)
    await assert_valid_history(cluster.admin, migration_versions=[3])
