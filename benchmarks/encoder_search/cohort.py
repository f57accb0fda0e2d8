"""Pooled rows of MEDS directories in which every stay starts on 2000-01-01, as PhysioNet's challenges do."""

from dataclasses import dataclass

import numpy as np
import pandas as pd
from scipy.special import ndtri
from sklearn.metrics import r2_score, roc_auc_score

from benchmarks.encoder_search.channels import compute_channels

SPLITS = ("train", "tuning", "held_out")
_ORIGIN = pd.Timestamp("2000-01-01")
_HOURLY_FRACTION = 0.3
"""Of an hourly task's negative rows. AUROC does not depend on it."""
_UNLABELLED_HOURS = (6.0, 12.0, 18.0, 30.0, 36.0, 42.0)
"""Without an hourly task, training subjects get these further rows, for the forecasting loss."""


@dataclass
class Rows:
    features: np.ndarray
    future: np.ndarray
    labels: np.ndarray
    """`[row_count, task_count]`, with NaN for no label. A regression's labels are standardized."""


@dataclass
class Cohort:
    tasks: list[str]
    is_binary: list[bool]
    is_hourly: list[bool]
    splits: dict[str, Rows]

    def score_task(self, split, task_index, outputs):
        labels = self.splits[split].labels[:, task_index]
        mask = ~np.isnan(labels)
        score = roc_auc_score if self.is_binary[task_index] else r2_score
        return round(float(score(labels[mask], np.nan_to_num(outputs[mask]))), 4)


def load_cohort(directories, *, scaling):
    """`scaling` is "linear" (winsorized mean and standard deviation) or "quantile" (normal scores)."""

    def read_table(path, columns=None):
        return pd.concat([pd.read_parquet(directory / path, columns=columns) for directory in directories])

    def convert_times(times):
        return ((times - _ORIGIN) / pd.Timedelta(hours=1)).fillna(-np.inf).to_numpy()

    subjects = read_table("metadata/subject_splits.parquet").set_index("subject_id")["split"].sort_index()
    events = read_table("data", ["subject_id", "time", "code", "numeric_value"]).dropna(
        subset="numeric_value"
    )
    code_indexes, codes = pd.factorize(events["code"], sort=True)
    subject_indexes = subjects.index.get_indexer(events["subject_id"])
    values, hours = events["numeric_value"].to_numpy(np.float64, copy=True), convert_times(events["time"])
    is_training = (subjects == "train").to_numpy()[subject_indexes]
    for code_index in range(len(codes)):
        mask = code_indexes == code_index
        values[mask] = _scale_values(values[mask], values[mask & is_training], scaling)
    series = subject_indexes * len(codes) + code_indexes
    order = np.lexsort((hours, series))
    offsets = np.searchsorted(series[order], np.arange(len(subjects) * len(codes) + 1))

    tasks = sorted(path.name for path in (directories[0] / "labels").iterdir())
    columns, is_binary, is_hourly = {}, [], []
    for task in tasks:
        table = read_table(f"labels/{task}")
        is_binary.append("boolean_value" in table)
        is_hourly.append(len(table) > 5 * len(subjects))
        labels = table["boolean_value" if is_binary[-1] else "float_value"].to_numpy(np.float32)
        labels = labels if is_binary[-1] else (labels - labels.mean()) / labels.std()
        column = pd.Series(labels, [table["subject_id"], convert_times(table["prediction_time"])])
        is_drawn = np.random.default_rng(0).random(len(column)) < _HOURLY_FRACTION
        columns[task] = column[(column > 0) | is_drawn] if is_hourly[-1] else column
    table = pd.concat(columns, axis=1)
    if not any(is_hourly):
        further_rows = pd.MultiIndex.from_product([subjects.index[subjects == "train"], _UNLABELLED_HOURS])
        table = table.reindex(table.index.union(further_rows))
    row_subjects = subjects.index.get_indexer(table.index.get_level_values(0))
    row_hours, splits = table.index.get_level_values(1).to_numpy(), {}
    for split in SPLITS:
        mask = (subjects == split).to_numpy()[row_subjects]
        features, future = compute_channels(
            offsets, hours[order], values[order], len(codes), row_subjects[mask], row_hours[mask]
        )
        splits[split] = Rows(features, future, table.to_numpy(np.float32)[mask])
    return Cohort(tasks, is_binary, is_hourly, splits)


def _scale_values(values, training_values, scaling):
    if scaling == "linear":
        winsorized = training_values.clip(*np.quantile(training_values, [0.005, 0.995]))
        return ((values - winsorized.mean()) / (winsorized.std() or 1)).clip(-5, 5)
    ranks = np.sort(training_values)
    levels = (np.searchsorted(ranks, values, "left") + np.searchsorted(ranks, values, "right") + 1) / 2
    return ndtri(levels / (len(ranks) + 1))
