"""A build in which the sites' requests queue while a replica's directory has the file `MARKER_NAME`.

Thousands of sites cause such a backlog on a replica that lacks CPU time.
"""

import asyncio

from mtfed.coordinator.api.authentication import SiteAuthenticator
from mtfed.coordinator.cluster.credentials import Credentials
from tests.cluster.broken_builds.patching import wrap_attribute

MARKER_NAME = "backlog"


def prepare_fork():
    marker_paths = []

    @wrap_attribute(Credentials, "__init__")
    def record_directory(original, self, paths, *arguments):
        marker_paths.append(paths.root / MARKER_NAME)
        original(self, paths, *arguments)

    @wrap_attribute(SiteAuthenticator, "authenticate_request")
    async def authenticate_after_backlog(original, *arguments):
        while marker_paths[-1].exists():
            await asyncio.sleep(0.1)
        return await original(*arguments)
