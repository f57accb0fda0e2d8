"""Measures what each policy costs in test scores and calibration.

python -m benchmarks.exposure.cost COHORT off default epsilon_3
"""

import argparse
from pathlib import Path

import numpy as np
import torch

from benchmarks.exposure.cases import POLICIES
from benchmarks.quality.cohort import load_cohort
from mtfed.simulation.in_process import InProcessFederation

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cohort", type=Path)
    parser.add_argument("policies", nargs="+", choices=POLICIES)
    parser.add_argument("--round-count", type=int, default=10)
    parser.add_argument("--mixed", action="store_true", help="give every second site the default policy")
    options = parser.parse_args()
    torch.set_num_threads(1)
    cohort = load_cohort(options.cohort)
    for name in options.policies:
        federation = InProcessFederation(
            cohort.definition, cohort.initial_model, settings=cohort.settings, datasets={}
        )
        for index, (site_id, dataset) in enumerate(cohort.sites.items()):
            federation.set_dataset(site_id, dataset, None if options.mixed and index % 2 else POLICIES[name])
        for _ in range(options.round_count):
            federation.run_round()
        results = cohort.measure_model(federation.model)
        mean = np.mean([result.score for result in results.values() if result.risk_ratio])
        cells = [
            f"{task} {result.score:.3f} ({result.risk_ratio})" for task, result in sorted(results.items())
        ]
        print(f"{name}: mean AUROC {mean:.4f}", *cells, sep="; ", flush=True)
