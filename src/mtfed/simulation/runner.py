"""Running a scenario from its data to its report."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from pathlib import Path

from mtfed.admin.client import AdminClient
from mtfed.protocol.admin_api import TaskStatus
from mtfed.protocol.base import format_json
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.validation import ValidationMetrics
from mtfed.runtime.progress import ProgressCallback, ignore_progress
from mtfed.simulation.cluster import TIMEOUT_SECONDS, ClusterOptions, LocalCluster, run_cluster
from mtfed.simulation.faults.injection import SIMULATOR_HISTORY_NAME, Injection
from mtfed.simulation.faults.injector import FaultInjector
from mtfed.simulation.faults.specification import FaultKind
from mtfed.simulation.history.checker import check_history
from mtfed.simulation.history.events import Event, Response, Start, merge_events, write_history
from mtfed.simulation.history.observer import Observation, observe_cluster
from mtfed.simulation.members import SiteOptions
from mtfed.simulation.network.link import Link
from mtfed.simulation.network.shaper import run_link_shaper
from mtfed.simulation.report import SimulationReport
from mtfed.simulation.resources import ResourceSample, SiteSample, sample_site
from mtfed.simulation.rounds import TrainingPhase, check_membership
from mtfed.simulation.scenario import Scenario, SiteClass
from mtfed.simulation.timeline import Timeline, summarize_faults
from mtfed.simulation.workspace import Cohort, Workspace, open_workspace, prepare_cohort
from mtfed.storage.etcd.binary import require_etcd


@dataclass(frozen=True, kw_only=True)
class RunOptions:
    cluster: ClusterOptions = field(default_factory=ClusterOptions)
    report_progress: ProgressCallback = ignore_progress
    report_message: Callable[[str], None] = lambda message: None


def select_replica_count(requested_count: int | None) -> int:
    if requested_count is None:
        try:
            require_etcd()
        except ConfigurationError:
            return 1
        return 3
    if requested_count > 1:
        require_etcd()
    return requested_count


async def run_simulation(
    scenario: Scenario, output_directory: Path, options: RunOptions | None = None
) -> SimulationReport:
    """Run `scenario`, and write report.json, history.jsonl and model/ into `output_directory`.

    A violated promise is reported, not raised. A run that cannot finish raises `SimulationError`.
    """
    replica_count = select_replica_count(scenario.replica_count)
    with open_workspace(output_directory, scenario) as workspace:
        return await _Run(scenario, workspace, options or RunOptions()).execute_scenario(replica_count)


class _Run:
    def __init__(self, scenario: Scenario, workspace: Workspace, options: RunOptions) -> None:
        self._scenario = scenario
        self._workspace = workspace
        self._options = options
        self._phase_seconds: dict[str, float] = {}
        self._resource_samples: list[ResourceSample] = []
        self._site_samples: dict[str, SiteSample | None] = {}
        self._site_classes: dict[str, SiteClass] = {}
        self._task_statuses: dict[str, TaskStatus] = {}

    async def execute_scenario(self, replica_count: int) -> SimulationReport:
        scenario, directory = self._scenario, self._workspace.run_directory
        cluster_options = replace(
            self._options.cluster,
            shares_models=scenario.shares_models,
            has_relays=scenario.has_replica_fault(FaultKind.PARTITION),
            emulates_disk=scenario.has_replica_fault(
                FaultKind.POWER_LOSS, FaultKind.FULL_DISK, FaultKind.SLOW_DISK
            ),
        )
        with self._time_phase("prepare_data", "Preparing the data"):
            cohort = await asyncio.to_thread(
                prepare_cohort, scenario, directory, self._options.report_progress
            )
        self._site_classes = scenario.assign_site_classes(list(cohort.site_directories))
        async with contextlib.AsyncExitStack() as stack:
            with self._time_phase(
                "start_replicas", f"Starting {replica_count} replica{'s' * (replica_count > 1)}"
            ):
                cluster = await stack.enter_async_context(
                    run_cluster(
                        cohort.federation_path,
                        directory,
                        replica_count=replica_count,
                        options=cluster_options,
                    )
                )
            stack.callback(self._save_history_after_failure, cluster)
            injector = await self._start_sites(stack, cluster, cohort)
            with self._time_phase("train", f"Training for {scenario.round_count} rounds"):
                phase = TrainingPhase(
                    cluster, injector, scenario, round_seconds=cohort.federation.round_seconds
                )
                await phase.run_rounds(self._options.report_progress)
                self._resource_samples = phase.resource_samples
            with self._time_phase("check", "Checking the promises"):
                self._site_samples = await asyncio.to_thread(
                    lambda: {name: sample_site(site) for name, site in cluster.sites.items()}
                )
                self._task_statuses = (await cluster.admin.get_status()).tasks
                await asyncio.gather(*(site.kill() for site in cluster.sites.values()))
                events = await asyncio.to_thread(self._save_history, cluster)
                observation = await self._observe_cluster(cluster, events)
        with self._time_phase("evaluate", "Evaluating the last version"):
            metrics = self._export_and_evaluate(observation, cohort)
        report = self._create_report(cluster, injector, events, observation, metrics)
        self._workspace.report_path.write_bytes(format_json(report))
        return report

    async def _start_sites(
        self, stack: contextlib.AsyncExitStack, cluster: LocalCluster, cohort: Cohort
    ) -> FaultInjector:
        links = {name: site_class.get_link() for name, site_class in self._site_classes.items()}
        shaper = await stack.enter_async_context(
            run_link_shaper({name: link for name, link in links.items() if link != Link()})
        )
        cluster.create_sites(
            {
                name: SiteOptions(
                    data_directory=path,
                    proxy_url=shaper.proxy_urls.get(name, ""),
                    training_seconds=self._site_classes[name].training_seconds,
                    policy=self._scenario.policy,
                )
                for name, path in cohort.site_directories.items()
            }
        )
        site_regions = {
            name: settings.region
            for name, settings in cohort.federation.sites.items()
            if settings.region is not None and name in cluster.sites
        }
        injector = FaultInjector(
            cluster,
            self._scenario,
            site_tasks=cohort.site_tasks,
            site_regions=site_regions,
            announce=self._announce_fault,
        )
        names = [name for name in cluster.sites if name not in injector.late_sites]
        await cluster.admin.pause_training()
        with self._time_phase("enroll_sites", f"Enrolling {len(names)} sites"):
            await cluster.enroll_sites(names)
        await check_membership(cluster, cohort.federation)
        sites = (await cluster.admin.get_status()).sites
        injector.set_registered_tasks({site.site_id: site.label_counts for site in sites})
        with self._time_phase("start_sites", f"Starting {len(names)} site processes"):
            await cluster.start_sites(names)
        return injector

    def _save_history(self, cluster: LocalCluster) -> list[Event]:
        paths = [control.history_path for control in cluster.list_controls()]
        paths.append(cluster.directory / SIMULATOR_HISTORY_NAME)
        events = merge_events(paths)
        start = Start(client="simulator", time=events[0].time if events else 0.0, format_version=2)
        write_history(self._workspace.history_path, [start, *events])
        for path in paths:
            path.unlink(missing_ok=True)
        return events

    def _save_history_after_failure(self, cluster: LocalCluster) -> None:
        if not self._workspace.history_path.exists():
            self._save_history(cluster)

    async def _observe_cluster(self, cluster: LocalCluster, events: list[Event]) -> Observation:
        downloads = [event.download for event in events if isinstance(event, Response) and event.download]
        async with contextlib.AsyncExitStack() as stack:
            clients = {
                name: await stack.enter_async_context(
                    AdminClient(cluster.admin_directory, urls=[replica.url], timeout_seconds=TIMEOUT_SECONDS)
                )
                for name, replica in cluster.replicas.items()
            }
            observation = observe_cluster(cluster.admin, clients, downloads)
            return await cluster.supervise_operation(observation, "the final reads", timeout_seconds=math.inf)

    def _export_and_evaluate(self, observation: Observation, cohort: Cohort) -> dict[str, ValidationMetrics]:
        from mtfed.data.dataset import load_dataset
        from mtfed.model.evaluation import evaluate_model
        from mtfed.model.inference.export import export_model

        definition = observation.definition.apply_specification(observation.model.specification)
        manifest = observation.versions[-1].manifest
        export_model(
            self._workspace.model_directory, definition=definition, manifest=manifest, model=observation.model
        )
        if cohort.test_directory is None:
            return {}
        tasks = manifest.settings.tasks
        dataset = load_dataset(cohort.test_directory, features=definition.features, tasks=tasks)
        return evaluate_model(
            definition, observation.model, tasks, dataset, report_progress=self._options.report_progress
        )

    def _create_report(
        self,
        cluster: LocalCluster,
        injector: FaultInjector,
        events: list[Event],
        observation: Observation,
        metrics: dict[str, ValidationMetrics],
    ) -> SimulationReport:
        timeline = Timeline(events, observation)
        sites = {
            name: timeline.summarize_site(
                name, site_class=site_class.name, resources=self._site_samples[name]
            )
            for name, site_class in self._site_classes.items()
        }
        eligible_count = sum(site.eligible_round_count for site in sites.values())
        included_count = sum(site.included_round_count for site in sites.values())
        return SimulationReport(
            site_process_count=sum(site.pid != 0 for site in cluster.sites.values()),
            replica_count=len(cluster.replicas),
            metadata_store=cluster.admin.configuration.metadata_store,
            parameter_count=observation.definition.layout.parameter_count,
            round_seconds=observation.versions[-1].manifest.settings.round_seconds,
            committed_version_count=observation.versions[-1].record.version,
            refused_round_count=len(observation.refusals),
            acknowledged_update_count=len(timeline.acknowledged_updates),
            violations=check_history(events, observation),
            unfired_faults=[str(fault) for fault in injector.unfired_faults],
            tasks=timeline.summarize_tasks(metrics, self._task_statuses),
            phase_seconds=self._phase_seconds,
            sync_seconds=timeline.summarize_sync_times(),
            inclusion_fraction=included_count / eligible_count if eligible_count else None,
            faults=summarize_faults(
                injector.injections, start_time=injector.start_time, commit_times=timeline.list_commit_times()
            ),
            rounds=timeline.summarize_rounds(),
            sites=sites,
            resources=self._resource_samples,
        )

    @contextlib.contextmanager
    def _time_phase(self, name: str, message: str) -> Iterator[None]:
        self._options.report_message(message)
        start_time = time.monotonic()
        yield
        self._phase_seconds[name] = round(time.monotonic() - start_time, 2)

    def _announce_fault(self, injection: Injection) -> None:
        fault = injection.fault
        target = ", ".join(injection.target_names) + " (the leader)" * (fault.replicas == "leader")
        step = f" at {fault.step}" if fault.step else ""
        self._options.report_message(f"Round {injection.round_number}: {fault.kind} {target}{step}")
