"""A training cycle ends on unchanged data, and a change of the data starts another."""

import copy
import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from mtfed.admin import invariants
from mtfed.codec import UNCHANGED_STEP
from mtfed.learning.directive import get_directive, get_state
from mtfed.learning.schedule import compute_projection_decay
from mtfed.learning.stacking import ROUND_COUNT
from mtfed.learning.state import read_state
from mtfed.learning.triggers import get_retry_version
from mtfed.learning.weights import DEFAULT_SQUARED_ERROR
from mtfed.model.training.validation import add_validation_terms
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.learning import CycleReason, TaskSettings
from mtfed.protocol.settings import Settings
from mtfed.protocol.validation import PairedGain, ValidationReport
from mtfed.updates.assignments import create_assignment
from tests.aggregation.directives import convert_to_release_state, replace_directive
from tests.aggregation.federation import DEFINITION, SITE_IDS, TASKS, Federation

MAXIMUM_CYCLE_LENGTH = 80
DAY_ROUND_COUNT = 144
MONTH_ROUND_COUNT = 30 * DAY_ROUND_COUNT
REPORT = ValidationReport(
    subject_count=1000, is_perturbed=True, label_sum=200, prediction_sum=200, loss_sum=300
)


class ValidatingFederation(Federation):
    def run_rounds(self, round_count, *, site_ids=None, slow_sites=(), revised_sites=()):
        """Return the reason of each cycle that starts. Other absent sites than `slow_sites` are offline."""
        reasons = []
        for _ in range(round_count):
            plan = self.plan_round()
            offline_sites = plan.members.keys() - {*(site_ids or plan.members), *slow_sites}
            plan = replace(plan, offline_sites=tuple(offline_sites))
            results = {site_id: self.create_result(plan, site_id) for site_id in site_ids or plan.members}
            for site_id, result in results.items():
                for task, terms in result.tasks.items():
                    add_validation_terms(terms, REPORT)
                    if site_id in revised_sites:
                        terms["validation"]["revised_subject_count"] = self.label_counts[site_id][task]
            former = read_state(self.manifest).cycle
            self.commit_results(plan, results)
            if (cycle := get_state(plan).cycle).base_version != (former and former.base_version):
                reasons.append(cycle.reason)
        return reasons

    def finish_cycle(self, **options):
        """Run rounds until three have only validated. Return the reason of each cycle that starts."""
        reasons = []
        for _ in range(MAXIMUM_CYCLE_LENGTH):
            reasons += self.run_rounds(1, **options)
            if read_state(self.manifest).cycle.has_ended:
                return reasons + self.run_rounds(2, **options)
        raise AssertionError(f"the cycle has not ended after {MAXIMUM_CYCLE_LENGTH} rounds")

    def add_task(self, site_ids):
        self.settings = Settings(tasks=TASKS | {"new": TaskSettings(type="binary")})
        for site_id in site_ids:
            self.label_counts[site_id]["new"] = 500


@pytest.fixture(scope="module")
def converged_federation():
    federation = ValidatingFederation()
    assert federation.finish_cycle() == [CycleReason.START]
    return federation


@pytest.fixture
def federation(converged_federation):
    return copy.deepcopy(converged_federation)


@pytest.mark.parametrize("label_count", [1, 10**4, 10**12])
def test_a_cycle_ends_and_its_rate_falls(label_count):
    federation, rates = Federation(label_counts={site_id: {"common": label_count} for site_id in "ab"}), []
    while (plan := federation.plan_round()).code and len(rates) < MAXIMUM_CYCLE_LENGTH:
        rates.append(get_directive(plan).rate)
        federation.commit_round()
    assert (plan.code, get_directive(plan).rate) == (None, 0)
    assert 0 < rates[-1] < 0.2 * max(rates) <= 0.2


def test_the_encoders_noise_grows_as_the_rate_falls_and_is_shared_by_the_subjects():
    def list_variances(label_count):
        federation, variances = (
            Federation(label_counts={site_id: {"common": label_count} for site_id in "ab"}),
            [],
        )
        while (plan := federation.plan_round()).code:
            directive = create_assignment(plan, "a", seconds_remaining=0).directive
            variances.append(directive.encoder_noise_variances["common"])
            federation.commit_round()
        return variances

    small, large = list_variances(10**4), list_variances(10**5)
    assert small == sorted(small) and 0 < 9 * small[0] < small[-1] == pytest.approx(10 * large[-1])


