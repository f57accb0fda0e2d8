"""With few subjects per code, the encoder does not memorize the labels of a predictable task."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.special import expit

from mtfed.data.features import BIN_COUNT, BIN_MASKS, BIN_VALUES
from mtfed.learning.lifecycle import CycleLearner
from mtfed.site.configuration import Policy
from tests.learning import linear_sites
from tests.learning.linear_sites import (
    BINARY,
    REGRESSION,
    compute_skill,
    create_federation,
    create_migrated_version,
    create_rows,
    define_value,
    finish_cycle,
    split_subjects,
)
from tests.learning.test_weak_tasks import draw_square


def draw_outcome(values, generator):
    """Its highest skill is 0.21."""
    return generator.random(len(values)) < expit(-1 + 0.3 * values[:, :16].sum(1))


def draw_value(values, generator):
    """Its highest R² is 0.5."""
    return (values[:, 16:32].sum(1) / 4 + generator.normal(size=len(values))) / 2**0.5


LABELS = {"death": draw_outcome, "days": draw_value}
TASKS = {"death": BINARY, "days": REGRESSION}


@pytest.fixture(autouse=True)
def use_many_codes(monkeypatch):
    monkeypatch.setattr(linear_sites, "CODE_COUNT", 120)


def compute_skills(federation):
    holdout = create_rows(3000, LABELS, seed=1000)
    return [compute_skill(federation, task, holdout) for task in TASKS]


def test_an_outcome_and_a_regression_with_120_codes_generalize(tmp_path):
    federation = create_federation(tmp_path, TASKS, [create_rows(n, LABELS, seed=n) for n in (2600, 600)])
    finish_cycle(federation)
    np.testing.assert_array_less([0.12, 0.39], compute_skills(federation))


def test_a_requested_cycle_repairs_a_model_that_has_memorized_its_subjects(tmp_path):
    datasets = [create_rows(n, LABELS, seed=n) for n in (2000, 1200)]
    federation = create_federation(tmp_path, TASKS, datasets)
    # Like a model of release 0.4.2, it has neither enough decay nor finishing rounds.
    settings, learner = federation.manifest.settings, federation.learner
    federation.apply_settings(replace(settings, aggregation=replace(settings.aggregation, weight_decay=0)))
    federation.learner = CycleLearner([phase for phase in learner.phases if phase.name != "finishing"])
    finish_cycle(federation)
    assert compute_skills(federation)[0] < 0.06
    federation.apply_settings(settings)
    federation.learner = learner
    federation.retraining_count += 1
    finish_cycle(federation)
    np.testing.assert_array_less([0.12, 0.39], compute_skills(federation))


def test_a_weak_task_learns_the_codes_that_a_migration_adds(tmp_path, monkeypatch):
    tasks, labels = {"days": REGRESSION, "level": REGRESSION}, {"days": draw_value, "level": define_value(0)}
    datasets = [create_rows(1000, labels, seed=seed) for seed in range(2)]
    holdout = create_rows(2000, labels, seed=1000)
    features = create_federation(tmp_path, tasks, []).definition.features
    monkeypatch.setattr(linear_sites, "CODE_COUNT", 16)
    narrow_datasets = [dataclasses.replace(rows, features=rows.features[:, :16].copy()) for rows in datasets]
    federation = create_federation(tmp_path, tasks, narrow_datasets)
    finish_cycle(federation)
    federation.manifest, federation.model = create_migrated_version(federation, tmp_path, features)
    federation.definition = federation.definition.apply_specification(federation.model.specification)
    for index, rows in enumerate(datasets):
        federation.set_dataset(f"site-{index:02}", split_subjects(rows))
    assert compute_skill(federation, "days", holdout) < 0.01
    finish_cycle(federation)
    assert federation.state.cycle.outcome == "promoted"
    assert compute_skill(federation, "days", holdout) > 0.25


def test_an_outcome_of_few_subjects_generalizes_beside_a_task_of_many(tmp_path):
    datasets = [create_rows(6000, LABELS | {"days": define_value(40)}, seed=seed) for seed in range(2)]
    for dataset in datasets:
        dataset.labels["death"][1300:] = np.nan
    federation = create_federation(tmp_path, TASKS, datasets)
    finish_cycle(federation)
    assert compute_skills(federation)[0] > 0.12


def test_further_cycles_do_not_underfit_precise_regressions_beside_sparse_codes(tmp_path):
    def define_sum(index):
        return lambda values, generator: (
            0.4 * values[:, index:25:5].sum(1) + 0.45 * generator.normal(size=len(values))
        )

    def create_sparse_rows(subject_count, seed):
        rows = create_rows(subject_count, labels, seed=seed)
        rows.features[:, 25:] *= np.random.default_rng(seed).random((subject_count, 95, 1)) < 0.02
        return rows

    labels = {f"value-{index}": define_sum(index) for index in range(5)}
    datasets, holdout = [create_sparse_rows(400, seed) for seed in range(2)], create_sparse_rows(2000, 1000)
    federation, skills = create_federation(tmp_path, dict.fromkeys(labels, REGRESSION), datasets), []
    for _ in range(3):
        finish_cycle(federation)
        skills.append(np.mean([compute_skill(federation, task, holdout) for task in labels]))
        federation.retraining_count += 1
    assert np.mean(skills[1:]) > skills[0] - 0.015, skills


@pytest.mark.parametrize("site_size", [2400, 1200])
def test_a_square_of_a_single_result_is_learned(tmp_path, site_size):
    def create_single_results(subject_count, seed):
        rows = create_rows(subject_count, labels, seed=seed)
        for channels in (BIN_VALUES, BIN_MASKS):
            rows.features[..., channels] *= np.arange(BIN_COUNT) == 2
        return rows

    labels = LABELS | {"level": draw_square}
    datasets = [create_single_results(site_size, seed) for seed in range(2)]
    federation = create_federation(tmp_path, TASKS | {"level": REGRESSION}, datasets)
    finish_cycle(federation)
    assert compute_skill(federation, "level", create_single_results(2000, 1000)) > 0.25


@pytest.mark.parametrize(
    ("encoder", "code_count", "subject_count"),
    [("benchmarks.quality.encoders:MlpEncoder", 120, 1600), ("small", 40, 600)],
)
def test_an_outcome_generalizes_with_a_custom_encoder_or_few_codes(
    tmp_path, monkeypatch, encoder, code_count, subject_count
):
    monkeypatch.setattr(linear_sites, "CODE_COUNT", code_count)
    datasets = [create_rows(subject_count, LABELS, seed=seed) for seed in range(2)]
    federation = create_federation(
        tmp_path, TASKS, datasets, Policy(permitted_encoder=encoder), encoder=encoder
    )
    finish_cycle(federation)
    assert compute_skills(federation)[0] > 0.12
