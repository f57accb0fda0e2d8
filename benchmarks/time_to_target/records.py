"""What each machine records. Times are Unix times, so the machines' clocks must agree."""

from pathlib import Path

import msgspec

from benchmarks.time_to_target.plan import CohortOptions
from mtfed.protocol.base import Struct, T
from mtfed.protocol.manifest import VersionRecord
from mtfed.simulation.load_generator.records import Event
from mtfed.simulation.network.link import ByteCounts, Link

HISTORY_FILE_NAME = "history.json"
LABEL_COUNTS_FILE_NAME = "label-counts.json"
ROUNDS_FILE_NAME = "rounds.json"
SCORES_FILE_NAME = "scores-all.json"
TARGET_FILE_NAME = "target.json"


class MemberRecord(Struct, frozen=True, kw_only=True):
    name: str
    events: list[Event]
    crashes: list[Event]
    """The events at which the process was killed."""
    cpu_samples: list[tuple[float, float]]
    """The time, and the CPU seconds so far of the process and its children."""
    peak_resident_bytes: int
    disk_samples: list[tuple[float, float]] = []
    """The time, and the seconds so far in which a thread of the process was blocked on the disk."""


class SiteRecord(Struct, frozen=True, kw_only=True):
    member: MemberRecord
    link: Link
    byte_samples: list[tuple[float, ByteCounts]]
    core_gigaflops: float = 0.0
    """Of a float32 matrix product on the site's core, before the run."""


class History(CohortOptions, frozen=True, kw_only=True):
    """What another machine needs to rebuild and score the run's versions."""

    records: list[VersionRecord]
    """From version 0."""
    steps: list[bytes]
    """From version 1."""


def read_records(directory: Path, pattern: str, record_type: type[T]) -> list[T]:
    paths = sorted(directory.glob(pattern))
    return [msgspec.json.decode(path.read_bytes(), type=record_type) for path in paths]