@pytest.mark.parametrize(
    ("encoder", "code_count", "event_count", "expected_factor"),
    [
        ("small", 40, 200, 1),
        ("small", 232, 200, 5.77),
        ("small", 232, 6000, 1.01),
        ("small", 5000, 200, 8.81),  # 288 codes are primary.
        ("40m", 232, 200, 5.77),
    ],
)
def test_many_codes_raise_the_encoders_noise_for_a_task_with_few_events(
    encoder, code_count, event_count, expected_factor
):
    def get_variance(definition):
        label_count = round(event_count / DEFAULT_SQUARED_ERROR / 2)
        label_counts = {site_id: {"common": label_count} for site_id in "ab"}
        plan = Federation(definition=definition, label_counts=label_counts).plan_round()
        return create_assignment(plan, "a", seconds_remaining=0).directive.encoder_noise_variances["common"]

    features = [FeatureSpec(code=f"value-{index}", mean=0, std=1) for index in range(min(code_count, 64))]
    features += [FeatureSpec(code=f"code-{index}") for index in range(len(features), code_count)]
    variance = get_variance(replace(DEFINITION, encoder=encoder, features=tuple(features)))
    assert variance / get_variance(DEFINITION) == pytest.approx(expected_factor, abs=0.01)


@pytest.mark.parametrize(("absent_count", "is_stale"), [(2, False), (3, True)])
def test_a_head_is_converged_after_the_cycle_and_stale_below_its_quorum(federation, absent_count, is_stale):
    parent = federation.manifest
    aggregate = federation.commit_round(SITE_IDS[absent_count:])
    manifest, heads = aggregate.manifest, aggregate.manifest.heads
    assert (aggregate.step, aggregate.optimizer_state) == (UNCHANGED_STEP, None)
    assert (manifest.version, manifest.model_hash) == (parent.version + 1, parent.model_hash)
    assert read_state(manifest).tasks == read_state(parent).tasks
    assert (heads["common"].is_stale, bool(heads["common"].is_converged)) == (False, True)
    assert (heads["rare"].is_stale, bool(heads["rare"].is_converged)) == (is_stale, not is_stale)
    assert heads["rare"].changed_version == parent.heads["rare"].changed_version < parent.version


def test_sites_that_join_late_do_not_raise_the_rate_of_fine_tuning():
    federation = ValidatingFederation(definition=replace(DEFINITION, is_pretrained=True))
    label_counts, federation.label_counts = federation.label_counts, {}
    federation.label_counts.update(itertools.islice(label_counts.items(), 3))
    federation.run_rounds(2)
    peak_rate, federation.label_counts = read_state(federation.manifest).cycle.peak_rate, label_counts
    assert federation.run_rounds(3) == [CycleReason.GROWTH]
    assert read_state(federation.manifest).cycle.peak_rate == peak_rate


def test_a_request_starts_one_cycle(federation):
    model_hash = federation.manifest.model_hash
    federation.retraining_count += 1
    assert federation.finish_cycle() == [CycleReason.REQUEST]
    assert federation.manifest.model_hash != model_hash


@pytest.mark.parametrize("task", TASKS)
def test_doubled_labels_start_one_cycle(federation, task):
    for counts in federation.label_counts.values():
        counts[task] = 2 * counts.get(task, 0)
    assert federation.run_rounds(2) + federation.finish_cycle() == [CycleReason.GROWTH]


def test_labels_that_are_registered_but_not_delivered_start_no_cycle(federation):
    federation.label_counts[SITE_IDS[-1]]["common"] *= 8
    assert federation.run_rounds(5, site_ids=SITE_IDS[:-1]) == []
    assert federation.run_rounds(2) == [CycleReason.GROWTH]


