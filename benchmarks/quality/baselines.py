"""`python -m benchmarks.quality.baselines COHORT_DIRECTORY`: the test results of the pooled baselines."""

import json
import time
from enum import StrEnum
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from benchmarks.quality.boosting import compute_boosting_outputs
from benchmarks.quality.cohort import Cohort, load_cohort
from benchmarks.quality.scoring import TaskResult
from benchmarks.quality.tabular import measure_linear_baseline
from benchmarks.quality.tuning import tune_pooled_model


class Baseline(StrEnum):
    LINEAR = "linear"
    POOLED = "pooled"
    BOOSTING = "boosting"


def measure_baseline(cohort: Cohort, baseline: Baseline, *, device: str = "cpu") -> dict[str, TaskResult]:
    """Tune `baseline` on the sites' validation rows, and score it on the test set."""
    if baseline == Baseline.LINEAR:
        return measure_linear_baseline(cohort)
    if baseline == Baseline.BOOSTING:
        return cohort.measure_outputs(compute_boosting_outputs(cohort))
    trial = tune_pooled_model(cohort, device=device)
    typer.echo(f"Selected {trial.settings}", err=True)
    return cohort.measure_model(trial.model, device=device)


def write_baselines(
    cohort_directory: Path,
    baselines: Annotated[
        list[Baseline] | None, typer.Option("--baseline", help="Repeatable. Default: all.")
    ] = None,
    output: Annotated[Path | None, typer.Option(help="Default: baselines.json in the cohort.")] = None,
    encoder: Annotated[str | None, typer.Option(help="Default: the cohort's encoder.")] = None,
    device: str = "cpu",
) -> None:
    """Write each baseline's score and risk ratio by task as JSON. The file's other baselines are kept."""
    cohort = load_cohort(cohort_directory, encoder=encoder)
    output = output or cohort_directory / "baselines.json"
    for baseline in baselines or Baseline:
        start_time = time.process_time()
        results = measure_baseline(cohort, baseline, device=device)
        document = json.loads(output.read_bytes()) if output.exists() else {}
        document[baseline] = msgspec.to_builtins(results)
        output.write_text(json.dumps(document, indent=2) + "\n", encoding="utf-8")
        typer.echo(
            f"Wrote {baseline} to {output} after {time.process_time() - start_time:.0f} CPU seconds.",
            err=True,
        )


if __name__ == "__main__":
    typer.run(write_baselines)
