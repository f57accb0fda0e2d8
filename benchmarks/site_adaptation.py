"""Each site's adapted heads against the shared ones and a local linear model, on its own test subjects.

python -m benchmarks.site_adaptation COHORT... [--seeds 4 5 6] [--process-count 3]

A cohort has federation.toml, sites/, test/, and subjects.parquet with each test subject's `subject_id` and
`site`. A pair is a site and one of its tasks. A pair whose test labels are all equal is omitted, and where
no linear model can be fitted, the local model is a constant.
"""

import argparse
import dataclasses
import functools
import multiprocessing
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import polars as pl
import torch
from scipy.stats import binom
from threadpoolctl import threadpool_limits

from benchmarks.quality.cohort import Cohort, load_cohort
from benchmarks.quality.scoring import compute_loss, measure_outputs, standardize_labels
from benchmarks.quality.tabular import measure_linear_baseline
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.evaluation import compute_outputs
from mtfed.model.inference.adaptation import adapt_export
from mtfed.model.inference.export import Export
from mtfed.simulation.in_process import InProcessFederation

RATIO_LIMITS = (0.8, 1.25)
MINIMUM_POSITIVE_COUNT = 20
"""Positive test subjects of a pair whose predicted over observed risk is judged."""
FEW_POSITIVES_COUNT = 5
"""A pair with fewer positive training subjects is also summarized separately."""


def iterate_site_cohorts(directory: Path, cohort: Cohort) -> Iterator[tuple[str, Cohort]]:
    """Yield each site as a cohort of its own, with the test subjects that belong to it."""
    subjects = pl.read_parquet(directory / "subjects.parquet")
    for site, dataset in cohort.sites.items():
        is_local = np.isin(cohort.test.subject_ids, subjects.filter(site=site)["subject_id"].to_numpy())
        yield site, dataclasses.replace(cohort, sites={site: dataset}, test=cohort.test.select_rows(is_local))


def measure_local_models(directory: Path) -> pl.DataFrame:
    with threadpool_limits(1):
        return pl.DataFrame(
            {"site": site, "task": task, "local_score": result.score}
            for site, cohort in iterate_site_cohorts(directory, load_cohort(directory))
            if cohort.sites[site].validation.row_count and cohort.test.row_count
            for task, result in measure_linear_baseline(cohort).items()
        )


def measure_federation(directory: Path, seed: int, *, round_count: int) -> pl.DataFrame:
    torch.set_num_threads(1)
    cohort = load_cohort(directory, seed=seed)
    federation = InProcessFederation(
        cohort.definition,
        cohort.initial_model,
        settings=cohort.settings,
        datasets=cohort.sites,
    )
    for _ in range(round_count):
        federation.run_round()
        if federation.state.cycle.has_ended and not federation.state.cycle.next_reason:
            break
    shared = Export(cohort.definition, federation.manifest, federation.model)
    encoder, tasks, pairs = load_encoder(cohort.definition, device="cpu"), cohort.settings.tasks, {}
    for site, site_cohort in iterate_site_cohorts(directory, cohort):
        training, test = cohort.sites[site].training, site_cohort.test
        exports = {"shared": shared, "adapted": adapt_export(shared, cohort.sites[site], device="cpu")}
        for name, export in exports.items():
            matrix = compute_outputs(encoder, export.model, training.labels, test.features)
            outputs = dict(zip(training.labels, matrix.T, strict=True))
            for task, result in measure_outputs(outputs, test.labels, tasks).items():
                targets = standardize_labels(test.labels[task], tasks[task])
                pairs.setdefault((site, task), {}).update(
                    {
                        "is_binary": tasks[task].type == "binary",
                        "training_positives": len(set(training.subject_ids[training.labels[task] == 1])),
                        "test_positives": len(set(test.subject_ids[test.labels[task] == 1])),
                        "test_subjects": len(set(test.subject_ids[~np.isnan(targets)])),
                        f"{name}_score": result.score,
                        f"{name}_ratio": result.risk_ratio,
                        f"{name}_loss": compute_loss(outputs[task], targets, tasks[task]),
                    }
                )
    return pl.DataFrame({"site": site, "task": task} | values for (site, task), values in pairs.items())


def estimate_attainable_count(pairs: pl.DataFrame) -> float:
    """Return the expected number of `pairs` within `RATIO_LIMITS` if each site's true rate were predicted."""
    positives, subjects = pairs["test_positives"].to_numpy(), pairs["test_subjects"].to_numpy()
    counts = binom(subjects, positives / subjects)
    lowest, highest = np.ceil(positives / RATIO_LIMITS[1]), np.floor(positives / RATIO_LIMITS[0])
    return float((counts.cdf(highest) - counts.cdf(lowest - 1)).sum())


def print_summary(pairs: pl.DataFrame) -> None:
    binary = pairs.filter("is_binary").with_columns(pl.col("local_score").fill_null(0.5))
    groups = {
        "AUROC": binary,
        f"AUROC, under {FEW_POSITIVES_COUNT} training positives": binary.filter(
            pl.col("training_positives") < FEW_POSITIVES_COUNT
        ),
        "R²": pairs.filter(~pl.col("is_binary")).with_columns(pl.col("local_score").fill_null(0.0)),
    }
    for title, group in groups.items():
        if group.height:
            means = group.mean().row(0, named=True)
            error = (group["adapted_score"] - group["shared_score"]).to_numpy().std() / group.height**0.5
            print(
                f"  {title} ({group.height} pairs): adapted {means['adapted_score']:.4f}, shared "
                f"{means['shared_score']:.4f} (paired standard error {error:.4f}), "
                f"local linear {means['local_score']:.4f}; "
                f"loss adapted {means['adapted_loss']:.4f}, shared {means['shared_loss']:.4f}"
            )
    judged = binary.filter(pl.col("test_positives") >= MINIMUM_POSITIVE_COUNT)
    if judged.height:
        adapted, shared = (
            judged[f"{name}_ratio"].is_between(*RATIO_LIMITS).sum() for name in ("adapted", "shared")
        )
        print(
            f"  Predicted over observed in {RATIO_LIMITS} ({judged.height} pairs): adapted {adapted}, "
            f"shared {shared}, expected with the true rates {estimate_attainable_count(judged):.1f}"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cohort_directories", type=Path, nargs="+")
    parser.add_argument("--seeds", type=int, nargs="+", default=[4, 5, 6], help="0 to 3 informed the design")
    parser.add_argument("--round-count", type=int, default=100, help="a run also ends with its cycle")
    parser.add_argument("--process-count", type=int, default=3)
    arguments = parser.parse_args()
    measure_seed = functools.partial(measure_federation, round_count=arguments.round_count)
    with ProcessPoolExecutor(arguments.process_count, multiprocessing.get_context("spawn")) as executor:
        for directory in arguments.cohort_directories:
            load_cohort(directory)  # Fills the feature cache that the processes share.
            runs = {seed: executor.submit(measure_seed, directory, seed) for seed in arguments.seeds}
            local_scores = executor.submit(measure_local_models, directory).result()
            for seed, run in runs.items():
                pairs = run.result().join(local_scores, on=["site", "task"], how="left")
                print(f"{directory}, seed {seed}:")
                print_summary(pairs)


if __name__ == "__main__":
    main()
