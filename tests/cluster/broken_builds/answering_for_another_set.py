"""One site whose answers as a key holder name another sealed set."""

from msgspec.structs import replace

from mtfed.protocol.base import hash_bytes
from tests.cluster.broken_builds import answering_wrongly


def prepare_fork():
    answering_wrongly.prepare_fork(lambda answer: replace(answer, sealed_set_hash=hash_bytes(b"")))
