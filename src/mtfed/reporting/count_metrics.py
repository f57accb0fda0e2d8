"""Metrics with 95% intervals from noisy histograms.

Each interval comes from a parametric bootstrap that repeats both the sampling of subjects and the noise. So
it covers the value of the pooled held-out rows, and also that of their population.
"""

import itertools
from dataclasses import dataclass
from typing import Literal

import numpy as np

from mtfed.protocol.base import Struct
from mtfed.protocol.evaluation import BIN_COUNT, Histogram, OutputCounts
from mtfed.protocol.learning import TaskSettings
from mtfed.tasks.score_counts import (
    PROBABILITY_EDGES,
    TOTAL_NOISE_FACTOR,
    VALUE_EDGES,
    VALUE_LIMIT,
    decode_counts,
)
from mtfed.tasks.statistics import Doubles

_REPLICATE_COUNT = 1000
_MINIMUM_Z = 3.0
"""A class, and the highest and the lowest bin, needs this many standard deviations of its noise."""
_MINIMUM_ROW_COUNT = 11
_CALIBRATION_GROUP_COUNT = 10
_MAXIMUM_CLIPPED_FRACTION = 1 / VALUE_LIMIT**2
"""By Chebyshev's inequality, labels with the task's `mean` and `std` have no higher one."""
_MAXIMUM_ROUNDING_FRACTION = 0.05
"""Of a variance, the part that may come from the width of the bins."""
_SMALLEST_RESOLVED_ERROR = 2 * VALUE_EDGES[BIN_COUNT // 2 + 1]
"""A smaller mean error is mostly the width of the two bins next to 0, if most rows are in those."""
_MAXIMUM_TIE_FRACTION, _LARGE_SAMPLE_FACTOR = 0.6, 20
"""More tied pairs leave no AUROC in a sample of that many times the minimum, whose merged bins have few."""

Omission = Literal["scale", "equal_predictions"]


class Estimate(Struct, frozen=True, kw_only=True):
    value: float
    lower: float
    upper: float


class ThresholdMetrics(Struct, frozen=True, kw_only=True):
    threshold: float
    """A row whose prediction is at least this is an alert."""
    sensitivity: Estimate
    specificity: Estimate
    ppv: Estimate
    alert_rate: Estimate


class CalibrationPoint(Struct, frozen=True, kw_only=True):
    lowest_prediction: float
    highest_prediction: float
    predicted: float
    """The mean prediction of the rows between those two."""
    observed: Estimate


class OutputMetrics(Struct, frozen=True, kw_only=True, omit_defaults=True):
    site_count: int
    row_count: int
    """Like every figure here, it has noise."""
    metrics: dict[str, Estimate]
    """Empty if the rows, or those of a class, are too few to tell from the noise."""
    omission: Omission | None = None
    """Any other reason for a missing one: the bins cannot resolve the labels, or the predictions."""
    has_long_tail: bool = False
    """Whether the intervals extend for clipped labels."""
    thresholds: tuple[ThresholdMetrics, ...] = ()
    calibration: tuple[CalibrationPoint, ...] = ()


def estimate_metrics(counts: OutputCounts, settings: TaskSettings, *, is_continuous: bool) -> OutputMetrics:
    """Return the same result for the same `counts`."""
    totals = [max(sum(histogram.counts), 0) for histogram in counts.histograms]
    row_count = round(sum(totals) / (2 if is_continuous else 1))
    if not counts.site_count or any(
        total < _get_minimum_count(item) for total, item in zip(totals, counts.histograms, strict=True)
    ):
        return OutputMetrics(site_count=counts.site_count, row_count=row_count, metrics={})
    generator = np.random.default_rng(0)
    first, second = (_draw_replicates(histogram, generator) for histogram in counts.histograms)
    if is_continuous:
        metrics, omission = _estimate_errors(first, second, settings)
        return OutputMetrics(
            site_count=counts.site_count,
            row_count=row_count,
            metrics=metrics,
            omission=omission,
            has_long_tail=bool(metrics and _estimate_excesses(first).any()),
        )
    curves = _Curves.from_replicates(first, second, counts.histograms)
    size_factor = row_count / _get_minimum_count(*counts.histograms)
    has_ties = size_factor > _LARGE_SAMPLE_FACTOR and curves.tie_fraction > _MAXIMUM_TIE_FRACTION
    if has_ties or len(curves.edges) == 2:  # One bin gives an AUROC of 0.5 for any model.
        is_small = size_factor < 3
        return OutputMetrics(
            site_count=counts.site_count,
            row_count=row_count,
            metrics={} if is_small else {"prevalence": curves.estimate_areas()["prevalence"]},
            omission=None if is_small else "equal_predictions",
        )
    return OutputMetrics(
        site_count=counts.site_count,
        row_count=row_count,
        metrics=curves.estimate_areas(),
        thresholds=curves.estimate_thresholds(),
        calibration=curves.estimate_calibration(),
    )


def _get_minimum_count(*histograms: Histogram) -> float:
    noise_scale = float(np.hypot.reduce([histogram.noise_scale for histogram in histograms]))
    return max(_MINIMUM_Z * TOTAL_NOISE_FACTOR * noise_scale, _MINIMUM_ROW_COUNT)


def _accumulate_counts(counts: Doubles) -> Doubles:
    """Return the rows at or above each edge."""
    return np.pad(counts[..., ::-1].cumsum(axis=-1)[..., ::-1], [*[(0, 0)] * (counts.ndim - 1), (0, 1)])


def _make_monotonic(tails: Doubles) -> Doubles:
    """Return the nearest results of `_accumulate_counts` that have no negative bin, and the same totals."""
    upper = np.maximum.accumulate(tails[..., ::-1], axis=-1)[..., ::-1]
    lower = np.minimum.accumulate(tails, axis=-1)
    result: Doubles = np.clip((upper + lower) / 2, 0, np.maximum(tails[..., :1], 1e-9))
    result[..., 0], result[..., -1] = np.maximum(tails[..., 0], 1e-9), 0
    return result


def _draw_replicates(histogram: Histogram, generator: np.random.Generator) -> Doubles:
    """Return the observed counts, the population that is fitted to them, and then the replicates.

    A subject's rows are taken to be identical, which widens the intervals.
    """
    observed, size = np.array(histogram.counts), max(histogram.rows_per_subject, 1)
    fitted = -np.diff(_make_monotonic(_accumulate_counts(observed)))
    samples = generator.gamma(np.maximum(fitted, 0) / size, size, (_REPLICATE_COUNT, BIN_COUNT))
    noise = decode_counts(histogram.noise_scale * generator.normal(size=samples.shape))
    return np.vstack([observed, fitted, samples + noise])


def _create_estimate(
    values: Doubles, minimum: float = 0.0, maximum: float = 1.0, *, alternative: Doubles | None = None
) -> Estimate:
    """Use the longer side of the percentile interval on both sides, which also covers a bias.

    The interval also contains that of `alternative`, which has other assumptions about the rows in a bin.
    """
    ends = [
        item[0] + sign * np.abs(np.quantile(item[2:] - item[1], [0.025, 0.975])).max()
        for item in (values, values if alternative is None else alternative)
        for sign in (-1, 1)
    ]
    value, lower, upper = np.clip([values[0], min(ends), max(ends)], minimum, maximum).tolist()
    return Estimate(value=value, lower=lower, upper=upper)


def _estimate_excesses(labels: Doubles) -> Doubles:
    """Return the mean by which all labels may lie below and above the limits, in std.

    A clipped label is taken to be at twice the limit, as in the heaviest Pareto tail that has a variance.
    """
    fractions = labels[:, [0, -1]] / np.maximum(labels.sum(axis=1, keepdims=True), 1e-9)
    return VALUE_LIMIT * np.where([_create_estimate(part).lower > 0 for part in fractions.T], fractions[0], 0)


def _estimate_errors(
    labels: Doubles, errors: Doubles, settings: TaskSettings
) -> tuple[dict[str, Estimate], Omission | None]:
    """Omit what the bins cannot resolve, because the task's `mean` and `std` are not those of the labels."""
    centers = (VALUE_EDGES[:-1] + VALUE_EDGES[1:]) / 2
    centers[[0, -1]] = VALUE_EDGES[[0, -1]]  # Most of their rows are clipped.
    labels, errors = (item / np.maximum(item.sum(axis=1, keepdims=True), 1e-9) for item in (labels, errors))
    variance, squared_error = labels @ centers**2 - (labels @ centers) ** 2, errors @ centers**2
    absolute_error, mean_error = errors @ np.abs(centers), errors @ centers
    clipped_fraction, central = (
        labels[:, [0, -1]].sum(1),
        errors[:, BIN_COUNT // 2 - 1 : BIN_COUNT // 2 + 1].sum(1),
    )
    if _create_estimate(clipped_fraction).lower > _MAXIMUM_CLIPPED_FRACTION or (
        _create_estimate(central).lower > 0.5
        and _create_estimate(absolute_error).upper < _SMALLEST_RESOLVED_ERROR
    ):
        return {}, "scale"
    excesses = _estimate_excesses(labels)
    squared_excess = 3 * VALUE_LIMIT * excesses.sum()
    r2, tail_r2 = (
        1 - (squared_error + added) / np.maximum(variance + added, 1e-3) for added in (0, squared_excess)
    )
    metrics = {
        "r2": _create_estimate(r2, -np.inf, alternative=tail_r2),
        "mean_absolute_error": _create_estimate(
            settings.std * absolute_error,
            0,
            np.inf,
            alternative=settings.std * (absolute_error + excesses.sum()),
        ),
        "mean_error": _create_estimate(
            settings.std * mean_error,
            -np.inf,
            np.inf,
            alternative=settings.std * (mean_error + excesses @ [1, -1]),
        ),
    }
    rounding_variance = labels[0] @ np.diff(VALUE_EDGES) ** 2 / 12
    if rounding_variance > _MAXIMUM_ROUNDING_FRACTION * _create_estimate(variance, 0, np.inf).upper:
        return {name: item for name, item in metrics.items() if name != "r2"}, "scale"
    return metrics, None


@dataclass(frozen=True)
class _Curves:
    """The rows of each class at or above each of `edges`, in the order of `_draw_replicates`."""

    edges: Doubles
    negatives: Doubles
    positives: Doubles
    expected: Doubles
    """The sum of those rows' predictions, for the observed counts."""
    minimum_count: float
    """Fewer positives cannot be told from the noise."""

    @classmethod
    def from_replicates(
        cls, negatives: Doubles, positives: Doubles, histograms: tuple[Histogram, Histogram]
    ) -> "_Curves":
        """Merge the bins at both ends that have only noise, which would be taken for extreme scores."""
        rows = _make_monotonic(_accumulate_counts(negatives[0] + positives[0]))
        minimum = _get_minimum_count(*histograms)
        is_kept = (rows >= minimum) & (rows[0] - rows >= minimum)
        inner = np.flatnonzero(is_kept)
        centers = (PROBABILITY_EDGES[:-1] + PROBABILITY_EDGES[1:]) / 2
        if len(inner):
            centers = centers.clip(centers[max(inner[0] - 2, 0)], centers[min(inner[-1] + 1, BIN_COUNT - 1)])
        else:
            centers[:] = centers[np.argmin(np.diff(rows))]
        is_kept[[0, -1]] = True
        return cls(
            PROBABILITY_EDGES[is_kept],
            _make_monotonic(_accumulate_counts(negatives)[:, is_kept]),
            _make_monotonic(_accumulate_counts(positives)[:, is_kept]),
            _accumulate_counts(-np.diff(rows) * centers)[is_kept],
            _get_minimum_count(histograms[1]),
        )

    @property
    def tie_fraction(self) -> float:
        """That of the pairs of a negative and a positive row that are in one bin."""
        negatives, positives = self.negatives[1], self.positives[1]
        return float(np.diff(negatives) @ np.diff(positives) / (negatives[0] * positives[0]))

    def estimate_areas(self) -> dict[str, Estimate]:
        negatives, positives = self.negatives, self.positives
        sensitivities, rows = positives / positives[:, :1], positives + negatives
        mean_sensitivities = (sensitivities[:, :-1] + sensitivities[:, 1:]) / 2
        precisions = (positives[:, :-1] + positives[:, 1:]) / np.maximum(rows[:, :-1] + rows[:, 1:], 1e-9)
        # The order within a bin is unknown. For normal scores, that costs at most half the squared ties.
        auroc = (-np.diff(negatives) * mean_sensitivities).sum(1) / negatives[:, 0]
        auprc = (-np.diff(sensitivities) * precisions).sum(1)
        top_gain = sensitivities[1, -2] ** 2 * (1 - precisions[1, -1])
        return {
            "auroc": _create_estimate(auroc, alternative=auroc + self.tie_fraction**2 / 2),
            "auprc": _create_estimate(auprc, alternative=auprc + top_gain / 2),
            "prevalence": _create_estimate(positives[:, 0] / rows[:, 0]),
        }

    def estimate_thresholds(self) -> tuple[ThresholdMetrics, ...]:
        negatives, positives, rows = self.negatives, self.positives, self.negatives + self.positives
        return tuple(
            ThresholdMetrics(
                threshold=float(self.edges[index]),
                sensitivity=_create_estimate(positives[:, index] / positives[:, 0]),
                specificity=_create_estimate(1 - negatives[:, index] / negatives[:, 0]),
                ppv=_create_estimate(positives[:, index] / np.maximum(rows[:, index], 1e-9)),
                alert_rate=_create_estimate(rows[:, index] / rows[:, 0]),
            )
            for index in range(1, len(self.edges) - 1)
        )

    def estimate_calibration(self) -> tuple[CalibrationPoint, ...]:
        """Group the bins so that each group expects about as many positives, and enough of them."""
        count = int(np.clip(self.positives[0, 0] / self.minimum_count, 2, _CALIBRATION_GROUP_COUNT))
        quantiles = self.expected[0] * np.linspace(1, 0, count + 1)
        bounds = {0, len(self.edges) - 1, *(int(np.abs(self.expected - item).argmin()) for item in quantiles)}
        rows, points = self.negatives + self.positives, []
        for start, stop in itertools.pairwise(sorted(bounds)):
            row_counts = np.maximum(rows[:, start] - rows[:, stop], 1e-9)
            predicted = (self.expected[start] - self.expected[stop]) / row_counts[0]
            observed = (self.positives[:, start] - self.positives[:, stop]) / row_counts
            points.append(
                CalibrationPoint(
                    lowest_prediction=float(self.edges[start]),
                    highest_prediction=float(self.edges[stop]),
                    predicted=float(predicted.clip(self.edges[start], self.edges[stop])),
                    observed=_create_estimate(observed),
                )
            )
        return tuple(points)
