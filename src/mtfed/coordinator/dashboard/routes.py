"""The dashboard's HTTP routes. Each is a GET. The page's files are public, and its data needs a token."""

from collections.abc import Awaitable, Callable
from importlib import resources
from pathlib import PurePosixPath

import msgspec
from aiohttp import web

from mtfed.coordinator.dashboard.tables import StatusView, TableQuery, create_status_view
from mtfed.coordinator.dashboard.views import DashboardSource, HistoryViews
from mtfed.protocol.errors import ErrorCode, RequestError, UnavailableError
from mtfed.reporting.card_page import STYLE_SHEET

DASHBOARD_PATH = "/dashboard/"

_Handler = Callable[[web.Request], Awaitable[web.Response]]
_Authorizer = Callable[[web.Request], Awaitable[object]]
_NUMBER = "[0-9]{1,12}"
_CONTENT_TYPES = {".html": "text/html", ".css": "text/css", ".js": "text/javascript", ".svg": "image/svg+xml"}
_SECURITY_HEADERS = {
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
        "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-store",
}


def create_dashboard_routes(source: DashboardSource, *, authorize: _Authorizer) -> list[web.RouteDef]:
    async def describe_status(query: TableQuery) -> StatusView:
        return create_status_view(await source.get_status(), query)

    views = HistoryViews(source)
    queries: dict[str, Callable[..., Awaitable[object]]] = {
        "session": _accept_session,
        "highlights": source.get_highlights,
        f"cards/{{version:{_NUMBER}}}": source.create_card_page,
        f"rounds/{{last_round:{_NUMBER}}}": views.list_recent_rounds,
        f"curves/{{last_version:{_NUMBER}}}/{{version_count:{_NUMBER}}}": views.list_curve_points,
    }
    handlers = {f"api/{path}": _create_query_handler(query, authorize) for path, query in queries.items()}
    handlers |= {
        "api/status": _create_query_handler(describe_status, authorize, has_table=True),
        f"api/versions/{{version:{_NUMBER}}}": _create_query_handler(
            views.describe_version, authorize, has_table=True
        ),
    }
    for file in (resources.files(__package__) / "static").iterdir():
        if content_type := _CONTENT_TYPES.get(PurePosixPath(file.name).suffix):
            path = "" if file.name == "index.html" else file.name
            handlers[path] = _create_file_handler(file.read_bytes(), content_type)
    handlers["card.css"] = _create_file_handler(STYLE_SHEET.encode(), _CONTENT_TYPES[".css"])
    return [
        web.get("/", _redirect_to_dashboard),
        web.get(DASHBOARD_PATH.rstrip("/"), _redirect_to_dashboard),
        *(
            web.get(DASHBOARD_PATH + path, _add_security_headers(handler))
            for path, handler in handlers.items()
        ),
    ]


async def _redirect_to_dashboard(request: web.Request) -> web.Response:
    return web.Response(status=302, headers={"Location": DASHBOARD_PATH})


async def _accept_session() -> None:
    """Do nothing. The route's token check tells the sign-in form whether the token is right."""


def _create_file_handler(body: bytes, content_type: str) -> _Handler:
    async def serve_file(request: web.Request) -> web.Response:
        return web.Response(body=body, content_type=content_type, charset="utf-8")

    return serve_file


def _create_query_handler(
    query: Callable[..., Awaitable[object]], authorize: _Authorizer, *, has_table: bool = False
) -> _Handler:
    async def serve_query(request: web.Request) -> web.Response:
        try:
            await authorize(request)
            arguments: list[object] = list(map(int, request.match_info.values()))
            if has_table:
                arguments.append(msgspec.convert(dict(request.query), TableQuery, strict=False))
            value = await query(*arguments)
        except msgspec.ValidationError as error:
            return web.Response(status=400, text=str(error))
        except RequestError as error:
            headers = {"WWW-Authenticate": "Bearer"} if error.code is ErrorCode.UNAUTHORIZED else {}
            return web.Response(status=error.code.http_status, text=str(error), headers=headers)
        except UnavailableError as error:
            return web.Response(status=503, text=str(error))
        return web.Response(body=msgspec.json.encode(value), content_type="application/json")

    return serve_query


def _add_security_headers(handler: _Handler) -> _Handler:
    async def serve_with_headers(request: web.Request) -> web.Response:
        response = await handler(request)
        response.headers.update(_SECURITY_HEADERS)
        return response

    return serve_with_headers
