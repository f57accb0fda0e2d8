"""A site module. Scoring many held-out rows outlasts a round, and scoring a few exhausts the memory."""

import time

from tests.cluster.broken_builds.patching import wrap_attribute

SLOW_ROW_COUNT, FAILING_ROW_COUNT = 4000, 100
SCORING_SECONDS = 20
_BATCH_SIZE = 50


def prepare_fork():
    from mtfed.site.rounds import evaluation

    @wrap_attribute(evaluation, "compute_outputs")
    def compute_outputs(original, encoder, model, tasks, features, *, rows=None, report_progress):
        if len(features) == FAILING_ROW_COUNT:
            raise MemoryError
        if len(features) == SLOW_ROW_COUNT:
            for _ in range(0, len(features if rows is None else rows), _BATCH_SIZE):
                time.sleep(SCORING_SECONDS * _BATCH_SIZE / SLOW_ROW_COUNT)
                report_progress()
        return original(encoder, model, tasks, features, rows=rows)
