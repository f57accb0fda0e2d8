"""The bound on one subject in each field of a training round's record, and the noise that covers it."""

import numpy as np

from mtfed.codec import split_head
from mtfed.model.noise import derive_key
from mtfed.model.training.head_terms import HeadRows
from mtfed.model.training.heads import LocalTask, StepBounds
from mtfed.model.training.interval_counts import perturb_training_counts
from mtfed.model.training.local_round import RoundContext
from mtfed.model.training.subject_sums import add_noise, compute_noise_share, equalize_subject_weights
from mtfed.tasks.statistics import (
    NOISE_RATIO,
    SUBJECT_BOUND,
    Doubles,
    compute_squared_error_bound,
    flatten_statistics,
)

_COVERED_SUBJECT_COUNT = 4096
"""The local steps draw a bounded number of rows, but their training head counts for all of a task's subjects.
Beyond this many, its noise grows as one subject's influence does."""
_OUTPUT_MARGIN = 1.5
"""A long stay also lowers the other subjects' weights, and without masks it raises their targets."""
_OWN_SCALE_MARGIN = 1.25
"""On a subject's own term, if it also moves the limit and the mean of the other subjects' errors."""


def add_head_noise(
    context: RoundContext, name: str, rows: HeadRows, task: LocalTask, step_bounds: StepBounds
) -> None:
    """Add the site's share of the noise to every field that `add_head_statistics` derives from labels."""
    terms, site_count = context.statistics[name], context.directive.noise_site_counts[name]
    # The largest norm by which one subject changes each field. The sum's noise is `NOISE_RATIO` times that.
    sample_bounds, weight_bounds = np.zeros_like(terms), np.zeros_like(terms)
    flatten_statistics(sample_bounds["head"])[:] = sample_bounds["clipped_sum"] = SUBJECT_BOUND
    sample_bounds["squared_error_sum"] = compute_squared_error_bound(task.error_limit)
    split_head(weight_bounds["training_delta"]).weights[:] = step_bounds.weights
    output_bounds = np.array([_OUTPUT_MARGIN * step_bounds.mean_output])
    if task.has_own_scale:
        sample_bounds["squared_error_sum"] *= _OWN_SCALE_MARGIN
        output_bounds += _OWN_SCALE_MARGIN * task.error_limit

    def cover_values(values: Doubles, bounds: Doubles, expansion_factor: float, *label: str) -> None:
        scales = NOISE_RATIO * compute_noise_share(site_count, expansion_factor) * bounds
        add_noise(context, values, scales, derive_key(context.key, name, *label))

    terms["excess_noise_variance"] = rows.expansion_factor**2 - 1
    delta, values = split_head(terms["training_delta"]), flatten_statistics(terms)
    step_factor = max(context.sampler.subject_counts[name] / _COVERED_SUBJECT_COUNT, 1)
    subject_weights = equalize_subject_weights(rows.weights.numpy(), rows.subject_indexes)
    mean_embedding = subject_weights @ rows.embeddings.numpy()
    # The bias's bound is on the output at the mean embedding, which the weights' noise then leaves as it is.
    outputs = delta.bias + delta.weights @ mean_embedding
    # Only the local steps depend on the other tasks, so the sample's sums have their own key.
    cover_values(values, flatten_statistics(sample_bounds), rows.expansion_factor)
    cover_values(values, flatten_statistics(weight_bounds), step_factor)
    cover_values(outputs, output_bounds, step_factor, "mean output")
    delta.bias[:] = outputs - delta.weights @ mean_embedding
    if name in context.interval_labels:
        perturb_training_counts(context, name)
