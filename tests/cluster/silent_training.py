"""A site module. Emulated training is one computation without a progress call."""

import time

from mtfed.simulation.processes import control


def prepare_fork():
    def emulate_training(seconds, report_progress):
        end_time = time.monotonic() + seconds
        while time.monotonic() < end_time:
            sum(range(1000))

    control.emulate_training = emulate_training
