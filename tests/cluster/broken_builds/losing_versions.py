"""A replica that deletes an old step, and once announces a version that it then commits differently."""

from msgspec.structs import replace

from mtfed.coordinator.api.polling import Polling
from mtfed.protocol.cluster import BlobKind
from mtfed.storage.blobs import BlobStore
from tests.cluster.broken_builds.patching import wrap


def prepare_fork():
    announced_versions = []

    @wrap(BlobStore, "put")
    def put(original, store, key, data):
        original(store, key, data)
        if (key.kind, key.round_number) == (BlobKind.STEP, 4):
            store.delete(store.list_keys(BlobKind.STEP)[0])

    @wrap(Polling, "answer_poll")
    async def poll(original, polling, site, request):
        response = await original(polling, site, request)
        if response.latest.version == 2 and not announced_versions:
            announced_versions.append(replace(response.latest, manifest_hash="0" * 64))
            return replace(response, latest=announced_versions[0])
        return response
