"""The bound on one subject in each field of a training round's record, and the noise that covers it."""

from dataclasses import dataclass

import numpy as np

from mtfed.codec import split_head
from mtfed.model.noise import derive_key
from mtfed.model.training.head_terms import HeadRows
from mtfed.model.training.heads import LocalTask, StepBounds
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


@dataclass(frozen=True)
class _BoundedValues:
    name: str
    values: Doubles
    """A writable view."""
    bound: float
    """The largest norm by which one subject changes them. The sum's noise is `NOISE_RATIO` times that."""
    expansion_factor: float


def add_head_noise(
    context: RoundContext, name: str, rows: HeadRows, task: LocalTask, step_bounds: StepBounds
) -> None:
    """Add the site's share of the noise to every field that `add_head_statistics` derives from labels."""
    terms, site_count = context.statistics[name], context.directive.noise_site_counts[name]
    delta, sample_factor = split_head(terms["training_delta"]), rows.expansion_factor
    step_factor = max(context.sampler.subject_counts[name] / _COVERED_SUBJECT_COUNT, 1)
    error_bound, output_bound = (
        compute_squared_error_bound(task.error_limit),
        _OUTPUT_MARGIN * step_bounds.mean_output,
    )
    if task.has_own_scale:
        error_bound *= _OWN_SCALE_MARGIN
        output_bound += _OWN_SCALE_MARGIN * task.error_limit
    fields = [
        _BoundedValues(field, flatten_statistics(terms[field]), bound, sample_factor)
        for field, bound in (
            ("head", SUBJECT_BOUND),
            ("clipped_sum", SUBJECT_BOUND),
            ("squared_error_sum", error_bound),
        )
    ]
    fields += [
        _BoundedValues("training weights", delta.weights[0], step_bounds.weights, step_factor),
        _BoundedValues("training bias", delta.bias, output_bound, step_factor),
    ]
    # The bound is on the output at the mean embedding, which the weights' noise then leaves as it is.
    mean_embedding = (
        equalize_subject_weights(rows.weights.numpy(), rows.subject_indexes) @ rows.embeddings.numpy()
    )
    delta.bias[:] += delta.weights @ mean_embedding
    for item in fields:
        scale = NOISE_RATIO * item.bound * compute_noise_share(site_count, item.expansion_factor)
        add_noise(
            context, item.values, np.full(len(item.values), scale), derive_key(context.key, name, item.name)
        )
    delta.bias[:] -= delta.weights @ mean_embedding
    terms["excess_noise_variance"] = sample_factor**2 - 1
