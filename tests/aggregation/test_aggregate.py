import random

import numpy as np
import pytest
from hypothesis import given, settings, strategies
from msgspec.structs import replace

from mtfed.aggregation.optimizer import STATE_HEADER, apply_momentum, decay_unquantized_matrices
from mtfed.aggregation.schedule import compute_round_schedule
from mtfed.aggregation.updates import MAXIMUM_DELTA_NORM
from mtfed.aggregation.weights import compute_clipped_weights
from mtfed.codec import apply_step, hash_model
from mtfed.protocol.base import decode, encode, hash_bytes
from mtfed.protocol.definition import Layout, TensorSpec
from mtfed.protocol.errors import FormatError, RefusalReason, RoundRefusedError
from mtfed.protocol.learning import AggregationSettings, TaskReport, TaskSettings
from mtfed.protocol.manifest import Manifest
from mtfed.protocol.settings import Settings
from mtfed.protocol.validation import SUM_NAMES, ValidationReport
from tests.aggregation.federation import (
    DEFINITION,
    LAYOUT,
    RARE_SITE_IDS,
    SITE_IDS,
    TASKS,
    UNCOMPRESSED,
    Federation,
)

QUANTIZED_SIZE = LAYOUT.tensors[0].size


def create_federation(**aggregation):
    return Federation(
        Settings(tasks=TASKS, codec=UNCOMPRESSED, aggregation=AggregationSettings(**aggregation))
    )


def test_the_manifest_describes_the_version():
    federation = Federation()
    parent, parent_manifest = federation.model, federation.manifest
    aggregate = federation.commit_round(SITE_IDS[1:])
    manifest = decode(encode(aggregate.manifest), Manifest)
    assert (manifest.version, manifest.parent_hash) == (1, hash_bytes(encode(parent_manifest)))
    assert manifest.model_hash == hash_model(apply_step(LAYOUT, parent, aggregate.step))
    assert manifest.step_hash == hash_bytes(aggregate.step)
    assert manifest.optimizer_state_hash == hash_bytes(aggregate.optimizer_state)
    assert [update.receipt.site_id for update in manifest.updates] == SITE_IDS[1:]
    assert list(manifest.heads["rare"].site_weights) == RARE_SITE_IDS[1:]
    assert sum(update.weight for update in manifest.updates) == pytest.approx(1)


def test_the_encoder_follows_nesterov_momentum_with_weight_decay():
    federation = create_federation(momentum=0.5, whitening_version=0, annealing_version=1)
    velocity = 0
    for _ in range(3):
        plan, expected = federation.plan_round(), federation.model.encoder.astype(np.float64)
        mean_delta = sum(
            plan.task_weights[task]
            * count
            / plan.total_label_counts[task]
            * federation.create_result(plan, site_id)["encoder_delta"]
            for site_id, member in plan.members.items()
            for task, count in member.label_counts.items()
        )
        schedule = compute_round_schedule(DEFINITION, plan)
        velocity = 0.5 * velocity + mean_delta
        expected[:QUANTIZED_SIZE] *= 1 - schedule.weight_decay
        expected += schedule.learning_rate * (mean_delta + 0.5 * velocity)
        np.testing.assert_allclose(federation.commit_round().model.encoder, expected, atol=1e-6)


def test_a_head_is_the_count_weighted_mean_of_its_own_deltas():
    federation = create_federation()
    plan = federation.plan_round()
    expected = np.average(
        [federation.create_result(plan, site_id)["head_deltas"]["rare"] for site_id in RARE_SITE_IDS],
        weights=[federation.label_counts[site_id]["rare"] for site_id in RARE_SITE_IDS],
        axis=0,
    )
    np.testing.assert_allclose(federation.commit_round().model.heads["rare"], expected, atol=1e-6)


@settings(derandomize=True, deadline=None, max_examples=15)
@given(strategies.permutations(SITE_IDS), strategies.integers(1, 5))
def test_arrival_order_and_thread_count_change_no_bit(site_ids, thread_count):
    federation = Federation()
    federation.commit_round()
    plan = federation.plan_round()
    state, model_hash = bytes(federation.optimizer_state), hash_model(federation.model)
    expected = federation.aggregate_payloads(plan, federation.create_payloads(plan))
    actual = federation.aggregate_payloads(
        decode(encode(plan), type(plan)),
        federation.create_payloads(plan, site_ids),
        thread_count=thread_count,
    )
    assert encode(actual.manifest) == encode(expected.manifest)
    assert (bytes(federation.optimizer_state), hash_model(federation.model)) == (state, model_hash)


