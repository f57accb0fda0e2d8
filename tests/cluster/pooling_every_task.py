"""A replica build that assumes a class margin for every task, as it does for one with many sites."""

from mtfed.aggregation import planning


def prepare_fork():
    planning.MAXIMUM_CLASS_COUNT = -1
