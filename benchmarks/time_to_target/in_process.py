"""The versions of a run at continuous pace, without its timing: for a cohort that one machine cannot run."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import torch
from msgspec.structs import replace

from benchmarks.quality.federation import BenchmarkFederation, Run
from benchmarks.quality.runs import Evaluation
from benchmarks.quality.workers import create_payloads
from mtfed.codec import Model
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.evaluation import compute_outputs

_scored_versions: tuple[BenchmarkFederation, dict[int, Model]]


def train_versions(run: Run, cohort_directory: Path, *, pace: str) -> list[Evaluation]:
    """Return the scores from `run.first_scored_version` on. Each of those versions is kept in memory."""
    global _scored_versions
    torch.set_num_threads(1)
    federation, models = BenchmarkFederation(run, cohort_directory), {}
    federation.apply_settings(replace(federation.manifest.settings, pace=pace))
    for version in range(1, run.round_count + 1):
        plan = federation.open_round()
        federation.commit_round(plan, create_payloads(federation, plan, federation.list_present_sites(plan)))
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
