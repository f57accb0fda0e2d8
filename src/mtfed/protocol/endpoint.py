"""The HTTP conventions that the site, administration and peer APIs share."""

import importlib.metadata
import re
from dataclasses import dataclass
from typing import Generic, TypeVar

from mtfed.protocol.base import Struct
from mtfed.protocol.errors import ErrorCode

RELEASE = importlib.metadata.version("mtfed")
_major, _minor, _patch = map(int, re.findall("[0-9]+", RELEASE)[:3])
RELEASE_NUMBERS = (_major, _minor, _patch)
PROTOCOL_VERSION = 3
"""Any change to a message raises it. A site or a peer with another version is refused."""
OLDEST_ADMIN_VERSION = 1
"""The administration API also serves scripts, so it accepts every version whose requests are still valid."""
PROTOCOL_HEADER = "Mtfed-Protocol"
CONTENT_TYPE = "application/msgpack"

RequestT = TypeVar("RequestT", bound=Struct)
ResponseT = TypeVar("ResponseT", bound=Struct)


@dataclass(frozen=True)
class Endpoint(Generic[RequestT, ResponseT]):
    """An idempotent POST with MessagePack bodies. A status other than 200 has an `ErrorResponse`."""

    path: str
    request_type: type[RequestT]
    response_type: type[ResponseT]


class Empty(Struct, frozen=True, kw_only=True):
    pass


class ErrorResponse(Struct, frozen=True, kw_only=True):
    code: ErrorCode
    message: str
