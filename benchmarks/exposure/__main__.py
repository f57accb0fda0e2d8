"""Measures what masked rounds reveal about membership. docs/privacy.md describes the method and the columns.

python -m benchmarks.exposure COHORT --seed 0 1 2 --process-count 3
"""

import argparse
import itertools
import multiprocessing
import pickle
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import torch
from msgspec.structs import replace
from scipy.stats import norm, rankdata

from benchmarks.exposure.held_out_observer import HeldOutObserver
from benchmarks.exposure.observer import VERSIONS, Observer, RoundScores, Scores
from benchmarks.exposure.probes import COMMON_TASK, NON_MEMBER_COUNT, RARE_TASK, TASKS, Design, add_probes
from benchmarks.exposure.recording import RoundRecord, record_cycles
from benchmarks.exposure.validation_observer import ValidationObserver
from benchmarks.quality.cohort import Cohort, load_cohort
from mtfed.data.dataset import SiteDataset
from mtfed.protocol.definition import Definition
from mtfed.simulation.in_process import InProcessFederation
from mtfed.site.configuration import Policy

_FOLD_COUNT = 8


@dataclass(frozen=True)
class SiteScores:
    scores: Scores
    targets: np.ndarray
    """Their indexes among the candidates, which begin with the non-members."""


def measure_aurocs(sites: Sequence[SiteScores]) -> dict[str, float]:
    """Return the AUROC of each sum's best variant, and of a cross-validated combination of all variants."""
    statistics = sorted(set.intersection(*(set(site.scores) for site in sites)))
    # `[site, candidate, statistic]`, as normal quantiles.
    ranks = rankdata([[site.scores[key] for key in statistics] for site in sites], axis=2).swapaxes(1, 2)
    quantiles = norm.ppf(ranks / (ranks.shape[1] + 1))
    others = quantiles[:, :NON_MEMBER_COUNT]
    site_indexes = np.concatenate([[index] * len(site.targets) for index, site in enumerate(sites)]).astype(
        int
    )
    members = quantiles[site_indexes, np.concatenate([site.targets for site in sites])]
    aurocs: dict[str, float] = defaultdict(float)
    for (name, _), auroc in zip(
        statistics, (others[site_indexes] < members[:, None]).mean((0, 1)), strict=True
    ):
        aurocs[name] = max(aurocs[name], auroc)
    covariance = np.atleast_2d(np.cov(others.reshape(-1, len(statistics)).T)) + np.eye(len(statistics))
    folds, fractions = np.arange(len(members)) % _FOLD_COUNT, []
    for member, site_index, fold in zip(members, site_indexes, folds, strict=True):
        weights = np.linalg.solve(covariance, members[folds != fold].mean(0).clip(min=0))
        fractions.append((others[site_index] @ weights < member @ weights).mean())
    return aurocs | {"combined": np.mean(fractions)}


def print_group(label: str, sites: Sequence[SiteScores]) -> None:
    """The control takes non-members for the targets, to show the gain from choosing the best statistic."""
    generator, aurocs = np.random.default_rng(0), measure_aurocs(sites)
    controls = [
        SiteScores(site.scores, generator.integers(NON_MEMBER_COUNT, size=len(site.targets)))
        for site in sites
    ]
    print(
        label,
        f"{sum(len(site.targets) for site in sites)} targets",
        f"best {max(aurocs.values()):.2f}",
        f"control {max(measure_aurocs(controls).values()):.2f}",
        ", ".join(f"{name} {auroc:.2f}" for name, auroc in aurocs.items()),
        sep=" | ",
        flush=True,
    )


def add_scores(site_id: str, rounds: Iterable[RoundScores]) -> Scores:
    totals: Scores = defaultdict(float)
    for scores in rounds:
        for key, values in (scores.common | scores.by_site.get(site_id, {})).items():
            totals[key] += values
    return totals


def record_rounds(
    cohort: Cohort, sites: dict[str, SiteDataset], design: Design, options: argparse.Namespace
) -> list[RoundRecord]:
    training = replace(cohort.settings.training, encoder_noise=options.encoder_noise)
    federation = InProcessFederation(
        cohort.definition,
        cohort.initial_model,
        settings=replace(cohort.settings, training=training),
        datasets=sites,
        policy=Policy(minimum_subject_count=options.minimum_subject_count, allows_reduced_encoder_noise=True),
    )
    rounds = record_cycles(
        federation,
        design.probes,
        cycle_count=options.cycle_count,
        single_absence_age=options.single_absence_age,
        process_count=options.process_count,
    )
    return list(rounds)


