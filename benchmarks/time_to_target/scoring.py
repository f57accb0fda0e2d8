"""Scoring the versions of a finished run on the cohort's test set, and comparing them with the target."""

import asyncio
import shutil
import tempfile
from collections.abc import Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from pathlib import Path
from statistics import fmean

import msgspec
import torch

from benchmarks.quality.cohort import Cohort, load_cohort
from benchmarks.quality.results import compute_drawdowns
from benchmarks.quality.runs import Evaluation
from benchmarks.quality.targets import Target, record_target
from benchmarks.quality.variations import DataVariation
from benchmarks.time_to_target.records import (
    HISTORY_FILE_NAME,
    SCORES_FILE_NAME,
    TARGET_FILE_NAME,
    History,
    read_records,
)
from mtfed.cli.output import print_line, print_table
from mtfed.codec import Model
from mtfed.data.output import SITES_DIRECTORY, TEST_DIRECTORY
from mtfed.protocol.cluster import BlobKey
from mtfed.protocol.manifest import VersionRecord
from mtfed.runtime.concurrency import count_usable_cpus
from mtfed.simulation.synthetic import large_cohort, synthesize_cohort
from mtfed.storage.rebuilding import Rebuilder, RebuiltVersion, derive_initial_model
from mtfed.storage.records import get_step_key

CONFIRMING_VERSION_COUNT = 10


def write_scores(results_directory: Path, *, target_path: Path | None, first_version: int) -> None:
    """Add the versions' scores and the target to `results_directory`. A missing target is computed."""
    (history,) = read_records(results_directory, HISTORY_FILE_NAME, History)
    with tempfile.TemporaryDirectory(dir=results_directory) as name:
        cohort = _create_test_cohort(history, Path(name) / "test")
        evaluations = asyncio.run(_score_versions(history, cohort, first_version))
        (results_directory / SCORES_FILE_NAME).write_bytes(msgspec.json.encode(evaluations))
        if target_path:
            shutil.copy(target_path, results_directory / TARGET_FILE_NAME)
        else:
            _write_target(history, Path(name) / "pooled", results_directory / TARGET_FILE_NAME)


async def _score_versions(history: History, cohort: Cohort, first_version: int) -> list[Evaluation]:
    """Rebuild and verify each version as an export does. About one model for each CPU is in memory."""
    steps = dict(zip(map(get_step_key, history.records[1:]), history.steps, strict=True))

    async def list_versions(version: int, version_count: int) -> list[VersionRecord]:
        return history.records[version : version + version_count]

    async def get_step(key: BlobKey) -> bytes:
        return steps[key]

    def evaluate_model(version: int, model: Model) -> Evaluation:
        torch.set_num_threads(1)
        return Evaluation(version=version, tasks=cohort.measure_model(model))

    rebuilder = Rebuilder(
        definition=cohort.definition, list_versions=list_versions, find_blob=get_step, get_blob=get_step
    )
    initial = RebuiltVersion(history.records[0], derive_initial_model(cohort.definition, history.records[0]))
    futures: list[Future[Evaluation]] = []
    with ThreadPoolExecutor(cpu_count := count_usable_cpus()) as executor:
        async for record, model in rebuilder.iterate_successors(initial, history.records[-1].version):
            if record.version >= first_version:
                wait(futures[:-cpu_count])
                futures.append(executor.submit(evaluate_model, record.version, model))
    return [future.result() for future in futures]


def _create_test_cohort(history: History, directory: Path) -> Cohort:
    cohort = history.create_cohort()
    directory.mkdir()
    cohort.write_description(directory)
    cohort.write_site(directory / SITES_DIRECTORY, 0)
    cohort.write_test_set(directory / TEST_DIRECTORY)
    return load_cohort(directory, encoder=history.encoder)


def _write_target(history: History, cohort_directory: Path, path: Path) -> None:
    if history.variant == large_cohort.VARIANT_NAME:
        from benchmarks.large_data.boosting import record_boosting_target  # Imports LightGBM.

        cohort_directory.mkdir()
        history.create_cohort().write_description(cohort_directory)
        record_boosting_target(cohort_directory, path, thread_count=count_usable_cpus())
        return
    synthesize_cohort(
        cohort_directory,
        site_count=history.site_count,
        seed=history.seed,
        variant=history.variant,
        subject_count=history.subject_count,
    )
    record_target(cohort_directory, DataVariation(), path, includes_linear=False)


def find_target_version(curve: Sequence[Evaluation], target: Target) -> int | None:
    """Return the first version that is at the target together with the next `CONFIRMING_VERSION_COUNT`."""
    for index, evaluation in enumerate(curve[:-CONFIRMING_VERSION_COUNT]):
        if (
            target.find_first_version(curve[index : index + CONFIRMING_VERSION_COUNT + 1])
            == evaluation.version
        ):
            return evaluation.version
    return None


def describe_margins(evaluation: Evaluation, target: Target) -> list[str]:
    """Return the tasks at target, the mean margin and the worst one."""
    margins = target.compute_margins(evaluation)
    worst_task = min(margins, key=margins.__getitem__)
    return [
        f"{sum(margin >= 0 for margin in margins.values())} of {len(margins)}",
        f"{fmean(margins.values()):+.4f}",
        f"{margins[worst_task]:+.4f} {worst_task}",
    ]


def print_scores(directory: Path, commit_seconds: Mapping[int, float]) -> None:
    """`commit_seconds` has each version's time since the first round opened."""
    curve, target = _read_scores(directory)
    rows = [
        [
            evaluation.version,
            f"{commit_seconds[evaluation.version]:.0f}",
            *describe_margins(evaluation, target),
        ]
        for evaluation in curve
    ]
    margins = target.compute_margins(curve[-1])
    print_table(["Version", "Seconds", "Tasks at target", "Mean margin", "Worst margin"], rows)
    drawdowns = compute_drawdowns(curve).values()
    print_table(
        ["Task", "Target", "Last margin", "Largest fall below its best"],
        [
            [
                task,
                f"{score:.4f}",
                f"{margins[task]:+.4f}",
                f"{abs(min(item.get(task, 0) for item in drawdowns)):.4f}",
            ]
            for task, score in target.scores.items()
        ],
    )
    outcome = describe_time_to_target(directory, commit_seconds)
    print_line(f"Time to target, with the next {CONFIRMING_VERSION_COUNT} versions at target: {outcome}")


def describe_time_to_target(directory: Path, commit_seconds: Mapping[int, float]) -> str:
    version = find_target_version(*_read_scores(directory))
    return f"{commit_seconds[version]:.0f} s, at version {version}" if version else "not reached"


def _read_scores(directory: Path) -> tuple[list[Evaluation], Target]:
    parts = read_records(directory, "scores-*.json", list[Evaluation])
    (target,) = read_records(directory, TARGET_FILE_NAME, Target)
    return sorted((item for part in parts for item in part), key=lambda item: item.version), target
