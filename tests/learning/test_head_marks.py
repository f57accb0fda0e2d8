"""A head without a mark was fitted to the served encoder, to its task's definition and to its task's sites.

`History` checks the calibration of each unmarked head in every version.
"""

import pytest

from mtfed.learning.directive import get_state
from mtfed.learning.served_metrics import list_task_alerts
from mtfed.protocol.learning import CycleReason
from mtfed.site.configuration import Policy, PrivacyBudget
from tests.learning.histories import HIGH_RISK_SITES, SITE_IDS, History, run_random_history

CONVERGED = {"death": "converged", "stay": "converged"}


@pytest.fixture
def history(tmp_path):
    return History(tmp_path, CONVERGED)


@pytest.mark.parametrize("seed", [0, 2, 4])
def test_an_unmarked_head_is_accurate_in_a_random_history(tmp_path, seed):
    """The three seeds have all task types. `benchmarks.head_marks` runs more and longer histories."""
    run_random_history(tmp_path, seed, event_count=4)


@pytest.mark.parametrize("delivered_round_count", [1, 2])
def test_the_return_of_sites_that_left_in_the_finishing_rounds_repairs_the_heads(
    history, delivered_round_count
):
    history.run_until_phase("finishing")
    history.run_rounds(delivered_round_count - 1)
    history.absent_sites = set(HIGH_RISK_SITES)
    history.run_until_idle()
    assert (
        history.federation.manifest.marked_tasks
        == history.federation.round.latest.marked_tasks
        == ("death", "stay")
    )
    history.return_sites()
    history.run_until_idle()
    assert (history.reasons, history.get_states()) == ([CycleReason.START, CycleReason.RETURN], CONVERGED)


def test_one_missed_finishing_round_starts_no_cycle(history):
    history.run_until_phase("finishing")
    for site_id in SITE_IDS[:4]:
        history.absent_sites = {site_id}
        history.run_rounds(1)
    history.return_sites()
    history.run_until_idle()
    assert (history.reasons, history.get_states()) == ([CycleReason.START], CONVERGED)


def test_a_new_site_marks_the_heads_until_its_cycle_has_ended(history):
    history.exclude_site(SITE_IDS[0])
    history.run_until_idle()
    assert history.get_states() == CONVERGED
    history.return_sites()
    history.run_rounds(3)
    assert {head.mismatches for head in history.federation.manifest.heads.values()} == {("sites",)}
    history.run_until_idle()
    assert (history.reasons, history.get_states()) == ([CycleReason.START, CycleReason.RETURN], CONVERGED)


def test_a_score_that_lacked_a_new_site_raises_no_alert_after_its_cycle(tmp_path):
    history = History(tmp_path, ["stay"], subject_count=3000)
    for site_id in HIGH_RISK_SITES:
        history.exclude_site(site_id)
    history.run_until_idle()
    history.return_sites()
    history.run_until_idle()
    assert history.get_states() == {"stay": "converged"} and not list_task_alerts(history.federation.manifest)


def test_a_task_that_was_removed_in_the_first_cycle_returns_stale(history):
    history.run_rounds(3)
    history.toggle_task("stay")
    history.run_until_idle()
    history.toggle_task("stay")
    history.run_rounds(4)
    assert history.get_states() == {"death": "fresh", "stay": "stale"}
    assert history.federation.round.latest.marked_tasks == ("stay",)
    history.run_until_idle()
    assert history.get_states() == CONVERGED


def test_a_promotion_does_not_serve_the_unfinished_head_of_a_removed_task(history, monkeypatch):
    monkeypatch.setattr("mtfed.learning.challenger.prefers_challenger", lambda *_, **__: True)
    history.run_until_idle()
    history.federation.retraining_count += 1
    history.run_rounds(2)
    history.toggle_task("stay")
    history.run_until_idle()
    assert list(history.federation.model.heads) == ["death"]


def test_forgetting_a_site_in_the_first_cycle_leaves_the_unfinished_heads_stale(history):
    history.run_rounds(5)
    history.forget_site(SITE_IDS[-1])
    history.run_rounds(4)
    assert history.federation.manifest.marked_tasks == ("death", "stay")


@pytest.mark.parametrize("round_count", [8, 25])
def test_a_head_is_stale_from_a_change_of_its_definition_until_a_cycle_replaces_it(history, round_count):
    history.run_rounds(round_count)
    history.redefine_task("death")
    history.run_rounds(3)
    assert history.federation.manifest.marked_tasks == ("death",)
    history.run_until_idle()
    assert (history.reasons, history.get_states()) == ([CycleReason.START, CycleReason.SHIFT], CONVERGED)


def test_a_masked_cycle_with_budgets_at_all_sites_ends_once(tmp_path):
    policies = dict.fromkeys(SITE_IDS, Policy(privacy_budget=PrivacyBudget(epsilon=8, round_count=100)))
    history = History(tmp_path, CONVERGED, policies=policies)
    history.run_until_idle()
    assert history.federation.manifest.answers and not history.federation.state.cycle.is_encoder_incomplete
    assert (history.reasons, history.get_states()) == ([CycleReason.START], CONVERGED)


def test_an_early_promotion_replaces_no_head_by_one_that_has_just_returned(history, monkeypatch):
    monkeypatch.setattr("mtfed.learning.early_promotion.is_clearly_ahead", bool)
    history.run_until_idle()
    federation = history.federation
    federation.retraining_count += 1
    history.set_quorum("stay", len(SITE_IDS) + 1)
    while (
        not federation.state.incumbent or not get_state(federation.open_round()).cycle.early_comparison_count
    ):
        history.run_rounds(1)
    history.set_quorum("stay", None)
    history.run_rounds(1)
    assert federation.state.cycle.early_comparison_count == 1 and federation.state.has_head("stay")
    assert federation.state.incumbent
