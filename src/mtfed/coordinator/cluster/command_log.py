"""The log through which every administrative change commits. See `mtfed.protocol.commands`."""

from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from mtfed.coordinator.cluster.view import ClusterView
from mtfed.protocol.base import decode, encode
from mtfed.protocol.commands import CommandHeader, CommandResult, LogPosition
from mtfed.storage import records
from mtfed.storage.records import COMMAND_COUNT_KEY, TRUST_KEY, CommandRecord


@dataclass(frozen=True, kw_only=True)
class Change:
    """The writes of a command, computed from one revision of the view."""

    puts: Mapping[str, bytes] = field(default_factory=dict)
    conditions: Mapping[str, int] = field(default_factory=dict)
    """On everything that `puts` depend on, except what only commands change."""
    result: CommandResult | None = field(default_factory=CommandResult)
    """None cancels the command."""


async def fetch_next_position(view: ClusterView) -> LogPosition:
    await view.synchronize_revision()
    return _get_position(view)


async def execute_command(
    view: ClusterView,
    header: CommandHeader,
    create_change: Callable[[], Awaitable[Change]],
    *,
    authorize: Callable[[], None],
) -> CommandResult | None:
    """Commit the change at the position of `header`, unless that is filled.

    Return None if the command has not taken effect, and never will. `authorize` raises unless the view
    accepts the request's token, which therefore is in force at the commit.
    """
    await view.synchronize_revision()
    authorize()
    while header.position == _get_position(view):
        authorize()
        conditions = view.get_conditions(COMMAND_COUNT_KEY, TRUST_KEY)
        change = await create_change()
        puts = dict(change.puts)
        record = CommandRecord(command_id=header.command_id, result=change.result)
        puts[records.get_command_key(header.position.index)] = encode(record)
        puts[COMMAND_COUNT_KEY] = encode(header.position.index + 1)
        await view.commit_transaction(conditions={**change.conditions, **conditions}, puts=puts)
    result = await _read_result(view, header)
    return None if result is None else replace(result, last_round_number=view.round.round_number)


async def create_cancellation() -> Change:
    return Change(result=None)


def _get_position(view: ClusterView) -> LogPosition:
    return LogPosition(epoch=view.federation.epoch, index=view.command_count)


async def _read_result(view: ClusterView, header: CommandHeader) -> CommandResult | None:
    listing = await view.store.get_range(records.get_command_key(header.position.index))
    stored = (decode(entry.value, CommandRecord) for entry in listing.entries)
    return next((record.result for record in stored if record.command_id == header.command_id), None)
