"""Steering a running cluster one version at a time."""

from msgspec.structs import replace

from mtfed.storage.blobs import get_blob_path


async def apply_settings(cluster, **changes):
    await cluster.admin.apply_settings(replace((await cluster.admin.get_status()).settings, **changes))


async def train_until(cluster, version):
    await apply_settings(cluster, last_version=version)
    await cluster.wait_for_version(version)


def get_replica_blob_path(replica, key):
    return get_blob_path(replica.paths.blob_directory, key)


def list_blob_paths(replica, kind):
    return sorted((replica.paths.blob_directory / kind).iterdir())


def list_round_numbers(replica, kind):
    return {int(path.name.partition("-")[0]) for path in list_blob_paths(replica, kind)}
