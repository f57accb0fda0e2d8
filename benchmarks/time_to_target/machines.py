"""Each machine's part in a run. The first machines run the replicas, and each of the others one site."""

import asyncio
import contextlib
import io
import shutil
import tarfile
import timeit
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.speed.cluster import update_federation
from benchmarks.time_to_target.exchange import Exchange, serve_directory
from benchmarks.time_to_target.member import (
    MemberProcess,
    append_samples,
    run_in_background,
)
from benchmarks.time_to_target.plan import CohortOptions, Plan
from benchmarks.time_to_target.records import (
    HISTORY_FILE_NAME,
    LABEL_COUNTS_FILE_NAME,
    ROUNDS_FILE_NAME,
    History,
    SiteRecord,
)
from mtfed.admin.addresses import select_listen_host
from mtfed.admin.client import AdminClient
from mtfed.admin.provisioning import initialize_cluster
from mtfed.data.output import format_site_name
from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.load_generator.generator import Shard, describe_round, generate_load
from mtfed.simulation.network.link import ByteCounts
from mtfed.simulation.network.shaper import run_link_shaper
from mtfed.site.commands.enrollment import enroll_site
from mtfed.site.configuration import NetworkSettings
from mtfed.site.state import SiteState
from mtfed.site.versions.store import read_installed_version
from mtfed.storage.records import get_step_key

_CLUSTER_FILE_NAME = "cluster.tar"
_ADMIN_TIMEOUT_SECONDS = 600.0
_POLL_INTERVAL_SECONDS = 1.0


