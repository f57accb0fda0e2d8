"""The leader's loop: open, seal, and commit or refuse. Each is one compare-and-swap on `ROUND_KEY`."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass
from typing import NoReturn

from msgspec.structs import replace

from mtfed.coordinator.alerts import AlertKind, Alerts
from mtfed.coordinator.blobs.history import History
from mtfed.coordinator.blobs.replication import Replicator
from mtfed.coordinator.cluster.election import Election
from mtfed.coordinator.cluster.peers import Peers
from mtfed.coordinator.cluster.view import RETRY_SECONDS, ClusterView
from mtfed.coordinator.rounds import transitions
from mtfed.coordinator.rounds.admission import AdmissionQueue
from mtfed.coordinator.rounds.availability import require_availability
from mtfed.coordinator.rounds.commit import RoundCommitter
from mtfed.coordinator.rounds.holder_selection import select_key_holders
from mtfed.coordinator.rounds.key_holders import KeyHolderHistory
from mtfed.coordinator.rounds.migrations import Migrator
from mtfed.coordinator.rounds.round_logic import Finish
from mtfed.coordinator.rounds.site_monitor import SiteMonitor
from mtfed.protocol.base import decode, encode, hash_bytes
from mtfed.protocol.cluster import ReplicaConfiguration
from mtfed.protocol.errors import FormatError, MtfedError, UnavailableError
from mtfed.protocol.masking import KeyHolders
from mtfed.protocol.rounds import Receipt, RoundPlan
from mtfed.runtime.failpoints import Failpoint, reach_failpoint
from mtfed.storage import records
from mtfed.storage.records import LAST_COMMAND_KEY, ROUND_KEY, SETTINGS_KEY, RoundRecord, RoundState

_TICK_SECONDS = 0.1
_IDLE_SECONDS = 5.0
_LOGGED_SITE_COUNT = 20
_STEP_TIMEOUT_FACTOR = 10
"""As a multiple of `leader_timeout_seconds`."""

_logger = logging.getLogger(__name__)


class _InvalidPlanError(MtfedError):
    """The settings give a plan that has a value out of range."""


@dataclass
class RoundDriver:
    """Keeps no state that a round depends on: any replica can take over at any step."""

    _configuration: ReplicaConfiguration
    _view: ClusterView
    _election: Election
    _peers: Peers
    _history: History
    _replicator: Replicator
    _monitor: SiteMonitor
    _committer: RoundCommitter
    _migrator: Migrator
    _holder_history: KeyHolderHistory
    _admission: AdmissionQueue
    _alerts: Alerts

    def __post_init__(self) -> None:
        self._refused_answers: list[Receipt] | None = None
        self._last_holders: dict[int, KeyHolders] = {}
        """Those of the last round that this replica has tried to finish, by its number."""

    async def drive_rounds(self) -> NoReturn:
        failing_since: float | None = None
        while True:
            revision = self._view.revision
            try:
                require_availability(self._replicator.blobs, self._peers, self._monitor)
                if self._election.is_leader:
                    await self._supervise_step()
                failing_since = None
                self._alerts.update_alert(AlertKind.ROUND, None)
            except _InvalidPlanError as error:  # Every replica would fail alike, so this one keeps its role.
                self._alerts.update_alert(AlertKind.ROUND, f"{error}. Correct them with `mtfed admin apply`")
            except UnavailableError as error:
                _logger.warning("cannot advance round %d: %s", self._view.round.round_number, error)
                failing_since = failing_since or time.monotonic()
                # The cause may be local, such as a full disk or a one-way partition.
                if time.monotonic() - failing_since > self._configuration.leader_timeout_seconds:
                    self._report_failure(str(error))
                await asyncio.sleep(RETRY_SECONDS)
            await self._view.wait_for_change(revision, self._get_sleep_seconds())

    async def _supervise_step(self) -> None:
        """Let another replica lead while a step hangs. The step continues, because it may only be slow.

        A transfer that advances is no hang, and another leader would have to start it again.
        """

        async def resign_repeatedly() -> NoReturn:
            timeout_seconds = _STEP_TIMEOUT_FACTOR * self._configuration.leader_timeout_seconds
            await asyncio.sleep(timeout_seconds)
            while True:
                if not (self._replicator.is_pushing or self._replicator.is_fetching):
                    self._report_failure(
                        f"a step has taken over {timeout_seconds:g} s; check its disk and CPU"
                    )
                await asyncio.sleep(RETRY_SECONDS)

        watchdog = asyncio.create_task(resign_repeatedly())
        try:
            await self._advance_round()
        finally:
            watchdog.cancel()

    def _report_failure(self, cause: str) -> None:
        self._alerts.update_alert(AlertKind.ROUND, f"this replica cannot advance the round: {cause}")
        if self._peers.get_names() and not self._replicator.is_pushing:
            self._election.resign_leadership()

    def _get_sleep_seconds(self) -> float:
        """Any change of the view ends the sleep, so only decisions that depend on the time need a timer."""
        view = self._view
        seconds: float | None = _TICK_SECONDS
        if view.round.state is RoundState.FINISHED:
            seconds = view.get_seconds_to_next_round()
        return (
            max(seconds, _TICK_SECONDS) if seconds is not None and self._election.is_leader else _IDLE_SECONDS
        )

    async def _advance_round(self) -> None:
        record = self._view.round
        conditions = self._view.get_conditions(ROUND_KEY)
        match record.state:
            case RoundState.FINISHED if self._view.settings.migration_hash:
                await self._migrator.commit_migration()
            case RoundState.FINISHED:
                await self._open_round(
                    record, conditions | self._view.get_conditions(SETTINGS_KEY, LAST_COMMAND_KEY)
                )
            case RoundState.OPEN:
                self._monitor.require_majority()
                await self._seal_round(record, conditions)
            case RoundState.SEALED:
                await self._finish_round(record, conditions)

    async def _open_round(self, previous: RoundRecord, conditions: dict[str, int]) -> None:
        view, history = self._view, self._history
        settings, changed_revision = view.settings, view.changed_revision
        if view.get_seconds_to_next_round() != 0:
            return
        self._monitor.require_majority()
        label_counts, is_masked = view.select_members()
        if len(label_counts) < transitions.get_required_site_count(previous, settings, is_masked=is_masked):
            return
        quorums = view.compute_next_quorums()
        await self._admission.wait_for_deliveries()
        base = await history.get_manifest(previous.latest)
        if await self._migrator.reset_frozen_layers(previous, base, settings, conditions):
            return
        _, refusal_reason = await history.describe_refusals(previous)
        self._holder_history.adopt_wrong_answers(previous.wrong_answers)
        self._holder_history.record_outcome(previous.round_number, refusal_reason)
        key_holders = self._select_key_holders(previous.round_number + 1, label_counts) if is_masked else None
        if is_masked and key_holders is None:
            return
        definition = await history.get_definition(base.version)
        context = self._monitor.get_context()
        with _translate_plan_errors():
            plan = transitions.plan_next_round(
                previous,
                settings,
                view.sites,
                definition=definition,
                epoch=view.federation.epoch,
                base=base,
                members=label_counts,
                quorums=quorums,
                refusal_reason=refusal_reason,
                key_holders=key_holders,
                offline_sites=self._monitor.table.list_offline_sites(label_counts, context),
            )
            encoded_plan = encode(plan)
            record = transitions.open_round(
                previous,
                settings,
                decode(encoded_plan, RoundPlan),
                plan_hash=hash_bytes(encoded_plan),
                changed_revision=changed_revision,
            )
        if record.is_idle:
            if await view.swap_records(conditions=conditions, puts={ROUND_KEY: encode(record)}):
                _logger.info("idling after round %d", previous.round_number)
            return
        conditions |= await self._replicator.store_blobs_durably({records.get_plan_key(record): encoded_plan})
        reach_failpoint(Failpoint.OPEN_PLAN_DURABLE, record.round_number)
        if await view.swap_records(conditions=conditions, puts={ROUND_KEY: encode(record)}):
            reach_failpoint(Failpoint.OPEN_WRITTEN, record.round_number)
            _logger.info("opened round %d", record.round_number, extra={"member_count": len(plan.members)})

    def _select_key_holders(
        self, round_number: int, members: Mapping[str, Collection[str]]
    ) -> KeyHolders | None:
        return select_key_holders(
            self._history.definition.federation_id,
            {site_id: key for site_id in members if (key := self._view.sites[site_id].public_key)},
            self._monitor.table,
            self._monitor.get_context(),
            site_tasks=members,
            site_settings=self._view.settings.settings.sites,
            refusal_counts=self._holder_history.count_refusals(round_number),
            previous_holders=self._last_holders.get(round_number - 1, ()),
        )

    async def _finish_round(self, record: RoundRecord, conditions: dict[str, int]) -> None:
        view = self._view
        answers = view.list_answers_by_revision()
        decision = Finish.FORCE
        if (plan := await self._history.find_plan(record)) is not None:
            self._holder_history.last_terms = terms = plan.masking
            self._last_holders = {record.round_number: terms.key_holders} if terms else {}
            self._holder_history.answered_sites = answered_sites = [answer.site_id for answer in answers]
            context = self._monitor.get_context()
            decision = self._monitor.get_machine(plan, context).decide_finish(
                context,
                view.receipts,
                answered_sites,
                sealed_at=view.round_changed_at,
                unchecked_holders=self._holder_history.list_unchecked_holders(terms) if terms else (),
            )
        if view.round is not record or decision is Finish.WAIT:
            return
        if decision is Finish.TRY and answers == self._refused_answers:
            return
        # A receipt requires the open round's revision, so these are the receipts at the seal.
        if not await self._committer.finish_round(
            record, conditions, view.get_sorted_receipts(), answers, expects_answer=decision is Finish.TRY
        ):
            self._refused_answers = answers

    async def _seal_round(self, record: RoundRecord, conditions: dict[str, int]) -> None:
        view = self._view
        plan = await self._history.find_plan(record)
        if plan is not None and (view.round is not record or not self._decide_seal(plan)):
            return
        reach_failpoint(Failpoint.SEAL_DECIDED, record.round_number)
        sealed = replace(record, state=RoundState.SEALED)
        if await view.swap_records(conditions=conditions, puts={ROUND_KEY: encode(sealed)}):
            reach_failpoint(Failpoint.SEAL_WRITTEN, record.round_number)

    def _decide_seal(self, plan: RoundPlan) -> bool:
        """Return whether to seal the round now. If so, record the sites that it waited for in vain."""
        view, monitor = self._view, self._monitor
        context = monitor.get_context()
        seal = monitor.get_machine(plan, context).decide_seal(
            context,
            has_outdated_quorums=lambda: bool(view.settings.migration_hash or view.has_lower_quorum()),
        )
        if seal is None:
            return False
        for site_id, backoff in seal.backoffs.items():
            monitor.table.set_backoff(site_id, backoff)
        missing_sites = sorted(plan.members.keys() - view.receipts.keys())
        details = {
            "open_seconds": round(view.round_age_seconds, 3),
            "seconds_since_last_receipt": round(seal.seconds_since_last_receipt, 3),
            "last_site": next(reversed(view.receipts), None),
            "missing_count": len(missing_sites),
            "missing_sites": missing_sites[:_LOGGED_SITE_COUNT],
        }
        _logger.info("sealing round %d", plan.round_number, extra=details)
        return True


@contextlib.contextmanager
def _translate_plan_errors() -> Iterator[None]:
    """Only decoding checks a record's bounds, and no replica could read a plan that exceeds one."""
    try:
        yield
    except FormatError as error:
        raise _InvalidPlanError(f"the settings give a value that is out of range ({error})") from error
