"""The weight of the sites with a privacy budget in a head's bias. See journal/budget-sites-in-the-bias.md.

Such a site scales its sums by a weight `w`, at which their noise is its share. That is precise, but biased
if the sites differ. With a *gain* `g`, the weight of its mean error is `w + g (1 - w)`: unbiased at 1, and
noisier. The sites send what decides between the two, which depends only on their costs and noisy counts.
"""

import math
from dataclasses import dataclass

import numpy as np

from mtfed.tasks.statistics import Doubles

FIELD_NAME = "budget_weights"
TERM_COUNT = 5
MAXIMUM_BIAS_DEVIATION = 0.15
"""A head with a larger `FinishingState.bias_deviation` has a `mean` mismatch."""

_VARIANCE_UNIT = 1000.0
"""It keeps the terms of the smallest budget within the limit of an update."""
_SITE_OFFSETS = {False: 0.7, True: 0.35}
"""By `is_continuous`: the RMS difference of two groups of sites' mean errors, in logits or label units."""
_GAINS = (0.0, 0.01, 0.02, 0.04, 0.07, 0.1, 0.15, 0.2, 0.3, 0.4, 0.5, 0.65, 0.8, 1.0)


def create_weight_terms(*, weight: float, subject_count: float, noise_scale: float) -> Doubles:
    """Return one site's terms. `noise_scale` is that of its mean error before the scaling by `weight`."""
    variance = (1 - weight) * noise_scale * noise_scale / _VARIANCE_UNIT
    counts = [subject_count, weight * subject_count, weight * weight * subject_count]
    return np.array([*counts, weight * variance, (1 - weight) * variance])


@dataclass(frozen=True, kw_only=True)
class BudgetWeights:
    terms: Doubles
    """The sum of `create_weight_terms`."""
    exact_count: int
    """The subjects of the sites without a budget."""
    noise_scale: float
    """That of the summed mean error at a gain of 0."""
    limit_fraction: float = 1.0
    """See `FinishingState.budget_limit_fraction`."""

    def sum_weights(self, gain: float) -> float:
        """Return the sum of all subjects' weights."""
        count, weight_sum = float(self.terms[0]), float(self.terms[1])
        return max(self.exact_count + weight_sum + gain * (count - weight_sum), 1)

    def compute_noise_scale(self, gain: float) -> float:
        unit = _VARIANCE_UNIT * self.limit_fraction * self.limit_fraction
        covariance, variance = (unit * max(value, 0) for value in self.terms[3:].tolist())
        return math.sqrt(self.noise_scale * self.noise_scale + gain * (2 * covariance + gain * variance))

    def compute_precision_ratio(self, gain: float) -> float:
        """Return the noise of the mean error at a gain of 0 over that at `gain`, but at most 1."""
        ratio = self.noise_scale / self.compute_noise_scale(gain)
        return min(ratio * self.sum_weights(gain) / self.sum_weights(0.0), 1.0)

    def estimate_deviation(self, gain: float, *, step_size: float, is_continuous: bool) -> float:
        """Return the standard error of the bias, from the noise and from the sites' unequal weights.

        At a gain of 0, noise of 1 in each round's summed error moves the bias by `step_size`.
        """
        count, weight_sum, square_sum = (max(value, 0) for value in self.terms[:3].tolist())
        count, exact_count, total = max(count, 1), self.exact_count, self.sum_weights(gain)
        noise = step_size * self.compute_noise_scale(gain) * self.sum_weights(0.0) / total
        # The share of the subjects that others replace: exact ones, or those with a larger budget.
        spread = (1 - gain) * math.sqrt(max(square_sum * count - weight_sum * weight_sum, 0))
        share = exact_count / total - exact_count / (exact_count + count) + spread / total / 2
        offset = share * _SITE_OFFSETS[is_continuous]
        return math.sqrt(noise * noise + offset * offset)

    def select_gain(self, *, step_size: float, is_continuous: bool) -> float:
        return min(
            _GAINS,
            key=lambda gain: self.estimate_deviation(gain, step_size=step_size, is_continuous=is_continuous),
        )