class Machine:
    def __init__(self, plan: Plan, index: int, directory: Path) -> None:
        self._plan, self._index, self._directory = plan, index, directory
        self._exchange = Exchange(plan.replicas[0].host, plan.exchange_port)
        self._cluster_directory = directory / "cluster"
        self.cohort_directory = directory / "cohort"
        self.results_directory = directory / "results"
        """On the first machine, it receives the records of all machines."""

    async def run_benchmark(self) -> None:
        plan = self._plan
        self.cohort_directory.mkdir(parents=True)
        async with contextlib.AsyncExitStack() as stack:
            if self._index == 0:
                self._provision_cluster()
                stack.callback((self.results_directory / _CLUSTER_FILE_NAME).unlink)
                host = select_listen_host(plan.replicas[0].host)
                await stack.enter_async_context(
                    serve_directory(self.results_directory, host=host, port=plan.exchange_port)
                )
            data = await self._exchange.wait_for_file(_CLUSTER_FILE_NAME)
            with tarfile.open(fileobj=io.BytesIO(data)) as archive:
                archive.extractall(self._cluster_directory, filter="data")
            if (site_index := self._index - len(plan.replicas)) < 0:
                await self._run_replica()
            elif plan.workload:
                await self._run_shard(site_index)
            else:
                await self._run_site(site_index)

    def _provision_cluster(self) -> None:
        plan, path = self._plan, self.cohort_directory / "federation.toml"
        plan.create_cohort().write_description(self.cohort_directory)
        update_federation(
            path,
            encoder=plan.encoder,
            pace="continuous",
            minimum_site_count=plan.workload.site_count if plan.workload else plan.site_count + 1,
            last_version=plan.round_count,
        )
        initialize_cluster(path, self._cluster_directory, addresses=plan.replicas)
        base_name = (self.results_directory / _CLUSTER_FILE_NAME).with_suffix("")
        shutil.make_archive(str(base_name), "tar", self._cluster_directory)

    async def _run_replica(self) -> None:
        plan, name = self._plan, self._plan.replicas[self._index].name
        member = MemberProcess(
            name,
            ["coordinator", "run", self._cluster_directory / name],
            directory=self._directory,
            crash_points=[(Failpoint.SEAL_WRITTEN, plan.leader_crash_round)],  # Only the leader reaches it.
            restart_seconds=plan.restart_seconds,
        )
        async with member.run_process(), self._create_admin_client() as admin:
            if self._index == 0 and not plan.workload:
                await self._start_rounds(admin)
            for site_index in range(plan.site_count):
                await self._exchange.wait_for_file(self._get_record_name(site_index))
            await self._exchange.put_record(f"{name}.json", member.create_record())
            if self._index == 0:
                rounds = [await describe_round(admin, result) for result in await admin.get_rounds(1)]
                await self._exchange.put_record(ROUNDS_FILE_NAME, rounds)
                label_counts = {site.site_id: site.label_counts for site in (await admin.get_status()).sites}
                await self._exchange.put_record(LABEL_COUNTS_FILE_NAME, label_counts)
                await self._exchange.put_record(HISTORY_FILE_NAME, await self._fetch_history(admin))
            # The first machine needs a majority of the replicas, and the others need its server.
            await self._exchange.wait_for_file(HISTORY_FILE_NAME)
            await self._exchange.put_record(f"finished-{name}", None)
            for replica in plan.replicas if self._index == 0 else ():
                await self._exchange.wait_for_file(f"finished-{replica.name}")

    async def _fetch_history(self, admin: AdminClient) -> History:
        records = await admin.get_versions(0, self._plan.round_count)
        options = {name: getattr(self._plan, name) for name in CohortOptions.__struct_fields__}
        steps = [await admin.get_blob(get_step_key(record)) for record in records[1:]]
        return History(**options, records=records, steps=steps)

    async def _start_rounds(self, admin: AdminClient) -> None:
        """Wait until every site holds version 0. `minimum_site_count` ignores the sites without a task."""
        for site_index in range(self._plan.site_count):
            await self._exchange.wait_for_file(f"ready-{site_index}")
        await admin.apply_settings(replace((await admin.get_status()).settings, minimum_site_count=2))

    async def _run_site(self, site_index: int) -> None:
        plan, name = self._plan, format_site_name(site_index)
        link, byte_samples = plan.select_link(site_index), []
        state = SiteState(self._directory / "state")
        member = MemberProcess(
            name,
            ["site", "run", "--state-directory", state.directory],
            directory=self._directory,
            crash_points=plan.list_site_crashes(site_index),
            restart_seconds=plan.restart_seconds,
        )
        core_gigaflops = _measure_gigaflops()
        plan.create_cohort().write_site(self.cohort_directory, site_index)
        async with run_link_shaper({name: link}) as shaper:

            async def count_bytes() -> ByteCounts:
                return (await shaper.get_byte_counts())[name]

            await self._enroll_site(name, state, shaper.proxy_urls[name])
            async with (
                member.run_process(),
                run_in_background(lambda: append_samples(byte_samples, count_bytes)),
            ):
                await _wait_for_version(state, 0)
                await self._exchange.put_record(f"ready-{site_index}", None)
                await _wait_for_version(state, plan.round_count)
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)  # The last event follows the installation.
        record = SiteRecord(
            member=member.create_record(), link=link, byte_samples=byte_samples, core_gigaflops=core_gigaflops
        )
        await self._exchange.put_record(self._get_record_name(site_index), record)

    async def _enroll_site(self, name: str, state: SiteState, proxy_url: str) -> None:
        async with self._create_admin_client() as admin:
            invitation = await admin.invite_site(name)
        await enroll_site(
            invitation,
            state_directory=state.directory,
            data_directory=self.cohort_directory / name,
            policy=self._plan.policy,
            network=NetworkSettings(proxy=proxy_url),
        )

    async def _run_shard(self, shard_index: int) -> None:
        run = await generate_load(
            replace(self._plan.workload, real_site_count=0, last_round=self._plan.round_count),
            admin_directory=self._cluster_directory / "admin",
            output_directory=self._directory / "load",
            shard=Shard(shard_index, self._plan.site_count),
        )
        await self._exchange.put_record(self._get_record_name(shard_index), run)

    def _create_admin_client(self) -> AdminClient:
        return AdminClient(self._cluster_directory / "admin", timeout_seconds=_ADMIN_TIMEOUT_SECONDS)

    def _get_record_name(self, site_index: int) -> str:
        return f"{'shard' if self._plan.workload else 'site'}-{site_index}.json"


def _measure_gigaflops() -> float:
    matrix = np.ones((1000, 1000), np.float32)
    return round(2 / min(timeit.repeat(lambda: matrix @ matrix, number=1, repeat=10)), 1)


async def _wait_for_version(state: SiteState, version: int) -> None:
    epoch = state.read_epoch()
    while not (installed := read_installed_version(state, epoch)) or installed.record.version < version:
        await asyncio.sleep(_POLL_INTERVAL_SECONDS)
