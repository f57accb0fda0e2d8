"""A pytest plugin that uses the durations in `tests/durations.json`, which `--store-durations` rewrites.

The tests in that file have the marker `slow`, and the longest start first. A test that it lacks counts as
fast, unless it starts a cluster. An outdated file only costs time.
"""

import itertools
import json
import math
from collections import Counter
from pathlib import Path

import pytest

DURATIONS_PATH = Path(__file__).parents[1] / "durations.json"
SLOW_SECONDS = 2
_LONG_SECONDS = 30
"""Shorter tests keep their order, so that a worker can reuse their modules' fixtures."""
_CLUSTER_FIXTURES = {"start_cluster", "start_training", "new_cluster", "shared_backup"}


def get_function_id(node_id):
    """Return `node_id` without the test's parameters."""
    return node_id.partition("[")[0]


def distribute_tests(long_tests, short_tests, worker_count):
    """Return an order in which a third of the workers start with equal shares of `long_tests`.

    `--dist=worksteal` gives each worker a consecutive range, from whose end the idle workers steal.
    Most long tests run a cluster of about five busy processes. If every worker started with one, the longest
    tests would run in the minutes with the least CPU time for each process.
    """
    long_worker_count = math.ceil(worker_count / 3)
    ordered, remaining, test_count = [], iter(short_tests), len(long_tests) + len(short_tests)
    for index in range(worker_count):
        range_size = (test_count - len(ordered)) // (worker_count - index)
        share = long_tests[index::long_worker_count] if index < long_worker_count else []
        ordered += [*share, *itertools.islice(remaining, max(0, range_size - len(share)))]
    return [*ordered, *remaining]


class DurationRecorder:
    def __init__(self):
        self._seconds = Counter()

    def pytest_runtest_logreport(self, report):
        self._seconds[report.nodeid] += report.duration

    def pytest_sessionfinish(self):
        """Store the longest case of each slow function."""
        durations = {
            get_function_id(node_id): round(seconds)
            for node_id, seconds in reversed(self._seconds.most_common())
            if seconds >= SLOW_SECONDS
        }
        DURATIONS_PATH.write_text(json.dumps(durations, indent=0, sort_keys=True) + "\n")


def pytest_addoption(parser):
    parser.addoption("--store-durations", action="store_true", help="rewrite tests/durations.json")


def pytest_configure(config):
    if config.getoption("--store-durations") and not hasattr(config, "workerinput"):
        config.pluginmanager.register(DurationRecorder())


@pytest.hookimpl(wrapper=True)
def pytest_collection_modifyitems(config, items):
    durations = json.loads(DURATIONS_PATH.read_text())
    seconds = {item: durations.get(get_function_id(item.nodeid), 0) for item in items}
    for item in items:
        if seconds[item] or _CLUSTER_FIXTURES.intersection(item.fixturenames):
            item.add_marker("slow")
    yield  # Other plugins deselect tests.
    if hasattr(config, "workerinput"):
        long_tests = sorted((item for item in items if seconds[item] >= _LONG_SECONDS), key=seconds.get)
        short_tests = [item for item in items if seconds[item] < _LONG_SECONDS]
        items[:] = distribute_tests(long_tests[::-1], short_tests, config.workerinput["workercount"])
