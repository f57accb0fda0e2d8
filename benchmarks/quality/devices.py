"""`python -m benchmarks.quality.devices COHORT`: a site's round on a device, compared with the CPU."""

import statistics
import time
from pathlib import Path
from typing import Annotated

import numpy as np
import typer
from msgspec.structs import replace

from benchmarks.quality.federation import BenchmarkFederation, Run
from mtfed.cli.output import print_json
from mtfed.protocol.rounds import RoundPlan
from mtfed.site.configuration import Policy, ResourceSettings, SiteConfiguration
from mtfed.site.rounds.permitted_data import apply_policy
from mtfed.site.rounds.training import SiteTrainer
from mtfed.tasks.statistics import flatten_statistics
from mtfed.updates.assignments import create_assignment
from mtfed.updates.encoding import TrainingResult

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
    federation = BenchmarkFederation(Run(encoder=encoder, device=device), cohort_directory)
    for _ in range(WARMUP_ROUND_COUNT):
        federation.run_round()
    plan = federation.open_round()
    site_ids = federation.list_present_sites(plan)
    for site_id in (site_ids[len(site_ids) // 2], site_ids[-1]):
        print_json({"site_id": site_id} | _compare_site(federation, plan, site_id, thread_count))


def _compare_site(
    federation: BenchmarkFederation, plan: RoundPlan, site_id: str, thread_count: int
) -> dict[str, object]:
    definition, policy = federation.definition, Policy(permitted_encoder=federation.run.encoder)
    data = apply_policy(policy, federation.cohort.sites[site_id], plan.settings.tasks, secret_seed=bytes(32))

    def time_round(device: str, dropout_rate: float) -> tuple[TrainingResult, float]:
        resources = ResourceSettings(device=device, thread_count=thread_count)
        configuration = SiteConfiguration(data_directory=Path(), policy=policy, resources=resources)
        trainer = SiteTrainer(configuration, definition, data)
        settings = replace(plan.settings, training=replace(plan.settings.training, dropout_rate=dropout_rate))
        assignment = create_assignment(replace(plan, settings=settings), site_id, seconds_remaining=0)
        start_time = time.perf_counter()
        return trainer.run_round(federation.model, assignment), round(time.perf_counter() - start_time, 3)

    # The CPU and CUDA generators draw different dropout masks from one seed.
    expected, cpu_seconds = time_round("cpu", 0.0)
    actual, _ = time_round(federation.run.device, 0.0)
    repeats = [
        time_round(federation.run.device, plan.settings.training.dropout_rate) for _ in range(REPEAT_COUNT)
    ]
    return {
        "training_row_count": data.dataset.training.row_count,
        "validation_row_count": data.dataset.validation.row_count,
        "encoder_relative_error": _measure_error(actual.coefficients, expected.coefficients),
        "head_relative_error": max(
            _measure_error(flatten_statistics(actual.tasks[task]["head"]), flatten_statistics(terms["head"]))
            for task, terms in expected.tasks.items()
        ),
        "is_repeatable": len({result.coefficients.tobytes() for result, _ in repeats}) == 1,
        "cpu_seconds": cpu_seconds,
        "device_seconds": statistics.median(seconds for _, seconds in repeats),
    }


def _measure_error(actual: np.ndarray, expected: np.ndarray) -> float:
    return float(np.linalg.norm(actual - expected) / np.linalg.norm(expected))


if __name__ == "__main__":
    typer.run(compare_devices)
