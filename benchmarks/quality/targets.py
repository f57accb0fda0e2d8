"""The score that each task has to reach, derived from the pooled baselines."""

import dataclasses
import math
from collections.abc import Mapping, Sequence
from pathlib import Path
from statistics import fmean

import msgspec
from msgspec.structs import replace

from benchmarks.quality.central import train_on_rows
from benchmarks.quality.cohort import Cohort, Scores, load_cohort
from benchmarks.quality.runs import Evaluation
from benchmarks.quality.scoring import TaskResult
from benchmarks.quality.tabular import measure_linear_baseline
from benchmarks.quality.tuning import tune_pooled_model
from benchmarks.quality.variations import DataVariation, vary_cohort
from mtfed.codec import create_initial_model
from mtfed.protocol.base import Struct
from mtfed.storage.files import write_atomically

TOLERANCES = {"binary": 0.02, "regression": 0.03}
_SHORT_TRAINING_STEP_COUNT = 1000


class Target(Struct, frozen=True, kw_only=True):
    scores: Scores
    """The score of each task's better baseline, minus the tolerance."""
    pooled: dict[str, TaskResult] = {}
    """The tuned "small" encoder's results, averaged over seeds."""
    linear: dict[str, TaskResult] = {}

    def compute_margins(self, evaluation: Evaluation) -> Scores:
        """Return each task's score minus its target. A task without a head has a margin of minus infinity."""
        return {
            task: evaluation.tasks[task].score - score if task in evaluation.tasks else -math.inf
            for task, score in self.scores.items()
        }

    def find_first_version(self, curve: Sequence[Evaluation]) -> int | None:
        """Return the first version from which every task stays at its target."""
        version = None
        for evaluation in reversed(curve):
            if min(self.compute_margins(evaluation).values()) < 0:
                break
            version = evaluation.version
        return version


def record_target(
    cohort_directory: Path, variation: DataVariation, path: Path, *, includes_linear: bool
) -> None:
    cohort = vary_cohort(load_cohort(cohort_directory, encoder="small", seed=0), variation)
    pooled = _measure_pooled_models(cohort)
    linear = measure_linear_baseline(cohort) if includes_linear else {}
    scores = {
        task: max(result.score, linear.get(task, result).score) - TOLERANCES[cohort.settings.tasks[task].type]
        for task, result in pooled.items()
    }
    path.parent.mkdir(parents=True, exist_ok=True)
    write_atomically(
        path, msgspec.json.encode(Target(scores=scores, pooled=pooled, linear=linear)), mode=0o644
    )


def _measure_pooled_models(cohort: Cohort) -> dict[str, TaskResult]:
    """Tune with seed 0, and average the results of 3 seeds, or of 5 if the training is short."""
    trial = tune_pooled_model(cohort)
    training_rows, _ = cohort.pool_sites()
    results = [cohort.measure_model(trial.model)]
    for seed in range(1, 5 if trial.settings.step_count <= _SHORT_TRAINING_STEP_COUNT else 3):
        reseeded = dataclasses.replace(
            cohort,
            definition=replace(cohort.definition, seed=seed),
            initial_model=create_initial_model(cohort.definition.layout, seed),
        )
        results.append(cohort.measure_model(train_on_rows(reseeded, training_rows, trial.settings)))
    return average_results(results)


def average_results(results: Sequence[Mapping[str, TaskResult]]) -> dict[str, TaskResult]:
    """Return the mean result of each task that all of `results` have."""
    means = {}
    for task in sorted(set.intersection(*map(set, results))):
        ratios = [ratio for result in results if (ratio := result[task].risk_ratio) is not None]
        means[task] = TaskResult(
            score=fmean(result[task].score for result in results),
            risk_ratio=fmean(ratios) if ratios else None,
        )
    return means
