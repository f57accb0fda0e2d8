"""The `FieldLimits` of a round's sums. The encoder's delta and a head's two steps have `rounds.bounds`."""

import math

import numpy as np

from mtfed.data.labels.report_range import REPORTED_VALUE_LIMIT
from mtfed.learning import budget_weights
from mtfed.learning.row_weights import MAXIMUM_SUBJECT_WEIGHT
from mtfed.model.training.head_terms import NORM_BOUND, HeadRows
from mtfed.model.training.local_round import RoundContext
from mtfed.model.training.subject_sums import BoundedSum, SubjectSum, compute_noise_share
from mtfed.model.training.validation_sums import REPORTED_LOGIT_LIMIT
from mtfed.protocol.validation import SUM_NAMES
from mtfed.tasks import create_task_type
from mtfed.tasks.statistics import (
    CLIPPED_FACTOR,
    NOISE_RATIO,
    NOISE_SCALE,
    NORM_FACTOR,
    SUBJECT_BOUND,
    compute_squared_error_bound,
)
from mtfed.tasks.votes import VOTE_FIELD, VOTE_LENGTH, VOTE_NOISE_SCALE
from mtfed.updates.field_limits import compute_field_limit, get_field

_HEAD_BOUNDS = {
    "head.bias_curvatures": SUBJECT_BOUND,
    "head.omitted_error": SUBJECT_BOUND,
    "head.probe_curvatures": SUBJECT_BOUND,
    "head.norm_sum": NORM_BOUND + NORM_FACTOR,
    "clipped_sum": CLIPPED_FACTOR,
}
_SAMPLE_MARGIN = 2
"""A sample has an expected size of at least 400 subjects, and so never this multiple of it."""
_SQUARED_ERROR_NOISE_MARGIN = 1.25
"""For a task that starts from the site's own scale."""
_REPORT_NOISE_FACTOR = 3
"""On `validation_noise_scales`. It covers the constant, the varying and the shared noise together."""
_RANDOMIZED_LABEL_BOUND = 4 / 3
_RANDOMIZED_VALUE_BOUND = REPORTED_VALUE_LIMIT + 3.2
_REPORT_BOUNDS = {
    False: {
        "label_sum": _RANDOMIZED_LABEL_BOUND,
        "prediction_sum": 1.0,
        "loss_sum": _RANDOMIZED_LABEL_BOUND * REPORTED_LOGIT_LIMIT + 1,
        "pair_sum": 2 * _RANDOMIZED_LABEL_BOUND**2,
        "concordance_sum": 2 * _RANDOMIZED_LABEL_BOUND**2,
    },
    True: {
        "label_sum": _RANDOMIZED_VALUE_BOUND,
        "prediction_sum": REPORTED_VALUE_LIMIT,
        "loss_sum": (_RANDOMIZED_VALUE_BOUND + REPORTED_VALUE_LIMIT) ** 2,
        "squared_label_sum": _RANDOMIZED_VALUE_BOUND**2,
    },
}
"""By `is_continuous`, the most that a validation subject of the mean weight adds to each sum."""


def set_field_limit(
    context: RoundContext, name: str, path: str, largest_sum: float, noise_scale: float = 0.0
) -> None:
    length = get_field(context.statistics[name], path).size
    context.field_limits[name, path] = compute_field_limit(largest_sum, noise_scale, length)


def count_training_subjects(context: RoundContext, name: str) -> int:
    """A site with a privacy budget can have a task without any."""
    return context.sampler.task_subject_counts.get(name, 0)


def limit_subject_sum(
    context: RoundContext, item: SubjectSum, *, noise_scale: float = 0.0, budget_gain: float = 0.0
) -> None:
    """Limit what `store_sum` stores with `noise_scale`, and what `budget_gain` then adds to its weight."""
    factor, count = item.expansion_factor, count_training_subjects(context, item.task)
    if context.has_budget:  # A repeated release has the subjects of an earlier round.
        count += context.validation_counts.get(item.task, 0)
    elif isinstance(item, BoundedSum):
        count = min(count, math.ceil(_SAMPLE_MARGIN * count / factor))
    else:
        count = int(np.count_nonzero(item.terms.any(axis=1)))
    site_count = context.directive.noise_site_counts[item.task]
    share = NOISE_RATIO * item.bound * compute_noise_share(site_count, factor)
    weight = min(share / max(noise_scale, share) + budget_gain, 1)
    noise_scale = max(share * math.sqrt(1 + item.constant_noise_variance), weight * noise_scale)
    set_field_limit(context, item.task, item.field, weight * factor * count * item.bound, noise_scale)


