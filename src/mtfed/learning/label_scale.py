"""The mean and the standard deviation of a regression's labels, from one noisy sum.

A privacy budget's noise has the scale of the bound on a label, which for the default `mean` and `std` can be
a thousand times the labels' own deviation. So the first round sums `exp(i w target)`, which has modulus 1
at any scale, for each `w` of `FREQUENCIES`. Each phase refines the mean of the lower frequencies, and the
deviation is where the modulus falls. See journal/narrow-label-under-a-budget.md.
"""

import cmath
import math

from msgspec.structs import replace

from mtfed.protocol.learning import TaskState
from mtfed.tasks.statistics import Doubles

FIELD_NAME = "label_scale"
FREQUENCIES = tuple(math.pi / 22 * 3**index for index in range(8))
"""The lowest one's period covers all targets, and the highest one resolves a deviation of 0.005."""
TERM_COUNT = 1 + 2 * len(FREQUENCIES)
"""A subject's terms are 1, and then the cosine and the sine of each frequency."""
TERM_BOUND = math.sqrt(1 + len(FREQUENCIES))

_RESOLVED_MODULUS = 0.5
"""Below it, a frequency's period is too short for the labels."""
_LOWEST_MODULUS = 0.1
_SIGNIFICANT_NOISE_RATIO = 3


def record_label_scale(state: TaskState, sums: Doubles, noise_scale: float) -> TaskState:
    """Return `state` with the labels' mean and deviation, unless noise or one frequent value hides them."""
    count, *values = sums.tolist()
    if _RESOLVED_MODULUS * count <= _SIGNIFICANT_NOISE_RATIO * noise_scale:
        return state
    mean, variance = 0.0, 0.0
    for frequency, real, imaginary in zip(FREQUENCIES, values[::2], values[1::2], strict=True):
        value = complex(real, imaginary) / count
        if abs(value) < 1 - _SIGNIFICANT_NOISE_RATIO * math.sqrt(2) * noise_scale / count:  # The count's too.
            # This is exact for normal labels. A long tail shows its variance only at the lower frequencies.
            variance = max(variance, -2 * math.log(max(abs(value), _LOWEST_MODULUS)) / frequency**2)
        else:  # A fall at a lower frequency was noise.
            variance = 0.0
        if abs(value) < _RESOLVED_MODULUS:
            return replace(state, label_mean=mean, label_deviation=math.sqrt(variance))
        mean += cmath.phase(value * cmath.exp(-1j * frequency * mean)) / frequency
    return state
