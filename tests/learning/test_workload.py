"""A round's local steps follow the sites' sizes, the events and the time."""

import pytest
from msgspec.structs import replace

from mtfed.aggregation.planning import plan_round
from mtfed.learning import workload
from mtfed.learning.directive import get_directive
from mtfed.learning.schedule import list_remaining_annealings
from mtfed.protocol.settings import Settings
from mtfed.updates.assignments import create_assignment
from tests.learning.linear_sites import (
    REGRESSION,
    compute_skill,
    create_federation,
    create_rows,
    define_value,
)

TASKS = {"common": REGRESSION, "rare": REGRESSION}


def plan_first_round(directory, site_count, subject_count, *, encoder="small", **settings):
    """Every site has the common task, and 1,000 labels of the rare one."""
    federation = create_federation(directory, TASKS, [], encoder=encoder)
    return plan_round(
        definition=federation.definition,
        epoch=1,
        round_number=1,
        base=federation.manifest,
        settings=Settings(tasks=TASKS, **settings),
        label_counts={
            f"site-{index}": {"common": subject_count, "rare": 1000} for index in range(site_count)
        },
        previous_quorums=None,
    )


def get_step_count(plan, site_id="site-0"):
    return create_assignment(plan, site_id, seconds_remaining=0).directive.training.step_count


@pytest.mark.parametrize(
    ("site_count", "subject_count", "options", "expected_count"),
    [
        (1000, 2000, {}, 10),
        (4, 40_000, {}, 10),
        (200, 6000, {}, 20),
        (40, 40_000, {}, 40),
        (40, 40_000, {"pace": "continuous"}, 40),
        (40, 40_000, {"encoder": "40m"}, 40),
        (40, 40_000, {"encoder": "40m", "pace": "continuous"}, 40),
        (40, 40_000, {"encoder": "40m", "round_seconds": 40}, 20),
    ],
)
def test_only_large_sites_with_many_events_and_enough_time_take_more_steps(
    tmp_path, site_count, subject_count, options, expected_count
):
    assert get_step_count(plan_first_round(tmp_path, site_count, subject_count, **options)) == expected_count


def test_a_round_at_continuous_pace_leaves_the_time_for_its_further_steps(tmp_path):
    small, large = (
        plan_first_round(tmp_path, 100, count, encoder="40m", pace="continuous") for count in (1000, 40_000)
    )
    assert large.target_seconds - small.target_seconds == pytest.approx(12, abs=0.5)
    assert (small.slow_site_seconds, large.slow_site_seconds) == (0, 2 * large.target_seconds)


def test_a_small_task_has_a_lower_weight_in_more_steps(tmp_path, monkeypatch):
    weights = plan_first_round(tmp_path, 10, 1_000_000).task_weights
    monkeypatch.setattr(workload, "_BASE_EVENT_COUNT", 1)
    assert weights["rare"] < 0.6 * plan_first_round(tmp_path, 10, 1_000_000).task_weights["rare"]


def test_tasks_with_ample_events_have_equal_weights_in_more_steps(tmp_path):
    assert plan_first_round(tmp_path, 200, 40_000).task_weights == pytest.approx({"common": 0.5, "rare": 0.5})


@pytest.mark.parametrize(("event_count", "round_count"), [(400_000, 29), (600_000, 36), (10**7, 42)])
def test_a_cycle_grows_with_very_many_events(tmp_path, event_count, round_count):
    cycle = get_directive(plan_first_round(tmp_path, 2, 1000)).cycle
    assert len(list_remaining_annealings(cycle, 0, event_count)) == round_count


def test_a_shorter_round_lowers_the_steps_without_losing_an_encoder_step(tmp_path, monkeypatch):
    monkeypatch.setattr(workload, "_EVENTS_PER_FACTOR", 1000)
    labels = {"common": define_value(0)}
    datasets = [create_rows(6000, labels, seed=seed) for seed in range(2)]
    federation = create_federation(tmp_path, {"common": REGRESSION}, datasets)
    step_counts = []
    for index in range(6):
        if index == 3:
            federation.apply_settings(replace(federation.manifest.settings, round_seconds=0.1))
        step_counts.append(get_step_count(federation.open_round(), "site-00"))
        manifest = federation.run_round()
        assert not manifest.is_encoder_sum_wrapped
        assert not any(receipt.summary.is_scaled_down for receipt in manifest.receipts)
    assert step_counts == [20, 20, 20, 10, 10, 10]
    assert compute_skill(federation, "common", create_rows(2000, labels, seed=9)) > 0.7
