import dataclasses
import os
import random
import subprocess
import sys

import numpy as np
import pytest
from hypothesis import given, settings, strategies
from msgspec.structs import replace

from mtfed.codec import apply_step, compute_training_encoder, hash_model, parse_model, serialize_model
from mtfed.learning.directive import get_directive
from mtfed.learning.lifecycle import create_learner
from mtfed.learning.optimizer import NesterovMomentum
from mtfed.learning.stacking import ROUND_COUNT
from mtfed.learning.state import read_state
from mtfed.protocol.base import decode, encode, hash_bytes
from mtfed.protocol.errors import RefusalReason, RoundRefusedError
from mtfed.protocol.learning import AggregationSettings, TaskSettings
from mtfed.protocol.manifest import Manifest
from mtfed.protocol.settings import Settings
from mtfed.tasks.statistics import BIAS_INPUT, flatten_statistics
from mtfed.updates.encoding import get_update_size
from mtfed.updates.segments import UpdateCodec
from mtfed.updates.sums import UpdateSum
from tests.aggregation.directives import replace_directive, replace_state
from tests.aggregation.federation import (
    LARGE_DEFINITION,
    LAYOUT,
    RARE_SITE_IDS,
    SITE_IDS,
    TASKS,
    UNCOMPRESSED,
    Federation,
    is_model_finite,
)

GOLDEN_MODEL_HASH = "694f9acacf57ba9db1032a0388549bebe4e7a343664666e63afe413bbbf63f97"
"""If this changes after a release, retained rounds no longer recompute: raise `PLAN_VERSION` too."""


def create_federation(**aggregation):
    return Federation(
        Settings(tasks=TASKS, codec=UNCOMPRESSED, aggregation=AggregationSettings(**aggregation))
    )


@pytest.fixture(scope="module")
def large_round():
    """A federation whose heads take Newton steps, and the plan and the payloads of its next round."""
    federation = Federation(definition=LARGE_DEFINITION)
    for _ in range(3):
        federation.commit_round(SITE_IDS[:8])
    plan = federation.plan_round()
    return federation, plan, federation.create_payloads(plan)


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
            * federation.create_result(plan, site_id).coefficients
            for site_id, member in plan.members.items()
            for task, count in member.label_counts.items()
        )
        model = federation.commit_payloads(
            plan,
            federation.create_payloads(plan),
            learner=create_learner(lambda _: [NesterovMomentum(0.5, learning_rate=2)]),
        ).model
        np.testing.assert_allclose(model.encoder, expected, atol=1e-3)
        velocity = 0.5 * velocity + mean_delta
        expected += 2 * (mean_delta + 0.5 * velocity)
        np.testing.assert_allclose(compute_training_encoder(LAYOUT, model), expected, atol=1e-3)


@pytest.mark.parametrize(("task", "site_ids"), [("common", SITE_IDS), ("rare", RARE_SITE_IDS)])
def test_a_training_head_follows_the_count_weighted_mean_of_its_own_deltas(task, site_ids):
    """The rare task's weights are damped, and its bias makes up for that at the mean embedding."""
    federation, expected = create_federation(unquantized_decay_ratio=0), 0
    for _ in range(2):
        plan = federation.plan_round()
        results = {site_id: federation.create_result(plan, site_id).tasks for site_id in SITE_IDS}
        row = sum(terms["head"]["bias_curvatures"] for tasks in results.values() for terms in tasks.values())
        mean_embedding = (get_directive(plan).state.embedding_norm or 1) * BIAS_INPUT * row[:-1] / row[-1]
        delta = sum(results[site_id][task]["training_delta"] for site_id in site_ids)
        delta /= plan.total_label_counts[task]
        event_counts = get_directive(plan).event_counts
        divisors = {
            name: 1 + len(sites) / plan.noise_site_counts[name] * (75 / event_counts[name]) ** 2
            for name, sites in (("common", SITE_IDS), ("rare", RARE_SITE_IDS))
        }
        gain = divisors["common"] / divisors[task]
        expected += np.append(gain * delta[:-1], delta[-1] + (1 - gain) * delta[:-1] @ mean_embedding)
        np.testing.assert_allclose(federation.commit_round().model.training_heads[task], expected, atol=1e-6)


