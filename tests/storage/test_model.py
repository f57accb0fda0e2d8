import pytest

from tests.storage.model import Model, Rule

_RULES_OF_ELECTIONS = (Rule.BARRIER, Rule.ALL_ANSWER, Rule.ONLY_MAJORITY_STARTS, Rule.NEWEST_LOG_STARTS)
_RULES_OF_DRAINS = [rule for rule in Rule if rule.startswith("drain")]


@pytest.mark.parametrize("has_drain", [False, True])
def test_model_has_no_loss(has_drain):
    state_count, trace = Model(replica_count=3, term_count=2, has_drain=has_drain).check()
    assert trace is None
    assert state_count > 100_000


@pytest.mark.parametrize("rule", [rule for rule in Rule if rule not in _RULES_OF_DRAINS])
def test_model_finds_the_loss_without_each_rule(rule):
    is_election_rule = rule in _RULES_OF_ELECTIONS
    _, trace = Model(replica_count=3, term_count=2 if is_election_rule else 1, without=rule).check()
    assert ("a quorum serves" if is_election_rule else "no disk has the blob") in trace[-1]


@pytest.mark.parametrize("rule", _RULES_OF_DRAINS)
def test_model_finds_the_loss_without_each_rule_of_a_drain(rule):
    _, trace = Model(replica_count=3, term_count=2, has_drain=True, without=rule).check()
    assert "cold start without the drained replica" in trace and "a quorum serves" in trace[-1]
