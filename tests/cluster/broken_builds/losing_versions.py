"""A replica that deletes an old step, and once announces a version that it then commits differently."""

from msgspec.structs import replace

from mtfed.coordinator.api.polling import Polling
from mtfed.protocol.cluster import BlobKind
from mtfed.storage.blobs import BlobStore
from tests.cluster.broken_builds.patching import wrap_attribute


def prepare_fork():
    announced_versions = []

    @wrap_attribute(BlobStore, "put_blob")
    def put_blob(original, store, key, data):
        original(store, key, data)
        if (key.kind, key.round_number) == (BlobKind.STEP, 4):
            store.delete_blob(store.list_keys(BlobKind.STEP)[0])

    @wrap_attribute(Polling, "answer_poll")
    async def answer_poll(original, polling, site, request):
        response = await original(polling, site, request)
        if response.latest.version == 2 and not announced_versions:
            announced_versions.append(replace(response.latest, manifest_hash="0" * 64))
            return replace(response, latest=announced_versions[0])
        return response
