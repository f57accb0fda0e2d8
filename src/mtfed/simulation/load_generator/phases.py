"""Where the time of a load test's rounds goes, as the sites see it."""

from collections import defaultdict
from collections.abc import Iterator, Sequence

from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.load_generator.records import LoadRun, RequestTiming
from mtfed.simulation.load_generator.report import summarize_runs
from mtfed.simulation.measures import compute_quantile

_STEP_NAMES = {
    Failpoint.SITE_TRAINED: "trained",
    Failpoint.SITE_RECEIPT_RECEIVED: "receipt",
    Failpoint.SITE_VERSION_STORED: "version",
}


def format_phases(runs: Sequence[LoadRun], *, first_round: int) -> Iterator[str]:
    """Yield a line for each round from `first_round` on, and then one for the requests of those rounds."""
    times = defaultdict[tuple[Failpoint, int], list[float]](list)
    for event in (event for run in runs for event in run.events):
        times[event.step, event.round_number].append(event.time)
    rates = {site.site_id: site.link.uplink_kilobits_per_second for run in runs for site in run.sites}
    requests = [request for run in runs for request in run.requests]
    rounds = [item for item in summarize_runs(runs).rounds if item.round_number >= first_round]
    yield "Seconds after the training (half/90%/last), and each key holder's answer (start-end@Mbps):"
    for item in rounds:
        origin = item.training_ended_at
        parts = [
            f"{name} {_format_quantiles([time - origin for time in step_times], (0.5, 0.9, 1), digits=1)}"
            for step, name in _STEP_NAMES.items()
            if (step_times := times[step, item.round_number])
        ]
        parts.append(f"seal {item.training_to_seal_seconds:.1f} commit {item.training_to_commit_seconds:.1f}")
        if open_times := times[Failpoint.OPEN_WRITTEN, item.round_number + 1]:
            parts.append(f"open {min(open_times) - origin:.1f}")
        parts += (
            f"{start:.1f}-{start + request.link_seconds + request.wait_seconds:.1f}"
            f"@{(rates[request.site_id] or 0) / 1000:g}"
            for request in requests
            if request.name == "answer"
            and 0 < (start := request.started_at - origin) < item.training_to_commit_seconds
        )
        yield f"{item.round_number}: {' '.join(parts)}"
    by_name = defaultdict[str, list[RequestTiming]](list)
    for request in requests:
        if rounds and request.started_at >= rounds[0].opened_at:
            by_name[request.name].append(request)
    yield "Requests per site and round, and seconds off the site's link (median/p99): " + ", ".join(
        f"{name} {len(items) / len(rates) / len(rounds):.2f} "
        + _format_quantiles([request.wait_seconds for request in items], (0.5, 0.99), digits=2)
        for name, items in sorted(by_name.items())
    )


def _format_quantiles(values: Sequence[float], fractions: Sequence[float], *, digits: int) -> str:
    return "/".join(f"{compute_quantile(values, fraction):.{digits}f}" for fraction in fractions)
