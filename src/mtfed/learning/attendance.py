"""The part of an outcome's mean error that absent sites cause. See journal/absent-site-moved-the-mean.md.

A site whose prevalence no code explains leaves the others with a mean error, which the bias must not follow.
The encoder's drift causes such an error too. But it does not change the squared error, which for an outcome
is about proportional to the prevalence.
"""

import math

from msgspec import UnsetType
from msgspec.structs import replace

from mtfed.protocol.learning import Attendance

_DEVIATION_COUNT = 2
_PREVALENCE_MARGIN = 1.25
"""An absence explains an error of up to this multiple of the relative change of the squared error."""


def track_attendance(
    reference: Attendance | UnsetType, current: Attendance, *, error_variance: float
) -> Attendance:
    """Return the next `TaskState.attendance`, after the round `current`.

    `error_variance` is that of the noise and of one round's drift. An `absence_error` starts in the round in
    which subjects go missing, and lasts while they are missing and the squared error confirms half of it.
    """
    if not reference or current.delivered_fraction >= reference.delivered_fraction:
        return current
    limit = _PREVALENCE_MARGIN * (reference.squared_error / current.squared_error - 1)
    confirmed_error = sorted((0.0, reference.absence_error or current.bias_error, limit))[1]
    if reference.absence_error:
        return reference if abs(confirmed_error) > abs(reference.absence_error) / 2 else current
    deviation = math.sqrt(
        error_variance + reference.bias_error * reference.bias_error
    )  # A young head swings.
    is_significant = abs(confirmed_error) > _DEVIATION_COUNT * deviation
    return replace(reference, absence_error=confirmed_error) if is_significant else current
