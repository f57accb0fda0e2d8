"""A running site that can deliver by the deadline is never left out of every round."""

import math

import pytest
from msgspec.structs import replace

from mtfed.coordinator.rounds.liveness import LivenessTable, RoundContext
from mtfed.protocol.site_api import Caller, KnownVersion, Phase
from tests.coordinator.test_early_sealing import start_federation
from tests.coordinator.test_liveness import (
    SITE,
    create_context,
    create_table,
    list_awaited_times,
    record_miss,
)
from tests.coordinator.test_round_logic import create_machine, create_plan, create_receipts
from tests.support.records import DIGEST


@pytest.mark.parametrize("site_count", [10, 100])
def test_a_site_that_is_always_slow_is_awaited_until_the_deadline_after_its_longest_backoff(site_count):
    federation = start_federation(site_count)
    rounds = [federation.run_round({"9": 60}) for _ in range(16)]
    assert rounds[-8:].count((60, set())) == 2
    assert sorted(seconds for seconds, _ in rounds[-8:])[5] < 5


def test_a_site_whose_requests_are_late_in_every_round_is_awaited_as_at_the_fixed_pace():
    federation = start_federation(10)
    assert [federation.run_round(silent={"9"})[0] for _ in range(5)] == [2.8, 2.8, 2.5, 2.5, 13]


def test_a_round_waits_for_a_reload_but_not_for_a_first_load():
    reloading, starting = create_table(), LivenessTable(1)
    for now in (90, 101):
        starting.record_request(SITE, Phase.LONG_LOAD, create_context(now))
    for table in (reloading, starting):
        table.record_request(SITE, Phase.LONG_LOAD, create_context(112))
    assert list_awaited_times(reloading, 113) == [113]
    assert list_awaited_times(starting, 113) == []


def test_only_a_repeated_stall_starts_a_backoff():
    table = create_table()
    table.record_request(SITE, Phase.STALLED, create_context(112))
    record_miss(table, create_context(112), wait_seconds=10)
    assert table.get_backoff("a").ends_at == 112
    record_miss(table, create_context(112, round_number=6), wait_seconds=10)
    assert table.get_backoff("a").ends_at == 112 + 80


def run_rounds(training_seconds, *, first_start_time, duration=3000):
    """Return the slow site's update count, and the seconds of the rounds that waited for it in vain.

    It cannot interrupt its training, and then starts the open round. The deadline is 85 s.
    """
    plan, table = (
        create_plan(dict.fromkeys(["slow", "fast"], ("common",)), encoder_quorum=1),
        LivenessTable(1),
    )
    machine, opened_at, update_count, futile_seconds = create_machine(plan, table), 0, 0, 0
    receipts, training_round, end_time = (
        create_receipts(plan, ["fast"]),
        plan.round_number - 1,
        first_start_time,
    )
    for now in range(duration):
        context = RoundContext(now, plan.round_number, opened_at, plan.round_number - 1, -math.inf, -99)
        known = KnownVersion(epoch=1, version=training_round - 1, manifest_hash=DIGEST)
        caller = Caller(site_id="slow", known_version=known, instance_id=1)
        table.record_request(caller, Phase.TRAINING, context)
        table.record_request(replace(caller, site_id="fast"), Phase.IDLE, context)
        if now >= end_time and training_round == plan.round_number:
            receipts |= create_receipts(plan, ["slow"])
            table.record_delivery(caller, plan.round_number)
        machine.record_receipts(receipts, context)
        if seal := machine.decide_seal(context, has_outdated_quorums=lambda: False):
            for site_id, backoff in seal.backoffs.items():
                table.set_backoff(site_id, backoff)
            update_count += "slow" in receipts
            futile_seconds += (now - opened_at) * (now - opened_at > 1 and "slow" not in receipts)
            plan, opened_at = replace(plan, round_number=plan.round_number + 1), now
            machine, receipts = create_machine(plan, table), create_receipts(plan, ["fast"])
        if now >= end_time:
            training_round, end_time = plan.round_number, now + training_seconds
    return update_count, futile_seconds


@pytest.mark.parametrize("training_seconds", [50, 65, 80])
def test_a_site_that_cannot_interrupt_a_closed_round_is_awaited_until_it_has_caught_up(training_seconds):
    update_count, futile_seconds = run_rounds(training_seconds, first_start_time=45)
    assert futile_seconds <= 85 * math.ceil(45 / (85 - training_seconds))
    assert update_count >= 25


@pytest.mark.parametrize("training_seconds", [90, 200, math.inf])
def test_a_site_that_can_never_deliver_delays_few_rounds(training_seconds):
    update_count, futile_seconds = run_rounds(training_seconds, first_start_time=45, duration=20_000)
    assert update_count == 0 and futile_seconds < 2000