def test_slow_growth_starts_a_cycle_once_it_has_accumulated(federation):
    reasons = []
    for _ in range(30):
        for counts in federation.label_counts.values():
            counts["common"] += counts["common"] // 50
        reasons.append(federation.run_rounds(1))
    assert not any(reasons[:3]) and [CycleReason.GROWTH] in reasons


def test_a_new_task_starts_one_cycle(federation):
    federation.add_task(SITE_IDS[:2])
    assert federation.finish_cycle() == [CycleReason.NEW_TASK]
    assert "new" in federation.model.heads


def test_a_new_task_starts_a_cycle_when_it_first_meets_its_quorum(federation):
    federation.add_task(SITE_IDS[:2])
    federation.finish_cycle(site_ids=SITE_IDS[1:])
    assert federation.run_rounds(2) + federation.finish_cycle() == [CycleReason.NEW_TASK]
    assert "new" in federation.model.heads


def test_a_task_that_returns_starts_a_cycle_but_its_removal_does_not(federation):
    federation.settings = Settings(tasks={"common": TASKS["common"]})
    assert federation.run_rounds(2) == []
    federation.settings = Settings(tasks=TASKS)
    assert federation.run_rounds(2) == [CycleReason.NEW_TASK]


@pytest.mark.parametrize("returns_in_cycle", [False, True])
def test_sites_that_return_after_an_early_outage_start_one_cycle(converged_federation, returns_in_cycle):
    federation = ValidatingFederation()
    federation.run_rounds(1)
    round_count = converged_federation.manifest.version - 7 * returns_in_cycle
    assert federation.run_rounds(round_count, site_ids=SITE_IDS[3:]) == []
    assert federation.manifest.heads["rare"].changed_version == 1
    assert federation.finish_cycle() + federation.finish_cycle() == [CycleReason.RETURN]


def test_a_head_is_stale_after_an_outage_from_any_version_until_a_cycle_trains_it(converged_federation):
    last_version, federation = (
        converged_federation.manifest.heads["rare"].changed_version,
        ValidatingFederation(),
    )
    for version in range(1, last_version):
        federation.run_rounds(1)
        outage = copy.deepcopy(federation)
        assert outage.finish_cycle(site_ids=SITE_IDS[3:]) + outage.run_rounds(1) == []
        heads = outage.manifest.heads
        assert (heads["rare"].state, heads["rare"].changed_version) == (
            "stale",
            min(version, last_version - ROUND_COUNT),
        )
        # Its absent sites have 18% of the labels, and may miss one finishing round.
        assert heads["common"].state == ("converged" if version == last_version - 1 else "stale")
        assert heads["common"].is_converged and set(heads["common"].mismatches or ()) <= {"sites"}
        assert outage.finish_cycle() + outage.run_rounds(3) == [CycleReason.RETURN]
        assert {head.state for head in outage.manifest.heads.values()} == {"converged"}


