"""When a site asks an idle federation for a round. Pure; see journal/idling.md."""

import math

from mtfed.site.rounds.admission import Admission

_FIRST_RETRY_SECONDS = 15.0


class RoundRequests:
    """Each load of the data has its own `Admission`. No request depends on what the data contains.

    A site that keeps missing rounds asks half as often each time, so the federation can still idle.
    """

    def __init__(self) -> None:
        self.round_number = 0
        """The `PollRequest.requested_round`."""
        self._admission: Admission | None = None
        """That of the last update or request."""
        self._delivered_round = 0
        self._retry_at, self._retry_seconds = -math.inf, _FIRST_RETRY_SECONDS

    def record_update(self, admission: Admission, round_number: int) -> None:
        self._admission, self._delivered_round = admission, round_number
        self._retry_at, self._retry_seconds = -math.inf, _FIRST_RETRY_SECONDS

    def record_idle_poll(self, admission: Admission, last_round: int, now: float) -> None:
        """Request the round after `last_round` if that lacked the site's update on its current data."""
        if admission is not self._admission or (self._delivered_round < last_round and now >= self._retry_at):
            self.round_number, self._admission = last_round + 1, admission
            self._retry_at, self._retry_seconds = now + self._retry_seconds, 2 * self._retry_seconds
