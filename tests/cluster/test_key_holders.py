"""P6 against real processes. `run_simulation` checks the masks and the answers of every round."""

import asyncio
import shutil

import pytest

from mtfed.masking.shares import get_share_size
from mtfed.protocol.base import decode, encode, hash_bytes
from mtfed.protocol.cluster import Service
from mtfed.protocol.errors import RefusalReason
from mtfed.protocol.manifest import Refusal
from mtfed.protocol.rounds import Update, decode_plan
from mtfed.protocol.settings import CodecSettings
from mtfed.protocol.site_api import SLOWEST_BYTES_PER_SECOND
from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.cluster import ClusterOptions
from mtfed.simulation.faults.specification import Fault, FaultKind
from mtfed.simulation.history.events import AnswerSent, UpdateSent, read_history
from mtfed.simulation.history.masks import list_unmasked_segments
from mtfed.simulation.members import SiteOptions
from mtfed.simulation.network.link import Link
from mtfed.simulation.network.shaper import run_link_shaper
from mtfed.simulation.runner import run_simulation
from mtfed.simulation.scenario import Scenario
from mtfed.storage.records import get_plan_key, get_refusal_key
from tests.admin.commands import accept_epoch, run_command, run_replicas, train_until
from tests.cluster import awaiting_third_answer, narrow_first_range, pooling_every_task, short_failover
from tests.cluster.broken_builds import (
    answering_for_another_set,
    answering_wrongly,
    answering_wrongly_last,
    sending_garbage,
    sending_invalid_envelopes,
    sending_one_invalid_envelope,
)
from tests.cluster.scenarios import read_scenario, run_without_violation
from tests.coordinator.clusters import apply_settings


async def test_p6_losing_one_key_holder_at_any_step_refuses_no_round(tmp_path):
    report = await run_without_violation(read_scenario("key_holders"), tmp_path)
    events = list(read_history(tmp_path / "history.jsonl"))
    answered_rounds = {event.round_number for event in events if isinstance(event, AnswerSent)}
    assert answered_rounds == {summary.round_number for summary in report.rounds}
    assert {event.unmasked_segments for event in events if isinstance(event, UpdateSent)} == {()}

    paths = list(tmp_path.glob("run/**/blobs/update/*"))
    updates = [decode(data, Update) for path in paths if b"step_scales" in (data := path.read_bytes())]
    assert len(updates) >= 8 and not any(map(list_unmasked_segments, updates))


async def test_losing_two_key_holders_costs_only_that_round(tmp_path):
    fault = Fault(kind=FaultKind.KILL, sites="any", count=2, step=Failpoint.HOLDER_NAMED, round=2)
    scenario = Scenario(site_count=6, replica_count=1, round_count=4, round_seconds=600, faults=(fault,))
    report = await run_simulation(scenario, tmp_path)
    assert report.violations == []
    refusals = {item.round_number: item.refusal_reason for item in report.rounds if item.refusal_reason}
    assert refusals == {2: RefusalReason.KEY_HOLDERS_LOST}
    assert report.committed_version_count == 4


async def test_a_round_below_the_class_minimum_is_withheld_and_repeated_at_once(start_cluster):
    options = ClusterOptions(replica_modules=[pooling_every_task.__name__])
    settings = {"minimum_site_count": 5, "pace": "fixed", "round_seconds": 3600}
    cluster = await start_cluster(site_count=5, options=options, **settings)
    await cluster.wait_for_version(1)
    refused, committed = await cluster.admin.get_rounds(1)
    refusal = decode(await cluster.admin.get_blob(get_refusal_key(refused)), Refusal)
    assert refusal.reason is RefusalReason.BELOW_CLASS_MINIMUM
    assert committed.version.stale_tasks


