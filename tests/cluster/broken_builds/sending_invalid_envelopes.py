"""One site whose envelopes are invalid for the last two key holders, of which the last answers late."""

import time

from mtfed.aggregation import updates
from mtfed.masking.holder import HeldRound
from tests.cluster.broken_builds.patching import wrap_attribute

SITE_ID = "site-004"


def prepare_fork():
    @wrap_attribute(updates, "create_masks")
    def create_masks(original, *arguments, site_id, **options):
        masks, ciphertexts, proofs = original(*arguments, site_id=site_id, **options)
        return masks, (ciphertexts[0], b"", b"") if site_id == SITE_ID else ciphertexts, proofs

    @wrap_attribute(HeldRound, "answer_round")
    def answer_round(original, held_round, sealed_set_hash):
        answer = original(held_round, sealed_set_hash)
        time.sleep(answer.site_id == held_round.terms.holder_ids[-1])
        return answer
