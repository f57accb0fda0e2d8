"""One faulty site is named, stops at most two rounds and leaves the model intact, with and without masks."""

import functools
import math

import numpy as np
import pytest
from msgspec.structs import replace

from mtfed.masking.shares import create_share
from mtfed.protocol.base import decode, encode
from mtfed.protocol.errors import FaultySiteError, RefusalReason, RoundRefusedError
from mtfed.protocol.rounds import Update
from tests.learning.cohort import Cohort, create_federation
from tests.masking.faults import corrupt_residues, run_faulty_round, scale_result

pytestmark = pytest.mark.usefixtures("single_threaded_torch")
FAULTY_ID = "site-0"
"""The largest site."""


@pytest.fixture(params=["masked", "unmasked"])
def federation(request, tmp_path):
    federation = create_federation(tmp_path, Cohort(900, seed=1).split_sites(6))
    if request.param == "unmasked":
        federation.minimum_masked_count = math.inf
    federation.run_round()
    return federation


@pytest.mark.parametrize("part", ["encoder", "gradient", "deltas", "all"])
def test_a_scaled_result_is_scaled_down_and_keeps_the_sites_data(part, tmp_path):
    sites, test_cohort = Cohort(3000, seed=1).split_sites(5), Cohort(4000, seed=2)
    faulty, correct = create_federation(tmp_path, sites), create_federation(tmp_path, sites)
    for _ in range(12):
        assert not any(receipt.summary.is_scaled_down for receipt in correct.run_round().receipts)
        outcome = run_faulty_round(faulty, FAULTY_ID, transform_result=functools.partial(scale_result, part))
        assert outcome == (True, {FAULTY_ID}) and len(faulty.manifest.updates) == 5
    scores, expected = (
        test_cohort.compute_scores(test_cohort.compute_outputs(item)) for item in (faulty, correct)
    )
    assert np.all(scores > expected - 0.01)


@pytest.mark.parametrize("kind", ["scaled", "garbage"])
@pytest.mark.parametrize("part", ["encoder", "tasks"])
def test_residues_that_change_after_their_encoding_are_refused_at_once(kind, part, federation):
    context = functools.partial(corrupt_residues, kind, part, has_valid_checksum=False)
    assert run_faulty_round(federation, FAULTY_ID, context=context) == (True, {FAULTY_ID})
    assert len(federation.manifest.updates) == 5


def test_a_site_does_not_send_garbage_that_it_has_computed(federation):
    transform = functools.partial(scale_result, "garbage")
    assert run_faulty_round(federation, FAULTY_ID, transform_result=transform) == (True, {FAULTY_ID})
    assert len(federation.manifest.updates) == 5


@pytest.mark.parametrize("part", ["encoder", "tasks"])
def test_garbage_with_a_valid_checksum_stops_two_rounds(part, federation):
    context = functools.partial(corrupt_residues, "garbage", part, has_valid_checksum=True)
    outcomes = [run_faulty_round(federation, FAULTY_ID, context=context) for _ in range(4)]
    assert outcomes == [(False, set()), (False, {FAULTY_ID}), (True, set()), (True, set())]


def test_an_inspection_suspends_nobody_after_a_transient_fault(federation):
    context = functools.partial(corrupt_residues, "garbage", "encoder", has_valid_checksum=True)
    assert run_faulty_round(federation, FAULTY_ID, context=context) == (False, set())
    assert len(federation.run_round().updates) == 6


def test_a_site_with_an_invalid_envelope_is_suspended(tmp_path):
    federation = create_federation(tmp_path, Cohort(900, seed=1).split_sites(6))
    plan = federation.open_round()
    payloads = {site_id: federation.create_payload(plan, site_id) for site_id in plan.members}
    payloads["site-4"] = encode(replace(decode(payloads["site-4"], Update), envelopes=(b"", b"x" * 200, b"")))
    with pytest.raises(FaultySiteError) as refusal:
        federation.commit_round(plan, payloads)
    assert (refusal.value.reason, refusal.value.site_ids) == (RefusalReason.FAULTY_SITE, ["site-4"])
    assert len(federation.run_round().updates) == 5


def test_an_answer_with_one_wrong_bit_gets_its_round_refused(tmp_path, monkeypatch):
    def create_wrong_share(*sums):
        share = create_share(*sums)
        share[0] ^= 1
        return share

    federation = create_federation(tmp_path, Cohort(900, seed=1).split_sites(6))
    monkeypatch.setattr("mtfed.masking.holder.create_share", create_wrong_share)
    with pytest.raises(RoundRefusedError, match="do not remove the masks"):
        federation.run_round()
