"""The error of the alliance-wide validation metrics, against those of the pooled validation rows.

python benchmarks/validation.py EXPORT_DIRECTORY SITES_DIRECTORY

The columns with noise give the 16th, 50th and 84th percentile over the sites' secret seeds.
"""

import sys
from collections import defaultdict
from pathlib import Path

import numpy as np

from mtfed.data.dataset import load_site_dataset
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.evaluation import compute_outputs
from mtfed.model.inference.export import Export, load_export
from mtfed.model.training.validation import add_validation_terms, create_validation_report
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.validation import ValidationSummary
from mtfed.tasks import create_task_type
from mtfed.tasks.statistics import create_statistics, flatten_statistics

SEED_COUNT = 50

SiteRows = list[tuple[np.ndarray, np.ndarray, np.ndarray]]
"""The outputs, labels and subject IDs of each site."""


def score_sites(export: Export, sites_directory: Path) -> dict[str, SiteRows]:
    encoder = load_encoder(export.definition)
    rows_by_task = defaultdict(list)
    for directory in sorted(sites_directory.iterdir()):
        dataset = load_site_dataset(
            directory, features=export.definition.features, tasks=export.manifest.settings.tasks
        ).validation
        outputs = compute_outputs(encoder, export.model, dataset.labels, dataset.features)
        for index, (task, labels) in enumerate(dataset.labels.items()):
            if len(rows := np.flatnonzero(~np.isnan(labels))):
                rows_by_task[task].append((outputs[rows, index], labels[rows], dataset.subject_ids[rows]))
    return rows_by_task


def summarize_sites(task: TaskSettings, sites: SiteRows, seed: int | None) -> ValidationSummary:
    keys = [None if seed is None else f"{seed} {index}".encode() for index in range(len(sites))]
    total = create_statistics(None)
    for rows, key in zip(sites, keys, strict=True):
        terms = create_statistics(None)
        add_validation_terms(terms, create_validation_report(task, *rows, noise_key=key))
        flatten_statistics(total)[:] += flatten_statistics(terms)
    summary = create_task_type(task).summarize_validation(total, coverage=1)
    assert summary is not None
    return summary


def format_percentiles(summaries: list[ValidationSummary], name: str) -> str:
    values = np.array([getattr(summary, name) for summary in summaries], dtype=float)
    text = " / ".join(f"{value:.3f}" for value in np.nanpercentile(values, [16, 50, 84]))
    return text + (f" ({np.isnan(values).sum()} undefined)" if np.isnan(values).any() else "")


def main() -> None:
    export = load_export(Path(sys.argv[1]))
    print("task | pooled score | exact | with noise | stated error | pooled ratio | exact | with noise")
    for name, sites in sorted(score_sites(export, Path(sys.argv[2])).items()):
        task = export.manifest.settings.tasks[name]
        outputs, labels, _ = map(np.concatenate, zip(*sites, strict=True))
        pooled = create_task_type(task).compute_metrics(outputs, labels)
        exact, *perturbed = (summarize_sites(task, sites, seed) for seed in (None, *range(SEED_COUNT)))
        print(
            name,
            f"{pooled.auroc or pooled.r2:.3f}",
            f"{exact.score:.3f}",
            format_percentiles(perturbed, "score"),
            format_percentiles(perturbed, "score_standard_error"),
            f"{create_task_type(task).convert_outputs(outputs).mean() / labels.mean():.2f}",
            f"{exact.predicted_over_observed:.2f}",
            format_percentiles(perturbed, "predicted_over_observed"),
            sep=" | ",
        )


if __name__ == "__main__":
    main()
