"""Scoring the versions of a finished run on the cohort's test set, and comparing them with the target."""

import asyncio
from collections.abc import Mapping, Sequence
from pathlib import Path
from statistics import fmean

import torch

from benchmarks.quality.cohort import Cohort, load_cohort
from benchmarks.quality.results import compute_drawdowns
from benchmarks.quality.runs import Evaluation
from benchmarks.quality.targets import Target, record_target
from benchmarks.quality.variations import DataVariation
from benchmarks.time_to_target.plan import Plan
from benchmarks.time_to_target.records import TARGET_FILE_NAME, read_records
from mtfed.admin.client import AdminClient
from mtfed.cli.output import print_line, print_table
from mtfed.codec import Model
from mtfed.data.output import SITES_DIRECTORY, TEST_DIRECTORY
from mtfed.runtime.concurrency import count_usable_cpus
from mtfed.simulation.synthetic import large_cohort, synthesize_cohort

CONFIRMING_VERSION_COUNT = 10


async def score_versions(
    plan: Plan, admin: AdminClient, versions: Sequence[int], cohort_directory: Path
) -> list[Evaluation]:
    """Rebuild and verify each of `versions` as an export does, and score one on each CPU."""
    cohort = await asyncio.to_thread(_create_test_cohort, plan, cohort_directory)
    semaphore = asyncio.Semaphore(count_usable_cpus())

    def evaluate_model(version: int, model: Model) -> Evaluation:
        torch.set_num_threads(1)
        return Evaluation(version=version, tasks=cohort.measure_model(model))

    async def score_version(version: int) -> Evaluation:
        async with semaphore:
            return await asyncio.to_thread(evaluate_model, version, await admin.fetch_model(version))

    return await asyncio.gather(*map(score_version, versions))


def _create_test_cohort(plan: Plan, directory: Path) -> Cohort:
    cohort = plan.create_cohort()
    cohort.write_description(directory)
    cohort.write_site(directory / SITES_DIRECTORY, 0)
    cohort.write_test_set(directory / TEST_DIRECTORY)
    return load_cohort(directory, encoder=plan.encoder)


def write_target(plan: Plan, cohort_directory: Path, path: Path) -> None:
    synthesize_cohort(
        cohort_directory,
        site_count=plan.site_count,
        seed=plan.seed,
        variant=plan.variant,
        subject_count=plan.subject_count,
    )
    if plan.variant == large_cohort.VARIANT_NAME:
        from benchmarks.large_data.boosting import record_boosting_target  # Imports LightGBM.

        record_boosting_target(cohort_directory, path, thread_count=count_usable_cpus())
    else:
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
