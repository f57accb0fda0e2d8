"""The baselines from which a revision of the site's data is found. Lost ones are taken again."""

from mtfed.protocol.outputs import OutputName
from mtfed.protocol.validation import Baseline
from mtfed.site.state import StateFile, StateVersion


class StoredBaselines(StateFile, frozen=True, kw_only=True):
    format_version: StateVersion = 3
    tasks: dict[OutputName, Baseline] = {}
