"""One site whose envelopes are invalid for the last two key holders, and key holders that answer in order."""

import time

from mtfed.masking.holder import HeldRound
from mtfed.updates import encoding as updates
from tests.cluster.broken_builds.patching import wrap_attribute

SITE_ID = "site-004"


def prepare_fork(invalid_indexes=(1, 2)):
    @wrap_attribute(updates, "create_masks")
    def create_masks(original, *arguments, site_id, **options):
        masks, ciphertexts, proofs = original(*arguments, site_id=site_id, **options)
        indexes = invalid_indexes if site_id == SITE_ID else ()
        return (
            masks,
            tuple(b"" if index in indexes else data for index, data in enumerate(ciphertexts)),
            proofs,
        )

    @wrap_attribute(HeldRound, "answer_round")
    def answer_round(original, held_round, sealed_set_hash):
        answer = original(held_round, sealed_set_hash)
        time.sleep(2 * held_round.terms.holder_ids.index(answer.site_id))
        return answer
