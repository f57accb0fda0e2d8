"""`mtfed coordinator drain`, and what `mtfed status` says while the cluster is halted."""

import pytest

from mtfed.admin.drain import drain_replica
from mtfed.protocol.errors import UnavailableError
from tests.admin.commands import are_replicas_ready, read_json, run_command, train_until, wait_for_status


async def list_states(cluster):
    return [replica.state for replica in (await wait_for_status(cluster.admin_directory, bool)).replicas]


async def test_training_continues_through_a_restart_while_a_replica_is_drained(start_cluster):
    cluster = await start_cluster(replica_count=3, site_count=3, minimum_site_count=3, last_version=1)
    await cluster.wait_for_version(1)
    options = ("--admin-directory", cluster.admin_directory)
    for _ in range(2):
        output = await run_command("coordinator", "drain", "replica-3", "--reason", "new disk", *options)
        assert "replica-3 is drained" in output
    assert await list_states(cluster) == ["ready", "ready", "drained"]
    assert str(await read_json("admin", "history", *options)).count("new disk") == 1
    with pytest.raises(UnavailableError, match="replica-2 is not drained, because the other ready replicas"):
        await drain_replica(cluster.admin_directory, "replica-2")

    assert await cluster.replicas["replica-3"].stop() == 0
    assert await cluster.replicas["replica-2"].stop() == 0
    await cluster.replicas["replica-2"].start()
    await cluster.wait_until_ready("replica-1", "replica-2")
    await train_until(cluster, 3)
    assert await list_states(cluster) == ["ready", "ready", "drained"]

    await cluster.replicas["replica-3"].start()
    await wait_for_status(cluster.admin_directory, are_replicas_ready)
    await run_command("audit", *options)


async def test_a_replica_drains_on_sigterm(start_cluster):
    cluster = await start_cluster(replica_count=3)
    assert await cluster.replicas["replica-1"].stop() == 0
    await cluster.replicas["replica-2"].kill()
    await cluster.replicas["replica-2"].start()
    await cluster.wait_until_ready("replica-2", "replica-3")
    assert await list_states(cluster) == ["drained", "ready", "ready"]


async def test_a_crashed_replica_prevents_a_drain_and_a_halt_names_it(start_cluster):
    cluster = await start_cluster(replica_count=3)
    await cluster.replicas["replica-3"].kill()
    assert await list_states(cluster) == ["ready", "ready", "unreachable"]
    with pytest.raises(UnavailableError, match="replica-3 is unreachable, and only a ready replica"):
        await drain_replica(cluster.admin_directory, "replica-3")
    with pytest.raises(UnavailableError, match="replica-2 is not drained, because replica-3 is unreachable"):
        await drain_replica(cluster.admin_directory, "replica-2")

    await cluster.replicas["replica-2"].kill()
    await cluster.replicas["replica-2"].start()
    expected = "the cluster is halted, and awaits replica-3. Start it, .* `mtfed coordinator replace`"
    with pytest.raises(UnavailableError, match=expected):
        await run_command("status", "--admin-directory", cluster.admin_directory)
