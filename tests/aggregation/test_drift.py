"""A lasting change of the validation loss starts a cycle. Each change comes with one new subject."""

import copy
import math

import numpy as np
import pytest
from msgspec.structs import replace

from mtfed.learning.directive import get_state
from mtfed.learning.served_metrics import select_validation_scope
from mtfed.model.noise import derive_key
from mtfed.model.training.validation import add_loss_change, add_shared_noise, add_validation_terms
from mtfed.protocol.learning import CycleReason
from tests.aggregation.federation import SITE_IDS, TASKS
from tests.aggregation.test_schedule import DAY_ROUND_COUNT, REPORT, ValidatingFederation


class DriftingFederation(ValidatingFederation):
    """The validation losses of its sites differ by a factor of 12."""

    def __post_init__(self):
        super().__post_init__()
        self.baselines, self.loss_factor, self.check_count = {}, 1.0, 0

    def run_rounds(self, round_count, *, loss_factor=1.0, **options):
        self.label_counts[SITE_IDS[0]]["common"] += loss_factor != self.loss_factor
        self.loss_factor = loss_factor
        return super().run_rounds(round_count, **options)

    def commit_results(self, plan, results):
        state = get_state(plan)
        self.check_count += select_validation_scope(state, "common") == "loss_change"
        for site_id, result in results.items():
            report = replace(REPORT, loss_sum=self.loss_factor * 50 * (1 + SITE_IDS.index(site_id)))
            for task, terms in result.tasks.items():
                terms["validation"], key = 0, (site_id, task, state.cycle.base_version)
                if state.cycle.has_ended:
                    self.baselines.setdefault(key, report.loss_sum / report.subject_count)
                if (scope := select_validation_scope(state, task)) == "report":
                    add_validation_terms(terms, report)
                elif scope == "loss_change":
                    add_loss_change(terms, report, self.baselines[key])
                noise_key = derive_key(b"", site_id, task, str(plan.round_number))
                add_shared_noise(terms, TASKS[task], key=noise_key, site_count=plan.noise_site_counts[task])
        return super().commit_results(plan, results)


@pytest.fixture(scope="module")
def converged_federation():
    federation = DriftingFederation()
    assert federation.finish_cycle() == [CycleReason.START]
    return federation


@pytest.fixture
def federation(converged_federation):
    return copy.deepcopy(converged_federation)


def test_a_lasting_rise_of_the_loss_starts_one_cycle(federation):
    assert federation.run_rounds(6, loss_factor=1.3) == [CycleReason.SHIFT]
    assert federation.finish_cycle(loss_factor=1.3) + federation.run_rounds(6, loss_factor=1.3) == []


def test_a_lasting_fall_of_the_loss_starts_one_cycle(federation):
    assert federation.run_rounds(6, loss_factor=0.7) == [CycleReason.SHIFT]
    assert federation.finish_cycle(loss_factor=0.7) + federation.run_rounds(6, loss_factor=0.7) == []


def test_a_gradual_rise_of_the_loss_starts_a_cycle_once_it_has_accumulated(federation):
    reasons = [federation.run_rounds(1, loss_factor=1 + 0.005 * index) for index in range(30)]
    assert not any(reasons[:5]) and [CycleReason.SHIFT] in reasons


def test_one_round_with_a_high_loss_starts_no_cycle(federation):
    assert federation.run_rounds(1, loss_factor=2) + federation.run_rounds(6) == []


def test_a_shift_is_found_within_a_day_after_harmless_changes_have_spaced_out_the_checks(federation):
    assert not any(federation.run_rounds(1, loss_factor=1 + 0.001 * (index % 2)) for index in range(300))
    assert federation.check_count < 10
    assert federation.run_rounds(DAY_ROUND_COUNT + 4, loss_factor=1.3) == [CycleReason.SHIFT]


def test_small_daily_changes_and_absences_cause_few_checks_and_no_cycle(federation):
    generator = np.random.default_rng(0)
    for index in range(5 * DAY_ROUND_COUNT):
        absent_site = generator.choice(SITE_IDS)
        site_ids = [site_id for site_id in SITE_IDS if site_id != absent_site]
        loss_factor = 1 + 0.005 * math.sin(index // DAY_ROUND_COUNT)
        assert federation.run_rounds(1, site_ids=site_ids, loss_factor=loss_factor) == []
    assert 4 <= federation.check_count <= 9
