"""Where the time of a run's first rounds goes: each phase's tail, the sites' activity, the last uploads."""

import bisect
import math
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from operator import itemgetter
from statistics import median

import numpy as np

from benchmarks.time_to_target.records import SiteRecord
from benchmarks.time_to_target.timing import EARLY_ROUND_COUNT, Timing
from mtfed.cli.output import print_line, print_table
from mtfed.protocol.base import T
from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.measures import compute_quantile
from mtfed.simulation.network.link import PAYLOAD_FRACTION

_PHASE_ENDS = {
    "Step downloaded": Failpoint.SITE_STEP_DOWNLOADED,
    "Step applied": Failpoint.SITE_ASSIGNED,
    "Trained": Failpoint.SITE_TRAINED,
    "Update stored": Failpoint.SITE_UPDATE_STORED,
    "Receipt received": Failpoint.SITE_RECEIPT_RECEIVED,
}
_RESOLUTION_SECONDS = 0.1


@dataclass(frozen=True)
class _Round:
    """All times are Unix times."""

    number: int
    start: float
    """The previous commit, or the opening of round 1."""
    seal: float
    commit: float
    sites: list[SiteRecord]
    """Those with an update in the round and a receipt."""
    phase_ends: dict[str, dict[str, float]]
    """By phase and site. A site that skipped a phase ends it at `start`."""

    def get_receipt_time(self, site: SiteRecord) -> float:
        return self.phase_ends["Receipt received"][site.member.name]


def print_profile(timing: Timing) -> None:
    rounds = [item for item in _list_rounds(timing) if item.sites]
    _print_phase_ends(rounds)
    _print_activity(timing, rounds)
    _print_last_sites(timing, rounds)


def _list_rounds(timing: Timing) -> list[_Round]:
    rounds, start = [], timing.get_last_time(Failpoint.OPEN_WRITTEN, 1)
    for finished in timing.rounds[:EARLY_ROUND_COUNT]:
        number = finished.result.round_number
        names = finished.update_sizes.keys() & timing.times[Failpoint.SITE_RECEIPT_RECEIVED, number]
        phase_ends = {
            phase: {
                name: timing.times[step, number - (step is Failpoint.SITE_STEP_DOWNLOADED)].get(name, start)
                for name in names
            }
            for phase, step in _PHASE_ENDS.items()
        }
        seal = timing.get_last_time(Failpoint.SEAL_WRITTEN, number)
        commit = timing.get_last_time(Failpoint.COMMIT_WRITTEN, number)
        if not math.isnan(seal + commit):
            sites = [site for site in timing.sites if site.member.name in names]
            rounds.append(_Round(number, start, seal, commit, sites, phase_ends))
            start = commit
    return rounds


def _print_phase_ends(rounds: Sequence[_Round]) -> None:
    def format_times(times: Sequence[float]) -> str:
        seconds = [time - item.start for time, item in zip(times, rounds, strict=True)]
        return f"{median(seconds):.2f} / {max(seconds):.2f}"

    rows = [
        [
            phase,
            *(
                format_times([compute_quantile([*item.phase_ends[phase].values()], share) for item in rounds])
                for share in (0.5, 0.9, 1)
            ),
        ]
        for phase in _PHASE_ENDS
    ]
    rows.append(["Sealed", "", "", format_times([item.seal for item in rounds])])
    rows.append(["Committed", "", "", format_times([item.commit for item in rounds])])
    title = f"Seconds since the previous commit (the median / the worst of the first {len(rounds)} rounds)"
    print_table(["Phase", "Half of the sites", "90%", "The last"], rows, title=title)


