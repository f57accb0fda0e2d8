"""The in-memory form of a dataset."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from mtfed.data.features.event_table import EventFeatures
from mtfed.data.features.subject_index import SubjectIndex
from mtfed.data.rules.records import DataRules

Features = EventFeatures | NDArray[np.float32]
"""`features[rows]` is [row_count, code_count, CHANNEL_COUNT], as described in `mtfed.data.features`."""


@dataclass(frozen=True)
class Dataset:
    """One row per distinct (subject_id, prediction_time). In UTC data, a date and its 00:00 can be two."""

    features: Features
    labels: Mapping[str, NDArray[np.float32]]
    """[row_count] per task, unscaled. NaN where a row has no label for the task."""
    subject_ids: NDArray[np.int64]
    prediction_times: NDArray[np.datetime64]
    label_units: Mapping[str, str] = field(default_factory=dict)
    """The unit that the site states for a task's labels."""

    @property
    def row_count(self) -> int:
        return len(self.subject_ids)

    @property
    def has_moved_rows(self) -> bool:
        """Whether the features have keys of their own, as rows with a timeline need."""
        features = self.features
        return (
            isinstance(features, EventFeatures)
            and self.row_count > 0
            and not (
                np.may_share_memory(self.subject_ids, features.subject_ids)
                and np.may_share_memory(self.prediction_times, features.prediction_times)
            )
        )

    @cached_property
    def subject_index(self) -> SubjectIndex:
        return SubjectIndex(self.subject_ids, self.prediction_times)

    def count_subjects(self, is_counted: NDArray[np.bool_]) -> int:
        """Count the subjects that have a row where `is_counted` is true."""
        return int(np.count_nonzero(self.subject_index.count_rows(is_counted)))

    def get_label_counts(self) -> dict[str, int]:
        return {task: int(np.count_nonzero(~np.isnan(labels))) for task, labels in self.labels.items()}

    def select_rows(self, rows: slice | NDArray[np.integer] | NDArray[np.bool_]) -> "Dataset":
        features = self.features
        return Dataset(
            features=features.select_rows(rows) if isinstance(features, EventFeatures) else features[rows],
            labels={task: labels[rows] for task, labels in self.labels.items()},
            subject_ids=self.subject_ids[rows],
            prediction_times=self.prediction_times[rows],
            label_units=self.label_units,
        )


@dataclass(frozen=True)
class SiteDataset:
    """Both parts have the same tasks and no subject in common. `validation` may be empty."""

    training: Dataset
    validation: Dataset
    warnings: tuple[str, ...] = ()
    """Defects of the data that do not prevent training. They describe patients and must stay at the site."""
    rules: DataRules | None = None
    """The rules by which the events were read, which the site's export includes."""

    @classmethod
    def split_at(
        cls, dataset: Dataset, training_row_count: int, warnings: tuple[str, ...] = ()
    ) -> "SiteDataset":
        return cls(
            training=dataset.select_rows(slice(training_row_count)),
            validation=dataset.select_rows(slice(training_row_count, None)),
            warnings=warnings,
        )
