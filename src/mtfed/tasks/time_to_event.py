"""The time until an event, which may be censored. See journal/several-outputs.md.

`horizons_days` end consecutive intervals. An output is the hazard of one: the risk of the event within it,
for a row that has reached it. A label is the duration in days or, if it is censored, -1 less that duration.
`mtfed.tasks.censoring` describes how a row counts in the interval in which it is censored.
"""

import itertools
from collections.abc import Callable, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from mtfed.protocol.learning import SurvivorWeights
from mtfed.protocol.validation import ValidationMetrics, ValidationSummary
from mtfed.tasks.censoring import (
    BIN_EDGES,
    CONSTANT_HAZARD_WEIGHTS,
    compute_bin_terms,
    estimate_survivor_weights,
    interpolate_weights,
    sum_strata,
)
from mtfed.tasks.metrics import Values, compute_concordance
from mtfed.tasks.several_outputs import BINARY_TASK, SeveralOutputsTask, average_metrics
from mtfed.tasks.statistics import Doubles, TaskStatistics, average_outputs, flatten_statistics
from mtfed.tasks.task_type import DrawFunction, Labels

EVENT_COLUMN = "boolean_value"
_ROUNDING_DAYS = 1e-3
"""A censored duration loses up to this much in its label."""
_GOLDEN_RATIO = (1 + 5**0.5) / 2
"""The fractional parts of its multiples are evenly spread."""


def encode_labels(durations: Values, is_observed: NDArray[np.bool_]) -> Labels:
    return np.where(is_observed, durations, -1 - durations).astype(np.float32)


def decode_labels(labels: Values) -> tuple[Doubles, NDArray[np.bool_]]:
    """Return the durations, which are NaN for no label, and whether each ended with the event."""
    return np.where(labels >= 0, labels, -1 - labels.astype(np.float64)), labels >= 0


def _draw_survivors(
    interval_labels: Labels,
    logits: Values,
    survivor_weights: SurvivorWeights | None,
    draw_uniform: DrawFunction,
) -> Labels:
    """Return 1 for an event, and 0 for another row with the probability of its survivor weight."""
    positions, is_event = decode_labels(interval_labels)
    labels = np.where(np.isnan(positions), np.float32("nan"), is_event.astype(np.float32))
    rows = np.flatnonzero(~is_event & (positions < 1))
    weights = interpolate_weights(survivor_weights or CONSTANT_HAZARD_WEIGHTS, positions[rows], logits[rows])
    labels[rows[draw_uniform(rows) >= weights]] = np.nan
    return labels


