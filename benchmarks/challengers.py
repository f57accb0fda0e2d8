"""`python -m benchmarks.challengers RESULTS.jsonl`: how a later cycle ends, against a new federation.

Each acceptance configuration trains a first cycle on earlier data, and then gets all of its data.
The command appends the missing results to the file, and prints a table of all that it has.
"""

import contextlib
import dataclasses
import functools
import itertools
import json
import multiprocessing
from collections import defaultdict
from pathlib import Path
from statistics import fmean
from typing import Annotated, Any

import numpy as np
import torch
import typer
from msgspec.structs import replace

from benchmarks.acceptance.configurations import create_cohort, draw_configuration
from benchmarks.acceptance.measurement import measure_head
from benchmarks.quality.cohort import Cohort, load_cohort
from mtfed.codec import Model
from mtfed.data.dataset import Dataset, SiteDataset
from mtfed.learning.state import format_state
from mtfed.protocol.errors import RoundRefusedError
from mtfed.simulation.in_process import InProcessFederation
from mtfed.site.configuration import Policy
from mtfed.site.privacy_budget import PrivacyBudget

EVENTS = ("pilot", "growth", "labels", "codes", "request")
_MAXIMUM_ROUND_COUNT = 60
_MAXIMUM_VALUE_COUNT = 400_000
_MAXIMUM_SITE_COUNT = 10
"""A configuration with more subjects times codes, or with more sites, is skipped to bound the time."""


def create_earlier_rows(rows: Dataset, event: str) -> Dataset:
    """Return a quarter or three quarters of `rows`, or all with a shuffled task or without two codes."""
    if event in ("pilot", "growth"):
        subject_indexes = np.unique(rows.subject_ids, return_inverse=True)[1]
        return rows.select_rows(subject_indexes % 4 < (1 if event == "pilot" else 3))
    if event == "labels":
        task = min(rows.labels)
        labels = rows.labels[task].copy()
        labels[~np.isnan(labels)] = np.random.default_rng(0).permutation(labels[~np.isnan(labels)])
        return dataclasses.replace(rows, labels={**rows.labels, task: labels})
    if event == "request":
        return rows
    features = rows.features[np.arange(rows.row_count)]
    features[:, :2] = 0
    return dataclasses.replace(rows, features=features)


def run_cycle(federation: InProcessFederation) -> Model | None:
    """Run the cycle that is due, and return its last challenger."""
    challenger = None
    for index in range(_MAXIMUM_ROUND_COUNT):
        with contextlib.suppress(RoundRefusedError):
            federation.run_round()
        challenger, cycle = federation.model.challenger or challenger, federation.state.cycle
        if index > 1 and cycle and cycle.has_ended:
            break
    return challenger


def measure_skills(cohort: Cohort, model: Model) -> dict[str, float]:
    return {
        task: measure_head(cohort.settings.tasks[task], outputs, cohort.test.labels[task])["skill"]
        for task, outputs in cohort.compute_outputs(model).items()
    }


