"""One site whose first seed's stream has one wrong bit, and whose checksums are those of that stream."""

import contextlib

from mtfed.protocol.masking import ENCODER_SEGMENT
from mtfed.site.rounds.training import SiteTrainer
from tests.cluster.broken_builds.patching import wrap_attribute
from tests.masking.faults import corrupt_stream

SITE_ID = "site-003"


def prepare_fork():
    @wrap_attribute(SiteTrainer, "encode_result")
    def encode_result(original, *arguments, site_id, **options):
        is_faulty = site_id == SITE_ID
        with corrupt_stream(ENCODER_SEGMENT, 0, index=7) if is_faulty else contextlib.nullcontext():
            return original(*arguments, site_id=site_id, **options)
