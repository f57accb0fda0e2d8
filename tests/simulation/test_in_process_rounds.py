"""The in-process federation takes the coordinator's round decisions."""

import pytest
from msgspec.structs import replace

from mtfed.protocol.errors import RefusalReason, RoundRefusedError
from mtfed.storage.records import RoundState
from tests.learning.cohort import Cohort, create_federation


@pytest.fixture
def federation(tmp_path):
    return create_federation(tmp_path, Cohort(600, seed=1).split_sites(5))


def test_a_round_without_its_quorum_is_refused_and_keeps_the_version(federation):
    federation.run_round()
    with pytest.raises(RoundRefusedError, match="the encoder quorum is 3") as raised:
        federation.run_round(absent_sites=list(federation.label_counts)[:3])
    assert raised.value.reason is RefusalReason.NO_ENCODER_QUORUM
    record = federation.round
    assert (record.round_number, record.state, record.latest.version) == (2, RoundState.FINISHED, 1)
    assert len(federation.run_round().answers) == 2


def test_idling_starts_after_three_quiet_rounds_and_ends_at_a_change(federation):
    federation.apply_settings(replace(federation.manifest.settings, pace="continuous"))
    while not federation.round.quiet_round_count:
        assert federation.run_round().version < 60
    idle_counts = []
    for round_index in range(4):
        federation.retraining_count += round_index == 3
        federation.run_round()
        idle_counts.append(federation.idle_count)
    assert idle_counts == [0, 1, 2, 2]
    assert federation.round.quiet_round_count == 0
