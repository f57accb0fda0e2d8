"""The base of the task types whose head has several outputs, each of which trains as a binary task."""

import math
from abc import abstractmethod
from statistics import fmean

import numpy as np
from msgspec.structs import replace

from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.validation import ValidationMetrics, ValidationSummary
from mtfed.tasks.binary import BinaryTask
from mtfed.tasks.metrics import Values
from mtfed.tasks.statistics import Doubles, TaskStatistics, list_outputs
from mtfed.tasks.task_type import Labels

BINARY_TASK = BinaryTask(TaskSettings(type="binary"))


class SeveralOutputsTask(BinaryTask):
    @property
    def output_settings(self) -> TaskSettings:
        return BINARY_TASK.settings

    def convert_outputs(self, outputs: Values) -> Doubles:
        return self._convert_probabilities(self._compute_probabilities(outputs))

    def _compute_probabilities(self, outputs: Values) -> Doubles:
        """Return `[row_count, output_count]`. A head that was never trained has one output, which is 0."""
        probabilities = BINARY_TASK.convert_outputs(outputs).reshape(len(outputs), outputs[:1].size or 1)
        return np.broadcast_to(probabilities, (len(outputs), self.output_count))

    @abstractmethod
    def _convert_probabilities(self, probabilities: Doubles) -> Doubles:
        """Return the predictions, given each output's probability."""

    def summarize_validation(
        self, terms: TaskStatistics, *, coverage: float, is_masked: bool = False, noise_ratio: float = 1.0
    ) -> ValidationSummary | None:
        """Return the outputs' mean AUROC and loss, and the calibration of the worst one."""
        results = (
            BINARY_TASK.summarize_validation(
                part, coverage=coverage, is_masked=is_masked, noise_ratio=noise_ratio
            )
            for part in list_outputs(terms)
        )
        if not (summaries := list(filter(None, results))):
            return None
        scores = [item.auroc for item in summaries if item.auroc is not None]
        errors = [item.score_standard_error or 0 for item in summaries]
        return replace(
            max(summaries, key=lambda item: abs(item.calibration_z_score or 0)),
            site_count=summaries[0].site_count,
            subject_count=summaries[0].subject_count,
            auroc=fmean(scores) if scores else None,
            score_standard_error=math.hypot(*errors) / len(scores) if scores else None,
            log_loss=fmean(item.log_loss or 0 for item in summaries),
        )


def average_metrics(probabilities: Doubles, columns: list[Labels]) -> ValidationMetrics:
    """Return the mean of the binary metrics, over those of `columns` that have both classes."""
    with np.errstate(divide="ignore"):
        logits = (np.log(probabilities) - np.log1p(-probabilities)).clip(-1e3, 1e3)
    results = map(BINARY_TASK.compute_metrics, logits.T, columns)
    scored = [result for result in results if result and result.auroc is not None]
    names = ("auroc", "auprc", "calibration_error") if scored else ()
    means = {name: fmean(getattr(result, name) for result in scored) for name in names}
    return ValidationMetrics(row_count=len(probabilities), **means)
