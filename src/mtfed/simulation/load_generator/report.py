"""Sync time, upload time and inclusion, from the records of all shards of a load test.

Training ends when the workload says so, even at a site that the system delayed beyond that time.
"""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence

from mtfed.protocol.base import Struct
from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.load_generator.records import FinishedRound, LoadRun
from mtfed.simulation.load_generator.workload import LoadSite
from mtfed.simulation.measures import ELIGIBILITY_SECONDS, compute_quantile

_Times = Mapping[tuple[Failpoint, int], Mapping[str, float]]
"""By step and round, then by site."""


class Distribution(Struct, frozen=True, kw_only=True):
    """Seconds. Something that never happened is infinite."""

    median: float
    percentile_99: float
    maximum: float


class GroupReport(Struct, frozen=True, kw_only=True):
    name: str
    eligible_count: int
    """Site-rounds, like `included_count`."""
    included_count: int
    sync_seconds: Distribution
    """From the end of the last eligible site's training until the site holds the next version."""
    upload_seconds: Distribution
    """From the end of the site's own training until its receipt."""


class RoundReport(Struct, frozen=True, kw_only=True):
    round_number: int
    update_count: int
    upload_megabytes: float
    step_megabytes: float
    opened_at: float
    training_ended_at: float
    training_to_seal_seconds: float
    """The seal time is that of the replica that committed."""
    deadline_wait_seconds: float
    """From the last receipt to the seal."""
    training_to_commit_seconds: float
    seal_to_commit_seconds: float
    percentile_99_sync_seconds: float
    maximum_sync_seconds: float


class LoadReport(Struct, frozen=True, kw_only=True):
    rounds: tuple[RoundReport, ...]
    groups: tuple[GroupReport, ...]
    """All sites, followed by each link class of emulated and of real sites."""


class _Sample(Struct, frozen=True, kw_only=True):
    site: LoadSite
    is_included: bool
    sync_seconds: float
    upload_seconds: float


def summarize_runs(runs: Sequence[LoadRun], *, first_round: int = 1) -> LoadReport:
    """`first_round` excludes earlier rounds from the groups: in round 1 no link has been measured."""
    times: dict[tuple[Failpoint, int], dict[str, float]] = defaultdict(dict)
    for event in (event for run in runs for event in run.events):
        times[event.step, event.round_number].setdefault(event.site_id, event.time)
    sites = [site for run in runs for site in run.sites]
    rounds: list[RoundReport] = []
    groups: dict[str, list[_Sample]] = defaultdict(list)
    for finished in runs[0].rounds:
        if times[Failpoint.OPEN_WRITTEN, finished.result.round_number]:
            report, samples = _summarize_round(finished, sites, times, runs[0].deadline_seconds)
            rounds.append(report)
            for sample in samples if report.round_number >= first_round else ():
                groups["all"].append(sample)
                groups[_get_group_name(sample.site)].append(sample)
    return LoadReport(
        rounds=tuple(rounds), groups=tuple(_summarize_group(name, groups[name]) for name in sorted(groups))
    )


def _summarize_round(
    finished: FinishedRound, sites: Sequence[LoadSite], times: _Times, deadline_seconds: float
) -> tuple[RoundReport, list[_Sample]]:
    result = finished.result
    opened_at = min(times[Failpoint.OPEN_WRITTEN, result.round_number].values())
    receipt_times = times[Failpoint.SITE_RECEIPT_RECEIVED, result.round_number]
    version_times = times[Failpoint.SITE_VERSION_STORED, result.round_number]
    eligible = [
        site
        for site in sites
        if site.crash_round != result.round_number
        and site.training_seconds <= deadline_seconds - ELIGIBILITY_SECONDS
    ]
    training_end = opened_at + max((site.training_seconds for site in eligible), default=0)
    samples = [
        _Sample(
            site=site,
            is_included=site.site_id in finished.update_sizes,
            sync_seconds=version_times.get(site.site_id, math.inf) - training_end,
            upload_seconds=receipt_times.get(site.site_id, math.inf) - opened_at - site.training_seconds,
        )
        for site in eligible
    ]
    sealed_at = result.finished_at - result.seal_to_finish_seconds
    sync_seconds = _summarize_values([sample.sync_seconds for sample in samples] or [math.inf])
    report = RoundReport(
        round_number=result.round_number,
        update_count=len(finished.update_sizes),
        upload_megabytes=sum(finished.update_sizes.values()) / 1e6,
        step_megabytes=result.version.step_size / 1e6 if result.version else 0.0,
        opened_at=opened_at,
        training_ended_at=training_end,
        training_to_seal_seconds=sealed_at - training_end,
        deadline_wait_seconds=max(0.0, sealed_at - max(receipt_times.values(), default=opened_at)),
        training_to_commit_seconds=result.finished_at - training_end,
        seal_to_commit_seconds=result.seal_to_finish_seconds,
        percentile_99_sync_seconds=sync_seconds.percentile_99,
        maximum_sync_seconds=sync_seconds.maximum,
    )
    return report, samples


def _get_group_name(site: LoadSite) -> str:
    rate = site.link.uplink_kilobits_per_second
    return f"{'real' if site.is_real else 'emulated'}, {f'{rate / 1000:g} Mbps' if rate else 'unlimited'}"


def _summarize_group(name: str, samples: Sequence[_Sample]) -> GroupReport:
    return GroupReport(
        name=name,
        eligible_count=len(samples),
        included_count=sum(sample.is_included for sample in samples),
        sync_seconds=_summarize_values([sample.sync_seconds for sample in samples]),
        upload_seconds=_summarize_values([sample.upload_seconds for sample in samples]),
    )


def _summarize_values(values: Sequence[float]) -> Distribution:
    return Distribution(
        median=compute_quantile(values, 0.5),
        percentile_99=compute_quantile(values, 0.99),
        maximum=max(values),
    )
