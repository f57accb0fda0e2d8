"""Named protocol steps, at which a simulation can inject a fault into a real process."""

import enum
from collections.abc import Callable


class Failpoint(enum.StrEnum):
    OPEN_PLAN_DURABLE = "open.plan_durable"
    OPEN_WRITTEN = "open.written"
    INGEST_PIECE_RECEIVED = "ingest.piece_received"
    INGEST_VALIDATED = "ingest.validated"
    INGEST_DURABLE = "ingest.durable"
    INGEST_RECEIPT_WRITTEN = "ingest.receipt_written"
    SEAL_DECIDED = "seal.decided"
    SEAL_WRITTEN = "seal.written"
    COMMIT_AGGREGATED = "commit.aggregated"
    COMMIT_DURABLE = "commit.durable"
    COMMIT_WRITTEN = "commit.written"

    SITE_ASSIGNED = "site.assigned"
    SITE_TRAINED = "site.trained"
    SITE_UPDATE_STORED = "site.update_stored"
    SITE_PIECE_SENT = "site.piece_sent"
    SITE_RECEIPT_RECEIVED = "site.receipt_received"
    SITE_STEP_DOWNLOADED = "site.step_downloaded"
    SITE_VERSION_STORED = "site.version_stored"

    HOLDER_NAMED = "holder.named"
    HOLDER_ENVELOPES_ADDED = "holder.envelopes_added"
    HOLDER_ANSWER_CREATED = "holder.answer_created"
    HOLDER_PIECE_SENT = "holder.piece_sent"


_hooks: list[Callable[[Failpoint, int], None]] = []


def install_hook(hook: Callable[[Failpoint, int], None]) -> None:
    """Call `hook(step, round_number)` at each step in this process. A deployment installs none."""
    _hooks.append(hook)


def reach_failpoint(step: Failpoint, round_number: int) -> None:
    for hook in _hooks:
        hook(step, round_number)
