"""A replica that adds one update to the encoder twice, and lists it once."""

from mtfed.codec.residues import CHECKSUM_LENGTH, append_checksum
from mtfed.protocol.masking import ENCODER_SEGMENT
from mtfed.updates import sums
from tests.cluster.broken_builds.patching import wrap_attribute

SITE_ID = "site-000"


def prepare_fork():
    @wrap_attribute(sums, "parse_segments")
    def parse_segments(original, layout, plan, update):
        segments = original(layout, plan, update)
        if update.site_id == SITE_ID:
            segments[ENCODER_SEGMENT] = append_checksum(2 * segments[ENCODER_SEGMENT][:-CHECKSUM_LENGTH])
            update.bound_exponents[ENCODER_SEGMENT] += 1
        return segments
