"""Calculating the figures of the report from the history."""

import bisect
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence

import msgspec

from mtfed.protocol.admin_api import TaskStatus
from mtfed.protocol.validation import ValidationMetrics
from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.faults.injection import Injection
from mtfed.simulation.history.events import Event, Request, Response, StepReached
from mtfed.simulation.history.observer import Observation
from mtfed.simulation.measures import ELIGIBILITY_SECONDS, compute_quantile
from mtfed.simulation.report import Distribution, FaultResult, RoundSummary, SiteResult, TaskResult
from mtfed.simulation.resources import SiteSample


class Timeline:
    """When each process first reached each step, and what each site sent and received in each round."""

    def __init__(self, events: Sequence[Event], observation: Observation) -> None:
        self._observation = observation
        self._step_times: dict[tuple[str, int], dict[str, float]] = defaultdict(dict)
        self._stored_rounds: dict[str, list[tuple[int, float]]] = defaultdict(list)
        self._uploaded: dict[str, Counter[int]] = defaultdict(Counter)
        self._downloaded: dict[str, Counter[int]] = defaultdict(Counter)
        self._eligible: dict[int, dict[str, float]] = defaultdict(dict)
        self._site_tasks: dict[str, tuple[str, ...]] = {}
        self.acknowledged_updates: set[tuple[str, int]] = set()
        # 60 s of a 10-minute round, and the same share of a shorter one.
        round_seconds = observation.versions[-1].manifest.settings.round_seconds
        margin_seconds = min(ELIGIBILITY_SECONDS, round_seconds / 10)
        rounds: dict[str, int] = defaultdict(int)
        deadlines: dict[str, float] = defaultdict(float)
        for event in events:
            if isinstance(event, Request):
                self._uploaded[event.client][rounds[event.client]] += event.size
            elif isinstance(event, Response):
                round_number = self._get_download_round(event) or rounds[event.client]
                self._downloaded[event.client][round_number] += event.size
                if event.receipt:
                    self.acknowledged_updates.add((event.client, event.receipt.round_number))
                if event.assignment:
                    rounds[event.client] = event.assignment.round_number
                    deadlines[event.client] = event.time + event.assignment.seconds_remaining
                    self._site_tasks[event.client] = event.assignment.tasks
            elif isinstance(event, StepReached):
                self._step_times[event.step, event.round_number].setdefault(event.client, event.time)
                if event.step == Failpoint.SITE_VERSION_STORED:
                    self._stored_rounds[event.client].append((event.round_number, event.time))
                elif (
                    event.step == Failpoint.SITE_TRAINED
                    and event.time <= deadlines[event.client] - margin_seconds
                ):
                    self._eligible[event.round_number][event.client] = event.time
        self._included = {
            version.manifest.round_number: {receipt.site_id for receipt in version.manifest.receipts}
            for version in observation.versions
        }

    def _get_download_round(self, response: Response) -> int | None:
        """A step counts toward the round that produced it."""
        versions = self._observation.versions
        if response.download and response.download.version < len(versions):
            return versions[response.download.version].record.round_number
        return None

    def summarize_tasks(
        self, metrics: Mapping[str, ValidationMetrics], statuses: Mapping[str, TaskStatus]
    ) -> dict[str, TaskResult]:
        versions = self._observation.versions[1:]
        return {
            task: TaskResult(
                type=settings.type,
                site_count=sum(task in tasks for tasks in self._site_tasks.values()),
                stale_round_count=sum(task in version.record.stale_tasks for version in versions),
                advice=statuses[task].advice,
                **(msgspec.structs.asdict(metrics[task]) if task in metrics else {}),
            )
            for task, settings in self._observation.versions[-1].manifest.settings.tasks.items()
        }

    def summarize_rounds(self) -> list[RoundSummary]:
        def measure_interval(first_step: Failpoint, round_number: int) -> float | None:
            starts, ends = (
                self._step_times[step, round_number] for step in (first_step, Failpoint.COMMIT_WRITTEN)
            )
            return round(min(ends.values()) - min(starts.values()), 3) if starts and ends else None

        refusals = self._observation.refusals
        return [
            RoundSummary(
                round_number=result.round_number,
                version=result.version.version if result.version else None,
                model_hash=result.version.model_hash if result.version else None,
                refusal_reason=refusal.reason if (refusal := refusals.get(result.round_number)) else None,
                refusal_message=refusal.message if refusal else None,
                update_count=result.update_count,
                stale_tasks=result.version.stale_tasks if result.version else (),
                open_to_commit_seconds=measure_interval(Failpoint.OPEN_WRITTEN, result.round_number),
                seal_to_commit_seconds=measure_interval(Failpoint.SEAL_WRITTEN, result.round_number),
            )
            for result in self._observation.rounds[1:]
        ]

    def list_commit_times(self) -> list[float]:
        """A leader that fails at its commit may not record the time."""
        rounds = (result.round_number for result in self._observation.rounds if result.version)
        times = (self._step_times[Failpoint.COMMIT_WRITTEN, round_number] for round_number in rounds)
        return sorted(min(replica_times.values()) for replica_times in times if replica_times)

    def summarize_site(
        self, name: str, *, site_class: str | None, resources: SiteSample | None
    ) -> SiteResult:
        round_numbers = range(self._observation.rounds[-1].round_number + 1)
        eligible_rounds = [number for number in round_numbers if name in self._eligible[number]]
        return SiteResult(
            site_class=site_class,
            uploaded_bytes=[self._uploaded[name][number] for number in round_numbers],
            downloaded_bytes=[self._downloaded[name][number] for number in round_numbers],
            eligible_round_count=len(eligible_rounds),
            included_round_count=sum(name in self._included.get(number, ()) for number in eligible_rounds),
            resources=resources,
        )

    def summarize_sync_times(self) -> Distribution:
        """From the end of the last eligible site's training until each holds that version or a later one."""
        for stored in self._stored_rounds.values():
            stored.sort()
        samples = []
        for round_number in self._included:
            eligible = self._eligible[round_number]
            training_end = max(eligible.values(), default=0.0)
            for name in eligible:
                stored = self._stored_rounds[name]
                index = bisect.bisect_left(stored, (round_number, 0.0))
                samples.append(stored[index][1] - training_end if index < len(stored) else math.inf)

        def get_quantile(fraction: float) -> float | None:
            value = compute_quantile(samples, fraction) if samples else math.inf
            return round(value, 3) if math.isfinite(value) else None

        return Distribution(
            sample_count=len(samples),
            median=get_quantile(0.5),
            p99=get_quantile(0.99),
            maximum=get_quantile(1),
        )


def summarize_faults(
    injections: Sequence[Injection], *, start_time: float, commit_times: Sequence[float]
) -> list[FaultResult]:
    def measure_longest_gap(started_at: float, ended_at: float) -> float | None:
        first_index, last_index = (bisect.bisect(commit_times, time) for time in (started_at, ended_at))
        times = [started_at, *commit_times[first_index : max(last_index, first_index + 1)]]
        return max((round(end - start, 3) for start, end in itertools.pairwise(times)), default=None)

    return [
        FaultResult(
            kind=injection.fault.kind,
            targets=injection.target_names,
            step=injection.fault.step,
            round_number=injection.round_number,
            started_at_seconds=round(injection.started_at - start_time, 3),
            recovery_seconds=round((injection.recovered_at or 0) - (injection.ended_at or 0), 3),
            longest_gap_seconds=measure_longest_gap(injection.started_at, injection.ended_at or math.inf),
            detail=injection.detail,
        )
        for injection in injections
        if injection.started_at is not None
    ]