def _print_activity(timing: Timing, rounds: Sequence[_Round]) -> None:
    """Each round counts until 90% of its sites have a receipt."""
    intervals = [
        (item, compute_quantile([item.get_receipt_time(site) for site in item.sites], 0.9)) for item in rounds
    ]
    totals: dict[str, Counter[str]] = {}
    for item, end in intervals:
        for site in item.sites:
            activity = _measure_activity(site, item, end)
            for group in ("all", _describe_link(site)):
                totals.setdefault(group, Counter()).update(activity)
    rows = [
        [group, *(f"{seconds / total.total():.0%}" for seconds in total.values())]
        for group, total in sorted(totals.items())
    ]
    print_table(["Sites", *totals["all"]], rows, title="The sites' time until 90% have a receipt")
    duration = sum(end - item.start for item, end in intervals)
    for replica in timing.replicas:
        seconds = sum(
            _interpolate_increases(replica.cpu_samples, np.array([item.start, end]))[0]
            for item, end in intervals
        )
        print_line(f"Meanwhile {replica.name} used {seconds / duration:.2f} cores.")


def _measure_activity(site: SiteRecord, item: _Round, end: float) -> dict[str, float]:
    """Where activities overlap, the first one counts. A link is busy for its bytes divided by its rate."""
    times = np.linspace(item.start, end, math.ceil((end - item.start) / _RESOLUTION_SECONDS) + 1)
    byte_samples = _select_samples(site.byte_samples, times)
    uplink = [(time, counts.uplink) for time, counts in byte_samples]
    downlink = [(time, counts.downlink) for time, counts in byte_samples]
    byte_seconds = 8 / (1000 * PAYLOAD_FRACTION * site.link.uplink_kilobits_per_second)
    busy_seconds = {
        "Computing": _interpolate_increases(site.member.cpu_samples, times),
        "Disk": _interpolate_increases(site.member.disk_samples or [(0, 0)], times),
        "Sending": byte_seconds * _interpolate_increases(uplink, times),
        "Receiving": byte_seconds * _interpolate_increases(downlink, times),
    }
    remaining, activity = np.diff(times), {}
    for name, seconds in busy_seconds.items():
        activity[name] = np.minimum(seconds, remaining).sum()
        remaining = np.maximum(remaining - seconds, 0)
    has_receipt = times[:-1] >= item.get_receipt_time(site)
    return activity | {
        "Waiting for a reply": remaining[~has_receipt].sum(),
        "Waiting for other sites": remaining[has_receipt].sum(),
    }


def _interpolate_increases(samples: Sequence[tuple[float, float]], times: np.ndarray) -> np.ndarray:
    return np.diff(np.interp(times, *zip(*_select_samples(samples, times), strict=True)))


def _select_samples(samples: Sequence[tuple[float, T]], times: np.ndarray) -> Sequence[tuple[float, T]]:
    """Return those within `times`, and one more on each side."""
    start, end = (bisect.bisect(samples, time, key=itemgetter(0)) for time in times[[0, -1]])
    return samples[max(start - 1, 0) : end + 1]


def _print_last_sites(timing: Timing, rounds: Sequence[_Round]) -> None:
    def count_labels(site: SiteRecord) -> int:
        return max(timing.label_counts[site.member.name].values())

    rows = []
    for item in rounds:
        site = max(item.sites, key=item.get_receipt_time)
        ends = [item.start, *(times[site.member.name] for times in item.phase_ends.values())]
        crashes = [crash for crash in site.member.crashes if 0 <= item.number - crash.round_number <= 2]
        rows.append(
            [
                item.number,
                site.member.name,
                _describe_link(site),
                count_labels(site),
                f"{site.core_gigaflops:.0f}",
                *(f"{seconds:.1f}" for seconds in np.diff([*ends, item.seal, item.commit])),
                ", ".join(f"in round {crash.round_number}" for crash in crashes),
            ]
        )
    title = (
        "The seconds in each phase of each round's last site (the median site has "
        f"{median(map(count_labels, timing.sites)):.0f} labels and "
        f"{median(site.core_gigaflops for site in timing.sites):.0f} GFLOP/s)"
    )
    columns = ["Round", "Site", "Link", "Labels", "GFLOP/s", *_PHASE_ENDS, "Sealed", "Committed", "Crashed"]
    print_table(columns, rows, title=title)


def _describe_link(site: SiteRecord) -> str:
    return f"{site.link.uplink_kilobits_per_second / 1000:g} Mbps"