def measure_seed(
    seed: int, *, directory: Path | None, epsilon: float | None, compares_warm_start: bool
) -> dict[str, Any]:
    torch.set_num_threads(1)
    cohort = load_cohort(directory, seed=seed) if directory else create_cohort(draw_configuration(seed))
    event = EVENTS[seed % len(EVENTS)]
    policy = Policy(privacy_budget=PrivacyBudget(epsilon=epsilon, round_count=70) if epsilon else None)
    earlier_sites = {
        site_id: SiteDataset(*(create_earlier_rows(rows, event) for rows in (site.training, site.validation)))
        for site_id, site in cohort.sites.items()
    }
    create_federation = functools.partial(
        InProcessFederation, cohort.definition, cohort.initial_model, settings=cohort.settings, policy=policy
    )
    control = create_federation(datasets=cohort.sites)
    control.open_round()  # Other round numbers give other noise than the first cycle's on the same data.
    if not any(control.label_counts.values()):
        return {"seed": seed}
    run_cycle(control)
    result: dict[str, Any] = {"seed": seed, "event": event, "new": measure_skills(cohort, control.model)}
    for name in ("restart", "warm")[: 1 + compares_warm_start]:
        federation = create_federation(datasets=earlier_sites)
        if not any(federation.label_counts.values()):
            return {"seed": seed}
        run_cycle(federation)
        result["incumbent"] = measure_skills(cohort, federation.model)
        for site_id, site in cohort.sites.items():
            federation.set_dataset(site_id, site)
        federation.retraining_count += event == "request" or epsilon is not None
        state = replace(federation.state, incomplete_count=2 * (name == "warm"))
        federation.manifest = replace(federation.manifest, learning_state=format_state(state))
        challenger, cycle = run_cycle(federation), federation.state.cycle
        assert cycle is not None
        result[name] = {
            "outcome": cycle.outcome,
            "changed_tasks": cycle.changed_tasks,
            "gains": {task: (gain.value, gain.standard_error) for task, gain in cycle.gains.items()},
            "challenger": measure_skills(cohort, challenger or federation.model),
            "served": measure_skills(cohort, federation.model),
        }
    return result


def print_table(results: list[dict[str, Any]]) -> None:
    """Print the mean skills in thousandths, and the served heads that are 0.02 below or above a new one's."""
    rows = defaultdict(list)
    for result, name in itertools.product(results, ("restart", "warm")):
        for task, skill in result["new"].items() if name in result else ():
            later = result[name]
            skills = [
                item.get(task, 0) for item in (result["incumbent"], later["challenger"], later["served"])
            ]
            for event in (result["event"], "all"):
                rows[name, event].append((skill, *skills, later["outcome"] == "promoted"))
    print("| Start | Event | Heads | New | Incumbent | Challenger | Served | Promoted | Below | Above |")
    for (name, event), items in sorted(rows.items()):
        *means, promoted = (fmean(column) for column in zip(*items, strict=True))
        differences = np.array([served - new for new, _, _, served, _ in items])
        cells = [name, event, len(items), *(round(1000 * mean) for mean in means), f"{promoted:.0%}"]
        print("|", " | ".join(map(str, [*cells, sum(differences < -0.02), sum(differences > 0.02)])), "|")


def main(
    results_path: Path,
    first_seed: int = 2000,
    seed_count: int = 40,
    epsilon: Annotated[float | None, typer.Option(help="Give every site this privacy budget.")] = None,
    compares_warm_start: Annotated[bool, typer.Option("--warm", help="Also continue the incumbent.")] = False,
    cohort_directory: Annotated[Path | None, typer.Option(help="Use it for every seed.")] = None,
    process_count: int = 4,
) -> None:
    results_path.touch()
    known_seeds = {json.loads(line)["seed"] for line in results_path.read_text().splitlines()}
    configurations = map(draw_configuration, itertools.count(first_seed))
    seeds = (
        item.seed
        for item in configurations
        if sum(item.site_sizes) * item.code_count < _MAXIMUM_VALUE_COUNT
        and len(item.site_sizes) <= _MAXIMUM_SITE_COUNT
    )
    if cohort_directory:
        seeds = (seed for seed in itertools.count(first_seed))
    measure = functools.partial(
        measure_seed, directory=cohort_directory, epsilon=epsilon, compares_warm_start=compares_warm_start
    )
    with multiprocessing.get_context("spawn").Pool(process_count) as pool, results_path.open("a") as file:
        for result in pool.imap_unordered(
            measure, sorted(set(itertools.islice(seeds, seed_count)) - known_seeds)
        ):
            print(json.dumps(result), file=file, flush=True)
    results = map(json.loads, results_path.read_text().splitlines())
    print_table([result for result in results if "event" in result])


if __name__ == "__main__":
    typer.run(main)
