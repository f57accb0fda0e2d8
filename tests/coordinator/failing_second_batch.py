"""A build in which the metadata store fails every transaction of over 100 records but the first."""

import itertools

from mtfed.coordinator.cluster.view import ClusterView
from mtfed.protocol.errors import UnavailableError
from tests.cluster.broken_builds.patching import wrap_attribute

ERROR_MESSAGE = "the transaction timed out"


def prepare_fork():
    batch_indexes = itertools.count()

    @wrap_attribute(ClusterView, "commit_transaction")
    def commit_transaction(original, view, *arguments, **options):
        if len(options.get("puts", ())) > 100 and next(batch_indexes):
            raise UnavailableError(ERROR_MESSAGE)
        return original(view, *arguments, **options)
