"""One of several `classes`. A label is an index into them, and each output tells one class from the rest."""

import numpy as np
from numpy.typing import NDArray

from mtfed.protocol.validation import ValidationMetrics
from mtfed.tasks.metrics import Values
from mtfed.tasks.several_outputs import SeveralOutputsTask, average_metrics
from mtfed.tasks.statistics import Doubles
from mtfed.tasks.task_type import Labels


class MulticlassTask(SeveralOutputsTask):
    label_columns = ("integer_value", "float_value")

    @staticmethod
    def find_valid_values(values: Values) -> NDArray[np.bool_]:
        is_valid: NDArray[np.bool_] = np.isfinite(values) & (values >= 0) & (values == np.floor(values))
        return is_valid

    @property
    def prediction_names(self) -> tuple[str, ...]:
        return self.settings.classes or ()

    @property
    def output_count(self) -> int:
        return len(self.prediction_names)

    @property
    def direction_weights(self) -> tuple[float, ...]:
        return (-0.5, *[0.0] * (self.output_count - 2), 0.5)

    def describe_invalid_labels(self, labels: Labels) -> str | None:
        if not (count := np.count_nonzero(labels >= (class_count := len(self.prediction_names)))):
            return None
        return (
            f"{count} of its labels are above {class_count - 1}, but it has {class_count} classes; number "
            f"them from 0, in the order {', '.join(self.prediction_names)}"
        )

    def split_labels(self, labels: Labels) -> list[Labels]:
        return self.list_outcomes(labels)

    def list_outcomes(self, labels: Labels) -> list[Labels]:
        indexes = range(len(self.prediction_names))
        return [np.where(labels < len(indexes), labels == index, np.float32("nan")) for index in indexes]

    def _convert_probabilities(self, probabilities: Doubles) -> Doubles:
        probabilities = np.maximum(probabilities, np.finfo(np.float64).tiny)
        normalized: Doubles = probabilities / probabilities.sum(1, keepdims=True)
        return normalized

    def _score_rows(self, outputs: Values, labels: Values) -> ValidationMetrics:
        return average_metrics(self.convert_outputs(outputs), self.list_outcomes(labels.astype(np.float32)))
