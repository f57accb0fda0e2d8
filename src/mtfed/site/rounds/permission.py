"""The checks of the operator's consent, at the moment at which data would leave the site."""

import asyncio
import contextlib

from mtfed.masking.envelopes import verify_key_holders
from mtfed.protocol.errors import StorageError
from mtfed.protocol.rounds import Assignment
from mtfed.protocol.site_api import DeclineReason
from mtfed.site.configuration import Policy
from mtfed.site.egress_log import read_records
from mtfed.site.records import ResponseRecord
from mtfed.site.rounds.declines import DeclineError, translate_errors
from mtfed.site.state import SiteState
from mtfed.storage.files import write_atomically


class UnmaskedRoundError(DeclineError):
    """The round has no masks, and the operator has not consented to that."""


def check_policy_is_current(state: SiteState, policy: Policy) -> None:
    """Raise `DeclineError` unless site.toml still has the `policy` under which a message was made."""
    with translate_errors(DeclineReason.POLICY):
        if state.read_configuration().policy != policy:
            raise DeclineError(DeclineReason.POLICY, "[policy] in site.toml changed before the upload ended")


class MaskingGuard:
    """Remembers for good that the site has been assigned a masked round, whatever the coordinator forgets."""

    def __init__(self, state: SiteState) -> None:
        self._state = state
        self._marker_path = state.masking_marker_path
        self._has_seen_masks = self._marker_path.exists()
        self._has_read_log = False

    def record_assignment(self, assignment: Assignment) -> None:
        self._has_seen_masks |= assignment.masking is not None
        if self._has_seen_masks and not self._marker_path.exists():
            with contextlib.suppress(StorageError):  # The next assignment tries again.
                write_atomically(self._marker_path, b"")

    async def check_assignment(self, assignment: Assignment, policy: Policy) -> None:
        """Raise `DeclineError` if the update for `assignment` would lose its masks without consent."""
        if policy.allows_unmasked_updates:
            return
        if assignment.masking is not None:
            with translate_errors(DeclineReason.POLICY):
                verify_key_holders(self._state.read_identity().federation_id, assignment.masking)
            return
        if not (self._has_seen_masks or self._has_read_log):
            with translate_errors(DeclineReason.POLICY):
                self._has_seen_masks = await asyncio.to_thread(self._find_masks_in_log)
            self._has_read_log = True
        if self._has_seen_masks:
            raise UnmaskedRoundError(
                DeclineReason.POLICY,
                "the round has no masks, although earlier rounds had them. To let the coordinator read this "
                "site's updates, set allows_unmasked_updates = true under [policy] in site.toml",
            )

    def _find_masks_in_log(self) -> bool:
        """The egress log stands in for a lost marker, and for that of a release up to 0.3.1."""
        records = read_records(self._state.directory)
        messages = (record.message or {} for record in records if isinstance(record, ResponseRecord))
        return any((message.get("assignment") or {}).get("masking") for message in messages)
