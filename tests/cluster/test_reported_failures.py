"""Failures that users of other federated learning systems have reported."""

import asyncio
import json

import pytest

from mtfed.protocol.errors import ErrorCode, RequestError
from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.egress import UnloggedEgress
from mtfed.simulation.faults.specification import Fault, FaultKind, RandomFaults
from mtfed.simulation.history.events import Response, read_history
from mtfed.simulation.scenario import Scenario, SiteClass
from mtfed.site.client import SiteClient
from mtfed.site.configuration import NetworkSettings
from mtfed.site.rounds.participation import PendingUpdate
from mtfed.site.rounds.upload import upload_update
from mtfed.site.state import read_file
from tests.cluster.scenarios import (
    ENDLESS_CYCLE,
    assert_same_versions_as_without_faults,
    read_scenario,
    run_without_violation,
)


async def test_resources_level_off_over_hundreds_of_rounds_with_abandoned_uploads(tmp_path):
    scenario = Scenario(
        site_count=2,
        replica_count=3,
        round_count=200,
        settings={"training": {"step_count": 1}},
        random_faults=RandomFaults(site_fault_count=200, kinds=(FaultKind.ABANDONED_UPDATE,)),
    )
    report = await run_without_violation(scenario, tmp_path, ENDLESS_CYCLE)
    assert {fault.detail for fault in report.faults} == {"3 replicas hold a partial upload"}
    update_size = max(max(site.uploaded_bytes) for site in report.sites.values())
    early = next(sample for sample in report.resources if sample.version >= 50)
    for name, last in report.resources[-1].replicas.items():
        assert last.open_file_count < early.replicas[name].open_file_count + 30
        assert last.resident_bytes < 1.3 * early.replicas[name].resident_bytes
        # Bounded by the membership and the retained rounds. Without clean-up they would be 10 times this.
        assert (
            max(sample.replicas[name].disk_bytes["temporary"] for sample in report.resources)
            < 10 * update_size
        )
        assert last.disk_bytes["update"] < 40 * update_size


async def test_the_run_continues_unchanged_after_every_replica_restarts_mid_round(tmp_path):
    report = await assert_same_versions_as_without_faults(read_scenario("cluster_restart"), tmp_path)
    assert [len(fault.targets) for fault in report.faults] == [3] * 4
    manifests = [
        (tmp_path / name / "model" / "manifest.json").read_text() for name in ("faults", "reference")
    ]
    learning_states = [json.loads(manifest)["learning_state"] for manifest in manifests]
    assert "affinity" in learning_states[0]
    assert learning_states[0] == learning_states[1]


async def test_an_old_result_gets_its_receipt_or_is_refused_under_a_new_leader(start_cluster):
    cluster = await start_cluster(replica_count=3, site_count=2, last_version=1_000)
    site = cluster.sites["site-000"]
    with cluster.breakpoints.arm_breakpoint(
        Failpoint.SITE_UPDATE_STORED, lambda arrival: arrival.name == site.name
    ) as hold:
        await cluster.supervise_operation(asyncio.shield(hold), "an update")
        pending = read_file(site.state.pending_update_path, PendingUpdate)
    await cluster.wait_for_version(pending.round_number)
    old_leader = cluster.get_leader_name()
    await cluster.replicas[old_leader].kill()
    await cluster.wait_for_version(cluster.latest_version + 6)  # Beyond the retention of payloads.
    assert cluster.get_leader_name() != old_leader
    await cluster.replicas[old_leader].start()
    await cluster.wait_until_ready()
    original = (await cluster.admin.get_manifest(pending.round_number)).updates[0].receipt

    for replica in cluster.replicas.values():
        network = NetworkSettings(proxy="", urls=(replica.url,))
        async with UnloggedEgress(site.state.read_identity(), network) as egress:
            client = SiteClient(egress)
            receipt = await upload_update(client, round_number=pending.round_number, payload=pending.payload)
            assert receipt == original
            for round_number, payload, expected_code in (
                (pending.round_number, pending.payload + b"\0", ErrorCode.CONFLICT),
                (pending.round_number + 1, pending.payload, ErrorCode.CONFLICT),
                (1_000_000, pending.payload, ErrorCode.LATE),
            ):
                with pytest.raises(RequestError) as error:
                    await upload_update(client, round_number=round_number, payload=payload)
                assert error.value.code == expected_code

    latest_version = (await cluster.admin.get_latest()).version
    manifests = [await cluster.admin.get_manifest(version) for version in range(latest_version + 1)]
    digests = [update.receipt.digest for manifest in manifests for update in manifest.updates]
    assert digests.count(pending.digest) == 1


async def test_another_arrival_order_and_leader_give_the_same_versions(tmp_path):
    scenario = Scenario(
        site_count=4,
        replica_count=3,
        round_count=4,
        round_seconds=600,
        sites=tuple(SiteClass(names=(f"site-00{index}",), training_seconds=3 - index) for index in range(3)),
        faults=(
            Fault(
                kind=FaultKind.KILL,
                replicas="leader",
                round=2,
                step=Failpoint.SEAL_WRITTEN,
                duration_rounds=2,
            ),
        ),
    )
    await assert_same_versions_as_without_faults(scenario, tmp_path)
    arrival_orders = [
        [event.client for event in read_history(path) if isinstance(event, Response) and event.receipt]
        for path in (tmp_path / "faults" / "history.jsonl", tmp_path / "reference" / "history.jsonl")
    ]
    assert arrival_orders[0] != arrival_orders[1]
