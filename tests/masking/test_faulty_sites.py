"""One faulty site is named, stops at most two rounds and leaves the model intact, with and without masks."""

import functools
import math

import numpy as np
import pytest
from msgspec.structs import replace

from mtfed.codec.residues import center_residues
from mtfed.masking.shares import create_share
from mtfed.protocol.base import decode, encode
from mtfed.protocol.errors import FaultySiteError, RefusalReason, RoundRefusedError
from mtfed.protocol.learning import TrainingSettings
from mtfed.protocol.rounds import Update
from mtfed.protocol.settings import CodecSettings, Settings
from mtfed.site.configuration import Policy
from tests.learning.cohort import TASKS, Cohort, create_federation
from tests.masking.faults import corrupt_residues, run_faulty_round, scale_result, seed_masks_and_samples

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


def test_a_large_training_delta_is_flagged_only_once_its_task_has_a_head(tmp_path):
    federation = create_federation(tmp_path, Cohort(900, seed=1).split_sites(6))
    transform = functools.partial(scale_result, "training_delta")
    assert run_faulty_round(federation, FAULTY_ID, transform_result=transform) == (True, set())
    assert run_faulty_round(federation, FAULTY_ID, transform_result=transform) == (True, {FAULTY_ID})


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


@pytest.mark.parametrize(
    ("part", "bits", "first_round"),
    [("encoder", 8, 1), ("encoder", 8, 5), ("encoder", 16, 5), ("tasks", 16, 1), ("tasks", 16, 5)],
)
def test_scaled_residues_with_a_valid_checksum_cost_only_the_sites_absence(
    part, bits, first_round, tmp_path, monkeypatch
):
    """Modulo 256 the factor is -24, which leaves the sum in range."""
    seed_masks_and_samples(monkeypatch, seed=0)
    sites, test_cohort = Cohort(3000, seed=1).split_sites(8), Cohort(4000, seed=2)
    faulty, correct = create_federation(tmp_path, sites), create_federation(tmp_path, sites)
    for federation in (faulty, correct):
        federation.apply_settings(Settings(tasks=TASKS, codec=CodecSettings(uplink_bits=bits)))
        for _ in range(first_round - 1):
            federation.run_round()
    context = functools.partial(corrupt_residues, "scaled", part, has_valid_checksum=True)
    while faulty.manifest.version < 12:
        plan = correct.open_round()  # Both use the same round numbers, and so the same batches.
        is_committed, _ = run_faulty_round(faulty, "site-7", context=context)
        assert plan.code.bits == bits and plan.round_number <= faulty.manifest.version + 2
        if is_committed:
            payloads = {
                item.site_id: correct.create_payload(plan, item.site_id) for item in faulty.manifest.receipts
            }
            correct.commit_round(plan, payloads)
        correct.suspended_sites = faulty.suspended_sites
        assert faulty.suspended_sites == {"site-7"} or plan.round_number < first_round + 2
    scores, expected = (
        test_cohort.compute_scores(test_cohort.compute_outputs(item)) for item in (faulty, correct)
    )
    assert np.all(scores > expected - 0.01)


def test_a_small_site_whose_scaled_residues_hardly_change_the_sum_is_named(tmp_path, monkeypatch):
    """The masks choose the samples, so each round finds this smallest site with a probability of 0.7."""
    seed_masks_and_samples(monkeypatch, seed=0)
    federation = create_federation(tmp_path, Cohort(6000, seed=1).split_sites(60))
    federation.apply_settings(Settings(tasks=TASKS, codec=CodecSettings(uplink_bits=8)))
    for _ in range(2):
        federation.run_round()
    context = functools.partial(corrupt_residues, "scaled", "encoder", has_valid_checksum=True)
    outcomes = (run_faulty_round(federation, "site-59", context=context) for _ in range(11))
    assert next((site_ids for _, site_ids in outcomes if site_ids), None) == {"site-59"}
    assert len(federation.run_round().updates) == 59


def test_samples_are_exact_only_at_a_cycles_start_and_otherwise_mostly_noise(tmp_path, monkeypatch):
    sites, samples = Cohort(3000, seed=1).split_sites(12), []
    masked, unmasked = create_federation(tmp_path, sites), create_federation(tmp_path, sites)
    unmasked.minimum_masked_count = math.inf

    def record_samples(_layout, _plan, _receipts, drawn):
        samples.append(np.concatenate([center_residues(segments[""]) for segments in drawn.values()]))
        return set()

    monkeypatch.setattr("mtfed.aggregation.aggregate.list_faulty_sites", record_samples)
    for federation in 3 * (masked, unmasked):
        federation.run_round()
    first_ratio, *later_ratios = np.divide(*np.abs(samples).mean(axis=1).reshape(3, 2).T)
    assert first_ratio < 1.5 and min(later_ratios) > 3


def test_a_follow_up_opens_exact_samples_of_only_the_suspect(tmp_path, monkeypatch):
    seed_masks_and_samples(monkeypatch, seed=0)
    sites, sizes = Cohort(3000, seed=1).split_sites(12), []
    masked, unmasked = create_federation(tmp_path, sites), create_federation(tmp_path, sites)
    unmasked.minimum_masked_count = math.inf
    context = functools.partial(corrupt_residues, "scaled", "encoder", has_valid_checksum=True)
    for federation in (masked, unmasked):
        federation.run_round()
        assert run_faulty_round(federation, "site-5", context=context) == (False, set())

    def record_sizes(_layout, plan, _receipts, drawn):
        assert (plan.inspection, plan.suspect_sites) == ("follow_up", ("site-5",))
        sizes.append({site_id: np.abs(center_residues(item[""])).mean() for site_id, item in drawn.items()})
        return set()

    monkeypatch.setattr("mtfed.aggregation.aggregate.list_faulty_sites", record_sizes)
    for federation in (masked, unmasked):
        federation.run_round()
    ratios = {site_id: sizes[0][site_id] / sizes[1][site_id] for site_id in sites}
    assert ratios.pop("site-5") < 2 < min(ratios.values())
    assert masked.open_round().suspect_sites == ()


def test_strong_noise_in_the_encoder_makes_no_correct_site_scale_down(tmp_path):
    federation = create_federation(tmp_path, sites := Cohort(900, seed=1).split_sites(6))
    federation.apply_settings(Settings(tasks=TASKS, training=TrainingSettings(encoder_noise=30)))
    for site_id, site in sites.items():
        federation.set_dataset(site_id, site, Policy())
    for _ in range(10):
        assert not any(receipt.summary.is_scaled_down for receipt in federation.run_round().receipts)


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
