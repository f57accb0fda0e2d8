"""The cluster status that `mtfed status` and the dashboard show."""

import asyncio
import contextlib
import dataclasses
import time
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NoReturn

from async_lru import alru_cache
from msgspec.structs import replace

from mtfed.coordinator.alerts import Alerts
from mtfed.coordinator.api.site_status import (
    describe_refusals,
    describe_site_shortage,
    list_encoder_alerts,
    list_site_alerts,
    list_site_statuses,
)
from mtfed.coordinator.api.task_status import describe_task, list_deferral_alerts, list_migration_alerts
from mtfed.coordinator.blobs.history import History
from mtfed.coordinator.cluster import peer_api
from mtfed.coordinator.cluster.election import Election
from mtfed.coordinator.cluster.health import ReplicaHealth
from mtfed.coordinator.cluster.peers import Peers
from mtfed.coordinator.cluster.quorums import list_unchecked_sites
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.coordinator.rounds import transitions
from mtfed.coordinator.rounds.liveness import RoundContext
from mtfed.coordinator.rounds.site_monitor import SiteMonitor
from mtfed.learning.directive import get_state
from mtfed.learning.fits import get_cycle_state
from mtfed.learning.state import LearnerState, read_state
from mtfed.protocol.admin_api import (
    ClusterStatus,
    CycleStatus,
    ReplicaStatus,
    RoundStatus,
    SiteStatus,
    TaskStatus,
)
from mtfed.protocol.cluster import ReplicaAddress
from mtfed.protocol.endpoint import Empty
from mtfed.protocol.errors import UnavailableError
from mtfed.protocol.manifest import Manifest
from mtfed.protocol.rounds import RoundPlan
from mtfed.storage.records import LAST_COMMAND_KEY, ROUND_KEY, RoundRecord, RoundState, SettingsRecord

_PEER_TIMEOUT_SECONDS = 1.0
_ALERT_INTERVAL_SECONDS = 15.0
_CACHED_SITE_COUNT = 500
_CACHED_TASK_COUNT = 16
_CACHE_SECONDS = 0.25
"""For `_CACHED_SITE_COUNT` sites of `_CACHED_TASK_COUNT` tasks: about ten times what their status takes."""
_DISCARDED_MIGRATION_ALERT = (
    "the change of the model was discarded: its step or its base was lost. Repeat `mtfed admin apply`"
)


