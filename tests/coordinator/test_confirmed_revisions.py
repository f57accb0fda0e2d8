"""A replica reports only what a majority of the etcd members has applied alike."""

import re

from mtfed.admin.client import AdminClient
from mtfed.storage.etcd.disk import MemberDisk
from mtfed.storage.records import SITE_PREFIX
from mtfed.storage.seed import get_sites
from tests.storage.corruption import overwrite_bytes


def find_revision_fields(path, key):
    """Match the first byte of `mod_revision` in each `KeyValue` of `key`."""
    prefix = re.escape(b"\x0a" + bytes([len(key)]) + key.encode())
    return list(re.finditer(prefix + rb"\x10[\x80-\xff]*[\x00-\x7f]\x18([\x00-\xff])", path.read_bytes()))


async def test_a_member_with_a_corrupt_revision_commits_nothing_alone(start_cluster):
    cluster = await start_cluster(replica_count=3)
    *intact, faulty = cluster.replicas.values()
    path, key = MemberDisk(faulty.paths).database_path, SITE_PREFIX + "beta"
    for site_id in ("alpha", "beta"):
        await cluster.admin.invite_site(site_id)
    await cluster.wait_until(lambda: find_revision_fields(path, key), "the flush of the database")
    for _ in range(2):  # etcd reads from a copy of its write buffer until the next write.
        await faulty.admin.pause_training()
    for match in find_revision_fields(path, key):
        overwrite_bytes(path, match.start(1), bytes([match[1][0] ^ 1]))

    await intact[0].admin.invite_site("beta")  # Its condition fails at the faulty member.
    urls = [replica.url for replica in (faulty, *intact)]
    async with AdminClient(cluster.admin_directory, urls=urls, timeout_seconds=120) as admin:
        await admin.revoke_site("alpha")
    assert get_sites(await intact[0].admin.dump_metadata())["alpha"].is_revoked
    async with AdminClient(cluster.admin_directory, urls=urls[:1], timeout_seconds=120) as admin:
        assert get_sites(await admin.dump_metadata())["alpha"].is_revoked
    assert "differs from that of a majority" in faulty.log_path.read_text()
