"""Writing one version to files."""

from pathlib import Path

from mtfed import codec
from mtfed.admin.archive import Archive
from mtfed.protocol.base import decode
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.manifest import Manifest, VersionRecord
from mtfed.protocol.manifest_header import select_site_manifest
from mtfed.storage.files import write_atomically
from mtfed.storage.records import get_manifest_key


async def export_version(
    archive: Archive,
    version: int | None = None,
    *,
    tag: str | None = None,
    output_directory: Path | None = None,
    snapshot_path: Path | None = None,
) -> VersionRecord:
    """Rebuild and verify `version`, that of `tag` or the latest, and write it to each given destination.

    `output_directory` receives safetensors with the manifest's header and the schema.
    `snapshot_path` receives the snapshot that a site can import.
    """
    if snapshot_path is not None and snapshot_path.exists():
        raise ConfigurationError(f"{snapshot_path} already exists and is never overwritten")
    if version is not None and tag is not None:
        raise ConfigurationError("give either a version or a tag")
    record = await archive.get_version(version if tag is None else await archive.get_tagged_version(tag))
    model = await archive.fetch_model(record.version)
    if output_directory is not None:
        from mtfed.model.inference.export import export_model  # Imports PyTorch.

        encoded_manifest = await archive.get_blob(get_manifest_key(record))
        export_model(
            output_directory,
            definition=await archive.get_definition(),
            manifest=decode(select_site_manifest(record, encoded_manifest), Manifest),
            model=model,
            manifest_hash=record.manifest_hash,
        )
    if snapshot_path is not None:
        write_atomically(snapshot_path, codec.iterate_snapshot_parts(model), mode=0o644)
    return record
