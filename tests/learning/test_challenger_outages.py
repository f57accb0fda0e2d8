"""An outage during a later cycle neither replaces a correct model nor keeps a wrong one without a mark."""

import pytest

from mtfed.learning.stacking import ROUND_COUNT
from mtfed.protocol.learning import CycleReason
from tests.learning.histories import History
from tests.learning.linear_sites import (
    REGRESSION,
    create_federation,
    create_rows,
    define_value,
    finish_cycle,
    predict_means,
    split_subjects,
)
from tests.learning.test_deferred_migrations import RARE_SITES, MigratingFederation
from tests.support.open_bugs import check_setup, create_open_case, mark_open_bug

ABSENT_SITES = {"site-00"}


def create_site_rows(seed, offset=0.0):
    labels = {"days": lambda values, generator: values[:, 0] / 2 + offset + generator.normal(0, 0.5, 500)}
    return create_rows(500, labels, seed=seed)


def train_federation(directory, first_offset=0.0):
    sites = [create_site_rows(seed, first_offset * (seed == 0)) for seed in range(4)]
    federation = create_federation(directory, {"days": REGRESSION}, sites)
    finish_cycle(federation)
    return federation


def predict_mean(federation):
    return predict_means(federation, "days", create_rows(2000, {}, seed=99)).mean()


def run_until(federation, condition, absent_sites=()):
    for _ in range(60):
        federation.run_round(absent_sites=absent_sites)
        if condition(federation.state.cycle):
            return
    pytest.fail(f"the condition does not hold after 60 rounds: {federation.state.cycle}")


@mark_open_bug("a challenger that lacks a site fits the sites of the comparison better")
def test_a_challenger_that_lacks_a_site_does_not_replace_a_correct_model(tmp_path):
    federation = train_federation(tmp_path, first_offset=1.5)
    expected = predict_mean(federation)
    federation.retraining_count += 1
    run_until(federation, lambda cycle: cycle.outcome, ABSENT_SITES)
    assert federation.state.cycle.outcome == "discarded" and predict_mean(federation) == expected
    assert federation.run_round().heads["days"].state == "converged"


def test_a_requested_cycle_serves_a_revision_during_the_outage_of_another_site(tmp_path):
    federation = train_federation(tmp_path)
    federation.set_dataset("site-01", split_subjects(create_site_rows(1, offset=2)))
    federation.retraining_count += 1
    run_until(federation, lambda cycle: cycle.outcome, ABSENT_SITES)
    assert federation.state.cycle.outcome == "promoted"
    assert federation.manifest.heads["days"].mismatches == ("sites",)


@pytest.mark.parametrize(
    "is_requested", [False, create_open_case(True, reason="the request's cycle replaces the site's baseline")]
)
def test_a_revision_reaches_the_model_although_its_site_has_missed_the_comparison(tmp_path, is_requested):
    federation = train_federation(tmp_path)
    federation.set_dataset("site-00", split_subjects(create_site_rows(0, offset=2)))
    federation.retraining_count += is_requested
    run_until(federation, lambda cycle: cycle.phase == "training")
    run_until(federation, lambda cycle: cycle.phase == "finishing", ABSENT_SITES)  # No early promotion.
    run_until(federation, lambda cycle: cycle.finishing_round_count == ROUND_COUNT)
    federation.run_round(absent_sites=ABSENT_SITES)
    check_setup(federation.state.cycle.outcome == "discarded", "the challenger is discarded")
    assert federation.manifest.heads["days"].mismatches == ("sites",)
    run_until(federation, lambda cycle: cycle.outcome == "promoted" and cycle.has_ended)
    assert predict_mean(federation) == pytest.approx(2 / 4, abs=0.1)


