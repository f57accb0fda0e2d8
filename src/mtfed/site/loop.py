"""The main loop of a site. Deadlines use monotonic time only, so the wall clock may be wrong or step."""

import asyncio
import contextlib
import functools
import math
import time
from pathlib import Path
from typing import NoReturn

from msgspec.structs import replace

from mtfed.codec import compile_kernels
from mtfed.protocol import site_api
from mtfed.protocol.errors import ConfigurationError, ErrorCode, MtfedError, RequestError, StorageError
from mtfed.protocol.manifest import SNAPSHOT_INTERVAL, VersionRecord
from mtfed.protocol.rounds import Assignment
from mtfed.protocol.site_api import (
    BudgetSpending,
    DeclineReason,
    ExclusionReason,
    FederationResponse,
    Phase,
    PollResponse,
    RegisterTasksRequest,
)
from mtfed.runtime.concurrency import create_background_task
from mtfed.runtime.progress import observe_progress
from mtfed.site.activity import ActivityRecorder
from mtfed.site.client import SiteClient, connect_site
from mtfed.site.compute import run_computation
from mtfed.site.legacy import add_checksums
from mtfed.site.privacy_ledger import LedgerFile, reconcile_ledger
from mtfed.site.rounds.claims import claim_counts
from mtfed.site.rounds.declines import DeclineError
from mtfed.site.rounds.exclusion import ExclusionGuard
from mtfed.site.rounds.participation import Participation
from mtfed.site.rounds.permission import MaskingGuard, check_policy_is_current
from mtfed.site.rounds.progress import PhaseTracker
from mtfed.site.rounds.requests import RoundRequests
from mtfed.site.rounds.training import SiteTrainer, TrainerCache
from mtfed.site.schema_history import record_first_update
from mtfed.site.state import AnnouncedUrls, EpochNotAcceptedError, SiteState, check_epoch, verify_definition
from mtfed.site.versions.catch_up import CatchUp
from mtfed.site.versions.retention import VersionRetainer
from mtfed.site.versions.store import DivergedHistoryError, VersionStore
from mtfed.storage.files import lock_directory

_TOLERATED_FAILURE_COUNT = 2
"""Rounds keep waiting for a site after this many consecutive failures of unknown cause."""
_TAG_WAIT_SECONDS = 25.0
"""A longer download would count as stalled."""
_LOAD_RETRY_FACTOR = 4
"""A failed load of the data is retried after this multiple of the time that it took."""
_ERROR_CHECK_SECONDS = 1.0
_LOCK_TIMEOUT_SECONDS = 2.0
"""`mtfed site status` takes the lock for a moment, to see whether the site runs."""
ASSIGNMENT_LIFETIME_SECONDS = 2.0
"""After a longer catch-up the site polls again, so as not to train for a round that has closed."""


async def run_site(
    state_directory: Path, *, progress: PhaseTracker | None = None, has_paired_noise: bool = False
) -> None:
    """Take part in every round until cancelled. Raises `RequestError` if the site is revoked.

    `has_paired_noise` is for a simulated site, whose seed is public. See `LocalRound`.
    """
    state, progress = SiteState(state_directory), progress or PhaseTracker()
    state.read_definition()
    with lock_directory(state_directory, timeout_seconds=_LOCK_TIMEOUT_SECONDS):
        await run_computation(compile_kernels)  # Otherwise a round would wait 10 s for the compiler.
        async with connect_site(state, retries_forever=True) as client, progress.announce_site(client):
            await _SiteLoop(state, client, progress, has_paired_noise=has_paired_noise).run_rounds()


