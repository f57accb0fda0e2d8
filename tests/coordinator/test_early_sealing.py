"""At continuous pace, a round waits neither for a silent site nor for one that is always far slower."""

import math
import random
from collections import Counter

import pytest
from msgspec.structs import replace

from mtfed.coordinator.rounds.liveness import LivenessTable, RoundContext
from mtfed.coordinator.rounds.pace import PaceHistory
from mtfed.protocol.evaluation import EvaluationRequest
from mtfed.protocol.rounds import Member
from mtfed.protocol.site_api import HEARTBEAT_SECONDS, Caller, Phase
from tests.coordinator.test_round_logic import create_machine, create_plan, create_receipts

TICKS_PER_SECOND = 10
ROUND_INTERVAL = 1000
"""In seconds. No backoff of these tests lasts from one round to the next."""


class Federation:
    """Sites 0 to 6 have the rare task. The sites from `first_slow_link` on have 1 Mbps."""

    def __init__(self, site_count, *, first_slow_link=math.inf, pace="continuous"):
        site_tasks = {str(index): ("common", "rare")[: 1 + (index < 7)] for index in range(site_count)}
        plan = create_plan(site_tasks, encoder_quorum=site_count // 2, head_quorum=5, pace=pace)
        self.plan = replace(plan, settings=replace(plan.settings, round_seconds=600))
        self.plan = replace(self.plan, target_seconds=400 / site_count if pace == "continuous" else None)
        self.table, self.history = LivenessTable(1), PaceHistory()
        self.rates = {site: 1000 if int(site) >= first_slow_link else 100_000 for site in site_tasks}
        self.callers = {site: Caller(site_id=site, known_version=None, instance_id=1) for site in site_tasks}

    def run_round(
        self, seconds=None, *, silent=(), crashed=(), crash_tick=0, late=(), disturbed_until=-math.inf
    ):
        """Return the round's length and its missing sites. A site needs 1 s, unless it is in `seconds`."""
        self.plan = plan = replace(self.plan, round_number=self.plan.round_number + 1)
        opened_at, receipts = ROUND_INTERVAL * plan.round_number, {}
        machine = create_machine(plan, self.table, self.history)
        working = {site_id: (seconds or {}).get(site_id, 1) for site_id in plan.members}
        for tick in range(-1, ROUND_INTERVAL * TICKS_PER_SECOND):
            age = tick / TICKS_PER_SECOND
            now, disturbed_at = opened_at + age, opened_at + min(age, disturbed_until)
            context = RoundContext(now, plan.round_number, opened_at, 0, -99, -99, disturbed_at=disturbed_at)
            for site_id, duration in list(working.items()):
                if tick > 0 or site_id not in late:
                    self._advance_site(site_id, tick, context)
                if tick == crash_tick and site_id in crashed:
                    self.table.start_timeout(site_id, 1, now, is_disconnected=True)
                if tick == crash_tick and site_id in (*silent, *crashed):
                    del working[site_id]
                elif age >= duration:
                    receipt = create_receipts(plan, [site_id])[site_id]
                    receipts[site_id] = replace(receipt, uplink_kilobits_per_second=self.rates[site_id])
                    self.table.record_delivery(self.callers[site_id], plan.round_number)
                    del working[site_id]
            machine.record_receipts(receipts, context)
            if seal := machine.decide_seal(context, has_outdated_quorums=lambda: False):
                for site_id, backoff in seal.backoffs.items():
                    self.table.set_backoff(site_id, backoff)
                return age, plan.members.keys() - receipts.keys()
        raise AssertionError("the round was not sealed")

    def _advance_site(self, site_id, tick, context):
        caller, rate = self.callers[site_id], self.rates[site_id]
        if tick <= 1:
            self.table.record_request(caller, Phase.IDLE, context, uplink_kilobits_per_second=rate)
        elif tick % (HEARTBEAT_SECONDS * TICKS_PER_SECOND) == TICKS_PER_SECOND:
            self.table.record_request(caller, Phase.TRAINING, context)
            self.table.set_heartbeat_end(site_id, caller.instance_id, context.now + HEARTBEAT_SECONDS)


def start_federation(site_count=100, **options):
    federation = Federation(site_count, **options)
    assert federation.run_round() == (1, set())
    return federation


def test_another_silent_site_in_each_round_costs_under_3_seconds_and_no_later_round():
    federation = start_federation(10)
    for site_id in "0987":
        assert federation.run_round(silent={site_id}) == (2.8, {site_id})
    assert federation.run_round({"9": 5}) == (5, set())


def test_a_crashed_site_costs_under_2_seconds_on_any_link():
    assert start_federation(first_slow_link=40).run_round(crashed={"50"}) == (1.8, {"50"})
    federation = start_federation(first_slow_link=40)
    assert federation.run_round({"50": 5}, crashed={"50"}, crash_tick=15) == (2.5, {"50"})


def test_at_the_fixed_pace_a_silent_site_is_awaited_until_its_timeout():
    assert start_federation(pace="fixed").run_round(silent={"50"}) == (13, {"50"})


def test_silent_sites_are_awaited_for_a_failover_if_a_head_needs_them_or_a_replica_is_late():
    assert start_federation().run_round(silent=set("012"))[0] == 9
    assert start_federation().run_round(silent={"50"}, disturbed_until=math.inf)[0] == 9
    assert start_federation(99).run_round(silent={"50"}, disturbed_until=4)[0] == 5.8


def test_a_site_that_is_always_slow_delays_two_rounds_and_counts_as_missing_repeatedly():
    federation = start_federation(10)
    rounds = [federation.run_round({"9": 20}) for _ in range(3)]
    assert rounds == [(20, set()), (20, set()), (2.5, {"9"})]
    assert federation.table.get_backoff("9").miss_count == 2
    assert federation.run_round() == (1, set())
    assert federation.run_round({"9": 20}) == (20, set())


def test_a_large_federation_waits_for_an_unusually_slow_site_until_its_target_time():
    assert start_federation().run_round({"50": 60}) == (4, {"50"})


def test_an_evaluation_waits_for_a_slow_site_and_does_not_count_against_it():
    federation = start_federation()
    federation.plan = replace(federation.plan, evaluation=EvaluationRequest(number=1, version=0))
    assert [federation.run_round({"50": 60}) for _ in range(3)] == [(60, set())] * 3


def test_a_large_federation_does_not_wait_for_a_site_that_restarts_as_the_round_opens():
    federation = start_federation(99, first_slow_link=40)
    seconds = dict.fromkeys(federation.plan.members, 4)
    assert federation.run_round(seconds | {"50": 7}) == (7, set())
    federation.callers["50"] = replace(federation.callers["50"], instance_id=2)
    assert federation.run_round(seconds | {"50": 7}, late={"50"}) == (4.5, {"50"})


@pytest.mark.parametrize("site_id", ["0", "50"], ids=["of a rare task", "with 20 times the subjects"])
def test_a_slow_site_whose_update_matters_is_always_awaited(site_id):
    federation = start_federation()
    large = Member(label_counts={"common": 500}, uncapped_counts={"common": 1000})
    federation.plan = replace(federation.plan, members=federation.plan.members | {"50": large})
    assert [federation.run_round({site_id: 20}) for _ in range(4)] == [(20, set())] * 4


@pytest.mark.parametrize("first_slow_link", [40, 90])
def test_healthy_sites_on_slow_links_are_in_99_percent_of_their_rounds(first_slow_link):
    federation, generator = start_federation(first_slow_link=first_slow_link), random.Random(0)
    missing_count = 0
    for _ in range(20):
        seconds = {
            site_id: 1.5 * generator.lognormvariate(0, 0.3) + 1500 / rate
            for site_id, rate in federation.rates.items()
        }
        missing_count += len(federation.run_round(seconds)[1])
    assert missing_count <= 0.01 * 20 * (100 - first_slow_link)


def test_a_finishing_round_waits_for_a_slow_site_in_its_backoff_and_for_its_deadline_once():
    federation = start_federation(10)
    assert [federation.run_round({"9": 20}) for _ in range(3)][-1] == (2.5, {"9"})
    federation.table.set_backoff("9", replace(federation.table.get_backoff("9"), ends_at=math.inf))
    deadline_seconds = federation.plan.settings.deadline_seconds
    federation.plan = replace(federation.plan, slow_site_seconds=deadline_seconds)
    assert federation.run_round({"9": 900}) == (deadline_seconds, {"9"})
    assert federation.run_round({"9": 900}) == (1, {"9"})


@pytest.mark.parametrize(("slow_seconds", "expected_count"), [(30, 1), (60, 5)])
def test_a_round_with_added_steps_keeps_waiting_for_a_slow_core(slow_seconds, expected_count):
    """The one miss is that of a straggler."""
    federation = start_federation()
    federation.plan = replace(federation.plan, target_seconds=18, slow_site_seconds=36)
    seconds = dict.fromkeys(federation.plan.members, 6) | {"50": slow_seconds}
    assert sum(bool(federation.run_round(seconds)[1]) for _ in range(5)) == expected_count


def start_heavy_tailed_federation(generator):
    """Return 240 sites of which 60% have 1 Mbps, and each one's usual seconds. Machines differ twofold."""
    federation = Federation(240, first_slow_link=96)
    counts = {site_id: round(250 * generator.lognormvariate(0, 1.1)) + 20 for site_id in federation.rates}
    members = {
        site_id: replace(member, label_counts=dict.fromkeys(member.label_counts, counts[site_id]))
        for site_id, member in federation.plan.members.items()
    }
    federation.plan = replace(federation.plan, members=members, target_seconds=3.4)
    assert federation.run_round() == (1, set())
    return federation, {
        site_id: generator.uniform(1, 2) * min(0.4 + counts[site_id] / 1000, 1.5) + 1600 / rate
        for site_id, rate in federation.rates.items()
    }


@pytest.mark.parametrize("fault", ["silent", "slow"])
def test_another_failing_site_in_each_round_of_240_sites_costs_half_a_second(fault):
    federation, seconds = start_heavy_tailed_federation(generator := random.Random(0))
    usual_seconds, missing_sites = federation.run_round(seconds)
    assert not missing_sites
    for site_id in generator.sample(list(seconds)[7:], 5):
        if fault == "silent":
            length, missing_sites = federation.run_round(
                seconds | {site_id: 3}, silent={site_id}, crash_tick=15
            )
        else:
            length, missing_sites = federation.run_round(seconds | {site_id: 20 * seconds[site_id]})
        assert missing_sites == {site_id} and length <= usual_seconds + 0.61


def test_a_site_that_is_always_the_last_is_left_out_of_one_round_in_100():
    federation = start_federation()
    seconds = dict.fromkeys(federation.plan.members, 4) | {"50": 7}
    missed_rounds = [index for index in range(102) if federation.run_round(seconds)[1]]
    assert missed_rounds == [0, 100]


def test_a_round_leaves_out_no_more_than_one_straggler_per_100_members():
    seconds = dict.fromkeys(map(str, range(200)), 4)
    assert start_federation(200).run_round(seconds | {"50": 7, "51": 7}) == (4.4, {"50", "51"})
    assert start_federation(200).run_round(seconds | {"50": 7, "51": 7, "52": 7}) == (7, set())


def test_uneven_sites_are_in_99_percent_of_their_rounds_and_the_largest_in_all_but_one():
    federation, seconds = start_heavy_tailed_federation(generator := random.Random(1))
    miss_counts = Counter()
    for _ in range(20):
        varied = {site_id: value * generator.lognormvariate(0, 0.1) for site_id, value in seconds.items()}
        miss_counts.update(federation.run_round(varied)[1])
    assert miss_counts.total() <= 0.01 * 20 * 144 and max(miss_counts.values(), default=0) <= 1


@pytest.mark.parametrize(
    ("large_count", "large_seconds"),
    [(60_000, (19, 23, 26, 29)), (160_000, (18, 25, 25, 29))],
    ids=["soon after other receipts", "in proportion to their size"],
)
def test_the_slowest_large_sites_of_a_long_round_are_not_left_out(large_count, large_seconds):
    """Rounds with 10 million stays had these times, because no budget bounded a site's validation."""
    federation = Federation(240)
    seconds = dict.fromkeys(federation.rates, 8) | dict(
        zip(("50", "51", "52", "53"), large_seconds, strict=True)
    )
    members = {
        site_id: replace(member, uncapped_counts={"common": 40_000 if seconds[site_id] == 8 else large_count})
        for site_id, member in federation.plan.members.items()
    }
    federation.plan = replace(federation.plan, members=members, target_seconds=7)
    miss_counts = Counter(site_id for _ in range(4) for site_id in federation.run_round(seconds)[1])
    assert max(miss_counts.values(), default=0) <= 1


def test_a_decision_examines_one_site_while_receipts_arrive():
    federation = start_federation(2000)
    examined_counts, list_processes = [], federation.table.list_processes
    federation.table.list_processes = lambda sites: (
        examined_counts.append(len(sites)) or list_processes(sites)
    )
    federation.run_round({site_id: 0.1 + int(site_id) / 400 for site_id in federation.plan.members})
    assert sum(examined_counts) < 1.2 * 2000