async def test_the_first_round_has_the_key_holders_with_the_fastest_links(start_cluster, small_cohort):
    cluster = await start_cluster(minimum_site_count=6, last_version=1)
    paths = sorted((small_cohort / "sites").iterdir())[:6]
    links = {path.name: Link(uplink_kilobits_per_second=200 if path in paths[:3] else None) for path in paths}
    async with run_link_shaper(links) as shaper:
        async with cluster.hold_rounds():
            await cluster.add_sites(
                {
                    path.name: SiteOptions(data_directory=path, proxy_url=shaper.proxy_urls[path.name])
                    for path in paths
                }
            )
            while not all(site.phase == "idle" for site in (await cluster.admin.get_status()).sites):
                await asyncio.sleep(0.2)
        await cluster.wait_for_version(1)
    answers = (await cluster.admin.get_manifest(1)).answers
    assert {answer.site_id for answer in answers} < {path.name for path in paths[3:]}


async def test_a_round_waits_for_key_holders_on_links_below_100_kilobits(start_cluster, small_cohort):
    options = ClusterOptions(replica_modules=[short_failover.__name__])
    cluster = await start_cluster(
        options=options, codec=CodecSettings(uplink_bits=2), minimum_site_count=3, last_version=1
    )
    paths = sorted((small_cohort / "sites").iterdir())[:5]
    for path in paths:
        await cluster.admin.invite_site(path.name)
    async with run_link_shaper(
        {path.name: Link(uplink_kilobits_per_second=48) for path in paths[:3]}
    ) as shaper:
        await cluster.add_sites(
            {
                path.name: SiteOptions(data_directory=path, proxy_url=shaper.proxy_urls[path.name])
                for path in paths[:3]
            }
        )
        while not (results := await cluster.admin.get_rounds(1)):
            await asyncio.sleep(0.5)
    if results[0].version is None:  # A first round can overflow, which only its answers show.
        refusal = decode(await cluster.admin.get_blob(get_refusal_key(results[0])), Refusal)
        assert "overflowed" in refusal.message
    plan = decode_plan(await cluster.admin.get_blob(get_plan_key(results[0])))
    share_size = sum(map(get_share_size, plan.masking.segments.values()))
    assert results[0].seal_to_finish_seconds > 1 + share_size / SLOWEST_BYTES_PER_SECOND


async def test_a_round_continues_without_a_paused_key_holder_before_it_counts_as_absent(start_cluster):
    cluster = await start_cluster(site_count=6, minimum_site_count=6, last_version=1)
    await cluster.wait_for_version(1)
    with cluster.breakpoints.arm_breakpoint(Failpoint.HOLDER_NAMED, lambda _: True) as hold:
        await apply_settings(cluster, last_version=2)
        holder = cluster.sites[(await hold).arrival.name]
        holder.pause()
    await cluster.wait_for_version(2)
    outcomes = {site.site_id: site.outcome for site in (await cluster.admin.get_status()).sites}
    holder.resume()
    assert outcomes == dict.fromkeys(cluster.sites, "included") | {holder.name: "late"}


async def test_a_round_waits_for_a_silent_key_holder_while_a_replica_is_silent(start_cluster):
    """The other replicas cannot tell this from a key holder whose requests wait at the silent replica."""
    cluster = await start_cluster(replica_count=3, site_count=6, minimum_site_count=6, last_version=1)
    await cluster.wait_for_version(1)
    with cluster.breakpoints.arm_breakpoint(Failpoint.HOLDER_NAMED, lambda _: True) as hold:
        await apply_settings(cluster, last_version=2)
        holder = cluster.sites[(await hold).arrival.name]
        holder.pause()

    def rank_replica(replica):
        return hash_bytes(encode((holder.name, replica.address.get_url(Service.API))))

    followers = [item for name, item in cluster.replicas.items() if name != cluster.get_leader_name()]
    replica = max(followers, key=rank_replica)  # Not the one that the key holder prefers.
    replica.pause()
    await asyncio.sleep(5)
    replica.resume()
    await asyncio.sleep(1)
    holder.resume()
    await cluster.wait_for_version(2)
    assert len((await cluster.admin.get_manifest(2)).updates) == 6


async def test_the_first_sites_of_a_larger_federation_wait_for_their_masks(start_cluster, small_cohort):
    cluster = await start_cluster(minimum_site_count=2, last_version=1)
    paths = sorted((small_cohort / "sites").iterdir())[:5]
    for path in paths:
        await cluster.admin.invite_site(path.name)
    await cluster.add_sites({path.name: path for path in paths[:2]})
    output = await run_command("status", "--admin-directory", cluster.admin_directory)
    assert "Waiting for sites: 2 of 3" in output
    await cluster.add_sites({paths[2].name: paths[2]})
    await cluster.wait_for_version(1)
    manifest = await cluster.admin.get_manifest(1)
    assert (manifest.round_number, len(manifest.updates), len(manifest.answers)) == (1, 3, 2)


