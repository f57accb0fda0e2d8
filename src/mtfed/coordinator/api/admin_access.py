"""Who may call the administration API and the dashboard. Every such route is made or checked here."""

import hmac
import urllib.parse
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from aiohttp import web

from mtfed.coordinator.api import serving
from mtfed.coordinator.cluster.credentials import Credentials
from mtfed.coordinator.cluster.health import ReplicaHealth
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.protocol.accounts import ADMINISTRATOR_NAME, MAXIMUM_REASON_LENGTH, REASON_HEADER, Author
from mtfed.protocol.base import decode, hash_bytes
from mtfed.protocol.endpoint import RequestT, ResponseT
from mtfed.protocol.errors import ErrorCode, RequestError
from mtfed.protocol.roles import AdminEndpoint, Role


@dataclass
class AdminAccess:
    _health: ReplicaHealth
    _view: ClusterView
    _credentials: Credentials

    def authorize_request(self, request: web.Request, *roles: Role) -> Author:
        """Return the author of `request`, or raise unless the view has its token with one of `roles`."""
        self._health.require_serving()  # Otherwise the replica may not know the current tokens.
        user, user_role = self._identify_user(request)
        if not any(map(user_role.permits_role, roles)):
            raise RequestError(
                ErrorCode.FORBIDDEN,
                f"this needs the role {' or '.join(roles)}, and user {user} has the role {user_role}",
            )
        reason = urllib.parse.unquote(request.headers.get(REASON_HEADER, "").encode(errors="replace"))
        if len(reason) > MAXIMUM_REASON_LENGTH:
            raise RequestError(ErrorCode.TOO_LARGE, f"the reason exceeds {MAXIMUM_REASON_LENGTH} characters")
        return Author(user=user, role=user_role, reason=reason)

    async def confirm_request(self, request: web.Request, *roles: Role) -> Author:
        """Like `authorize_request`, with every rotation and revocation that preceded the request.

        A replica that was just cut off is ready, but may lack one.
        """
        with self._health.translate_store_errors():
            await self._view.synchronize_revision()
        return self.authorize_request(request, *roles)

    def create_query_route(
        self,
        endpoint: AdminEndpoint[RequestT, ResponseT],
        handler: Callable[[RequestT], Awaitable[ResponseT]],
    ) -> web.RouteDef:
        return self.create_route(endpoint, lambda message, _: handler(message))

    def create_route(
        self,
        endpoint: AdminEndpoint[RequestT, ResponseT],
        handler: Callable[[RequestT, web.Request], Awaitable[ResponseT]],
        *,
        maximum_size: int | None = None,
    ) -> web.RouteDef:
        """`maximum_size` replaces the application's limit on the body of an authorized request."""

        async def handle_request(request: web.Request) -> web.Response:
            serving.check_protocol_version(request)
            await self.confirm_request(request, *endpoint.roles)
            sized_request = request if maximum_size is None else request.clone(client_max_size=maximum_size)
            body = await serving.read_body(sized_request)
            self.authorize_request(request, *endpoint.roles)  # A revocation may have arrived meanwhile.
            return serving.create_response(await handler(decode(body, endpoint.request_type), request))

        return web.post(endpoint.path, handle_request)

    def _identify_user(self, request: web.Request) -> tuple[str, Role]:
        scheme, _, token = request.headers.get("Authorization", "").partition(" ")
        if scheme.lower() == "bearer":
            token_hash = hash_bytes(token.encode(errors="replace"))
            if hmac.compare_digest(token_hash, self._credentials.get_admin_token_hash()):
                return ADMINISTRATOR_NAME, Role.ADMINISTRATOR
            for name, account in self._view.accounts.users.items():
                if hmac.compare_digest(token_hash, account.token_hash):
                    return name, account.role
        raise RequestError(ErrorCode.UNAUTHORIZED, "the administration token is missing or wrong")