@dataclass
class StatusReporter:
    _view: ClusterView
    _history: History
    _peers: Peers
    _election: Election
    _monitor: SiteMonitor
    _health: ReplicaHealth
    _alerts: Alerts

    def __post_init__(self) -> None:
        self._read_cached_status = alru_cache(maxsize=1)(self._read_cluster_status)

    async def get_cluster_status(self) -> ClusterStatus:
        """It has every earlier command, registration and step of a round.

        A large federation's status takes long to compute, so its sites' activity can be some seconds old.
        """
        view = self._view
        with self._health.translate_store_errors():
            replicas = await self.list_replicas()
            await view.synchronize_revision()
            lifetime_seconds = len(view.sites) // _CACHED_SITE_COUNT * _CACHE_SECONDS
            lifetime_seconds *= max(len(view.settings.settings.tasks) // _CACHED_TASK_COUNT, 1)
            period = time.monotonic() // lifetime_seconds if lifetime_seconds else time.monotonic()
            revisions = (view.changed_revision, *view.get_conditions(ROUND_KEY, LAST_COMMAND_KEY).values())
            return _add_replicas(await self._read_cached_status(period, revisions), replicas)

    async def _read_cluster_status(self, *_: object) -> ClusterStatus:
        """The arguments are only the cache's key."""
        view = self._view
        record = view.round
        manifest = await self._history.get_manifest(record.latest)
        commit_times = {
            task: await self._history.get_commit_time(head.changed_version)
            for task, head in manifest.heads.items()
        }
        plan = await self._history.find_plan(record)
        refused_round_count, refusal_reason = await self._history.describe_refusals(record)
        context = dataclasses.replace(self._monitor.get_context(), round_number=record.round_number)
        settings, state = view.settings, read_state(manifest)
        members, is_masked = view.select_members()
        sites = self._describe_sites(record, manifest, plan)
        quorums = view.compute_next_quorums()
        records = dict(view.sites)

        def describe_tasks() -> dict[str, TaskStatus]:
            unchecked_sites = list_unchecked_sites(records, settings)
            return {
                task: describe_task(
                    task,
                    settings.settings,
                    manifest,
                    sites,
                    records,
                    cycle=state.cycle,
                    fit=state.get_served_record(task).fit,
                    quorum=quorum,
                    changed_at=commit_times.get(task),
                    now=time.time(),
                    unchecked_sites=unchecked_sites.get(task, ()),
                )
                for task, quorum in quorums.heads.items()
            }

        current_round = seconds_to_next_round = None
        if record.state is RoundState.FINISHED:
            seconds_to_next_round = view.get_seconds_to_next_round()
        elif plan is not None:
            current_round = self._get_round_status(record, plan, context)
        stall = None
        if not context.is_recovering and (current_round is not None or seconds_to_next_round is not None):
            if record.quorums is not None:
                current_plan = plan if current_round else None
                stall = describe_site_shortage(
                    sites,
                    current_plan.members if current_plan else members,
                    settings.settings,
                    encoder_quorum=(current_plan.quorums if current_plan else quorums).encoder,
                    is_masked=is_masked,
                )
            stall = stall or describe_refusals(refused_round_count, refusal_reason)
        status = ClusterStatus(
            name=self._history.definition.name,
            epoch=view.federation.epoch,
            definition_hash=view.federation.definition_hash,
            settings=view.settings.settings,
            is_paused=view.settings.is_paused,
            latest=record.latest,
            last_round_number=record.round_number,
            current_round=current_round,
            sites=sites,
            site_count=len(sites),
            tasks={},
            replicas=(),
            seconds_to_next_round=seconds_to_next_round,
            refused_round_count=refused_round_count,
            refusal_reason=refusal_reason,
            failed_evaluation_number=record.failed_evaluation_number,
            has_pending_migration=bool(view.settings.migration_hash),
            required_site_count=transitions.get_required_site_count(record, settings, is_masked=is_masked),
            cycle=_describe_cycle(get_state(plan) if current_round and plan else state, settings),
            retraining_count=settings.retraining_count or 0,
            removed_tasks=settings.removed_tasks,
            is_stalled=stall is not None,
            alerts=(
                *([stall] if stall else []),
                *([_DISCARDED_MIGRATION_ALERT] if settings.has_discarded_migration else []),
                *list_site_alerts(sites, self._monitor.table, context.now),
                *list_encoder_alerts(manifest),
                *list_migration_alerts(state, manifest, settings.settings),
                *self._alerts.task_messages.values(),
            ),
        )
        # Its time grows with the sites times the tasks, and the leader's heartbeats need the event loop.
        tasks = await asyncio.to_thread(describe_tasks)
        return replace(status, tasks=tasks, alerts=(*status.alerts, *list_deferral_alerts(tasks)))

    async def list_site_statuses(self) -> tuple[SiteStatus, ...]:
        record = self._view.round
        return self._describe_sites(record, await self._history.get_manifest(record.latest), None)

    def _describe_sites(
        self, record: RoundRecord, manifest: Manifest, plan: RoundPlan | None
    ) -> tuple[SiteStatus, ...]:
        view = self._view
        return list_site_statuses(
            {site_id: view.get_current_site(site_id) for site_id in view.sites},
            self._monitor.table,
            dataclasses.replace(self._monitor.get_context(), round_number=record.round_number),
            settings=view.settings.settings,
            label_counts=view.select_members()[0],
            plan=plan,
            uploaded=view.receipts if view.round.round_number == record.round_number else {},
            included={receipt.site_id: receipt for receipt in manifest.receipts},
            last_finished_round=record.last_finished_round,
        )

    async def monitor_site_alerts(self) -> NoReturn:
        """Log and count the alerts of the status, also when nobody asks for it."""
        while True:
            await asyncio.sleep(_ALERT_INTERVAL_SECONDS)
            with contextlib.suppress(UnavailableError):
                messages = (await self.get_cluster_status()).alerts if self._election.is_leader else ()
                self._alerts.set_site_alerts(set(messages) - set(self._alerts.task_messages.values()))

    def _get_round_status(self, record: RoundRecord, plan: RoundPlan, context: RoundContext) -> RoundStatus:
        view, is_open = self._view, record.state is RoundState.OPEN
        seconds_remaining = self._view.get_seconds_remaining(plan)
        return RoundStatus(
            round_number=record.round_number,
            state="open" if is_open else "sealed",
            seconds_remaining=seconds_remaining if is_open else 0.0,
            member_count=len(plan.members),
            receipt_count=len(view.receipts),
            head_receipt_counts=dict(
                Counter(task for item in view.receipts.values() for task in item.summary.tasks)
            ),
            quorums=plan.quorums,
            is_extended=is_open and view.round_age_seconds >= plan.settings.deadline_seconds,
            awaited_sites=tuple(sorted(self._monitor.list_awaited_sites(plan, context))) if is_open else (),
        )

    async def list_replicas(self) -> list[ReplicaStatus]:
        """A replica is drained only if all others that answer have recorded it, as their restart needs."""
        addresses, markers = self._peers.get_addresses(), self._health.get_peer_status().drain_markers
        names = [address.name for address in addresses if address.name not in markers]
        answers = [item for item in await asyncio.gather(*map(self._fetch_peer_status, names)) if item]
        statuses = {item.status.address.name: item.status for item in answers}

        def describe_stopped_replica(address: ReplicaAddress) -> ReplicaStatus:
            drain_id = markers.get(address.name)
            is_drained = drain_id and all(
                item.drain_markers.get(address.name) == drain_id for item in answers
            )
            return ReplicaStatus(
                address=address, state="drained" if is_drained else "unreachable", is_leader=False
            )

        return [statuses.get(address.name) or describe_stopped_replica(address) for address in addresses]

    async def _fetch_peer_status(self, name: str) -> peer_api.PeerStatus | None:
        if name == self._peers.name:
            return self._health.get_peer_status()
        try:
            return await self._peers.call_endpoint(
                name, peer_api.GET_STATUS, Empty(), timeout_seconds=_PEER_TIMEOUT_SECONDS
            )
        except UnavailableError:
            return None


def _add_replicas(status: ClusterStatus, replicas: Sequence[ReplicaStatus]) -> ClusterStatus:
    """A leader's failure replaces any other cause of a stall, which is the first alert."""
    for replica in replicas:
        if replica.is_leader and replica.has_round_failure:
            stall = f"training is stalled: the leader {replica.address.name} cannot advance the round"
            status = replace(status, is_stalled=True, alerts=(stall, *status.alerts[status.is_stalled :]))
    return replace(status, replicas=tuple(replicas))


def _describe_cycle(state: LearnerState, settings: SettingsRecord) -> CycleStatus | None:
    if (cycle := state.cycle) is None:
        return None
    return CycleStatus(
        state=get_cycle_state(state, settings.settings.tasks),
        reason=cycle.reason,
        base_version=cycle.base_version,
        has_pending_request=cycle.retraining_count != (settings.retraining_count or 0),
        challenger="training" if state.incumbent else cycle.outcome,
        gains=cycle.gains,
        is_forgetting=state.forgotten_count != settings.forgetting_count,
    )
