"""One test for each promise, against real processes. `run_simulation` checks all six in every run."""

import json

from mtfed.protocol.base import decode
from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.cluster import ClusterOptions
from mtfed.simulation.demo import RARE_TASK
from mtfed.simulation.faults.specification import Fault, FaultKind
from mtfed.simulation.history.events import Request, Response, read_history
from mtfed.simulation.runner import RunOptions
from mtfed.simulation.scenario import Scenario
from tests.cluster.broken_builds import failing_trainer
from tests.cluster.scenarios import (
    ENDLESS_CYCLE,
    assert_same_versions_as_without_faults,
    read_scenario,
    run_without_violation,
)


def list_responses(output_directory):
    return [
        event for event in read_history(output_directory / "history.jsonl") if isinstance(event, Response)
    ]


async def test_p1_a_committed_version_survives_the_loss_of_a_minority_and_its_disks(tmp_path):
    report = await assert_same_versions_as_without_faults(read_scenario("replica_disks"), tmp_path)
    assert {fault.kind for fault in report.faults} == {
        "power_loss",
        "wipe_disk",
        "roll_back_disk",
        "corrupt_disk",
        "full_disk",
        "slow_disk",
    }


async def test_p2_an_update_is_applied_at_most_once_however_it_is_retried(tmp_path):
    report = await run_without_violation(read_scenario("site_faults"), tmp_path, ENDLESS_CYCLE)
    answers = {fault.kind: fault.detail.split(", ") for fault in report.faults}
    assert answers["duplicate_update"] == ["receipt"] * 4
    assert sorted(answers["conflicting_update"]) == ["conflict", "receipt"]
    assert answers["late_update"] == ["late"]
    assert answers["replayed_update"][0] == "receipt"
    assert answers["replayed_update"][1] in ("late", "conflict", "invalid_update")
    assert answers["corrupt_update"] == ["digest_mismatch"]
    # The first invalid update excuses its site, so the round may seal before the others arrive.
    assert answers["invalid_update"] in (
        ["invalid_update"] * count + ["late"] * (4 - count) for count in (1, 2, 3)
    )
    assert sum(summary.update_count for summary in report.rounds) == report.acknowledged_update_count

    (lost,) = (fault for fault in report.faults if fault.kind == "lose_acknowledgement")
    pieces = [
        event.piece
        for event in read_history(tmp_path / "history.jsonl")
        if isinstance(event, Request) and event.piece and event.client in lost.targets
        if event.piece.round_number == lost.round_number
    ]
    assert sum(piece.size for piece in pieces) == pieces[0].update_size, "the site sent its update again"


async def test_p2_each_invalid_update_is_refused_while_its_round_is_open(tmp_path):
    """The encoder quorum needs the site's valid update, so the round cannot seal before it."""
    scenario = Scenario(
        site_count=4,
        replica_count=3,
        round_count=2,
        round_seconds=600,
        faults=(Fault(kind=FaultKind.INVALID_UPDATE, sites="any"),),
        settings={"encoder_quorum": 4},
    )
    report = await run_without_violation(scenario, tmp_path)
    assert [fault.detail for fault in report.faults] == ["invalid_update, " * 3 + "late"]


async def test_p3_a_fetch_returns_one_whole_version_and_never_goes_backwards(tmp_path):
    """Sites ask a replica that is cut off, rolled back or wiped, and one starts again from nothing."""
    faults = (
        Fault(kind=FaultKind.PARTITION, replicas="leader", sites="any", count=2, round=2, duration_seconds=8),
        Fault(kind=FaultKind.ROLL_BACK_DISK, replicas="any", step=Failpoint.COMMIT_WRITTEN),
        Fault(kind=FaultKind.KILL, sites="any", step=Failpoint.SITE_STEP_DOWNLOADED),
        Fault(kind=FaultKind.LOSE_STATE, sites=("site-000",), round=36),
        Fault(kind=FaultKind.WIPE_DISK, replicas="any", step=Failpoint.SITE_STEP_DOWNLOADED),
    )
    scenario = Scenario(
        site_count=6,
        replica_count=3,
        round_count=38,
        round_seconds=600,
        faults=faults,
        settings={"codec": {"downlink_bits": 2.0}},  # A snapshot is then much smaller than 32 steps.
    )
    report = await run_without_violation(scenario, tmp_path, ENDLESS_CYCLE)
    responses = list_responses(tmp_path)
    assert "snapshot" in {response.download.artifact for response in responses if response.download}
    for name in report.sites:
        versions = [
            response.latest.version for response in responses if response.latest and response.client == name
        ]
        assert versions == sorted(versions)
        assert versions[-1] == report.committed_version_count


async def test_p4_a_head_below_its_quorum_is_unchanged_and_marked_stale(tmp_path):
    """The checker compares the stale head's bytes with its parent's."""
    report = await run_without_violation(read_scenario("rare_head"), tmp_path)
    rounds = {summary.round_number: summary for summary in report.rounds}
    assert report.tasks[RARE_TASK].site_count == 7
    assert (rounds[2].update_count, RARE_TASK in rounds[2].stale_tasks) == (10, False)
    assert (rounds[5].update_count, RARE_TASK in rounds[5].stale_tasks) == (9, True)
    assert report.tasks[RARE_TASK].stale_round_count == 1
    round_5_faults = [fault.kind for fault in report.faults if fault.round_number == 5]
    assert sorted(round_5_faults) == ["duplicate_update"] * 4 + ["kill"] * 4


async def test_p5_only_deltas_and_task_metadata_leave_a_site(tmp_path):
    """One site's trainer also raises an exception that names the marked patient."""
    options = RunOptions(cluster=ClusterOptions(site_modules=[failing_trainer.__name__]))
    faults = (Fault(kind=FaultKind.LOSE_STATE, sites=("site-001",), round=2),)
    scenario = Scenario(site_count=6, replica_count=1, round_count=4, round_seconds=600, faults=faults)
    await run_without_violation(scenario, tmp_path, options)
    site_directory = tmp_path / "run" / "sites" / failing_trainer.SITE_ID
    markers = decode((site_directory / "markers.msgpack").read_bytes(), list[bytes])
    assert len(markers) == 8
    (activity_path,) = site_directory.rglob("activity.msgpack")  # Only `mtfed site status` shows the cause.
    assert any(marker in activity_path.read_bytes() for marker in markers)
    assert not any(marker in (site_directory / "process.log").read_bytes() for marker in markers)
    paths = {response.request.path for response in list_responses(tmp_path)}
    assert {"/v1/site/enroll", "/v1/site/tasks", "/v1/site/upload", "/v1/site/decline"} <= paths
    assert json.loads((tmp_path / "report.json").read_text())["violations"] == []
