"""What the inspections of a dataset have in common."""

from collections.abc import Iterable
from dataclasses import dataclass

from mtfed.protocol.errors import MismatchReason

MINIMUM_DEFECT_COUNT = 3
"""Fewer subjects or codes than this do not show that a defect is systematic."""
COHORT_SUBJECT_COUNT = 20
"""Fewer subjects than this may lack most codes by chance."""


@dataclass(frozen=True)
class Finding:
    message: str
    reason: MismatchReason | None = None
    """None makes the finding a warning."""
    needs_proposal: bool = False
    """Whether `mtfed data prepare` settles it."""


def format_codes(codes: Iterable[str], limit: int = 8) -> str:
    names = [repr(code) for code in codes]
    return ", ".join(names[:limit] + ["..."] * (len(names) > limit))
