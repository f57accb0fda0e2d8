"""Two processes run from copies of one replica's directory."""

import pytest


@pytest.mark.parametrize("has_own_address", [False, True])
async def test_a_copy_evicts_no_member_and_is_fenced_permanently(cluster, has_own_address):
    original, other, survivor = cluster.replicas
    member_id = await original.fetch_member_id()
    original.kill()
    copy = await cluster.copy_replica(original, has_own_address=has_own_address)
    copy.start()
    await cluster.wait_for_log(copy, "to reach this process")
    await cluster.start(original)
    await cluster.wait_until(lambda: not copy.is_running)
    assert await original.fetch_member_id() == member_id

    other.kill()
    await cluster.write_keys(survivor)
    await cluster.start(other)
    original.kill()
    (copy.paths.root / "log").unlink()
    copy.start()
    await cluster.wait_until(lambda: not copy.is_running)
    assert "this directory is fenced" in copy.read_log()
    await cluster.start()
    await cluster.verify_writes()
