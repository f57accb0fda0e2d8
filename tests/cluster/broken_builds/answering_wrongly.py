"""One site whose answers as a key holder have a wrong bit. They arrive before those of the other two."""

import time

from msgspec.structs import replace

from mtfed.masking.holder import HeldRound
from mtfed.protocol.masking import ENCODER_SEGMENT
from tests.cluster.broken_builds.patching import wrap_attribute

SITE_ID = "site-001"


def flip_share_bit(answer):
    share = bytearray(answer.shares[ENCODER_SEGMENT])
    share[0] ^= 1
    return replace(answer, shares=answer.shares | {ENCODER_SEGMENT: memoryview(share)})


def prepare_fork(corrupt_answer=flip_share_bit):
    @wrap_attribute(HeldRound, "answer_round")
    def answer_round(original, held_round, sealed_set_hash):
        answer = original(held_round, sealed_set_hash)
        if answer.site_id != SITE_ID:
            time.sleep(1 + held_round.terms.holder_ids.index(answer.site_id))
            return answer
        return corrupt_answer(answer)
