"""A request for an evaluation has the outcome that it reports, and never stops the training."""

import contextlib

import polars as pl
import pytest

from mtfed.protocol import admin_api
from mtfed.simulation.cluster import ClusterOptions, run_cluster
from tests.admin.faulty_scoring import FAILING_ROW_COUNT, SCORING_SECONDS, SLOW_ROW_COUNT
from tests.admin.federation import write_federation
from tests.coordinator.clusters import apply_settings, train_until
from tests.site.federation import write_dataset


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
