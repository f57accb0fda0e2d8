"""How often the intervals of `mtfed admin evaluate` cover the exact values of the pooled rows.

    python -m benchmarks.evaluation_coverage MODEL MEDS --site-count 12

Each trial takes a random fraction of the subjects, and adds the noise that the sum of that many sites has.
"""

import argparse
import math
from collections import defaultdict
from pathlib import Path

import numpy as np

import mtfed
from mtfed.aggregation.planning import MAXIMUM_HEAD_QUORUM
from mtfed.data.dataset import load_dataset
from mtfed.reporting.count_metrics import estimate_metrics
from mtfed.tasks import create_task_type
from mtfed.tasks.score_counts import PART_VARIANCE, VALUE_LIMIT, count_rows, summarize_counts


def compare_metrics(task_type, outputs, labels, result):
    """Yield the name, the estimate and the exact value of each figure of `result`."""
    settings = task_type.settings
    if task_type.is_continuous:
        limit = VALUE_LIMIT * settings.std
        labels = labels.clip(settings.mean - limit, settings.mean + limit)
        outputs = outputs.clip(-VALUE_LIMIT, VALUE_LIMIT)
    exact, predictions = task_type.compute_metrics(outputs, labels), task_type.convert_outputs(outputs)
    for name in result.metrics.keys() & {"auroc", "auprc", "r2", "mean_absolute_error"}:
        yield name, result.metrics[name], getattr(exact, name)
    if "prevalence" in result.metrics:
        yield "prevalence", result.metrics["prevalence"], labels.mean()
    for item in result.thresholds:
        alerts = labels[predictions >= item.threshold]
        yield "sensitivity", item.sensitivity, alerts.sum() / labels.sum()
        yield "ppv", item.ppv, alerts.mean() if len(alerts) else math.nan
    for point in result.calibration:
        rows = (predictions >= point.lowest_prediction) & (predictions < point.highest_prediction)
        yield "calibration", point.observed, labels[rows].mean() if rows.any() else math.nan


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("model_directory", type=Path)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--split")
    parser.add_argument("--site-count", type=int, default=12)
    parser.add_argument("--fraction", type=float, default=0.9)
    parser.add_argument("--trial-count", type=int, default=100)
    arguments = parser.parse_args()
    model = mtfed.load_model(arguments.model_directory)
    features = model.export.definition.features
    dataset = load_dataset(
        arguments.data_directory, features=features, tasks=model.tasks, split=arguments.split
    )
    share_count = min(math.ceil(2 * arguments.site_count / 3), MAXIMUM_HEAD_QUORUM)
    variance = 3 * PART_VARIANCE * arguments.site_count / share_count
    subjects, subject_indexes = np.unique(dataset.subject_ids, return_inverse=True)
    generator, all_hits = np.random.default_rng(1), defaultdict(list)
    for task, all_outputs in model.compute_outputs(dataset, dataset.labels).items():
        task_type, trials = create_task_type(model.tasks[task]), defaultdict(list)
        for _ in range(arguments.trial_count):
            rows = (generator.random(len(subjects)) < arguments.fraction)[subject_indexes]
            rows &= ~np.isnan(dataset.labels[task])
            outputs, labels = all_outputs[rows], dataset.labels[task][rows]
            counts = count_rows(task_type, outputs, labels, dataset.subject_ids[rows]).ravel()
            counts += math.sqrt(variance) * generator.normal(size=len(counts))
            summary = summarize_counts(np.array([arguments.site_count, 0, variance, *counts]))
            result = estimate_metrics(summary, task_type.settings, is_continuous=task_type.is_continuous)
            for name, estimate, exact in compare_metrics(task_type, outputs, labels, result):
                trials[name].append((estimate.value, estimate.lower, estimate.upper, exact))
        subject_ids = dataset.subject_ids[rows]
        print(
            f"{task}: {len(set(subject_ids))} subjects, {len(set(subject_ids[labels == 1]))} with label 1; "
            f"{len(trials.get('auroc') or trials.get('r2', ()))} trials report"
        )
        for name, values in sorted(trials.items()):
            value, lower, upper, exact = np.array(values).T
            all_hits[name] += (hits := ((lower <= exact) & (exact <= upper)).tolist())
            print(
                f"  {name:24} coverage {np.mean(hits):.3f}  exact {np.nanmean(exact):.3f}  "
                f"bias {np.nanmean(value - exact):+.3f}  "
                f"RMS error {np.nanmean((value - exact) ** 2) ** 0.5:.3f}  "
                f"half-width {np.mean(upper - lower) / 2:.3f}"
            )
    print("Coverage:", ", ".join(f"{name} {np.mean(hits):.3f}" for name, hits in sorted(all_hits.items())))


if __name__ == "__main__":
    main()
