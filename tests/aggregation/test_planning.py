import math

import numpy as np
import pytest
from hypothesis import given, strategies
from msgspec.structs import replace

from mtfed.aggregation.planning import compute_quorums, select_members
from mtfed.learning.directive import get_state
from mtfed.learning.state import read_state
from mtfed.learning.weights import compute_task_shares, compute_task_weights, estimate_event_counts
from mtfed.protocol.base import decode, encode
from mtfed.protocol.errors import ErrorCode, RequestError
from mtfed.protocol.learning import AggregationSettings, CycleReason, TaskSettings
from mtfed.protocol.rounds import PLAN_VERSION, Assignment, OutdatedPlanError, RoundPlan, decode_plan
from mtfed.protocol.settings import Settings, SiteSettings
from mtfed.updates.assignments import create_assignment
from tests.aggregation.directives import replace_directive
from tests.aggregation.federation import DEFINITION, RARE_SITE_IDS, SITE_IDS, TASKS, Federation

LABEL_COUNTS = strategies.dictionaries(
    strategies.sampled_from(SITE_IDS),
    strategies.dictionaries(strategies.sampled_from([*TASKS, "unknown"]), strategies.integers(1, 10**12)),
)


@pytest.mark.parametrize(("site_count", "expected"), [(0, 2), (1, 2), (3, 2), (7, 5), (45, 30), (240, 30)])
def test_default_head_quorum(site_count, expected):
    label_counts = {str(index): {"rare": 1} for index in range(site_count)}
    assert compute_quorums(Settings(tasks=TASKS), label_counts, None).heads["rare"] == expected


def test_losing_sites_lowers_no_quorum_until_settings_are_applied():
    federation = Federation()
    quorums = federation.plan_round().quorums
    assert (quorums.encoder, quorums.heads) == (6, {"common": 8, "rare": 5})
    for site_id in RARE_SITE_IDS[:4]:
        del federation.label_counts[site_id]
    assert federation.plan_round(previous_quorums=quorums).quorums == quorums
    lowered = federation.plan_round(previous_quorums=None).quorums
    assert (lowered.encoder, lowered.heads) == (4, {"common": 6, "rare": 2})


def test_configured_quorums_override_the_defaults():
    tasks = TASKS | {"rare": TaskSettings(type="binary", quorum=1)}
    quorums = Federation(Settings(tasks=tasks, encoder_quorum=11)).plan_round().quorums
    assert (quorums.encoder, quorums.heads["rare"]) == (11, 1)


def test_settings_select_the_tasks_and_the_members():
    sites = {"a": SiteSettings(tasks=("rare", "unknown")), "b": SiteSettings(tasks=("rare",))}
    label_counts = {"a": {"common": 5, "rare": 5, "unknown": 5}, "b": {"common": 5}, "c": {"unknown": 5}}
    plan = Federation(Settings(tasks=TASKS, sites=sites), label_counts).plan_round()
    assert {site_id: member.label_counts for site_id, member in plan.members.items()} == {"a": {"rare": 5}}
    with pytest.raises(RequestError) as error:
        create_assignment(plan, "b", seconds_remaining=1)
    assert error.value.code == ErrorCode.NOT_MEMBER


@pytest.mark.parametrize(
    ("states", "expected"),
    [
        ({"member": 4}, False),
        ({"member": 5}, True),
        ({"member": 4, "suspended": 1}, True),
        ({"member": 1, "suspended": 4}, True),
        ({"member": 1, "excluded": 8}, True),
        ({"member": 3, "excluded": 2}, True),
        ({"member": 2, "excluded": 3}, True),
    ],
)
def test_five_sites_are_masked_however_few_are_members(states, expected):
    sites = {f"{state}-{index}": state for state, count in states.items() for index in range(count)}
    counts = dict.fromkeys(TASKS, 50)
    members, is_masked = select_members(
        Settings(tasks=TASKS),
        {site_id: counts if state in ("member", "suspended") else {} for site_id, state in sites.items()},
        {},
        suspended_sites={site_id for site_id, state in sites.items() if state == "suspended"},
    )
    assert ([sites[site_id] for site_id in members], is_masked) == (["member"] * states["member"], expected)


def test_task_weights_follow_the_exponent():
    aggregation = AggregationSettings(task_weight_exponent=0.5)
    # Larger sites would take more steps, whose weights follow the event counts.
    label_counts = {f"site-{index}": {"common": 2250, "rare": 250} for index in range(400)}
    plan = Federation(Settings(tasks=TASKS, aggregation=aggregation), label_counts).plan_round()
    assert plan.task_weights == pytest.approx({"common": 0.75, "rare": 0.25}, abs=1e-3)


@pytest.mark.parametrize(("site_count", "exponent"), [(8, 0.5), (400, 0.35)])
def test_ample_events_lower_the_wide_encoders_exponent(site_count, exponent):
    settings = Settings(tasks=TASKS, aggregation=AggregationSettings(task_weight_exponent=0.5))
    label_counts = {f"site-{index}": {"common": 2250, "rare": 250} for index in range(site_count)}
    plan = Federation(settings, label_counts, definition=replace(DEFINITION, encoder="40m")).plan_round()
    common_divisor, rare_divisor = (1 + (50 / (site_count * events)) ** 2 for events in (225, 25))
    ratio = plan.task_weights["common"] / plan.task_weights["rare"]
    assert ratio == pytest.approx(9**exponent * rare_divisor / common_divisor)


def test_a_task_with_few_positives_has_less_weight_than_one_with_as_many_labels():
    label_counts = dict.fromkeys(TASKS, 2000)
    event_counts = estimate_event_counts(TASKS, label_counts, {"common": 0.2, "rare": 0.001})
    weights = compute_task_weights(label_counts, event_counts, exponent=1, code_count=10)
    assert 0 < weights["rare"] < weights["common"] / 2
    assert (
        compute_task_weights(label_counts, event_counts, exponent=1, code_count=300)["rare"]
        < weights["rare"] / 2
    )


