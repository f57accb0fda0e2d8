"""Whether noisy counts of a site's subjects show that its labels contradict the median site's.

A correct site can differ from the median in any degree, through its case mix, or because the model has not
learned its subjects. So only the opposite direction is a contradiction.
"""

import math
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np

from mtfed.protocol.label_checks import LabelReference
from mtfed.tasks.statistics import Doubles
from mtfed.tasks.votes import LOG_ODDS_RATIO_SCALE, LOG_ODDS_SCALE

_DRAW_COUNT = 8192
_TAIL_PROBABILITY = 0.001
_MINIMUM_MEDIAN = 0.4
"""A median nearer to 0 has no direction. As a log odds ratio, it is an AUROC of about .57."""
_MINIMUM_ODDS_DISTANCE = math.log(4)
_MAXIMUM_VOTE_DEVIATION = 1.0
"""A less precise estimate votes only if its sign is certain."""


class Estimate(NamedTuple):
    value: float
    lower: float
    upper: float
    deviation: float

    def select_vote(self) -> float | None:
        is_informative = self.deviation <= max(_MAXIMUM_VOTE_DEVIATION, abs(self.value) / 2)
        return self.value if is_informative else None


@dataclass(frozen=True)
class NoisyCounts:
    values: Doubles
    noise_variance: float

    def estimate_contrast(self, signs: tuple[int, ...]) -> Estimate:
        """Return the posterior of the signed sum of the counts' logarithms, under Poisson sampling."""
        generator = np.random.default_rng(0)
        noise = generator.normal(0, math.sqrt(self.noise_variance), (_DRAW_COUNT, len(signs)))
        counts = np.maximum(self.values.ravel() + noise, 0)
        draws = np.log(generator.gamma(counts + 1)) @ signs
        lower, value, upper = np.quantile(draws, [_TAIL_PROBABILITY, 0.5, 1 - _TAIL_PROBABILITY]).tolist()
        return Estimate(value, lower, upper, float(draws.std()))


def _average_counts(first: NoisyCounts | None, second: NoisyCounts | None) -> NoisyCounts | None:
    """Return the precision-weighted mean of two releases on the same subjects."""
    if first is None or second is None:
        return first or second
    weight = first.noise_variance / (first.noise_variance + second.noise_variance)
    return NoisyCounts(first.values + weight * (second.values - first.values), weight * second.noise_variance)


@dataclass(frozen=True, kw_only=True)
class LabelEvidence:
    class_counts: NoisyCounts | None = None
    """The negative and the positive subjects. A continuous label has none."""
    table: NoisyCounts | None = None
    """Subjects by low or high label, and by low or high prediction. An untrained head has none."""

    @cached_property
    def log_odds(self) -> Estimate | None:
        return self.class_counts.estimate_contrast((-1, 1)) if self.class_counts else None

    @cached_property
    def log_odds_ratio(self) -> Estimate | None:
        return self.table.estimate_contrast((1, -1, -1, 1)) if self.table else None

    def add_release(self, other: "LabelEvidence") -> "LabelEvidence":
        return LabelEvidence(
            class_counts=_average_counts(self.class_counts, other.class_counts),
            table=_average_counts(self.table, other.table),
        )

    def encode_votes(self) -> Doubles:
        pairs = ((LOG_ODDS_SCALE, self.log_odds), (LOG_ODDS_RATIO_SCALE, self.log_odds_ratio))
        return np.concatenate(
            [scale.encode_vote(estimate and estimate.select_vote()) for scale, estimate in pairs]
        )

    def describe_contradiction(self, reference: LabelReference, *, is_withheld: bool) -> str | None:
        """Return why the labels contradict `reference`. Labels that are withheld already need less proof."""
        ratio, median_ratio = self.log_odds_ratio, reference.log_odds_ratio or 0.0
        if ratio and (median_ratio >= _MINIMUM_MEDIAN or is_withheld):
            if (ratio.value if is_withheld else ratio.upper) < 0:
                return (
                    "its labels are low where the model's predictions are high: their odds ratio is about "
                    f"{math.exp(ratio.value):.2g} here, and {math.exp(median_ratio):.2g} at the median site"
                )
            if ratio.lower > 0 and median_ratio >= _MINIMUM_MEDIAN:  # Its prevalence is that of its case mix.
                return None
        odds, median = self.log_odds, reference.log_odds or 0.0
        if odds and abs(median) >= _MINIMUM_MEDIAN and odds.value * median < 0:
            nearest = odds.lower if median < 0 else -odds.upper
            if nearest + abs(median) > _MINIMUM_ODDS_DISTANCE:
                own, usual = (1 / (1 + math.exp(-value)) for value in (odds.value, median))
                return f"about {own:.0%} of its labels are positive, and {usual:.0%} at the median site"
        return None
