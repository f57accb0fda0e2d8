"""Measures the exposure of one subject. docs/privacy.md describes the method and the columns.

python -m benchmarks.exposure COHORT --trial-count 20 --round-count 20
"""

import argparse
import contextlib
import itertools
import multiprocessing
from pathlib import Path

import numpy as np
import torch
from msgspec.structs import replace
from sklearn.metrics import roc_auc_score

from benchmarks.exposure.cases import CASES, POLICIES, Trial, create_trial
from benchmarks.exposure.observer import Observer
from benchmarks.quality.cohort import load_cohort
from mtfed.aggregation.planning import create_assignment
from mtfed.aggregation.updates import encode_update
from mtfed.data.dataset import Dataset
from mtfed.protocol.base import decode
from mtfed.protocol.rounds import Update
from mtfed.protocol.site_api import DeclineReason
from mtfed.simulation.in_process import InProcessFederation, derive_site_seed
from mtfed.site.configuration import Policy, ResourceSettings, SiteConfiguration
from mtfed.site.training import DeclineError, SiteTrainer, apply_policy

VERSION_COUNT = 8
PARTS = ("encoder", "encoder_cosine", "head", "training_head", "correlations")


class Experiment:
    """Trains the cohort's own sites once. The trials' sites train on its versions, and do not change them."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        self._arguments = arguments
        self._cohort = cohort = load_cohort(arguments.cohort)
        federation = InProcessFederation(
            cohort.definition,
            cohort.initial_model,
            settings=cohort.settings,
            datasets=cohort.sites,
        )
        self._models, self._assignments = [], []
        for _ in range(VERSION_COUNT):
            federation.run_round()
            plan = federation.open_round()
            self._models.append(federation.model)
            self._assignments.append(
                create_assignment(cohort.definition, plan, min(plan.members), seconds_remaining=0)
            )
        tasks, test = (arguments.binary_task, arguments.regression_task), cohort.test
        rows = np.flatnonzero(~np.isnan(test.labels[tasks[0]] + test.labels[tasks[1]]))
        rows = rows[np.unique(test.subject_ids[rows], return_index=True)[1]][: arguments.candidate_count]
        test = test.select_rows(rows)
        self.population = Dataset(test.features[:], test.labels, test.subject_ids, test.prediction_times)
        self._observers = {
            task: Observer(cohort.definition, self._models, task, self.population.features) for task in tasks
        }

    def run_trial(self, case: str, policy: str, includes_target: bool, seed: int) -> dict[str, float] | None:
        """Return the trial's statistics, or None if the site sends no update."""
        is_binary = CASES[case].positive_count is not None
        task = self._arguments.binary_task if is_binary else self._arguments.regression_task
        settings = self._cohort.settings.tasks[task]
        trial = create_trial(
            CASES[case], self.population, task, settings, seed=seed, includes_target=includes_target
        )
        updates = self._collect_updates(
            trial, task, POLICIES[policy], derive_site_seed(seed, str(includes_target))
        )
        if not updates:
            return None
        observer, labels = self._observers[task], self.population.labels[task]
        sums = observer.sum_updates(updates)
        result = {
            "code": observer.score_code(sums, trial.rarest_code),
            "squared_error": sums["squared_error"],
        }
        is_member = np.isin(np.arange(len(labels)), trial.members)
        for part, scores in observer.score_candidates(sums).items():
            result[part] = (scores[~is_member] > scores[trial.target]).mean()
            # Members are compared with non-members of the same label, which alone tells nothing.
            for label, sign in ((0, -1), (1, 1)) if is_binary else ():
                rows = labels == label
                result[f"{part} {label}"] = roc_auc_score(is_member[rows], sign * scores[rows])
        return result

    def _collect_updates(self, trial: Trial, task: str, policy: Policy, secret_seed: bytes) -> list[Update]:
        definition = self._cohort.definition
        configuration = SiteConfiguration(
            data_directory=Path(), policy=policy, resources=ResourceSettings(device="cpu")
        )
        trainer = SiteTrainer(
            configuration, definition, apply_policy(policy, trial.site, secret_seed=secret_seed)
        )
        updates = []
        for index in range(self._arguments.round_count):
            version = min(index, VERSION_COUNT - 1)
            directive = replace(self._assignments[version].directive, loss_weights={task: 1.0})
            assignment = replace(self._assignments[version], round_number=index + 2, directive=directive)
            try:
                result = trainer.run_round(self._models[version], assignment)
            except DeclineError as error:
                if error.reason is not DeclineReason.POLICY:
                    raise
                break
            updates.append(decode(encode_update(definition, assignment, result, site_id="target"), Update))
        return updates


def format_cells(included: list[dict[str, float]], excluded: list[dict[str, float]]) -> list[str]:
    if not included or not excluded:
        return ["no update"]
    cells = [
        " / ".join(
            f"{np.mean([trial[part] < 0.01 for trial in trials]):.0%}" for trials in (included, excluded)
        )
        for part in PARTS
    ]
    is_included = [1] * len(included) + [0] * len(excluded)
    for key in ("code", "squared_error"):
        cells.append(f"{roc_auc_score(is_included, [trial[key] for trial in included + excluded]):.2f}")
    for label in (1, 0):
        with contextlib.suppress(KeyError):  # A regression task has no classes.
            cells.append(
                f"{max(np.mean([trial[f'{part} {label}'] for trial in included]) for part in PARTS):.2f}"
            )
    return cells


def run_trial(*arguments):
    return experiment.run_trial(*arguments)  # The forked workers inherit it.


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cohort", type=Path)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--policies", nargs="+", choices=POLICIES, default=["off", "default", "epsilon_3"])
    parser.add_argument("--binary-task", default="readmission")
    parser.add_argument("--regression-task", default="length_of_stay")
    parser.add_argument("--candidate-count", type=int, default=10_000)
    parser.add_argument("--trial-count", type=int, default=20)
    parser.add_argument("--round-count", type=int, default=1000, help=f"at least {VERSION_COUNT}")
    parser.add_argument("--process-count", type=int, default=1)
    options = parser.parse_args()
    if options.round_count < VERSION_COUNT:
        parser.error(f"--round-count is {options.round_count}; it must be at least {VERSION_COUNT}")
    torch.set_num_threads(1)
    experiment = Experiment(options)
    print(f"{experiment.population.row_count:,} candidates")
    print("case", "policy", *PARTS, "code", "squared_error", "positives", "negatives", sep=" | ", flush=True)
    with multiprocessing.get_context("fork").Pool(options.process_count) as pool:
        for names in itertools.product(options.cases, options.policies):
            jobs = [(*names, flag, seed) for seed in range(options.trial_count) for flag in (True, False)]
            results = pool.starmap(run_trial, jobs, chunksize=1)
            cells = format_cells(*(list(filter(None, results[start::2])) for start in (0, 1)))
            print(*names, *cells, sep=" | ", flush=True)
