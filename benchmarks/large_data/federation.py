"""The main job on one machine, with a process and a shaped link for each site."""

import asyncio
import contextlib
import shutil
import time
from pathlib import Path

import msgspec

from benchmarks.quality.cohort import Cohort
from benchmarks.quality.runs import Evaluation
from benchmarks.speed.cluster import update_federation
from benchmarks.time_to_target.records import TARGET_FILE_NAME
from benchmarks.time_to_target.scoring import print_scores
from mtfed.cli.output import print_line
from mtfed.data.dataset import load_dataset
from mtfed.data.output import SITES_DIRECTORY, TEST_DIRECTORY
from mtfed.simulation.cluster import LocalCluster, run_cluster
from mtfed.simulation.members import SiteOptions
from mtfed.simulation.network.link import Link
from mtfed.simulation.network.shaper import run_link_shaper
from mtfed.simulation.resources import sample_site

_ROUND_TRIP_MILLISECONDS = 40.0


class FederationBenchmark:
    def __init__(self, cohort_directory: Path, directory: Path, encoder: str, scoring_interval: int) -> None:
        directory.mkdir(parents=True)
        self._cohort_directory, self._directory = cohort_directory, directory
        for name in ("federation.toml", "features.csv"):
            shutil.copy(cohort_directory / name, directory)
        update_federation(
            directory / "federation.toml", encoder=encoder, pace="continuous", last_version=10**9
        )
        self._scoring_interval = scoring_interval
        self._commit_seconds: dict[int, float] = {}

    async def run_rounds(
        self, minutes: float, round_count: int, replica_count: int, kilobits_per_second: float
    ) -> None:
        """Train until `minutes` have passed or `round_count` versions exist, and then score each."""
        paths = sorted((self._cohort_directory / SITES_DIRECTORY).iterdir())
        link = Link(
            uplink_kilobits_per_second=kilobits_per_second,
            downlink_kilobits_per_second=kilobits_per_second,
            round_trip_milliseconds=_ROUND_TRIP_MILLISECONDS,
        )
        async with (
            run_cluster(
                self._directory / "federation.toml", self._directory, replica_count=replica_count
            ) as cluster,
            run_link_shaper({path.name: link for path in paths}) as shaper,
        ):
            start_time = time.time()
            await cluster.add_sites(
                {
                    path.name: SiteOptions(data_directory=path, proxy_url=shaper.proxy_urls[path.name])
                    for path in paths
                }
            )
            print_line(f"Enrolled and started {len(paths)} sites in {time.time() - start_time:.0f} s")
            start_time = time.time()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(60 * minutes):
                    await cluster.wait_for_version(round_count, timeout_seconds=120 * minutes)
            self._commit_seconds = {
                result.version.version: result.finished_at - start_time
                for result in cluster.rounds[1:]
                if result.version
            }
            _print_resources(cluster)
            await asyncio.gather(*(site.kill() for site in cluster.sites.values()))
            await self._score_versions(cluster)

    def print_report(self, target_path: Path | None) -> None:
        if target_path:
            shutil.copy(target_path, self._directory / TARGET_FILE_NAME)
            print_scores(self._directory, self._commit_seconds)

    async def _score_versions(self, cluster: LocalCluster) -> None:
        manifest = await cluster.admin.get_manifest()
        definition, settings = await cluster.admin.read_definition(manifest), manifest.settings
        test = await asyncio.to_thread(
            load_dataset,
            self._cohort_directory / TEST_DIRECTORY,
            features=definition.features,
            tasks=settings.tasks,
        )
        cohort, evaluations = Cohort(definition, await cluster.admin.fetch_model(0), settings, {}, test), []
        for version, seconds in list(self._commit_seconds.items())[:: -self._scoring_interval]:
            results = await asyncio.to_thread(cohort.measure_model, await cluster.admin.fetch_model(version))
            evaluations.append(Evaluation(version=version, tasks=results))
            scores = " ".join(f"{result.score:.3f}" for result in results.values())
            print_line(f"Version {version} at {seconds:.0f} s: {scores}")
        (self._directory / "scores-all.json").write_bytes(msgspec.json.encode(evaluations))


def _print_resources(cluster: LocalCluster) -> None:
    samples = [sample for site in cluster.sites.values() if (sample := sample_site(site))]
    update_counts = [result.update_count for result in cluster.rounds[1:] if result.version]
    print_line(
        f"{cluster.latest_version} versions in {cluster.last_round} rounds, with "
        f"{min(update_counts, default=0)} to {max(update_counts, default=0)} updates. The sites used "
        f"{sum(sample.cpu_seconds for sample in samples):.0f} CPU seconds and "
        f"{sum(sample.memory_bytes for sample in samples) / 1e9:.1f} GB"
    )
