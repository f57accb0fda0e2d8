import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from mtfed.storage.etcd.decisions import (
    Attempt,
    ReplicaReport,
    Role,
    can_bootstrap,
    compute_view,
    is_blocking_cold_start,
    is_log_current,
    list_first_members,
    plan_database_copy,
)
from mtfed.storage.etcd.wal import LogState


def create_log(last_term, last_index, later_term_count=0):
    current_term = last_term + later_term_count
    return LogState(member_id=1, current_term=current_term, last_term=last_term, last_index=last_index)


def create_agreed_reports(logs, *, is_marked=False, follows_failure=False, attempt_id=""):
    attempts = [
        Attempt(
            name=name,
            attempt_id=name + attempt_id,
            log=log,
            is_marked_for_bootstrap=is_marked,
            failure_count=int(follows_failure),
        )
        for name, log in zip("abcde", logs, strict=False)
    ]
    view = compute_view([ReplicaReport(attempt=attempt) for attempt in attempts])
    return [ReplicaReport(attempt=attempt, view=view) for attempt in attempts]


def restart_attempt(report):
    return ReplicaReport(attempt=replace(report.attempt, attempt_id="restarted"))


logs = st.none() | st.builds(create_log, st.integers(1, 4), st.integers(1, 4), st.integers(0, 2))
clusters = st.sampled_from([1, 3, 5]).flatmap(lambda count: st.lists(logs, min_size=count, max_size=count))


@given(clusters, st.booleans(), st.randoms())
def test_cold_start_is_exactly_a_majority_with_the_newest_log_and_term(logs, follows_failure, random):
    reports = create_agreed_reports(logs, follows_failure=follows_failure)
    names = list_first_members(reports)
    assert set(list_first_members(random.sample(reports, len(reports)))) == set(names)
    usable_logs = [log for log in logs if log]
    if len(usable_logs) <= len(logs) // 2:
        assert names == []
        return
    chosen_logs = [report.attempt.log for report in reports if report.attempt.name in names]
    assert len(chosen_logs) == len(logs) // 2 + 1
    assert max(log.position for log in chosen_logs) == max(log.position for log in usable_logs)
    assert max(log.current_term for log in chosen_logs) == max(log.current_term for log in usable_logs)


def test_failed_cold_starts_try_every_subset_with_the_newest_log():
    logs = [create_log(2, 9 - index) for index in range(5)]
    subsets = {
        frozenset(
            list_first_members(create_agreed_reports(logs, follows_failure=True, attempt_id=str(index)))
        )
        for index in range(100)
    }
    assert len(subsets) == 6
    assert all("a" in subset for subset in subsets)


def test_failed_cold_starts_can_avoid_any_one_of_equal_logs():
    subsets = {
        frozenset(
            list_first_members(
                create_agreed_reports([create_log(2, 9)] * 3, follows_failure=True, attempt_id=str(index))
            )
        )
        for index in range(100)
    }
    assert len(subsets) == 3


@pytest.mark.parametrize("commit_index", [2001, 1999])
def test_no_number_of_failures_starts_a_member_that_needs_a_copy_in_place_of_a_witness(commit_index):
    logs = [
        replace(create_log(2, 2002), commit_index=2001, snapshot_index=2000),
        replace(create_log(2, 2001), commit_index=commit_index),
        replace(create_log(2, 50), commit_index=50),
    ]
    for failure_count in range(100):
        reports = create_agreed_reports(logs, attempt_id=str(failure_count))
        reports = [
            replace(item, attempt=replace(item.attempt, failure_count=failure_count)) for item in reports
        ]
        assert list_first_members(reports) == ["a", "b"]


def change_attempts(reports, changes):
    return [
        replace(report, attempt=replace(report.attempt, **fields))
        for report, fields in zip(reports, changes, strict=True)
    ]


