"""A replica that adds one update to the encoder twice, and lists it once."""

from mtfed.codec import DeltaSum
from tests.cluster.broken_builds.patching import wrap


def prepare_fork():
    @wrap(DeltaSum, "add_deltas")
    def add_deltas(original, self, weighted_payloads, **options):
        payloads = list(weighted_payloads)
        original(self, [*payloads[:1], *payloads], **options)
