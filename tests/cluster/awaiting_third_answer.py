"""A replica build that aggregates a round only once all three key holders have answered."""

from mtfed.coordinator.rounds import key_holders
from mtfed.protocol.masking import KEY_HOLDER_COUNT


def prepare_fork():
    key_holders.REQUIRED_ANSWER_COUNT = KEY_HOLDER_COUNT
