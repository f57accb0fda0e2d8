"""Key holders that need longer for a round's envelopes than the answer timeout, as with 4,096 sites."""

import asyncio

from mtfed.coordinator.rounds import envelopes, round_logic
from mtfed.site.rounds import key_holding
from tests.cluster.broken_builds.patching import wrap_attribute

BATCH_SECONDS = 2.0
TIMEOUT_SECONDS = 10.0


def prepare_fork():
    envelopes._BATCH_LENGTH_LIMITS = (1, 1)
    round_logic.compute_answer_timeout = lambda *_: TIMEOUT_SECONDS

    @wrap_attribute(key_holding, "_add_envelopes")
    async def add_envelopes(original, held_round, batch):
        await asyncio.sleep(BATCH_SECONDS * len(batch))
        await original(held_round, batch)
