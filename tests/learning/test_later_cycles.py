"""A later cycle trains a challenger, which users get only if a held-out comparison prefers it."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.special import expit

from mtfed.codec import hash_head, hash_model
from mtfed.data.dataset import SiteDataset
from mtfed.learning.challenger import QUORUM_TIMEOUT_ROUND_COUNT
from mtfed.learning.directive import get_state
from mtfed.learning.fits import get_cycle_state
from mtfed.learning.state import read_state
from mtfed.protocol.learning import CycleReason
from mtfed.site.configuration import Policy
from mtfed.site.privacy_budget import PrivacyBudget
from tests.learning import linear_sites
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
    split_subjects,
)

LABELS = {"value": define_value(0), "rare": define_outcome(-1, 1)}
TASKS = {"value": REGRESSION, "rare": BINARY}
HOLDOUT = create_rows(4000, LABELS, seed=1000)
CRASHED_SITES = {"site-0", "site-1", "site-2"}


def set_site(federation, index, rows):
    federation.set_dataset(f"site-{index}", SiteDataset.split_at(rows, rows.row_count * 4 // 5))


def create_sites(directory, labels=LABELS, *, site_count=3, subject_count=800, policy=None, seed=0):
    federation = create_federation(directory, {task: TASKS[task] for task in labels}, [], policy)
    for index in range(site_count):
        set_site(federation, index, create_rows(subject_count, labels, seed=seed + index))
    return federation


def create_rare_task_sites(directory):
    """Return a converged federation in which 7 of 9 sites have the task `rare`."""
    federation = create_sites(directory, site_count=7, subject_count=250)
    for index in (7, 8):
        set_site(federation, index, create_rows(250, {"value": LABELS["value"]}, seed=index))
    finish_cycle(federation)
    return federation


def hash_served_model(federation):
    return hash_model(dataclasses.replace(federation.model, challenger=None))


def run_challenger(federation, **options):
    """Run the cycle that is due, and return it. The served model must not change before a promotion."""
    served_hash = hash_served_model(federation)
    for _ in range(2):
        if federation.model.challenger is None:
            federation.run_round(**options)
    assert federation.model.challenger, "no challenger has started"
    while federation.model.challenger:
        assert hash_served_model(federation) == served_hash
        federation.run_round(**options)
    if federation.state.cycle.trains_served_model:
        finish_cycle(federation, **options)
    return federation.state.cycle


def iterate_pilot_skills(directory, monkeypatch, seed_count):
    """Yield each seed's skills of a federation that grows from a pilot, and of one with all subjects."""

    def draw_outcome(values, generator):
        return generator.random(len(values)) < expit(-2 + values[:, 0] + 1.5 * values[:, 1] * values[:, 2])

    monkeypatch.setattr(linear_sites, "CODE_COUNT", 40)
    labels, tasks = {"death": draw_outcome}, {"death": BINARY}
    datasets, holdout = (
        [create_rows(1500, labels, seed=seed) for seed in range(2)],
        create_rows(4000, labels, seed=1000),
    )
    pilot_datasets = [rows.select_rows(slice(100)) for rows in datasets]
    for seed in range(seed_count):
        control = create_federation(directory, tasks, datasets, seed=seed)
        finish_cycle(control)
        federation = create_federation(directory, tasks, pilot_datasets, seed=seed)
        finish_cycle(federation)
        for index, rows in enumerate(datasets):
            federation.set_dataset(f"site-{index:02}", split_subjects(rows))
        assert run_challenger(federation).reason is CycleReason.GROWTH
        yield [compute_skill(item, "death", holdout) for item in (federation, control)]


def test_a_federation_that_grows_from_a_pilot_scores_like_one_with_all_subjects(tmp_path, monkeypatch):
    """One seed's ratio has a standard deviation of 0.08."""
    skill, control_skill = np.mean(list(iterate_pilot_skills(tmp_path, monkeypatch, 6)), axis=0)
    assert skill > 0.9 * control_skill


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="a growth cycle reaches less than a first cycle"
)
def test_a_federation_that_grows_from_a_pilot_scores_like_one_with_all_subjects_in_any_run(
    tmp_path, monkeypatch
):
    for skill, control_skill in iterate_pilot_skills(tmp_path, monkeypatch, 16):
        assert skill > 0.9 * control_skill


