"""When a site asks an idle federation for a round. Pure; see journal/idling.md."""

from mtfed.site.rounds.admission import Admission


class RoundRequests:
    """Each load of the data has its own `Admission`. No request depends on what the data contains.

    A site that keeps missing rounds asks once, so that it cannot keep the federation from idling.
    """

    def __init__(self) -> None:
        self.round_number = 0
        """The `PollRequest.requested_round`."""
        self._admission: Admission | None = None
        """That of the last update or request."""
        self._delivered_round: int | None = None
        """That of the last update, unless a request has followed it."""

    def record_update(self, admission: Admission, round_number: int) -> None:
        self._admission, self._delivered_round = admission, round_number

    def record_idle_poll(self, admission: Admission, last_round: int) -> None:
        """Request the round after `last_round` if that lacked the site's update on its current data."""
        has_missed_round = self._delivered_round is not None and self._delivered_round < last_round
        if admission is not self._admission or has_missed_round:
            self.round_number, self._admission, self._delivered_round = last_round + 1, admission, None
