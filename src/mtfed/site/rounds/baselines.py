"""The baselines from which a revision of the site's data is found. Lost ones are taken again."""

from typing import Literal

from mtfed.protocol.outputs import OutputName
from mtfed.protocol.validation import Baseline
from mtfed.site.state import StateFile, StateVersion


class StoredBaselines(StateFile, frozen=True, kw_only=True):
    format_version: Literal[StateVersion, 4] = 4  # type: ignore[assignment]
    """Version 4 adds each task's validation loss."""
    tasks: dict[OutputName, Baseline] = {}
