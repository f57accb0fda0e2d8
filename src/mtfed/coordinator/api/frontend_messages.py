"""The messages between a replica's main process and its frontends."""

import re
from typing import get_args

import msgspec

from mtfed.protocol import site_api
from mtfed.protocol.endpoint import Endpoint, ErrorResponse

SITE_PATHS = frozenset(value.path for value in vars(site_api).values() if isinstance(value, Endpoint))
DOWNLOAD_PATTERN = re.compile(
    site_api.DOWNLOAD_PATH.format(
        version="([0-9]{1,12})", artifact=f"({'|'.join(get_args(site_api.Artifact))})"
    )
)


class _Message(msgspec.Struct, frozen=True, array_like=True, tag=True, gc=False):
    pass


class SiteRequest(_Message, frozen=True):
    """A whole request to the site API. An absent header is empty."""

    request_id: int
    connection_id: int
    path: str
    protocol_version: str
    caller_header: str
    signature_header: str
    body: memoryview
    is_resumed_download: bool
    received_at: float
    """The monotonic time, which all processes share."""
    verified_key: bytes | None = None
    """A `SiteKey` that has signed the request. The main process decides whether it is still the site's."""


class ConnectionClosed(_Message, frozen=True):
    connection_id: int


class DownloadEnded(_Message, frozen=True):
    sent_size: int


class RequestRefused(_Message, frozen=True):
    """A frontend has refused a request to the site API by itself."""

    path: str
    refusal: ErrorResponse


class Pong(_Message, frozen=True):
    backlog_seconds: float
    """For how long connections have been waiting for a handshake, without a break."""


class Ping(_Message, frozen=True):
    pass


class SiteResponse(_Message, frozen=True):
    request_id: int
    status: int = 200
    body: bytes = b""
    file_path: str | None = None
    """The file to send in place of `body`."""
    closes_connection: bool = False
    is_partial: bool = False
    """Whether a second response with the same `request_id` has the rest of `body`."""


class SiteKey(_Message, frozen=True):
    site_id: str
    public_key: bytes


class Start(_Message, frozen=True):
    """Load the certificate files again, and accept connections unless the frontend already does."""

    federation_id: str
    internal_port: int
    """The loopback port of the main process that serves all other paths."""


class Stop(_Message, frozen=True):
    """Close all connections, and accept none until the next `Start`."""


FrontendMessage = SiteRequest | ConnectionClosed | DownloadEnded | RequestRefused | Pong
MainMessage = SiteResponse | SiteKey | Start | Stop | Ping
