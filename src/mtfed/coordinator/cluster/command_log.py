"""The log through which every administrative change commits. See `mtfed.protocol.commands`."""

import asyncio
import dataclasses
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from mtfed.coordinator.cluster.view import ClusterView
from mtfed.protocol.accounts import Author
from mtfed.protocol.base import decode, encode
from mtfed.protocol.commands import CommandHeader, CommandResponse, CommandResult, LogPosition
from mtfed.protocol.errors import ErrorCode, RequestError
from mtfed.protocol.settings import MAXIMUM_SITE_COUNT
from mtfed.runtime.concurrency import create_shared_task
from mtfed.storage import records
from mtfed.storage.records import BARRIER_KEY, INVITATION_PREFIX, LAST_COMMAND_KEY, TRUST_KEY, CommandRecord

"""One transaction can change every site's record, and the sum of their terms cannot overflow."""
_GROUP_SITE_COUNT = 400
"""A group that has this many sites takes no further request."""
_UNSEEN_SITE_COUNT = 2500
"""Those of the groups that five replicas can have in flight. Nearer the limit, groups commit in turn."""


@dataclass(frozen=True, kw_only=True)
class Change:
    """The writes of a command, computed from one revision of the view."""

    description: str
    """For the history, such as "revoked site a"."""
    puts: Mapping[str, bytes] = field(default_factory=dict)
    conditions: Mapping[str, int] = field(default_factory=dict)
    """On everything that `puts` depend on, except what only barriers change."""
    result: CommandResult | None = field(default_factory=CommandResult)
    """None leaves no record."""
    invited_sites: Sequence[str] = ()
    """Without any, the command is a barrier."""


class _Proposal(NamedTuple):
    command_id: str
    author: Author
    change: Change
    is_committed: asyncio.Future[bool]


class CommandLog:
    """Has one transaction in flight. The invitations that arrive meanwhile share the next one.

    Its callers have synchronized the view since their request arrived, to check its token.
    """

    def __init__(self, view: ClusterView) -> None:
        self._view = view
        self._queue: list[_Proposal] = []
        self._committer: asyncio.Task[None] | None = None

    def get_position(self) -> LogPosition:
        return self._view.get_position()

    async def execute_command(
        self,
        header: CommandHeader,
        create_change: Callable[[], Awaitable[Change]],
        *,
        site_ids: Collection[str] = (),
        authorize: Callable[[], Author],
    ) -> CommandResponse:
        """Commit the change, unless a barrier or an invitation of `site_ids` follows `header.position`.

        `authorize` raises unless the view accepts the request's token, which therefore is in force at the
        commit. `create_change` is called again whenever one of its conditions has failed.
        """
        view, position = self._view, header.position
        ordering_keys = [BARRIER_KEY, *(INVITATION_PREFIX + site_id for site_id in site_ids)]
        while True:
            author = authorize()
            conditions = view.get_conditions(*ordering_keys)
            if position.epoch != view.federation.epoch or max(conditions.values()) > position.revision:
                return self._create_response(await self._read_result(header.command_id))
            conditions |= view.get_conditions(TRUST_KEY)
            change = await create_change()
            change = dataclasses.replace(change, conditions={**change.conditions, **conditions})
            if await self._propose_change(header.command_id, author, change) and change.result is not None:
                return self._create_response(change.result)

    async def cancel_command(
        self, header: CommandHeader, *, authorize: Callable[[], Author]
    ) -> CommandResponse:
        """Commit a barrier, after which the command never takes effect unless it already has."""

        async def create_barrier() -> Change:
            return Change(description="", result=None)

        return await self.execute_command(header, create_barrier, authorize=authorize)

    def _create_response(self, result: CommandResult | None) -> CommandResponse:
        if result is not None:
            result = replace(result, last_round_number=self._view.round.round_number)
        return CommandResponse(result=result, position=self.get_position())

    async def _read_result(self, command_id: str) -> CommandResult | None:
        entries = (await self._view.store.get_range(records.get_command_key(command_id))).entries
        return decode(entries[0].value, CommandRecord).result if entries else None

    async def _propose_change(self, command_id: str, author: Author, change: Change) -> bool:
        """Return False if a condition of `change` has failed."""
        self._queue.append(_Proposal(command_id, author, change, asyncio.get_running_loop().create_future()))
        if self._committer is None or self._committer.done():
            self._committer = create_shared_task(self._commit_queue())
        return await self._queue[-1].is_committed

    async def _commit_queue(self) -> None:
        while group := self._take_group():
            try:
                is_committed = await self._commit_group(group)
            except Exception as error:
                # The others have waited as long, and their clients should try another replica too.
                group, self._queue = group + self._queue, []
                for future in (item.is_committed for item in group if not item.is_committed.done()):
                    future.set_exception(error)
                return
            if not is_committed:  # The view now shows whose condition has failed.
                self._queue[:0] = group
                continue
            for future in (item.is_committed for item in group if not item.is_committed.done()):
                future.set_result(True)

    def _take_group(self) -> list[_Proposal]:
        """Dequeue one barrier, or invitations of distinct sites. Fail the proposals that cannot commit."""
        view, group, keys = self._view, list[_Proposal](), set[str]()
        site_count = len(view.sites)
        while self._queue and len(keys) < _GROUP_SITE_COUNT:
            _, _, change, is_committed = self._queue[0]
            if group and not (change.invited_sites and keys.isdisjoint(change.puts)):
                break
            proposal = self._queue.pop(0)
            new_count = sum(site_id not in view.sites for site_id in change.invited_sites)
            if is_committed.cancelled():
                continue
            if view.get_conditions(*change.conditions) != change.conditions:
                is_committed.set_result(False)
            elif new_count and site_count + new_count > MAXIMUM_SITE_COUNT:
                message = f"a federation has at most {MAXIMUM_SITE_COUNT} sites"
                is_committed.set_exception(RequestError(ErrorCode.TOO_LARGE, message))
            elif not change.invited_sites:
                return [proposal]
            else:
                group.append(proposal)
                keys.update(change.puts)
                site_count += new_count
        return group

    async def _commit_group(self, group: Sequence[_Proposal]) -> bool:
        view, position = self._view, self.get_position()
        is_near_limit = len(view.sites) > MAXIMUM_SITE_COUNT - _UNSEEN_SITE_COUNT
        conditions, puts = dict[str, int](), {LAST_COMMAND_KEY: b""}
        for command_id, author, change, _ in group:
            ordering_keys = [INVITATION_PREFIX + site_id for site_id in change.invited_sites] or [BARRIER_KEY]
            puts |= {**change.puts, **dict.fromkeys(ordering_keys, b"")}
            conditions |= change.conditions
            if change.invited_sites and is_near_limit:
                conditions |= view.get_conditions(LAST_COMMAND_KEY)
            if change.result is not None:
                record = CommandRecord(position=position, result=change.result)
                puts[records.get_command_key(command_id)] = encode(record)
                puts |= records.encode_change(
                    author, change.description, position=position, command_id=command_id
                )
        return await view.commit_transaction(conditions=conditions, puts=puts)
