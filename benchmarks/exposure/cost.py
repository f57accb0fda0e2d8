"""Measures what each policy costs in test scores and calibration, at the end of one cycle.

python -m benchmarks.exposure.cost COHORT off default epsilon_3
"""

import argparse
from pathlib import Path

import numpy as np
import torch

from benchmarks.acceptance.measurement import run_cycle
from benchmarks.quality.cohort import load_cohort
from mtfed.simulation.in_process import InProcessFederation
from mtfed.site.configuration import Policy
from mtfed.site.privacy_budget import PrivacyBudget

POLICIES = {
    "off": Policy(minimum_subject_count=0),
    "default": Policy(),
    "absent": Policy(allowed_tasks=()),
} | {f"epsilon_{epsilon}": Policy(privacy_budget=PrivacyBudget(epsilon=epsilon)) for epsilon in (1, 3, 8)}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cohort", type=Path)
    parser.add_argument("policies", nargs="+", choices=POLICIES)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--mixed", action="store_true", help="give every second site the default policy")
    options = parser.parse_args()
    torch.set_num_threads(1)
    cohort = load_cohort(options.cohort, seed=options.seed)
    for name in options.policies:
        federation = InProcessFederation(
            cohort.definition, cohort.initial_model, settings=cohort.settings, datasets={}
        )
        for index, (site_id, dataset) in enumerate(cohort.sites.items()):
            federation.set_dataset(site_id, dataset, None if options.mixed and index % 2 else POLICIES[name])
        round_count = run_cycle(federation, absent_fraction=0)
        results = cohort.measure_model(federation.model)
        mean = np.mean([result.score for result in results.values() if result.risk_ratio])
        cells = [
            f"{task} {result.score:.3f} ({result.risk_ratio})" for task, result in sorted(results.items())
        ]
        print(f"{name}, {round_count} rounds: mean AUROC {mean:.4f}", *cells, sep="; ", flush=True)
