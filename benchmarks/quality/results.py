"""The finished and partial results of a suite, grouped for the report and the plots."""

from collections.abc import Mapping
from dataclasses import dataclass
from itertools import product
from pathlib import Path

import msgspec

from benchmarks.quality.cohort import Scores
from benchmarks.quality.jobs import get_start_version
from benchmarks.quality.runs import Evaluation, read_curve
from benchmarks.quality.suite import CohortName, Experiment, get_curve_path, get_target_path
from benchmarks.quality.targets import Target


@dataclass(frozen=True)
class Result:
    curve: list[Evaluation]
    reference_curve: list[Evaluation]
    target: Target | None
    curve_path: Path
    target_path: Path


@dataclass(frozen=True)
class Group:
    """The runs of one experiment that differ only in the seed of the cohort or of the federation."""

    experiment: Experiment
    cohort_label: str
    start_version: int
    results: list[Result]

    def list_targeted_curves(self) -> list[tuple[list[Evaluation], Target]]:
        return [(result.curve, result.target) for result in self.results if result.target]


def read_groups(suite: Mapping[str, Experiment], directory: Path) -> list[Group]:
    groups: dict[tuple[str, str], Group] = {}
    for name, experiment in suite.items():
        for cohort, seed in product(experiment.cohorts, experiment.seeds):
            curve_path = get_curve_path(directory, name, cohort, seed)
            if not (curve := read_curve(curve_path)):
                continue
            path, reference = get_target_path(directory, experiment, cohort), experiment.reference
            target = msgspec.json.decode(path.read_bytes(), type=Target) if path.exists() else None
            reference_curve = (
                read_curve(get_curve_path(directory, reference, cohort, seed)) if reference else []
            )
            cohort_name = CohortName.parse(cohort)
            label = f"{cohort_name.variant}, {cohort_name.site_count} sites"
            group = groups.setdefault(
                (name, label), Group(experiment, label, get_start_version(suite, name), [])
            )
            group.results.append(Result(curve, reference_curve, target, curve_path, path))
    return list(groups.values())


def compute_drawdowns(curve: list[Evaluation]) -> dict[int, Scores]:
    """Return, by version, each task's score minus its best score up to that version."""
    best_scores: Scores = {}
    drawdowns = {}
    for evaluation in curve:
        scores = {task: result.score for task, result in evaluation.tasks.items()}
        best_scores |= {task: max(score, best_scores.get(task, score)) for task, score in scores.items()}
        drawdowns[evaluation.version] = {task: score - best_scores[task] for task, score in scores.items()}
    return drawdowns
