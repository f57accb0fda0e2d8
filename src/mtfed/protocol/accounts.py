"""The administration API's accounts, and its history of who changed what."""

from typing import Annotated

from msgspec import Meta

from mtfed.protocol.base import Digest, Name, Struct
from mtfed.protocol.commands import CommandEndpoint
from mtfed.protocol.endpoint import Empty
from mtfed.protocol.roles import AdminEndpoint, Role

ADMINISTRATOR_NAME = "admin"
"""The user name of the administration token."""
MAXIMUM_ACCOUNT_COUNT = 1000
REASON_HEADER = "Mtfed-Reason"
"""Why a change is made, as percent-encoded UTF-8."""
MAXIMUM_REASON_LENGTH = 500
"""In characters. Percent-encoded, they fit into one header line of 8,190 bytes."""


class Account(Struct, frozen=True, kw_only=True):
    role: Role
    token_hash: Digest


class Accounts(Struct, frozen=True, kw_only=True):
    users: dict[Name, Account] = {}


class AddUserRequest(Struct, frozen=True, kw_only=True):
    name: Name
    account: Account


class RevokeUserRequest(Struct, frozen=True, kw_only=True):
    name: Name
    token_hash: Digest
    """The request is refused if the account has another."""


class Author(Struct, frozen=True, kw_only=True):
    """Who makes a request, and why."""

    user: Name
    role: Role
    reason: Annotated[str, Meta(max_length=MAXIMUM_REASON_LENGTH)] = ""


class ChangeRecord(Struct, frozen=True, kw_only=True):
    """It commits in the transaction of the change."""

    time: float
    """Unix time on the replica, for display only."""
    author: Author
    description: str


class ChangesRequest(Struct, frozen=True, kw_only=True):
    cursor: str = ""
    """That of the previous response."""


class ChangesResponse(Struct, frozen=True, kw_only=True):
    changes: list[ChangeRecord]
    """The oldest is first. The page after the last is empty."""
    cursor: str


ADD_USER = CommandEndpoint("/v1/admin/users/add", AddUserRequest, role=Role.ADMINISTRATOR)
REVOKE_USER = CommandEndpoint("/v1/admin/users/revoke", RevokeUserRequest, role=Role.ADMINISTRATOR)
GET_ACCOUNTS = AdminEndpoint("/v1/admin/users", Empty, Accounts, role=Role.VIEWER)
LIST_CHANGES = AdminEndpoint("/v1/admin/changes", ChangesRequest, ChangesResponse, role=Role.VIEWER)
