"""Checks the privacy budget empirically, on two sites that differ in one worst-case subject.

python -m benchmarks.exposure.audit COHORT
"""

import argparse
import dataclasses
from pathlib import Path

import numpy as np
import torch
from scipy.stats import binomtest

from benchmarks.quality.cohort import load_cohort
from mtfed.codec import Model
from mtfed.data.dataset import Dataset, SiteDataset
from mtfed.data.features import VALUE_LIMIT
from mtfed.protocol.definition import Definition
from mtfed.protocol.settings import Settings
from mtfed.simulation.in_process import InProcessFederation, derive_site_seed
from mtfed.site.configuration import Policy, ResourceSettings, SiteConfiguration
from mtfed.site.privacy_budget import PrivacyBudget
from mtfed.site.privacy_ledger import PrivacyLedger
from mtfed.site.rounds.permitted_data import apply_policy
from mtfed.site.rounds.training import SiteTrainer
from mtfed.updates.assignments import create_assignment

_CANARY_ROW_COUNT = 300


@dataclasses.dataclass(frozen=True)
class AuditResult:
    separation: float
    """The distance between the two sites' statistics, in standard deviations."""
    epsilon_lower_bound: float
    """From the error rates of a threshold test, at 95% confidence."""


def audit_budget(
    definition: Definition,
    model: Model,
    settings: Settings,
    dataset: Dataset,
    budget: PrivacyBudget,
    trial_count: int,
) -> AuditResult:
    """Release each site's sums `trial_count` times. The first rows become one extreme subject."""
    is_canary = np.arange(dataset.row_count) < _CANARY_ROW_COUNT
    extremes = {name: 1 if task.type == "binary" else 1e9 for name, task in settings.tasks.items()}
    dataset = dataclasses.replace(
        dataset,
        features=np.where(is_canary[:, None, None], VALUE_LIMIT, dataset.features[:]),
        labels={name: np.where(is_canary, extremes[name], labels) for name, labels in dataset.labels.items()},
        subject_ids=np.where(is_canary, -1, dataset.subject_ids),
    )
    sites = [
        SiteDataset.split_at(data, data.row_count) for data in (dataset.select_rows(~is_canary), dataset)
    ]
    head = np.r_[np.full(definition.layout.head_size - 1, 1e-3), -5].astype(
        np.float32
    )  # Maximizes its error.
    federation = InProcessFederation(definition, model, settings=settings, datasets={"site": sites[0]})
    assignment = create_assignment(federation.open_round(), "site", seconds_remaining=0)
    model = Model(model.encoder, dict.fromkeys(dataset.labels, head), dict.fromkeys(dataset.labels, head))
    policy = Policy(minimum_subject_count=0, privacy_budget=budget, permitted_encoder=definition.encoder)
    configuration = SiteConfiguration(
        data_directory=Path(), policy=policy, resources=ResourceSettings(device="cpu")
    )

    def observe_sums(site: SiteDataset) -> np.ndarray:
        """Return what the trainer gives to the ledger. The update is a function of the ledger's result."""
        data = apply_policy(policy, site, settings.tasks, secret_seed=bytes(32))
        observed = []
        data.ledger.release_sums = lambda sums, cost: observed.append(sums) or sums
        admission = dataclasses.replace(data.admission, label_counts=counts, noisy_counts=counts)
        SiteTrainer(configuration, definition, dataclasses.replace(data, admission=admission)).run_round(
            model, assignment
        )
        return observed[0]

    counts = dict.fromkeys(dataset.labels, dataset.row_count)
    sums = [observe_sums(site) for site in sites]
    direction = sums[1] - sums[0]  # The likelihood-ratio test of an observer who knows all of the data.
    absent, present = (
        np.array(
            [
                PrivacyLedger(budget, secret_seed=derive_site_seed(seed, "site")).release_sums(
                    values, budget.round_cost
                )
                @ direction
                for seed in range(trial_count)
            ]
        )
        for values in sums
    )
    threshold = sums[0] @ direction + 2 * np.linalg.norm(direction) / budget.round_cost**0.5
    false_positives, true_positives = (
        binomtest(int((values > threshold).sum()), trial_count).proportion_ci()
        for values in (absent, present)
    )
    return AuditResult(
        separation=(present.mean() - absent.mean()) / np.sqrt((present.var() + absent.var()) / 2),
        epsilon_lower_bound=np.log(max((true_positives.low - budget.delta) / false_positives.high, 1)),
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cohort", type=Path)
    parser.add_argument("--trial-count", type=int, default=10_000)
    options = parser.parse_args()
    torch.set_num_threads(1)
    cohort = load_cohort(options.cohort)
    for epsilon in (1, 3, 8):
        limit = PrivacyBudget(epsilon=epsilon, round_count=1)
        rows = cohort.test.select_rows(slice(_CANARY_ROW_COUNT + 300))
        result = audit_budget(
            cohort.definition, cohort.initial_model, cohort.settings, rows, limit, options.trial_count
        )
        print(
            f"epsilon {epsilon}: {result}; the accounting allows a separation of {limit.round_cost**0.5:.3f}"
        )