def test_an_outcome_beside_precise_regressions_keeps_its_skill_with_200_codes(tmp_path, monkeypatch):
    def draw_outcome(values, generator):
        return generator.random(len(values)) < expit(-1 + 0.7 * values[:, :4].sum(1))

    monkeypatch.setattr(linear_sites, "CODE_COUNT", 200)
    labels = {f"value-{index}": define_value(index) for index in range(3)} | {"death": draw_outcome}
    datasets, holdout = (
        [create_rows(1000, labels, seed=seed) for seed in range(2)],
        create_rows(3000, labels, seed=1000),
    )
    generator, skills = np.random.default_rng(0), []
    for rows in (*datasets, holdout):
        rows.features[:, 20:] *= generator.random((rows.row_count, 180, 1)) < 0.03
    federation = create_federation(tmp_path, dict.fromkeys(labels, REGRESSION) | {"death": BINARY}, datasets)
    for _ in range(3):
        finish_cycle(federation)
        skills.append(compute_skill(federation, "death", holdout))
        assert skills[-1] > skills[0] - 0.01, skills
        federation.retraining_count += 1


def test_a_worse_challenger_is_discarded_and_starts_no_other(tmp_path):
    federation = create_sites(tmp_path)
    finish_cycle(federation)
    manifest = federation.manifest
    federation.retraining_count += 1
    while get_state(federation.open_round()).cycle.phase != "comparison":
        federation.run_round()
    federation.model.challenger.heads["value"][:-1] *= 0.7
    federation.model.challenger.linear_paths["value"][:] *= 0.7
    cycle = run_challenger(federation)
    assert cycle.outcome == "discarded"
    assert cycle.gains["value"].value < -3 * cycle.gains["value"].standard_error
    for _ in range(3):
        latest = federation.run_round()
        assert (latest.model_hash, federation.state.tasks) == (
            manifest.model_hash,
            read_state(manifest).tasks,
        )
    assert latest.heads["value"].changed_version == manifest.heads["value"].changed_version


@pytest.mark.parametrize("round_count", [6, 40], ids=["during the cycle", "after it"])
def test_revised_labels_start_a_challenger_and_are_learned(tmp_path, round_count):
    federation = create_sites(tmp_path, LABELS | {"value": define_value(2)})
    while (
        federation.manifest.version < round_count and not read_state(federation.run_round()).cycle.has_ended
    ):
        pass
    for index in range(3):
        set_site(federation, index, create_rows(800, LABELS, seed=index))
    finish_cycle(federation)
    cycle = run_challenger(federation)
    assert cycle.reason is CycleReason.SHIFT
    assert compute_skill(federation, "value", HOLDOUT) > 0.75
    manifest = [federation.run_round() for _ in range(2)][-1]
    assert read_state(manifest).cycle.has_ended
    assert manifest.heads["value"].parent_validation.r2 > 0.7


def revise_values(directory):
    """Return a converged federation whose labels of `value` have just been corrected."""
    federation = create_sites(directory, LABELS | {"value": define_value(2)}, site_count=7, subject_count=400)
    finish_cycle(federation)
    for index in range(7):
        set_site(federation, index, create_rows(400, LABELS, seed=index))
    return federation


def test_corrected_labels_reach_the_predictions_within_12_rounds_at_no_cost_to_another_task(tmp_path):
    federation = revise_values(tmp_path)
    skill, value_skills = compute_skill(federation, "rare", HOLDOUT), []
    federation.run_round()
    while not read_state(federation.run_round()).cycle.has_ended:
        assert compute_skill(federation, "rare", HOLDOUT) > skill - 0.02
        value_skills.append(compute_skill(federation, "value", HOLDOUT))
    assert min(value_skills[10:]) > 0.75
    assert {head.state for head in federation.manifest.heads.values()} == {"converged"}


