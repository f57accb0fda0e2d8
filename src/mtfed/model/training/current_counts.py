"""A site's current subject counts under a privacy budget. See journal/growth-under-a-budget.md.

The registered counts are released once, and the data can change later. So each round's release counts too.
"""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence

import numpy as np

from mtfed.data.dataset import Dataset
from mtfed.tasks.statistics import Doubles

COUNT_FRACTION = 0.03
"""The counts' share of a round's cost."""
_SIGNIFICANT_NOISE_RATIO = 3.5


class CurrentCounts:
    def __init__(self, dataset: Dataset, registered_counts: Mapping[str, float]) -> None:
        self.count_subjects(dataset)
        self._registered_counts = registered_counts
        self._precisions = defaultdict[str, float](float)
        self._weighted_sums = defaultdict[str, float](float)
        """The sums, over all releases, of the inverse variances and of the counts times those."""

    def count_subjects(self, dataset: Dataset) -> None:
        self._exact_counts = {
            name: dataset.count_subjects(~np.isnan(labels)) for name, labels in dataset.labels.items()
        }

    def compute_sums(self, names: Sequence[str]) -> Doubles:
        """Return the scaled counts, to which a subject adds a squared norm of at most `COUNT_FRACTION`."""
        return np.array([math.sqrt(COUNT_FRACTION / len(names)) * self._exact_counts[name] for name in names])

    def add_release(self, names: Sequence[str], noisy_sums: Doubles, noise_scale: float) -> None:
        """Record the release of `compute_sums`."""
        factor = math.sqrt(COUNT_FRACTION / len(names))
        for name, value in zip(names, noisy_sums.tolist(), strict=True):
            self._precisions[name] += (factor / noise_scale) ** 2
            self._weighted_sums[name] += factor * value / noise_scale**2

    def estimate_count(self, name: str) -> float:
        """Return the registered count, unless the releases contradict it. It reads no data."""
        registered_count, precision = self._registered_counts[name], self._precisions[name]
        if not precision:
            return registered_count
        count, standard_error = self._weighted_sums[name] / precision, 1 / math.sqrt(precision)
        if abs(count - registered_count) < _SIGNIFICANT_NOISE_RATIO * standard_error:
            return registered_count
        return max(count, standard_error, 1)
