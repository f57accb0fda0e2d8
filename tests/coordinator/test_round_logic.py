"""The decisions of a round, without a clock or a network."""

import math

import pytest
from msgspec.structs import replace

from mtfed.coordinator.cluster import schedule
from mtfed.coordinator.rounds.liveness import LivenessTable, RoundContext
from mtfed.coordinator.rounds.pace import PaceHistory
from mtfed.coordinator.rounds.round_logic import RoundMachine
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.rounds import Member, Quorums, Receipt, RoundPlan, UpdateSummary
from mtfed.protocol.settings import Settings
from mtfed.protocol.site_api import Caller, Phase
from mtfed.storage.records import RoundRecord, RoundState, SettingsRecord
from tests.support.records import DIGEST, create_version_record

SETTINGS = Settings(
    tasks={task: TaskSettings(type="binary") for task in ("common", "rare")}, round_seconds=100
)


def create_plan(site_tasks, *, encoder_quorum=3, head_quorum=2, pace="fixed"):
    return RoundPlan(
        epoch=1,
        round_number=5,
        base_version=4,
        base_model_hash=DIGEST,
        settings=replace(SETTINGS, pace=pace),
        members={site: Member(label_counts=dict.fromkeys(tasks, 50)) for site, tasks in site_tasks.items()},
        quorums=Quorums(encoder=encoder_quorum, heads=dict.fromkeys(SETTINGS.tasks, head_quorum)),
        task_weights={},
        total_label_counts={},
        directive=b"",
        code=None,
        noise_site_counts={},
    )


def create_machine(plan, table, history=None):
    return RoundMachine(
        plan,
        table,
        is_revoked=lambda _: False,
        minimum_extension_seconds=30,
        history=history or PaceHistory(),
    )


def create_receipts(plan, site_ids):
    return {
        site_id: Receipt(
            site_id=site_id,
            round_number=plan.round_number,
            digest=DIGEST,
            size=125_000,
            public_key=bytes(32),
            signature=bytes(64),
            summary=UpdateSummary(tasks=tuple(plan.members[site_id].label_counts)),
        )
        for site_id in site_ids
    }


PLAN = create_plan({"a": ("common",), "b": ("common",), "c": ("common",), "r": ("rare",), "s": ("rare",)})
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
    table, site_ids = LivenessTable(1), list(PLAN.members)
    for now in (0, age_seconds):
        context = RoundContext(now, 5, 0, 0, -math.inf, -99)
        for site_id in site_ids[: receipt_count + awaited_count]:
            caller = Caller(site_id=site_id, known_version=None, instance_id=1)
            table.record_request(caller, Phase.TRAINING, context)
    machine = create_machine(PLAN, table)
    machine.record_receipts(
        create_receipts(PLAN, site_ids[:receipt_count]), RoundContext(0, 5, 0, 0, -99, -99)
    )
    seal = machine.decide_seal(context, has_outdated_quorums=lambda: has_outdated_quorums)
    assert (seal is not None) is expected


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


@pytest.mark.parametrize(("changed_revision", "expected"), [(7, 590), (8, 0)])
def test_a_change_ends_idling(changed_revision, expected):
    idle = replace(FINISHED_ROUND, is_idle=True, planned_revision=7)
    record = SettingsRecord(settings=replace(SETTINGS, pace="continuous"))
    seconds = schedule.get_seconds_to_next_round(
        idle, record, age_seconds=10, changed_revision=changed_revision
    )
    assert seconds == expected
