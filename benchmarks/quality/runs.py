"""Executing one run on one cohort, and its result file."""

from pathlib import Path

import msgspec

from benchmarks.quality.federation import BenchmarkFederation, Run
from benchmarks.quality.scoring import TaskResult
from benchmarks.quality.workers import open_site_pool
from mtfed.protocol.base import Struct


class Evaluation(Struct, frozen=True, kw_only=True):
    """The test results of one version, which are one line of a result file."""

    version: int
    rate: float | None = None
    """The fraction of the full learning rate in the round that made the version."""
    tasks: dict[str, TaskResult]


def record_run(
    run: Run,
    cohort_directory: Path,
    path: Path,
    *,
    initial_checkpoint: Path | None = None,
    final_checkpoint: Path | None = None,
) -> None:
    """Append each evaluation to a new file at `path`. `final_checkpoint` is written before the last one."""
    federation = BenchmarkFederation(run, cohort_directory)
    if initial_checkpoint:
        federation.load_checkpoint(initial_checkpoint)
    path.parent.mkdir(parents=True, exist_ok=True)
    with (
        open_site_pool(federation, cohort_directory) as create_payloads,
        path.open("wb", buffering=0) as file,
    ):
        for index in range(1, run.round_count + 1):
            plan = federation.open_round()
            payloads = create_payloads(plan, federation.list_present_sites(plan))
            manifest = federation.commit_round(plan, payloads, thread_count=run.process_count)
            is_last = index == run.round_count
            if is_last and final_checkpoint:
                federation.save_checkpoint(final_checkpoint)
            if is_last or index % (1 if index <= 40 else 5 if index <= 200 else 20) == 0:
                tasks = federation.cohort.measure_model(federation.model, device=run.device)
                evaluation = Evaluation(version=manifest.version, rate=plan.rate, tasks=tasks)
                file.write(msgspec.json.encode(evaluation) + b"\n")


def read_curve(path: Path) -> list[Evaluation]:
    """Return the evaluations that a run has recorded so far."""
    return msgspec.json.Decoder(Evaluation).decode_lines(path.read_bytes()) if path.exists() else []
