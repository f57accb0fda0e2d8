"""A site's part of `mtfed.learning.budget_weights`."""

from mtfed.learning import budget_weights
from mtfed.model.training.local_round import RoundContext
from mtfed.model.training.subject_sums import SubjectSum, compute_noise_share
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
    terms[FIELD_NAME][:2] += directive.finishing_states[item.task].budget_gain * (1 - weight) * sums[:2]
    terms[budget_weights.FIELD_NAME] = budget_weights.create_weight_terms(
        weight=weight, subject_count=subject_count, noise_scale=noise_scale
    )
