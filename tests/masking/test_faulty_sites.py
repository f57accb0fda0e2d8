"""One faulty site is named, stops at most two rounds and leaves the model intact, with and without masks."""

import dataclasses
import functools
import math
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from mtfed.masking import envelopes
from mtfed.masking.shares import create_share
from mtfed.model.training.heads import TrainingHeads
from mtfed.model.training.optimizer import LocalOptimizer
from mtfed.model.training.trainer import LocalTrainer
from mtfed.protocol.base import decode, encode
from mtfed.protocol.errors import FaultySiteError, RefusalReason, RoundRefusedError
from mtfed.protocol.learning import TrainingSettings
from mtfed.protocol.rounds import Update
from mtfed.protocol.settings import CodecSettings, Settings
from mtfed.updates.segments import UpdateCodec
from tests.learning.cohort import TASKS, UNPROTECTED_POLICY, Cohort, create_federation
from tests.masking.faults import FACTOR, corrupt_residues, run_faulty_round, scale_result
from tests.support.open_bugs import check_setup

FAULTY_ID = "site-0"
"""The largest site."""


@pytest.fixture(params=["masked", "unmasked"])
def federation(request, tmp_path):
    federation = create_federation(tmp_path, Cohort(900, seed=1).split_sites(6))
    if request.param == "unmasked":
        federation.minimum_masked_count = math.inf
    federation.run_round()
    return federation


@pytest.mark.parametrize("policy", [UNPROTECTED_POLICY, None], ids=["unprotected", "default"])
@pytest.mark.parametrize("part", ["encoder", "gradient", "deltas", "all"])
def test_a_scaled_result_is_scaled_down_and_keeps_the_sites_data(part, policy, tmp_path):
    sites, test_cohort = Cohort(3000, seed=1).split_sites(5), Cohort(4000, seed=2)
    faulty, correct = (create_federation(tmp_path, sites, policy=policy) for _ in range(2))
    for _ in range(12):
        assert not any(receipt.summary.is_scaled_down for receipt in correct.run_round().receipts)
        outcome = run_faulty_round(faulty, FAULTY_ID, transform_result=functools.partial(scale_result, part))
        assert outcome == (True, {FAULTY_ID}) and len(faulty.manifest.updates) == 5
    scores, expected = (
        test_cohort.compute_scores(test_cohort.compute_outputs(item)) for item in (faulty, correct)
    )
    assert np.all(scores > expected - 0.01)


def test_a_fault_inside_the_local_steps_is_flagged(federation):
    get_coefficients = LocalOptimizer.get_coefficients

    def scale_coefficients():
        return mock.patch.object(
            LocalOptimizer, "get_coefficients", lambda optimizer: FACTOR * get_coefficients(optimizer)
        )

    for _ in range(4):
        assert run_faulty_round(federation, FAULTY_ID, context=scale_coefficients) == (True, {FAULTY_ID})


def test_a_large_training_delta_is_flagged_from_the_first_round(tmp_path):
    federation = create_federation(tmp_path, Cohort(900, seed=1).split_sites(6))
    transform = functools.partial(scale_result, "training_delta")
    for _ in range(2):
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


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="a suspension also removes a site's correct terms"
)
def test_the_heads_keep_the_data_of_a_site_whose_fault_is_only_in_the_encoder(tmp_path):
    federation = create_federation(tmp_path, Cohort(900, seed=1).split_sites(6))
    context = functools.partial(corrupt_residues, "garbage", "encoder", has_valid_checksum=True)
    for _ in range(3):
        run_faulty_round(federation, FAULTY_ID, context=context)
    assert FAULTY_ID in federation.manifest.heads["common"].site_weights


def test_one_corrupt_residue_with_a_valid_checksum_is_never_committed(federation):
    context = functools.partial(
        corrupt_residues, "one_value", "encoder", has_valid_checksum=True, checks_bound=True
    )
    outcomes = [run_faulty_round(federation, FAULTY_ID, context=context) for _ in range(3)]
    assert outcomes == [(False, set()), (False, {FAULTY_ID}), (True, set())]


@pytest.mark.parametrize(
    ("part", "bits", "first_round"),
    [("encoder", 8, 1), ("encoder", 8, 5), ("encoder", 16, 5), ("tasks", 16, 1), ("tasks", 16, 5)],
)
def test_scaled_residues_with_a_valid_checksum_cost_only_the_sites_absence(part, bits, first_round, tmp_path):
    """Modulo 256 the factor is -24, which leaves the sum in range."""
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
        assert (
            plan.code.is_bounded or plan.code.bits == bits
        ) and plan.round_number <= faulty.manifest.version + 2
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


