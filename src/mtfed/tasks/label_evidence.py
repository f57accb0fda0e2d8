"""Whether noisy counts of a site's subjects show that its labels contradict the median site's.

A correct site can differ from the median through its case mix, or because the model has not learned its
subjects. So only the opposite direction is a contradiction. See journal/false-label-alarms.md.
"""

import math
from dataclasses import dataclass
from functools import cached_property
from statistics import NormalDist
from typing import NamedTuple

import numpy as np

from mtfed.protocol.label_checks import LabelReference
from mtfed.tasks.statistics import Doubles
from mtfed.tasks.votes import LOG_ODDS_RATIO_SCALE, LOG_ODDS_SCALE

FALSE_ALARM_PROBABILITY = 0.01
"""The sum of the significance levels of all tests, at all sites, in all rounds of a federation."""
MINIMUM_MEDIAN = 0.4
"""A median nearer to 0 has no direction. As a log odds ratio, it is an AUROC of about .57."""

_TESTS_PER_ROUND = 2
"""One of the prevalence alone, and one of the odds ratio: on the first head, or else on the reference's."""
_DRAW_COUNT = 8192
_MAXIMUM_VOTE_DEVIATION = 1.0
"""A less precise estimate votes only if its sign is certain."""
_NULL_ODDS_DISTANCE = math.log(25)
_INVERTED_ODDS_DISTANCE = math.log(40)
"""The prevalence alone counts if its log odds are about this far from the median, and significantly further
than `_NULL_ODDS_DISTANCE`."""
_CASE_MIX_FACTOR = 3
"""A case mix can shift a site's log odds by this multiple of its log odds ratio."""
_FIRST_HEAD_RATIO = -0.8
"""Below this log odds ratio, a first head confirms that another majority class is a swap."""
_MAXIMUM_WEAK_MEDIAN = 1.0
_WEAK_HEAD_ODDS_DISTANCE = math.log(4)
"""The distance that suffices together with a first head, or one below `_MAXIMUM_WEAK_MEDIAN`."""


def compute_critical_value(round_number: int, pair_count: int) -> float:
    """Return the standard errors from which a test rejects, if `pair_count` site-output pairs test.

    The rounds' shares telescope to 1. They depend on no state of a site, so a restart resets nothing.
    """
    share = 2 / math.sqrt(round_number + 3) - 2 / math.sqrt(round_number + 4)
    return -NormalDist().inv_cdf(FALSE_ALARM_PROBABILITY * share / (_TESTS_PER_ROUND * pair_count))


class Estimate(NamedTuple):
    value: float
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
        return Estimate(float(np.median(draws)), float(draws.std()))

    def compute_odds_score(self, null_log_odds: float, *, is_sample: bool) -> float:
        """Return the standard errors by which the log odds of two counts exceed `null_log_odds`.

        Unless `is_sample`, the null hypothesis is on the counted subjects, so the only error is the noise.
        """
        negatives, positives = self.values.tolist()
        share = _compute_share(null_log_odds)
        variance = max(negatives + positives if is_sample else 0, 1) * share * (1 - share)
        variance += self.noise_variance * (share**2 + (1 - share) ** 2)
        return float((positives * (1 - share) - negatives * share) / math.sqrt(variance))

    def compute_ratio_score(self, null_log_ratio: float = 0.0) -> float:
        """Return the standard errors by which the log odds ratio of four counts exceeds `null_log_ratio`."""
        a, b, c, d = self.values.ravel().tolist()
        ratio, table = math.exp(null_log_ratio), self.values.reshape(2, 2).clip(min=0.5)
        variance = ratio * table.sum(0).prod() * table.sum(1).prod() / table.sum()
        variance += self.noise_variance * (a**2 + d**2 + ratio**2 * (b**2 + c**2))
        return float((a * d - ratio * b * c) / math.sqrt(variance))


def average_counts(first: NoisyCounts | None, second: NoisyCounts | None) -> NoisyCounts | None:
    """Return the precision-weighted mean of two releases on the same subjects."""
    if first is None or second is None:
        return first or second
    weight = first.noise_variance / (first.noise_variance + second.noise_variance)
    return NoisyCounts(first.values + weight * (second.values - first.values), weight * second.noise_variance)


