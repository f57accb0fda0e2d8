"""The checker must catch a deliberately broken build for each promise, and accept a correct history."""

import pytest

from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.cluster import ClusterOptions
from mtfed.simulation.demo import RARE_TASK
from mtfed.simulation.faults.specification import Fault, FaultKind
from mtfed.simulation.runner import RunOptions, run_simulation
from mtfed.simulation.scenario import Scenario
from mtfed.site.configuration import Policy
from mtfed.site.privacy_budget import PrivacyBudget

BROKEN_BUILDS = "tests.cluster.broken_builds"


async def list_violations(directory, *, replica_module=None, site_module=None, faults=(), site_count=8):
    options = ClusterOptions(
        replica_modules=[f"{BROKEN_BUILDS}.{replica_module}"] if replica_module else [],
        site_modules=[f"{BROKEN_BUILDS}.{site_module}"] if site_module else [],
    )
    scenario = Scenario(
        site_count=site_count,
        replica_count=1,
        round_count=4,
        round_seconds=600,
        faults=faults,
        policy=Policy(minimum_subject_count=1),
    )
    report = await run_simulation(scenario, directory, RunOptions(cluster=options))
    return [f"{violation.promise}: {violation.description}" for violation in report.violations]


def assert_reported(violations, promise, *fragments):
    for fragment in fragments:
        assert any(line.startswith(promise) and fragment in line for line in violations), violations


@pytest.mark.parametrize(
    ("module", "promise", "fragments"),
    [
        ("losing_versions", "P1", ["blob step/1/", "do not rebuild", "was served, then replaced"]),
        ("serving_old_data", "P3", ["as the latest version after", "was served with other bytes"]),
        ("serving_an_old_download", "P3", ["the step of version 2 was served with other bytes"]),
    ],
)
async def test_a_broken_replica_is_caught(module, promise, fragments, tmp_path):
    assert_reported(await list_violations(tmp_path, replica_module=module), promise, *fragments)


@pytest.mark.parametrize(
    ("module", "fragment"),
    [
        ("lowering_quorums", "has 4 updates, quorum 5 and is_stale=False"),
        ("moving_stale_heads", "changed with 4"),
    ],
)
async def test_a_head_that_changes_below_its_quorum_is_caught(module, fragment, tmp_path):
    faults = (Fault(kind=FaultKind.LATE_UPDATE, task=RARE_TASK, count=3, round=2),)
    violations = await list_violations(tmp_path, replica_module=module, faults=faults)
    assert_reported(violations, "P4", fragment)


@pytest.mark.parametrize(
    ("module", "fragment"),
    [
        ("dropping_a_receipt", "was acknowledged, but its finished round does not list it"),
        ("applying_an_update_twice", "round 4"),
    ],
)
async def test_an_update_that_is_dropped_or_applied_twice_is_caught(module, fragment, tmp_path):
    """A masked round would be refused, because the answers would not fit its sum."""
    assert_reported(await list_violations(tmp_path, replica_module=module, site_count=4), "P2", fragment)


@pytest.mark.parametrize(
    ("module", "fragments"),
    [
        ("sending_no_masks", ["sent the encoder unmasked in round 1", f"sent {RARE_TASK} unmasked"]),
        ("releasing_below_quorum", [f"releases {RARE_TASK} with 4 updates, quorum 5"]),
    ],
)
async def test_a_missing_mask_or_a_release_below_quorum_is_caught(module, fragments, tmp_path):
    faults = (Fault(kind=FaultKind.LATE_UPDATE, task=RARE_TASK, count=3, round=2),)
    assert_reported(await list_violations(tmp_path, site_module=module, faults=faults), "P6", *fragments)


async def test_a_site_that_goes_back_between_two_uploads_is_caught(tmp_path):
    faults = (Fault(kind=FaultKind.KILL, sites=("site-000",), round=3, step=Failpoint.SITE_ASSIGNED),)
    violations = await list_violations(tmp_path, site_module="forgetting_its_version", faults=faults)
    assert_reported(violations, "P3", "site-000 went back from version")


async def test_a_brief_rollback_is_caught_whether_it_is_stored_or_sent(tmp_path):
    assert sorted(await list_violations(tmp_path, site_module="rolling_back_briefly", site_count=5)) == [
        "P3: site-000 installed version 1 after version 2",
        "P3: site-001 went back from version 2 to 1",
    ]


async def test_each_way_of_leaking_patient_data_is_caught(tmp_path):
    violations = await list_violations(tmp_path, site_module="leaking_site")
    assert_reported(
        violations,
        "P5",
        "site-000: outbound data contains the patient data marker",
        "site-001: outbound data contains the patient data marker b'PATIENT-",
        "site-002: the header b'x-debug'",
        "site-003: socket.connect to 127.0.0.1",
    )
    assert not [line for line in violations if "site-004" in line]


async def test_a_site_whose_privacy_budget_is_spent_leaves_the_quorums(tmp_path):
    # A round that is trained again is charged again, so these sites have no budget for round 5.
    faults = tuple(
        Fault(
            kind=FaultKind.KILL,
            sites=("site-000", "site-001"),
            round=number,
            step=Failpoint.SITE_TRAINED,
            duration_seconds=0.1,
        )
        for number in (1, 2, 3)
    )
    scenario = Scenario(
        site_count=4,
        replica_count=1,
        round_count=6,
        faults=faults,
        policy=Policy(minimum_subject_count=0, privacy_budget=PrivacyBudget(epsilon=8, round_count=7)),
    )
    report = await run_simulation(scenario, tmp_path)
    assert report.violations == []
    assert report.rounds[-1].update_count == 2
