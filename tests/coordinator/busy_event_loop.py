"""A build whose event loop is always busy while `request_backlog` queues the sites' requests."""

import asyncio
import time

from mtfed.coordinator.cluster.credentials import Credentials
from tests.cluster.broken_builds.patching import wrap_attribute
from tests.coordinator.request_backlog import MARKER_NAME


def prepare_fork():
    def occupy_event_loop(marker_path):
        if marker_path.exists():
            time.sleep(1)
        asyncio.get_running_loop().call_later(0.1, occupy_event_loop, marker_path)

    @wrap_attribute(Credentials, "__init__")
    def start_occupation(original, self, paths, *arguments):
        occupy_event_loop(paths.root / MARKER_NAME)
        original(self, paths, *arguments)
