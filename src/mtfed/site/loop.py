"""The main loop of a site. Deadlines use monotonic time only, so the wall clock may be wrong or step."""

import asyncio
import contextlib
import random
import time
from pathlib import Path

from mtfed.protocol import site_api
from mtfed.protocol.endpoint import Empty
from mtfed.protocol.errors import ErrorCode, MtfedError, RequestError, StorageError
from mtfed.protocol.rounds import Assignment
from mtfed.protocol.site_api import (
    MAXIMUM_WAIT_SECONDS,
    DeclineReason,
    FederationResponse,
    PollResponse,
    RegisterTasksRequest,
)
from mtfed.site.activity import ActivityRecorder
from mtfed.site.catch_up import CatchUp
from mtfed.site.client import SiteClient, connect_site
from mtfed.site.compute import run_computation
from mtfed.site.participation import Participation
from mtfed.site.retention import VersionRetainer
from mtfed.site.state import AnnouncedUrls, SiteState, check_epoch, verify_definition
from mtfed.site.training import DeclineError, SiteTrainer, TrainerCache
from mtfed.site.versions import VersionStore
from mtfed.storage.files import lock_directory

_MINIMUM_WAIT_SECONDS = 3.0
_MAXIMUM_BACKOFF_SECONDS = 10.0
ASSIGNMENT_LIFETIME_SECONDS = 2.0
"""After a longer catch-up the site polls again, so as not to train for a round that has closed."""


async def run_site(state_directory: Path) -> None:
    """Take part in every round until cancelled. Raises `RequestError` if the site is revoked."""
    state = SiteState(state_directory)
    state.read_definition()
    with lock_directory(state_directory):
        async with connect_site(state, retries_forever=True) as client:
            home_task = asyncio.create_task(client.return_home_periodically())
            try:
                await _SiteLoop(state, client).run()
            finally:
                home_task.cancel()