@settings(max_examples=6)
@given(strategies.permutations(SITE_IDS), strategies.integers(1, 4), strategies.integers(0, len(SITE_IDS)))
def test_arrival_order_early_additions_and_thread_count_change_no_bit(
    large_round, site_ids, thread_count, early_count
):
    federation, plan, payloads = large_round
    state, model_hash = bytes(federation.optimizer_state), hash_model(federation.model)
    early_sum = UpdateSum(federation.layout, plan)
    early_sum.add_updates(
        federation.create_receipts(plan, {site_id: payloads[site_id] for site_id in site_ids[:early_count]}),
        lambda receipt: payloads[receipt.site_id],
    )
    # The early sum can have the update of the first site, which is not in the sealed set.
    expected = federation.aggregate_payloads(plan, {site_id: payloads[site_id] for site_id in SITE_IDS[1:]})
    actual = federation.aggregate_payloads(
        decode(encode(plan), type(plan)),
        {site_id: payloads[site_id] for site_id in site_ids if site_id != SITE_IDS[0]},
        early_sum=early_sum,
        thread_count=thread_count,
    )
    assert encode(actual.manifest) == encode(expected.manifest)
    assert (bytes(federation.optimizer_state), hash_model(federation.model)) == (state, model_hash)


def compute_golden_hash():
    """Cover a hashed matrix, whitening, the heads' Newton steps, both task types, lending and finishing."""
    tasks = TASKS | {"rare": TaskSettings(type="regression", related={"common": 0.8})}
    federation = Federation(Settings(tasks=tasks), definition=LARGE_DEFINITION)
    for _ in range(5):
        # The plan records these values, so they need not be bit-exact.
        plan = replace_directive(
            replace(federation.plan_round(), task_weights={"common": 0.75, "rare": 0.25}),
            rate=0.75,
            weight_decay=0.125,
            whitening_damping=0.25,
        )
        manifest = federation.commit_payloads(plan, federation.create_payloads(plan, SITE_IDS[:8])).manifest
    assert manifest.heads["rare"].lending_tasks == ("common",)
    state = read_state(manifest)
    federation.manifest = replace_state(
        manifest, replace(state, cycle=replace(state.cycle, phase="finishing"))
    )
    for _ in range(ROUND_COUNT):
        manifest = federation.commit_round().manifest
    assert federation.model.linear_paths["rare"].shape[0] == 1
    return manifest.model_hash


def test_the_model_has_the_golden_hash():
    assert compute_golden_hash() == GOLDEN_MODEL_HASH


def test_the_model_has_the_same_hash_without_simd_extensions(tmp_path, pytestconfig):
    script = "from tests.aggregation import test_aggregate; print(test_aggregate.compute_golden_hash())"
    overrides = {"NUMBA_CPU_NAME": "generic", "NUMBA_CPU_FEATURES": "", "NUMBA_CACHE_DIR": str(tmp_path)}
    output = subprocess.check_output(
        [sys.executable, "-c", script], env=os.environ | overrides, cwd=pytestconfig.rootpath, text=True
    )
    assert output.strip() == compute_golden_hash()


@pytest.mark.parametrize(("absent_count", "is_stale"), [(2, False), (3, True)])
def test_a_head_below_its_quorum_is_stale_and_bit_identical(absent_count, is_stale):
    federation = Federation()

    def get_head_state():
        return (
            federation.model.heads["rare"].tobytes(),
            federation.model.training_heads["rare"].tobytes(),
            read_state(federation.manifest).squared_errors["rare"],
            encode(read_state(federation.manifest).tasks["rare"]),
            read_state(federation.manifest).affinity["rare"],
        )

    for _ in range(4):
        federation.commit_round()
    fresh_state = get_head_state()
    for version in (5, 6):
        aggregate = federation.commit_round(SITE_IDS[absent_count:])
        record, survivors = aggregate.manifest.heads["rare"], tuple(RARE_SITE_IDS[absent_count:])
        for actual, fresh in zip(get_head_state(), fresh_state, strict=True):
            assert (actual == fresh) == record.is_stale == is_stale
        assert record.changed_version == (4 if is_stale else version)
        assert (record.withheld_sites, tuple(record.site_weights)) == (
            (survivors, ()) if is_stale else ((), survivors)
        )
        assert not aggregate.manifest.heads["common"].is_stale


