"""One site whose answers as a key holder have a wrong bit. They arrive after those of the other two."""

import time

from mtfed.masking.holder import HeldRound
from tests.cluster.broken_builds.answering_wrongly import SITE_ID, flip_share_bit
from tests.cluster.broken_builds.patching import wrap_attribute


def prepare_fork():
    @wrap_attribute(HeldRound, "answer_round")
    def answer_round(original, held_round, sealed_set_hash):
        answer = original(held_round, sealed_set_hash)
        if answer.site_id != SITE_ID:
            return answer
        time.sleep(2)
        return flip_share_bit(answer)
