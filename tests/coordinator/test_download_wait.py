"""For which downloads a round of a cycle stays open. The deadline is 85 s."""

import math

import pytest
from msgspec.structs import replace

from mtfed.coordinator.rounds.liveness import LivenessTable, RoundContext
from mtfed.learning.directive import Directive
from mtfed.learning.state import Cycle, LearnerState
from mtfed.protocol.base import encode
from mtfed.protocol.learning import CycleReason
from mtfed.protocol.site_api import Caller, Phase
from tests.coordinator.test_round_logic import PLAN, create_machine, create_receipts

DOWNLOAD = (1300, Phase.CATCHING_UP)
TRAINING = (math.inf, Phase.TRAINING)


def run_round(schedules, *, delivered_sites="abc", has_ended=False):
    """Return the round's age at its seal, its backoffs, and the time that "r" gets when it starts to train.

    A site's schedule has the end time of each phase, and the site is silent after the last.
    """
    cycle = Cycle(
        base_version=0, peak_rate=1, reason=CycleReason.NEW_TASK, label_counts={}, has_ended=has_ended
    )
    plan = replace(PLAN, directive=encode(Directive(state=LearnerState(cycle=cycle), task_weights={})))
    machine, granted_seconds = create_machine(plan, table := LivenessTable(1)), None
    for now in range(0, 20_000, 5):
        context = RoundContext(now, 5, 0, 4, -math.inf, -99, snapshot_size=160_000_000)
        for site_id, schedule in schedules.items():
            if phase := next((phase for end_time, phase in schedule if now < end_time), None):
                table.record_request(
                    Caller(site_id=site_id, known_version=None, instance_id=1), phase, context
                )
                if (site_id, phase, granted_seconds) == ("r", Phase.TRAINING, None):
                    granted_seconds = machine.get_download_extension("r", context)
        machine.record_receipts(create_receipts(plan, delivered_sites), context)
        if seal := machine.decide_seal(context, has_outdated_quorums=lambda: False):
            return now, seal.backoffs, granted_seconds
    raise AssertionError("the round stays open")


def test_a_site_that_a_head_needs_gets_the_whole_deadline_after_its_download():
    seconds, _, granted_seconds = run_round(dict.fromkeys("rs", (DOWNLOAD, TRAINING)))
    assert (seconds, granted_seconds) == (1300 + 85, 85)


def test_the_exit_of_a_downloading_site_ends_the_wait():
    assert run_round({"r": [DOWNLOAD]}, delivered_sites="abs")[0] == 1310


@pytest.mark.parametrize(
    ("schedules", "options"),
    [
        pytest.param({"c": [DOWNLOAD]}, {"delivered_sites": "abr"}, id="its head has its quorum"),
        pytest.param({"r": [DOWNLOAD]}, {}, id="another site of the quorum is down"),
        pytest.param({"r": [DOWNLOAD]}, {"delivered_sites": "abs", "has_ended": True}, id="no cycle"),
    ],
)
def test_a_round_waits_for_no_download_that_would_train_no_head(schedules, options):
    assert run_round(schedules, **options)[0] == 5  # The wait for any new process.


def test_a_stalled_download_ends_the_wait():
    schedule = [(300, Phase.CATCHING_UP), (math.inf, Phase.STALLED)]
    assert run_round({"r": schedule}, delivered_sites="abs")[0] == 300


def test_an_endless_download_delays_one_round_and_then_has_a_backoff():
    seconds, backoffs, _ = run_round({"r": [(math.inf, Phase.CATCHING_UP)]}, delivered_sites="abs")
    assert seconds == 2 * 85 + 12_800
    assert backoffs["r"].ends_at > 2.9 * seconds
