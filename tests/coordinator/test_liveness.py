"""The rules by which a round waits for a site at the fixed pace. Round 5 opens at time 100."""

import itertools
import math

import pytest
from msgspec.structs import replace

from mtfed.coordinator.rounds.liveness import LivenessTable, RoundContext
from mtfed.coordinator.rounds.presence import compute_backoff
from mtfed.protocol.site_api import Caller, DeclineReason, Phase, PollRequest
from tests.coordinator.test_round_logic import create_machine, create_plan

SITE = Caller(site_id="a", known_version=None, instance_id=1)
SECOND_PROCESS = Caller(site_id="a", known_version=None, instance_id=2)
OTHER_SITE = Caller(site_id="b", known_version=None, instance_id=1)


def create_context(now, *, round_number=5, opened_at=100, latest_version=0, outage=(-math.inf, 0)):
    return RoundContext(now, round_number, min(now, opened_at), latest_version, *outage)


def create_table(observer_id=1):
    """Return a table in which the site has been training since time 101."""
    table = LivenessTable(observer_id)
    table.record_request(SITE, Phase.TRAINING, create_context(101))
    return table


def list_awaited_times(table, *times, quorum=1, **options):
    """Site b, which makes up the quorum, has been ready since time 50."""
    awaited_times = []
    for now in times:
        for request_time in (50, now):
            table.record_request(OTHER_SITE, Phase.IDLE, create_context(request_time, opened_at=50))
        machine = create_machine(create_plan(dict.fromkeys("ab", ("common",)), encoder_quorum=quorum), table)
        if "a" in machine.list_awaited_sites(create_context(now, **options)):
            awaited_times.append(now)
    return awaited_times


def record_miss(table, context, *, wait_seconds):
    if backoff := compute_backoff(table, "a", context, wait_seconds=wait_seconds):
        table.set_backoff("a", backoff)


def merge_tables(destination, source):
    for process in source.list_processes(["a"]):
        destination.merge_process(process)


def test_a_silent_site_is_awaited_for_13_seconds_and_again_if_it_resumes():
    table = create_table()
    assert list_awaited_times(table, 113.9, 114) == [113.9]
    table.record_request(SITE, Phase.TRAINING, create_context(116))
    assert list_awaited_times(table, 117) == [117]


def test_a_site_whose_connection_closed_is_awaited_for_3_seconds():
    table = create_table()
    table.start_timeout("a", 1, 103, is_disconnected=True)
    assert list_awaited_times(table, 105.9, 106) == [105.9]


def test_a_site_is_offline_if_it_is_down_or_has_restarted_but_not_if_it_is_slow():
    def is_offline(table, now, **options):
        return table.list_offline_sites(["a"], create_context(now, **options)) == ["a"]

    table = LivenessTable(1)
    assert is_offline(table, 110) and not is_offline(table, 110, outage=(90, 105))
    table.record_request(replace(SITE, uptime_seconds=60), Phase.CATCHING_UP, create_context(110))
    assert not is_offline(table, 111) and is_offline(table, 125)
    table.record_decline(SITE, 5, DeclineReason.OUT_OF_TIME)
    assert not is_offline(table, 111)
    table.record_decline(SITE, 5, DeclineReason.DISK_FULL)
    assert is_offline(table, 111)
    table.record_request(replace(SECOND_PROCESS, uptime_seconds=5), Phase.IDLE, create_context(130))
    assert is_offline(table, 131) and not is_offline(table, 132, round_number=6, opened_at=131)


def test_a_transfer_on_a_slow_link_postpones_the_timeout():
    table = create_table()
    table.record_request(
        SITE, Phase.DOWNLOADING, create_context(102), transfer_size=500_000, uplink_kilobits_per_second=250
    )
    table.record_request(SITE, Phase.DOWNLOADING, create_context(103))
    assert list_awaited_times(table, 130.9, 131) == [130.9]
    table.start_timeout("a", 1, 104, is_disconnected=True)  # A heartbeat timed out behind the transfer.
    assert list_awaited_times(table, 120.9, 121) == [120.9]
    table.end_transfer("a", 1, 105)
    assert list_awaited_times(table, 107.9, 108) == [107.9]