def test_a_cycle_that_interrupts_an_early_promoted_one_trains_a_challenger(tmp_path):
    federation = revise_values(tmp_path)
    while federation.state.cycle.outcome != "promoted":
        federation.run_round()
    assert federation.state.cycle.phase == "training"
    federation.retraining_count += 1
    assert run_challenger(federation).reason is CycleReason.REQUEST
    assert not federation.run_round().stale_tasks


def test_no_early_promotion_changes_a_head_below_its_quorum(tmp_path):
    federation = revise_values(tmp_path)
    for _ in range(5):
        federation.run_round()
    served_hash = hash_served_model(federation)
    for index in range(3):
        del federation.label_counts[f"site-{index}"]["rare"]
    while federation.state.cycle.phase == "training":
        assert federation.run_round().stale_tasks == ("rare",)
        assert hash_served_model(federation) == served_hash
    assert federation.state.cycle.early_comparison_count == 3


def test_a_code_that_the_sites_first_export_after_a_cycle_starts_another(tmp_path):
    federation = create_sites(tmp_path)
    for index in range(3):
        rows = create_rows(800, LABELS, seed=index)
        rows.features[:, 1] = 0
        set_site(federation, index, rows)
    finish_cycle(federation)
    assert compute_skill(federation, "rare", HOLDOUT) < 0.03
    for index in range(3):
        set_site(federation, index, create_rows(800, LABELS, seed=index))
    assert run_challenger(federation).reason is CycleReason.SHIFT
    assert compute_skill(federation, "rare", HOLDOUT) > 0.12


def apply_encoder_noise(federation, noise):
    settings = federation.manifest.settings
    federation.apply_settings(replace(settings, training=replace(settings.training, encoder_noise=noise)))


@pytest.mark.parametrize("phase", ["finishing", "validation"])
def test_correcting_a_setting_that_spoiled_a_cycle_starts_another(tmp_path, phase):
    labels = {"value": lambda values, generator: values[:, 0] * values[:, 1]}
    federation, holdout = create_sites(tmp_path, labels), create_rows(2000, labels, seed=1000)
    apply_encoder_noise(federation, 1e6)
    while read_state(federation.run_round()).cycle.phase != phase:
        pass
    apply_encoder_noise(federation, 1.0)
    while not federation.state.cycle.has_ended:
        federation.run_round()
    assert compute_skill(federation, "value", holdout) < 0.1
    assert run_challenger(federation).reason is CycleReason.SETTINGS
    assert compute_skill(federation, "value", holdout) > 0.6
    apply_encoder_noise(federation, 3.0)
    assert all(read_state(federation.run_round()).cycle.has_ended for _ in range(3))


@pytest.mark.parametrize("delivered_round_count", [0, 2])
def test_a_cycle_that_completes_no_head_is_incomplete_until_the_stalled_site_returns(
    tmp_path, delivered_round_count
):
    federation = create_sites(tmp_path, site_count=1, subject_count=200)
    set_site(federation, 1, create_rows(1500, LABELS, seed=1))
    for _ in range(delivered_round_count):
        federation.run_round()
    finish_cycle(federation, absent_sites={"site-1"})
    assert get_cycle_state(federation.state, TASKS) == "incomplete"
    federation.run_round()
    finish_cycle(federation)
    assert get_cycle_state(federation.state, TASKS) == "converged"
    assert compute_skill(federation, "value", HOLDOUT) > 0.7


def test_nightly_appends_start_a_cycle_only_once_they_have_added_a_fifth(tmp_path):
    federation, datasets = create_sites(tmp_path), [create_rows(1000, LABELS, seed=seed) for seed in range(3)]

    def append_subjects(count):
        for index, rows in enumerate(datasets):
            dataset = SiteDataset(rows.select_rows(slice(count)), rows.select_rows(slice(900, None)))
            federation.set_dataset(f"site-{index}", dataset)

    append_subjects(500)
    finish_cycle(federation)
    for count in range(510, 620, 10):
        append_subjects(count)
        assert read_state(federation.run_round()).cycle.has_ended
    assert read_state(federation.run_round()).cycle.reason is CycleReason.GROWTH


