"""The arguments that the simulator passes to its child processes."""

from pathlib import Path

from mtfed.protocol.base import Struct
from mtfed.protocol.site_api import Invitation
from mtfed.simulation.processes.control import Control
from mtfed.site.configuration import Policy

REVOKED_EXIT_CODE = 77
"""A site's process ends with it when a replica refuses the site as revoked."""


class ReplicaArguments(Struct, frozen=True, kw_only=True):
    control: Control
    directory: str
    emulates_disk: bool
    cpus: tuple[int, ...] = ()


class SiteArguments(Struct, frozen=True, kw_only=True):
    control: Control
    data_directory: str
    proxy_url: str
    """Empty for a direct connection."""
    allowed_ports: frozenset[int]
    training_seconds: float
    policy: Policy
    shares_models: bool = False

    @property
    def state_directory(self) -> Path:
        return Path(self.control.directory, "state")


class EnrollmentArguments(Struct, frozen=True, kw_only=True):
    sites: list[tuple[SiteArguments, Invitation]]
    permitted_encoder: str
    federation_seed: int
