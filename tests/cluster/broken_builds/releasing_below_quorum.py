"""Key holders that release the masks of a head with any two updates. One needs its site's consent."""

from msgspec.structs import replace

from mtfed.masking.holder import HeldRound
from tests.cluster.broken_builds.patching import wrap_attribute


def prepare_fork():
    @wrap_attribute(HeldRound, "answer_round")
    def answer_round(original, held_round, sealed_set_hash):
        segments = {name: replace(segment, quorum=2) for name, segment in held_round.terms.segments.items()}
        held_round.terms = replace(held_round.terms, segments=segments)
        return original(held_round, sealed_set_hash)
