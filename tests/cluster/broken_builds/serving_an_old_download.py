"""A replica that attaches no step to a poll, and once answers a download with an older step's bytes."""

from msgspec.structs import replace

from mtfed.coordinator.api.polling import Polling
from mtfed.coordinator.api.site_routes import SiteRoutes
from tests.cluster.broken_builds.patching import wrap_attribute


def prepare_fork():
    older_steps, pending_paths = [], {"/v1/site/versions/2/step"}

    @wrap_attribute(Polling, "answer_poll")
    async def answer_poll(original, polling, site, request):
        return await original(polling, site, replace(request, accepts_artifacts=False))

    @wrap_attribute(SiteRoutes, "handle_request")
    async def handle_request(original, routes, request, connection):
        data = await original(routes, request, connection)
        if request.path.endswith("/1/step"):
            older_steps.append(data)
        elif request.path in pending_paths:
            pending_paths.remove(request.path)
            data = data[:-1000] + older_steps[0][-1000:]
        return data
