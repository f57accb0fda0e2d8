import random

import numpy as np
import pytest
from hypothesis import given, settings, strategies
from msgspec.structs import replace

from mtfed.aggregation.optimizer import NesterovMomentum
from mtfed.aggregation.schedule import compute_head_rate
from mtfed.aggregation.updates import MAXIMUM_DELTA_NORM, get_maximum_update_size
from mtfed.codec import apply_step, compute_training_encoder, hash_model, parse_model, serialize_model
from mtfed.protocol.base import decode, encode, hash_bytes
from mtfed.protocol.errors import FormatError, RefusalReason, RoundRefusedError
from mtfed.protocol.learning import AggregationSettings, TaskReport, TaskSettings
from mtfed.protocol.manifest import Manifest
from mtfed.protocol.rounds import PLAN_VERSION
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
    is_model_finite,
)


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


def test_the_optimizer_receives_the_weighted_mean_delta_and_its_previous_state():
    federation = create_federation()
    velocity, expected = 0, federation.model.encoder.astype(np.float64)
    for _ in range(3):
        plan = federation.plan_round()
        mean_delta = sum(
            plan.task_weights[task]
            * count
            / plan.total_label_counts[task]
            * federation.create_result(plan, site_id)["encoder_delta"]
            for site_id, member in plan.members.items()
            for task, count in member.label_counts.items()
        )
        model = federation.commit_payloads(
            plan,
            federation.create_payloads(plan),
            optimizer_factory=lambda _: [NesterovMomentum(0.5, learning_rate=2)],
        ).model
        np.testing.assert_allclose(model.encoder, expected, atol=1e-6)
        velocity = 0.5 * velocity + mean_delta
        expected += 2 * (mean_delta + 0.5 * velocity)
        np.testing.assert_allclose(compute_training_encoder(LAYOUT, model), expected, atol=1e-6)


@pytest.mark.parametrize("count_factor", [1, 1000])
def test_a_count_that_is_too_large_for_the_noise_of_its_delta_is_reduced(count_factor):
    federation = Federation()
    for site_id in RARE_SITE_IDS:
        federation.label_counts[site_id]["rare"] = 100
    federation.label_counts[RARE_SITE_IDS[0]]["rare"] *= count_factor
    plan = federation.plan_round()
    payloads = {}
    for site_id in plan.members:
        deltas = federation.create_result(plan, site_id)["head_deltas"]
        unit_deltas = {task: delta / np.linalg.norm(delta) for task, delta in deltas.items()}
        payloads[site_id] = federation.create_payload(plan, site_id, head_deltas=unit_deltas)
    weights = federation.commit_payloads(plan, payloads).manifest.heads["rare"].site_weights
    assert weights[RARE_SITE_IDS[0]] == pytest.approx(1 / len(RARE_SITE_IDS), rel=1e-3)


def test_a_head_follows_the_count_weighted_mean_of_its_own_deltas():
    federation = create_federation(unquantized_decay_ratio=0, clip_factor=1e9)
    counts = [federation.label_counts[site_id]["rare"] for site_id in RARE_SITE_IDS]
    head = training_head = 0
    for head_rate in (1, compute_head_rate(0)):  # The first step of a head is a full step at any rate.
        plan = replace(federation.plan_round(), rate=0.0)
        results = [federation.create_result(plan, site_id) for site_id in RARE_SITE_IDS]
        delta, training_delta = (
            np.average([result[part]["rare"] for result in results], weights=counts, axis=0)
            for part in ("head_deltas", "training_deltas")
        )
        head, training_head = head + head_rate * delta, training_head + training_delta
        model = federation.commit_payloads(plan, federation.create_payloads(plan)).model
        np.testing.assert_allclose(model.heads["rare"], head, atol=1e-6)
        np.testing.assert_allclose(model.training_heads["rare"], training_head, atol=1e-6)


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

    def get_head_state():
        return (
            federation.model.heads["rare"].tobytes(),
            federation.model.training_heads["rare"].tobytes(),
            federation.manifest.learning_state.squared_errors["rare"],
        )

    federation.commit_round()
    fresh_state = get_head_state()
    for version in (2, 3):
        aggregate = federation.commit_round(SITE_IDS[absent_count:])
        record, survivors = aggregate.manifest.heads["rare"], tuple(RARE_SITE_IDS[absent_count:])
        for actual, fresh in zip(get_head_state(), fresh_state, strict=True):
            assert (actual == fresh) == record.is_stale == is_stale
        assert record.changed_version == (1 if is_stale else version)
        assert (record.withheld_sites, tuple(record.site_weights)) == (
            (survivors, ()) if is_stale else ((), survivors)
        )
        assert not aggregate.manifest.heads["common"].is_stale


def test_the_weights_of_a_fresh_training_head_decay_but_not_its_bias():
    federation = create_federation(unquantized_decay_ratio=0.5)
    parent = federation.commit_round().model.training_heads["rare"]
    plan = federation.plan_round()
    payloads = {
        site_id: federation.create_payload(
            plan, site_id, training_deltas=dict.fromkeys(TASKS, np.zeros_like(parent))
        )
        for site_id in RARE_SITE_IDS
    }
    head = federation.aggregate_payloads(plan, payloads).model.training_heads["rare"]
    factor = 1 - 0.5 * plan.weight_decay
    assert factor < 1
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


def test_a_task_added_later_is_stale_and_untrained_until_sites_label_it():
    federation = Federation()
    federation.commit_round()
    federation.settings = replace(
        federation.settings, tasks=TASKS | {"新任务": TaskSettings(type="regression")}
    )
    assert federation.commit_round().manifest.heads["新任务"].is_stale
    assert federation.plan_round().untrained_tasks == ("新任务",)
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


