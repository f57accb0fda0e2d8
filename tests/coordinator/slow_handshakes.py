"""A build in which a handshake with the server name "slow" blocks its process, like those of many sites."""

import time

from mtfed.storage import tls
from tests.cluster.broken_builds.patching import wrap_attribute

HANDSHAKE_SECONDS = 0.2


def prepare_fork():
    @wrap_attribute(tls, "create_server_context")
    def create_server_context(original, *arguments, **options):
        context = original(*arguments, **options)
        context.sni_callback = lambda _, name, __: time.sleep(HANDSHAKE_SECONDS * (name == "slow"))
        return context