def test_the_weights_of_a_fresh_training_head_decay_but_not_its_bias():
    federation = create_federation(unquantized_decay_ratio=0.5)
    parent = federation.commit_round().model.training_heads["rare"]
    plan = federation.plan_round()
    results = {site_id: federation.create_result(plan, site_id) for site_id in RARE_SITE_IDS}
    for result in results.values():
        result.tasks["rare"]["training_delta"] = 0
    head = federation.commit_results(plan, results).model.training_heads["rare"]
    factor = 1 - 0.5 * get_directive(plan).weight_decay
    assert factor < 1
    np.testing.assert_allclose(head, [*(factor * parent[:-1]), parent[-1]], rtol=1e-6)


def test_an_update_counts_only_for_the_heads_that_it_contains():
    federation = Federation()
    plan = federation.plan_round()
    payloads = federation.create_payloads(plan)
    for site_id in RARE_SITE_IDS[:3]:
        tasks = {"common": federation.create_result(plan, site_id).tasks["common"]}
        payloads[site_id] = federation.create_payload(plan, site_id, tasks=tasks)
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


def create_extreme_result(federation, plan, site_id, generator, magnitudes):
    result = federation.create_result(plan, site_id)
    for terms in result.tasks.values():
        flatten_statistics(terms)[:] = [
            generator.choice(magnitudes) * generator.choice([-1, 1, 1]) for _ in flatten_statistics(terms)
        ]
    factor = np.float32(min(generator.choice(magnitudes), 1))
    return dataclasses.replace(result, coefficients=factor * result.coefficients)


@pytest.mark.parametrize(
    "aggregation",
    [{}, {"learning_rate": 100, "momentum": 1, "whitening_gain": 100, "weight_decay": 1}],
)
@pytest.mark.parametrize("seed", range(8))
def test_extreme_sums_always_commit_a_finite_version_and_a_valid_manifest(seed, aggregation):
    generator = random.Random(seed)
    tasks = TASKS | {"common": TaskSettings(type="regression", std=generator.choice([1e-30, 1e30]))}
    federation = Federation(Settings(tasks=tasks, aggregation=AggregationSettings(**aggregation)))
    for counts in federation.label_counts.values():
        counts["common"] = generator.choice([1, 10**12])
    magnitudes = [0, 1e-6, 1, 10_000]
    magnitudes = magnitudes[seed : seed + 1] or magnitudes
    for _ in range(20):
        plan = federation.plan_round()
        assert decode(encode(plan), type(plan)) == plan
        results = {
            site_id: create_extreme_result(federation, plan, site_id, generator, magnitudes)
            for site_id in generator.sample(SITE_IDS, generator.randint(8, 12))
        }
        aggregate = federation.commit_results(plan, results)
        assert is_model_finite(aggregate.model)
        assert decode(encode(aggregate.manifest), Manifest) == aggregate.manifest


def test_a_round_of_256_tasks_commits():
    tasks = {f"task-{index}": TaskSettings(type="binary") for index in range(256)}
    federation = Federation(Settings(tasks=tasks), {site_id: dict.fromkeys(tasks, 1) for site_id in "ab"})
    plan = federation.plan_round()
    payloads = federation.create_payloads(plan)
    assert len(payloads["a"]) <= get_update_size(UpdateCodec.from_plan(LAYOUT, plan), tasks)
    aggregate = federation.commit_payloads(plan, payloads)
    assert parse_model(LAYOUT, serialize_model(aggregate.model)).training_heads.keys() == tasks.keys()
    assert decode(encode(aggregate.manifest), Manifest) == aggregate.manifest
