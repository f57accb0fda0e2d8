"""The part of a head's mean error that absent sites cause. See journal/absent-site-moved-the-mean.md.

A site whose mean label no code explains leaves the others with a mean error, which the bias must not follow.
The encoder's drift causes such an error too, but it does not change the squared error.
"""

import math

from msgspec import UnsetType
from msgspec.structs import replace

from mtfed.protocol.learning import Attendance

_DEVIATION_COUNT = 2
_CONFIRMATION_MARGIN = 1.25
"""An absence explains up to this multiple of the error that the change of the squared error implies."""


def track_attendance(
    reference: Attendance | UnsetType, current: Attendance, *, error_variance: float, is_continuous: bool
) -> Attendance:
    """Return the next `TaskState.attendance`, after the round `current`.

    `error_variance` is that of the noise and of one round's drift. An `absence_error` starts in the round in
    which subjects go missing, and lasts while they are missing and the squared error confirms half of it.
    """
    if not reference or current.delivered_fraction >= reference.delivered_fraction:
        return current
    if is_continuous:  # A fraction f of subjects with the offset d moves the mean by f d, and adds f d².
        absent_fraction = 1 - current.delivered_fraction / reference.delivered_fraction
        limit = math.sqrt(absent_fraction * max(reference.squared_error - current.squared_error, 0))
        limits = (-limit, limit)
    else:  # An outcome's squared error is about its prevalence.
        limits = (0.0, reference.squared_error / current.squared_error - 1)
    error = reference.absence_error or current.bias_error
    confirmed_error = sorted((error, *(_CONFIRMATION_MARGIN * limit for limit in limits)))[1]
    if reference.absence_error:
        return reference if abs(confirmed_error) > abs(error) / 2 else current
    # The bias of a young head swings by more than the drift.
    deviation = math.sqrt(error_variance + reference.bias_error * reference.bias_error)
    is_significant = abs(confirmed_error) > _DEVIATION_COUNT * deviation
    return replace(reference, absence_error=confirmed_error) if is_significant else current
