"""The lines of history.jsonl. Times are seconds on the monotonic clock, which all processes share."""

import os
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Literal

import msgspec

from mtfed.protocol.base import Digest, Struct
from mtfed.protocol.errors import ErrorCode
from mtfed.protocol.manifest import VersionRecord
from mtfed.protocol.rounds import Receipt
from mtfed.protocol.site_api import KnownVersion, OutcomeResponse


class Piece(Struct, frozen=True, kw_only=True):
    """An upload request without its data."""

    round_number: int
    digest: Digest
    update_size: int
    offset: int
    size: int


class AssignmentSummary(Struct, frozen=True, kw_only=True):
    round_number: int
    base_version: int
    base_model_hash: Digest
    seconds_remaining: float
    tasks: tuple[str, ...]
    quorums: dict[str, int] = {}
    """Those of the masking terms, by segment."""


class Download(Struct, frozen=True, kw_only=True):
    """The bytes of an artifact from `offset` to `end_offset`."""

    version: int
    artifact: str
    offset: int
    digest: Digest
    end_offset: int | None = None
    """None is the end of the artifact."""


class _Event(Struct, frozen=True, kw_only=True, omit_defaults=True, tag_field="event"):
    client: str
    time: float


class Start(_Event, frozen=True, kw_only=True, tag="start"):
    """The first line of the file."""

    format_version: Literal[2]


class Request(_Event, frozen=True, kw_only=True, tag="request"):
    port: int
    path: str
    size: int
    """Bytes of HTTP, headers included."""
    known_version: KnownVersion | None = None
    piece: Piece | None = None
    outcome_round: int | None = None
    excluded_tasks: tuple[str, ...] = ()
    """The tasks that the site's policy leaves out, if the request registers its tasks."""
    masked_only_tasks: tuple[str, ...] = ()
    range_end: int | None = None
    """The offset after the last byte that a bounded download asks for."""
    signed_at: float | None = None
    """When the site created its headers. It may then have waited for a connection until `time`."""
    is_invalid: bool = False
    """Whether the simulator forged an update that must be refused."""


class Response(_Event, frozen=True, kw_only=True, tag="response"):
    request: Request
    status: int
    size: int
    error_code: ErrorCode | None = None
    latest: VersionRecord | None = None
    versions: tuple[VersionRecord, ...] = ()
    assignment: AssignmentSummary | None = None
    receipt: Receipt | None = None
    outcome: OutcomeResponse | None = None
    download: Download | None = None


class UpdateSent(_Event, frozen=True, kw_only=True, tag="update"):
    """The last piece of an update has left a site."""

    round_number: int
    unmasked_segments: tuple[str, ...]
    has_plaintext_bounds: bool = False
    """Whether it states the size of a segment outside its envelopes."""


class AnswerSent(_Event, frozen=True, kw_only=True, tag="answer"):
    """The last piece of an answer has left a key holder."""

    round_number: int
    sealed_set_hash: Digest
    segments: tuple[str, ...]


class VersionInstalled(_Event, frozen=True, kw_only=True, tag="install"):
    """What a site's `version.msgpack` holds, each time that it is replaced and at each start."""

    version: KnownVersion


class Leak(_Event, frozen=True, kw_only=True, tag="leak"):
    """Outbound traffic that is not a closed protocol message, or that contains a marker."""

    description: str


class StepReached(_Event, frozen=True, kw_only=True, tag="step"):
    """For timing only. The checker does not read a process's own account."""

    step: str
    round_number: int


class FaultChanged(_Event, frozen=True, kw_only=True, tag="fault"):
    kind: str
    state: Literal["started", "ended"]
    targets: tuple[str, ...]


Event = (
    Start
    | Request
    | Response
    | UpdateSent
    | AnswerSent
    | VersionInstalled
    | Leak
    | StepReached
    | FaultChanged
)

_encoder = msgspec.json.Encoder()
_decoder = msgspec.json.Decoder(Event)


def append_event(path: Path, event: Event) -> None:
    """Append `event` in one system call, so that the file is complete whenever the process is killed."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
    try:
        # SIGKILL can end a write at a page boundary. The leading newline ends such a partial line.
        os.write(descriptor, b"\n" + _encoder.encode(event) + b" ")
    finally:
        os.close(descriptor)


def merge_events(paths: Iterable[Path]) -> list[Event]:
    """Return the complete events that `append_event` wrote to `paths`, in order of time."""
    events = [
        _decoder.decode(line)
        for path in paths
        if path.exists()
        for line in path.read_bytes().split(b"\n")
        if _is_complete(line)
    ]
    return sorted(events, key=lambda event: event.time)


def _is_complete(line: bytes) -> bool:
    return line.endswith(b"} ")


def write_history(path: Path, events: Iterable[Event]) -> None:
    with path.open("wb") as file:
        file.writelines(_encoder.encode(event) + b"\n" for event in events)


def read_history(path: Path) -> Iterator[Event]:
    with path.open("rb") as file:
        yield from map(_decoder.decode, file)