def limit_mean_error(
    context: RoundContext, item: SubjectSum, *, noise_scale: float, subject_count: float
) -> None:
    """Limit the results of `reweight_mean_error`."""
    gain = context.directive.finishing_states[item.task].budget_gain
    limit_subject_sum(context, item, noise_scale=noise_scale, budget_gain=gain)
    limit_weight_terms(context, item.task, subject_count=subject_count, noise_scale=noise_scale)


def limit_weight_terms(context: RoundContext, name: str, *, subject_count: float, noise_scale: float) -> None:
    """The counts are largest at a weight of 1, and the variances at 0."""
    if budget_weights.FIELD_NAME in context.directive.extra_fields.get(name, {}):
        terms = (
            budget_weights.create_weight_terms(
                weight=weight, subject_count=subject_count, noise_scale=noise_scale
            )
            for weight in (0, 1)
        )
        set_field_limit(context, name, budget_weights.FIELD_NAME, float(sum(map(np.linalg.norm, terms))))


def limit_head_sums(context: RoundContext, name: str, *, subject_count: float, noise_scale: float) -> None:
    for path, bound in _HEAD_BOUNDS.items():
        set_field_limit(context, name, path, bound * subject_count, noise_scale)


def limit_head_statistics(context: RoundContext, name: str, rows: HeadRows, error_limit: float) -> None:
    """Limit the results of `add_head_statistics` and `add_head_noise`."""
    factor, site_count = rows.expansion_factor, context.directive.noise_site_counts[name]
    subject_count, share = context.sampler.subject_counts[name], compute_noise_share(site_count, factor)
    count = max(subject_count, factor * (int(rows.subject_indexes.max()) + 1))
    limit_head_sums(context, name, subject_count=count, noise_scale=NOISE_SCALE * share)
    bound = compute_squared_error_bound(error_limit)
    noise_scale = _SQUARED_ERROR_NOISE_MARGIN * NOISE_RATIO * bound * share
    set_field_limit(context, name, "squared_error_sum", bound * count, noise_scale)
    set_field_limit(context, name, "excess_noise_variance", factor**2 - 1)
    noise_scale = _get_count_noise_scale(context, name)
    set_field_limit(context, name, "subject_count", subject_count, noise_scale)
    noise_scale *= MAXIMUM_SUBJECT_WEIGHT * max(context.directive.get_task_state(name).row_ratio, 1)
    set_field_limit(context, name, "row_count", float(context.sampler.row_counts[name].sum()), noise_scale)


def limit_other_fields(context: RoundContext, name: str) -> None:
    """Limit the validation record and the votes, and the weights that only a privacy budget fills in."""
    fields = context.directive.extra_fields.get(name, {})
    if VOTE_FIELD in fields:
        set_field_limit(context, name, VOTE_FIELD, math.sqrt(VOTE_LENGTH), VOTE_NOISE_SCALE)
    if budget_weights.FIELD_NAME in fields:
        context.field_limits.setdefault((name, budget_weights.FIELD_NAME), 0.0)
    task_type = create_task_type(context.directive.tasks[name])
    count, training_count = context.validation_counts.get(name, 0), count_training_subjects(context, name)
    sums = {field: bound * count for field, bound in _REPORT_BOUNDS[task_type.is_continuous].items()}
    sums["clipped_subject_sum"] = training_count + count
    if (baseline := context.inputs.baselines.get(name)) is not None:
        sums["loss_sum"] += abs(baseline.mean_loss) * count
    for field in SUM_NAMES:
        noise_scale = _REPORT_NOISE_FACTOR * task_type.validation_noise_scales.get(field, 0.0)
        set_field_limit(context, name, f"validation.{field}", sums.get(field, 0.0), noise_scale)
    for field in ("site_count", "perturbed_site_count"):
        set_field_limit(context, name, f"validation.{field}", 1)
    for field in ("subject_count", "perturbed_subject_count"):
        set_field_limit(context, name, f"validation.{field}", count, _get_count_noise_scale(context, name))
    for field in ("training_subject_count", "revised_subject_count"):
        set_field_limit(context, name, f"validation.{field}", training_count)


def _get_count_noise_scale(context: RoundContext, name: str) -> float:
    """Only an interval's counts have noise, which `perturb_count` adds twice."""
    has_noise = name in context.interval_labels or name in context.task_validation_counts
    return math.sqrt(2) * NOISE_RATIO * has_noise