def test_a_site_that_polls_a_silent_replica_is_awaited_until_it_could_have_failed_over():
    table = LivenessTable(1)
    poll = PollRequest(handled_round=4, wait_seconds=25)
    table.record_request(SITE, Phase.IDLE, create_context(99), poll=poll)
    assert list_awaited_times(table, 130) == [130]
    table.start_timeout("a", 1, 100, is_disconnected=False)
    assert list_awaited_times(table, 112, 113) == [112]


@pytest.mark.parametrize("phase", [Phase.CATCHING_UP, Phase.STALLED])
def test_a_site_that_is_behind_or_stalled_is_not_awaited(phase):
    table = create_table()
    table.record_request(SITE, phase, create_context(102))
    assert list_awaited_times(table, 102) == []


def test_a_decline_applies_to_one_round():
    table = create_table()
    table.record_decline(SITE, 5, DeclineReason.DATA_ERROR)
    assert list_awaited_times(table, 102) == []
    assert list_awaited_times(table, 102, round_number=6) == [102]


def test_a_process_that_starts_during_a_round_is_awaited_only_for_its_upload():
    table = create_table()
    table.start_timeout("a", 1, 103, is_disconnected=True)
    table.record_request(SECOND_PROCESS, Phase.TRAINING, create_context(104))
    assert list_awaited_times(table, 107) == []
    assert list_awaited_times(table, 107, round_number=6, opened_at=106) == [107]
    table.record_request(SECOND_PROCESS, Phase.UPLOADING, create_context(108))
    assert list_awaited_times(table, 109) == [109]
    assert table.list_duplicated_sites(since=0) == []


def test_a_late_process_is_awaited_if_the_round_needs_it_to_start():
    table = LivenessTable(1)
    table.record_request(SITE, Phase.IDLE, create_context(110))
    assert list_awaited_times(table, 111) == []
    assert list_awaited_times(table, 111, quorum=2) == [111]


@pytest.mark.parametrize("phase", [Phase.LOADING, Phase.CATCHING_UP])
def test_a_process_is_ready_only_once_it_has_loaded_and_caught_up(phase):
    table = LivenessTable(1)
    table.record_request(SITE, phase, create_context(99))
    table.record_request(SITE, Phase.TRAINING, create_context(104))
    assert list_awaited_times(table, 105) == []
    assert list_awaited_times(table, 105, round_number=6, opened_at=105) == [105]


def test_a_process_that_was_absent_when_the_round_opened_is_awaited_in_the_next():
    table = create_table()
    table.record_request(SITE, Phase.TRAINING, create_context(130, round_number=6, opened_at=120))
    assert list_awaited_times(table, 131, round_number=6, opened_at=120) == []
    assert list_awaited_times(table, 131, round_number=7, opened_at=131) == [131]


def test_a_backoff_outlasts_any_number_of_restarts():
    table = create_table()
    record_miss(table, create_context(102), wait_seconds=30)
    for now in range(110, 170, 10):
        process = Caller(site_id="a", known_version=None, instance_id=now)
        table.record_request(process, Phase.IDLE, create_context(now))
    assert list_awaited_times(table, 163, round_number=6, opened_at=158) == []
    assert list_awaited_times(table, 163, round_number=6, opened_at=162) == [163]


def test_only_a_repeated_absence_without_an_update_in_between_starts_a_backoff():
    table = create_table()
    record_miss(table, create_context(114.1), wait_seconds=13)
    table.record_request(SITE, Phase.TRAINING, create_context(115, round_number=6, opened_at=114.5))
    assert list_awaited_times(table, 116, round_number=7, opened_at=115.5) == [116]
    record_miss(table, create_context(128.5, round_number=7, opened_at=115.5), wait_seconds=13)
    assert table.get_backoff("a").ends_at == 128.5 + 8 * 13


def test_a_wait_for_an_absent_site_after_a_restart_of_the_replica_is_no_miss():
    table = create_table()
    record_miss(table, create_context(213, opened_at=200, outage=(-math.inf, 200)), wait_seconds=13)
    assert table.get_backoff("a").miss_count == 0


def test_a_backoff_after_missed_default_deadlines_ends_within_an_hour():
    table = create_table()
    for round_number in range(5, 10):
        record_miss(table, create_context(102, round_number=round_number), wait_seconds=500)
    assert table.get_backoff("a").ends_at == 102 + 3600


