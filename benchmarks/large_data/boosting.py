"""Pooled LightGBM on the series summaries of `benchmarks.quality`, as a sparse matrix.

One task's rows are drawn again from the cohort's seed, so the memory does not depend on the cohort's size.
"""

import json
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import lightgbm
import msgspec
import numpy as np
import polars as pl
from scipy import sparse

from benchmarks.large_data.inputs import compute_sparse_inputs
from benchmarks.quality.scoring import measure_outputs, standardize_labels
from benchmarks.quality.targets import Target
from mtfed.data.features.event_files import EventFiles
from mtfed.data.features.extraction import EventTableBuilder
from mtfed.data.schema import read_features
from mtfed.protocol.configuration import FederationConfiguration, read_toml
from mtfed.protocol.learning import TaskSettings
from mtfed.simulation.synthetic.large_cohort import HOURLY_TASK, TUNING_PERIOD, LargeCohort, list_shard_sizes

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


class _Rows(NamedTuple):
    inputs: sparse.csr_matrix
    labels: pl.DataFrame
    """With the columns of `Shard.labels`."""


def record_boosting_target(
    cohort_directory: Path,
    path: Path,
    *,
    thread_count: int,
    task_names: Sequence[str] = (),
    row_count: int = 400_000,
    leaf_counts: Sequence[int] = LEAF_COUNTS,
) -> None:
    """Add the target of `task_names`, or of all tasks, to `path`. Larger tasks get about `row_count` rows."""
    tasks = read_toml(cohort_directory / "federation.toml", FederationConfiguration).get_settings().tasks
    source = _RowSource(cohort_directory, thread_count)
    for name in task_names or tasks:
        start_seconds, task = time.process_time(), tasks[name]
        if not source.count_stays(name):
            continue
        model, training_count = _fit_model(source, name, task, row_count, leaf_counts, thread_count)
        inputs, table = source.draw_test_rows(name)
        labels = {name: table["label"].cast(pl.Float32).to_numpy()}
        best_outputs = standardize_labels(table["output"].to_numpy(), task)
        score, best_score = (
            measure_outputs({name: outputs}, labels, tasks)[name].score
            for outputs in (model.predict(inputs, raw_score=True, num_threads=thread_count), best_outputs)
        )
        print(
            f"{name:20}{score:8.4f} (best possible {best_score:.4f}) from {training_count:,} rows, of "
            f"{source.count_stays(name):,} labelled stays; {model.best_iteration} trees of "
            f"{model.params['num_leaves']} leaves, {time.process_time() - start_seconds:.0f} CPU seconds",
            flush=True,
        )
        scores = msgspec.json.decode(path.read_bytes(), type=Target).scores if path.exists() else {}
        path.write_bytes(msgspec.json.encode(Target(scores=scores | {name: score - TOLERANCE})))


class _RowSource:
    def __init__(self, cohort_directory: Path, thread_count: int) -> None:
        description = json.loads((cohort_directory / "cohort.json").read_bytes())
        features, sizes = read_features(cohort_directory / "features.csv"), description["subject_counts"]
        self._cohort = LargeCohort(description["seed"], len(sizes), sum(sizes.values()), len(features))
        self._sites = [self._cohort.describe_site(index) for index in range(len(sizes))]
        self._code_type, self._thread_count = pl.Enum([spec.code for spec in features]), thread_count
        with EventFiles.create_temporary() as files:
            self._builder = EventTableBuilder(features, files)

    def count_stays(self, task: str) -> int:
        return round(sum(size * fractions[task] for size, fractions in self._sites))

    def draw_site_rows(self, task: str, row_count: int) -> _Rows:
        """Draw random shards. An hourly task gets random hours, of as many stays as possible."""
        shards = [
            (site_index, index, count, fractions)
            for site_index, (size, fractions) in enumerate(self._sites)
            for index, count in enumerate(list_shard_sizes(size) * bool(fractions[task]))
        ]
        ratio = row_count / (1 - 1 / TUNING_PERIOD) / self.count_stays(task)
        is_drawn = np.random.default_rng(0).permutation(len(shards)) < ratio * len(shards)
        shards = [shard for shard, flag in zip(shards, is_drawn, strict=True) if flag]
        return self._draw_rows(task, shards, max(ratio, 1) if task == HOURLY_TASK else None)

    def draw_test_rows(self, task: str) -> _Rows:
        size, fractions = self._cohort.describe_site(None)
        return self._draw_rows(task, [(None, *item, fractions) for item in enumerate(list_shard_sizes(size))])

    def _draw_rows(self, task: str, shards: list[tuple], rows_per_stay: float | None = None) -> _Rows:
        def draw_shard_rows(arguments: tuple) -> _Rows:
            events, tables = self._cohort.draw_shard(*arguments)
            labels = tables[task]
            if rows_per_stay:
                labels = labels.sample(min(round(rows_per_stay * arguments[2]), labels.height), seed=0)
            events = events.join(labels, "subject_id", "semi")
            with EventFiles.create_temporary() as files:
                builder = self._builder.create_sibling(files)
                codes = pl.col("code").cast(self._code_type).to_physical().cast(pl.UInt16)
                builder.add_events(events.with_columns(code_index=codes))
                keys = (labels[name].to_numpy().copy() for name in ("subject_id", "prediction_time"))
                return _Rows(compute_sparse_inputs(builder.build_table().arrays, *keys), labels)

        with ThreadPoolExecutor(self._thread_count) as executor:
            inputs, labels = zip(*executor.map(draw_shard_rows, shards), strict=True)
        return _Rows(sparse.vstack(inputs, "csr"), pl.concat(labels))


def _fit_model(
    source: _RowSource,
    name: str,
    task: TaskSettings,
    row_count: int,
    leaf_counts: Sequence[int],
    thread_count: int,
) -> tuple[lightgbm.Booster, int]:
    """Return the model and its number of training rows."""
    options = _OPTIONS | {
        "objective": "binary" if task.type == "binary" else "l2",
        "num_threads": thread_count,
    }
    inputs, table = source.draw_site_rows(name, row_count)
    targets = standardize_labels(table["label"].cast(pl.Float32).to_numpy(), task)
    is_validation = table["subject_id"].to_numpy() % TUNING_PERIOD == 0
    all_rows = lightgbm.Dataset(inputs, targets, params=options).construct()
    del inputs
    training, validation = (all_rows.subset(np.flatnonzero(mask)) for mask in (~is_validation, is_validation))
    models = (
        lightgbm.train(
            options | {"num_leaves": leaf_count},
            training,
            5000,
            [validation],
            callbacks=[lightgbm.early_stopping(80, verbose=False)],
        )
        for leaf_count in leaf_counts
    )
    model = min(models, key=lambda model: min(model.best_score["valid_0"].values()))
    return model, int(np.count_nonzero(~is_validation))
