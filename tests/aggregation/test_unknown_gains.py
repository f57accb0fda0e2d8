"""The decision on a challenger whose comparison has no result."""

from mtfed.learning.challenger import prefers_challenger
from tests.support.open_bugs import mark_open_bug


@mark_open_bug("an empty sum of gains is 0, which promotes the challenger")
def test_a_challenger_without_any_known_gain_does_not_win_by_default():
    assert not prefers_challenger({}, changed_tasks=(), new_task_count=0)
