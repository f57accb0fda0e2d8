import pytest
from msgspec.structs import replace

from mtfed.coordinator import round_logic
from mtfed.protocol.learning import LearningState, TaskSettings
from mtfed.protocol.rounds import Member, Quorums, RoundPlan
from mtfed.protocol.settings import Settings
from mtfed.storage.records import RoundRecord, RoundState, SettingsRecord
from tests.support.records import DIGEST, create_receipt, create_version_record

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
    members={
        site_id: Member(label_counts=dict.fromkeys(tasks, 50), uplink_bits=1)
        for site_id, tasks in SITE_TASKS.items()
    },
    quorums=Quorums(encoder=3, heads={"common": 2, "rare": 2}),
    task_weights={},
    total_label_counts={},
    learning_state=LearningState(),
    anchor_versions={},
)
FINISHED_ROUND = RoundRecord(
    round_number=4, state=RoundState.FINISHED, plan_hash=DIGEST, latest=create_version_record(4)
)


@pytest.mark.parametrize(
    ("received", "active", "excused", "age_seconds", "expected"),
    [
        pytest.param("abcrs", "abcrs", "", 1, True, id="every site has a receipt"),
        pytest.param("abrs", "abcrs", "", 84, False, id="an active site is pending"),
        pytest.param("abrs", "abcrs", "", 85, True, id="an active site misses the deadline"),
        pytest.param("abrs", "abcrs", "c", 1, True, id="the pending site declined"),
        pytest.param("abrs", "abrs", "", 1, True, id="the pending site is inactive"),
        pytest.param("abcr", "abcr", "", 84, False, id="an inactive site could complete a head quorum"),
        pytest.param("abcr", "abcr", "", 85, True, id="the head quorum is unmet at the deadline"),
        pytest.param("abc", "abc", "r", 1, True, id="the head quorum is out of reach"),
        pytest.param("ab", "ab", "crs", 184, False, id="no encoder quorum during the extension"),
        pytest.param("abr", "abcrs", "", 120, True, id="the encoder quorum is met during the extension"),
        pytest.param("ab", "ab", "", 185, True, id="no encoder quorum after the extension"),
    ],
)
def test_seal_decision(received, active, excused, age_seconds, expected):
    decision = round_logic.should_seal_round(
        PLAN,
        {site_id: create_receipt(site_id, round_number=5, tasks=SITE_TASKS[site_id]) for site_id in received},
        active_sites=set(active),
        excused_sites=set(excused),
        age_seconds=age_seconds,
        minimum_extension_seconds=30,
    )
    assert decision is expected


@pytest.mark.parametrize(("age_seconds", "expected"), [(0, 85), (80, 5), (85, 300), (384, 1), (999, 0)])
def test_seconds_remaining_include_the_minimum_extension_after_the_deadline(age_seconds, expected):
    remaining = round_logic.get_seconds_remaining(
        PLAN, age_seconds=age_seconds, minimum_extension_seconds=300
    )
    assert remaining == expected


@pytest.mark.parametrize(
    ("changes", "is_paused", "age_seconds", "expected"),
    [
        ({}, False, 99, False),
        ({}, False, 100, True),
        ({}, True, 100, False),
        ({"pace": "continuous"}, False, 0, True),
        ({"last_version": 4}, False, 100, False),
        ({"last_version": 5}, False, 100, True),
    ],
)
def test_open_decision(changes, is_paused, age_seconds, expected):
    record = SettingsRecord(settings=replace(SETTINGS, **changes), is_paused=is_paused)
    assert round_logic.is_next_round_due(FINISHED_ROUND, record, age_seconds=age_seconds) is expected


def test_first_round_of_an_epoch_opens_at_once():
    restored = replace(FINISHED_ROUND, plan_hash=None)
    assert round_logic.is_next_round_due(restored, SettingsRecord(settings=SETTINGS), age_seconds=0)
