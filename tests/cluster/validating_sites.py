"""A build in which the site `SITE_ID` declines every training round, and delivers every validation round."""

from mtfed.protocol.site_api import DeclineReason
from mtfed.site.rounds.declines import DeclineError
from mtfed.site.rounds.training import SiteTrainer
from tests.cluster.broken_builds.patching import wrap_attribute

SITE_ID = "site-002"


def prepare_fork():
    @wrap_attribute(SiteTrainer, "run_round")
    def run_round(original, trainer, base, assignment, **options):
        if assignment.code and trainer.configuration.data_directory.parent.name == SITE_ID:
            raise DeclineError(DeclineReason.TRAINING_ERROR, "out of memory")
        return original(trainer, base, assignment, **options)
