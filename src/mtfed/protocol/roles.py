"""The roles of the administration API. Every endpoint states the one that it needs."""

import enum
from dataclasses import dataclass, field

from mtfed.protocol.endpoint import Endpoint, RequestT, ResponseT


class Role(enum.StrEnum):
    VIEWER = "viewer"
    OPERATOR = "operator"
    APPROVER = "approver"
    ADMINISTRATOR = "administrator"
    """That of the administration token. No account can have it."""

    def permits_role(self, required: "Role") -> bool:
        """An operator and an approver can read, and neither can do the other's work."""
        return self in (required, Role.ADMINISTRATOR) or required is Role.VIEWER


@dataclass(frozen=True)
class AdminEndpoint(Endpoint[RequestT, ResponseT]):
    role: Role = field(kw_only=True)
    other_roles: tuple[Role, ...] = field(kw_only=True, default=())
    """Further roles that may call it."""

    @property
    def roles(self) -> tuple[Role, ...]:
        return self.role, *self.other_roles
