"""A head whose sites have failed in earlier cycles, and can train again."""

import pytest

from tests.aggregation.federation import SITE_IDS
from tests.aggregation.test_schedule import ValidatingFederation, run_with_slow_sites
from tests.support.open_bugs import check_setup, create_open_case, mark_open_bug


@mark_open_bug("an update in a validation round does not show that its site has become fast enough to train")
def test_sites_that_were_too_slow_to_train_start_a_cycle_once_they_are_fast_enough():
    federation = ValidatingFederation()
    run_with_slow_sites(federation, 70, SITE_IDS[:3])
    check_setup(federation.manifest.heads["rare"].state != "converged", "the head has trained")
    federation.run_rounds(3)
    federation.finish_cycle()
    assert federation.manifest.heads["rare"].state == "converged"


@pytest.mark.parametrize(
    "crash_count", [1, create_open_case(5, reason="attempts after the fourth follow a growing backoff")]
)
def test_sites_that_have_crashed_in_consecutive_cycles_start_another_once_they_are_repaired(crash_count):
    federation, attempt_count = ValidatingFederation(), 0
    federation.run_rounds(2)
    while (is_training := bool(federation.plan_round().code)) or attempt_count < crash_count:
        check_setup(federation.manifest.version < 340, f"only {attempt_count} cycles have started")
        attempt_count += len(federation.run_rounds(1, site_ids=SITE_IDS[3 * is_training :]))
    assert federation.run_rounds(10)
