import pytest
from msgspec.structs import replace

from mtfed.coordinator.cluster import schedule
from mtfed.coordinator.rounds import round_logic
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.rounds import Member, Quorums, RoundPlan
from mtfed.protocol.settings import Settings
from mtfed.storage.records import RoundRecord, RoundState, SettingsRecord
from tests.support.records import DIGEST, create_version_record

SETTINGS = Settings(
    tasks={task: TaskSettings(type="binary") for task in ("common", "rare")}, round_seconds=100
)
SITE_TASKS = {"a": ("common",), "b": ("common",), "c": ("common",), "r": ("rare",), "s": ("rare",)}
PLAN = RoundPlan(
    epoch=1,
    round_number=5,
    base_version=4,
    base_model_hash=DIGEST,
    settings=SETTINGS,
    members={site_id: Member(label_counts=dict.fromkeys(tasks, 50)) for site_id, tasks in SITE_TASKS.items()},
    quorums=Quorums(encoder=3, heads={"common": 2, "rare": 2}),
    task_weights={},
    total_label_counts={},
    directive=b"",
    code=None,
    noise_site_counts={},
)
FINISHED_ROUND = RoundRecord(
    round_number=4, state=RoundState.FINISHED, plan_hash=DIGEST, latest=create_version_record(4)
)


@pytest.mark.parametrize(
    ("receipt_count", "awaited_count", "has_outdated_quorums", "age_seconds", "expected"),
    [
        pytest.param(5, 0, False, 1, True, id="every site has a receipt"),
        pytest.param(4, 1, False, 84, False, id="a site is working"),
        pytest.param(4, 1, False, 85, True, id="a working site misses the deadline"),
        pytest.param(3, 0, False, 1, True, id="only absent sites could complete a head quorum"),
        pytest.param(2, 0, False, 184, False, id="no encoder quorum during the extension"),
        pytest.param(3, 2, False, 120, True, id="the encoder quorum is met during the extension"),
        pytest.param(2, 0, False, 185, True, id="no encoder quorum after the extension"),
        pytest.param(2, 0, True, 1, True, id="the administrator has lowered the unmet quorum"),
        pytest.param(2, 1, True, 1, False, id="a working site may still meet the former quorum"),
    ],
)
def test_seal_decision(receipt_count, awaited_count, has_outdated_quorums, age_seconds, expected):
    decision = round_logic.should_seal_round(
        PLAN,
        receipt_count=receipt_count,
        awaited_count=awaited_count,
        has_outdated_quorums=has_outdated_quorums,
        age_seconds=age_seconds,
        minimum_extension_seconds=30,
    )
    assert decision is expected


@pytest.mark.parametrize(("age_seconds", "expected"), [(0, 85), (80, 5), (85, 300), (384, 1), (999, 0)])
def test_seconds_remaining_include_the_minimum_extension_after_the_deadline(age_seconds, expected):
    remaining = schedule.get_seconds_remaining(PLAN, age_seconds=age_seconds, minimum_extension_seconds=300)
    assert remaining == expected


@pytest.mark.parametrize(
    ("changes", "is_paused", "age_seconds", "expected"),
    [
        ({}, False, 99, 1),
        ({}, False, 101, 0),
        ({}, True, 100, None),
        ({"pace": "continuous"}, False, 0, 0),
        ({"last_version": 4}, False, 100, None),
        ({"last_version": 5}, False, 100, 0),
    ],
)
def test_open_decision(changes, is_paused, age_seconds, expected):
    record = SettingsRecord(settings=replace(SETTINGS, **changes), is_paused=is_paused)
    assert schedule.get_seconds_to_next_round(FINISHED_ROUND, record, age_seconds=age_seconds) == expected


def test_first_round_of_an_epoch_opens_at_once():
    restored = replace(FINISHED_ROUND, plan_hash=None)
    assert schedule.get_seconds_to_next_round(restored, SettingsRecord(settings=SETTINGS), age_seconds=0) == 0


@pytest.mark.parametrize(
    ("changes", "expected"), [({}, 60), ({"is_paused": True}, 0), ({"migration_hash": DIGEST}, 0)]
)
def test_only_the_wait_for_a_scheduled_round_needs_no_leader(changes, expected):
    record = SettingsRecord(settings=SETTINGS, **changes)
    assert schedule.get_idle_seconds(FINISHED_ROUND, record, age_seconds=40) == expected
