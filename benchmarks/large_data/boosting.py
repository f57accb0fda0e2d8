"""Pooled LightGBM on the series summaries of `benchmarks.quality`, as a sparse matrix."""

from collections import Counter
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import lightgbm
import msgspec
import numpy as np
from scipy import sparse

from benchmarks.large_data.inputs import compute_sparse_inputs
from benchmarks.quality.scoring import measure_outputs, standardize_labels
from benchmarks.quality.targets import Target
from mtfed.data.dataset import Dataset, load_dataset, load_site_dataset
from mtfed.data.output import SITES_DIRECTORY, TEST_DIRECTORY
from mtfed.data.schema import read_features
from mtfed.protocol.configuration import FederationConfiguration, read_toml
from mtfed.protocol.learning import TaskSettings

TOLERANCE = 0.02
_OPTIONS = {
    "feature_fraction": 0.1,
    "min_data_in_leaf": 50,
    "max_bin": 31,
    "lambda_l2": 30,
    "learning_rate": 0.1,
    "force_col_wise": True,
    "verbose": -1,
}
LEAF_COUNTS = (4, 12)
"""The validation loss selects one."""

_Part = tuple[sparse.csr_matrix, np.ndarray]


def record_boosting_target(
    cohort_directory: Path,
    path: Path,
    *,
    thread_count: int,
    row_count: int = 200_000,
    leaf_counts: Sequence[int] = LEAF_COUNTS,
) -> None:
    """A task with more than `row_count` labelled rows is fitted on a uniform sample of them."""
    features = read_features(cohort_directory / "features.csv")
    tasks = read_toml(cohort_directory / "federation.toml", FederationConfiguration).get_settings().tasks
    site_paths = sorted((cohort_directory / SITES_DIRECTORY).iterdir())
    with ThreadPoolExecutor(thread_count) as executor:
        sites = list(
            executor.map(lambda site: load_site_dataset(site, features=features, tasks=tasks), site_paths)
        )
    totals = Counter[str]()
    for site in sites:
        totals.update(site.training.get_label_counts())
    test = load_dataset(cohort_directory / TEST_DIRECTORY, features=features, tasks=tasks)
    names = list(filter(totals.get, tasks))

    def score_task(name: str) -> float:
        generator, fraction = np.random.default_rng(0), row_count / totals[name]
        training, validation = (
            _draw_rows([getattr(site, part) for site in sites], name, tasks, fraction, generator)
            for part in ("training", "validation")
        )
        model = _fit_model(training, validation, tasks[name], leaf_counts, max(thread_count // len(names), 1))
        inputs, _ = _draw_rows([test], name, tasks, 1.0, generator)
        labels = {name: test.labels[name][~np.isnan(test.labels[name])]}
        outputs = {name: model.predict(inputs, raw_score=True, num_threads=1)}
        score = measure_outputs(outputs, labels, tasks)[name].score
        print(
            f"{name:20}{score:8.4f} from {len(training[1]):,} rows, {model.best_iteration} trees", flush=True
        )
        return score - TOLERANCE

    with ThreadPoolExecutor(thread_count) as executor:
        scores = dict(zip(names, executor.map(score_task, names), strict=True))
    path.write_bytes(msgspec.json.encode(Target(scores=scores)))


def _draw_rows(
    datasets: list[Dataset],
    name: str,
    tasks: Mapping[str, TaskSettings],
    fraction: float,
    generator: np.random.Generator,
) -> _Part:
    inputs, targets = [], []
    for dataset in (dataset for dataset in datasets if name in dataset.labels):
        rows = np.flatnonzero(~np.isnan(dataset.labels[name]))
        rows = rows[generator.random(len(rows)) < fraction]
        inputs.append(compute_sparse_inputs(dataset, rows))
        targets.append(standardize_labels(dataset.labels[name][rows], tasks[name]))
    return sparse.vstack(inputs, "csr"), np.concatenate(targets)


def _fit_model(
    training: _Part, validation: _Part, task: TaskSettings, leaf_counts: Sequence[int], thread_count: int
) -> lightgbm.Booster:
    options = _OPTIONS | {
        "objective": "binary" if task.type == "binary" else "l2",
        "num_threads": thread_count,
    }
    training_set = lightgbm.Dataset(*training, params=options)
    validation_sets = [training_set.create_valid(*validation)]
    models = (
        lightgbm.train(
            options | {"num_leaves": leaf_count},
            training_set,
            3000,
            validation_sets,
            callbacks=[lightgbm.early_stopping(80, verbose=False)],
        )
        for leaf_count in leaf_counts
    )
    return min(models, key=lambda model: min(model.best_score["valid_0"].values()))
