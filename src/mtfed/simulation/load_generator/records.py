"""What the load generator passes to its processes, and what it writes. Times are Unix times."""

import time
from pathlib import Path
from typing import Literal

import msgspec

from mtfed.protocol.base import Struct
from mtfed.protocol.manifest import RoundResult
from mtfed.protocol.settings import Settings
from mtfed.protocol.site_api import Invitation
from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.load_generator.workload import LoadSite, Workload

RUN_FILE_NAME = "run.json"


class Event(Struct, frozen=True, kw_only=True):
    site_id: str
    step: Failpoint
    """`OPEN_WRITTEN` is the site's estimate of when the round opened."""
    round_number: int
    time: float


class RequestTiming(Struct, frozen=True, array_like=True):
    """One answered request of an emulated site."""

    site_id: str
    name: str
    started_at: float
    link_seconds: float
    """The time on the site's own link, with the round trip."""
    wait_seconds: float
    """The remainder: a handshake, the replica's link and work, and the time for which it holds a request."""


class InvitedSite(Struct, frozen=True, kw_only=True):
    site: LoadSite
    invitation: Invitation
    proxy_url: str
    """That of a real site's link."""


class ProcessArguments(Struct, frozen=True, kw_only=True):
    workload: Workload
    sites: tuple[InvitedSite, ...]
    settings: Settings
    directory: str
    data_directory: str | None = None
    """Set for a real site, which has a process of its own."""

    @property
    def events_path(self) -> Path:
        return Path(self.directory, "events.jsonl")

    @property
    def requests_path(self) -> Path:
        return Path(self.directory, "requests.json")

    def record_event(
        self, site: LoadSite, step: Failpoint, round_number: int, *, age_seconds: float = 0
    ) -> None:
        event = Event(
            site_id=site.site_id, step=step, round_number=round_number, time=time.time() - age_seconds
        )
        with self.events_path.open("ab") as file:
            file.write(msgspec.json.encode(event) + b"\n")

    def record_assignment(self, site: LoadSite, round_number: int, seconds_remaining: float) -> float:
        """Record when the round opened, and return the seconds until the site's training is to end."""
        age_seconds = max(0.0, self.settings.deadline_seconds - seconds_remaining)
        self.record_event(site, Failpoint.OPEN_WRITTEN, round_number, age_seconds=age_seconds)
        self.record_event(site, Failpoint.SITE_ASSIGNED, round_number)
        return max(0.0, site.training_seconds - age_seconds)

    def read_events(self) -> list[Event]:
        if not self.events_path.exists():
            return []
        return msgspec.json.Decoder(Event).decode_lines(self.events_path.read_bytes())

    def read_requests(self) -> list[RequestTiming]:
        """A process writes them when it exits."""
        if not self.requests_path.exists():
            return []
        return msgspec.json.decode(self.requests_path.read_bytes(), type=list[RequestTiming])


class FinishedRound(Struct, frozen=True, kw_only=True):
    result: RoundResult
    update_sizes: dict[str, int]
    """By site, from the manifest."""


class LoadRun(Struct, frozen=True, kw_only=True):
    """The contents of run.json: one shard's part of a load test."""

    format_version: Literal[1, 2] = 2
    deadline_seconds: float
    sites: tuple[LoadSite, ...]
    rounds: tuple[FinishedRound, ...]
    events: tuple[Event, ...]
    requests: tuple[RequestTiming, ...] = ()
