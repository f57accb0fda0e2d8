"""One of several `classes` in rising order. Output `k` tells whether the class's index is above `k`."""

import numpy as np

from mtfed.protocol.validation import ValidationMetrics
from mtfed.tasks.metrics import Values
from mtfed.tasks.multiclass import MulticlassTask
from mtfed.tasks.several_outputs import average_metrics
from mtfed.tasks.statistics import Doubles
from mtfed.tasks.task_type import Labels


class OrdinalTask(MulticlassTask):
    @property
    def output_count(self) -> int:
        return len(self.prediction_names) - 1

    @property
    def output_titles(self) -> tuple[str, ...]:
        return tuple(f"above {name}" for name in self.prediction_names[:-1])

    @property
    def direction_weights(self) -> tuple[float, ...]:
        return (1 / self.output_count,) * self.output_count

    def split_labels(self, labels: Labels) -> list[Labels]:
        indexes = range(self.output_count)
        return [np.where(labels <= len(indexes), labels > index, np.float32("nan")) for index in indexes]

    def _convert_probabilities(self, probabilities: Doubles) -> Doubles:
        """The outputs can cross. Sorting them never raises their total distance from the true ones."""
        return np.diff(np.sort(1 - probabilities, axis=1), axis=1, prepend=0, append=1)

    def _score_rows(self, outputs: Values, labels: Values) -> ValidationMetrics:
        probabilities = np.sort(self._compute_probabilities(outputs), axis=1)[:, ::-1]
        return average_metrics(probabilities, self.split_labels(labels.astype(np.float32)))
