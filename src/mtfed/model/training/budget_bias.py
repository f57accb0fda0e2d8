"""The weight of a site with a privacy budget in a head's bias. See journal/budget-sites-in-the-bias.md."""

from mtfed.model.training.local_round import RoundContext
from mtfed.model.training.subject_sums import SubjectSum, compute_noise_share
from mtfed.tasks.statistics import NOISE_RATIO, Doubles

FIELD_NAME = "finishing_mean"
_SQUARED_Z_THRESHOLD = 3
"""An error within the root of this many standard deviations of its noise gets no further weight."""
_PLAUSIBLE_ERROR = 0.2
"""The prior scale of a subject's mean error. A site whose noise is far above that cannot show an error."""


def reweight_mean_error(
    context: RoundContext, item: SubjectSum, sums: Doubles, *, noise_scale: float, subject_count: float
) -> None:
    """Raise the weight of the stored error and curvature as far as the error exceeds its noise.

    `store_sum` has scaled the released `sums` down, which suits only sites that are alike.
    """
    stored, error = context.statistics[item.task][FIELD_NAME], float(sums[0])
    if error * error <= _SQUARED_Z_THRESHOLD * noise_scale * noise_scale:
        return
    prior_variance = (_PLAUSIBLE_ERROR * subject_count) ** 2
    gain = 1 - _SQUARED_Z_THRESHOLD * (noise_scale / error) ** 2
    gain *= prior_variance / (prior_variance + noise_scale * noise_scale)
    weight_limit = context.directive.finishing_states[item.task].budget_weight_limit
    share = NOISE_RATIO * item.bound * compute_noise_share(context.directive.noise_site_counts[item.task])
    stored[:2] += gain * max(weight_limit - share / noise_scale, 0) * sums[:2]