@pytest.mark.parametrize(("absent_count", "is_stale"), [(2, False), (3, True)])
def test_a_head_below_its_quorum_is_stale_and_bit_identical(absent_count, is_stale):
    federation = Federation()
    fresh_head = federation.commit_round().model.heads["rare"].tobytes()
    for version in (2, 3):
        aggregate = federation.commit_round(SITE_IDS[absent_count:])
        record, survivors = aggregate.manifest.heads["rare"], tuple(RARE_SITE_IDS[absent_count:])
        assert (aggregate.model.heads["rare"].tobytes() == fresh_head) == record.is_stale == is_stale
        assert record.changed_version == (1 if is_stale else version)
        assert (record.withheld_sites, tuple(record.site_weights)) == (
            (survivors, ()) if is_stale else ((), survivors)
        )
        assert federation.plan_round().anchor_versions == ({"rare": 1} if is_stale else {})
        assert not aggregate.manifest.heads["common"].is_stale


def test_the_weights_of_a_fresh_head_decay_but_not_its_bias():
    federation = create_federation(unquantized_decay_ratio=0.5)
    parent = federation.commit_round().model.heads["rare"]
    plan = federation.plan_round()
    payloads = {
        site_id: federation.create_payload(plan, site_id, head_deltas={"rare": np.zeros_like(parent)})
        for site_id in RARE_SITE_IDS
    }
    head = federation.aggregate_payloads(plan, payloads).model.heads["rare"]
    factor = 1 - 0.5 * compute_round_schedule(DEFINITION, plan).weight_decay
    np.testing.assert_allclose(head, [*(factor * parent[:-1]), parent[-1]], rtol=1e-6)


def test_an_update_counts_only_for_the_heads_that_it_contains():
    federation = Federation()
    plan = federation.plan_round()
    payloads = federation.create_payloads(plan)
    for site_id in RARE_SITE_IDS[:3]:
        head_deltas = {"common": np.ones(LAYOUT.head_size, np.float32)}
        payloads[site_id] = federation.create_payload(plan, site_id, head_deltas=head_deltas)
    aggregate = federation.aggregate_payloads(plan, payloads)
    assert aggregate.manifest.heads["rare"].withheld_sites == tuple(RARE_SITE_IDS[3:])
    assert "rare" not in aggregate.model.heads


def test_a_task_added_later_is_stale_without_an_anchor_until_sites_label_it():
    federation = Federation()
    federation.commit_round()
    federation.settings = replace(
        federation.settings, tasks=TASKS | {"新任务": TaskSettings(type="regression")}
    )
    assert federation.commit_round().manifest.heads["新任务"].is_stale
    assert federation.plan_round().anchor_versions == {}
    for site_id in SITE_IDS[:2]:
        federation.label_counts[site_id]["新任务"] = 30
    assert federation.commit_round().manifest.heads["新任务"].changed_version == 3


def test_a_round_below_the_encoder_quorum_is_refused():
    federation = Federation()
    with pytest.raises(RoundRefusedError, match="5 of 12 sites") as error:
        federation.commit_round(SITE_IDS[:5])
    assert error.value.reason == RefusalReason.NO_ENCODER_QUORUM
    assert federation.commit_round(SITE_IDS[:6]).manifest.version == 1


def test_a_lost_optimizer_state_is_recorded_as_a_reset():
    federation = Federation()
    assert not federation.commit_round().manifest.is_optimizer_reset
    assert not federation.commit_round().manifest.is_optimizer_reset
    federation.optimizer_state = None
    assert federation.commit_round().manifest.is_optimizer_reset


def test_only_an_outlier_is_scaled_to_the_median_norm():
    norms = {"zero": 0.0, "small": 1.0, "median": 2.0, "other": 2.0, "large": 6.0, "outlier": 2000.0}
    weights = compute_clipped_weights(dict.fromkeys(norms, 1.0), norms, clip_factor=3)
    assert weights == pytest.approx(dict.fromkeys(norms, 1 / 6) | {"outlier": 1 / 6000})