@pytest.mark.parametrize("phase", [Phase.CONNECTING, Phase.LOADING, Phase.CATCHING_UP])
def test_the_next_rounds_wait_for_a_starting_process_for_5_seconds_and_start_no_backoff(phase):
    table = LivenessTable(1)
    table.record_request(SITE, phase, create_context(101))
    assert list_awaited_times(table, 102) == []
    assert list_awaited_times(table, 105.9, 106, round_number=6, opened_at=102) == [105.9]
    record_miss(table, create_context(106, round_number=6, opened_at=102), wait_seconds=4)
    assert table.get_backoff("a").miss_count == 0


def test_a_wait_for_a_catch_up_starts_a_backoff_only_if_the_site_is_gone():
    table = create_table()
    table.record_request(SITE, Phase.DOWNLOADING, create_context(102, latest_version=4))
    record_miss(table, create_context(103), wait_seconds=30)
    assert table.get_backoff("a").miss_count == 0
    record_miss(table, create_context(115), wait_seconds=30)
    assert table.get_backoff("a").miss_count == 1


def test_sites_get_time_to_reconnect_after_an_outage_of_the_cluster():
    assert list_awaited_times(create_table(), 212, 213, outage=(103, 200)) == [212]
    assert list_awaited_times(create_table(), 212, outage=(150, 200)) == []
    assert list_awaited_times(LivenessTable(1), 212, 213, outage=(-math.inf, 200)) == [212]


def test_a_site_that_delays_rounds_in_vain_is_skipped_for_longer_each_time_until_it_delivers():
    table, skipped_seconds = create_table(), []
    for round_number in range(5, 10):
        record_miss(table, create_context(102, round_number=round_number), wait_seconds=10)
        skipped_seconds += [table.get_backoff("a").ends_at - 102]
    assert skipped_seconds == [20, 80, 320, 1280, 1280]
    assert list_awaited_times(table, 103, round_number=10) == []
    table.record_delivery(SITE, 10)
    assert list_awaited_times(table, 103, round_number=11) == [103]


def test_a_declining_copy_does_not_exclude_the_original_and_is_detected():
    table = create_table()
    for now in (102, 105, 108):
        table.record_request(SECOND_PROCESS, Phase.IDLE, create_context(now))
        table.record_request(SITE, Phase.TRAINING, create_context(now))
    table.record_decline(SECOND_PROCESS, 5, DeclineReason.POLICY)
    assert list_awaited_times(table, 109) == [109]
    assert table.is_copy(SECOND_PROCESS, 109) and not table.is_copy(SITE, 109)
    assert (table.list_duplicated_sites(since=108), table.list_duplicated_sites(since=109)) == (["a"], [])


@pytest.mark.parametrize(
    ("uptimes", "expected"),
    [((50, 50), []), ((51, 52), []), ((70, 80), ["a"])],
    ids=["repeated", "delayed", "running"],
)
def test_a_repeated_request_of_a_stopped_process_is_no_duplicate(uptimes, expected):
    table = LivenessTable(1)
    table.record_request(replace(SITE, uptime_seconds=50), Phase.TRAINING, create_context(101))
    table.start_timeout("a", 1, 102, is_disconnected=True)
    for now in (110, 120):
        caller = replace(SECOND_PROCESS, uptime_seconds=now - 110)
        table.record_request(caller, Phase.IDLE, create_context(now))
    for now, uptime_seconds in zip((121, 131), uptimes, strict=True):
        caller = replace(SITE, uptime_seconds=uptime_seconds)
        table.record_request(caller, Phase.TRAINING, create_context(now))
        assert table.list_duplicated_sites(since=0) == expected


def test_reports_give_the_same_result_in_any_order():
    stale, first, second = LivenessTable(1), create_table(1), LivenessTable(2)
    merge_tables(stale, first)
    merge_tables(second, first)
    first.start_timeout("a", 1, 103, is_disconnected=True)
    second.record_request(SITE, Phase.TRAINING, create_context(104))
    for sources, expected in [((stale, first), []), ((stale, first, second), [116])]:
        for ordered_sources in itertools.permutations(sources):
            leader = LivenessTable(3)
            for source in ordered_sources:
                merge_tables(leader, source)
            assert list_awaited_times(leader, 110 if not expected else 116, 117) == expected
