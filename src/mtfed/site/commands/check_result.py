"""One line of `mtfed site check`."""

from typing import Literal

from mtfed.protocol.base import Struct


class CheckResult(Struct, frozen=True):
    name: str
    status: Literal["ok", "warning", "failed"]
    detail: str
    fix: str | None = None
