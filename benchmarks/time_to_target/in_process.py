"""The versions of a run at continuous pace, without its timing: for a cohort that one machine cannot run.

Every site trains with the row budget of its link, and of a CPU that needs `seconds_per_row`.
"""

import contextlib
import multiprocessing
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any
from unittest import mock

import torch
from msgspec.structs import replace

from benchmarks.quality.federation import BenchmarkFederation, Run
from benchmarks.quality.runs import Evaluation
from benchmarks.quality.workers import create_payloads
from mtfed.codec import Model
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.evaluation import compute_outputs
from mtfed.model.training.row_budget import RowBudget
from mtfed.protocol.rounds import Assignment
from mtfed.simulation.load_generator.workload import Workload
from mtfed.site.rounds.training import SiteTrainer
from mtfed.updates.encoding import TrainingResult, get_update_size
from mtfed.updates.segments import UpdateCodec

_scored_versions: tuple[BenchmarkFederation, dict[int, Model]]


def train_versions(
    run: Run, cohort_directory: Path, *, pace: str, seconds_per_row: float
) -> list[Evaluation]:
    """Return the scores from `run.first_scored_version` on. Each of those versions is kept in memory."""
    global _scored_versions
    torch.set_num_threads(1)
    federation, models = BenchmarkFederation(run, cohort_directory), {}
    federation.apply_settings(replace(federation.manifest.settings, pace=pace))
    with _apply_row_budgets(federation, seconds_per_row):
        for version in range(1, run.round_count + 1):
            plan = federation.open_round()
            federation.commit_round(
                plan, create_payloads(federation, plan, federation.list_present_sites(plan))
            )
            if version >= run.first_scored_version:
                models[version] = federation.model
    _scored_versions = federation, models
    with ProcessPoolExecutor(run.process_count, multiprocessing.get_context("fork")) as executor:
        return list(executor.map(_score_version, models))


def _score_version(version: int) -> Evaluation:
    federation, models = _scored_versions
    cohort, model = federation.cohort, models[version]
    encoder, tasks = load_encoder(cohort.definition, device="cpu"), list(model.heads)
    with encoder.use_fast_kernels():
        outputs = compute_outputs(encoder, model, tasks, cohort.test.features)
    return Evaluation(version=version, tasks=cohort.measure_outputs(dict(zip(tasks, outputs.T, strict=True))))


@contextlib.contextmanager
def _apply_row_budgets(federation: BenchmarkFederation, seconds_per_row: float) -> Iterator[None]:
    trainers = federation._trainers.values()  # noqa: SLF001  A real site measures both speeds.
    sites = Workload(site_count=len(trainers), seed=federation.run.seed).create_sites()
    links = {trainer: site.link for trainer, site in zip(trainers, sites, strict=True)}
    run_round, select_limits = SiteTrainer.run_round, RowBudget.select_limits

    def run_with_link(
        trainer: SiteTrainer, base: Model, assignment: Assignment, **options: Any
    ) -> TrainingResult:
        size = get_update_size(
            UpdateCodec.from_assignment(trainer.definition.layout, assignment), assignment.task_shares
        )
        seconds = size / (125 * links[trainer].uplink_kilobits_per_second)
        return run_round(
            trainer, base, assignment, upload_seconds=seconds, send_delta=lambda _: None, **options
        )

    def select_at_speed(budget: RowBudget, *arguments: Any, **options: Any) -> object:
        vars(budget).update(_seconds_per_row=[seconds_per_row], _fixed_seconds=[])
        return select_limits(budget, *arguments, **options)

    with (
        mock.patch.object(SiteTrainer, "run_round", run_with_link),
        mock.patch.object(RowBudget, "select_limits", select_at_speed),
        mock.patch.object(RowBudget, "needs_probe", return_value=False),
    ):
        yield
