"""The barrier write of a returning replica, and the replacement of its member by a new learner.

At most one replica lacks a voter at any time, so a quorum is always a majority of all replicas:
a member is removed only after the replacement record lists it, and the record passes to another
replica only when those members are gone and the voters are complete. etcd never reuses a member ID,
so a delayed removal by a paused supervisor has no effect.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import Literal

import msgspec

from mtfed.protocol.base import Count, Name, PositiveCount, Struct, T, decode, encode
from mtfed.protocol.cluster import ReplicaAddress, Service
from mtfed.protocol.errors import ConfigurationError, UnavailableError
from mtfed.storage.etcd.decisions import is_log_current
from mtfed.storage.etcd.gateway import Gateway, Message
from mtfed.storage.etcd.maintenance import fetch_leader_state, fetch_status
from mtfed.storage.etcd.process import get_member_name
from mtfed.storage.etcd.store import EtcdStore
from mtfed.storage.etcd.wal import LogState
from mtfed.storage.metadata import ABSENT

KEY_PREFIX = "supervisor/"
_SILENT_OWNER_TIMEOUT_SECONDS = 5.0
_OWNER_TIMEOUT_SECONDS = 60.0
_REPLACEMENT_KEY = KEY_PREFIX + "replacement"
_POLL_SECONDS = 0.2
_logger = logging.getLogger(__name__)

Probe = Callable[[str], Awaitable[bool]]
"""Returns whether the supervisor of the named replica answers."""


class EtcdMember(Message, frozen=True, kw_only=True):
    member_id: int = msgspec.field(name="ID")
    name: str = ""
    """Empty until a member that was added has started."""
    peer_urls: tuple[str] = msgspec.field(name="peerURLs")
    is_learner: bool = msgspec.field(name="isLearner", default=False)


class _MemberResponse(Message, frozen=True, kw_only=True):
    members: list[EtcdMember]


class _Registration(Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    generation: PositiveCount = 1
    peer_urls: frozenset[str] = frozenset()
    """The URLs of all generations of the replica. Another replica may use a former one."""
    applied_index: Count = 0


class _Replacement(Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    name: Name
    peer_url: str
    removed_ids: frozenset[int]


def check_generation(address: ReplicaAddress, newest_generation: int) -> None:
    if address.generation < newest_generation:
        raise ConfigurationError(
            f"replica {address.name} (generation {address.generation}) has been replaced by generation"
            f" {newest_generation}, and must not run again"
        )


async def promote_learner(gateway: Gateway, member_id: int) -> None:
    await gateway.call_endpoint("/v3/cluster/member/promote", {"ID": str(member_id)}, Message)


class Membership:
    """One replica's membership operations, sent through the running member at `gateway`."""

    def __init__(self, gateway: Gateway, address: ReplicaAddress, replica_count: int) -> None:
        self.gateway = gateway
        self._store = EtcdStore(gateway)
        self._address = address
        self._peer_url = address.get_url(Service.ETCD_PEER)
        self._replica_count = replica_count
        self._registration_key = f"{KEY_PREFIX}replicas/{address.name}/registration"
        self._registration = _Registration()
        self._registration_revision = ABSENT

    async def register_member(self, *, applied_index: int = 0) -> None:
        """Commit a write that also fences every older generation and earlier attempt of the replica.

        While the replica's member is stopped this is the barrier: when it returns, a majority of all
        replicas, without this one, has every committed entry.
        """
        previous, revision = await self._read_record(self._registration_key, _Registration)
        previous = previous or _Registration()
        check_generation(self._address, previous.generation)
        self._registration = _Registration(
            generation=self._address.generation,
            peer_urls=previous.peer_urls | {self._peer_url},
            applied_index=max(previous.applied_index, applied_index),
        )
        self._registration_revision = revision
        self._registration_revision = await self._write_record(
            self._registration_key, self._registration, revision
        )

    async def can_restart(self, log: LogState) -> bool:
        """Whether `log` is the current log of one of the voters. `gateway` must be the leader."""
        voters = {
            (member.member_id, member.peer_urls[0])
            for member in await self.list_members()
            if not member.is_learner
        }
        leader = await fetch_leader_state(self.gateway)
        progress = leader.progress.get(f"{log.member_id:x}")
        if progress is None or (log.member_id, self._peer_url) not in voters:
            return False
        return is_log_current(
            log,
            recorded_index=self._registration.applied_index,
            leader_term=leader.term,
            acknowledged_index=progress.match,
        )

    async def replace_member(self, is_reachable: Probe) -> tuple[int, dict[str, str]]:
        """Replace the replica's members by a learner. Return its ID and all peer URLs by member name."""
        members, revision = await self._wait_for_other_rejoin(is_reachable)
        # etcd allows one learner, and a delayed request may have left one behind.
        learners = [member for member in members if member.is_learner]
        removed_ids = frozenset(member.member_id for member in learners + self._select_own_voters(members))
        for member in members:
            if member.peer_urls[0] == self._peer_url and member.member_id not in removed_ids:
                raise UnavailableError(
                    f"the etcd member of another replica still has the address {self._peer_url}; start that"
                    " replica's replacement, or replace this replica at another address"
                )
        record = _Replacement(name=self._address.name, peer_url=self._peer_url, removed_ids=removed_ids)
        await self._remove_members(record, revision, members)
        members = await self._add_member(self._peer_url, is_learner=True)
        peer_urls = {f"{member.member_id:x}": member.peer_urls[0] for member in members}
        learner_id = next(member.member_id for member in members if member.is_learner)
        peer_urls[get_member_name(self._address)] = peer_urls.pop(f"{learner_id:x}")
        return learner_id, peer_urls

    async def list_members(self) -> list[EtcdMember]:
        request = {"linearizable": True}
        return (await self.gateway.call_endpoint("/v3/cluster/member/list", request, _MemberResponse)).members

    def _select_own_voters(self, members: Sequence[EtcdMember]) -> list[EtcdMember]:
        """Return the voters to remove, which leaves one for each other replica.

        A placeholder has no name, and its address may have passed to another replica. It never runs, so it
        can stand for any replica: the number of voters decides whether one is removed.
        """
        voters = [member for member in members if not member.is_learner]
        named = [member for member in voters if member.name == get_member_name(self._address)]
        placeholders = sorted(
            (member for member in voters if not member.name),
            key=lambda member: (
                member.peer_urls[0] != self._peer_url,
                member.peer_urls[0] not in self._registration.peer_urls,
            ),
        )
        return named + placeholders[: max(len(voters) - len(named) - (self._replica_count - 1), 0)]

    async def _wait_for_other_rejoin(self, is_reachable: Probe) -> tuple[list[EtcdMember], int]:
        """Wait until no other replica lacks a voter. Return the members and the record's revision.

        If the record's owner stalls, give it a placeholder voter, which is like a replica that is down.
        """
        owner, start_time, answer_time = "", 0.0, 0.0
        while True:
            record, revision = await self._read_record(_REPLACEMENT_KEY, _Replacement)
            members = await self.list_members()
            if record is None or record.name == self._address.name or self._is_finished(record, members):
                return members, revision
            now = time.monotonic()
            if record.name != owner:
                _logger.info("waiting for replica %s to finish rejoining", record.name)
                owner, start_time, answer_time = record.name, now, now
            if now < min(start_time + _OWNER_TIMEOUT_SECONDS, answer_time + _SILENT_OWNER_TIMEOUT_SECONDS):
                if await is_reachable(owner):
                    answer_time = time.monotonic()
                await asyncio.sleep(_POLL_SECONDS)
                continue
            _logger.warning("replica %s did not finish rejoining; adding a placeholder voter", record.name)
            learner_ids = {member.member_id for member in members if member.is_learner}
            record = msgspec.structs.replace(record, removed_ids=record.removed_ids | learner_ids)
            await self._remove_members(record, revision, members)
            await self._add_member(record.peer_url, is_learner=False)

    def _is_finished(self, record: _Replacement, members: Sequence[EtcdMember]) -> bool:
        voter_urls = [member.peer_urls[0] for member in members if not member.is_learner]
        has_removed_member = any(member.member_id in record.removed_ids for member in members)
        # Release 0.3.1 could remove a second replica's voter, which that replica must then add again.
        has_voter = len(voter_urls) >= self._replica_count or record.peer_url in voter_urls
        return has_voter and not has_removed_member

    async def _remove_members(
        self, record: _Replacement, revision: int, members: Sequence[EtcdMember]
    ) -> None:
        # Before etcd 3.5.36, a leader that has removed itself can answer a read with an old value.
        if (await fetch_status(self.gateway)).leader in record.removed_ids:
            raise UnavailableError(f"an earlier member of replica {record.name} is still the leader")
        await self._write_record(_REPLACEMENT_KEY, record, revision)
        for member in members:
            if member.member_id in record.removed_ids:
                await self.gateway.call_endpoint(
                    "/v3/cluster/member/remove", {"ID": str(member.member_id)}, Message
                )

    async def _add_member(self, peer_url: str, *, is_learner: bool) -> list[EtcdMember]:
        request = {"peerURLs": [peer_url], "isLearner": is_learner}
        return (await self.gateway.call_endpoint("/v3/cluster/member/add", request, _MemberResponse)).members

    async def _read_record(self, key: str, record_type: type[T]) -> tuple[T | None, int]:
        entries = (await self._store.get_range(key)).entries
        return (decode(entries[0].value, record_type), entries[0].revision) if entries else (None, ABSENT)

    async def _write_record(self, key: str, record: Struct, revision: int) -> int:
        conditions = {self._registration_key: self._registration_revision, key: revision}
        new_revision = await self._store.commit_transaction(conditions=conditions, puts={key: encode(record)})
        if new_revision is None:
            raise UnavailableError(f"the key {key} was written concurrently")
        return new_revision
