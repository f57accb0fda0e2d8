"""One replica's in-memory mirror of the live metadata, and its only access to the metadata store."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Mapping, Sequence
from typing import NoReturn

from msgspec.structs import replace

from mtfed.coordinator.cluster import quorums, schedule
from mtfed.protocol.accounts import Accounts
from mtfed.protocol.base import T, decode
from mtfed.protocol.cluster import ReplicaAddress
from mtfed.protocol.commands import LogPosition
from mtfed.protocol.errors import MetadataStoreError, UnavailableError
from mtfed.protocol.legacy import reset_former_defaults
from mtfed.protocol.listings import Tags
from mtfed.protocol.rounds import Quorums, Receipt, RoundPlan
from mtfed.protocol.trust import TrustChain
from mtfed.runtime.concurrency import cancel_tasks, create_shared_task
from mtfed.runtime.signals import Signal
from mtfed.storage import records
from mtfed.storage.metadata import ABSENT, MetadataStore
from mtfed.storage.records import (
    FederationRecord,
    LeaderRecord,
    RoundRecord,
    SettingsRecord,
    SiteRecord,
)

RETRY_SECONDS = 0.2
_RESEND_SECONDS = 0.5

_logger = logging.getLogger(__name__)


class ClusterView:
    """The live records at `revision`. They can be behind the store, but never move backwards.

    They change only at an `await`, so values that are read together belong to one revision. To act on
    them, pass `get_conditions` from that same moment to `commit_transaction`.
    """

    # Set by `attach_store`.
    store: MetadataStore
    federation: FederationRecord
    settings: SettingsRecord
    round: RoundRecord

    def __init__(self, *, timeout_seconds: float, minimum_extension_seconds: float) -> None:
        self.minimum_extension_seconds = minimum_extension_seconds
        self.revision = 0
        self.changed_revision = 0
        """That of the last change of the settings or of a site."""
        self.leader: LeaderRecord | None = None
        self.sites: dict[str, SiteRecord] = {}
        self.receipts: dict[str, Receipt] = {}
        """Like `answers`, in the order of their writes, which is the same at every replica."""
        self.answers: dict[str, Receipt] = {}
        self.replicas: dict[str, ReplicaAddress] = {}
        self.tags = Tags()
        self.trust = TrustChain()
        self.accounts = Accounts()
        self.round_changed = Signal()
        """Notified when the round, the settings or the tags change."""
        self.round_changed_at = 0.0
        """The monotonic time at which this replica saw the round record change."""
        self.outage_started_at = self.outage_ended_at = -math.inf
        """The last period without `is_connected`, which includes the time before the start."""
        self._members: tuple[dict[str, dict[str, int]], bool] | None = None
        self._next_quorums: tuple[object, Quorums] | None = None
        """Both take a pass over all sites, and are kept until a site or the settings change."""
        self._changed = Signal()
        self._timeout_seconds = timeout_seconds
        self._key_revisions: dict[str, int] = {}
        self.changed_at = -math.inf
        self._round_start = (-1, 0.0)
        self._next_read: asyncio.Task[None] | None = None
        self._synchronized_at = -math.inf
        self._read_lock = asyncio.Lock()

    @property
    def is_connected(self) -> bool:
        """Whether a change has arrived recently, or `confirm_connection` has shown that there was none."""
        return time.monotonic() - self.changed_at < self._timeout_seconds

    @property
    def round_age_seconds(self) -> float:
        """The time since the current round opened."""
        return time.monotonic() - self._round_start[1]

    def get_seconds_to_next_round(self) -> float | None:
        return schedule.get_seconds_to_next_round(
            self.round,
            self.settings,
            age_seconds=self.round_age_seconds,
            changed_revision=self.changed_revision,
        )

    def get_seconds_remaining(self, plan: RoundPlan) -> float:
        return schedule.get_seconds_remaining(
            plan,
            age_seconds=self.round_age_seconds,
            minimum_extension_seconds=self.minimum_extension_seconds,
        )

    def get_conditions(self, *keys: str) -> dict[str, int]:
        """Return the transaction conditions that `keys` are still as this view has them."""
        return {key: self._key_revisions.get(key, ABSENT) for key in keys}

    def get_position(self) -> LogPosition:
        return LogPosition(epoch=self.federation.epoch, revision=self.revision)

    def get_barrier_revision(self) -> int:
        return self._key_revisions.get(records.BARRIER_KEY, ABSENT)

    def get_sorted_receipts(self) -> list[Receipt]:
        return [self.receipts[site_id] for site_id in sorted(self.receipts)]

    def list_answers_by_revision(self) -> list[Receipt]:
        return list(self.answers.values())

    def select_members(self) -> tuple[dict[str, dict[str, int]], bool]:
        """Return the label counts of the next round's members, and whether that round is masked."""
        if self._members is None:
            self._members = quorums.select_round_members(self.sites, self.settings)
        return self._members

    def compute_next_quorums(self) -> Quorums:
        inputs = (self.round.quorums, self.round.settings_generation)
        if self._next_quorums is None or self._next_quorums[0] != inputs:
            self._next_quorums = (inputs, quorums.compute_next_quorums(self.sites, self.settings, self.round))
        return self._next_quorums[1]

    def has_lower_quorum(self) -> bool:
        """Whether the next round would have a lower encoder quorum than the current one."""
        current = self.round.quorums
        return current is not None and self.compute_next_quorums().encoder < current.encoder

    def get_current_site(self, site_id: str) -> SiteRecord:
        """Return the site's record without the removed tasks, which it keeps for their return."""
        site, settings = self.sites[site_id], self.settings
        return site.select_tasks(settings.settings.tasks) if settings.removed_tasks else site

    async def attach_store(self, store: MetadataStore) -> None:
        """Use `store` from now on, and load its current state."""
        self.store = store
        listing = await store.get_range(records.LIVE_PREFIX)
        for key in self._key_revisions.keys() - {entry.key for entry in listing.entries}:
            self._apply_change(key, None, listing.revision)
        for entry in sorted(listing.entries, key=lambda entry: entry.revision):
            self._apply_change(*entry)
        self._advance_revision(listing.revision)

    async def follow_changes(self) -> NoReturn:
        while True:
            try:
                await self.attach_store(self.store)
                async for changes in self.store.watch_changes(self.revision):
                    for change in changes:
                        self._apply_change(*change)
                    if changes:
                        self._advance_revision(changes[-1].revision)
            except UnavailableError as error:
                _logger.debug("the metadata watch ended: %s", error)
                await asyncio.sleep(RETRY_SECONDS)

    async def wait_for_change(self, after_revision: int, timeout_seconds: float) -> None:
        if self.revision <= after_revision:
            await self._changed.wait(timeout_seconds)

    async def synchronize_revision(self, *, since: float = math.inf) -> None:
        """Wait until the view has every write that finished before this call: a linearizable read.

        With `since`, a monotonic time, only the writes that finished before then are required.
        """
        if self._synchronized_at > since:
            return
        if self._next_read is None:
            self._next_read = create_shared_task(self._read_latest_revision())
        await asyncio.shield(self._next_read)

    async def confirm_connection(self) -> NoReturn:
        """Between rounds the leader's heartbeats are rarer than the timeout. A read needs no flush."""
        interval_seconds = self._timeout_seconds / 2
        while True:
            await asyncio.sleep(max(self.changed_at + interval_seconds - time.monotonic(), RETRY_SECONDS))
            if time.monotonic() >= self.changed_at + interval_seconds:
                with contextlib.suppress(UnavailableError):
                    await self.synchronize_revision()
                    self._advance_revision(self.revision)

    async def notify_disconnections(self) -> NoReturn:
        """Wake the waiters of `round_changed` when changes stop arriving, and when this task is cancelled."""
        try:
            while True:
                await asyncio.sleep(self.changed_at + self._timeout_seconds - time.monotonic())
                if not self.is_connected:
                    self.round_changed.notify_waiters()
                    await self._changed.wait(self._timeout_seconds)
        finally:
            self.round_changed.notify_waiters()

    async def commit_transaction(
        self,
        *,
        conditions: Mapping[str, int],
        puts: Mapping[str, bytes],
        deleted_prefixes: Sequence[str] = (),
    ) -> bool:
        """Return whether `conditions` held. The view then has the write, or the one that prevented it."""
        revision = await self.store.commit_transaction(
            conditions=conditions, puts=puts, deleted_prefixes=deleted_prefixes
        )
        await (self.synchronize_revision() if revision is None else self._wait_for_revision(revision))
        return revision is not None

    async def swap_records(
        self,
        *,
        conditions: Mapping[str, int],
        puts: Mapping[str, bytes],
        deleted_prefixes: Sequence[str] = (),
    ) -> bool:
        """Like `commit_transaction`, but resend the transaction for as long as it has no response.

        etcd loses the proposals that it forwards to a dead leader, and reports that only at the timeout.
        A key of `puts` must have a condition, so at most one attempt commits. False can mean that one has.
        """
        assert conditions.keys() & puts.keys()
        attempts: list[asyncio.Task[bool]] = []
        try:
            while not (finished := [attempt for attempt in attempts if attempt.done()]):
                commit = self.commit_transaction(
                    conditions=conditions, puts=puts, deleted_prefixes=deleted_prefixes
                )
                attempts.append(asyncio.create_task(commit))
                await asyncio.wait(attempts, timeout=_RESEND_SECONDS, return_when=asyncio.FIRST_COMPLETED)
            return finished[0].result()
        finally:
            await cancel_tasks(attempts)

    async def _read_latest_revision(self) -> None:
        # One read is in flight at a time. All callers that arrive meanwhile share the next one.
        async with self._read_lock:
            self._next_read, start_time = None, time.monotonic()
            revision = (await self.store.get_range(records.FEDERATION_KEY)).revision
        await self._wait_for_revision(revision)
        self._synchronized_at = max(self._synchronized_at, start_time)

    async def _wait_for_revision(self, revision: int) -> None:
        deadline = time.monotonic() + self._timeout_seconds
        while self.revision < revision:
            if time.monotonic() >= deadline:
                raise MetadataStoreError(f"this replica is at revision {self.revision}, behind {revision}")
            await self._changed.wait(deadline - time.monotonic())

    def _apply_change(self, key: str, value: bytes | None, revision: int) -> None:
        if not key.startswith(records.LIVE_PREFIX) or self._key_revisions.get(key) == revision:
            return
        if value is None:
            self._key_revisions.pop(key, None)
        else:
            self._key_revisions[key] = revision
        if key == records.SETTINGS_KEY or key.startswith(records.SITE_PREFIX):
            self.changed_revision = max(self.changed_revision, revision)
            self._members = self._next_quorums = None
        if key.startswith((records.RECEIPT_PREFIX, records.ANSWER_PREFIX)):
            receipts = self.receipts if key.startswith(records.RECEIPT_PREFIX) else self.answers
            if value is None:  # The keys are deleted together.
                receipts.clear()
            else:
                records.add_receipts(receipts, value)
        elif key.startswith(records.SITE_PREFIX):
            _update_table(self.sites, key, value, SiteRecord)
        elif key.startswith(records.REPLICA_PREFIX):
            _update_table(self.replicas, key, value, ReplicaAddress)
        else:
            assert value is not None, f"the key {key} was deleted"
            self._apply_record(key, value)

    def _apply_record(self, key: str, value: bytes) -> None:
        match key:
            case records.FEDERATION_KEY:
                self.federation = decode(value, FederationRecord)
            case records.SETTINGS_KEY:
                stored = decode(value, SettingsRecord)
                self.settings = replace(stored, settings=reset_former_defaults(stored.settings))
                self.round_changed.notify_waiters()
            case records.TAGS_KEY:
                self.tags = decode(value, Tags)
                self.round_changed.notify_waiters()
            case records.TRUST_KEY:
                self.trust = decode(value, TrustChain)
            case records.ACCOUNTS_KEY:
                self.accounts = decode(value, Accounts)
            case records.ROUND_KEY:
                self.round = decode(value, RoundRecord)
                self.round_changed_at = time.monotonic()
                self._bound_round_start(self.round.round_number, age_seconds=0.0)
                self.round_changed.notify_waiters()
            case records.LEADER_KEY:
                self.leader = decode(value, LeaderRecord)
                self._bound_round_start(self.leader.round_number, age_seconds=self.leader.round_age_seconds)

    def _bound_round_start(self, round_number: int, *, age_seconds: float) -> None:
        """Keep the earliest start that is known for the newest round."""
        known_number, known_start = self._round_start
        start = time.monotonic() - age_seconds
        if round_number > known_number or (round_number == known_number and start < known_start):
            self._round_start = (round_number, start)

    def _advance_revision(self, revision: int) -> None:
        self.revision = revision
        if not self.is_connected:
            self.outage_started_at, self.outage_ended_at = self.changed_at, time.monotonic()
        self.changed_at = time.monotonic()
        self._changed.notify_waiters()


def _update_table(table: dict[str, T], key: str, value: bytes | None, value_type: type[T]) -> None:
    name = key.rpartition("/")[2]
    if value is None:
        table.pop(name, None)
    else:
        table[name] = decode(value, value_type)