def score_round(index: int) -> RoundScores:
    return observer.score_round(index)  # The forked workers inherit it.


def score_probes(
    definition: Definition, design: Design, rounds: Sequence[RoundRecord], options: argparse.Namespace
) -> Iterator[tuple[str, SiteScores]]:
    """Yield each probe's scores in each period, with the label of their group."""
    global observer
    periods = defaultdict(list)
    for index, record in enumerate(rounds):
        periods[f"cycle {record.cycle_index + 1}"].append(index)
    print(", ".join(f"{name} has {len(indexes) - 1} rounds" for name, indexes in periods.items()))
    if len(periods) > 1:
        periods["all cycles"] = list(range(len(rounds)))
    for task, is_validation in (*((task, False) for task in TASKS), (COMMON_TASK, True)):
        probes = {site_id: probe for site_id, probe in design.probes.items() if probe.task == task}
        if not probes:
            continue
        if is_validation:
            observer = ValidationObserver(
                definition, design, rounds, has_noise=options.minimum_subject_count > 0
            )
        else:
            observer = Observer(definition, design, task, rounds)
            with multiprocessing.get_context("fork").Pool(options.process_count) as pool:
                round_scores = pool.map(score_round, range(len(rounds)), chunksize=1)
        held_out_observer = HeldOutObserver(definition, design, task, rounds, observer.candidates)
        for (period, indexes), (site_id, probe) in itertools.product(periods.items(), probes.items()):
            scores = held_out_observer.score_site(site_id, indexes, is_validation=is_validation)
            if is_validation:
                scores["validation sums", ""] = observer.score_site(site_id, indexes)
            else:
                scores |= add_scores(site_id, (round_scores[index] for index in indexes))
            targets = probe.validation_targets if is_validation else probe.targets
            label = f"{task}{' validation' * is_validation} | {period} | absences {probe.absence_count}"
            target_indexes = np.flatnonzero(np.isin(observer.candidates, targets))
            yield label, SiteScores(scores, target_indexes)
            if not is_validation:
                viewed = {key: values for key, values in scores.items() if key[0] == VERSIONS}
                yield f"{label} | a viewer", SiteScores(viewed, target_indexes)


def measure_seed(seed: int, options: argparse.Namespace) -> list[tuple[str, SiteScores]]:
    path = options.scores_directory and options.scores_directory / f"{seed}.pickle"
    if path and path.exists():
        return pickle.loads(path.read_bytes())
    cohort = load_cohort(options.cohort, encoder=options.encoder, seed=seed)
    sites, design = add_probes(cohort, options.probe_count, seed)
    rounds = record_rounds(cohort, sites, design, options)
    for test_scores in (cohort.score_model(record.served) for record in rounds if record.has_ended):
        mean_score = np.mean(list(test_scores.values()))
        print(f"mean test score {mean_score:.3f}, rare task {test_scores[RARE_TASK]:.3f}")
    scores = list(score_probes(cohort.definition, design, rounds, options))
    if path:
        path.write_bytes(pickle.dumps(scores))
    return scores


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cohort", type=Path)
    parser.add_argument("--seed", type=int, nargs="+", default=[0], help="their targets are pooled")
    parser.add_argument("--encoder", choices=["small", "40m"], help="by default, that of the cohort")
    parser.add_argument("--probe-count", type=int, default=24, help="for each number of absences")
    parser.add_argument("--cycle-count", type=int, default=3)
    parser.add_argument("--minimum-subject-count", type=int, default=Policy().minimum_subject_count)
    parser.add_argument("--encoder-noise", type=float, default=1.0, help="the setting training.encoder_noise")
    parser.add_argument(
        "--single-absence-age",
        type=int,
        default=9,
        help="the first single absence; it must be odd to keep the rare task's quorum",
    )
    parser.add_argument("--process-count", type=int, default=1)
    parser.add_argument("--scores-directory", type=Path, help="it keeps each seed's scores, for reuse")
    options = parser.parse_args()
    torch.set_num_threads(1)
    groups = defaultdict(list)
    for seed in options.seed:
        for label, scores in measure_seed(seed, options):
            groups[label].append(scores)
    for label, group in sorted(groups.items()):
        print_group(label, group)
