"""A task that the codes hardly predict ends no worse than a constant."""

import itertools

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.special import expit
from sklearn.linear_model import Ridge
from sklearn.metrics import log_loss, roc_auc_score

from mtfed.data.features import LAST
from mtfed.learning.state import read_state
from tests.learning import linear_sites
from tests.learning.cohort import VALUE_CHANNELS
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
    predict_means,
    split_subjects,
)


def draw_weak_value(values, generator):
    """Its highest R² is 0.02."""
    return 0.15 * values[:, 0] + generator.normal(size=len(values))


def draw_weak_outcome(values, generator):
    return generator.random(len(values)) < expit(-1 + 0.35 * values[:, 2])


@pytest.fixture(autouse=True)
def use_many_codes(monkeypatch):
    monkeypatch.setattr(linear_sites, "CODE_COUNT", 40)


def test_a_weak_task_of_a_small_federation_ends_no_worse_than_a_constant(tmp_path):
    labels = {"days": draw_weak_value}
    holdout = create_rows(6000, labels, seed=1000)
    for seed in range(3):
        datasets = [create_rows(count, labels, seed=count + seed) for count in (1500, 200)]
        federation = create_federation(tmp_path, {"days": REGRESSION}, datasets, seed=seed)
        finish_cycle(federation)
        assert compute_skill(federation, "days", holdout) > -0.01


def test_weak_tasks_beside_a_strong_one_beat_a_constant_at_uneven_masked_sites(tmp_path):
    labels = {"days": draw_weak_value, "death": draw_weak_outcome, "level": define_value(1)}
    tasks = {"days": REGRESSION, "death": BINARY, "level": REGRESSION}
    counts = np.geomspace(40, 800, 8).astype(int)
    federation = create_federation(tmp_path, tasks, [create_rows(n, labels, seed=n) for n in counts])
    finish_cycle(federation)
    holdout = create_rows(10_000, labels, seed=1000)
    skills = [compute_skill(federation, task, holdout) for task in tasks]
    np.testing.assert_array_less([0, 0, 0.75], skills)


def test_a_weak_task_stays_better_than_a_constant_over_further_cycles(tmp_path):
    labels = {"days": draw_weak_value}
    datasets = [create_rows(count, labels, seed=count) for count in (4000, 1000)]
    federation = create_federation(tmp_path, {"days": REGRESSION}, datasets)
    holdout = create_rows(10_000, labels, seed=2000)
    for _ in range(3):
        finish_cycle(federation)
        assert compute_skill(federation, "days", holdout) > 0
        federation.retraining_count += 1


def test_weak_labels_that_all_rows_of_a_stay_share_end_no_worse_than_a_constant(tmp_path):
    labels = {"days": draw_weak_value}
    datasets = [create_rows(250, labels, seed=seed, rows_per_subject=30) for seed in range(6)]
    federation = create_federation(tmp_path, {"days": REGRESSION}, datasets)
    finish_cycle(federation)
    assert compute_skill(federation, "days", create_rows(6000, labels, seed=1000)) > -0.01


def test_a_task_whose_labels_are_corrected_is_no_longer_held_back_as_weak(tmp_path):
    def draw_product(values, generator):
        return (values[:, 0] + values[:, 1] * values[:, 2] + 0.5 * generator.normal(size=len(values))) / 1.5

    noise = {"days": lambda values, generator: generator.normal(size=len(values))}
    labels = {"days": draw_product}
    federation = create_federation(
        tmp_path, {"days": REGRESSION}, [create_rows(2000, noise, seed=seed) for seed in range(2)]
    )
    finish_cycle(federation)
    for seed in range(2):
        federation.set_dataset(f"site-{seed:02}", split_subjects(create_rows(2000, labels, seed=seed)))
    federation.retraining_count += 1
    finish_cycle(federation)
    assert compute_skill(federation, "days", create_rows(6000, labels, seed=1000)) > 0.5


def test_a_migration_during_the_first_cycle_keeps_the_skill_of_a_rare_and_a_weak_task(tmp_path, monkeypatch):
    monkeypatch.setattr(linear_sites, "CODE_COUNT", 20)
    labels = {"rare": define_outcome(-4.3, 0), "days": draw_weak_value, "level": define_value(0)}
    tasks = {"rare": BINARY, "days": REGRESSION, "level": REGRESSION}
    datasets = [create_rows(600, labels, seed=seed) for seed in range(5)]
    federation, holdout = create_federation(tmp_path, tasks, datasets), create_rows(10_000, labels, seed=1000)

    def compute_skills():
        return np.array([compute_skill(federation, task, holdout) for task in ("rare", "days")])

    for _ in range(6):
        federation.run_round()
    expected = compute_skills()
    features = [replace(feature, unit="mg") for feature in federation.definition.features]
    federation.manifest, federation.model = create_migrated_version(federation, tmp_path, features)
    federation._optimizer_state = None
    for _ in range(3):
        federation.run_round()
        np.testing.assert_array_less(expected - 0.005, compute_skills())
    assert federation.state.cycle.reason == "migration"
    finish_cycle(federation)
    np.testing.assert_array_less(expected - 0.005, compute_skills())


