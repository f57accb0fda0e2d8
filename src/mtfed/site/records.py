"""The records of egress.jsonl: one JSON object a line, distinguished by `event`.

Messages appear with their typed fields. Bulk and secret values (`data`, `padding`, `definition`, `token`,
`envelopes`) are replaced by `{"digest": ..., "size": ...}`, and other bytes are base64.
"""

from typing import Any, Literal

from mtfed.protocol.base import Digest, Struct
from mtfed.protocol.errors import ErrorCode
from mtfed.protocol.site_api import KnownVersion

Source = Literal["seed", "step", "snapshot", "disk"]


class BaseRecord(Struct, frozen=True, kw_only=True, tag_field="event"):
    format_version: Literal[1] = 1
    site_id: str
    monotonic_time: float
    unix_time: float


class RequestRecord(BaseRecord, frozen=True, kw_only=True, tag="request"):
    """Written before the request is sent."""

    request_id: str
    url: str
    path: str
    known_version: KnownVersion | None
    message: dict[str, Any] | None
    """None for a download."""
    body_size: int


class ResponseRecord(BaseRecord, frozen=True, kw_only=True, tag="response"):
    """Absent if the process died first."""

    request_id: str
    outcome: Literal["ok", "refused", "unavailable"]
    """After "unavailable", the request may or may not have taken effect."""
    message: dict[str, Any] | None = None
    """For a completed download, `digest` and `size` of the whole file as received, before verification."""
    error_code: ErrorCode | None = None
    error: str | None = None
    body_size: int = 0
    """The bytes received by this request."""


class UpdateRecord(BaseRecord, frozen=True, kw_only=True, tag="update"):
    """The contents of an encoded update. Written before its first piece is sent."""

    epoch: int
    round_number: int
    base_model_hash: Digest
    digest: Digest
    size: int
    reports: dict[str, object]
    """The scalars of each task's terms, with the fields of the release that sent them."""


class AnswerRecord(BaseRecord, frozen=True, kw_only=True, tag="answer"):
    """The contents of a key holder's answer. Written before its first piece is sent."""

    round_number: int
    digest: Digest
    size: int
    sealed_set_hash: Digest
    site_count: int
    segments: tuple[str, ...]
    """The tasks whose masks it releases and, as the empty name, the encoder."""
    tasks_below_minimum: tuple[str, ...]


class InstallRecord(BaseRecord, frozen=True, kw_only=True, tag="install"):
    """The site switched to a version. It computed the model and head hashes itself."""

    epoch: int
    version: int
    manifest_hash: Digest
    source: Source
    model_hash: Digest
    head_hashes: dict[str, Digest]
    """The hash of each head's float32 bytes. A head that is absent is all zeros."""


Record = RequestRecord | ResponseRecord | UpdateRecord | AnswerRecord | InstallRecord
