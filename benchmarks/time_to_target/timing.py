"""The phases of each round, sync time, inclusion, bytes and resource use, from the machines' records."""

import bisect
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import pairwise
from pathlib import Path

from benchmarks.time_to_target.records import (
    LABEL_COUNTS_FILE_NAME,
    ROUNDS_FILE_NAME,
    MemberRecord,
    SiteRecord,
    read_records,
)
from mtfed.cli.output import print_table
from mtfed.protocol.base import T
from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.load_generator.records import FinishedRound
from mtfed.simulation.measures import compute_quantile

EARLY_ROUND_COUNT = 12
_SITE_PHASES = {
    "Train": (Failpoint.SITE_ASSIGNED, Failpoint.SITE_TRAINED),
    "Encode": (Failpoint.SITE_TRAINED, Failpoint.SITE_UPDATE_STORED),
    "Upload": (Failpoint.SITE_UPDATE_STORED, Failpoint.SITE_RECEIPT_RECEIVED),
    "Download": (Failpoint.COMMIT_WRITTEN, Failpoint.SITE_STEP_DOWNLOADED),
    "Apply": (Failpoint.SITE_STEP_DOWNLOADED, Failpoint.SITE_VERSION_STORED),
}


class Timing:
    def __init__(self, directory: Path) -> None:
        (self.rounds,) = read_records(directory, ROUNDS_FILE_NAME, list[FinishedRound])
        self.replicas = read_records(directory, "replica-*.json", MemberRecord)
        (self.label_counts,) = read_records(directory, LABEL_COUNTS_FILE_NAME, dict[str, dict[str, int]])
        sites = read_records(directory, "site-*.json", SiteRecord)
        self.sites = [site for site in sites if self.label_counts[site.member.name]]
        self._members = [*self.replicas, *(site.member for site in sites)]
        self.times: dict[tuple[Failpoint, int], dict[str, float]] = defaultdict(dict)
        for event in (event for member in self._members for event in member.events):
            self.times[event.step, event.round_number].setdefault(event.site_id, event.time)

    def compute_commit_seconds(self) -> dict[int, float]:
        """Return each version's time since the first round opened."""
        start = self.get_last_time(Failpoint.OPEN_WRITTEN, 1)
        return {
            record.version: self.get_last_time(Failpoint.COMMIT_WRITTEN, record.round_number) - start
            for finished in self.rounds
            if (record := finished.result.version)
        }

    def print_rounds(self) -> None:
        steps = (
            Failpoint.OPEN_WRITTEN,
            Failpoint.SITE_RECEIPT_RECEIVED,
            Failpoint.SEAL_WRITTEN,
            Failpoint.COMMIT_WRITTEN,
        )
        rows = []
        for finished in self.rounds:
            number = finished.result.round_number
            times = [self.get_last_time(step, number) for step in steps]
            crashes = [
                crash for member in self._members for crash in member.crashes if crash.round_number == number
            ]
            rows.append(
                [
                    number,
                    finished.result.update_count,
                    f"{times[-1] - times[0]:.1f}",
                    *(f"{max(end - start, 0):.1f}" for start, end in pairwise(times)),
                    *(
                        _format_quantiles(self._list_durations(number, *phase), 0.5, 1)
                        for phase in _SITE_PHASES.values()
                    ),
                    ", ".join(f"{crash.site_id} at {crash.step}" for crash in crashes),
                ]
            )
        print_table(
            [
                "Round",
                "Updates",
                "Total",
                "To last receipt",
                "To seal",
                "To commit",
                *_SITE_PHASES,
                "Crashes",
            ],
            rows,
            title="Rounds (seconds; the sites' phases as median / maximum)",
        )

    def list_round_seconds(self) -> list[float]:
        """A round's time runs from the previous commit to its own."""
        return [end - start for start, end in pairwise([0.0, *self.compute_commit_seconds().values()])]

    def print_round_quantiles(self) -> None:
        seconds = self.list_round_seconds()
        durations = {
            "Round": seconds,
            # The finishing rounds are short, and come after the target.
            f"The first {EARLY_ROUND_COUNT} rounds": seconds[:EARLY_ROUND_COUNT],
            "Seal to commit": [
                seconds
                for finished in self.rounds
                for seconds in self._list_durations(
                    finished.result.round_number, Failpoint.SEAL_WRITTEN, Failpoint.COMMIT_WRITTEN
                )
            ],
        }
        print_table(
            ["Interval", "Seconds: median / p99"],
            [[name, _format_quantiles(values, 0.5, 0.99, precision=2)] for name, values in durations.items()],
        )

    def print_link_classes(self) -> None:
        groups = {"all": self.sites}
        for site in sorted(self.sites, key=lambda site: site.link.uplink_kilobits_per_second):
            groups.setdefault(f"{site.link.uplink_kilobits_per_second / 1000:g} Mbps", []).append(site)
        print_table(
            ["Link", "Included", "Sync seconds: median / p99 / maximum", "MB up", "MB down", "Peak GB"],
            [[name, *self._describe_sites(sites)] for name, sites in groups.items()],
            title=f"{len(self.sites)} sites with a task (MB of TCP payload per round: median / maximum)",
        )

    def print_replicas(self) -> None:
        update_count = sum(finished.result.update_count for finished in self.rounds[1:])
        rows = []
        for replica in self.replicas:
            first, last = self._select_samples(replica.cpu_samples)
            cpu_seconds = (last - first) / update_count
            rows.append([replica.name, f"{cpu_seconds:.3f}", f"{replica.peak_resident_bytes / 1e9:.2f}"])
        print_table(["Replica, with etcd", "CPU seconds per site and round", "Peak GB"], rows)

    def _describe_sites(self, sites: Sequence[SiteRecord]) -> list[str]:
        included_count, sync_seconds = 0, []
        for finished in self.rounds:
            number = finished.result.round_number
            training_end = self.get_last_time(Failpoint.SITE_TRAINED, number, finished.update_sizes)
            for name in (site.member.name for site in sites if is_eligible(site.member, number)):
                included_count += name in finished.update_sizes
                sync_seconds.append(
                    self.times[Failpoint.SITE_VERSION_STORED, number].get(name, math.inf) - training_end
                )
        samples = [self._select_samples(site.byte_samples) for site in sites]
        divisor = 1e6 * (len(self.rounds) - 1)
        uplink = [(last.uplink - first.uplink) / divisor for first, last in samples]
        downlink = [(last.downlink - first.downlink) / divisor for first, last in samples]
        return [
            f"{included_count} of {len(sync_seconds)}",
            _format_quantiles(sync_seconds, 0.5, 0.99, 1),
            *(_format_quantiles(values, 0.5, 1, precision=3) for values in (uplink, downlink)),
            f"{max(site.member.peak_resident_bytes for site in sites) / 1e9:.2f}",
        ]

    def get_last_time(self, step: Failpoint, round_number: int, names: Iterable[str] | None = None) -> float:
        times = self.times[step, round_number]
        return max((times[name] for name in (times if names is None else names)), default=math.nan)

    def _list_durations(self, round_number: int, first_step: Failpoint, last_step: Failpoint) -> list[float]:
        """A `first_step` of the leader applies to every site."""
        starts, leader_start = (
            self.times[first_step, round_number],
            self.get_last_time(first_step, round_number),
        )
        return [
            end - starts.get(name, leader_start) for name, end in self.times[last_step, round_number].items()
        ]

    def _select_samples(self, samples: Sequence[tuple[float, T]]) -> list[T]:
        """Return the values at the first and the last seal, when no transfer is in progress."""
        times = [self.get_last_time(Failpoint.SEAL_WRITTEN, number) for number in (1, len(self.rounds))]
        return [samples[bisect.bisect(samples, time, key=lambda sample: sample[0]) - 1][1] for time in times]


def is_eligible(site: MemberRecord, round_number: int) -> bool:
    """A site is not eligible from the round of a crash until that of its next assignment."""
    assigned_rounds = [event.round_number for event in site.events if event.step is Failpoint.SITE_ASSIGNED]
    return all(
        round_number < crash.round_number
        or any(crash.round_number < number <= round_number for number in assigned_rounds)
        for crash in site.crashes
    )


def _format_quantiles(values: Sequence[float], *fractions: float, precision: int = 1) -> str:
    return " / ".join(
        f"{compute_quantile(values, fraction):.{precision}f}" for fraction in fractions if values
    )