async def test_a_restore_repeats_no_round_and_the_running_key_holders_continue(start_cluster, tmp_path):
    """A repeated round would have the same noise, so its sum would cancel exactly against the first one."""
    cluster = await start_cluster(site_count=5, minimum_site_count=5, last_version=1)
    await cluster.wait_for_version(1)
    options = ("--admin-directory", cluster.admin_directory, "--output-directory")
    await run_command("coordinator", "backup", *options, tmp_path / "backup")
    await train_until(cluster, 2)
    lost = await cluster.admin.get_manifest(2)
    await cluster.replicas["replica-1"].kill()
    await run_command("coordinator", "restore", tmp_path / "backup", *options, tmp_path / "new")
    async with run_replicas(tmp_path / "new/replica-1"):
        await cluster.wait_until_ready()
        await accept_epoch(cluster, 2)
        await train_until(cluster, 2)
        repeated = await cluster.admin.get_manifest(2)
    assert (repeated.epoch, repeated.parent_hash, len(repeated.answers)) == (2, lost.parent_hash, 2)
    assert repeated.round_number > lost.round_number and repeated.model_hash != lost.model_hash


@pytest.mark.parametrize("build", [answering_wrongly, answering_for_another_set], ids=["share", "sealed_set"])
async def test_a_wrong_answer_refuses_no_round_and_names_its_key_holder(build, start_cluster, small_cohort):
    options = ClusterOptions(site_modules=[build.__name__])
    cluster = await start_cluster(options=options, minimum_site_count=3, last_version=1)
    paths = sorted((small_cohort / "sites").iterdir())[:5]
    for path in paths:
        await cluster.admin.invite_site(path.name)
    await cluster.add_sites({path.name: path for path in paths[:3]})  # Each of them is a key holder.
    await cluster.wait_for_version(1)
    manifest = await cluster.admin.get_manifest(1)
    assert manifest.round_number == 1
    assert {answer.site_id for answer in manifest.answers} == {"site-000", "site-002"}
    (replica,) = (await cluster.admin.get_status()).replicas
    (alert,) = replica.alerts
    assert f"wrong answer, and are avoided: {answering_wrongly.SITE_ID} in round 1" in alert


async def start_three_key_holders(start_cluster, cohort, *, site_build, replica_build=None):
    replica_modules = [replica_build.__name__] if replica_build else []
    options = ClusterOptions(site_modules=[site_build.__name__], replica_modules=replica_modules)
    cluster = await start_cluster(options=options, minimum_site_count=3, last_version=1)
    paths = sorted((cohort / "sites").iterdir())[:5]
    for path in paths:
        await cluster.admin.invite_site(path.name)
    await cluster.add_sites({path.name: path for path in paths[:3]})
    return cluster


async def test_a_wrong_answer_does_not_hide_a_wrapped_sum(start_cluster, small_cohort):
    cluster = await start_three_key_holders(
        start_cluster, small_cohort, site_build=answering_wrongly, replica_build=narrow_first_range
    )
    await cluster.wait_for_version(1)
    manifest = await cluster.admin.get_manifest(1)
    assert manifest.round_number == 1 and manifest.is_encoder_sum_wrapped
    (replica,) = (await cluster.admin.get_status()).replicas
    assert any(f"are avoided: {answering_wrongly.SITE_ID} in round" in alert for alert in replica.alerts)


async def test_a_wrong_answer_that_the_round_does_not_need_names_its_key_holder(start_cluster, small_cohort):
    cluster = await start_three_key_holders(
        start_cluster, small_cohort, site_build=answering_wrongly_last, replica_build=awaiting_third_answer
    )
    await cluster.wait_for_version(1)
    (replica,) = (await cluster.admin.get_status()).replicas
    assert any(f"are avoided: {answering_wrongly.SITE_ID} in round 1" in alert for alert in replica.alerts)


