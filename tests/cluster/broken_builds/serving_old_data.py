"""A replica that once answers with an older version as the latest, and once with an older step's bytes."""

from msgspec.structs import replace

from mtfed.coordinator.api.polling import Polling
from mtfed.coordinator.api.site_routes import SiteRoutes
from tests.cluster.broken_builds.patching import wrap_attribute


def prepare_fork():
    pending_errors = {"latest", "step"}

    @wrap_attribute(Polling, "answer_poll")
    async def answer_poll(original, polling, site, request):
        response = await original(polling, site, request)
        known = site.caller.known_version
        if known and known.version == 2 and "latest" in pending_errors:
            pending_errors.remove("latest")
            return replace(response, latest=await polling._history.get_version(1), assignment=None)
        return response

    older_steps = []

    @wrap_attribute(SiteRoutes, "handle_request")
    async def handle_request(original, routes, request, connection):
        data = await original(routes, request, connection)
        if request.path.endswith("/1/step"):
            older_steps.append(data)
        elif request.path.endswith("/2/step") and "step" in pending_errors:
            pending_errors.remove("step")
            data = data[:-1000] + older_steps[0][-1000:]
        return data
