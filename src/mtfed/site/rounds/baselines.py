"""The baselines from which a revision of the site's data is found. Lost ones are taken again."""

from mtfed.protocol.base import Name
from mtfed.protocol.validation import Baseline
from mtfed.site.state import StateFile, StateVersion


class StoredBaselines(StateFile, frozen=True, kw_only=True):
    format_version: StateVersion = 3
    tasks: dict[Name, Baseline] = {}
