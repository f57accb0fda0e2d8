"""With ample data, "40m" regularizes its small tasks as the rate falls."""

import pytest
from msgspec.structs import replace

from mtfed.aggregation.planning import plan_round
from mtfed.learning.directive import get_directive, get_state
from mtfed.learning.schedule import RESTART_PEAK_RATE, compute_projection_decay
from mtfed.learning.state import format_state
from mtfed.protocol.settings import Settings
from tests.learning.linear_sites import REGRESSION, create_federation

TASKS = {"common": REGRESSION, "rare": REGRESSION}
LATE_VERSION = 16


def plan_version(directory, version, *, encoder="40m", subject_count=2000, peak_rate=1.0):
    """Plan the round on `version`. Each of 100 sites has the common task, and 10 have the rare one."""
    label_counts = {f"site-{index}": {"common": subject_count} for index in range(100)}
    for index in range(10):
        label_counts[f"site-{index}"]["rare"] = 100
    federation = create_federation(directory, TASKS, [], encoder=encoder)

    def plan_on_base(base):
        return plan_round(
            definition=federation.definition,
            epoch=1,
            round_number=base.version + 1,
            base=base,
            settings=Settings(tasks=TASKS, pace="continuous"),
            label_counts=label_counts,
            previous_quorums=None,
        )

    first_plan = plan_on_base(federation.manifest)
    state = get_state(first_plan)
    state = replace(state, cycle=replace(state.cycle, peak_rate=peak_rate))
    base = replace(federation.manifest, settings=first_plan.settings, learning_state=format_state(state))
    return plan_on_base(replace(base, version=version))


def compute_weight_ratio(plan):
    return plan.task_weights["rare"] / plan.task_weights["common"]


def test_a_small_task_keeps_its_weight_near_the_peak_rate_and_then_loses_most_of_it(tmp_path):
    first, early, late = (plan_version(tmp_path, version) for version in (0, 6, LATE_VERSION))
    assert compute_weight_ratio(early) == compute_weight_ratio(first)
    assert 0.3 < compute_weight_ratio(late) / compute_weight_ratio(first) < 0.5
    assert sum(late.task_weights.values()) == pytest.approx(1)


def test_the_projection_keeps_its_decay_until_the_rate_has_halved(tmp_path):
    plans = [plan_version(tmp_path, version) for version in (0, 10, LATE_VERSION)]
    first, middle, late = (
        get_directive(plan).weight_decay * compute_projection_decay(plan) for plan in plans
    )
    assert get_directive(plans[1]).rate < 0.7
    assert middle == pytest.approx(first)
    assert late == pytest.approx(2 * get_directive(plans[2]).rate * first, rel=1e-3)


@pytest.mark.parametrize(
    ("options", "is_applied"),
    [
        ({}, True),
        ({"encoder": "small"}, False),
        ({"subject_count": 500}, False),
        ({"subject_count": 40_000}, False),
        ({"peak_rate": RESTART_PEAK_RATE}, False),
    ],
)
def test_other_encoders_little_data_more_steps_and_restarts_keep_their_rounds(tmp_path, options, is_applied):
    first, late = (plan_version(tmp_path, version, **options) for version in (0, LATE_VERSION))
    assert (get_directive(late).projection_decay_factor > 1) == is_applied
    assert (late.task_weights != first.task_weights) == is_applied
