"""Executing one run on one cohort, and its result file."""

import logging
from pathlib import Path

import msgspec

from benchmarks.quality.federation import BenchmarkFederation, Run
from benchmarks.quality.gaps import write_outputs
from benchmarks.quality.scoring import TaskResult
from benchmarks.quality.workers import create_payloads
from mtfed.learning.directive import get_directive
from mtfed.protocol.base import Struct
from mtfed.protocol.errors import RoundRefusedError
from mtfed.protocol.rounds import RoundPlan

_MAXIMUM_ATTEMPT_COUNT = 10

_logger = logging.getLogger(__name__)


class Evaluation(Struct, frozen=True, kw_only=True):
    """The test results of one version, which are one line of a result file."""

    version: int
    rate: float | None = None
    """The fraction of the full learning rate in the round that made the version. It is 0 after a cycle."""
    refused_round_count: int = 0
    """The number of refused rounds up to this version."""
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
    federation.retraining_count += run.requests_retraining
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("wb", buffering=0) as file:
        for index in range(1, run.round_count + 1):
            plan, version = _commit_version(federation), federation.manifest.version
            directive, interval = get_directive(plan), 1 if index <= 40 else 5 if index <= 200 else 20
            has_ended = directive.cycle.has_ended and not directive.cycle.next_reason
            is_last = index == run.round_count or (run.stops_at_cycle_end and has_ended)
            if not is_last and (version < run.first_scored_version or index % interval):
                continue
            outputs = federation.compute_test_outputs()
            if is_last:
                write_outputs(path, outputs)
                if final_checkpoint:
                    federation.save_checkpoint(final_checkpoint)
            evaluation = Evaluation(
                version=version,
                rate=directive.rate,
                refused_round_count=plan.round_number - version,
                tasks=federation.cohort.measure_outputs(outputs),
            )
            file.write(msgspec.json.encode(evaluation) + b"\n")
            if is_last:
                return


def _commit_version(federation: BenchmarkFederation) -> RoundPlan:
    """Run rounds until one commits, and return its plan."""
    for _ in range(_MAXIMUM_ATTEMPT_COUNT):
        plan = federation.open_round()
        payloads = create_payloads(federation, plan, federation.list_present_sites(plan))
        try:
            federation.commit_round(plan, payloads, thread_count=federation.run.process_count)
        except RoundRefusedError as error:
            _logger.warning("round %d is refused: %s", plan.round_number, error)
        else:
            return plan
    raise RuntimeError(f"{_MAXIMUM_ATTEMPT_COUNT} consecutive rounds were refused")


def read_curve(path: Path) -> list[Evaluation]:
    """Return the evaluations that a run has recorded so far."""
    return msgspec.json.Decoder(Evaluation).decode_lines(path.read_bytes()) if path.exists() else []
