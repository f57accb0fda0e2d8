"""A finishing round waits for a site that the training rounds have left out as slow."""

import dataclasses
import math

import pytest
from msgspec.structs import replace

from mtfed.coordinator.rounds.pace import PaceHistory
from mtfed.protocol.site_api import Phase
from tests.coordinator.test_early_sealing import start_federation
from tests.support.open_bugs import check_setup, mark_open_bug


def start_finishing(federation):
    federation.plan = replace(federation.plan, slow_site_seconds=federation.plan.settings.deadline_seconds)
    return federation.plan.slow_site_seconds


def skip_slow_site():
    federation = start_federation(10)
    assert [federation.run_round({"9": 20}) for _ in range(3)][-1] == (2.5, {"9"})
    return federation


def report_catch_up(federation, monkeypatch, *, seconds):
    """Site 9 spends the first `seconds` of each later round on missed versions."""
    record_request = federation.table.record_request

    def record_catch_up(caller, phase, context, **options):
        if caller.site_id == "9" and context.now - context.round_opened_at < seconds:
            phase, context = Phase.CATCHING_UP, dataclasses.replace(context, latest_version=5)
        record_request(caller, phase, context, **options)

    monkeypatch.setattr(federation.table, "record_request", record_catch_up)


def test_a_new_leader_waits_for_a_slow_site_in_its_backoff():
    federation = skip_slow_site()
    federation.table.set_backoff("9", replace(federation.table.get_backoff("9"), ends_at=math.inf))
    federation.history = PaceHistory()
    start_finishing(federation)
    assert [federation.run_round({"9": 20}) for _ in range(2)] == [(20, set())] * 2


def test_a_finishing_round_waits_for_the_catch_up_of_a_slow_site(monkeypatch):
    federation = skip_slow_site()
    report_catch_up(federation, monkeypatch, seconds=30)
    assert federation.run_round({"9": 50}) == (1, {"9"})
    start_finishing(federation)
    assert federation.run_round({"9": 50}) == (50, set())


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_an_endless_catch_up_delays_only_one_finishing_round(monkeypatch, has_new_leader):
    federation = skip_slow_site()
    if has_new_leader:
        federation.history = PaceHistory()
    report_catch_up(federation, monkeypatch, seconds=math.inf)
    deadline_seconds = start_finishing(federation)
    assert [federation.run_round({"9": math.inf})[0] for _ in range(3)] == [deadline_seconds, 1, 1]


def test_a_finishing_round_does_not_wait_for_the_catch_up_after_a_crash(monkeypatch):
    federation = start_federation(10)
    assert federation.run_round({"9": 5}, crashed={"9"}, crash_tick=15)[1] == {"9"}
    report_catch_up(federation, monkeypatch, seconds=math.inf)
    start_finishing(federation)
    assert federation.run_round({"9": math.inf}) == (1, {"9"})


@mark_open_bug("a site counts as slow only once a round was sealed while it worked")
def test_a_finishing_round_waits_for_a_site_that_has_been_behind_since_its_start(monkeypatch):
    federation = start_federation(10)
    report_catch_up(federation, monkeypatch, seconds=30)
    check_setup(federation.run_round({"9": 50})[1] == {"9"}, "a training round has waited for site 9")
    start_finishing(federation)
    assert federation.run_round({"9": 50}) == (50, set())
