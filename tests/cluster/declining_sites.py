"""Sites whose training fails for as long as a marker file is beside their data directory."""

from mtfed.protocol.site_api import DeclineReason
from mtfed.site.rounds.declines import DeclineError
from mtfed.site.rounds.training import SiteTrainer
from tests.cluster.broken_builds.patching import wrap_attribute


def get_marker_path(data_directory):
    return data_directory.with_suffix(".fails")


def prepare_fork():
    @wrap_attribute(SiteTrainer, "run_round")
    def run_round(original, trainer, *arguments, **options):
        if get_marker_path(trainer.configuration.data_directory).exists():
            raise DeclineError(DeclineReason.TRAINING_ERROR, "out of memory")
        return original(trainer, *arguments, **options)
