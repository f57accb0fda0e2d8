"""A replica that once answers with an older version as the latest, and once with an older step's bytes."""

from msgspec.structs import replace

from mtfed.coordinator import serving
from mtfed.coordinator.polling import Polling
from tests.cluster.broken_builds.patching import wrap


def prepare_fork():
    pending_errors = {"latest", "step"}

    @wrap(Polling, "answer_poll")
    async def poll(original, polling, site, request):
        response = await original(polling, site, request)
        known = site.caller.known_version
        if known and known.version == 2 and "latest" in pending_errors:
            pending_errors.remove("latest")
            return replace(response, latest=await polling._history.get_version(1), assignment=None)
        return response

    @wrap(serving, "send_file")
    async def send_file(original, request, path, **options):
        if request.path.endswith("/2/step") and "step" in pending_errors:
            pending_errors.remove("step")
            (older_path,) = path.parent.glob("1-*")
            mixed_path = path.parent.parent / "mixed"
            mixed_path.write_bytes(path.read_bytes()[:-1000] + older_path.read_bytes()[-1000:])
            path = mixed_path
        return await original(request, path, **options)
