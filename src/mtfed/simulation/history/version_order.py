"""Judging the second half of P3: no client's versions go backwards. No rule has a tolerance."""

import bisect
import math
from collections import defaultdict
from collections.abc import Iterator, Sequence

from mtfed.protocol.site_api import KnownVersion
from mtfed.simulation.history.events import Event, FaultChanged, Request, Response, VersionInstalled


def check_version_order(events: Sequence[Event]) -> Iterator[str]:
    yield from _check_latest_versions(events)
    yield from _check_site_versions(events)


def _check_latest_versions(events: Sequence[Event]) -> Iterator[str]:
    """The latest version is at least what any client had received before the request."""
    times, highest_versions = [-math.inf], [0]
    for event in events:
        if isinstance(event, Response) and event.latest is not None:
            expected = highest_versions[bisect.bisect_left(times, event.request.time) - 1]
            if event.latest.version < expected:
                yield f"{event.client} got {event.latest.version} as the latest version after {expected}"
            if event.latest.version > highest_versions[-1]:
                times.append(event.time)
                highest_versions.append(event.latest.version)


def _check_site_versions(events: Sequence[Event]) -> Iterator[str]:
    """A site installs its versions in order, and signs requests that name them in order."""
    installed: dict[str, set[KnownVersion]] = defaultdict(set)
    last_installed: dict[str, int] = defaultdict(int)
    last_named: dict[str, int] = defaultdict(int)
    for event in sorted(events, key=_get_creation_time):
        site_id = event.client
        if isinstance(event, VersionInstalled):
            if (version := event.version.version) < last_installed[site_id]:
                yield f"{site_id} installed version {version} after version {last_installed[site_id]}"
            installed[site_id].add(event.version)
            last_installed[site_id] = version
        elif isinstance(event, Request) and event.known_version is not None:
            if (version := event.known_version.version) < last_named[site_id]:
                yield f"{site_id} went back from version {last_named[site_id]} to {version}"
            if event.known_version not in installed[site_id]:
                yield f"{site_id} named version {version} without having installed it"
            last_named[site_id] = version
        elif isinstance(event, FaultChanged) and (event.kind, event.state) == ("lose_state", "started"):
            for name in event.targets:
                installed[name], last_installed[name], last_named[name] = set(), 0, 0


def _get_creation_time(event: Event) -> float:
    return event.signed_at if isinstance(event, Request) and event.signed_at is not None else event.time