def test_unquantized_matrices_decay_but_vectors_do_not():
    tensors = [("quantized", (2, 2), True), ("matrix", (2, 2), False), ("vector", (1, 2), False)]
    layout = Layout(
        tensors=tuple(TensorSpec(name=name, shape=shape, is_quantized=flag) for name, shape, flag in tensors),
        head_size=1,
    )
    step = np.zeros(10, np.float32)
    decay_unquantized_matrices(layout, step, np.ones(10, np.float32), 0.5)
    assert step.tolist() == [0] * 4 + [-0.5] * 4 + [0] * 2


@pytest.mark.parametrize("site_ids", [SITE_IDS, SITE_IDS[:2]])
def test_a_scaled_delta_is_clipped(site_ids):
    federation = create_federation()
    federation.label_counts = {site_id: federation.label_counts[site_id] for site_id in site_ids}
    plan = federation.plan_round()
    result, models = federation.create_result(plan, site_ids[0]), []
    for scale in (1e3, 1e8):
        payload = federation.create_payload(
            plan,
            site_ids[0],
            encoder_delta=scale * result["encoder_delta"],
            head_deltas={task: scale * delta for task, delta in result["head_deltas"].items()},
        )
        models.append(
            federation.aggregate_payloads(
                plan, federation.create_payloads(plan) | {site_ids[0]: payload}
            ).model
        )
    np.testing.assert_allclose(models[0].encoder, models[1].encoder, atol=1e-5)
    np.testing.assert_allclose(models[0].heads["rare"], models[1].heads["rare"], atol=1e-5)


@pytest.mark.parametrize("seed", range(8))
def test_extreme_valid_updates_always_commit_a_finite_version_and_a_valid_manifest(seed):
    generator = random.Random(seed)
    federation = Federation()
    for counts in federation.label_counts.values():
        counts["common"] = generator.choice([1, 10**12])
    plan = federation.plan_round()
    payloads = {}
    for site_id in SITE_IDS:
        magnitudes = [0, 1e-44, 1e-20, MAXIMUM_DELTA_NORM / 200]
        value = magnitudes[seed] if seed < len(magnitudes) else generator.choice(magnitudes)
        sums = {name: generator.choice([-1e30, 0, 5e-324, 1e30]) for name in SUM_NAMES}
        validation = ValidationReport(subject_count=generator.choice([1, 10**12]), is_perturbed=True, **sums)
        report = TaskReport(squared_gradient_norm=generator.choice([0, 5e-324, 1e30]), validation=validation)
        tasks = plan.members[site_id].label_counts
        payloads[site_id] = federation.create_payload(
            plan,
            site_id,
            encoder_delta=np.full(LAYOUT.parameter_count, value, np.float32),
            head_deltas=dict.fromkeys(tasks, np.full(LAYOUT.head_size, value, np.float32)),
            reports=dict.fromkeys(tasks, report),
        )
    aggregate = federation.aggregate_payloads(plan, payloads)
    assert all(
        np.isfinite(values).all() for values in (aggregate.model.encoder, *aggregate.model.heads.values())
    )
    assert decode(encode(aggregate.manifest), Manifest) == aggregate.manifest


def test_a_non_finite_step_refuses_the_round():
    state = STATE_HEADER + np.full(4, 3e38, "<f4").tobytes()
    with pytest.raises(RoundRefusedError) as error:
        apply_momentum(np.full(4, 3e38, np.float32), state, momentum=0.9, learning_rate=1)
    assert error.value.reason == RefusalReason.NON_FINITE_AGGREGATE


@pytest.mark.parametrize("state", [b"", STATE_HEADER + bytes(12), STATE_HEADER[:-1] + b"\x02" + bytes(16)])
def test_an_optimizer_state_of_another_size_or_format_is_an_error(state):
    with pytest.raises(FormatError):
        apply_momentum(np.zeros(4, np.float32), state, momentum=0.9, learning_rate=1)


def test_momentum_is_the_same_across_chunks_and_threads():
    delta, previous = np.random.default_rng(0).normal(size=(2, 300_001)).astype(np.float32)
    velocity = np.float32(0.9) * previous + delta
    expected = (delta + np.float32(0.9) * velocity) * np.float32(0.7)
    state = apply_momentum(
        delta, STATE_HEADER + previous.tobytes(), momentum=0.9, learning_rate=0.7, thread_count=3
    )
    assert delta.tobytes() == expected.tobytes()
    assert bytes(state) == STATE_HEADER + velocity.tobytes()