def test_further_cycles_on_unchanged_data_keep_the_score(tmp_path):
    labels = {"days": lambda values, generator: 0.7 * (values[:, 0] + generator.normal(size=len(values)))}
    datasets = [create_rows(1500, labels, seed=seed) for seed in range(2)]
    federation = create_federation(tmp_path, {"days": REGRESSION}, datasets)
    holdout, skills = create_rows(6000, labels, seed=1000), []
    for _ in range(4):
        finish_cycle(federation)
        skills.append(compute_skill(federation, "days", holdout))
        federation.retraining_count += 1
    assert skills[-1] > skills[0] - 0.01, skills


def test_a_weak_task_with_hundreds_of_codes_ends_no_worse_than_a_constant(tmp_path, monkeypatch):
    monkeypatch.setattr(linear_sites, "CODE_COUNT", 600)
    labels = {"days": draw_weak_value}
    datasets = [create_rows(count, labels, seed=count) for count in (1500, 200)]
    federation = create_federation(tmp_path, {"days": REGRESSION}, datasets)
    finish_cycle(federation)
    assert compute_skill(federation, "days", create_rows(3000, labels, seed=1000)) > -0.01


def test_a_strong_task_with_hundreds_of_codes_is_not_held_back_as_weak(tmp_path, monkeypatch):
    """Pooled ridge regression has an R² of 0.34."""
    monkeypatch.setattr(linear_sites, "CODE_COUNT", 600)
    labels = {"days": lambda values, generator: 0.7 * (values[:, 0] + generator.normal(size=len(values)))}
    datasets = [create_rows(850, labels, seed=seed) for seed in range(2)]
    federation = create_federation(tmp_path, {"days": REGRESSION}, datasets)
    finish_cycle(federation)
    assert compute_skill(federation, "days", create_rows(3000, labels, seed=1000)) > 0.2


def test_the_encoder_does_not_memorize_the_few_stays_of_a_common_hourly_outcome(tmp_path):
    def create_stays(subject_count, seed):
        """The first code is the hour, and each stay is positive from a random hour on."""
        onsets = {"discharge": lambda values, generator: generator.normal(15, 10, len(values))}
        rows = create_rows(subject_count, onsets, seed=seed, rows_per_subject=30)
        hours = np.arange(rows.row_count) % 30
        rows.features[:, 0, VALUE_CHANNELS] = (hours[:, None] - 15) / 9
        rows.labels["discharge"][:] = hours > rows.labels["discharge"]
        return rows

    datasets = [create_stays(100, seed) for seed in range(5)]
    federation = create_federation(tmp_path, {"discharge": BINARY}, datasets)
    finish_cycle(federation)
    assert compute_skill(federation, "discharge", create_stays(1000, 1000)) > 0.2


def test_an_outcome_that_lasts_a_few_hours_is_not_held_back_as_weak(tmp_path):
    """A tenth of the subjects is positive, each in a fifth of its rows."""
    datasets = [
        create_rows(1000, {"sepsis": define_outcome(-2.5, 0)}, seed=seed, rows_per_subject=30)
        for seed in range(3)
    ]
    for dataset in datasets:
        dataset.labels["sepsis"][np.arange(dataset.row_count) % 30 < 24] = 0
    federation = create_federation(tmp_path, {"sepsis": BINARY}, datasets)
    finish_cycle(federation)
    holdout = create_rows(5000, {"sepsis": define_outcome(-2.5, 0)}, seed=1000)
    risks = predict_means(federation, "sepsis", holdout)
    assert roc_auc_score(holdout.labels["sepsis"], risks) > 0.7  # The true risk has 0.75.


def test_a_label_without_any_signal_ends_level_with_a_constant(tmp_path):
    labels = {"days": lambda values, generator: generator.normal(size=len(values))}
    holdout, variances = create_rows(3000, labels, seed=1000), []
    for seed in range(3):
        datasets = [create_rows(count, labels, seed=count + seed) for count in (800, 200)]
        federation = create_federation(tmp_path, {"days": REGRESSION}, datasets, seed=seed)
        finish_cycle(federation)
        variances.append(predict_means(federation, "days", holdout).var())
    assert np.mean(variances) < 0.005  # The R² is lower by this variance.


