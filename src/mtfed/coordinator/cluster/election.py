"""Choosing the replica that drives rounds. Two leaders at once cost duplicate work, never safety."""

import logging
import math
import random
import time
from typing import NoReturn

from mtfed.coordinator.cluster.peers import Peers
from mtfed.coordinator.cluster.schedule import get_idle_seconds
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.protocol.base import encode
from mtfed.protocol.errors import UnavailableError
from mtfed.storage.records import LEADER_KEY, LeaderRecord, RoundState

_HEARTBEATS_PER_TIMEOUT = 6
_MAXIMUM_IDLE_TIMEOUT_FACTOR = 10

_logger = logging.getLogger(__name__)


class Election:
    """The leader keeps rewriting `LEADER_KEY`. When it is unchanged for the timeout, a follower takes it.

    The connections of a process that exits close at once, and then a follower does not wait.
    """

    def __init__(self, view: ClusterView, peers: Peers, *, timeout_seconds: float) -> None:
        self._view = view
        self._peers = peers
        self._timeout_seconds = timeout_seconds
        self._resigned_until = 0.0
        self.is_eligible = True

    @property
    def is_leader(self) -> bool:
        return self._view.leader is not None and self._view.leader.name == self._peers.name

    def resign_leadership(self) -> None:
        """Stop the heartbeats for long enough that another replica can take over."""
        if time.monotonic() >= self._resigned_until:
            _logger.warning("resigning as leader")
        self._resigned_until = time.monotonic() + 1.5 * self._timeout_seconds

    async def run_election(self) -> NoReturn:
        conditions: dict[str, int] = {}
        view, changed_at = self._view, time.monotonic()
        while True:
            now = time.monotonic()
            if conditions != view.get_conditions(LEADER_KEY):
                conditions, changed_at = view.get_conditions(LEADER_KEY), now
            # Between rounds the heartbeats are most of a replica's work and disk writes. A needless takeover
            # is free, and so is a late one while no round is due.
            is_idle = view.round.state is RoundState.FINISHED
            timeout_seconds = self._timeout_seconds
            if is_idle:
                maximum_seconds = _MAXIMUM_IDLE_TIMEOUT_FACTOR * timeout_seconds
                idle_seconds = get_idle_seconds(view.round, view.settings, age_seconds=view.round_age_seconds)
                timeout_seconds = max(timeout_seconds, min(idle_seconds, maximum_seconds))
            is_vacant = self._has_leader_exited() or now - changed_at >= timeout_seconds
            is_due = self.is_leader and (not is_idle or now - changed_at >= timeout_seconds / 4)
            if (is_due or is_vacant) and self.is_eligible and now >= self._resigned_until:
                await self._write_heartbeat(conditions)
            interval_seconds = random.uniform(0.8, 1.0) * self._timeout_seconds / _HEARTBEATS_PER_TIMEOUT
            await self._peers.peer_disconnected.wait(interval_seconds)

    def _has_leader_exited(self) -> bool:
        """An old disconnection does not count, so a firewall between two replicas causes no flapping."""
        if (leader := self._view.leader) is None:
            return True
        return (
            time.monotonic() - self._peers.disconnected_at.get(leader.name, -math.inf) < self._timeout_seconds
        )

    async def _write_heartbeat(self, conditions: dict[str, int]) -> None:
        was_leader = self.is_leader
        record = LeaderRecord(
            name=self._peers.name,
            round_number=self._view.round.round_number,
            round_age_seconds=self._view.round_age_seconds,
        )
        try:
            await self._view.swap_records(conditions=conditions, puts={LEADER_KEY: encode(record)})
        except UnavailableError as error:
            _logger.warning("cannot write the leader record: %s", error)
        if self.is_leader and not was_leader:
            _logger.info("became the leader", extra={"round_number": record.round_number})
