"""More finishing rounds make up for a site's short absence, so that it marks no head and starts no cycle."""

import pytest

from mtfed.learning.stacking import ROUND_COUNT
from mtfed.protocol.learning import CycleReason
from mtfed.site.configuration import Policy, PrivacyBudget
from tests.learning.histories import HIGH_RISK_SITES, SITE_IDS, History
from tests.learning.linear_sites import REGRESSION, create_federation, create_rows, define_value


def run_rotating_absences(directory, *, site_count, absent_round_count, first_index=0):
    """Return the state of the head in each of 46 versions, and the last cycle."""
    sites = [create_rows(150, {"days": define_value(0)}, seed=seed) for seed in range(site_count)]
    federation = create_federation(directory, {"days": REGRESSION}, sites)
    manifests = [
        federation.run_round(absent_sites={f"site-{index // absent_round_count % site_count:02}"})
        for index in range(first_index, first_index + 46)
    ]
    return [manifest.heads["days"].state for manifest in manifests], federation.state.cycle


@pytest.mark.parametrize(("site_count", "first_index"), [(8, 0), (6, 1), (6, 2)])
def test_short_absences_of_equal_sites_do_not_keep_a_head_stale(tmp_path, site_count, first_index):
    states, cycle = run_rotating_absences(
        tmp_path, site_count=site_count, absent_round_count=3, first_index=first_index
    )
    assert states[-1] == "converged" and "stale" not in states
    assert cycle.has_ended and cycle.reason == CycleReason.START


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a site can miss only three finishing rounds")
def test_longer_absences_of_equal_sites_do_not_keep_a_head_stale(tmp_path):
    states, cycle = run_rotating_absences(tmp_path, site_count=6, absent_round_count=6)
    assert states[-1] == "converged" and cycle.has_ended


def run_finishing_outage(history, absent_round_count):
    """One site with higher labels is absent from the third finishing round. Return the phase's length."""
    history.run_until_phase("finishing")
    history.run_rounds(1)
    history.absent_sites = {HIGH_RISK_SITES[0]}
    history.run_rounds(absent_round_count)
    history.absent_sites = set()
    round_count = None
    while not (cycle := history.federation.state.cycle).has_ended:
        round_count = cycle.finishing_round_count
        history.run_rounds(1)
    history.run_until_idle()
    return round_count


def test_heads_are_calibrated_for_a_different_site_after_its_short_absence(tmp_path):
    """`History` checks the calibration of each unmarked head."""
    history = History(tmp_path, ["death", "stay", "cause"])
    assert run_finishing_outage(history, 3) > ROUND_COUNT
    assert (history.reasons, set(history.get_states().values())) == ([CycleReason.START], {"converged"})


def test_a_site_that_stays_absent_marks_the_heads_until_its_return(tmp_path):
    history = History(tmp_path, ["death", "stay"])
    history.run_until_phase("finishing")
    history.run_rounds(1)
    history.absent_sites = {HIGH_RISK_SITES[0]}
    history.run_until_idle()
    assert {head.mismatches for head in history.federation.manifest.heads.values()} == {("sites",)}
    history.return_sites()
    history.run_until_idle()
    assert history.reasons == [CycleReason.START, CycleReason.RETURN]
    assert set(history.get_states().values()) == {"converged"}


def test_a_task_with_a_privacy_budget_has_no_additional_round(tmp_path):
    policy = Policy(privacy_budget=PrivacyBudget(epsilon=8, round_count=100))
    history = History(tmp_path, ["stay"], policies={SITE_IDS[-1]: policy})
    assert run_finishing_outage(history, 3) == ROUND_COUNT