def test_an_outcome_that_no_linear_model_predicts_is_not_taken_for_memorized(tmp_path):
    def draw_outcome(values, generator):
        return generator.random(len(values)) < expit(-3 + 2 * np.abs(values[:, 1]))

    datasets = [create_rows(1500, {"death": draw_outcome}, seed=seed) for seed in range(2)]
    federation = create_federation(tmp_path, {"death": BINARY}, datasets)
    finish_cycle(federation)
    assert compute_skill(federation, "death", create_rows(3000, {"death": draw_outcome}, seed=1000)) > 0.12


def test_a_strong_hourly_outcome_of_few_stays_is_not_held_back_as_weak(tmp_path):
    def create_stays(subject_count, seed):
        """The first code varies by the hour, and the label is whether its next value is high."""
        rows, generator = (
            create_rows(subject_count, {}, seed=seed, rows_per_subject=30),
            np.random.default_rng(seed),
        )
        values = generator.normal(size=rows.row_count)
        rows.features[:, 0, VALUE_CHANNELS] = values[:, None]
        rows.labels["high"] = np.float32(values + 0.5 * generator.normal(size=rows.row_count) > 0.3)
        return rows

    federation = create_federation(tmp_path, {"high": BINARY}, [create_stays(60, seed) for seed in range(2)])
    finish_cycle(federation)
    assert compute_skill(federation, "high", create_stays(200, 1000)) > 0.45


def test_the_noise_in_the_embedding_norm_does_not_replace_a_head_by_its_training_head(tmp_path):
    labels = {"death": define_outcome(0, 0)}
    for seed in range(6):
        datasets = [create_rows(60, labels, seed=10 * seed + index) for index in range(2)]
        federation, norms = create_federation(tmp_path, {"death": BINARY}, datasets, seed=seed), []
        for _ in range(12):
            norms.append(read_state(federation.run_round()).embedding_norm)
            model = federation.model
            assert not np.array_equal(model.heads["death"][:-1], model.training_heads["death"][:-1])
        assert max(norms[2:]) < 2.5 * min(norms[2:])


def score_weak_task(directory, seed):
    """Return the skill after a cycle on 400 subjects, and that of their own mean."""
    labels = {"days": draw_weak_value}
    datasets = [create_rows(200, labels, seed=2 * seed + index) for index in range(2)]
    federation = create_federation(directory, {"days": REGRESSION}, datasets)
    finish_cycle(federation)
    holdout = create_rows(3000, labels, seed=1000)
    offset = np.mean([rows.labels["days"] for rows in datasets]) - holdout.labels["days"].mean()
    return compute_skill(federation, "days", holdout), -(offset**2) / holdout.labels["days"].var()


def test_a_weak_task_with_400_subjects_ends_no_worse_than_a_constant_in_any_sample(tmp_path):
    for seed in range(6):
        skill, constant_skill = score_weak_task(tmp_path, seed)
        assert skill > constant_skill - 0.01


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the mean of 400 subjects has a sampling error")
def test_a_weak_task_with_400_subjects_ends_no_worse_than_the_true_mean_in_any_sample(tmp_path):
    for seed in (50, *range(6)):  # Of 100 samples, the mean of sample 50 has the largest error.
        assert score_weak_task(tmp_path, seed)[0] > -0.01


def test_a_strong_task_with_200_codes_and_600_subjects_scores_like_ridge_regression(tmp_path, monkeypatch):
    monkeypatch.setattr(linear_sites, "CODE_COUNT", 200)
    labels = {"days": lambda values, generator: 0.7 * (values[:, 0] + generator.normal(size=len(values)))}
    rows, holdout = create_rows(600, labels, seed=0), create_rows(2000, labels, seed=1000)
    datasets = [rows.select_rows(slice(index, None, 2)) for index in range(2)]
    federation = create_federation(tmp_path, {"days": REGRESSION}, datasets)
    finish_cycle(federation)
    ridge = Ridge(alpha=200).fit(rows.features[..., LAST], rows.labels["days"])
    expected = ridge.score(holdout.features[..., LAST], holdout.labels["days"])
    assert compute_skill(federation, "days", holdout) > expected - 0.03


def test_many_cycles_on_unchanged_data_keep_the_score_of_a_small_federation(tmp_path):
    labels = {"days": lambda values, generator: 0.7 * (values[:, 0] + generator.normal(size=len(values)))}
    datasets = [create_rows(count, labels, seed=count) for count in (1400, 300)]
    federation = create_federation(tmp_path, {"days": REGRESSION}, datasets)
    holdout, skills = create_rows(6000, labels, seed=1000), []
    for _ in range(8):
        finish_cycle(federation)
        skills.append(compute_skill(federation, "days", holdout))
        assert skills[-1] > max(skills) - 0.01, skills
        federation.retraining_count += 1


def draw_strong_outcome(values, generator):
    return generator.random(len(values)) < expit(-1 + 0.625 * values[:, 1:17].sum(1))


def draw_square(values, generator):
    return ((values[:, 0] ** 2 - 1) / 2**0.5 + 0.5 * generator.normal(size=len(values))) / 1.118


