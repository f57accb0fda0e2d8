"""`mtfed admin export-manifests`."""

import asyncio
from pathlib import Path

from mtfed.admin.client import AdminClient
from mtfed.protocol.base import encode
from mtfed.protocol.endpoint import Empty
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.manifest import VersionRecord
from mtfed.protocol.trust import GET_TRUST
from mtfed.storage.files import write_atomically
from mtfed.storage.manifest_export import ManifestExport, ManifestIndex
from mtfed.storage.records import get_manifest_key


async def export_manifests(
    client: AdminClient, output_directory: Path, *, first_version: int = 1, last_version: int | None = None
) -> range:
    """Write the manifests up to `last_version`, by default the latest, and return their versions."""
    export = ManifestExport(output_directory)
    if output_directory.exists() and any(output_directory.iterdir()):
        raise ConfigurationError(f"the output directory {output_directory} is not empty")
    last_version = (await client.get_version(last_version)).version
    if first_version > last_version:
        raise ConfigurationError(f"first_version {first_version} is after version {last_version}")

    async def write_manifest(record: VersionRecord) -> None:
        data = await client.get_blob(get_manifest_key(record))
        await asyncio.to_thread(write_atomically, export.get_manifest_path(record), data)

    records = await client.get_versions(first_version, last_version)
    await client.map_items("Manifests", write_manifest, records)
    chain = (await client.call_endpoint(GET_TRUST, Empty())).chain
    write_atomically(export.index_path, encode(ManifestIndex(trust_chain=chain, records=tuple(records))))
    return range(first_version, last_version + 1)
