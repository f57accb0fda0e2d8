"""The checker's verdict on the heads that an answer releases."""

from types import SimpleNamespace

import pytest

from mtfed.masking.holder import hash_sealed_set
from mtfed.protocol.base import hash_bytes
from mtfed.protocol.manifest import HeadRecord
from mtfed.protocol.rounds import UpdateSummary
from mtfed.simulation.history.events import AnswerSent, AssignmentSummary, Response, UpdateSent
from mtfed.simulation.history.masks import check_masks


@pytest.mark.parametrize(
    ("fields", "violation_count"),
    [({"is_outdated": True}, 0), ({}, 1), ({"is_outdated": True, "is_below_minimum": True}, 1)],
)
def test_only_an_outdated_head_may_be_released_although_it_is_stale(fields, violation_count):
    receipt = SimpleNamespace(digest=hash_bytes(b""), summary=UpdateSummary(tasks=("rare",)))
    head = HeadRecord(quorum=1, is_stale=True, changed_version=1, **fields)
    manifest = SimpleNamespace(round_number=2, receipts=[receipt], heads={"rare": head}, stale_tasks=["rare"])
    observation = SimpleNamespace(versions=[SimpleNamespace(manifest=manifest)], refusals={})
    answer = AnswerSent(
        client="a",
        time=0,
        round_number=2,
        sealed_set_hash=hash_sealed_set([receipt.digest]),
        segments=("rare",),
    )
    assert len(list(check_masks([answer], observation))) == violation_count


@pytest.mark.parametrize(("site_count", "violation_count"), [(4, 0), (5, 1)])
def test_bounds_in_plaintext_are_reported_from_five_sites_on(site_count, violation_count):
    assignment = AssignmentSummary(
        round_number=1, base_version=0, base_model_hash=hash_bytes(b""), seconds_remaining=1, tasks=()
    )
    responses = [
        Response(client=str(index), time=0, request=None, status=200, size=0, assignment=assignment)
        for index in range(site_count)
    ]
    update = UpdateSent(client="0", time=1, round_number=1, unmasked_segments=(), has_plaintext_bounds=True)
    violations = check_masks([*responses, update], SimpleNamespace(versions=[], refusals={}))
    assert list(violations) == ["0 stated its bounds in plaintext in round 1"] * violation_count
