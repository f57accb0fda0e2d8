"""A build that prints `STATUS_MESSAGE` whenever it computes the sites' statuses."""

from mtfed.coordinator.api import status
from tests.cluster.broken_builds.patching import wrap_attribute

STATUS_MESSAGE = "computing a status"


def prepare_fork():
    @wrap_attribute(status, "list_site_statuses")
    def list_site_statuses(original, *arguments, **options):
        print(STATUS_MESSAGE)
        return original(*arguments, **options)
