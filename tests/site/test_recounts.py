"""Under a privacy budget, a task that had too few labels joins once it has enough."""

from mtfed.site.activity import read_activity
from mtfed.site.configuration import Policy
from mtfed.site.privacy_budget import PrivacyBudget
from mtfed.site.privacy_ledger import LedgerFile, PrivacyLedger
from tests.site.federation import get_site_status, wait_until, write_labels


async def test_a_task_that_had_one_label_is_registered_after_its_labels_arrive(start_federation):
    federation = await start_federation()
    policy = Policy(privacy_budget=PrivacyBudget(epsilon=8), minimum_subject_count=50)
    site = await federation.enroll_site(policy=policy)
    write_labels(federation.directory / "alpha-data", "sepsis", 1)
    federation.start_site(site)
    await federation.wait_for_version(1)
    await wait_until(lambda: "sepsis" in read_activity(site).excluded_tasks)
    await federation.stop_site(site)
    write_labels(federation.directory / "alpha-data", "sepsis", 300)
    federation.start_site(site)
    await federation.apply_settings(last_version=2)
    await federation.wait_for_version(2)
    assert not read_activity(site).excluded_tasks

    async def is_registered():
        return "sepsis" in (await get_site_status(federation.admin, "alpha")).label_counts

    await wait_until(is_registered)


def list_counted_days(budget, changed_task):
    file, days = LedgerFile(), []
    for day in range(365):
        ledger, spent_cost = PrivacyLedger(budget, secret_seed=bytes(32), file=file), file.record.spent_cost
        ledger.expire_small_counts({"small": "", "large": "", "absent": "", changed_task: str(day)}, 100)
        ledger.release_counts({"small": 1, "large": 1000})
        days += [day] * (file.record.spent_cost > spent_cost)
    return days


def test_daily_appends_are_counted_only_for_a_small_task_and_ever_less_often():
    assert list_counted_days(PrivacyBudget(epsilon=8), "small") == [0, 1, 8, 64]
    assert list_counted_days(PrivacyBudget(epsilon=8), "large") == [0]
    assert list_counted_days(PrivacyBudget(epsilon=8), "absent") == [0]


def test_no_count_takes_the_last_round_of_a_budget():
    assert list_counted_days(PrivacyBudget(epsilon=8, round_count=1), "small") == [0]


def test_counts_near_the_minimum_are_not_repeated_more_often_and_an_admitted_task_stays():
    ledger = PrivacyLedger(PrivacyBudget(epsilon=3), secret_seed=bytes(32), file=(file := LedgerFile()))
    counts, admitted_counts = dict.fromkeys("abcdefgh", 3) | {"large": 2000}, {}
    for day in range(60):
        ledger.expire_small_counts({task: str((day + index) // 8) for index, task in enumerate(counts)}, 11)
        noisy_counts = ledger.release_counts(counts)
        assert admitted_counts.items() <= noisy_counts.items()
        admitted_counts = {task: count for task, count in noisy_counts.items() if count >= 11}
    assert round(file.record.spent_cost / ledger.budget.count_cost) <= 3


def test_a_task_that_is_added_later_is_counted_again_at_its_first_change():
    ledger = PrivacyLedger(PrivacyBudget(epsilon=8), secret_seed=bytes(32))
    for day, counts in enumerate([{}] * 20 + [{"new": 1}, {"new": 1000}]):
        ledger.expire_small_counts(dict.fromkeys(["small", "new"], str(day)), 100)
        noisy_counts = ledger.release_counts({"small": 1} | counts)
    assert noisy_counts["new"] > 900
