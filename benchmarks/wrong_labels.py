"""What one site's inverted labels cost, and how often the label check names a correct site.

    python -m benchmarks.wrong_labels cohorts/natural-12 --seeds 1 2 3

Each cohort first trains unchanged. Then each task has its labels inverted at its largest and at its median
site among those with under a third of its labels: from the first round, or with `--converged` after the first
cycle. Every run has the default settings, policy, masks and noise, and is paired with the unchanged one.
"""

import argparse
import dataclasses
import functools
import json
import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import torch

from benchmarks.quality.cohort import Cohort, load_cohort
from mtfed.data.dataset import Dataset, SiteDataset
from mtfed.protocol.errors import RoundRefusedError
from mtfed.simulation.in_process import InProcessFederation
from mtfed.site.configuration import Policy
from mtfed.site.privacy_budget import PrivacyBudget
from mtfed.site.rounds.declines import DeclineError

_MAXIMUM_ROUND_COUNT = 120
_IDLE_ROUND_COUNT = 4
"""A run ends after this many consecutive rounds outside a cycle, in which a change could have started one."""


@dataclasses.dataclass(frozen=True)
class Case:
    directory: Path
    seed: int
    epsilon: float | None
    task: str | None = None
    site_id: str | None = None
    is_converged: bool = False
    is_control: bool = False
    """Whether the site lacks the task's labels, in place of inverting them."""


@functools.lru_cache(maxsize=1)
def _load_cohort(directory: Path, seed: int) -> Cohort:
    torch.set_num_threads(1)
    return load_cohort(directory, seed=seed)


def invert_labels(dataset: SiteDataset, task: str, *, is_binary: bool) -> SiteDataset:
    """Swap the classes, or reverse the order of a regression's labels, which keeps their distribution."""

    def invert_part(part: Dataset) -> Dataset:
        labels = part.labels[task].copy()
        order = np.argsort(labels)[: np.count_nonzero(~np.isnan(labels))]
        labels[order] = 1 - labels[order] if is_binary else labels[order[::-1]]
        return dataclasses.replace(part, labels={**part.labels, task: labels})

    return dataclasses.replace(
        dataset, training=invert_part(dataset.training), validation=invert_part(dataset.validation)
    )


def run_case(case: Case) -> dict[str, object]:
    cohort, alarms = _load_cohort(case.directory, case.seed), {}
    budget = PrivacyBudget(epsilon=case.epsilon) if case.epsilon else None
    federation = InProcessFederation(
        cohort.definition,
        cohort.initial_model,
        settings=cohort.settings,
        datasets=cohort.sites,
        policy=Policy(privacy_budget=budget),
    )

    def run_until_idle() -> None:
        idle_count = 0
        for _ in range(_MAXIMUM_ROUND_COUNT):
            try:
                federation.run_round()
            except RoundRefusedError:
                continue
            except DeclineError:  # The privacy budgets are spent.
                return
            for site_id, tasks in federation.withheld_tasks.items():
                for task in tasks:
                    alarms.setdefault(f"{site_id}/{task}", []).append(federation.manifest.version)
            assert federation.state.cycle is not None
            idle_count = idle_count + 1 if federation.state.cycle.has_ended else 0
            if idle_count == _IDLE_ROUND_COUNT:
                return

    if case.is_control:
        site = cohort.sites[case.site_id]
        parts = [
            dataclasses.replace(
                part, labels={name: labels for name, labels in part.labels.items() if name != case.task}
            )
            for part in (site.training, site.validation)
        ]
        federation.set_dataset(case.site_id, SiteDataset(*parts))
    if case.is_converged:
        run_until_idle()
    first_version = federation.manifest.version + 1
    if case.task and case.site_id and not case.is_control:
        is_binary = cohort.settings.tasks[case.task].type == "binary"
        federation.set_dataset(
            case.site_id, invert_labels(cohort.sites[case.site_id], case.task, is_binary=is_binary)
        )
    run_until_idle()
    versions = alarms.pop(f"{case.site_id}/{case.task}", None)
    return {
        "scores": cohort.score_model(federation.model),
        "detection_round": versions and versions[0] - first_version + 1,
        "is_withheld": bool(versions and versions[-1] == federation.manifest.version),
        "false_alarms": {pair: len(versions) for pair, versions in alarms.items()},
        "pair_count": sum(map(len, federation.label_counts.values())),
        "version": federation.manifest.version,
        "outcome": federation.state.cycle and federation.state.cycle.outcome,
    }


def list_inversions(clean: Case, tasks: list[str], ranks: list[str]) -> list[tuple[Case, float]]:
    """Return each case with its site's share of the task's labels."""
    cohort, cases = _load_cohort(clean.directory, clean.seed), []
    for task in tasks or cohort.settings.tasks:
        counts = {
            site_id: count
            for site_id, site in cohort.sites.items()
            if (count := site.training.get_label_counts().get(task))
        }
        shares = {site_id: count / sum(counts.values()) for site_id, count in counts.items()}
        site_ids = sorted((site_id for site_id in shares if shares[site_id] < 1 / 3), key=shares.__getitem__)
        for rank in ranks if site_ids else ():
            site_id = site_ids[-1 if rank == "largest" else len(site_ids) // 2]
            cases.append((dataclasses.replace(clean, task=task, site_id=site_id), shares[site_id]))
    return cases


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cohorts", nargs="+", type=Path)
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--tasks", nargs="+", default=[], help="default: all")
    parser.add_argument("--ranks", nargs="*", choices=["largest", "median"], default=["largest", "median"])
    parser.add_argument("--converged", action="store_true")
    parser.add_argument(
        "--control", action="store_true", help="remove the labels, to show what they are worth"
    )
    parser.add_argument("--epsilon", type=float, help="every site's privacy budget")
    parser.add_argument("--worker-count", type=int, default=4)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.worker_count, mp_context=multiprocessing.get_context("spawn")) as pool:
        runs = []
        for clean in (
            Case(path, seed, arguments.epsilon) for path in arguments.cohorts for seed in arguments.seeds
        ):
            for case, share in [(clean, 0.0), *list_inversions(clean, arguments.tasks, arguments.ranks)]:
                case = dataclasses.replace(
                    case,
                    is_converged=arguments.converged and case is not clean,
                    is_control=arguments.control and case is not clean,
                )
                runs.append((case, share, pool.submit(run_case, case)))
        clean_scores: dict[str, float] = {}
        for case, share, future in runs:
            result = future.result()
            scores: dict[str, float] = result.pop("scores")  # type: ignore[assignment]
            row: dict[str, object] = {"cohort": case.directory.name, "seed": case.seed}
            if case.task is None:
                clean_scores = scores
            else:
                losses = {task: round(score - scores.get(task, 0), 4) for task, score in clean_scores.items()}
                row |= {"task": case.task, "site": case.site_id, "share": round(share, 2)}
                row |= {"loss": losses.pop(case.task), "largest_other_loss": max(losses.values(), default=0)}
            print(json.dumps(row | result), flush=True)


if __name__ == "__main__":
    main()
