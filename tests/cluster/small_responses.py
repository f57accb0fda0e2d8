"""A response has room for one envelope, as it has for only about 760 of sites with 256 long task names."""

from mtfed.coordinator.rounds import envelopes
from mtfed.protocol.errors import FormatError
from mtfed.site.rounds.key_holding import KeyHolding
from tests.cluster.broken_builds.patching import wrap_attribute


def prepare_fork():
    envelopes._MAXIMUM_BATCH_SIZE = 1

    @wrap_attribute(KeyHolding, "_list_envelopes")
    async def list_envelopes(original, *arguments):
        response = await original(*arguments)
        if len(response.envelopes) > 1:
            raise FormatError("the response exceeds its size limit")
        return response
