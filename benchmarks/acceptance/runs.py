"""One case of the benchmark, in a worker process."""

import json
from functools import partial
from pathlib import Path

import torch

from benchmarks.acceptance.configurations import create_cohort, draw_configuration
from benchmarks.acceptance.measurement import measure_federation, measure_linear_models
from benchmarks.acceptance.report import POOLED, POOLED_TRAINING
from benchmarks.quality.cohort import load_cohort

_NATURAL_ABSENT_FRACTION = 0.1


def run_case(results_directory: Path, label: str, cohorts_directory: Path, case: str) -> None:
    """Store the missing results of `case`, which is a seed or COHORT.SEED."""
    torch.set_num_threads(1)
    name, _, seed = case.rpartition(".")
    measurements = {label: partial(measure_federation, absent_fraction=_NATURAL_ABSENT_FRACTION * bool(name))}
    if not name:
        measurements[POOLED] = partial(measure_linear_models, includes_validation=True)
        measurements[POOLED_TRAINING] = partial(measure_linear_models, includes_validation=False)
    paths = {key: results_directory / key / f"{case}.json" for key in measurements}
    if all(path.exists() for path in paths.values()):
        return
    cohort = (
        load_cohort(cohorts_directory / name, seed=int(seed))
        if name
        else create_cohort(draw_configuration(int(seed)))
    )
    for key, path in paths.items():
        if not path.exists():
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(json.dumps(measurements[key](cohort)))
