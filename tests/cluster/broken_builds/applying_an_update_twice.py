"""A replica that adds one update to the encoder twice, and lists it once."""

from mtfed.codec import DeltaSum
from tests.cluster.broken_builds.patching import wrap_attribute


def prepare_fork():
    @wrap_attribute(DeltaSum, "add_deltas")
    def add_deltas(original, self, weighted_payloads, **options):
        payloads = list(weighted_payloads)
        original(self, [*payloads[:1], *payloads], **options)