@pytest.mark.parametrize("format_version", range(1, PLAN_VERSION))
def test_a_plan_of_an_earlier_format_version_is_refused(format_version):
    federation = Federation()
    plan = federation.plan_round()
    with pytest.raises(FormatError, match=f"format version {format_version}, expected {PLAN_VERSION}"):
        federation.aggregate_payloads(
            replace(plan, format_version=format_version), federation.create_payloads(plan)
        )


def test_a_removed_task_keeps_its_head_and_its_history_when_it_returns_below_quorum():
    federation = Federation()
    federation.commit_round()
    trained = federation.commit_round().model
    federation.settings = Settings(tasks={"common": TASKS["common"]})
    for _ in range(2):
        assert "rare" not in federation.commit_round().manifest.heads
    federation.settings = Settings(tasks=TASKS)
    for _ in range(2):
        record = federation.commit_round(SITE_IDS[3:]).manifest.heads["rare"]
        assert (record.is_stale, record.changed_version) == (True, 2)
        assert federation.plan_round().untrained_tasks == ()
    assert federation.model.heads["rare"].tobytes() == trained.heads["rare"].tobytes()
    assert federation.model.training_heads["rare"].tobytes() == trained.training_heads["rare"].tobytes()


@pytest.mark.parametrize("site_ids", [SITE_IDS, SITE_IDS[:2]])
def test_a_scaled_delta_is_clipped(site_ids):
    federation = create_federation()
    federation.label_counts = {site_id: federation.label_counts[site_id] for site_id in site_ids}
    plan = federation.plan_round()
    result, models = federation.create_result(plan, site_ids[0]), []
    for scale in (1e5, 1e8):
        payload = federation.create_payload(
            plan,
            site_ids[0],
            encoder_delta=scale * result["encoder_delta"],
            **{
                part: {task: scale * delta for task, delta in result[part].items()}
                for part in ("head_deltas", "training_deltas")
            },
        )
        models.append(
            federation.aggregate_payloads(
                plan, federation.create_payloads(plan) | {site_ids[0]: payload}
            ).model
        )
    np.testing.assert_allclose(*(compute_training_encoder(LAYOUT, model) for model in models), atol=1e-5)
    np.testing.assert_allclose(*(model.heads["rare"] for model in models), atol=1e-5)
    np.testing.assert_allclose(*(model.training_heads["rare"] for model in models), atol=1e-5)


def create_extreme_payload(federation, plan, site_id, generator, magnitudes):
    sums = {name: generator.choice([-1e30, 0, 5e-324, 1e30]) for name in SUM_NAMES}
    report = TaskReport(
        squared_error=generator.choice([None, 0, 5e-324, 1e30]),
        validation=ValidationReport(subject_count=generator.choice([1, 10**12]), is_perturbed=True, **sums),
        correlations={task: generator.choice([-1, 1]) for task in (*TASKS, "unknown")},
    )
    tasks = plan.members[site_id].label_counts
    encoder_delta, delta, training_delta = (
        np.full(size, generator.choice(magnitudes), np.float32)
        for size in (LAYOUT.parameter_count, LAYOUT.head_size, LAYOUT.head_size)
    )
    return federation.create_payload(
        plan,
        site_id,
        encoder_delta=encoder_delta,
        head_deltas=dict.fromkeys(tasks, delta),
        training_deltas=dict.fromkeys(tasks, training_delta),
        reports=dict.fromkeys(tasks, report),
    )


@pytest.mark.parametrize(
    "aggregation",
    [{}, {"learning_rate": 100, "momentum": 1, "whitening_gain": 100, "weight_decay": 1, "clip_factor": 1e9}],
)
@pytest.mark.parametrize("seed", range(8))
def test_extreme_valid_updates_always_commit_a_finite_version_and_a_valid_manifest(seed, aggregation):
    generator = random.Random(seed)
    tasks = TASKS | {"common": TaskSettings(type="regression", std=generator.choice([1e-30, 1e30]))}
    federation = Federation(Settings(tasks=tasks, aggregation=AggregationSettings(**aggregation)))
    for counts in federation.label_counts.values():
        counts["common"] = generator.choice([1, 10**12])
    magnitudes = [0, 1e-44, 1e-20, MAXIMUM_DELTA_NORM / 200]
    magnitudes = magnitudes[seed : seed + 1] or magnitudes
    for _ in range(20):
        plan = federation.plan_round()
        assert decode(encode(plan), type(plan)) == plan
        payloads = {
            site_id: create_extreme_payload(federation, plan, site_id, generator, magnitudes)
            for site_id in generator.sample(SITE_IDS, generator.randint(8, 12))
        }
        aggregate = federation.commit_payloads(plan, payloads)
        assert is_model_finite(aggregate.model)
        assert decode(encode(aggregate.manifest), Manifest) == aggregate.manifest


def test_a_round_of_256_tasks_commits():
    tasks = {f"task-{index}": TaskSettings(type="binary") for index in range(256)}
    federation = Federation(Settings(tasks=tasks), {site_id: dict.fromkeys(tasks, 1) for site_id in "ab"})
    plan = federation.plan_round()
    reports = dict.fromkeys(tasks, TaskReport(squared_error=0.1, correlations=dict.fromkeys(tasks, 0.123)))
    payloads = {site_id: federation.create_payload(plan, site_id, reports=reports) for site_id in "ab"}
    assert len(payloads["a"]) <= get_maximum_update_size(DEFINITION, plan, "a")
    aggregate = federation.commit_payloads(plan, payloads)
    assert parse_model(LAYOUT, serialize_model(aggregate.model)).training_heads.keys() == tasks.keys()
    assert decode(encode(aggregate.manifest), Manifest) == aggregate.manifest
