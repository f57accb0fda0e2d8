"""A federation's multiclass, ordinal and time-to-event heads against pooled baselines.

    python -m benchmarks.task_types cohorts/physionet-2012 --seeds 1 2 3

Each run has the default settings, policy, masks and noise. A score is a macro AUROC or a concordance.
`linear` and `boosting` fit each output by itself. `shared` is a logistic regression whose outputs differ only
in their bias: proportional odds for an ordinal task, and proportional hazards.
"""

import argparse
import dataclasses
import json
from pathlib import Path

import numpy as np
import torch
from msgspec.structs import replace
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import log_loss
from sklearn.preprocessing import StandardScaler

from benchmarks.quality.boosting import compute_boosting_outputs
from benchmarks.quality.cohort import Cohort, load_cohort
from benchmarks.quality.tabular import compute_linear_outputs
from mtfed.data.dataset import SiteDataset
from mtfed.data.labels.outputs import split_labels
from mtfed.model.evaluation import evaluate_model, score_outputs
from mtfed.protocol.outputs import group_outputs
from mtfed.simulation.in_process import InProcessFederation
from mtfed.site.configuration import Policy
from mtfed.site.privacy_budget import PrivacyBudget
from mtfed.tasks import split_tasks

_INVERSE_PENALTIES = np.logspace(-4, -1, 7)
_INDICATOR_SCALE = 30
"""It nearly exempts the outputs' biases from the penalty."""


def split_cohort(cohort: Cohort) -> Cohort:
    """Return `cohort` with a binary task for each output."""
    tasks = cohort.settings.tasks
    sites = {
        site_id: SiteDataset(split_labels(site.training, tasks), split_labels(site.validation, tasks))
        for site_id, site in cohort.sites.items()
    }
    settings = replace(cohort.settings, tasks=split_tasks(tasks))
    labels = dict.fromkeys(settings.tasks, np.zeros(cohort.test.row_count, np.float32))  # To score every row.
    return dataclasses.replace(
        cohort, settings=settings, sites=sites, test=dataclasses.replace(cohort.test, labels=labels)
    )


def compute_shared_outputs(cohort: Cohort, names: list[str]) -> dict[str, np.ndarray]:
    training, validation = cohort.pool_sites()
    scaler = StandardScaler().fit(training.features.reshape(len(training.features), -1))

    def stack_outputs(features: np.ndarray) -> np.ndarray:
        inputs = scaler.transform(np.asarray(features).reshape(len(features), -1))
        indicators = _INDICATOR_SCALE * np.eye(len(names)).repeat(len(inputs), axis=0)
        return np.c_[np.tile(inputs, (len(names), 1)), indicators]

    problems = []
    for rows in (training, validation):
        targets = np.concatenate([rows.targets[name] for name in names])
        problems.append((stack_outputs(rows.features)[~np.isnan(targets)], targets[~np.isnan(targets)]))
    model = min(
        (LogisticRegression(C=value, max_iter=2000).fit(*problems[0]) for value in _INVERSE_PENALTIES),
        key=lambda model: log_loss(problems[1][1], model.predict_proba(problems[1][0])),
    )
    outputs = model.decision_function(stack_outputs(cohort.test.features))
    return dict(zip(names, outputs.reshape(len(names), -1), strict=True))


def score_baselines(cohort: Cohort) -> dict[str, dict[str, float | None]]:
    tasks, split = cohort.settings.tasks, split_cohort(cohort)
    baselines = {
        "linear": compute_linear_outputs(split),
        "boosting": compute_boosting_outputs(split),
        "shared": {},
    }
    for task, settings in tasks.items():
        if settings.type in ("ordinal", "time_to_event"):
            baselines["shared"] |= compute_shared_outputs(split, list(split_tasks({task: settings})))
    scores = {}
    for name, outputs in baselines.items():
        joined = {task: np.column_stack(parts).squeeze() for task, parts in group_outputs(outputs).items()}
        scores[name] = {task: item.auroc for task, item in score_outputs(joined, tasks, cohort.test).items()}
    return scores


def score_federation(cohort: Cohort, epsilon: float | None) -> dict[str, object]:
    policy = Policy(privacy_budget=PrivacyBudget(epsilon=epsilon) if epsilon else None)
    federation = InProcessFederation(
        cohort.definition,
        cohort.initial_model,
        settings=cohort.settings,
        datasets=cohort.sites,
        policy=policy,
    )
    while not (federation.state.cycle and federation.state.cycle.has_ended):
        federation.run_round()
    metrics = evaluate_model(cohort.definition, federation.model, cohort.settings.tasks, cohort.test)
    return {
        "federation": {task: item.auroc for task, item in metrics.items()},
        "calibration_error": {task: item.calibration_error for task, item in metrics.items()},
        "reported": {task: item.summary.score for task, item in federation.state.validations.items()},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cohort", type=Path)
    parser.add_argument("--seeds", nargs="*", type=int, default=[1])
    parser.add_argument("--epsilon", type=float, help="every site's privacy budget")
    parser.add_argument("--no-baselines", action="store_true")
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    for seed in arguments.seeds:
        result = score_federation(load_cohort(arguments.cohort, seed=seed), arguments.epsilon)
        print(json.dumps({"seed": seed} | result), flush=True)
    if not arguments.no_baselines:
        print(json.dumps(score_baselines(load_cohort(arguments.cohort))))


if __name__ == "__main__":
    main()
