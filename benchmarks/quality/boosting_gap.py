"""The gap between a federation's finished heads and pooled gradient boosting."""

from collections.abc import Iterator, Sequence
from functools import partial
from pathlib import Path
from statistics import fmean

import numpy as np
from msgspec.structs import replace

from benchmarks.quality.boosting import compute_boosting_outputs
from benchmarks.quality.cohort import load_cohort
from benchmarks.quality.federation import Run
from benchmarks.quality.gaps import compute_paired_error, read_outputs, write_outputs
from benchmarks.quality.jobs import Job
from benchmarks.quality.runs import record_run
from benchmarks.quality.targets import average_results

TOLERANCES = {"binary": 0.01, "regression": 0.02}
"""A task may be this far below boosting, or one paired standard error if that is more."""


def plan_gap_jobs(cohort_directory: Path, directory: Path, run: Run, seeds: Sequence[int]) -> dict[Path, Job]:
    """Return the jobs whose outputs `directory` lacks. Boosting's seeds are the indexes of `seeds`."""
    jobs = {}
    for index, seed in enumerate(seeds):
        path = _get_boosting_path(cohort_directory, directory, index)
        function = partial(_record_boosting, cohort_directory, path, index)
        jobs[path] = Job(function, dependencies=(cohort_directory,))
        path = _get_run_path(cohort_directory, directory, run, seed)
        function = partial(record_run, replace(run, seed=seed), cohort_directory, path)
        jobs[path] = Job(function, dependencies=(cohort_directory,))
    missing_jobs = {path: job for path, job in jobs.items() if not read_outputs(path)}
    return {cohort_directory: Job(partial(load_cohort, cohort_directory))} | missing_jobs


def format_gaps(cohort_directory: Path, directory: Path, run: Run, seeds: Sequence[int]) -> Iterator[str]:
    """Yield a Markdown table. The standard error is that of the test set, for the first seed."""
    cohort = load_cohort(cohort_directory)
    paths = [_get_boosting_path(cohort_directory, directory, index) for index in range(len(seeds))]
    references = [read_outputs(path) for path in paths]
    outputs = [read_outputs(_get_run_path(cohort_directory, directory, run, seed)) for seed in seeds]
    results, gaps = [cohort.measure_outputs(item) for item in outputs], []
    yield f"| {cohort_directory.name} | Seeds | Mean | Boosting | Gap | Standard error | Within tolerance |"
    yield "|---|---|---|---|---|---|---|"
    for name, expected in average_results([cohort.measure_outputs(item) for item in references]).items():
        task, scores = cohort.settings.tasks[name], [result[name].score for result in results]
        gaps.append(fmean(scores) - expected.score)
        rows = np.stack([references[0][name], cohort.test.labels[name], cohort.test.subject_ids])
        error = compute_paired_error(task, outputs[0][name], rows)
        cells = [name, " ".join(f"{score:.3f}" for score in scores), f"{fmean(scores):.3f}"]
        cells += [f"{expected.score:.3f}", f"{gaps[-1]:+.3f}", f"{error:.3f}"]
        yield f"| {' | '.join(cells)} | {'yes' if gaps[-1] >= -max(TOLERANCES[task.type], error) else 'no'} |"
    yield f"| Mean | | | | {fmean(gaps):+.3f} | | {'yes' if fmean(gaps) >= 0 else 'no'} |"


def _record_boosting(cohort_directory: Path, path: Path, seed: int) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    write_outputs(path, compute_boosting_outputs(load_cohort(cohort_directory), seed=seed))


def _get_boosting_path(cohort_directory: Path, directory: Path, seed: int) -> Path:
    return directory / cohort_directory.name / f"boosting-{seed}.safetensors"


def _get_run_path(cohort_directory: Path, directory: Path, run: Run, seed: int) -> Path:
    return directory / cohort_directory.name / f"{run.encoder}-{run.encoder_version}-{seed}.jsonl"