def _compute_share(log_odds: float) -> float:
    return 1 / (1 + math.exp(-log_odds))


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
            class_counts=average_counts(self.class_counts, other.class_counts),
            table=average_counts(self.table, other.table),
        )

    def encode_votes(self) -> Doubles:
        pairs = ((LOG_ODDS_SCALE, self.log_odds), (LOG_ODDS_RATIO_SCALE, self.log_odds_ratio))
        return np.concatenate(
            [scale.encode_vote(estimate and estimate.select_vote()) for scale, estimate in pairs]
        )

    def has_other_majority(self, reference: LabelReference, critical_value: float = 0.0) -> bool:
        """Return whether the site's majority class is not the median site's."""
        median = reference.log_odds or 0.0
        if self.class_counts is None or abs(median) < MINIMUM_MEDIAN:
            return False
        score = self.class_counts.compute_odds_score(0.0, is_sample=True)
        return score * math.copysign(1, -median) > critical_value

    def _is_prevalence_beyond(
        self, reference: LabelReference, distance: float, critical_value: float
    ) -> bool:
        """Return whether the site has the other majority, with log odds over `distance` from the median."""
        if not self.has_other_majority(reference, critical_value):
            return False
        assert self.class_counts and reference.log_odds
        sign = math.copysign(1, -reference.log_odds)
        score = self.class_counts.compute_odds_score(reference.log_odds + sign * distance, is_sample=False)
        return sign * score > critical_value

    def _is_ratio_below(self, null_log_ratio: float, maximum_estimate: float, critical_value: float) -> bool:
        """Return whether the log odds ratio is significantly below the null, and below the maximum."""
        if self.table is None or self.table.compute_ratio_score(null_log_ratio) > -critical_value:
            return False
        return self.log_odds_ratio is not None and self.log_odds_ratio.value < maximum_estimate

    def contradicts_ratio(self, reference: LabelReference, critical_value: float) -> bool:
        """Return whether the labels fall as the predictions rise. `table` must be of `reference`'s head."""
        median = reference.log_odds_ratio or 0.0
        if median < MINIMUM_MEDIAN:
            return False
        if self._is_ratio_below(0.0, -median / 3, critical_value):
            return True
        # A weak head that has trained on inverted labels is unrelated to them, not opposed to them.
        return (
            median < _MAXIMUM_WEAK_MEDIAN
            and self._is_prevalence_beyond(reference, _WEAK_HEAD_ODDS_DISTANCE, critical_value)
            and self._is_ratio_below(median, median / 4, critical_value)
        )

    def contradicts_prevalence(
        self, reference: LabelReference, critical_value: float, *, is_withheld: bool
    ) -> bool:
        """Return whether the classes seem swapped, and no case mix explains it. It uses no median ratio."""
        # The first head is one step along the pooled gradient, and no median exists for it yet.
        if (
            not reference.head_version
            and self._is_prevalence_beyond(reference, _WEAK_HEAD_ODDS_DISTANCE, critical_value)
            and self._is_ratio_below(0.0, _FIRST_HEAD_RATIO, critical_value)
        ):
            return True
        if not self._is_prevalence_beyond(reference, _NULL_ODDS_DISTANCE, critical_value):
            return False
        assert self.log_odds and reference.log_odds
        ratio = self.log_odds_ratio
        explained = _CASE_MIX_FACTOR * max(ratio.value - 2 * ratio.deviation, 0) if ratio else 0.0
        minimum_distance = _NULL_ODDS_DISTANCE if is_withheld else _INVERTED_ODDS_DISTANCE
        return abs(self.log_odds.value - reference.log_odds) - explained > minimum_distance

    def describe_ratio(self, median: float | None) -> str:
        assert self.log_odds_ratio is not None
        text = (
            "its labels do not rise with the model's predictions: their odds ratio is about "
            if self.log_odds_ratio.value > -MINIMUM_MEDIAN / 3
            else "its labels are low where the model's predictions are high: their odds ratio is about "
        ) + f"{math.exp(self.log_odds_ratio.value):.2g}"
        return text if median is None else f"{text} here, and {math.exp(median):.2g} at the median site"

    def describe_prevalence(self, reference: LabelReference) -> str:
        assert self.log_odds and reference.log_odds
        own, usual = _compute_share(self.log_odds.value), _compute_share(reference.log_odds)
        return f"about {own:.0%} of its labels are positive, and {usual:.0%} at the median site"
