"""Runs training cycles in which the probes miss rounds, and records what the sums reveal.

An absent probe trains too, and its update is recorded but not committed. The observer gets the updates of
all absent probes but the one that it studies, so that their absences do not hide each other.
"""

import multiprocessing
from collections import Counter
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, replace

import numpy as np

from benchmarks.exposure.probes import TASKS, Probe
from mtfed.codec import Model
from mtfed.learning.directive import get_directive
from mtfed.protocol.definition import Subspace
from mtfed.protocol.learning import TrainingDirective
from mtfed.protocol.rounds import RoundPlan
from mtfed.simulation.in_process import InProcessFederation
from mtfed.tasks.statistics import TaskStatistics, flatten_statistics
from mtfed.updates.assignments import create_assignment
from mtfed.updates.encoding import TrainingResult

_FIRST_ABSENT_AGE = 4
_SINGLE_ABSENCE_ROUND_COUNT = 4
"""The single absences are spread over this many rounds."""


@dataclass(frozen=True)
class Contribution:
    """One site's part of a round's sums, or the sums themselves, without rounding."""

    encoder: np.ndarray
    tasks: dict[str, TaskStatistics]


@dataclass(frozen=True, kw_only=True)
class RoundRecord:
    cycle_index: int
    subspace: Subspace | None
    has_ended: bool
    base: Model
    served: Model
    directives: dict[str, TrainingDirective]
    sums: Contribution
    """They include `absent`."""
    absent: dict[str, Contribution]
    committed_sums: Contribution
    probe_statistics: dict[str, dict[str, TaskStatistics]]
    site_counts: Mapping[str, int]
    """By task, the sites in `committed_sums`. Each has added its share of the noise."""

    @property
    def is_training(self) -> bool:
        return self.subspace is not None


def record_cycles(
    federation: InProcessFederation,
    probes: Mapping[str, Probe],
    *,
    cycle_count: int,
    single_absence_age: int,
    process_count: int,
) -> Iterator[RoundRecord]:
    """Yield the rounds of each cycle, and one validation round after it that all probes miss.

    The probes miss no finishing round, in which every task needs its quorum.
    """
    for cycle_index in range(cycle_count):
        federation.retraining_count = cycle_index
        age = 0
        while True:
            plan = federation.open_round()
            has_ended = get_directive(plan).cycle.has_ended
            absent_sites = {
                site_id
                for site_id, probe in probes.items()
                if has_ended or (plan.code and _is_absent(probe, age, single_absence_age))
            }
            payloads, contributions = _train_sites(federation, plan, process_count)
            committed = [part for site_id, part in contributions.items() if site_id not in absent_sites]
            yield RoundRecord(
                cycle_index=cycle_index,
                subspace=plan.code and plan.code.subspace,
                has_ended=has_ended,
                base=federation.model.trained,
                served=replace(federation.model, challenger=None),
                probe_statistics={site_id: contributions[site_id].tasks for site_id in probes},
                directives={
                    probe.task: create_assignment(plan, site_id, seconds_remaining=0).directive
                    for site_id, probe in probes.items()
                },
                sums=_add_contributions(list(contributions.values())),
                absent={site_id: contributions[site_id] for site_id in absent_sites},
                committed_sums=_add_contributions(committed),
                site_counts=Counter(task for part in committed for task in part.tasks),
            )
            if has_ended:
                if age < single_absence_age + 2 * _SINGLE_ABSENCE_ROUND_COUNT:
                    raise ValueError(f"single_absence_age is too late for a cycle of {age} rounds")
                federation.commit_round(plan, payloads)  # Otherwise the next request would extend this cycle.
                break
            federation.commit_round(plan, {key: payloads[key] for key in payloads.keys() - absent_sites})
            age += plan.code is not None


def _is_absent(probe: Probe, age: int, single_absence_age: int) -> bool:
    """A probe misses every second round, so a short cycle has fewer than `absence_count` absences."""
    if probe.absence_count == 1:
        return age == single_absence_age + 2 * (probe.index % _SINGLE_ABSENCE_ROUND_COUNT)
    return age - _FIRST_ABSENT_AGE - probe.index % 2 in range(0, 2 * probe.absence_count, 2)


def _train_sites(
    federation: InProcessFederation, plan: RoundPlan, process_count: int
) -> tuple[dict[str, bytes], dict[str, Contribution]]:
    global _open_round  # The forked workers inherit it.
    _open_round = federation, plan
    with multiprocessing.get_context("fork").Pool(process_count) as pool:
        payloads, contributions = zip(*pool.map(_train_site, plan.members, chunksize=4), strict=True)
    return dict(zip(plan.members, payloads, strict=True)), dict(zip(plan.members, contributions, strict=True))


def _train_site(site_id: str) -> tuple[bytes, Contribution]:
    federation, plan = _open_round
    results = []

    def record_result(_: str, result: TrainingResult) -> TrainingResult:
        results.append(result)
        return result

    payload = federation.create_payload(plan, site_id, transform_result=record_result)
    (result,), shares = results, create_assignment(plan, site_id, seconds_remaining=0).task_shares
    delta = np.float32(sum(shares[task] for task in result.tasks)) * result.coefficients
    return payload, Contribution(delta, {task: result.tasks[task] for task in result.tasks.keys() & TASKS})


def _add_contributions(parts: list[Contribution]) -> Contribution:
    tasks: dict[str, TaskStatistics] = {}
    for part in parts:
        for task, terms in part.tasks.items():
            flatten_statistics(tasks.setdefault(task, np.zeros_like(terms)))[:] += flatten_statistics(terms)
    return Contribution(sum(part.encoder for part in parts), tasks)
