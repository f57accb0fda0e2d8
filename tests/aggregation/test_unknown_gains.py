"""The decision on a challenger whose comparison has no result."""

import pytest

from mtfed.learning.challenger import prefers_challenger
from mtfed.tasks.comparison import UNKNOWN_GAIN


def test_a_challenger_without_any_known_gain_does_not_win_by_default():
    assert not prefers_challenger({}, changed_tasks=(), new_task_count=0)


@pytest.mark.parametrize(
    ("changed_tasks", "noisier_tasks", "wins_tie", "expected"),
    [
        ((), (), False, False),
        ((), (), True, True),
        (("a",), (), False, True),
        ((), ("a",), True, False),
        (("a",), ("a",), False, False),
    ],
)
def test_the_priors_decide_an_unknown_gain(changed_tasks, noisier_tasks, wins_tie, expected):
    options = {"changed_tasks": changed_tasks, "noisier_tasks": noisier_tasks, "wins_tie": wins_tie}
    assert prefers_challenger({"a": UNKNOWN_GAIN}, new_task_count=0, **options) == expected
