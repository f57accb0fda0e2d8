"""A site whose data changes after its counts were released under a privacy budget."""

from unittest import mock

import pytest

from mtfed.learning.state import read_state
from mtfed.site.configuration import Policy
from mtfed.site.privacy_budget import PrivacyBudget
from mtfed.site.privacy_ledger import PrivacyLedger
from tests.learning.linear_sites import (
    REGRESSION,
    compute_skill,
    create_federation,
    create_rows,
    define_value,
)

LABELS = {"value": define_value(0)}


def train_after_growth(directory, growth, *, seed=0):
    """Three sites have 1,800 subjects each, which is `growth` times as many as they had counted."""
    release_counts = PrivacyLedger.release_counts

    def release_earlier_counts(ledger, counts):
        return release_counts(ledger, {task: round(count / growth) for task, count in counts.items()})

    datasets = [create_rows(1800, LABELS, seed=10 * seed + index) for index in range(3)]
    with mock.patch.object(PrivacyLedger, "release_counts", release_earlier_counts):
        policy = Policy(privacy_budget=PrivacyBudget(epsilon=8, round_count=10))
        federation = create_federation(directory, {"value": REGRESSION}, datasets, policy, seed=seed)
    for _ in range(8):
        manifest = federation.run_round()
        assert not any(receipt.summary.is_scaled_down for receipt in manifest.receipts)
    return read_state(manifest), compute_skill(federation, "value", create_rows(4000, LABELS, seed=999))


@pytest.mark.parametrize("growth", [6, 1.8, 0.4])
def test_sites_train_as_if_their_current_data_had_been_counted(tmp_path, growth):
    expected_state, expected_skill = train_after_growth(tmp_path, 1)
    state, skill = train_after_growth(tmp_path, growth)
    assert state.embedding_norm == pytest.approx(expected_state.embedding_norm, rel=0.25)
    assert state.squared_errors == pytest.approx(expected_state.squared_errors, rel=0.25)
    assert skill > expected_skill - 0.03
