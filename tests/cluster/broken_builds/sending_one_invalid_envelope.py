"""One site whose envelope is invalid only for the first key holder."""

from tests.cluster.broken_builds import sending_invalid_envelopes


def prepare_fork():
    sending_invalid_envelopes.prepare_fork(invalid_indexes=(0,))
