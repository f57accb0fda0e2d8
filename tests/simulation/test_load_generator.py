import asyncio
import collections
import json
import math
import sys

import pytest
from msgspec.structs import replace

from mtfed.admin.audit import audit_federation
from mtfed.protocol.configuration import format_toml
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.manifest import RoundResult
from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.cluster import run_cluster
from mtfed.simulation.load_generator.generator import generate_load
from mtfed.simulation.load_generator.records import Event, FinishedRound, LoadRun
from mtfed.simulation.load_generator.report import summarize_runs
from mtfed.simulation.load_generator.workload import LinkClass, Workload
from mtfed.simulation.synthetic import synthesize_cohort
from tests.coordinator.clusters import read_metrics


async def run_load_command(*arguments):
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-m", "mtfed", "load", *map(str, arguments), stdout=asyncio.subprocess.PIPE
    )
    output, _ = await process.communicate()
    assert process.returncode == 0
    return output


async def test_two_shards_of_emulated_and_real_sites_produce_auditable_versions(tmp_path):
    cohort = tmp_path / "cohort"
    synthesize_cohort(cohort, site_count=2, subject_count=400)
    federation_path = cohort / "federation.toml"
    settings = 'pace = "continuous"\nminimum_site_count = 6\nlast_version = 2\n'
    federation_path.write_text(settings + federation_path.read_text())
    workload = Workload(
        site_count=6, real_site_count=1, last_round=2, training_seconds=1, computation_seconds=0
    )
    (tmp_path / "workload.toml").write_bytes(format_toml(workload))
    shard_directories = [tmp_path / "shard 0", tmp_path / "shard 1"]
    async with run_cluster(federation_path, tmp_path / "run", replica_count=1) as cluster:
        arguments = [tmp_path / "workload.toml", "--admin-directory", cluster.admin_directory]
        arguments += ["--sites-directory", cohort / "sites", "--shard-count", 2]
        await asyncio.gather(
            *(
                run_load_command("run", *arguments, "--shard-index", index, "--output-directory", directory)
                for index, directory in enumerate(shard_directories)
            )
        )
        assert not (await audit_federation(cluster.admin)).violations
        manifests = [await cluster.admin.get_manifest(version) for version in (1, 2)]
    assert len(manifests[0].updates) == 6 and manifests[0].model_hash != manifests[1].model_hash
    report = json.loads(await run_load_command("report", *shard_directories, "--json"))
    groups = {group["name"]: group for group in report["groups"]}
    assert (groups["all"]["included_count"], groups["all"]["eligible_count"]) == (12, 12)
    assert groups["real, 1 Mbps"]["included_count"] == 2
    assert 0 < groups["all"]["sync_seconds"]["maximum"] < math.inf


@pytest.mark.parametrize("site_count", [4, 70], ids=["unmasked", "masked"])
async def test_emulated_sites_fetch_each_manifest_and_get_no_round_refused(tmp_path, site_count):
    synthesize_cohort(tmp_path / "cohort", site_count=2, subject_count=400)
    path = tmp_path / "cohort" / "federation.toml"
    settings = f'pace = "continuous"\nminimum_site_count = {site_count}\nlast_version = 3\n'
    path.write_text(settings + path.read_text())
    workload = Workload(
        site_count=site_count,
        last_round=3,
        link_classes=(LinkClass(share=1),),
        training_seconds=0,
        computation_seconds=0,
    )
    async with run_cluster(path, tmp_path / "run", replica_count=1) as cluster:
        run = await generate_load(
            workload, admin_directory=cluster.admin_directory, output_directory=tmp_path / "load"
        )
        metrics = await read_metrics(cluster.replicas["replica-1"])
        assert not (await audit_federation(cluster.admin)).violations
    assert [finished.result.version.version for finished in run.rounds] == [1, 2, 3]
    step_size = sum(finished.result.version.step_size for finished in run.rounds)
    assert metrics["mtfed_downloaded_bytes_total"] > site_count * (step_size + 2000)


def test_workload_has_exact_link_shares_and_a_real_site_in_each_class():
    sites = Workload(site_count=240, real_site_count=3).create_sites()
    rates = [site.link.uplink_kilobits_per_second for site in sites]
    assert collections.Counter(rates) == {1000: 144, 10_000: 72, 100_000: 24}
    assert [rate for rate, site in zip(rates, sites, strict=True) if site.is_real] == [1000, 10_000, 100_000]


def test_report_takes_eligibility_from_the_workload_and_a_missing_version_as_infinite():
    early, missing, late, crashed = Workload(site_count=4, training_seconds=10).create_sites()
    sites = (
        early,
        replace(missing, training_seconds=40),
        replace(late, training_seconds=41),
        replace(crashed, crash_round=1),
    )
    steps = {
        Failpoint.OPEN_WRITTEN: 1000,
        Failpoint.SITE_RECEIPT_RECEIVED: 1035,
        Failpoint.SITE_VERSION_STORED: 1125,
    }
    result = RoundResult(round_number=1, plan_hash=None, finished_at=1102, seal_to_finish_seconds=2)
    run = LoadRun(
        deadline_seconds=100,
        sites=sites,
        rounds=(FinishedRound(result=result, update_sizes={early.site_id: 1}),),
        events=tuple(
            Event(site_id=early.site_id, step=step, round_number=1, time=time) for step, time in steps.items()
        ),
    )
    report = summarize_runs([run])
    group = report.groups[0]
    assert (group.name, group.included_count, group.eligible_count) == ("all", 1, 2)
    assert (group.sync_seconds.median, group.sync_seconds.percentile_99) == (85, math.inf)
    assert (group.upload_seconds.median, report.rounds[0].deadline_wait_seconds) == (25, 65)


async def test_real_sites_without_data_are_refused(tmp_path):
    with pytest.raises(ConfigurationError, match="2 real sites need"):
        await generate_load(Workload(real_site_count=2), admin_directory=tmp_path, output_directory=tmp_path)
