"""One site whose encoder residues are random, although their checksum is valid."""

from mtfed.site.rounds.training import SiteTrainer
from tests.cluster.broken_builds.patching import wrap_attribute
from tests.masking.faults import corrupt_residues

SITE_ID = "site-003"


def prepare_fork():
    @wrap_attribute(SiteTrainer, "encode_result")
    def encode_result(original, *arguments, site_id, **options):
        if site_id != SITE_ID:
            return original(*arguments, site_id=site_id, **options)
        with corrupt_residues("garbage", "encoder", has_valid_checksum=True):
            return original(*arguments, site_id=site_id, **options)
