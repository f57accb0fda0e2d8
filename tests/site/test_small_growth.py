"""Under a privacy budget, a task that has grown beyond the subject minimum takes part."""

from mtfed.site.privacy_budget import PrivacyBudget
from tests.site.test_recounts import list_counted_days
from tests.support.open_bugs import mark_open_bug


@mark_open_bug("the growth is below the detector's margin")
def test_a_task_that_grows_to_40_subjects_above_the_minimum_is_usually_counted_again():
    daily_counts, budget = [{"task": 1}, {"task": 51}], PrivacyBudget(epsilon=3)
    counted_days = [list_counted_days(budget, daily_counts, seed=seed) for seed in range(100)]
    assert counted_days.count([0, 1]) > 50
