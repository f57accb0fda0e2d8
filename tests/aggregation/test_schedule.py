"""The learning rate decays on unchanged data, and a change of the data starts a new cycle."""

import copy

import pytest
from msgspec.structs import replace

from mtfed.aggregation.schedule import compute_head_rate, compute_rate, plan_cycle
from mtfed.protocol.learning import TaskReport, TaskSettings
from mtfed.protocol.settings import Settings
from mtfed.protocol.validation import ValidationReport
from tests.aggregation.federation import DEFINITION, SITE_IDS, TASKS, Federation

CONVERGED_VERSION = 60
YEAR_ROUND_COUNT = 52_560


def run_rounds(federation, round_count, *, site_ids=None, loss_factor=1.0, auroc=0.8):
    """Return the rate of each round. The validation losses of the sites differ by a factor of 12."""
    rates = []
    for _ in range(round_count):
        plan, payloads = federation.plan_round(), {}
        for site_id in site_ids or plan.members:
            validation = ValidationReport(
                subject_count=1000,
                is_perturbed=False,
                label_sum=200,
                prediction_sum=200,
                pair_sum=160,
                concordance_sum=160 * (2 * auroc - 1),
                loss_sum=loss_factor * 50 * (1 + SITE_IDS.index(site_id)),
            )
            reports = dict.fromkeys(plan.settings.tasks, TaskReport(squared_error=0.1, validation=validation))
            payloads[site_id] = federation.create_payload(plan, site_id, reports=reports)
        federation.commit_payloads(plan, payloads)
        rates.append(plan.rate)
    return rates


def get_cycle_start(federation):
    return federation.manifest.learning_state.cycle.base_version


def get_peak_rate(federation):
    return federation.manifest.learning_state.cycle.peak_rate


def add_task(federation, site_ids):
    federation.settings = Settings(tasks=TASKS | {"new": TaskSettings(type="binary")})
    for site_id in site_ids:
        federation.label_counts[site_id]["new"] = 500


@pytest.fixture(scope="module")
def converged_federation():
    federation = Federation()
    run_rounds(federation, CONVERGED_VERSION)
    return federation


@pytest.fixture
def federation(converged_federation):
    federation = copy.copy(converged_federation)
    federation.label_counts = copy.deepcopy(federation.label_counts)
    return federation


@pytest.mark.parametrize("event_count", [0, 10**4, 10**12])
def test_the_rates_of_a_cycle_have_a_finite_sum_but_the_heads_keep_learning(federation, event_count):
    assert get_cycle_start(federation) == 0
    cycle = federation.manifest.learning_state.cycle
    rates = [compute_rate(cycle, version, event_count) for version in range(YEAR_ROUND_COUNT)]
    assert 0 <= min(rates) < max(rates) <= 1
    assert sum(rates[1000:]) < 0.01 * sum(rates[:1000])
    assert 0.001 < compute_head_rate(rates[-1]) <= compute_head_rate(max(rates)) <= 1


@pytest.mark.parametrize(("is_pretrained", "version"), [(True, 0), (False, 500)])
def test_the_first_cycle_of_a_trained_encoder_has_a_low_peak(is_pretrained, version):
    genesis = Federation().manifest
    cycle = plan_cycle(
        replace(DEFINITION, is_pretrained=is_pretrained), replace(genesis, version=version), {}, 10**4
    )
    assert 0 < cycle.peak_rate <= plan_cycle(DEFINITION, genesis, {}, 10**4).peak_rate / 2


@pytest.mark.parametrize("task", TASKS)
def test_doubled_labels_start_one_cycle(federation, task):
    converged_rate = federation.plan_round().rate
    for counts in federation.label_counts.values():
        counts[task] = 2 * counts.get(task, 0)
    assert max(run_rounds(federation, 8)) > 10 * converged_rate
    assert get_cycle_start(federation) == CONVERGED_VERSION


def test_slow_growth_starts_a_cycle_once_it_has_accumulated(federation):
    cycle_starts = []
    for _ in range(30):
        for counts in federation.label_counts.values():
            counts["common"] += counts["common"] // 50
        run_rounds(federation, 1)
        cycle_starts.append(get_cycle_start(federation))
    assert cycle_starts[0] == 0 < cycle_starts[-1]