@pytest.mark.parametrize("task", ["rare", "only_site"])
def test_an_overstated_count_is_capped(task):
    federation = Federation(Settings(tasks=TASKS | {"only_site": TaskSettings(type="binary")}))
    plans = []
    for count in (10**6, 10**12):
        federation.label_counts[SITE_IDS[0]][task] = count
        plans.append(federation.plan_round())
    cycle = replace(get_state(plans[1]).cycle, label_counts=get_state(plans[0]).cycle.label_counts)
    state = replace(get_state(plans[1]), cycle=cycle)  # Growth is measured on the uncapped counts.
    assert plans[0] == replace_directive(replace(plans[1], members=plans[0].members), state=state)
    assert plans[0].members[SITE_IDS[0]].label_counts == plans[1].members[SITE_IDS[0]].label_counts
    assert plans[0].members[SITE_IDS[0]].label_counts[task] < 10**6


def train_without_first_site(stated_count):
    """Commit 2 rounds without `SITE_IDS[0]`, which has registered `stated_count` "rare" labels."""
    federation = Federation()
    federation.label_counts[SITE_IDS[0]]["rare"] = stated_count
    for _ in range(2):
        federation.commit_round(SITE_IDS[1:])
    return federation


def test_an_overstated_count_of_an_absent_site_does_not_stop_a_fresh_head():
    """Both counts exceed the cap of 10 times the median."""
    step_norms = []
    for stated_count in (10**3, 10**6):
        federation = train_without_first_site(stated_count)
        parent_head = federation.model.heads["rare"]
        federation.commit_round(SITE_IDS[1:])
        step_norms.append(np.linalg.norm(federation.model.heads["rare"] - parent_head))
    assert federation.manifest.heads["rare"].is_stale or step_norms[1] > 0.5 * step_norms[0]


def test_an_overstated_count_does_not_hide_the_growth_of_the_other_sites():
    federation = train_without_first_site(10**6)
    for site_id in RARE_SITE_IDS[1:]:
        federation.label_counts[site_id]["rare"] *= 10
    for _ in range(2):
        federation.commit_round(SITE_IDS[1:])
    assert read_state(federation.manifest).cycle.reason is CycleReason.GROWTH


def test_a_higher_cap_is_no_growth_of_a_large_site():
    label_counts = {"large": dict.fromkeys(TASKS, 10**6), "small": dict.fromkeys(TASKS, 100)}
    federation = Federation(label_counts=label_counts)
    for count in (100, 150, 150, 150):
        federation.label_counts["small"] = dict.fromkeys(TASKS, count)
        federation.commit_round(list(label_counts))
    assert read_state(federation.manifest).cycle.reason is CycleReason.START


@pytest.mark.parametrize("site_count", [3, 240])
def test_the_cap_is_a_multiple_of_the_median(site_count):
    label_counts = {str(index): {"rare": 100} for index in range(site_count)} | {"0": {"rare": 10**6}}
    settings = Settings(tasks=TASKS, aggregation=AggregationSettings(count_cap_factor=7))
    assert Federation(settings, label_counts).plan_round().members["0"].label_counts["rare"] == 700


@pytest.mark.parametrize("factor", [1, 2])
def test_a_low_cap_leaves_each_site_one_label(factor):
    federation = Federation(
        Settings(tasks=TASKS, aggregation=AggregationSettings(count_cap_factor=factor)),
        label_counts={site_id: {"common": 100, "rare": 1} for site_id in SITE_IDS},
    )
    assert federation.plan_round().total_label_counts["rare"] == len(SITE_IDS)


@given(LABEL_COUNTS)
def test_any_label_counts_give_a_valid_plan_whose_shares_sum_to_the_task_weights(label_counts):
    plan = Federation(label_counts=label_counts).plan_round()
    assert decode(encode(plan), RoundPlan) == plan
    shares = [
        compute_task_shares(member.label_counts, plan.task_weights, plan.total_label_counts)
        for member in plan.members.values()
    ]
    for task, weight in plan.task_weights.items():
        assert math.fsum(site_shares.get(task, 0) for site_shares in shares) == pytest.approx(weight)
    for site_id, member in plan.members.items():
        assignment = create_assignment(plan, site_id, seconds_remaining=-1)
        assert decode(encode(assignment), Assignment) == assignment
        assert assignment.directive.loss_weights.keys() == member.label_counts.keys()
        assert sum(assignment.directive.loss_weights.values()) == pytest.approx(1)


def test_a_task_trains_the_encoder_only_once_its_head_has_met_its_quorum():
    federation = Federation()

    def get_loss_weights():
        plan = federation.plan_round()
        return create_assignment(plan, SITE_IDS[6], seconds_remaining=1).directive.loss_weights

    assert get_loss_weights()["rare"] > 0
    assert federation.commit_round(SITE_IDS[3:]).manifest.heads["rare"].is_stale
    assert get_loss_weights()["rare"] == 0 < get_loss_weights()["common"]
    federation.commit_round()
    assert federation.commit_round(SITE_IDS[3:]).manifest.heads["rare"].is_stale
    assert get_loss_weights()["rare"] > 0


@pytest.mark.parametrize("format_version", range(1, PLAN_VERSION))
def test_a_plan_of_an_earlier_format_version_is_refused(format_version):
    plan = Federation().plan_round()
    assert decode_plan(encode(plan)) == plan
    with pytest.raises(OutdatedPlanError, match=f"version {format_version},"):
        decode_plan(encode(replace(plan, format_version=format_version)))