class _SiteLoop:
    def __init__(
        self, state: SiteState, client: SiteClient, progress: PhaseTracker, *, has_paired_noise: bool
    ) -> None:
        definition = state.read_definition()
        thread_count = state.read_configuration().resources.thread_count
        self._state = state
        self._client = client
        client.on_trust_verified = state.write_trust
        self._progress = progress
        self._store = VersionStore(state, definition, client.egress)
        self._catch_up = CatchUp(client, self._store, state.download_directory, thread_count=thread_count)
        self._retainer = VersionRetainer(state, client, self._store)
        self._masking_guard = MaskingGuard(state)
        self._ledger_file = LedgerFile(state.ledger_path)
        self._trainers = TrainerCache(state, self._ledger_file)
        self._updated_admission: tuple[object, int] = (None, 0)
        """That of the last update with a receipt. Each load of the data gives a new one."""
        self._admission_tasks: set[str] = set()
        """The federation's tasks when the trainers' admission was decided. A failure can keep an old one."""
        self._recorder = ActivityRecorder(state)
        self._withheld_tasks: dict[str, str] | None = None
        """The last label check's explanations. Until the first one, the registration stands."""
        self._participation = Participation(
            state,
            client,
            self._store,
            self._recorder,
            progress,
            self._ledger_file,
            has_paired_noise=has_paired_noise,
        )
        self._exclusion_guard = ExclusionGuard(state, client, self._store, progress)
        self._epoch = 0
        self._handled_round = 0
        self._requests = RoundRequests()
        self._registration = RegisterTasksRequest(label_counts={})
        self._spending: BudgetSpending | None = None
        """The coordinator's copy."""
        self._announced_urls: tuple[str, ...] = ()
        self._previous_lag = math.inf
        self._futile_pass_count = 0
        """The catch-up passes that ended no nearer to the latest version, since the site last kept pace."""
        self._behind_since = math.inf
        self._failure_count = 0
        self._failure: DeclineError | None = None
        """The error that last ended the loop, until the site holds the latest version again."""
        self._trainer_failure: DeclineError | None = None
        self._load_retry_time = 0.0

    async def run_rounds(self) -> None:
        monitor = create_background_task(self._publish_blocking_error_periodically())
        try:
            while True:
                try:
                    federation = await self._synchronize_federation()
                    while await self._poll_and_respond(federation):
                        self._failure_count = 0
                except (MtfedError, OSError) as error:
                    await self._handle_failure(error)
        finally:
            monitor.cancel()
            await self._retainer.stop_downloads()
            await self._store.wait_until_saved()

    async def _handle_failure(self, error: Exception) -> None:
        self._failure_count += 1
        self._failure = _classify_failure(error)
        self._progress.enter_phase(Phase.CONNECTING, "the coordinator")
        self._publish_blocking_error()
        if isinstance(error, RequestError) and error.code == ErrorCode.REVOKED:
            raise error
        await self._client.leave_replica(self._client.url, error)
        await self._client.wait_before_retry(self._failure_count * len(self._client.urls))

    async def _publish_blocking_error_periodically(self) -> NoReturn:
        while True:
            await asyncio.sleep(_ERROR_CHECK_SECONDS)
            self._publish_blocking_error()
            with contextlib.suppress(ConfigurationError):  # The next round reports it.
                self._state.read_configuration()  # It copies an edited policy, also while disconnected.

    def _publish_blocking_error(self) -> None:
        """Tell the coordinator by a code, and `mtfed site status` in words, what keeps the site out."""
        failure = self._failure or self._trainer_failure
        reason = failure.reason if failure else None
        if reason is DeclineReason.SYNCHRONIZATION_ERROR and self._failure_count <= _TOLERATED_FAILURE_COUNT:
            reason = self._trainer_failure.reason if self._trainer_failure else None
        self._client.egress.failure_reason = reason
        description = self._progress.describe_stall() or failure
        if (error := self._client.connection_error) is not None:
            description = f"the running site's requests fail: {error}"
        self._recorder.set_blocking_error(description)

    async def _synchronize_federation(self) -> FederationResponse:
        """Fetch the federation: at the start, after a failure and when its tasks or model change."""
        self._progress.enter_phase(Phase.CONNECTING, "the coordinator")
        federation = await self._client.get_federation()
        verify_definition(self._client.egress.identity, federation.definition)
        check_epoch(self._state.read_epoch(), federation.epoch)
        await asyncio.to_thread(add_checksums, self._state)
        if federation.epoch != self._epoch:
            await self._store.enter_epoch(federation.epoch)
            self._epoch, self._handled_round = federation.epoch, 0
        self._registration = site_api.get_registration(federation)
        await self._reconcile_ledger(federation)
        self._handled_round = max(self._handled_round, await self._participation.resume_upload(self._epoch))
        if federation.trial_training is None:  # An excluded site must first install a current version.
            with contextlib.suppress(DeclineError):
                await self._prepare_trainer(federation)
        return federation

    async def _reconcile_ledger(self, federation: FederationResponse) -> None:
        self._spending = federation.budget_spending and federation.budget_spending.remove_claim()
        await asyncio.to_thread(reconcile_ledger, self._state, self._ledger_file, federation)

    async def _poll_and_respond(self, federation: FederationResponse) -> bool:
        """Return False if `federation` is out of date."""
        self._progress.enter_phase(Phase.IDLE)
        with self._retainer.permit_downloads():
            response = await self._client.poll_coordinator(
                handled_round=self._handled_round, requested_round=self._requests.round_number
            )
        response_time = time.monotonic()
        assignment = response.assignment
        if max(response.latest.epoch, assignment.epoch if assignment else 0) > self._epoch:
            raise RequestError(ErrorCode.EPOCH_CHANGED, f"the coordinator has left epoch {self._epoch}")
        self._store.verify_record(response.latest)
        if assignment is not None:
            self._masking_guard.record_assignment(assignment)
        self._registration = site_api.get_registration(response)
        self._update_urls(response)
        await self._retainer.set_tags(self._epoch, response.tags)
        if response.tasks_hash != federation.tasks_hash:
            return False
        await self._reconcile_ledger(replace(federation, budget_spending=response.budget_spending))
        if not self._store.has_version(response.latest):
            await self._advance_or_decline(response)
            self._retainer.retain_installed_version()
            # No round waits for a site without tasks, so it may never catch up before it registers some.
            is_member = bool(assignment or self._registration.label_counts)
            is_outdated = is_member and time.monotonic() - response_time > ASSIGNMENT_LIFETIME_SECONDS
            if is_outdated or not self._store.has_version(response.latest):
                return True
        else:
            self._previous_lag, self._futile_pass_count, self._behind_since = math.inf, 0, math.inf
            self._retainer.retain_installed_version()
        assert self._store.loaded is not None
        if self._store.loaded.model.in_force.specification != federation.specification:
            return False  # The site trains only with the specification that the version's signature covers.
        self._failure = None
        if assignment is None:
            with contextlib.suppress(DeclineError):
                trainer = await self._prepare_trainer(federation)
                last_round = max(response.latest.round_number, self._handled_round)
                self._requests.record_idle_poll(trainer.data.admission, last_round, time.monotonic())
        elif assignment.base_model_hash == response.latest.model_hash:
            await self._answer_assignment(
                federation, assignment, response_time + assignment.seconds_remaining
            )
        else:
            # A commit fell between the replica's reads of the round and the version.
            await asyncio.sleep(0.1)
        return True

    async def _advance_or_decline(self, response: PollResponse) -> None:
        try:
            await self._advance_version(response.latest, response.catch_up_seconds)
        except StorageError as error:
            if (assignment := response.assignment) is not None:
                decline = DeclineError(DeclineReason.DISK_FULL, str(error))
                await self._participation.decline_round(assignment.epoch, assignment.round_number, decline)
            raise

    async def _advance_version(self, latest: VersionRecord, catch_up_seconds: float) -> None:
        """After `catch_up_seconds`, rounds wait for a site only if it gains nothing on them otherwise.

        They then wait for as long as it gains. If that does not help either, it asks half as often each time.
        """
        lag = self._count_missing_versions(latest)
        self._futile_pass_count = (
            0 if lag <= 1 else self._futile_pass_count + (lag >= self._previous_lag != math.inf)
        )
        is_awaited = lag <= 1 or self._futile_pass_count.bit_count() == 1
        self._behind_since = math.inf if lag <= 1 else min(self._behind_since, time.monotonic())
        self._progress.enter_phase(Phase.DOWNLOADING, f"the download of version {latest.version}")
        self._progress.awaited_until = math.inf if is_awaited else self._behind_since + catch_up_seconds
        self._previous_lag = math.inf
        await self._catch_up.advance_version(latest)
        if lag > 1:
            # A pass without progress is futile only if its snapshot was deleted during the download.
            has_advanced = self._count_missing_versions(latest) < lag
            self._previous_lag = lag if has_advanced else lag + SNAPSHOT_INTERVAL

    def _count_missing_versions(self, latest: VersionRecord) -> float:
        if self._store.loaded is not None:
            return latest.version - self._store.loaded.version
        return math.inf if self._store.definition.has_initial_snapshot else latest.version

    async def _answer_assignment(
        self, federation: FederationResponse, assignment: Assignment, deadline: float
    ) -> None:
        if assignment.evaluated_version is not None:
            self._progress.enter_phase(Phase.DOWNLOADING, "the download of the version to evaluate")
            await self._retainer.wait_for_tagged_versions(
                min(assignment.seconds_remaining / 4, _TAG_WAIT_SECONDS)
            )
        try:
            trainer = await self._prepare_trainer(federation)
            await self._masking_guard.check_assignment(assignment, trainer.configuration.policy)
        except DeclineError as error:
            await self._participation.decline_round(assignment.epoch, assignment.round_number, error)
        else:
            if not await self._participation.answer_assignment(assignment, trainer, deadline=deadline):
                return
            if self._participation.acknowledged_round == assignment.round_number:
                self._requests.record_update(trainer.data.admission, assignment.round_number)
                admission, epoch = self._updated_admission
                if admission is not trainer.data.admission or epoch != assignment.epoch:
                    self._updated_admission = (trainer.data.admission, assignment.epoch)
                    await asyncio.to_thread(
                        record_first_update, self._state, assignment.epoch, assignment.base_version
                    )
            if trainer.label_checker.withheld_tasks is not None:
                self._withheld_tasks = trainer.label_checker.withheld_tasks
            await self._register_label_counts(federation)
        self._handled_round = assignment.round_number

    async def _prepare_trainer(self, federation: FederationResponse) -> SiteTrainer:
        """Apply the current policy and data, and register the label counts if the coordinator has others."""
        self._progress.enter_phase(Phase.LOADING, "a read of its data directory")
        start_time = time.monotonic()
        is_retry_due = start_time >= self._load_retry_time
        previous_admission = self._trainers.admission

        def load_trainer() -> SiteTrainer:
            with observe_progress(self._progress.report_loaded_part):
                return self._trainers.get_trainer(
                    federation.get_latest_definition(), federation.tasks, retries_failure=is_retry_due
                )

        try:
            trainer = await run_computation(load_trainer)
            if not self._registration.label_counts:
                await self._exclusion_guard.check_return(trainer, self._participation.last_decline)
            self._trainer_failure = None
        except DeclineError as error:
            self._trainer_failure, now = error, time.monotonic()
            self._load_retry_time = max(self._load_retry_time, now + _LOAD_RETRY_FACTOR * (now - start_time))
        if self._trainers.admission is not previous_admission:
            self._admission_tasks = set(federation.tasks)
        self._progress.enter_phase(Phase.CONNECTING, "the coordinator")
        if not await claim_counts(self._client, self._ledger_file):
            self._trainers = TrainerCache(self._state, self._ledger_file)
            return await self._prepare_trainer(federation)
        self._publish_blocking_error()
        await self._register_label_counts(federation)
        if self._trainer_failure is not None:
            raise self._trainer_failure
        return trainer

    async def _register_label_counts(self, federation: FederationResponse) -> None:
        if (admission := self._trainers.admission) is None:
            return
        withheld_tasks = self._withheld_tasks
        if withheld_tasks is None:
            tasks = site_api.list_withheld_tasks(self._registration.excluded_tasks)
            withheld_tasks = dict.fromkeys(
                tasks, "its labels contradicted the median site's before the restart"
            )
        withheld_tasks = {
            task: text for task, text in withheld_tasks.items() if task in admission.label_counts
        }
        underivable_tasks = {
            task: admission.explanations[task]
            for task, reason in admission.reasons.items()
            if reason is ExclusionReason.UNDERIVABLE_LABELS
        }
        self._recorder.set_excluded_tasks(admission.explanations | withheld_tasks, underivable_tasks)
        self._recorder.set_wrong_labels(underivable_tasks | withheld_tasks)
        self._recorder.set_masked_only_tasks(admission.masked_only_tasks)
        registration = admission.registration
        # Only a task that is withdrawn with a reason stops counting toward its quorum.
        withdrawn_tasks = {
            task: ExclusionReason.NOT_ALLOWED
            for task in (*self._registration.label_counts, *self._registration.excluded_tasks)
            if not self._trainers.policy.allows_task(task)
        }
        registration = replace(
            registration,
            excluded_tasks=registration.excluded_tasks
            | dict.fromkeys(withheld_tasks, ExclusionReason.CONTRADICTING_LABELS)
            | withdrawn_tasks,
            checked_tasks=tuple(task for task in federation.added_tasks if task in self._admission_tasks),
        )
        spending = self._ledger_file.get_spending()
        if registration != self._registration or spending not in (None, self._spending):
            request = replace(registration, budget_spending=spending)
            check = functools.partial(check_policy_is_current, self._state, self._trainers.policy)
            with contextlib.suppress(DeclineError):  # The next poll leads here again, with the new policy.
                await self._client.call_endpoint(site_api.REGISTER_TASKS, request, check_permission=check)
                self._registration, self._spending = registration, spending

    def _update_urls(self, response: PollResponse) -> None:
        self._client.set_urls(response.urls)
        if response.urls != self._announced_urls:
            self._state.write_file(self._state.urls_path, AnnouncedUrls(urls=response.urls))
            self._announced_urls = response.urls


def _classify_failure(error: Exception) -> DeclineError:
    match error:
        case RequestError(code=ErrorCode.UNKNOWN_VERSION):
            return _classify_failure(DivergedHistoryError(str(error)))
        case DivergedHistoryError():
            reason = DeclineReason.DIVERGED_HISTORY
        case RequestError(code=ErrorCode.PROTOCOL_MISMATCH):
            reason = DeclineReason.OUTDATED_RELEASE
        case EpochNotAcceptedError():
            reason = DeclineReason.EPOCH_NOT_ACCEPTED
        case StorageError():
            reason = DeclineReason.DISK_FULL
        case _:
            reason = DeclineReason.SYNCHRONIZATION_ERROR
    return DeclineError(reason, str(error))
