"""A site's part of `mtfed.learning.budget_weights`."""

import numpy as np

from mtfed.learning import budget_weights
from mtfed.model.noise import derive_key
from mtfed.model.training.local_round import RoundContext
from mtfed.model.training.subject_sums import SubjectSum, add_noise, compute_noise_share
from mtfed.tasks.statistics import NOISE_RATIO, Doubles

FIELD_NAME = "finishing_mean"


def reweight_mean_error(
    context: RoundContext, item: SubjectSum, sums: Doubles, *, noise_scale: float, subject_count: float
) -> None:
    """Raise the weight of the error and the curvature, which `store_sum` has scaled down from `sums`."""
    directive, terms = context.directive, context.statistics[item.task]
    if budget_weights.FIELD_NAME not in directive.extra_fields[item.task]:
        return
    share = NOISE_RATIO * item.bound * compute_noise_share(directive.noise_site_counts[item.task])
    weight = min(share / noise_scale, 1)
    state, stored = directive.finishing_states[item.task], terms[FIELD_NAME][:2]
    factors = (weight + state.budget_gain * (1 - weight)) * np.array([state.budget_limit_fraction, 1])
    stored += (factors - weight) * sums[:2]
    if factors[0] < weight:  # The sum needs the site's whole share of noise.
        scales = noise_scale * np.sqrt((weight * weight - factors * factors).clip(min=0))
        add_noise(context, stored, scales, derive_key(context.key, "mean error", item.task))
    terms[budget_weights.FIELD_NAME] = budget_weights.create_weight_terms(
        weight=weight, subject_count=subject_count, noise_scale=noise_scale
    )
