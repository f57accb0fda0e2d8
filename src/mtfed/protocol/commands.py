"""How every administrative change takes effect at most once, and never after its command has returned.

The cluster keeps a log of commands. A request names the position that the log had when its client last read
it. It commits only if no conflicting command has committed since, which includes a copy of itself. So each
copy of a request, however late, undoes nothing. An invitation conflicts only with later commands for one of
its sites, and with later barriers. Every other command is a barrier, as is a failed command's cancellation.
"""

from dataclasses import dataclass
from typing import Annotated, Self

import msgspec
from msgspec import Meta

from mtfed.protocol.base import Count, Name, PositiveCount, Struct
from mtfed.protocol.endpoint import Empty, RequestT
from mtfed.protocol.errors import ErrorCode, RequestError
from mtfed.protocol.roles import AdminEndpoint, Role

COMMAND_HEADER = "Mtfed-Command"

CommandId = Annotated[str, Meta(pattern=r"\A[0-9a-f]{32}\Z")]


class LogPosition(Struct, frozen=True, kw_only=True, order=True):
    """Each epoch has its own log."""

    epoch: PositiveCount
    revision: Count
    """That of the metadata store."""


class CommandHeader(Struct, frozen=True, kw_only=True):
    """The value of `COMMAND_HEADER`, as JSON."""

    position: LogPosition
    command_id: CommandId

    def format_value(self) -> str:
        return msgspec.json.encode(self).decode()

    @classmethod
    def parse_value(cls, value: str) -> Self:
        try:
            return msgspec.json.decode(value.encode(errors="replace"), type=cls)
        except msgspec.DecodeError as error:
            raise RequestError(
                ErrorCode.PROTOCOL_MISMATCH,
                f"nothing was changed, because the request has no valid {COMMAND_HEADER} header; "
                "install the coordinator's release of mtfed",
            ) from error


class CommandResult(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What a command did. The log has it, so a repeated request gets the result of the first."""

    last_round_number: Count = 0
    """At the time of the response, and so after the change. A restore compares it with the backup's."""
    position: LogPosition | None = None
    """The client adds the header's. It precedes the command, and follows each earlier conflicting one."""
    excluded_sites: tuple[Name, ...] = ()
    former_tag_version: Count | None = None
    evaluation_number: Count = 0
    has_dropped_migration: bool = False
    """Whether the command has replaced or cancelled a pending migration."""


class CommandResponse(Struct, frozen=True, kw_only=True):
    result: CommandResult | None
    """None if the command has not taken effect, and never will with the position of its header."""
    position: LogPosition
    """The current one, for the client's next request."""


@dataclass(frozen=True)
class CommandEndpoint(AdminEndpoint[RequestT, CommandResponse]):
    """A request needs `COMMAND_HEADER`."""

    response_type: type[CommandResponse] = CommandResponse


GET_POSITION = AdminEndpoint("/v1/admin/next-command", Empty, LogPosition, role=Role.VIEWER)
CANCEL_COMMAND = AdminEndpoint("/v1/admin/cancel-command", CommandHeader, CommandResponse, role=Role.VIEWER)
"""It commits a barrier, except for a viewer, who has no command to cancel."""