def test_a_crash_of_3_of_7_sites_during_a_challenger_keeps_the_rare_head_until_they_return(tmp_path):
    federation = create_rare_task_sites(tmp_path)
    layout, skill = federation.definition.layout, compute_skill(federation, "rare", HOLDOUT)
    head_hash = hash_head(layout, federation.model, "rare")
    federation.retraining_count += 1
    for _ in range(4):
        federation.run_round()
    assert run_challenger(federation, absent_sites=CRASHED_SITES).outcome == "incomplete"

    # The next challenger continues from the incumbent, so the other task does not wait for those sites.
    cycle = run_challenger(federation, absent_sites=CRASHED_SITES)
    assert not cycle.is_restart and cycle.outcome != "incomplete"
    assert federation.manifest.stale_tasks == ("rare",)
    assert hash_head(layout, federation.model, "rare") == head_hash
    assert compute_skill(federation, "rare", HOLDOUT) > skill - 0.02


def test_a_promotion_waits_for_the_quorum_of_every_head_that_it_changes(tmp_path):
    federation = create_rare_task_sites(tmp_path)
    federation.forgetting_count += 1
    while get_state(federation.open_round()).cycle.phase != "comparison":
        federation.run_round()
    for _ in range(QUORUM_TIMEOUT_ROUND_COUNT - 1):
        federation.run_round(absent_sites=CRASHED_SITES)
        assert federation.model.challenger
    manifest = federation.run_round()
    assert [head.changed_version for head in manifest.heads.values()] == [manifest.version] * 2


def test_a_forgetting_cycle_gives_the_same_model_whatever_the_revoked_sites_data(tmp_path):
    models = []
    for seed in (3, 4):
        federation = create_sites(tmp_path, subject_count=300)
        set_site(federation, 3, create_rows(300, LABELS | {"value": define_value(seed)}, seed=seed))
        for _ in range(32):
            federation.run_round()
        del federation.label_counts["site-3"]
        federation.apply_settings(federation.manifest.settings)
        federation.forgetting_count += 1
        incumbent_hash = hash_served_model(federation)
        assert run_challenger(federation).outcome == "promoted"
        assert federation.manifest.is_forgetting
        state = federation.state
        models.append((incumbent_hash, hash_model(federation.model), state.tasks, state.affinity))
    assert models[0][0] != models[1][0] and models[0][1:] == models[1][1:]


def test_forgetting_removes_a_head_that_lacks_its_quorum_and_trains_it_once_it_has_that(tmp_path):
    federation = create_rare_task_sites(tmp_path)
    federation.forgetting_count += 1
    assert run_challenger(federation, absent_sites=CRASHED_SITES).outcome == "promoted"
    assert list(federation.model.heads) == ["value"] and federation.manifest.heads["rare"].is_untrained
    assert run_challenger(federation).reason is CycleReason.NEW_TASK
    assert compute_skill(federation, "rare", HOLDOUT) > 0.1


def test_a_migration_replaces_a_challenger_and_keeps_the_metrics_of_its_parent(tmp_path):
    federation = create_sites(tmp_path)
    finish_cycle(federation)
    tasks = federation.state.tasks
    federation.retraining_count += 1
    for _ in range(3):
        federation.run_round()
    federation.manifest, federation.model = create_migrated_version(federation, tmp_path)
    federation.definition = federation.definition.apply_specification(federation.model.specification)
    assert federation.model.challenger is None and federation.state.tasks == tasks
    assert federation.manifest.heads["value"].parent_validation.r2 > 0.7
    cycle = get_state(federation.open_round()).cycle
    assert (cycle.reason, cycle.is_restart) == (CycleReason.MIGRATION, True)


def test_sites_with_a_budget_compare_the_models_and_pay_for_it(tmp_path):
    policy = Policy(privacy_budget=PrivacyBudget(epsilon=20, round_count=80))
    federation = create_sites(tmp_path, subject_count=2000, policy=policy)
    finish_cycle(federation)
    federation.model = dataclasses.replace(
        federation.model, heads={task: 0 * head for task, head in federation.model.heads.items()}
    )
    federation.retraining_count += 1
    cycle = run_challenger(federation)
    assert (
        cycle.outcome == "promoted" and cycle.gains["value"].value > 2 * cycle.gains["value"].standard_error
    )
