"""A site whose trainer raises an exception that names a patient. The site must not pass it on."""

from mtfed.model.training.trainer import LocalTrainer
from mtfed.site.rounds.training import SiteTrainer
from tests.cluster.broken_builds.patching import read_marked_patient, wrap_attribute

SITE_ID = "site-000"


def prepare_fork():
    @wrap_attribute(SiteTrainer, "run_round")
    def run_round(original, trainer, *arguments, **options):
        data_directory = trainer.configuration.data_directory

        def raise_error(*_, **__):
            raise ValueError(f"impossible value for {read_marked_patient(data_directory)}")

        if data_directory.parent.name == SITE_ID:
            LocalTrainer.train_round = raise_error
        return original(trainer, *arguments, **options)