class TimeToEventTask(SeveralOutputsTask):
    label_columns = ("float_value", "integer_value")

    @staticmethod
    def find_valid_values(values: Values) -> NDArray[np.bool_]:
        is_valid: NDArray[np.bool_] = np.isfinite(values) & (values >= 0)
        return is_valid

    @property
    def label_unit(self) -> str:
        return "days"

    @property
    def horizons(self) -> list[float]:
        """In the labels' precision, so that a duration which equals a horizon is within it."""
        return [float(np.float32(days)) for days in self.settings.horizons_days or ()]

    @property
    def prediction_names(self) -> tuple[str, ...]:
        return tuple(f"{days:g}d" for days in self.settings.horizons_days or ())

    @property
    def output_titles(self) -> tuple[str, ...]:
        return tuple(f"{start} to {end}" for start, end in itertools.pairwise(("0d", *self.prediction_names)))

    @property
    def output_count(self) -> int:
        return len(self.horizons)

    @property
    def direction_weights(self) -> tuple[float, ...]:
        return (1 / self.output_count,) * self.output_count

    def split_labels(self, labels: Labels) -> list[Labels]:
        return self.split_scored_labels(labels, None)

    def split_scored_labels(self, labels: Labels, outputs: Values | None) -> list[Labels]:
        """The survivor weights are those of `labels`. An interval whose end they do not show has no label."""
        columns = []
        for (start, end), interval_labels, logits in zip(
            itertools.pairwise([0, *self.horizons]),
            self.list_interval_labels(labels),
            self._list_logits(outputs, len(labels)),
            strict=True,
        ):
            has_entered, weights = ~np.isnan(interval_labels), None
            positions, is_event = decode_labels(interval_labels[has_entered])
            if (positions[~is_event] < 1).any():
                if positions.max() <= BIN_EDGES[-2]:
                    interval_labels[:] = np.nan
                terms, is_scored = compute_bin_terms(positions, is_event), ~np.isnan(logits[has_entered])
                sums = terms.sum(0)
                if is_scored.any():
                    sums = sum_strata(terms[is_scored], logits[has_entered][is_scored])
                weights = estimate_survivor_weights(sums, start_days=start, end_days=end)
            columns.append(
                _draw_survivors(interval_labels, logits, weights, lambda rows: rows * _GOLDEN_RATIO % 1)
            )
        return columns

    def split_shared_labels(
        self,
        labels: Labels,
        outputs: Values | None,
        survivor_weights: Sequence[SurvivorWeights | None],
        draw_uniform: DrawFunction,
    ) -> list[Labels]:
        columns = self.list_interval_labels(labels), self._list_logits(outputs, len(labels)), survivor_weights
        return [_draw_survivors(*column, draw_uniform) for column in zip(*columns, strict=True)]

    def _list_logits(self, outputs: Values | None, row_count: int) -> list[Values]:
        shape = row_count, self.output_count
        return list((np.broadcast_to(np.nan, shape) if outputs is None else outputs.reshape(shape)).T)

    def list_interval_labels(self, labels: Labels) -> list[Labels]:
        """A row that outlasts an interval is censored at 1, and one that does not enter it has NaN."""
        (durations, is_observed), columns = decode_labels(labels), []
        for start, end in itertools.pairwise([0, *self.horizons]):
            has_entered = durations > np.where(is_observed, start or -1, start + _ROUNDING_DAYS)
            is_event = is_observed & (durations <= end)
            is_survivor = ~is_event & (durations + _ROUNDING_DAYS >= end)
            positions = np.where(is_survivor, 1, (durations - start) / (end - start))
            columns.append(np.where(has_entered, encode_labels(positions, is_event), np.float32("nan")))
        return columns

    def list_outcomes(self, labels: Labels) -> list[Labels]:
        durations, is_observed = decode_labels(labels)
        return [
            np.where(
                is_observed | (durations + _ROUNDING_DAYS >= days),
                is_observed & (durations <= days),
                np.float32("nan"),
            )
            for days in self.horizons
        ]

    def _convert_probabilities(self, probabilities: Doubles) -> Doubles:
        return 1 - np.cumprod(1 - probabilities, axis=1)

    def create_resample_scorer(
        self, outputs: Values, labels: Values
    ) -> Callable[[NDArray[np.intp]], ValidationMetrics | None]:
        """The survivor weights are fitted once, because a fit takes far longer than the metrics."""
        if not np.isfinite(outputs).all():
            return super().create_resample_scorer(outputs, labels)
        columns = self.split_scored_labels(labels.astype(np.float32), outputs)
        return lambda rows: self._score_intervals(
            outputs[rows], labels[rows], [part[rows] for part in columns]
        )

    def _score_rows(self, outputs: Values, labels: Values) -> ValidationMetrics:
        return self._score_intervals(
            outputs, labels, self.split_scored_labels(labels.astype(np.float32), outputs)
        )

    def _score_intervals(self, outputs: Values, labels: Values, columns: list[Labels]) -> ValidationMetrics:
        """`auroc` is Harrell's concordance of the mean risk, for the events up to the last horizon.

        The other metrics are those of the hazards, which censoring does not bias.
        """
        (durations, is_observed), risks = decode_labels(labels), self.convert_outputs(outputs)
        metrics = average_metrics(self._compute_probabilities(outputs), columns)
        is_observed = is_observed & (durations <= self.horizons[-1])
        return replace(metrics, auroc=compute_concordance(risks.mean(1), durations, is_observed))

    def summarize_validation(
        self, terms: TaskStatistics, *, coverage: float, is_masked: bool = False, noise_ratio: float = 1.0
    ) -> ValidationSummary | None:
        """The score weighs each interval's AUROC by its pairs, like a concordance."""
        summary = super().summarize_validation(
            terms, coverage=coverage, is_masked=is_masked, noise_ratio=noise_ratio
        )
        total = average_outputs(terms)
        flatten_statistics(total)[:] *= self.output_count
        pooled = BINARY_TASK.summarize_validation(
            total, coverage=coverage, is_masked=is_masked, noise_ratio=noise_ratio * self.output_count
        )
        return (
            summary
            and pooled
            and replace(summary, auroc=pooled.auroc, score_standard_error=pooled.score_standard_error)
        )
