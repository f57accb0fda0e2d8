"""The counts of a time-to-event output, which follow its labels. See journal/interval-counts.md.

An interval has only the rows without an earlier event, less some censored ones.
"""

import numpy as np

from mtfed.learning.row_weights import compute_extra_row_bound, limit_row_counts
from mtfed.model.noise import derive_key, draw_normal_vector
from mtfed.model.training.local_round import RoundContext
from mtfed.model.training.subject_sums import add_noise, compute_noise_share
from mtfed.tasks.statistics import NOISE_RATIO


def perturb_training_counts(context: RoundContext, name: str) -> None:
    """Replace `subject_count` and `row_count` of the output `name` by counts with noise."""
    terms, subject_count = context.statistics[name], context.sampler.subject_counts[name]
    # The site's own ratio, which the other task types use in a first round, has no bound.
    row_ratio = context.directive.get_task_state(name).row_ratio or 1.0
    extra_row_count = limit_row_counts(context.sampler.row_counts[name], row_ratio).sum() - subject_count
    terms["subject_count"] = perturb_count(context, name, "subjects", subject_count)
    terms["row_count"] = terms["subject_count"] + perturb_count(
        context, name, "extra rows", extra_row_count, bound=compute_extra_row_bound(row_ratio)
    )


def perturb_count(context: RoundContext, name: str, field: str, count: float, *, bound: float = 1) -> float:
    """Return `count` with the site's share of the noise for a subject that adds at most `bound` to it.

    Rounds repeat the count, so it has that noise twice: once new in each round, and once constant.
    """
    scale = NOISE_RATIO * bound * compute_noise_share(context.directive.noise_site_counts[name])
    values = np.array([count], np.float64)
    add_noise(context, values, np.array([scale]), derive_key(context.key, "count", name, field))
    constant = draw_normal_vector(derive_key(context.secret_seed, "constant count", name, field), 1)
    return float(values[0] + scale * constant[0])