def test_hundreds_of_codes_do_not_make_a_strong_outcome_overconfident(tmp_path, monkeypatch):
    monkeypatch.setattr(linear_sites, "CODE_COUNT", 400)
    labels = {"death": draw_strong_outcome}
    datasets = [create_rows(1350, labels, seed=seed) for seed in range(2)]
    federation = create_federation(tmp_path, {"death": BINARY}, datasets)
    finish_cycle(federation)
    holdout = create_rows(3000, labels, seed=1000)
    assert log_loss(holdout.labels["death"], predict_means(federation, "death", holdout)) < 0.52


def score_rare_nonlinear_tasks(directory, first_seed=0):
    """Return the AUROCs of four outcomes with about 50 positives. Their true risk has 0.73."""

    def draw_rare_outcome(values, generator):
        return generator.random(len(values)) < expit(-5 + 0.6 * (values[:, 0] ** 2).clip(max=5))

    labels = {f"rare-{index}": draw_rare_outcome for index in range(4)} | {"level": draw_square}
    datasets = [create_rows(600, labels, seed=first_seed + seed) for seed in range(5)]
    federation = create_federation(directory, dict.fromkeys(labels, BINARY) | {"level": REGRESSION}, datasets)
    finish_cycle(federation)
    holdout = create_rows(20_000, labels, seed=1000)
    tasks = [task for task in labels if task != "level"]
    return [roc_auc_score(holdout.labels[task], predict_means(federation, task, holdout)) for task in tasks]


def test_a_rare_task_can_get_its_evidence_from_a_u_shaped_risk(tmp_path):
    assert min(score_rare_nonlinear_tasks(tmp_path)) > 0.65


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="1 in 60 such heads lacks evidence")
def test_a_rare_task_is_not_shrunk_for_a_nonlinear_feature_that_another_task_trains(tmp_path):
    for seed in range(0, 40, 10):
        assert min(score_rare_nonlinear_tasks(tmp_path, seed)) > 0.65


def test_tasks_with_few_labels_get_their_evidence_from_a_related_task(tmp_path, monkeypatch):
    """Each has 360 labels. Its path sees little of a signal that is spread over 60 codes."""
    monkeypatch.setattr(linear_sites, "CODE_COUNT", 60)

    def define_outcome(strength):
        return lambda values, generator: (
            generator.random(len(values)) < expit(-1.5 + strength * values.sum(1) / 7.75)
        )

    strengths = {f"related-{index}": 0.9 for index in range(4)} | {f"null-{index}": 0 for index in range(4)}
    labels = {task: define_outcome(strength) for task, strength in strengths.items()}
    labels["common"] = lambda values, generator: values.sum(1) / 9 + 0.5 * generator.normal(size=len(values))
    datasets = [create_rows(1200, labels, seed=seed) for seed in range(3)]
    for dataset, task in itertools.product(datasets, strengths):
        dataset.labels[task][np.arange(1200) % 10 != 0] = np.nan
    tasks = dict.fromkeys(strengths, BINARY) | {"common": REGRESSION}
    federation = create_federation(tmp_path, tasks, datasets)
    finish_cycle(federation)
    holdout = create_rows(5000, labels, seed=1000)
    skills = [compute_skill(federation, task, holdout) for task in strengths]
    assert min(skills[:4]) > 0.02 and np.mean(skills[:4]) > 0.065, skills
    assert sum(not federation.model.is_constant(f"null-{index}") for index in range(4)) <= 1


def test_a_strong_outcome_with_100_codes_is_not_overconfident(tmp_path, monkeypatch):
    monkeypatch.setattr(linear_sites, "CODE_COUNT", 100)
    labels = {"death": draw_strong_outcome, "level": draw_square}
    datasets = [create_rows(1500, labels, seed=seed) for seed in range(2)]
    federation = create_federation(tmp_path, {"death": BINARY, "level": REGRESSION}, datasets)
    finish_cycle(federation)
    holdout = create_rows(3000, labels, seed=1000)
    risks = predict_means(federation, "death", holdout)
    assert holdout.labels["death"][risks > 0.9].mean() > 0.9


def test_several_labels_without_any_signal_end_level_with_a_constant(tmp_path, monkeypatch):
    monkeypatch.setattr(linear_sites, "CODE_COUNT", 200)
    labels = dict.fromkeys("abcd", lambda values, generator: generator.random(len(values)) < 0.4)
    datasets = [create_rows(550, labels, seed=seed) for seed in range(2)]
    federation = create_federation(tmp_path, dict.fromkeys(labels, BINARY), datasets)
    finish_cycle(federation)
    holdout = create_rows(3000, labels, seed=1000)
    assert min(compute_skill(federation, task, holdout) for task in labels) > -0.01
