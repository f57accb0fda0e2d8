"""The interface of a task type. A head's *output* is a logit or a standardized value."""

import math
from abc import ABC, abstractmethod
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import ClassVar, Literal

import numpy as np
from numpy.typing import NDArray

from mtfed.protocol.learning import SurvivorWeights, TaskSettings, TaskState
from mtfed.protocol.validation import SUM_NAMES, ValidationMetrics, ValidationSummary
from mtfed.tasks.metrics import Values
from mtfed.tasks.statistics import COUNT_NAMES, Doubles, TaskStatistics

Labels = NDArray[np.float32]
DrawFunction = Callable[[NDArray[np.intp]], Values]
"""It returns a number from 0 to 1 for each of the given rows, which is independent of their labels."""

_SHARED_NOISE_SITE_COUNT = 4
"""A full set of the shares of noise in a masked sum has about the variance of this many sites' own."""


@dataclass(frozen=True)
class TaskType(ABC):
    settings: TaskSettings

    loss_name: ClassVar[Literal["logistic", "squared"]]
    label_columns: ClassVar[tuple[str, ...]]
    """The MEDS columns that can hold the label, in the order of preference."""
    is_continuous: ClassVar[bool]
    """Whether the labels have a unit, a `mean` and a `std`, and errors whose variance must be estimated.
    Otherwise they have classes, and an error is at most 1."""
    maximum_curvature: ClassVar[float]
    """Of the loss, with respect to an output."""
    maximum_step_norm: ClassVar[float]
    """The most that a head's step can change a row's output. Noisy curvature can be near zero."""
    bias_drift_variance: ClassVar[float]
    """The expected square of the change of a head's mean output in one round, at a head rate of 1."""
    head_rate_gain: ClassVar[float]
    """A falling rate averages a head's noise over rounds. A head that lags its encoder needs a higher one."""
    verdict_subject_count: ClassVar[int]
    """With fewer subjects in a class, a bootstrap's intervals are too narrow for a verdict."""
    validation_noise_scales: ClassVar[Mapping[str, float]]
    """The standard deviation of a site's constant noise in each sum of its `ValidationReport`."""

    @staticmethod
    @abstractmethod
    def find_valid_values(values: Values) -> NDArray[np.bool_]:
        """Return which `values` of `label_columns` a task of this type can have."""

    def describe_invalid_labels(self, labels: Labels) -> str | None:
        """Return why some of `labels` do not fit this task's settings. They count as no labels."""
        return None

    @property
    def label_unit(self) -> str | None:
        """The unit that the labels must have, if it is known."""
        return (self.settings.unit or None) if self.is_continuous else None

    @property
    def prediction_names(self) -> tuple[str, ...]:
        """The columns of `convert_outputs`. A task with one value for each row has none."""
        return ()

    @property
    def output_titles(self) -> tuple[str, ...]:
        """What each output predicts, for a reader. A task with one value for each row has none."""
        return self.prediction_names

    @property
    def direction_weights(self) -> tuple[float, ...]:
        """The outputs' weights in the one direction that stands for the head in affinity and lending."""
        return (1.0,)

    @property
    def output_count(self) -> int:
        return 1

    @property
    def output_settings(self) -> TaskSettings:
        """Those of a task with one output, as which a site trains each of this task's."""
        return self.settings

    def split_labels(self, labels: Labels) -> list[Labels]:
        """Return each output's labels, with NaN for a row that has none."""
        return [labels]

    def split_scored_labels(self, labels: Labels, outputs: Values | None) -> list[Labels]:
        """Like `split_labels`, where a row's `outputs`, unless NaN, may decide whether it counts."""
        return self.split_labels(labels)

    def split_shared_labels(
        self,
        labels: Labels,
        outputs: Values | None,
        survivor_weights: Sequence[SurvivorWeights | None],
        draw_uniform: DrawFunction,
    ) -> list[Labels]:
        """Like `split_scored_labels`, where a row's result depends on no other row."""
        return self.split_labels(labels)

    def list_interval_labels(self, labels: Labels) -> list[Labels]:
        """For a task with intervals, return the labels with each duration as its position in each one."""
        return []

    def list_outcomes(self, labels: Labels) -> list[Labels]:
        """Return what each column of `convert_outputs` predicts, with NaN where it is unknown."""
        return [labels]

    @abstractmethod
    def get_units(self, squared_error: float | None, state: TaskState) -> tuple[float, float]:
        """Return the divisors of a row's error and of its curvature, which bring a subject's term to about 1.

        They grow with the state's `unit_factor`, which follows the subjects that are still clipped.
        """

    @abstractmethod
    def estimate_curvature(self, squared_error: float) -> float:
        """Return the mean curvature of a calibrated head whose predictions have `squared_error`."""

    @abstractmethod
    def compute_loss_scale(self, squared_error: float) -> float:
        """Return the factor on the encoder's loss that keeps such a task from vanishing or dominating."""

    @abstractmethod
    def convert_outputs(self, outputs: Values) -> Doubles:
        """Convert outputs to probabilities, or to values in the labels' unit.

        With `prediction_names`, `outputs` is `[row_count, output_count]`, and the result has those columns.
        """

    def compute_metrics(self, outputs: Values, labels: Values) -> ValidationMetrics | None:
        """Return the exact metrics of the rows whose label is not NaN, or None if there is no such row."""
        is_labelled = ~np.isnan(labels)
        outputs, labels = outputs[is_labelled], labels[is_labelled].astype(np.float64)
        if len(labels) == 0:
            return None
        if not np.isfinite(outputs).all():
            return ValidationMetrics(row_count=len(labels))
        return self._score_rows(outputs, labels)

    def create_resample_scorer(
        self, outputs: Values, labels: Values
    ) -> Callable[[NDArray[np.intp]], ValidationMetrics | None]:
        """Return `compute_metrics` as a function of a resample's rows. No label may be NaN."""
        return lambda rows: self.compute_metrics(outputs[rows], labels[rows])

    @abstractmethod
    def _score_rows(self, outputs: Values, labels: Values) -> ValidationMetrics: ...

    def summarize_validation(
        self,
        terms: TaskStatistics,
        *,
        coverage: float,
        is_masked: bool = False,
        noise_ratio: float = 1.0,
    ) -> ValidationSummary | None:
        """Return the base version's metrics from a task's summed terms, or None if no site reported any.

        If `is_masked`, the sum has `noise_ratio` full sets of the sites' shares of noise.
        """
        sums = terms["validation"]
        counts = {name: max(round(float(sums[name])), 0) for name in COUNT_NAMES}
        if not counts["site_count"] or not counts["subject_count"]:
            return None
        summary = ValidationSummary(
            site_count=counts["site_count"],
            subject_count=counts["subject_count"],
            coverage=coverage,
            is_clipped=False,
        )
        if is_masked:
            counts["perturbed_site_count"] += math.ceil(_SHARED_NOISE_SITE_COUNT * noise_ratio)
        means = {name: float(sums[name]) / summary.subject_count for name in SUM_NAMES}
        return self._add_metrics(summary, means, counts)

    @abstractmethod
    def _add_metrics(
        self, summary: ValidationSummary, means: Mapping[str, float], counts: Mapping[str, int]
    ) -> ValidationSummary: ...
