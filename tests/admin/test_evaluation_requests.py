"""A request for an evaluation has the outcome that it reports, and never stops the training."""

import asyncio
import contextlib

import polars as pl
import pytest

from mtfed.admin import accounts
from mtfed.admin.evaluation import evaluate_version
from mtfed.protocol import admin_api
from mtfed.protocol.errors import ConfigurationError, RequestError
from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.cluster import ClusterOptions, run_cluster
from mtfed.simulation.members import SiteOptions
from mtfed.site.configuration import Policy
from mtfed.site.privacy_budget import PrivacyBudget
from mtfed.site.privacy_ledger import LedgerFile
from tests.admin.faulty_scoring import FAILING_ROW_COUNT, SCORING_SECONDS, SLOW_ROW_COUNT
from tests.admin.federation import write_federation
from tests.coordinator.clusters import apply_settings, train_until
from tests.site.federation import wait_until, write_dataset
from tests.site.test_export import wait_for_retention


def write_site(directory, held_out_count=400):
    write_dataset(directory, tasks=("mortality",), subject_count=300 + held_out_count)
    splits = pl.DataFrame({"subject_id": range(300, 300 + held_out_count), "split": "held_out"})
    splits.write_parquet(directory / "metadata/subject_splits.parquet", mkdir=True)
    return directory


@contextlib.asynccontextmanager
async def run_tagged_cluster(directory, sites, *, options=None, **settings):
    """Versions 1 and 2 have tags, and the rounds have stopped at version 3."""
    path = write_federation(directory, tasks={"mortality": {"type": "binary"}}, last_version=2, **settings)
    async with run_cluster(path, directory / "run", replica_count=1, options=options) as cluster:
        await cluster.add_sites(sites)
        await cluster.wait_for_version(2)
        for version in (1, 2):
            await cluster.admin.set_tag(f"tag-{version}", version)
        await train_until(cluster, 3)
        yield cluster


async def request_evaluation(cluster, version):
    request = admin_api.EvaluateRequest(version=version)
    return (await cluster.admin.execute_command(admin_api.EVALUATE, request)).evaluation_number


async def test_a_slow_or_failing_evaluation_costs_no_update_and_the_slow_one_resumes(tmp_path):
    held_out_counts = {"a": 400, "b": 400, "slow": SLOW_ROW_COUNT, "failing": FAILING_ROW_COUNT}
    sites = {name: write_site(tmp_path / name, count) for name, count in held_out_counts.items()}
    options = ClusterOptions(site_modules=["tests.admin.faulty_scoring"])
    settings = {"round_seconds": SCORING_SECONDS, "encoder_quorum": 4, "minimum_site_count": 4}
    async with run_tagged_cluster(tmp_path, sites, options=options, **settings) as cluster:
        site_counts = []
        for version in range(4, 14):
            await request_evaluation(cluster, 2)
            await apply_settings(cluster, last_version=version)
            await cluster.wait_for_version(version, timeout_seconds=120)
            manifest = await cluster.admin.get_manifest(version)
            (counts,) = manifest.evaluation.tasks["mortality"]
            site_counts.append((counts.site_count, counts.pending_site_count))
            if not counts.pending_site_count:
                break
    assert site_counts[0][1] >= 1 and site_counts[-1] == (3, 0)
    row_count = sum(sum(histogram.counts) for histogram in counts.histograms)
    assert row_count == pytest.approx(800 + SLOW_ROW_COUNT, abs=100)


async def test_a_request_fails_after_two_refused_rounds_and_is_paid_for_once(tmp_path):
    data_directory, budget = write_site(tmp_path / "data"), PrivacyBudget(epsilon=8, round_count=200)
    private = SiteOptions(data_directory=data_directory, policy=Policy(privacy_budget=budget))
    sites = {"private": private, "absent": data_directory}
    async with run_tagged_cluster(tmp_path, sites, encoder_quorum=2, minimum_site_count=2) as cluster:
        ledger_file = LedgerFile(cluster.sites["private"].state.ledger_path)
        await wait_for_retention(cluster.sites["private"].state, "tagged", 2)
        spent_cost = ledger_file.read_record().spent_cost
        await cluster.sites["absent"].kill()
        await request_evaluation(cluster, 2)
        await apply_settings(cluster, last_version=4, round_seconds=10)
        with cluster.breakpoints.arm_breakpoint(
            Failpoint.SITE_ASSIGNED, lambda arrival: arrival.round_number == 6
        ):
            with pytest.raises(
                ConfigurationError, match="has failed, because 2 rounds that had it were refused"
            ):
                await asyncio.wait_for(evaluate_version(cluster.admin, 2), 180)
            # The round's training and the counts, once each.
            assert ledger_file.read_record().spent_cost - spent_cost <= 2.001 * budget.round_cost
        await cluster.start_sites(["absent"])
        await cluster.wait_for_version(4)
        assert not (await cluster.admin.get_manifest(4)).evaluation
        await request_evaluation(cluster, 2)
        await train_until(cluster, 5)
        assert (await cluster.admin.get_manifest(5)).evaluation.version == 2


async def test_a_pending_request_is_joined_and_not_replaced_and_outlasts_a_pause(tmp_path):
    async with run_tagged_cluster(tmp_path, dict.fromkeys("ab", write_site(tmp_path / "data"))) as cluster:
        with cluster.breakpoints.arm_breakpoint(Failpoint.SITE_ASSIGNED, lambda _: True) as hold:
            await apply_settings(cluster, last_version=5)
            await cluster.supervise_operation(hold, "the start of round 4")
            command = asyncio.create_task(evaluate_version(cluster.admin, 1))

            async def has_request():
                return "evaluation" in (await accounts.list_changes(cluster.admin))[-1].description

            await wait_until(has_request)
            assert await request_evaluation(cluster, 1) == 1
            with pytest.raises(RequestError, match="the evaluation of version 1 is pending"):
                await request_evaluation(cluster, 2)
            await cluster.admin.pause_training()
        with pytest.raises(ConfigurationError, match=r"the request stays in force.*paused"):
            await command
        await cluster.admin.resume_training()
        await cluster.wait_for_version(5)
        assert (await cluster.admin.get_manifest(5)).evaluation.version == 1
        assert await request_evaluation(cluster, 2) == 2


async def test_the_command_fails_if_no_site_has_scored_its_rows_in_time(tmp_path):
    sites = dict.fromkeys("ab", write_site(tmp_path / "data", SLOW_ROW_COUNT))
    options = ClusterOptions(site_modules=["tests.admin.faulty_scoring"])
    async with run_tagged_cluster(tmp_path, sites, options=options, round_seconds=SCORING_SECONDS) as cluster:
        await apply_settings(cluster, last_version=10**9)
        with pytest.raises(ConfigurationError, match="no site has downloaded and scored version 2"):
            await evaluate_version(cluster.admin, 2)