@mark_open_bug("a gain is of the comparison's first round, and the absences are of its last")
def test_a_revision_is_served_or_marked_if_the_comparison_waits_for_its_site(tmp_path, monkeypatch):
    def create_two_task_rows(seed, offset=0.0):
        rows = create_site_rows(seed, offset)
        if seed < 2:
            rows.labels["other"] = create_rows(500, {"other": define_value(1)}, seed=seed).labels["other"]
        return rows

    tasks = {"days": REGRESSION, "other": REGRESSION}
    federation = create_federation(tmp_path, tasks, map(create_two_task_rows, range(4)))
    finish_cycle(federation)
    federation.set_dataset("site-00", split_subjects(create_two_task_rows(0, offset=2)))
    monkeypatch.setattr("mtfed.learning.early_promotion.is_clearly_ahead", lambda gains: False)
    # The other sites measure a loss of 16%, but are too small for that to outweigh the prior.
    monkeypatch.setattr(
        "mtfed.learning.challenger.prefers_challenger", lambda gains, **_: gains["days"].value > 0
    )
    run_until(federation, lambda cycle: cycle.finishing_round_count == ROUND_COUNT and not cycle.has_ended)
    federation.run_round(absent_sites=ABSENT_SITES)
    check_setup(federation.state.cycle.outcome is None, "the comparison waits")
    federation.run_round()
    assert federation.state.cycle.outcome == "promoted" or federation.manifest.heads["days"].state == "stale"


def test_a_site_reports_its_revision_after_a_discarded_cycle_that_it_has_missed(tmp_path):
    federation = train_federation(tmp_path)
    federation.retraining_count += 1
    run_until(federation, lambda cycle: cycle.outcome and cycle.has_ended, ABSENT_SITES)
    federation.set_dataset("site-00", split_subjects(create_site_rows(0, offset=2)))
    federation.run_round()
    assert federation.state.cycle.revised_tasks == ("days",)


def test_a_revised_site_that_misses_every_cycle_gets_a_backoff(tmp_path):
    def create_small_rows(seed):
        return create_rows(100, {"days": define_value(0)}, seed=seed)

    federation = create_federation(tmp_path, {"days": REGRESSION}, map(create_small_rows, range(4)))
    finish_cycle(federation)
    federation.set_dataset("site-00", split_subjects(create_small_rows(9)))
    for _ in range(6):
        federation.run_round()
        federation.run_round(absent_sites=ABSENT_SITES)
        if federation.state.cycle.has_ended:
            break
        finish_cycle(federation, absent_sites=ABSENT_SITES)
    else:
        raise AssertionError("each of 6 returns has started a cycle")
    assert federation.state.cycle.attempts and federation.manifest.heads["days"].state == "stale"


def test_a_migration_repeats_a_cycle_whose_first_rounds_lacked_a_task(tmp_path):
    """The head catches up with the encoder, which has not learned the task's features."""
    migrating = MigratingFederation(tmp_path)
    federation = migrating.federation
    migrating.remove_last_code()
    migrating.run_rounds(1)
    migrating.run_rounds(3, absent_sites=RARE_SITES)
    run_until(federation, lambda cycle: cycle.phase == "comparison")
    assert federation.state.cycle.next_reason is CycleReason.MIGRATION
    migrating.run_rounds(30)
    assert federation.state.cycle.outcome == "promoted"


@pytest.mark.parametrize("phase", ["training", "finishing"])
def test_a_head_is_marked_if_some_of_its_rounds_had_another_definition(tmp_path, phase):
    history = History(tmp_path, ["stay"], subject_count=150)
    history.run_until_phase(phase)
    history.redefine_task("stay")
    history.run_rounds(3)
    history.redefine_task("stay")
    history.run_rounds(1)
    assert history.federation.manifest.heads["stay"].mismatches == ("definition",)
    run_until(history.federation, lambda cycle: cycle.reason is CycleReason.SHIFT)


def test_an_early_promotion_after_a_shift_does_not_serve_an_unmarked_head_that_lacks_a_site(tmp_path):
    federation = train_federation(tmp_path, first_offset=1.5)
    federation.set_dataset("site-01", split_subjects(create_site_rows(1, offset=-0.5)))
    run_until(federation, lambda cycle: cycle.reason is CycleReason.SHIFT)
    run_until(federation, lambda cycle: cycle.outcome, ABSENT_SITES)
    is_marked = federation.manifest.heads["days"].state == "stale"
    assert is_marked or predict_mean(federation) == pytest.approx((1.5 - 0.5) / 4, abs=0.15)
