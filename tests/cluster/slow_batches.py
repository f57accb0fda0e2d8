"""A site module. Emulated training has short batches, and then one that outlasts the stall timeout.

Like real training, it ends at the first batch after its round has closed.
"""

import time

from mtfed.simulation.processes import control
from mtfed.site.rounds import progress

LONG_BATCH_SECONDS = 7.0


def prepare_fork():
    def emulate_training(seconds, report_progress):
        tracker = report_progress.__self__
        closed_round, end_time = tracker.closed_round, time.monotonic() + seconds
        while (remaining_seconds := end_time - time.monotonic()) > 0 and tracker.closed_round == closed_round:
            time.sleep(0.1 if remaining_seconds > LONG_BATCH_SECONDS else LONG_BATCH_SECONDS)
            report_progress()

    progress.COMPUTATION_TIMEOUT_SECONDS = 3.0
    control.emulate_training = emulate_training
