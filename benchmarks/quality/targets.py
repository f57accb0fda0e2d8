"""The score that each task has to reach, derived from the pooled baselines."""

import dataclasses
import math
from collections.abc import Mapping, Sequence
from pathlib import Path
from statistics import fmean
from typing import Final

import msgspec
from msgspec.structs import astuple, replace

from benchmarks.quality.central import train_on_rows
from benchmarks.quality.cohort import Cohort, Scores, load_cohort
from benchmarks.quality.gaps import write_reference_rows
from benchmarks.quality.runs import Evaluation
from benchmarks.quality.scoring import Outputs, TaskResult
from benchmarks.quality.tabular import compute_linear_outputs
from benchmarks.quality.tuning import tune_pooled_model
from benchmarks.quality.variations import DataVariation, vary_cohort
from mtfed.codec import create_initial_model
from mtfed.protocol.base import Struct
from mtfed.storage.files import write_atomically

TOLERANCES = {"binary": 0.02, "regression": 0.03}
_SHORT_TRAINING_STEP_COUNT = 1000
_REFERENCE_DEFINITION_VERSION: Final = 2
"""The reference stays the "small" of release 0.2.0, whatever new federations get."""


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
    cohort = load_cohort(
        cohort_directory, encoder="small", seed=0, format_version=_REFERENCE_DEFINITION_VERSION
    )
    cohort = vary_cohort(cohort, variation)
    pooled_outputs = _compute_pooled_outputs(cohort)
    linear_outputs = compute_linear_outputs(cohort) if includes_linear else {}
    pooled = average_results([cohort.measure_outputs(outputs) for outputs in pooled_outputs])
    linear = cohort.measure_outputs(linear_outputs)
    scores = {
        task: max(result.score, linear.get(task, result).score) - TOLERANCES[cohort.settings.tasks[task].type]
        for task, result in pooled.items()
    }
    path.parent.mkdir(parents=True, exist_ok=True)
    reference = {
        task: (linear_outputs if linear.get(task, result).score > result.score else pooled_outputs[0])[task]
        for task, result in pooled.items()
    }
    write_reference_rows(path, cohort, reference)
    write_atomically(
        path, msgspec.json.encode(Target(scores=scores, pooled=pooled, linear=linear)), mode=0o644
    )


def _compute_pooled_outputs(cohort: Cohort) -> list[Outputs]:
    """Tune with seed 0, and return the outputs of 3 seeds, or of 5 if the training is short."""
    trial = tune_pooled_model(cohort)
    training_rows, _ = cohort.pool_sites()
    results = [cohort.compute_outputs(trial.model)]
    for seed in range(1, 5 if trial.settings.step_count <= _SHORT_TRAINING_STEP_COUNT else 3):
        reseeded = dataclasses.replace(
            cohort,
            definition=replace(cohort.definition, seed=seed),
            initial_model=create_initial_model(cohort.definition.layout, seed),
        )
        results.append(cohort.compute_outputs(train_on_rows(reseeded, training_rows, trial.settings)))
    return results


def average_results(results: Sequence[Mapping[str, TaskResult]]) -> dict[str, TaskResult]:
    """Return the mean result of each task that all of `results` have."""
    means = {}
    for task in sorted(set.intersection(*map(set, results))):
        columns = zip(*(astuple(result[task]) for result in results), strict=True)
        values = [None if None in column else fmean(column) for column in columns]
        means[task] = msgspec.convert(
            dict(zip(TaskResult.__struct_fields__, values, strict=True)), TaskResult
        )
    return means