def test_a_new_task_starts_a_cycle(federation):
    add_task(federation, SITE_IDS[:2])
    run_rounds(federation, 3)
    assert get_cycle_start(federation) == CONVERGED_VERSION


def test_a_new_task_starts_a_cycle_when_it_first_meets_its_quorum(federation):
    add_task(federation, SITE_IDS[:2])
    run_rounds(federation, 30, site_ids=SITE_IDS[1:])
    assert get_cycle_start(federation) <= CONVERGED_VERSION
    run_rounds(federation, 2)
    assert get_cycle_start(federation) >= CONVERGED_VERSION + 30


def test_a_task_that_returns_starts_a_cycle_but_its_removal_does_not(federation):
    federation.settings = Settings(tasks={"common": TASKS["common"]})
    run_rounds(federation, 2)
    assert get_cycle_start(federation) == 0
    federation.settings = Settings(tasks=TASKS)
    run_rounds(federation, 1)
    assert get_cycle_start(federation) == CONVERGED_VERSION + 2


def test_a_lasting_rise_of_the_loss_starts_one_cycle(federation):
    run_rounds(federation, CONVERGED_VERSION, loss_factor=1.3)
    assert CONVERGED_VERSION < get_cycle_start(federation) <= CONVERGED_VERSION + 5


@pytest.mark.parametrize("std", [1e-3, 1e3])
def test_the_detection_of_a_shift_does_not_depend_on_the_unit_of_the_labels(std):
    federation = Federation(Settings(tasks={"rare": TaskSettings(type="regression", std=std)}))
    run_rounds(federation, CONVERGED_VERSION)
    run_rounds(federation, 6, loss_factor=1.01)
    assert get_cycle_start(federation) == 0
    run_rounds(federation, 6, loss_factor=1.3)
    assert get_cycle_start(federation) > 0


def test_a_gradual_rise_of_the_loss_while_the_model_changes_starts_no_cycle(federation):
    for index in range(20):
        run_rounds(federation, 1, loss_factor=1 + 0.004 * index)
    assert get_cycle_start(federation) == 0


def test_sites_that_join_late_do_not_raise_the_rate_of_fine_tuning():
    definition, genesis = replace(DEFINITION, is_pretrained=True), Federation().manifest
    cycle = plan_cycle(definition, genesis, {"common": 100}, 10**4)
    base = replace(genesis, version=2, learning_state=replace(genesis.learning_state, cycle=cycle))
    next_cycle = plan_cycle(definition, base, {"common": 1000}, 10**4)
    assert (next_cycle.base_version, next_cycle.peak_rate) == (2, cycle.peak_rate)


def test_one_round_with_a_high_loss_starts_no_cycle(federation):
    run_rounds(federation, 1, loss_factor=2)
    run_rounds(federation, 6)
    assert get_cycle_start(federation) == 0


@pytest.mark.parametrize("site_ids", [SITE_IDS[2:], SITE_IDS[4:], SITE_IDS[:-4]])
def test_the_absence_and_return_of_sites_start_no_cycle(federation, site_ids):
    run_rounds(federation, 15, site_ids=site_ids)
    run_rounds(federation, 6)
    assert get_cycle_start(federation) == 0


@pytest.mark.parametrize(
    ("aurocs", "expected_indexes"),
    [
        pytest.param([0.5, 0.7, 0.8, 0.8, 0.81], [], id="rise"),
        pytest.param([0.8, 0.7995, 0.8, 0.7995, 0.8], [], id="noise"),
        pytest.param([0.7, 0.8, 0.75, 0.75, 0.75], [2], id="one fall"),
        pytest.param([0.8, 0.75, 0.76, 0.7, 0.7], [1, 3], id="two falls"),
    ],
)
def test_each_fall_of_the_scores_lowers_the_rate_once(aurocs, expected_indexes):
    federation, indexes = Federation(), []
    for index, auroc in enumerate(aurocs):
        run_rounds(federation, 1, auroc=auroc)
        if federation.plan_round().learning_state.cycle.peak_rate < get_peak_rate(federation):
            indexes.append(index)
    assert indexes == expected_indexes


def test_small_falls_of_the_scores_accumulate():
    federation, peak_rates = Federation(), []
    for index in range(30):
        run_rounds(federation, 1, auroc=0.8 - 0.001 * index)
        peak_rates.append(get_peak_rate(federation))
    assert peak_rates[0] == peak_rates[2] > peak_rates[-1]
