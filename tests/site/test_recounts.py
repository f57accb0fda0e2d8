"""Under a privacy budget, a task that had too few labels joins once it has enough, and growth counts."""

import itertools
import math

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from mtfed.site.activity import read_activity
from mtfed.site.configuration import Policy
from mtfed.site.growth_detector import GrowthDetector
from mtfed.site.privacy_budget import PrivacyBudget
from mtfed.site.privacy_ledger import LedgerFile, PrivacyLedger
from mtfed.site.rounds.permitted_data import load_permitted_data
from tests.site.federation import get_site_status, wait_until, write_dataset, write_labels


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


@pytest.fixture
async def load_labels(start_federation):
    """Return a function that writes the labels of "sepsis", and loads the data as a restarted site does."""
    federation = await start_federation()
    site = await federation.enroll_site(
        policy=Policy(privacy_budget=PrivacyBudget(epsilon=8), minimum_subject_count=400)
    )
    write_dataset(federation.directory / "alpha-data", subject_count=3000)
    tasks = (await federation.admin.get_status()).settings.tasks

    def load(subject_count):
        write_labels(federation.directory / "alpha-data", "sepsis", subject_count)
        return load_permitted_data(
            site,
            site.read_configuration(),
            site.read_definition(),
            tasks,
            ledger_file=LedgerFile(site.ledger_path),
        )

    return load


async def test_rewriting_unchanged_labels_costs_no_update(load_labels):
    assert [load_labels(1).ledger.count_remaining_rounds() for _ in range(10)] == [10] * 10


async def test_labels_that_arrive_at_the_third_write_are_counted_at_once(load_labels):
    assert ["sepsis" in load_labels(count).label_counts for count in (1, 2, 3, 1000)] == [False] * 3 + [True]


async def test_a_grown_task_is_counted_again_once(load_labels):
    first, second, third = map(load_labels, (600, 3000, 3000))
    assert second.admission.noisy_counts["sepsis"] > 4 * first.admission.noisy_counts["sepsis"]
    assert second.label_counts["sepsis"] > 4 * first.label_counts["sepsis"]
    assert third.label_counts == second.label_counts and third.ledger.count_remaining_rounds() == 9


def list_counted_days(budget, daily_counts, *, seed=0, file=None):
    """Each day writes the label files. It also checks that no admitted task is dropped."""
    file, days, admitted_tasks = file or LedgerFile(), [], set()
    for day, counts in enumerate(daily_counts):
        ledger = PrivacyLedger(budget, secret_seed=seed.to_bytes(32), file=file)
        spent_cost = file.record.spent_cost
        ledger.expire_outgrown_counts(counts, dict.fromkeys(counts, str(day)), 11)
        tasks = {task for task, count in ledger.release_counts(counts).items() if count >= 11}
        assert admitted_tasks <= tasks
        admitted_tasks = tasks
        days += [day] * (file.record.spent_cost > spent_cost)
    return days


def test_counts_near_the_minimum_are_seldom_repeated_and_an_admitted_task_stays():
    counts = dict.fromkeys("abcdefgh", 3) | {"large": 2000}
    totals = [
        len(list_counted_days(PrivacyBudget(epsilon=3), [counts] * 60, seed=seed)) for seed in range(100)
    ]
    assert max(totals) <= 3 and sum(totals) <= 120


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the growth is below the detector's margin")
def test_a_task_that_grows_to_40_subjects_above_the_minimum_is_usually_counted_again():
    counted_days = [
        list_counted_days(PrivacyBudget(epsilon=3), [{"task": 1}, {"task": 51}], seed=seed)
        for seed in range(100)
    ]
    assert counted_days.count([0, 1]) > 50


def test_a_year_of_daily_appends_is_counted_at_most_at_each_doubling():
    days = list_counted_days(PrivacyBudget(epsilon=3), [{"task": 1000 + 10 * day} for day in range(365)])
    assert len(days) in (2, 3) and 100 <= days[1] <= 150


def test_no_count_takes_the_last_round_of_a_budget():
    assert list_counted_days(PrivacyBudget(epsilon=8, round_count=1), [{"task": 1}, {"task": 1000}] * 2) == [
        0
    ]


def test_a_task_that_is_added_later_is_counted_again_at_its_first_change():
    daily_counts = [{"small": 1} | counts for counts in [{}] * 20 + [{"new": 1}, {"new": 1000}]]
    assert list_counted_days(PrivacyBudget(epsilon=8), daily_counts) == [0, 20, 21]


@pytest.mark.parametrize(("counts", "expected"), [((-100, -100, -100), [1]), ((500, 500, 5000), [])])
def test_counts_of_release_0_4_2_are_not_compared_with_the_data(counts, expected):
    """They paid for no detector. The negative count is below the minimum with any noise."""
    budget, file = PrivacyBudget(epsilon=8), LedgerFile()
    list_counted_days(budget, [{"task": counts[0]}], file=file)
    file.record = replace(file.record, growth_detector=UNSET, label_change_count=3)
    assert list_counted_days(budget, [{"task": count} for count in counts], file=file) == expected


def test_one_subject_changes_the_probability_of_a_detection_by_at_most_its_privacy_loss():
    """The noise has the scale 2.5, so the ratio is at most exp(2 / 2.5)."""

    def count_detections(subject_count):
        options = {"minimum_count": 11, "cost": 1.0, "label_fingerprints": {}}
        return sum(
            GrowthDetector(spent_cost=1.0).detect_growth(
                {"task": subject_count}, {"task": 0.0}, secret_seed=seed.to_bytes(32), **options
            )
            for seed in range(4000)
        )

    for count, next_count in itertools.pairwise(map(count_detections, range(10, 30))):
        assert count < next_count <= math.exp(2 / 2.5) * count
