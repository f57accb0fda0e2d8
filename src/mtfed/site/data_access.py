"""Where, and under which limits, a site's processes and commands read its data."""

from dataclasses import dataclass, replace
from pathlib import Path
from typing import Self

from mtfed.data.dataset import resolve_cached_directory
from mtfed.data.read_policy import ReadPolicy
from mtfed.site.configuration import Policy, SiteConfiguration
from mtfed.site.state import SiteState


def create_read_policy(policy: Policy) -> ReadPolicy:
    return ReadPolicy(
        allowed_tasks=policy.allowed_tasks,
        isolates_subjects=policy.privacy_budget is not None,
        isolates_held_out=not policy.allows_evaluation,
    )


@dataclass(frozen=True)
class DataAccess:
    directory: Path
    """The data directory, or its migrated copy in the site's cache."""
    policy: ReadPolicy
    """For a read that affects anything that leaves the site."""

    @classmethod
    def from_site(cls, state: SiteState, configuration: SiteConfiguration) -> Self:
        """It blocks while it migrates a directory of an earlier release."""
        policy = create_read_policy(configuration.policy)
        return cls(
            resolve_cached_directory(configuration.data_directory, state.cache_directory, policy), policy
        )

    @property
    def local_policy(self) -> ReadPolicy:
        """For a read whose result stays at the site."""
        return replace(self.policy, isolates_subjects=False, isolates_held_out=False)
