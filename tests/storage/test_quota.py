"""A cluster that etcd's quota has halted under an earlier release continues with all of its records."""

import shlex

import pytest

from mtfed.protocol.errors import UnavailableError
from mtfed.storage.etcd.binary import find_etcd
from tests.storage.cluster import retry_until_available

QUOTA_OPTION = f"--quota-backend-bytes={2**21}"
ETCD_PATH = find_etcd()


def write_etcd_wrapper(directory, arguments):
    """Of two values of one option in `arguments`, etcd uses the last."""
    path = directory / "etcd"
    path.write_text(f"#!/bin/sh\nexec {shlex.quote(str(ETCD_PATH))} {arguments}\n")
    path.chmod(0o755)
    return path


async def test_a_cluster_that_has_exceeded_the_quota_continues(new_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("MTFED_ETCD", str(write_etcd_wrapper(tmp_path, f'"$@" {QUOTA_OPTION}')))
    await new_cluster.start()
    store, expected_keys = new_cluster.replicas[0].store, set()
    with pytest.raises(UnavailableError, match="database space exceeded"):
        for index in range(1000):
            await store.commit_transaction(conditions={}, puts={f"history/{index}": bytes(100_000)})
            expected_keys.add(f"history/{index}")
    for replica in new_cluster.replicas:
        replica.kill()

    write_etcd_wrapper(tmp_path, f'{QUOTA_OPTION} "$@"')
    await new_cluster.start()
    await new_cluster.write_keys(new_cluster.replicas[0])
    await new_cluster.verify_writes()
    listing = await retry_until_available(lambda: store.get_range("history/"))
    assert expected_keys <= {entry.key for entry in listing.entries}
