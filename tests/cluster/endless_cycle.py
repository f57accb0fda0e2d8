"""A replica build whose first training cycle never ends, for tests in which every round must train."""

from mtfed.learning import schedule


def prepare_fork():
    schedule.FINAL_ANNEALING = 0