@pytest.mark.parametrize(("site_count", "faulty_id"), [(60, "site-59"), (60, "site-30"), (5, "site-0")])
def test_scaled_residues_of_a_site_of_any_weight_are_never_committed(site_count, faulty_id, tmp_path):
    """Those of the smallest site hardly change the sum, and those of the largest are uniform."""
    federation = create_federation(tmp_path, Cohort(6000, seed=1).split_sites(site_count))
    federation.apply_settings(Settings(tasks=TASKS, codec=CodecSettings(uplink_bits=8)))
    for _ in range(2):
        federation.run_round()
    context = functools.partial(corrupt_residues, "scaled", "encoder", has_valid_checksum=True)
    outcomes = [run_faulty_round(federation, faulty_id, context=context) for _ in range(2)]
    assert outcomes == [(False, set()), (False, {faulty_id})]
    assert len(federation.run_round().updates) == site_count - 1


@pytest.mark.parametrize("part", ["encoder", "all"])
def test_a_site_that_skips_its_own_bounds_is_suspended(part, federation, monkeypatch):
    def scale_unbounded_result(site_id, result):
        monkeypatch.setattr("mtfed.site.rounds.training.bound_result", lambda _, __, result, ___: result)
        return scale_result(part, site_id, scale_result(part, site_id, result))

    outcomes = [
        run_faulty_round(federation, FAULTY_ID, transform_result=scale_unbounded_result) for _ in range(2)
    ]
    assert outcomes == [(False, set()), (False, {FAULTY_ID})]


def test_a_site_that_misstates_its_streams_is_suspended(tmp_path):
    federation = create_federation(tmp_path, Cohort(900, seed=1).split_sites(6))
    plan = federation.open_round()
    payloads = {site_id: federation.create_payload(plan, site_id) for site_id in plan.members}
    update = decode(payloads["site-4"], Update)
    *others, last = (proof := update.range_proofs[""]).opening_digests
    swapped = replace(proof, opening_digests=(last, *others))
    payloads["site-4"] = encode(replace(update, range_proofs=update.range_proofs | {"": swapped}))
    with pytest.raises(FaultySiteError, match="site-4: the key holders find the envelope invalid"):
        federation.commit_round(plan, payloads)


@pytest.mark.parametrize("is_follow_up", [False, True])
def test_the_answers_hold_nothing_of_a_single_site(is_follow_up, tmp_path):
    """No seed's stream is opened at a coordinate, in a cycle's first round or after a suspect one."""
    federation = create_federation(tmp_path, sites := Cohort(3000, seed=1).split_sites(12))
    if is_follow_up:
        context = functools.partial(corrupt_residues, "scaled", "encoder", has_valid_checksum=True)
        assert run_faulty_round(federation, "site-5", context=context) == (False, set())
    specs = UpdateCodec.from_plan(federation.definition.layout, federation.open_round()).list_segments(TASKS)
    manifest = federation.run_round()
    share_size = sum(spec.size for spec in specs if spec.name not in manifest.stale_tasks)
    assert len(manifest.receipts) == len(sites)
    assert not decode(federation.create_payload(federation.open_round(), "site-0"), Update).bound_exponents
    assert all(answer.size < share_size + 400 for answer in manifest.answers)


def test_strong_noise_in_the_encoder_makes_no_correct_site_scale_down(tmp_path):
    federation = create_federation(tmp_path, Cohort(900, seed=1).split_sites(6))
    federation.apply_settings(Settings(tasks=TASKS, training=TrainingSettings(encoder_noise=30)))
    for _ in range(10):
        assert not any(receipt.summary.is_scaled_down for receipt in federation.run_round().receipts)


def test_a_follow_up_suspends_nobody_after_a_transient_fault(federation):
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