class _SiteLoop:
    def __init__(self, state: SiteState, client: SiteClient) -> None:
        definition = state.read_definition()
        thread_count = state.read_configuration().resources.thread_count
        self._state = state
        self._client = client
        self._store = VersionStore(state, definition, client.egress)
        self._catch_up = CatchUp(client, self._store, state.download_directory, thread_count=thread_count)
        self._retainer = VersionRetainer(state, client, self._store)
        self._trainers = TrainerCache(state, definition)
        self._recorder = ActivityRecorder(state)
        self._participation = Participation(state, client, self._store, self._recorder)
        self._epoch = 0
        self._handled_round = 0
        self._registered_counts: dict[str, int] = {}
        self._announced_urls: tuple[str, ...] = ()
        self._event_time = time.monotonic()
        self._failure_count = 0

    async def run(self) -> None:
        try:
            while True:
                try:
                    federation = await self._synchronize_federation()
                    while await self._poll_and_respond(federation):
                        self._failure_count = 0
                except (MtfedError, OSError) as error:
                    await self._handle_failure(error)
        finally:
            await self._retainer.stop_downloads()
            await self._store.wait_until_saved()

    async def _handle_failure(self, error: Exception) -> None:
        self._recorder.set_problem(str(error))
        if isinstance(error, RequestError) and error.code == ErrorCode.REVOKED:
            raise error
        self._client.select_replica_after(self._client.url)
        self._failure_count = min(self._failure_count + 1, 16)
        await asyncio.sleep(
            random.uniform(0.5, 1) * min(_MAXIMUM_BACKOFF_SECONDS, 0.1 * 2**self._failure_count)
        )

    async def _synchronize_federation(self) -> FederationResponse:
        """Synchronize with the coordinator: at the start, after a failure and when its tasks change."""
        federation = await self._client.call(site_api.GET_FEDERATION, Empty())
        verify_definition(self._client.egress.identity, federation.definition)
        check_epoch(self._state.read_epoch(), federation.epoch)
        if federation.epoch != self._epoch:
            await self._store.enter_epoch(federation.epoch)
            self._epoch, self._handled_round = federation.epoch, 0
        self._registered_counts = federation.label_counts
        self._handled_round = max(self._handled_round, await self._participation.resume_upload(self._epoch))
        with contextlib.suppress(DeclineError):
            await self._prepare_trainer(federation, is_assigned=False)
        return federation

    async def _poll_and_respond(self, federation: FederationResponse) -> bool:
        """Return False if `federation` is out of date."""
        # A silent replica is noticed only after the wait. So it is short while a commit is likely, and
        # grows while nothing happens, which bounds the load of idle sites.
        idle_seconds = time.monotonic() - self._event_time
        wait_seconds = min(MAXIMUM_WAIT_SECONDS, max(_MINIMUM_WAIT_SECONDS, idle_seconds / 3))
        with self._retainer.permit_downloads():
            response = await self._client.poll(handled_round=self._handled_round, wait_seconds=wait_seconds)
        response_time = time.monotonic()
        assignment = response.assignment
        if max(response.latest.epoch, assignment.epoch if assignment else 0) > self._epoch:
            raise RequestError(ErrorCode.EPOCH_CHANGED, f"the coordinator has left epoch {self._epoch}")
        self._store.verify_latest(response.latest)
        self._update_urls(response)
        if set(response.task_names) != federation.tasks.keys():
            return False
        if not self._store.holds(response.latest):
            await self._advance_or_decline(response)
            self._retainer.retain_installed_version()
            self._event_time = time.monotonic()
            is_outdated = self._event_time - response_time > ASSIGNMENT_LIFETIME_SECONDS
            if is_outdated or not self._store.holds(response.latest):
                return True
        if assignment is None:
            with contextlib.suppress(DeclineError):
                await self._prepare_trainer(federation, is_assigned=False)
        elif assignment.base_model_hash == response.latest.model_hash:
            await self._answer_assignment(
                federation, assignment, response_time + assignment.seconds_remaining
            )
        else:
            # A commit fell between the replica's reads of the round and the version.
            await asyncio.sleep(0.1)
        return True

    async def _advance_or_decline(self, response: PollResponse) -> None:
        """A site that keeps polling is active, so without a decline each round would wait for it."""
        try:
            await self._catch_up.advance(response.latest)
        except StorageError as error:
            if (assignment := response.assignment) is not None:
                decline = DeclineError(DeclineReason.DISK_FULL, str(error))
                await self._participation.decline(assignment.epoch, assignment.round_number, decline)
            raise

    async def _answer_assignment(
        self, federation: FederationResponse, assignment: Assignment, deadline: float
    ) -> None:
        try:
            trainer = await self._prepare_trainer(federation, is_assigned=True)
        except DeclineError as error:
            await self._participation.decline(assignment.epoch, assignment.round_number, error)
        else:
            await self._participation.answer_assignment(assignment, trainer, deadline=deadline)
        self._handled_round = assignment.round_number
        self._event_time = time.monotonic()

    async def _prepare_trainer(self, federation: FederationResponse, *, is_assigned: bool) -> SiteTrainer:
        """Apply the current policy and data, and register the label counts if they have changed."""
        try:
            trainer = await run_computation(
                lambda: self._trainers.get_trainer(federation.tasks, retries_failure=is_assigned)
            )
        except DeclineError as error:
            self._recorder.set_problem(str(error))
            await self._register_label_counts()
            raise
        await self._register_label_counts()
        self._recorder.set_problem(
            None
            if self._registered_counts
            else "the policy and the data admit no task; run `mtfed site check`"
        )
        return trainer

    async def _register_label_counts(self) -> None:
        label_counts = self._trainers.label_counts
        if label_counts is not None and label_counts != self._registered_counts:
            await self._client.call(site_api.REGISTER_TASKS, RegisterTasksRequest(label_counts=label_counts))
            self._registered_counts = label_counts

    def _update_urls(self, response: PollResponse) -> None:
        self._client.set_urls(response.urls)
        if response.urls != self._announced_urls:
            self._state.write_file(self._state.urls_path, AnnouncedUrls(urls=response.urls))
            self._announced_urls = response.urls
