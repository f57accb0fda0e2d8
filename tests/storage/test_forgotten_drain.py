"""A replica that rejoins learns which others are drained."""

import asyncio
import contextlib

import pytest

from tests.support.open_bugs import mark_open_bug

_COLD_START_TIMEOUT_SECONDS = 20


@mark_open_bug("only the drained process itself reports its drain, and it has stopped")
@pytest.mark.parametrize("new_cluster", [5], indirect=True)
async def test_four_of_five_restart_after_one_of_two_drained_replicas_has_returned(cluster):
    *others, returned, drained = cluster.replicas
    await cluster.drain_replica(returned)
    await cluster.drain_replica(drained)
    await cluster.start(returned)
    cluster.kill_all()
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(_COLD_START_TIMEOUT_SECONDS):
            await cluster.start(*others, returned)
    assert all(replica.is_ready for replica in (*others, returned))