@pytest.mark.parametrize(
    ("witness_digests", "expected"),
    [
        ({8: b"8"}, ["a", "c"]),
        ({9: b"9", 10: b"10"}, ["a", "c"]),
        ({8: b"other"}, ["a", "b"]),
        ({8: b"8", 9: b"other"}, ["a", "b"]),
        ({8: b"8", 10: b"10"}, ["a", "b"]),
        ({}, ["a", "b"]),
    ],
)
def test_a_lagging_member_replaces_a_failing_one_that_confirms_the_database(witness_digests, expected):
    logs = [
        replace(create_log(2, 2002), commit_index=2001, snapshot_index=2000),
        replace(create_log(2, 2001), commit_index=2001),
        replace(create_log(2, 50), commit_index=50),
    ]
    changes = [
        {"failure_count": 1, "database_digests": ((2, b"2"), (8, b"8"), (9, b"9"))},
        {"failure_count": 1, "database_digests": tuple(witness_digests.items())},
        {"database_digests": ((2, b"2"),)},
    ]
    for index in range(20):
        reports = change_attempts(create_agreed_reports(logs, attempt_id=str(index)), changes)
        assert list_first_members(reports) == expected


@pytest.mark.parametrize(
    ("second_log", "third_log", "expected"),
    [
        (create_log(2, 25), create_log(2, 30), "c"),
        (create_log(2, 20), create_log(2, 19), "b"),
        (replace(create_log(2, 20), snapshot_index=16), create_log(2, 9), "c"),
        (create_log(2, 25), replace(create_log(2, 30), snapshot_index=16), None),
        (create_log(2, 25), replace(create_log(9, 30), cluster_id=1), None),
        (create_log(2, 25), None, None),
        (None, None, None),
    ],
)
def test_a_corrupt_database_is_replaced_only_if_no_entry_is_then_missing(second_log, third_log, expected):
    changes = [{"applied_index": 15}, *({"log_without_database": log} for log in (second_log, third_log))]
    reports = change_attempts(create_agreed_reports([create_log(2, 20), None, None]), changes)
    copy = plan_database_copy(reports)
    assert (copy and copy.receiver_name) == expected
    assert plan_database_copy(change_attempts(reports, [{}, {"log": create_log(2, 20)}, {}])) is None


def test_no_member_starts_until_all_have_seen_the_same_attempts():
    reports = create_agreed_reports([create_log(2, 5)] * 3)
    assert len(list_first_members(reports)) == 2
    assert list_first_members([replace(reports[0], view=None), *reports[1:]]) == []
    assert (
        list_first_members([replace(restart_attempt(reports[0]), view=reports[0].view), *reports[1:]]) == []
    )


def test_bootstrap_needs_every_disk_marked_and_no_leader_ever():
    assert list_first_members(create_agreed_reports([None] * 3, is_marked=True)) == ["a", "b", "c"]
    assert can_bootstrap(create_agreed_reports([None, create_log(1, 3), None], is_marked=True))
    assert list_first_members(create_agreed_reports([None, create_log(2, 4), None], is_marked=True)) == []
    assert list_first_members(create_agreed_reports([None] * 3)) == []


def test_running_minority_stops_unless_it_belongs_to_the_current_cold_start():
    running, second, third = create_agreed_reports([create_log(2, 5)] * 3)
    running = replace(running, role=Role.VOTER)
    assert not is_blocking_cold_start(running, [running, second, third])
    assert is_blocking_cold_start(running, [running, second, restart_attempt(third)])
    assert is_blocking_cold_start(
        running, [running, replace(second, role=Role.LEARNER), restart_attempt(third)]
    )
    assert not is_blocking_cold_start(
        running, [running, replace(second, role=Role.VOTER), restart_attempt(third)]
    )


@pytest.mark.parametrize(
    ("log", "recorded_index", "acknowledged_index", "expected"),
    [
        (create_log(3, 20), 10, 20, True),
        (create_log(2, 20), 10, 0, True),  # The leader was elected after the member stopped.
        (create_log(3, 19), 10, 20, False),
        (create_log(2, 9), 10, 0, False),
        (create_log(2, 25), 10, 20, False),  # An old copy, with entries that were overwritten since.
    ],
)
def test_log_is_current_only_if_it_has_all_that_was_acknowledged(
    log, recorded_index, acknowledged_index, expected
):
    facts = {"recorded_index": recorded_index, "acknowledged_index": acknowledged_index, "leader_term": 3}
    assert is_log_current(log, **facts) == expected
