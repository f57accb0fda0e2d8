"""A site that withholds all of its tasks spends a bounded part of its privacy budget."""

import pytest

from mtfed.protocol.errors import RoundRefusedError
from mtfed.site.configuration import Policy, PrivacyBudget
from tests.learning.linear_sites import REGRESSION, create_federation, split_subjects
from tests.learning.test_false_label_alarms import create_regression_sites
from tests.learning.test_wrong_labels import run_rounds


def create_sites(directory, inverted_count):
    """Return a federation, and the ledger of its site with a budget."""
    datasets = create_regression_sites(5, inverted_count=inverted_count, subject_count=1000)
    federation = create_federation(directory, {"days": REGRESSION}, datasets)
    policy = Policy(privacy_budget=PrivacyBudget(epsilon=8, round_count=60))
    federation.set_dataset("site-00", split_subjects(datasets[0], policy), policy)
    return federation, federation._trainers["site-00"].label_checker._ledger


@pytest.mark.parametrize("inverted_count", [0, 1])
def test_validation_rounds_spend_no_budget(tmp_path, inverted_count):
    federation, ledger = create_sites(tmp_path, inverted_count)
    assert len(run_rounds(federation, 46)) == inverted_count
    spent_epsilon = ledger.get_status().spent_epsilon
    for _ in range(3):
        assert federation.state.cycle.has_ended and not federation.state.incumbent
        federation.run_round()
    assert ledger.get_status().spent_epsilon == spent_epsilon


def test_the_repeats_of_a_refused_round_spend_no_budget(tmp_path):
    federation, ledger = create_sites(tmp_path, inverted_count=1)
    assert run_rounds(federation, 8) == {("site-00", "days")}
    spent_epsilons = set()
    for _ in range(3):
        with pytest.raises(RoundRefusedError):
            federation.run_round(absent_sites={"site-01", "site-02"})
        spent_epsilons.add(ledger.get_status().spent_epsilon)
    assert len(spent_epsilons) == 1
