"""A task's progress within one cycle. The task's sites compute their sums from it."""

from typing import Annotated

from msgspec import Meta

from mtfed.protocol.base import Count, Finite, Fraction, Name, NonNegative, Positive, Struct

Triple = tuple[Finite, Finite, Finite]
Matrix = tuple[Triple, Triple, Triple]


class PathState(Struct, frozen=True, kw_only=True):
    """See `mtfed.learning.linear_path`."""

    cycle_version: Count
    """The cycle's `base_version`."""
    round_count: Count = 0
    input_norm: Positive
    """The RMS norm of a row's inputs, after the subtraction of the path's center."""
    error_limit: Positive = 1.0
    """With the usual input norm, a subject's error is clipped to this."""
    curvature: Positive = 1.0
    """The expected mean curvature of the loss."""
    step_size: NonNegative = 0.0
    residual_annealing: Fraction = 0.0
    """In a round that trains `mtfed.learning.residual_path`, the fraction of the cycle's peak rate."""
    residual_bound: Positive = 1.0
    """The largest norm of a subject's term of its gradient."""
    residual_moment: NonNegative = 0.0
    """Its largest curvature along a step so far, relative to the expected trace of the Hessian."""


class Lender(Struct, frozen=True, kw_only=True):
    """A related task with far more events, whose head has not been fitted to the finishing task's labels."""

    task: Name
    output_mean: Finite
    output_deviation: Positive


class FinishingState(Struct, frozen=True, kw_only=True):
    """See `mtfed.learning.stacking`. A `Triple` has an entry for 1, the path's output and the head's."""

    cycle_version: Count
    round_count: Count = 0
    coefficients: Triple
    """They give the finished head's output."""
    fold_coefficients: Triple
    """The same for a subject that the encoder has trained on, so the head's coefficient is 0."""
    basis: Matrix
    """Its lower triangle maps the three values to uncorrelated ones with variance 1."""
    path_limit: NonNegative
    """The largest magnitude of the path's output. It is 0 without a path."""
    error_scale: Positive
    """The RMS of a subject's summed errors."""
    error_limit: Positive
    mean_error_limit: Positive
    """The largest summed error that counts for the scales, and for the bias."""
    curvature_unit: Positive
    lender: Lender | None = None
    kept_error_fraction: Fraction = 0.0
    """The bias keeps this part of the unfinished head's mean error, which may be that of absent sites."""
    constant_noise_variance: Fraction = 0.0
    """Of the noise that all rounds repeat, relative to that of a round's own."""
    budget_gain: Fraction = 0.0
    """See `mtfed.learning.budget_weights`."""
    budget_limit_fraction: Annotated[float, Meta(gt=0, le=1)] = 1.0
    """The part of `mean_error_limit` to which a site with a privacy budget clips. Its noise falls alike."""
    bias_deviation: NonNegative = 0.0
    """The standard error that privacy budgets leave in the bias, in logits or label units."""
    subject_weight_sum: NonNegative = 0.0
    """With a privacy budget, the largest sum of a round's subject weights: the cycle's precision."""
    weight_sum: NonNegative = 0.0
    means: Annotated[tuple[Finite, ...], Meta(max_length=64)] = ()
    """The running means of the rounds' measurements, and the weight of those rounds."""
    evidence: NonNegative = 0.0
    """The square of the z-score by which the best coefficients beat a constant on held-out subjects."""
    is_complete: bool = False
    """Whether the head has these coefficients."""
