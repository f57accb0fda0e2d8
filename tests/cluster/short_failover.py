"""A replica build that allows key holders 1 s for a failover, so that a test's slow answers can be short."""

from mtfed.coordinator.rounds import key_holders


def prepare_fork():
    key_holders._FAILOVER_SECONDS = 1.0
