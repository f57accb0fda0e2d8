"""The order in which `make test` gives the tests to its workers."""

import itertools

from tests.support.scheduling import distribute_tests


def test_every_test_runs_once():
    for long_count, short_count, worker_count in itertools.product(range(9), range(9), range(1, 6)):
        tests = list(range(long_count + short_count))
        assert sorted(distribute_tests(tests[:long_count], tests[long_count:], worker_count)) == tests


def test_a_third_of_the_workers_start_with_long_tests():
    ordered = distribute_tests("ABC", "abcdefghijklmno", 6)
    assert "".join(ordered) == "ACa" + "Bbc" + "def" + "ghi" + "jkl" + "mno"
