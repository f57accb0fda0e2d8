"""Steering a running cluster one version at a time."""

import ssl

import aiohttp
from msgspec.structs import replace

from mtfed.storage.blobs import get_blob_path
from mtfed.storage.tls import create_client_context


async def apply_settings(cluster, **changes):
    await cluster.admin.apply_settings(replace((await cluster.admin.get_status()).settings, **changes))


async def train_until(cluster, version):
    await apply_settings(cluster, last_version=version)
    await cluster.wait_for_version(version)


async def is_replica_ready(replica):
    context = create_client_context(replica.paths)
    async with (
        aiohttp.ClientSession() as session,
        session.get(f"{replica.url}/readyz", ssl=context) as response,
    ):
        await response.read()
        return response.ok


def get_replica_blob_path(replica, key):
    return get_blob_path(replica.paths.blob_directory, key)


def list_blob_paths(replica, kind):
    return sorted((replica.paths.blob_directory / kind).iterdir())


def list_round_numbers(replica, kind):
    return {int(path.name.partition("-")[0]) for path in list_blob_paths(replica, kind)}


async def read_metrics(replica):
    """Return each sample's value, by its name with its labels."""
    context = ssl.create_default_context(cafile=replica.paths.ca_certificate)
    async with (
        aiohttp.ClientSession() as session,
        session.get(f"{replica.url}/metrics", ssl=context) as reply,
    ):
        samples = [line.rpartition(" ") for line in (await reply.text()).splitlines() if line[0] != "#"]
    return {name: float(value) for name, _, value in samples}
