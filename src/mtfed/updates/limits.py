"""The limits of an update's size. A site clips its result to them, and the coordinator applies no other.

Both derive them from the site's `Assignment`, so no correct site can exceed them, whatever its data and the
settings. See journal/correct-sites-named-as-faulty.md.
"""

import math

from mtfed.codec.residues import FIXED_POINT_SCALE, count_zero_bits
from mtfed.learning.weights import DEFAULT_SQUARED_ERROR
from mtfed.protocol.masking import ENCODER_SEGMENT
from mtfed.protocol.rounds import Assignment

RANGE_FACTOR = dict.fromkeys(range(8, 16), 6.0) | {16: 96.0}
"""By bit count: the modulus spans plus or minus this multiple of the expected RMS of the sum."""
MAXIMUM_DELTA_RMS = 1e4
"""The limit at any learning rate, so that some range fits every sum."""
NOISE_SUBJECT_COUNT = 100
"""It is added to a site's subjects, to cover its noise."""

_LARGEST_STEP_FACTOR = 13
"""Sites measured 0.7 to 8.7."""
_PEAK_FACTOR = 8
"""The limit of a rotated value, relative to that of the RMS."""
_SMALLEST_TERM_BOUND = 16
"""Per subject. A site states no lower bound of its terms, so that the bound seldom depends on its labels."""
_TERM_LIMIT = 1e5
"""Per subject, for the sum of the magnitudes of a task's terms. They include its count of rows."""
_MAXIMUM_TERM_SUM = 2.0**30
"""A residue is then at most 2 ** 50, so those of `MAXIMUM_SITE_COUNT` sites add up without an overflow."""


def compute_delta_limit(assignment: Assignment) -> float:
    """Return the limit of the RMS of a site's coefficients, in step scales. It grows with their noise."""
    directive, counts = assignment.directive, assignment.label_counts
    settings = directive.training
    draw_count = settings.step_count * settings.batch_size
    noise_ratio = math.fsum(
        directive.loss_weights[task]
        * directive.encoder_noise_variances.get(task, 0)
        / directive.squared_errors.get(task, DEFAULT_SQUARED_ERROR)
        * max(draw_count / count, 2)
        for task, count in counts.items()
    )
    sampling_ratio = min(max(4 * draw_count / max(counts.values()), 1), 8)  # As `SiteScale.gain`.
    step_size = _LARGEST_STEP_FACTOR * settings.learning_rate * settings.step_count
    limit = assignment.clip_factor * step_size * math.sqrt((1 + noise_ratio) * sampling_ratio)
    return min(limit, MAXIMUM_DELTA_RMS)


def compute_residue_limit(assignment: Assignment, name: str) -> float:
    """Return the limit of `updates.measure_residues` for the segment `name`."""
    if name != ENCODER_SEGMENT:
        limit = _TERM_LIMIT * (assignment.label_counts[name] + NOISE_SUBJECT_COUNT)
        return FIXED_POINT_SCALE * min(limit, _MAXIMUM_TERM_SUM)
    if (code := assignment.code) is None:
        return 0.0
    peak = _PEAK_FACTOR * math.fsum(assignment.task_shares.values()) * compute_delta_limit(assignment)
    return (
        peak
        / (RANGE_FACTOR[code.bits] * min(code.expected_rms))
        * (1 << (code.bits + count_zero_bits(code.bits) - 1))
    )


def compute_bound_exponent(assignment: Assignment, name: str, size: float) -> int:
    """Return the exponent of the bound that a site states for residues of `size`, once they are rounded."""
    if name != ENCODER_SEGMENT:
        subject_count = assignment.label_counts[name] + NOISE_SUBJECT_COUNT
        size = max(size, FIXED_POINT_SCALE * min(_SMALLEST_TERM_BOUND * subject_count, _MAXIMUM_TERM_SUM))
    zero_bit_count = (
        count_zero_bits(assignment.code.bits) if assignment.code and name == ENCODER_SEGMENT else 0
    )
    return (math.ceil(size) + (1 << zero_bit_count)).bit_length()


def compute_exponent_limit(assignment: Assignment, name: str) -> int:
    """Return the highest `compute_bound_exponent` of a result that is clipped in float32 to its limit."""
    return compute_bound_exponent(assignment, name, 1.001 * compute_residue_limit(assignment, name))
