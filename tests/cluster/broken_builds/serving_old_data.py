"""A replica that once answers with an older version as the latest, and once with an older step's bytes."""

from msgspec.structs import replace

from mtfed.coordinator.api.polling import Polling
from tests.cluster.broken_builds.patching import wrap_attribute


def prepare_fork():
    pending_errors = {"latest", "step"}

    @wrap_attribute(Polling, "answer_poll")
    async def answer_poll(original, polling, site, request):
        response = await original(polling, site, request)
        known = site.caller.known_version
        if artifacts := response.artifacts:
            step = corrupt_step(response.latest.version, artifacts.step)
            response = replace(response, artifacts=replace(artifacts, step=step))
        if known and known.version == 2 and "latest" in pending_errors:
            pending_errors.remove("latest")
            return replace(response, latest=await polling._history.get_version(1), assignment=None)
        return response

    older_steps = []

    def corrupt_step(version, data):
        if version == 1:
            older_steps.append(data)
        elif version == 2 and "step" in pending_errors:
            pending_errors.remove("step")
            data = data[:-1000] + older_steps[0][-1000:]
        return data
