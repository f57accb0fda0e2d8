"""A build in which the metadata store fails every transaction of a command that writes the settings."""

from mtfed.coordinator.cluster.view import ClusterView
from mtfed.protocol.errors import UnavailableError
from mtfed.storage.records import LAST_COMMAND_KEY, SETTINGS_KEY
from tests.cluster.broken_builds.patching import wrap_attribute

ERROR_MESSAGE = "the transaction timed out"


def prepare_fork():
    @wrap_attribute(ClusterView, "commit_transaction")
    def commit_transaction(original, view, *arguments, **options):
        if view.sites and options["puts"].keys() >= {LAST_COMMAND_KEY, SETTINGS_KEY}:
            raise UnavailableError(ERROR_MESSAGE)
        return original(view, *arguments, **options)
