"""The replica and site processes of a local cluster."""

import contextlib
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

import psutil

from mtfed.admin.client import AdminClient
from mtfed.admin.directory import AdminDirectory
from mtfed.admin.revocations import has_revocation
from mtfed.protocol.cluster import ReplicaAddress, ReplicaPaths, Service
from mtfed.simulation.processes.arguments import REVOKED_EXIT_CODE, ReplicaArguments, SiteArguments
from mtfed.simulation.processes.launcher import ChildProcess, Launcher
from mtfed.site.configuration import Policy
from mtfed.site.state import SiteState

REPLICA_MODULE = "mtfed.simulation.processes.replica_main"
SITE_MODULE = "mtfed.simulation.processes.site_main"


@dataclass(frozen=True, kw_only=True)
class SiteOptions:
    data_directory: Path
    proxy_url: str = ""
    training_seconds: float = 0.0
    policy: Policy = field(default_factory=Policy)


class Member(ChildProcess):
    """A replica or a site, whose entry point is in `module_name`."""

    def __init__(
        self, launcher: Launcher, module_name: str, arguments: ReplicaArguments | SiteArguments
    ) -> None:
        self.control = arguments.control
        self.name = self.control.name
        super().__init__(
            launcher,
            function=f"{module_name}:run_process",
            argument=arguments,
            log_path=self.control.log_path,
        )


class Replica(Member):
    def __init__(
        self, launcher: Launcher, arguments: ReplicaArguments, *, address: ReplicaAddress, admin: AdminClient
    ) -> None:
        super().__init__(launcher, REPLICA_MODULE, arguments)
        self.address = address
        self.url = address.get_url(Service.API)
        self.paths = ReplicaPaths(Path(arguments.directory))
        self.admin = admin
        """Asks only this replica, once."""


def list_api_ports(replicas: Iterable[Replica]) -> frozenset[int]:
    return frozenset(replica.address.port + Service.API for replica in replicas)


class Site(Member):
    def __init__(self, launcher: Launcher, arguments: SiteArguments, admin_directory: AdminDirectory) -> None:
        super().__init__(launcher, SITE_MODULE, arguments)
        self.arguments = arguments
        self.state = SiteState(arguments.state_directory)
        self._admin_directory = admin_directory

    @property
    def has_crashed(self) -> bool:
        """A site that the administrator has revoked exits by itself."""
        return super().has_crashed and not (
            self.exit_code == REVOKED_EXIT_CODE and has_revocation(self._admin_directory, self.name)
        )

    def list_processes(self) -> list[psutil.Process]:
        """A site has no descendants, and searching for them would take time quadratic in the site count."""
        with contextlib.suppress(psutil.NoSuchProcess):
            return [psutil.Process(self.pid)] if self.is_running else []
        return []