async def test_a_wrong_answer_after_the_aggregation_names_its_key_holder(start_cluster, small_cohort):
    cluster = await start_three_key_holders(start_cluster, small_cohort, site_build=answering_wrongly_last)
    await cluster.wait_for_version(1)
    await train_until(cluster, 2)
    (replica,) = (await cluster.admin.get_status()).replicas
    assert any(f"are avoided: {answering_wrongly.SITE_ID}" in alert for alert in replica.alerts)


async def test_a_new_leader_avoids_the_key_holder_of_a_wrong_answer(start_cluster, small_cohort):
    options = ClusterOptions(site_modules=[answering_wrongly.__name__])
    cluster = await start_cluster(options=options, minimum_site_count=3, last_version=1)
    paths = sorted((small_cohort / "sites").iterdir())[:5]
    for path in paths:
        await cluster.admin.invite_site(path.name)
    await cluster.add_sites({path.name: path for path in paths[:3]})
    await cluster.wait_for_version(1)
    await cluster.add_sites({path.name: path for path in paths[3:]})
    await cluster.sites[answering_wrongly.SITE_ID].kill()  # So only the stored record can name it.
    await cluster.replicas["replica-1"].kill()
    await cluster.replicas["replica-1"].start()
    await cluster.wait_until_ready()
    await train_until(cluster, 2)
    (replica,) = (await cluster.admin.get_status()).replicas
    assert any(f"are avoided: {answering_wrongly.SITE_ID} in round 1" in alert for alert in replica.alerts)


async def test_a_site_whose_envelope_is_invalid_for_two_key_holders_stops_one_round(start_cluster):
    options = ClusterOptions(site_modules=[sending_invalid_envelopes.__name__])
    cluster = await start_cluster(site_count=5, options=options, minimum_site_count=5, last_version=1)
    await cluster.wait_for_version(1)
    assert (await cluster.admin.get_manifest(1)).round_number == 2
    suspended = [site.site_id for site in (await cluster.admin.get_status()).sites if site.is_suspended]
    assert suspended == [sending_invalid_envelopes.SITE_ID]


async def test_a_key_holder_is_not_avoided_for_a_sites_invalid_envelope(start_cluster):
    options = ClusterOptions(site_modules=[sending_one_invalid_envelope.__name__])
    cluster = await start_cluster(site_count=5, options=options, minimum_site_count=5, last_version=1)
    await cluster.wait_for_version(1)
    (replica,) = (await cluster.admin.get_status()).replicas
    assert not any("are avoided" in alert for alert in replica.alerts)

    expected = f"sites sent invalid envelopes to several key holders: {sending_invalid_envelopes.SITE_ID}"
    for version in range(2, 8):  # The second dispute replaces the key holder, and its successor agrees.
        await train_until(cluster, version)
        (replica,) = (await cluster.admin.get_status()).replicas
        assert not any("are avoided" in alert for alert in replica.alerts)
        if expected in replica.alerts:
            break
    assert expected in replica.alerts
    assert (await cluster.admin.get_manifest(version)).round_number == version


async def test_a_site_that_sends_masked_garbage_is_suspended_until_it_enrolls_again(start_cluster):
    options = ClusterOptions(site_modules=[sending_garbage.__name__])
    cluster = await start_cluster(site_count=5, options=options, minimum_site_count=5, last_version=2)
    await cluster.wait_for_version(2)
    assert [result.version is None for result in await cluster.admin.get_rounds(1)] == [
        True,
        True,
        False,
        False,
    ]
    manifest = await cluster.admin.get_manifest(2)
    assert (len(manifest.updates), len(manifest.answers)) == (4, 2)  # The other sites keep their masks.
    (alert,) = (await cluster.admin.get_status()).alerts
    assert alert.startswith("sites are suspended") and sending_garbage.SITE_ID in alert

    site = cluster.sites[sending_garbage.SITE_ID]
    await site.kill()
    shutil.rmtree(site.state.directory)
    await cluster.enroll_sites([site.name])
    assert not any(item.is_suspended for item in (await cluster.admin.get_status()).sites)
