"""No split into sites and no learning rate makes training diverge."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from mtfed.data.dataset import SiteDataset
from mtfed.learning.directive import get_directive, get_state
from mtfed.learning.fits import follows_encoder
from mtfed.learning.lifecycle import create_learner
from mtfed.learning.optimizer import NesterovMomentum
from mtfed.learning.state import read_state
from tests.aggregation.directives import convert_to_release_state
from tests.learning.linear_sites import (
    BINARY,
    REGRESSION,
    compute_skill,
    create_federation,
    create_migrated_version,
    create_rows,
    define_outcome,
    define_value,
    finish_cycle,
)

LABELS = {f"value-{index}": define_value(index) for index in range(6)}
TASKS = dict.fromkeys(LABELS, REGRESSION)
HOLDOUT = create_rows(3000, LABELS, seed=1000)


def create_sites(directory, site_count, subject_count, *, seed=0):
    datasets = [create_rows(subject_count, LABELS, seed=index) for index in range(site_count)]
    return create_federation(directory, TASKS, datasets, seed=seed)


def create_validating_sites(directory):
    federation = create_sites(directory, 0, 0)
    for index in range(3):
        federation.set_dataset(
            f"site-{index}", SiteDataset.split_at(create_rows(1200, LABELS, seed=index), 1000)
        )
    return federation


def compute_lowest_r2(federation):
    return min(compute_skill(federation, task, HOLDOUT) for task in TASKS)


def test_every_version_of_six_regression_tasks_at_small_sites_beats_a_constant(tmp_path):
    federation, scores = create_sites(tmp_path, 20, 200), []
    while not read_state(federation.run_round()).cycle.has_ended:
        scores.append(compute_lowest_r2(federation))
    assert min(scores[1:]) > 0.5 and scores[-1] > 0.77


@pytest.mark.parametrize(
    ("table", "key", "value"),
    [("training", "learning_rate", 0.4), ("aggregation", "learning_rate", 100)],
)
def test_a_federation_recovers_from_a_cycle_at_a_hundred_times_the_rate(tmp_path, table, key, value):
    federation = create_sites(tmp_path, 3, 1000)
    settings = federation.run_round().settings
    federation.apply_settings(replace(settings, **{table: replace(getattr(settings, table), **{key: value})}))
    finish_cycle(federation)
    federation.apply_settings(settings)
    federation.retraining_count += 1
    finish_cycle(federation)
    assert compute_lowest_r2(federation) > 0.75


OUTCOMES = {
    f"outcome-{index}": lambda values, generator, index=index: define_outcome(index - 4, index)(
        2 * values, generator
    )
    for index in range(3)
}


def create_outcome_sites(directory):
    datasets = [create_rows(2500, OUTCOMES, seed=seed) for seed in range(2)]
    return create_federation(directory, dict.fromkeys(OUTCOMES, BINARY), datasets)


def assert_outcomes_recover(federation):
    federation.retraining_count += 1
    finish_cycle(federation)
    holdout = create_rows(4000, OUTCOMES, seed=1000)
    skills = [compute_skill(federation, task, holdout) for task in OUTCOMES]
    np.testing.assert_array_less([0.15, 0.26, 0.32], skills)


def test_binary_heads_recover_from_a_first_cycle_at_a_high_local_rate(tmp_path):
    federation = create_outcome_sites(tmp_path)
    settings = federation.manifest.settings
    training = replace(settings.training, learning_rate=100 * settings.training.learning_rate)
    federation.apply_settings(replace(settings, training=training))
    finish_cycle(federation)
    federation.apply_settings(settings)
    assert_outcomes_recover(federation)


@pytest.mark.parametrize(("field", "factor", "offset"), [("heads", 20, 0), ("training_heads", 1, -100)])
def test_saturated_binary_heads_recover_without_validation_subjects(tmp_path, field, factor, offset):
    federation = create_outcome_sites(tmp_path)
    finish_cycle(federation)
    heads = {task: np.float32(factor) * head for task, head in getattr(federation.model, field).items()}
    for head in heads.values():
        head[-1] += offset
    federation.model = dataclasses.replace(federation.model, **{field: heads})
    assert_outcomes_recover(federation)


def measure_upgrade_drop(directory, version, *, seed=0, pending_gain=None, has_migration=False):
    """Return the largest fall of the lowest R² after an upgrade from release 0.2.0 at `version`."""
    federation = create_sites(directory, 2, 2000, seed=seed)
    for index in range(version):
        if pending_gain and index == version - 1:
            federation.learner = create_learner(lambda _: [NesterovMomentum(0, learning_rate=pending_gain)])
        federation.run_round()
    federation.learner = create_learner()
    federation.manifest = convert_to_release_state(federation.manifest, has_head_states=False)
    federation._optimizer_state = None
    if has_migration:
        features = [replace(feature, unit="mg") for feature in federation.definition.features]
        federation.manifest, federation.model = create_migrated_version(federation, directory, features)
    scores = [compute_lowest_r2(federation)]
    for _ in range(4):
        federation.run_round()
        scores.append(compute_lowest_r2(federation))
    return scores[0] - min(scores)


@pytest.mark.parametrize("version", [2, 6])
def test_an_early_upgrade_from_a_release_without_head_states_lowers_no_score(tmp_path, version):
    assert measure_upgrade_drop(tmp_path, version) < 0.1


def test_an_early_upgrade_keeps_the_scores_with_any_seed(tmp_path):
    for seed in range(5):
        for version in (2, 6):
            assert measure_upgrade_drop(tmp_path, version, seed=seed) < 0.02


def test_an_early_upgrade_keeps_the_scores_although_the_pending_change_has_no_trust_radius(tmp_path):
    assert measure_upgrade_drop(tmp_path, 3, pending_gain=20) < 0.02


def test_an_early_upgrade_keeps_the_scores_if_a_migration_precedes_its_first_round(tmp_path):
    assert measure_upgrade_drop(tmp_path, 3, pending_gain=20, has_migration=True) < 0.02


@pytest.mark.parametrize("cause", ["upgrade", "request"])
def test_a_model_whose_weights_have_exploded_is_trained_anew(tmp_path, cause):
    federation = create_validating_sites(tmp_path)
    for _ in range(4):
        federation.run_round()
    noise = np.random.default_rng(0).normal(0, 3, len(federation.model.encoder)).astype(np.float32)
    federation.model = dataclasses.replace(federation.model, encoder=federation.model.encoder + noise)
    finish_cycle(federation)
    assert compute_lowest_r2(federation) < -1000
    if cause == "upgrade":
        federation.manifest = convert_to_release_state(federation.manifest, has_head_states=False)
    federation.retraining_count += cause == "request"
    finish_cycle(federation)
    assert read_state(federation.manifest).cycle.outcome == "promoted"
    assert compute_lowest_r2(federation) > 0.75


def test_a_moderately_diverged_model_of_release_020_is_trained_anew(tmp_path):
    for noise_scale in (0.44, 0.4, 0.48):  # With a single scale, enough heads can fail by chance.
        assert recover_from_weight_noise(tmp_path, noise_scale) > 0.75


def recover_from_weight_noise(tmp_path, noise_scale):
    """Return the lowest R² after an upgrade from release 0.2.0, whose encoder has noise of `noise_scale`."""
    federation = create_validating_sites(tmp_path)
    for _ in range(4):
        federation.run_round()
    noise = np.random.default_rng(0).normal(0, noise_scale, len(federation.model.encoder)).astype(np.float32)
    federation.model = dataclasses.replace(federation.model, encoder=federation.model.encoder + noise)
    finish_cycle(federation)
    federation.manifest = convert_to_release_state(federation.manifest, has_head_states=False)
    finish_cycle(federation)
    return compute_lowest_r2(federation)


@pytest.mark.parametrize("round_count", [0, 1, 2])
def test_a_migration_after_an_upgrade_does_not_prevent_the_restart_of_a_diverged_model(tmp_path, round_count):
    """`round_count` rounds of the new release precede the migration, and one head misses them."""
    federation, stale_task = create_validating_sites(tmp_path), next(iter(TASKS))
    for _ in range(4):
        settings = federation.run_round().settings
    federation.manifest = convert_to_release_state(federation.manifest, has_head_states=False)
    federation.apply_settings(replace(settings, tasks=TASKS | {stale_task: replace(REGRESSION, quorum=4)}))
    for _ in range(round_count):
        federation.run_round()
    federation.manifest, federation.model = create_migrated_version(federation, tmp_path)
    assert get_state(federation.open_round()).cycle.is_restart


@pytest.mark.parametrize("version", [1, 4, 12])
def test_a_migration_keeps_the_rate_of_the_first_cycle_or_starts_a_challenger_late_in_it(tmp_path, version):
    federation = create_sites(tmp_path, 2, 1000)
    for _ in range(version):
        federation.run_round()
    rate = get_directive(federation.open_round()).rate
    federation.manifest, federation.model = create_migrated_version(federation, tmp_path)
    directive = get_directive(federation.open_round())
    if version < 12:
        assert directive.state.incumbent is None and directive.rate == pytest.approx(rate, rel=0.01)
    else:
        assert directive.cycle.is_restart and directive.state.incumbent.tasks.keys() == TASKS.keys()
        assert not any(follows_encoder(directive.state.incumbent, task) for task in TASKS)


@pytest.mark.parametrize("stale_round_count", [4, 20])
def test_a_diverged_model_recovers_although_some_heads_miss_the_start_of_its_challenger(
    tmp_path, stale_round_count
):
    federation, stale_tasks = create_validating_sites(tmp_path), list(TASKS)[:2]
    for _ in range(4):
        settings = federation.run_round().settings
    model, generator = federation.model, np.random.default_rng(0)
    heads = {task: generator.normal(0, 1e4, len(head)).astype("f4") for task, head in model.heads.items()}
    encoder = model.encoder + generator.normal(0, 3, len(model.encoder)).astype(np.float32)
    federation.model = dataclasses.replace(model, encoder=encoder, heads=heads, training_heads=heads)
    finish_cycle(federation)
    tasks = TASKS | dict.fromkeys(stale_tasks, replace(REGRESSION, quorum=4))
    federation.apply_settings(replace(settings, tasks=tasks))
    federation.retraining_count += 1
    for _ in range(stale_round_count):
        federation.run_round()
    tasks = TASKS | dict.fromkeys(stale_tasks, replace(REGRESSION, quorum=2))
    federation.apply_settings(replace(settings, tasks=tasks))
    for _ in range(2):
        finish_cycle(federation)
    assert compute_lowest_r2(federation) > 0.75


@pytest.mark.parametrize("task_count", [1, 3, 6])
def test_some_heads_that_are_far_worse_than_a_constant_recover_in_the_next_cycle(tmp_path, task_count):
    federation, generator = create_validating_sites(tmp_path), np.random.default_rng(0)
    for _ in range(10):
        federation.run_round()
    heads = dict(federation.model.heads)
    for task in list(TASKS)[:task_count]:
        heads[task] = generator.normal(0, 1e4, len(heads[task])).astype(np.float32)
    federation.model = dataclasses.replace(federation.model, heads=heads)
    finish_cycle(federation)
    federation.retraining_count += 1
    finish_cycle(federation)
    assert compute_lowest_r2(federation) > 0.75


@pytest.mark.parametrize("has_outage", [False, True])
def test_a_request_after_a_change_of_labels_keeps_the_other_tasks(tmp_path, has_outage):
    federation, changed_tasks = create_validating_sites(tmp_path), list(TASKS)[:2]
    finish_cycle(federation)
    kept_tasks, settings = list(TASKS)[2:], federation.manifest.settings
    for index in range(3):
        rows = create_rows(1200, LABELS, seed=index)
        for task in changed_tasks:
            rows.labels[task][:] += 2
        federation.set_dataset(f"site-{index}", SiteDataset.split_at(rows, 1000))
    if has_outage:
        tasks = TASKS | dict.fromkeys(kept_tasks, replace(REGRESSION, quorum=4))
        federation.apply_settings(replace(settings, tasks=tasks))
    for _ in range(8):
        federation.retraining_count = min(federation.retraining_count + 1, 2)
        federation.run_round()
        assert min(compute_skill(federation, task, HOLDOUT) for task in kept_tasks) > 0.7


def test_heads_that_are_a_hundred_times_too_large_recover_within_a_cycle(tmp_path):
    federation = create_sites(tmp_path, 3, 1000)
    for _ in range(4):
        federation.run_round()
    model = federation.model
    heads = {task: np.float32(100) * head for task, head in model.heads.items()}
    federation.model = dataclasses.replace(model, heads=heads)
    finish_cycle(federation)
    assert compute_lowest_r2(federation) > 0.75
