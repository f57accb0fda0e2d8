"""Corrections for heads whose outputs are saturated. See journal/saturated-heads.md.

Both are almost always zero in ordinary training. Their arithmetic is bit-exact on any CPU.
"""

import math

import numpy as np

from mtfed.learning.linear_algebra import compute_dot
from mtfed.tasks.statistics import BIAS_INPUT, Doubles, TaskStatistics, compute_noise_scale

_MAXIMUM_DRIFT = 3.0
"""In logits or standardized labels. The noise of 180 sites with 10 subjects each causes up to 2.8."""
_MAXIMUM_SCALE_CURVATURE = 0.44
"""The maximum of p (1 - p) logit², which is a row's curvature along the scale of its head."""
_SATURATED_SLOPE = 0.05
"""At a lower slope of the mean log loss along that scale, Newton's method is fast enough."""
_NOISE_MARGIN = 3
"""In standard deviations."""


def compute_excess_drift(training_head: Doubles, head: Doubles, mean_embedding: Doubles) -> float:
    """Return how far the mean output of `training_head` is beyond `_MAXIMUM_DRIFT` from its valid range.

    The sites fit it to their local encoders, which can be far outside the trust region, so its bias can drift
    without limit. The range is from 0 to the mean output of `head`, so that a diverged head does not move it.
    """
    output, limit = (
        compute_dot(mean_embedding, values[:-1]) + float(values[-1]) for values in (training_head, head)
    )
    return output - min(max(output, min(limit, 0) - _MAXIMUM_DRIFT), max(limit, 0) + _MAXIMUM_DRIFT)


def compute_excess_scale(
    head: Doubles, terms: TaskStatistics, *, embedding_norm: float, gain: float
) -> float:
    """Return a fraction of a binary `head` whose removal cannot overshoot, or 0 unless it is saturated.

    `gain` is at least the factor from a subject's mean gradient to its part of `terms`. The sites overstate
    the curvature of saturated outputs, so Newton's method would need several cycles.
    """
    values = np.append(embedding_norm * head[:-1], head[-1] / BIAS_INPUT)
    noise_scale = compute_noise_scale(terms) * math.sqrt(compute_dot(values, values))
    slope = compute_dot(values, terms["head"]["gradient"]) - _NOISE_MARGIN * noise_scale
    slope /= gain * max(float(terms["subject_count"]), 1)
    return slope / (slope + _MAXIMUM_SCALE_CURVATURE) if slope > _SATURATED_SLOPE else 0.0
