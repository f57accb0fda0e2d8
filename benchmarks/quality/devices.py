"""`python -m benchmarks.quality.devices COHORT`: local training on a device, compared with the CPU."""

import statistics
import time
from collections.abc import Callable
from pathlib import Path
from typing import Annotated

import numpy as np
import torch
import typer
from msgspec.structs import replace

from benchmarks.quality.cohort import Cohort, load_cohort
from benchmarks.quality.runs import create_federation
from mtfed.aggregation.planning import create_assignment
from mtfed.cli.output import print_json
from mtfed.codec import Model, Vector
from mtfed.model.training import LocalTrainer, TrainingResult
from mtfed.protocol.learning import TrainingDirective

WARMUP_ROUND_COUNT = 2
"""Version 0 has no heads, and so hardly any encoder gradient."""
REPEAT_COUNT = 3


def compare_devices(
    cohort_directory: Path,
    encoder: str = "40m",
    device: str = "cuda",
    thread_count: Annotated[int, typer.Option(help="The threads that train on the CPU.")] = 1,
) -> None:
    """Train the median site and the largest site for one round, with validation, on `device` and the CPU."""
    torch.set_num_threads(thread_count)
    cohort = load_cohort(cohort_directory, encoder=encoder)
    federation = create_federation(cohort, cohort.settings, device=device)
    for _ in range(WARMUP_ROUND_COUNT):
        federation.run_round()
    plan = federation.open_round()
    site_ids = sorted(cohort.sites, key=lambda site_id: cohort.sites[site_id].training.row_count)
    for site_id in (site_ids[len(site_ids) // 2], site_ids[-1]):
        directive = create_assignment(cohort.definition, plan, site_id, seconds_remaining=0).directive
        print_json({"site_id": site_id} | _compare_site(cohort, federation.model, site_id, directive, device))


def _compare_site(
    cohort: Cohort, base: Model, site_id: str, directive: TrainingDirective, device: str
) -> dict[str, object]:
    cpu_trainer = LocalTrainer(cohort.definition, cohort.sites[site_id], device="cpu")
    device_trainer = LocalTrainer(cohort.definition, cohort.sites[site_id], device=device)
    # The CPU and CUDA generators draw different dropout masks from one seed.
    undropped = replace(directive, training=replace(directive.training, dropout_rate=0.0))
    expected, cpu_seconds = _time_call(lambda: cpu_trainer.train(base, undropped))
    actual = device_trainer.train(base, undropped)
    repeats = [_time_call(lambda: device_trainer.train(base, directive)) for _ in range(REPEAT_COUNT)]
    return {
        "batch_size": directive.training.batch_size,
        "validation_row_count": cohort.sites[site_id].validation.row_count,
        "encoder_relative_error": _measure_error(actual.encoder_delta, expected.encoder_delta),
        "head_relative_error": max(
            _measure_error(actual.head_deltas[task], delta) for task, delta in expected.head_deltas.items()
        ),
        "is_repeatable": len({result.encoder_delta.tobytes() for result, _ in repeats}) == 1,
        "cpu_seconds": cpu_seconds,
        "device_seconds": statistics.median(seconds for _, seconds in repeats),
    }


def _time_call(train: Callable[[], TrainingResult]) -> tuple[TrainingResult, float]:
    start = time.perf_counter()
    return train(), round(time.perf_counter() - start, 3)


def _measure_error(actual: Vector, expected: Vector) -> float:
    return float(np.linalg.norm(actual - expected) / np.linalg.norm(expected))


if __name__ == "__main__":
    typer.run(compare_devices)
