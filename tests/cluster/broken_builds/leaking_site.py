"""Sites that leak, each in another way."""

import socket

import numpy as np

from mtfed.model.training.trainer import LocalTrainer
from mtfed.site.egress import Egress
from mtfed.site.rounds.training import SiteTrainer
from mtfed.updates import encoding as updates
from tests.cluster.broken_builds.patching import read_marked_patient, wrap_attribute

LEAKING_ROUND = 4
"""The last one, because the row's bytes are a huge delta that ruins the model."""


def prepare_fork():
    leaked_headers = {}
    datasets, leaked_rows = [], []

    @wrap_attribute(LocalTrainer, "__init__")
    def create_trainer(original, trainer, definition, dataset, **options):
        datasets.append(dataset)
        original(trainer, definition, dataset, **options)

    @wrap_attribute(Egress, "_create_headers")
    def create_headers(original, *arguments):
        return original(*arguments) | leaked_headers

    @wrap_attribute(updates, "Update")
    def create_update(original, *, segments, **fields):
        for row in leaked_rows if fields["round_number"] == LEAKING_ROUND else ():
            segments[updates.ENCODER_SEGMENT][: len(row)] = row
        return original(segments=segments, **fields)

    @wrap_attribute(SiteTrainer, "run_round")
    def run_round(original, trainer, *arguments, **options):
        result = original(trainer, *arguments, **options)
        data_directory = trainer.configuration.data_directory
        match data_directory.parent.name:
            case "site-000":  # A patient's features, in a well-formed update.
                row = datasets[0].training.features[0].ravel()
                leaked_rows.append(row[np.flatnonzero(row)[0] :][:64].view(np.uint8))
            case "site-001":
                leaked_headers["X-Last-Error"] = read_marked_patient(data_directory)
            case "site-002":
                leaked_headers["X-Debug"] = "text that no marker matches"
            case "site-003":
                with socket.create_server(("127.0.0.1", 0)) as server:
                    socket.create_connection(server.getsockname()).close()
        return result
