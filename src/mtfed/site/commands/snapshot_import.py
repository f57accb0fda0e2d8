"""`mtfed site import-snapshot`: takes a model from a file, which saves a slow link the download."""

from pathlib import Path

from mtfed.protocol.base import hash_file
from mtfed.protocol.errors import VerificationError
from mtfed.protocol.manifest import VersionRecord
from mtfed.protocol.site_api import MAXIMUM_VERSION_COUNT
from mtfed.site.client import connect_site
from mtfed.site.state import SiteState
from mtfed.site.versions.store import create_model_key
from mtfed.storage.blobs import BlobStore
from mtfed.storage.files import lock_directory


async def import_snapshot(state_directory: Path, path: Path) -> VersionRecord:
    """Store the file as the start of the next catch-up, if it is a version that the coordinator signed."""
    state = SiteState(state_directory)
    definition = state.read_definition()
    with path.open("rb") as file:
        model_hash = hash_file(file)
    with lock_directory(state_directory):
        async with connect_site(state) as client:
            latest = await client.get_latest(definition)
            for end in range(latest.version + 1, 0, -MAXIMUM_VERSION_COUNT):
                count = min(end, MAXIMUM_VERSION_COUNT)
                for record in reversed(await client.list_versions(definition, end - count, count)):
                    if record.model_hash == model_hash:
                        key = create_model_key(record.version, model_hash)
                        BlobStore(state.model_directory).put_blob(key, path.read_bytes())
                        return record
    raise VerificationError(
        f"{path} has hash {model_hash}, which is no version of federation {definition.name}; "
        "copy it again, or ask the administrator for a file from `mtfed export --snapshot`"
    )