def test_a_head_that_returns_for_only_the_last_round_is_not_converged(converged_federation):
    last_version, federation = (
        converged_federation.manifest.heads["rare"].changed_version,
        ValidatingFederation(),
    )
    federation.run_rounds(last_version // 2)
    federation.run_rounds(last_version - ROUND_COUNT - 1 - federation.manifest.version, site_ids=SITE_IDS[3:])
    assert federation.run_rounds(ROUND_COUNT + 2) == []
    assert federation.manifest.heads["rare"].changed_version == last_version
    assert federation.manifest.stale_tasks == ("rare",)
    assert federation.finish_cycle() == [CycleReason.RETURN]


def create_federation_with_two_large_sites():
    counts = {site_id: {"common": 6000 if index < 2 else 1500} for index, site_id in enumerate(SITE_IDS[:7])}
    return ValidatingFederation(label_counts=counts)


@pytest.mark.parametrize("outage_version", [0, 5, 10])
def test_the_return_of_large_sites_starts_a_cycle_although_the_quorum_has_held(outage_version):
    federation = create_federation_with_two_large_sites()
    federation.run_rounds(outage_version)
    assert CycleReason.RETURN not in federation.finish_cycle(site_ids=SITE_IDS[2:7])
    assert federation.run_rounds(2) + federation.finish_cycle() == [CycleReason.RETURN]


def test_sites_that_return_one_after_another_each_start_a_cycle():
    federation = create_federation_with_two_large_sites()
    federation.finish_cycle(site_ids=SITE_IDS[2:7])
    for first_index in (1, 0):
        site_ids = SITE_IDS[first_index:7]
        reasons = federation.run_rounds(2, site_ids=site_ids) + federation.finish_cycle(site_ids=site_ids)
        assert reasons == [CycleReason.RETURN]
    assert federation.run_rounds(5) == []


def test_a_site_that_crashes_in_the_cycle_of_its_return_starts_another():
    federation = create_federation_with_two_large_sites()
    federation.finish_cycle(site_ids=SITE_IDS[1:7])
    assert federation.run_rounds(2) == [CycleReason.RETURN]
    assert federation.finish_cycle(site_ids=SITE_IDS[1:7]) == []
    assert federation.run_rounds(2) + federation.finish_cycle() == [CycleReason.RETURN]


def test_an_overstated_count_does_not_hide_the_return_of_other_sites():
    federation = create_federation_with_two_large_sites()
    federation.label_counts[SITE_IDS[6]]["common"] = 10**6
    federation.finish_cycle(site_ids=SITE_IDS[2:7])
    assert federation.run_rounds(2) == [CycleReason.RETURN]


def test_a_large_site_that_validates_but_never_trains_starts_only_one_cycle():
    federation, reasons = create_federation_with_two_large_sites(), []
    for _ in range(MAXIMUM_CYCLE_LENGTH):
        reasons += federation.run_rounds(
            1, site_ids=SITE_IDS[bool(federation.plan_round().code) : 7], slow_sites=SITE_IDS[:1]
        )
    assert reasons == [CycleReason.START, CycleReason.RETURN]


@pytest.mark.parametrize("slow_indexes", [(0,), (0, 1)])
def test_slow_sites_that_miss_the_first_validation_too_start_no_endless_cycles(slow_indexes):
    """Two slow sites take turns in the validation rounds."""
    federation, reasons = create_federation_with_two_large_sites(), []
    for round_index in range(3 * MAXIMUM_CYCLE_LENGTH):
        cycle = read_state(federation.manifest).cycle
        site_ids = [site_id for index, site_id in enumerate(SITE_IDS[:7]) if index not in slow_indexes]
        if cycle and cycle.has_ended and not federation.plan_round().code:
            site_ids.append(SITE_IDS[slow_indexes[round_index % len(slow_indexes)]])
        reasons += federation.run_rounds(1, site_ids=site_ids, slow_sites=SITE_IDS[:2])
    assert 1 <= reasons.count(CycleReason.RETURN) <= len(slow_indexes)


@pytest.mark.parametrize("label_count", [20_000, 8000])
def test_a_large_site_that_is_back_for_the_end_of_a_return_cycle_starts_another(label_count):
    federation = create_federation_with_two_large_sites()
    federation.label_counts[SITE_IDS[0]]["common"] = label_count
    federation.finish_cycle(site_ids=SITE_IDS[2:7])
    assert federation.run_rounds(2) == [CycleReason.RETURN]
    while get_directive(federation.plan_round()).rate > 0.015:
        federation.run_rounds(1, site_ids=SITE_IDS[1:7])
    assert federation.finish_cycle() == [CycleReason.RETURN]


def test_a_site_with_most_labels_that_only_validates_starts_only_one_cycle():
    federation, reasons = create_federation_with_two_large_sites(), []
    federation.label_counts[SITE_IDS[0]]["common"] = 20_000
    for _ in range(MAXIMUM_CYCLE_LENGTH):
        reasons += federation.run_rounds(
            1, site_ids=SITE_IDS[bool(federation.plan_round().code) : 7], slow_sites=SITE_IDS[:1]
        )
    assert reasons == [CycleReason.START, CycleReason.RETURN]


def test_a_site_that_crashes_in_two_cycles_of_its_return_starts_a_third():
    federation = create_federation_with_two_large_sites()
    for _ in range(3):
        federation.finish_cycle(site_ids=SITE_IDS[1:7])
        assert federation.run_rounds(2) == [CycleReason.RETURN]


def test_a_task_that_has_its_quorum_only_in_validation_rounds_starts_no_endless_cycles():
    federation, reasons = ValidatingFederation(), []
    for _ in range(2 * MAXIMUM_CYCLE_LENGTH):
        reasons += federation.run_rounds(
            1, site_ids=SITE_IDS[3 * bool(federation.plan_round().code) :], slow_sites=SITE_IDS[:3]
        )
    assert len(reasons) <= 3


@pytest.mark.parametrize("crash_count", [2, 3])
def test_sites_that_crash_before_their_first_update_of_each_cycle_start_another(crash_count):
    federation = ValidatingFederation()
    federation.run_rounds(2)
    for _ in range(1 + crash_count):
        federation.finish_cycle(site_ids=SITE_IDS[3:])
        federation.run_rounds(1)
    assert set(federation.finish_cycle() + federation.finish_cycle()) == {CycleReason.RETURN}
    assert federation.manifest.heads["rare"].state == "converged"


def test_sites_that_are_down_for_just_the_training_rounds_of_their_cycle_start_another():
    federation = ValidatingFederation()
    federation.run_rounds(2)
    federation.finish_cycle(site_ids=SITE_IDS[3:])
    federation.run_rounds(1)
    while federation.plan_round().code:
        federation.run_rounds(1, site_ids=SITE_IDS[3:])
    assert federation.run_rounds(2) + federation.finish_cycle() == [CycleReason.RETURN]
    assert federation.manifest.heads["rare"].state == "converged"


@pytest.mark.parametrize("trained_round_count", [0, 1])
def test_sites_that_crash_in_every_cycle_start_them_after_a_growing_backoff(trained_round_count):
    federation, versions = ValidatingFederation(), []
    federation.run_rounds(2)
    while federation.manifest.version < 340:
        plan = federation.plan_round()
        is_down = (
            bool(plan.code) and plan.base_version - get_state(plan).cycle.base_version >= trained_round_count
        )
        if federation.run_rounds(1, site_ids=SITE_IDS[3 * is_down :]):
            versions.append(plan.base_version)
    intervals = np.diff(versions).tolist()
    assert max(intervals[:3]) <= 36 and intervals[3:] == [37, 145]


def run_with_slow_sites(federation, round_count, slow_sites, *, absent_sites=(), trained_round_count=0):
    """Of each cycle's training rounds, `slow_sites` deliver only the first `trained_round_count`."""
    reasons = []
    for _ in range(round_count):
        plan = federation.plan_round()
        age = plan.base_version - get_state(plan).cycle.base_version
        missing_sites = {*absent_sites, *(slow_sites if plan.code and age >= trained_round_count else ())}
        reasons += federation.run_rounds(
            1, site_ids=sorted(plan.members.keys() - missing_sites), slow_sites=slow_sites
        )
    return reasons


@pytest.mark.parametrize(("trained_round_count", "cycle_count"), [(0, 1), (1, 5)])
def test_an_outdated_head_with_slow_sites_starts_no_endless_cycles(trained_round_count, cycle_count):
    federation = ValidatingFederation()
    federation.run_rounds(2)
    reasons = run_with_slow_sites(federation, 280, SITE_IDS[:3], trained_round_count=trained_round_count)
    assert reasons == [CycleReason.RETURN] * cycle_count
    assert federation.manifest.heads["rare"].state == "stale"


@pytest.mark.parametrize(
    ("changes", "slow_sites"),
    [
        ({"round_seconds": 1200.0}, ()),
        ({"tasks": TASKS | {"rare": TaskSettings(type="binary", quorum=4)}}, SITE_IDS[:3]),
    ],
)
def test_a_setting_that_lets_a_task_train_ends_its_deferral(changes, slow_sites):
    federation = ValidatingFederation()
    assert run_with_slow_sites(federation, 70, SITE_IDS[:3]) == [CycleReason.START, CycleReason.NEW_TASK]
    federation.settings = replace(federation.settings, **changes)
    assert run_with_slow_sites(federation, 40, slow_sites) == [CycleReason.NEW_TASK]
    assert federation.manifest.heads["rare"].state == "converged"


def test_a_slow_site_with_most_labels_hides_neither_the_return_nor_the_crash_of_another():
    federation, slow_sites, other_sites = (
        create_federation_with_two_large_sites(),
        SITE_IDS[:1],
        SITE_IDS[1:2],
    )
    federation.label_counts[SITE_IDS[0]]["common"] = 15_000
    reasons = run_with_slow_sites(federation, 70, slow_sites, absent_sites=other_sites)
    assert reasons == [CycleReason.START, CycleReason.RETURN]
    assert run_with_slow_sites(federation, 3, slow_sites) == [CycleReason.RETURN]
    assert run_with_slow_sites(federation, 35, slow_sites, absent_sites=other_sites) == []
    assert run_with_slow_sites(federation, 70, slow_sites) == [CycleReason.RETURN]


def test_the_slow_sites_of_two_tasks_do_not_start_cycles_in_turn():
    counts = {site_id: dict.fromkeys(TASKS, 100) for site_id in SITE_IDS[2:7]}
    counts |= {SITE_IDS[0]: {"common": 1000}, SITE_IDS[1]: {"rare": 1000}}
    federation, reasons = ValidatingFederation(label_counts=counts), []
    options = {"slow_sites": SITE_IDS[:2]}
    for index in range(10):
        federation.finish_cycle(site_ids=SITE_IDS[2:7], **options)
        reasons += federation.run_rounds(1, site_ids=[SITE_IDS[index % 2], *SITE_IDS[2:7]], **options)
        reasons += federation.run_rounds(1, site_ids=SITE_IDS[2:7], **options)
    assert reasons == [CycleReason.RETURN] * 2  # One attempt for each task.


def test_a_deferred_cycle_starts_after_a_growing_backoff(monkeypatch):
    monkeypatch.setattr("mtfed.learning.triggers._SLOW_SITE_BACKOFFS", (40, 120))
    federation = create_federation_with_two_large_sites()
    federation.finish_cycle(site_ids=SITE_IDS[1:7])
    indexes = [index for index in range(150) if run_with_slow_sites(federation, 1, SITE_IDS[:1])]
    indexes += [index for index in range(150, 250) if federation.run_rounds(1)]  # The site is repaired.
    assert indexes == [1, 42, 163]  # A cycle's base version follows its first round.


@pytest.mark.parametrize("stated_count", [9000, 10**6])
def test_an_overstated_count_neither_skews_coverage_nor_hides_a_return(stated_count):
    class EqualSitesFederation(ValidatingFederation):
        def create_result(self, plan, site_id):
            member = replace(plan.members[site_id], label_counts={"common": 1000})
            return super().create_result(replace(plan, members={site_id: member}), site_id)

    federation = EqualSitesFederation(label_counts={site_id: {"common": 1000} for site_id in SITE_IDS[:7]})
    federation.label_counts[SITE_IDS[6]]["common"] = stated_count
    assert federation.finish_cycle(site_ids=SITE_IDS[2:7]) == [CycleReason.START]
    assert federation.manifest.heads["common"].parent_validation.coverage == pytest.approx(5 / 7)
    assert federation.run_rounds(2) + federation.finish_cycle() == [CycleReason.RETURN]


def test_the_last_cycle_of_an_earlier_release_is_followed_by_one_that_trains_every_head(federation):
    federation.manifest = convert_to_release_state(federation.manifest, has_head_states=False)
    assert federation.finish_cycle() == [CycleReason.START]
    assert read_state(federation.manifest).cycle.is_restart and not federation.manifest.stale_tasks


def test_an_unfinished_cycle_of_release_0_4_3_is_followed_by_a_challenger(federation):
    federation.manifest = convert_to_release_state(federation.manifest, has_ended=False)
    assert federation.run_rounds(2) == [CycleReason.START]
    state = read_state(federation.manifest)
    assert state.cycle.is_restart and state.incumbent is not None


def test_a_converged_federation_of_release_0_4_3_starts_no_cycle(federation):
    federation.manifest = convert_to_release_state(federation.manifest)
    assert federation.run_rounds(3) == [] and not federation.manifest.stale_tasks


@pytest.mark.parametrize(("site_count", "expected"), [(0, []), (1, [CycleReason.SHIFT])])
def test_a_revision_starts_a_cycle_only_at_sites_with_a_part_of_the_labels(site_count, expected):
    federation = create_federation_with_two_large_sites()
    federation.label_counts["tiny"] = {"common": 500}
    federation.finish_cycle()
    assert federation.run_rounds(2, revised_sites=["tiny", *SITE_IDS[2 : 2 + site_count]]) == expected


def test_a_first_cycle_that_is_extended_at_a_low_rate_is_followed_by_a_restart():
    federation = ValidatingFederation()
    federation.run_rounds(12)
    federation.add_task(SITE_IDS[:2])
    assert federation.run_rounds(1) == [CycleReason.NEW_TASK] and "new" in federation.model.heads
    assert federation.finish_cycle() == [CycleReason.NEW_TASK] and federation.model.challenger
    assert federation.finish_cycle() == []


def test_a_task_that_cannot_train_delays_the_others_by_two_restarts_at_most():
    federation = ValidatingFederation()
    federation.finish_cycle()
    head, federation.retraining_count = federation.model.heads["rare"], 1
    assert run_with_slow_sites(federation, 100, SITE_IDS[:3])[:3] == [CycleReason.REQUEST] * 3
    assert federation.manifest.heads["common"].changed_version > 40
    assert federation.model.heads["rare"].tobytes() == head.tobytes()


def test_the_growth_of_a_site_above_the_count_cap_starts_a_cycle():
    label_counts = {site_id: {"common": 100} for site_id in SITE_IDS} | {SITE_IDS[0]: {"common": 1500}}
    federation = ValidatingFederation(label_counts=label_counts)
    federation.finish_cycle()
    label_counts[SITE_IDS[0]]["common"] *= 10
    assert federation.run_rounds(2) == [CycleReason.GROWTH]


def test_a_month_of_ordinary_outages_starts_no_cycle():
    """A site is down a tenth of the time: in single rounds, and in outages of about 8 hours."""
    federation, generator = ValidatingFederation(), np.random.default_rng(0)
    is_down, reasons, stale_count = np.zeros(len(SITE_IDS), bool), [], 0
    for _ in range(MAXIMUM_CYCLE_LENGTH + MONTH_ROUND_COUNT):
        is_down ^= generator.random(len(SITE_IDS)) < np.where(is_down, 0.02, 0.001)
        site_ids = list(itertools.compress(SITE_IDS, ~is_down & (generator.random(len(SITE_IDS)) > 0.05)))
        if len(site_ids) >= len(SITE_IDS) / 2:
            reasons += federation.run_rounds(1, site_ids=site_ids)
            stale_count += federation.manifest.heads["rare"].is_stale
    assert reasons == [CycleReason.START]
    assert stale_count > 10


@pytest.mark.parametrize("seed", range(4))
def test_an_outdated_head_at_its_quorum_starts_a_cycle_or_has_a_retry_version(seed):
    """In half of the seeds, the leader takes the absent sites for slow ones."""
    federation, generator, is_down = ValidatingFederation(), np.random.default_rng(seed), False
    is_due, due_count = False, 0
    for _ in range(200):
        is_down ^= generator.random() < 0.08
        reasons = federation.run_rounds(
            1, site_ids=SITE_IDS[3 * is_down :], slow_sites=SITE_IDS[: seed % 2 * 3]
        )
        assert reasons or not is_due
        manifest, head = federation.manifest, federation.manifest.heads["rare"]
        is_due = bool(head.is_outdated) and len(head.withheld_sites) >= head.quorum
        is_due &= get_retry_version(read_state(manifest).cycle, manifest, "rare") is None
        due_count += is_due
    assert due_count


@pytest.mark.parametrize(
    ("gain", "standard_error", "is_confirmed"), [(0, 0.005, True), (0, 1, False), (0.1, 0.06, False)]
)
def test_an_outdated_head_stays_stale_until_a_comparison_finds_it_as_good_as_its_challenger(
    monkeypatch, gain, standard_error, is_confirmed
):
    paired_gain = PairedGain(value=gain, standard_error=standard_error)
    monkeypatch.setattr("mtfed.learning.challenger.estimate_gain", lambda *_, **__: paired_gain)
    monkeypatch.setattr("mtfed.learning.challenger.prefers_challenger", lambda *_, **__: False)
    federation = ValidatingFederation()
    federation.label_counts |= {site_id: {"rare": 40} for site_id in SITE_IDS[:3]}
    federation.run_rounds(2)
    federation.finish_cycle(site_ids=SITE_IDS[3:])
    while not read_state(federation.manifest).cycle.outcome:
        assert federation.manifest.heads["rare"].state == "stale"
        federation.run_rounds(1)
    assert federation.run_rounds(5) == ([] if is_confirmed else [CycleReason.RETURN])
    assert federation.manifest.heads["rare"].state == ("converged" if is_confirmed else "stale")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a comparison clears no `sites` mismatch")
def test_a_comparison_also_confirms_the_head_that_only_lacked_the_absent_sites(monkeypatch):
    """The absent sites have labels of both tasks."""
    paired_gain = PairedGain(value=0, standard_error=0.005)
    monkeypatch.setattr("mtfed.learning.challenger.estimate_gain", lambda *_, **__: paired_gain)
    monkeypatch.setattr("mtfed.learning.challenger.prefers_challenger", lambda *_, **__: False)
    federation = ValidatingFederation()
    federation.run_rounds(2)
    federation.finish_cycle(site_ids=SITE_IDS[3:])
    while not read_state(federation.manifest).cycle.outcome:
        assert federation.manifest.heads["rare"].state == "stale"
        federation.run_rounds(1)
    assert federation.run_rounds(5) == [] and federation.manifest.heads["rare"].is_converged


@pytest.mark.parametrize("seed", range(4))
def test_random_outages_and_commands_keep_the_audits_invariants_and_end_converged(seed):
    federation, generator = ValidatingFederation(), np.random.default_rng(seed)
    is_down, outcomes = False, set()
    for index in range(400):
        is_calm = index >= 250
        is_down = not is_calm and is_down ^ (generator.random() < 0.05)
        event = -1 if is_calm else generator.integers(150)
        federation.retraining_count += int(event == 0)
        federation.forgetting_count += int(event == 1)
        if event == 2:
            federation.add_task(SITE_IDS[2:5])
        if event in (3, 4):
            federation.settings = Settings(tasks=TASKS if event == 3 else {"common": TASKS["common"]})
        parent = federation.model
        federation.run_rounds(
            1, site_ids=sorted(federation.plan_round().members.keys() - SITE_IDS[: 3 * is_down])
        )
        manifest, model, state = federation.manifest, federation.model, read_state(federation.manifest)
        constraints = invariants.extract_constraints(manifest)
        assert not list(invariants.check_round_heads(manifest))
        assert not list(invariants.check_unchanged_heads(federation.layout, constraints, parent, model))
        assert bool(model.challenger) == bool(state.incumbent)
        outcomes.add(state.cycle.outcome)
    assert "promoted" in outcomes and state.forgotten_count == federation.forgetting_count
    assert all(head.is_converged for head in manifest.heads.values())


def test_the_input_rate_is_at_most_half_from_the_sixth_round():
    federation, directives = Federation(), []
    while (directive := get_directive(federation.plan_round())).rate > 0.3:
        directives.append(directive)
        federation.commit_round()
    assert directives[5].rate > 0.6
    assert [item.input_gain for item in directives[:5]] == [1] * 5
    for item in directives[5:]:
        assert item.input_gain * item.rate == pytest.approx(min(item.rate, 0.5))


@pytest.mark.parametrize(
    ("hashed_gain", "step_factor", "expected"), [(0.6, 1, 0), (1.5, 1, 0.5), (2.2, 1, 1), (2.2, 4, 0)]
)
def test_a_hashed_projection_decays_only_after_long_steps(hashed_gain, step_factor, expected):
    plan = Federation().plan_round()
    state = replace(get_state(plan), step_factor=step_factor)
    assert compute_projection_decay(replace_directive(plan, hashed_gain=hashed_gain, state=state)) == expected