@pytest.mark.parametrize("fault", ["flipped_bit", "swapped_pages", "top_bits"])
def test_a_wrong_share_gets_its_round_refused(fault, tmp_path, monkeypatch):
    def create_wrong_share(*sums):
        share = create_share(*sums)
        if fault == "flipped_bit":
            share[0] ^= 1
        elif fault == "top_bits" and len(share) > 4096:
            share[:4096].view("<u8")[:128] ^= np.uint64(1 << 63)
        elif len(share) > 4096:
            share[:4096] = np.roll(share[:4096], 2048)
        return share

    federation = create_federation(tmp_path, Cohort(900, seed=1).split_sites(6))
    monkeypatch.setattr("mtfed.masking.holder.create_share", create_wrong_share)
    with pytest.raises(RoundRefusedError, match="do not remove the masks"):
        federation.run_round()


def test_local_steps_that_are_50_times_too_large_are_flagged(tmp_path):
    federation = create_federation(tmp_path, Cohort(3000, seed=1).split_sites(6))
    federation.run_round()
    get_coefficients = LocalOptimizer.get_coefficients

    def scale_coefficients():
        return mock.patch.object(
            LocalOptimizer, "get_coefficients", lambda optimizer: 50 * get_coefficients(optimizer)
        )

    outcomes = [run_faulty_round(federation, "site-0", context=scale_coefficients) for _ in range(3)]
    assert outcomes == [(True, {"site-0"})] * 3


@pytest.mark.parametrize("policy", [UNPROTECTED_POLICY, None], ids=["unprotected", "default"])
def test_a_faulty_delta_just_above_its_limit_is_flagged(policy, tmp_path):
    federation = create_federation(tmp_path, Cohort(900, seed=1).split_sites(6), policy=policy)
    train_round = LocalTrainer.train_round
    sizes = [tensor.size for tensor in federation.definition.layout.tensors]

    def train_large_delta(trainer, inputs):
        result = train_round(trainer, inputs)
        rms = np.sqrt(np.mean(np.square(result.coefficients / np.repeat(result.step_scales, sizes))))
        factor = np.float32(1.02 * inputs.noise_limit / rms)
        return dataclasses.replace(result, coefficients=factor * result.coefficients)

    context = functools.partial(mock.patch.object, LocalTrainer, "train_round", train_large_delta)
    outcomes = [run_faulty_round(federation, FAULTY_ID, context=context) for _ in range(3)]
    assert outcomes == [(True, {FAULTY_ID})] * 3


def multiply_head_rate(factor):
    def create_faulty_heads(tasks, *, learning_rate, **options):
        return TrainingHeads(tasks, learning_rate=factor * learning_rate, **options)

    return functools.partial(
        mock.patch, "mtfed.model.training.local_steps.TrainingHeads", create_faulty_heads
    )


@pytest.mark.parametrize(
    "factor",
    [
        FACTOR,
        pytest.param(
            30,
            marks=pytest.mark.xfail(
                raises=AssertionError, strict=True, reason="the delta is within the steps' bound"
            ),
        ),
    ],
)
def test_a_fault_inside_the_steps_of_the_training_heads_is_flagged(tmp_path, factor):
    federation = create_federation(tmp_path, Cohort(900, seed=1).split_sites(6))
    federation.run_round()
    assert run_faulty_round(federation, FAULTY_ID, context=multiply_head_rate(factor))[1] == {FAULTY_ID}


@pytest.mark.parametrize("field", ["row_count", "clipped_sum"])
def test_an_oversized_statistic_is_flagged(tmp_path, field):
    def enlarge_field(_, result):
        for terms in result.tasks.values():
            terms[field] = 1000 * terms["subject_count"]
        return result

    federation = create_federation(tmp_path, Cohort(900, seed=1).split_sites(6))
    federation.run_round()
    assert run_faulty_round(federation, FAULTY_ID, transform_result=enlarge_field)[1] == {FAULTY_ID}


def test_an_oversized_encoder_weight_is_flagged(tmp_path):
    seal_envelopes, weights = envelopes.seal_envelopes, []

    def seal_faulty_envelopes(*arguments, encoder_weight, **options):
        weights.append(encoder_weight)
        return seal_envelopes(*arguments, encoder_weight=1000 * encoder_weight, **options)

    federation = create_federation(tmp_path, Cohort(900, seed=1).split_sites(6))
    context = functools.partial(mock.patch.object, envelopes, "seal_envelopes", seal_faulty_envelopes)
    outcomes = [run_faulty_round(federation, FAULTY_ID, context=context) for _ in range(3)]
    check_setup(weights, "the fault was not injected")
    assert any(FAULTY_ID in named_sites for _, named_sites in outcomes)
