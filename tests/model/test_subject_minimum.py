"""What `minimum_subject_count` does to an update, whatever the directive."""

import dataclasses

import numpy as np
import pytest
import torch

from mtfed.data.dataset import SiteDataset
from mtfed.model.training.influence import clip_errors, estimate_selection_bias
from mtfed.model.training.sampling import RowSampler
from mtfed.model.training.targets import compute_encoder_targets
from mtfed.site.configuration import Policy
from mtfed.site.rounds.admission import admit_tasks
from mtfed.tasks.statistics import NOISE_SCALE, flatten_statistics
from tests.model.training_setup import (
    TASKS,
    create_dataset,
    create_directive,
    create_round,
    create_trainer,
    define_federation,
    train_round,
    train_rounds,
)

HEAD_SUBJECT_LIMIT = 4096


def create_skewed_dataset():
    """Subject 0 has 300 positive rows, and 11 others have one each."""
    dataset = create_dataset(3 * HEAD_SUBJECT_LIMIT)
    dataset = dataclasses.replace(dataset, subject_ids=np.maximum(dataset.subject_ids - 299, 0))
    dataset.labels["level"][:] = dataset.subject_ids < 12
    dataset.labels["days"][dataset.subject_ids >= 30] = np.nan
    return dataset


def count_smallest_class(dataset, rows):
    labels = dataset.labels
    masks = (labels["level"][rows] == 0, labels["level"][rows] == 1, ~np.isnan(labels["days"][rows]))
    return min(len(set(dataset.subject_ids[rows[mask]])) for mask in masks)


def train_with_minimum(directory, dataset, minimum, *, is_masked=False, **directive_fields):
    definition, model = define_federation(directory)
    site = SiteDataset.split_at(dataset, dataset.row_count)
    trainer = create_trainer(definition, site, minimum_subject_count=minimum)
    # A share of the noise that is negligible.
    directive = create_directive(noise_site_counts=dict.fromkeys(dataset.labels, 10**12), **directive_fields)
    return definition, trainer.train_round(create_round(model, directive, is_masked=is_masked))


@pytest.mark.parametrize(("step_count", "batch_size"), [(1, 1), (3, 1), (200, 1), (10, 32)])
def test_every_sample_has_the_minimum_of_each_class_before_it_may_stop(step_count, batch_size):
    dataset, tasks = create_skewed_dataset(), {"level": 0.0, "days": 1.0}
    sampler = RowSampler(dataset, HEAD_SUBJECT_LIMIT)
    for generator in np.random.default_rng(0).spawn(10):
        batches = sampler.draw_batches(
            tasks, generator, step_count=step_count, minimum_batch_size=batch_size, minimum_subject_count=11
        )
        assert len(batches.steps) == step_count
        assert count_smallest_class(dataset, batches.sample.rows[: batches.required_draw_count]) == 11
        assert (
            count_smallest_class(
                dataset, sampler.draw_head_sample(dict.fromkeys(tasks, 0), generator, 11).rows
            )
            >= 11
        )


def test_the_added_positives_do_not_bias_the_prevalence():
    dataset = create_dataset(3 * HEAD_SUBJECT_LIMIT)
    dataset.labels["level"][:] = dataset.subject_ids < 12
    sampler = RowSampler(dataset, HEAD_SUBJECT_LIMIT)
    samples = [
        sampler.draw_head_sample({"level": 1}, item, 11) for item in np.random.default_rng(0).spawn(100)
    ]
    means = [
        np.average(dataset.labels["level"][sample.rows], weights=sample.weights[:, 0]) for sample in samples
    ]
    assert np.mean(means) == pytest.approx(12 / dataset.row_count, rel=0.05)


@pytest.mark.parametrize(
    ("positive_count", "is_admitted"), [(0, False), (10, False), (11, True), (61, True), (62, False)]
)
def test_a_binary_task_needs_the_minimum_in_both_classes(positive_count, is_admitted):
    dataset = create_dataset(72 * 5)
    dataset = dataclasses.replace(dataset, subject_ids=dataset.subject_ids // 5)
    dataset.labels["level"][:] = dataset.subject_ids < positive_count
    admission = admit_tasks(Policy(), dataset, {})
    assert admission.masked_only_tasks.keys() == (set() if is_admitted else {"level"})
    assert "level" in admission.label_counts and not admission.explanations
    admission = admit_tasks(Policy(class_minimum_scope="site"), dataset, {})
    assert ("level" in admission.label_counts) == is_admitted != ("level" in admission.explanations)
    assert admission.label_counts["days"] == 72
    assert "level" in admit_tasks(Policy(minimum_subject_count=0), dataset, {}).label_counts


def test_clipping_bounds_the_share_of_a_subject_with_many_rows_and_changes_no_other():
    subject_ids = np.maximum(np.arange(400) - 299, 0)
    errors = torch.from_numpy(np.random.default_rng(0).uniform(size=400)).float()
    clipped = clip_errors(errors, torch.full((400,), 1 / 400), subject_ids, 11)
    squares = np.bincount(subject_ids, clipped.numpy()) ** 2
    assert squares[0] / squares.sum() == pytest.approx(1 / 11, rel=1e-4)
    assert torch.equal(clipped[300:], errors[300:])


def test_clipping_keeps_the_prevalence_of_a_binary_task(tmp_path):
    dataset = create_dataset(600)
    dataset = dataclasses.replace(dataset, subject_ids=dataset.subject_ids // 10)
    # 6 subjects are positive in 10 rows, and 20 in one.
    dataset.labels["level"][:] = (dataset.subject_ids < 6) | np.isin(np.arange(600), np.arange(60, 260, 10))
    definition, model = define_federation(tmp_path)
    trainer = create_trainer(definition, SiteDataset.split_at(dataset, 600), minimum_subject_count=11)
    context = trainer._create_context(create_round(model, create_directive(["level"])))
    sample = context.sampler.draw_head_sample({"level": 1}, np.random.default_rng(0), 11)
    targets = compute_encoder_targets(context, sample, None)
    assert targets[dataset.subject_ids[sample.rows] < 6].max() < 0.9
    assert np.average(targets[:, 0], weights=sample.weights[:, 0]) == pytest.approx(
        np.average(dataset.labels["level"][sample.rows], weights=sample.weights[:, 0]), rel=0.01
    )


def test_a_regression_outlier_dominates_neither_the_head_nor_the_report(tmp_path):
    regular, with_outlier = create_dataset(72), create_dataset(72)
    with_outlier.labels["days"][0] = 240

    def measure_changes(minimum):
        first, second = (
            train_with_minimum(tmp_path, data, minimum)[1].tasks["days"] for data in (regular, with_outlier)
        )
        change = np.linalg.norm(second["training_delta"] - first["training_delta"])
        return change, second["squared_error_sum"] / first["squared_error_sum"]

    (unclipped_change, unclipped_ratio), (change, ratio) = measure_changes(0), measure_changes(11)
    assert change < unclipped_change / 3 and ratio < 1.5 and unclipped_ratio > 5


@pytest.mark.parametrize(
    ("carrier_count", "minimum", "is_trained"), [(1, 11, False), (11, 11, True), (1, 0, True)]
)
def test_the_weights_of_a_rare_code_do_not_change(tmp_path, carrier_count, minimum, is_trained):
    dataset = create_dataset(200)
    dataset = dataclasses.replace(dataset, subject_ids=np.maximum(dataset.subject_ids - 50, 0))
    dataset.features[dataset.subject_ids >= carrier_count, 2] = 0
    definition, result = train_with_minimum(tmp_path, dataset, minimum)
    slices = {spec.name: indexes for spec, indexes in definition.layout.iterate_slices()}
    by_code = result.coefficients[slices["input_weight"]].reshape(len(definition.features), -1)
    assert by_code.any(axis=1).tolist() == [True, True, is_trained, True]


def test_the_selection_bias_is_that_of_the_sites_that_pass_the_minimum():
    counts = np.random.default_rng(0).binomial(400, 0.03, size=200_000)
    bias = estimate_selection_bias(predicted_count=12, subject_count=400, minimum_subject_count=11)
    assert bias == pytest.approx(counts[counts >= 11].mean() / 12, rel=0.01)
    unselected = estimate_selection_bias(predicted_count=80, subject_count=400, minimum_subject_count=11)
    assert unselected == pytest.approx(1)


@pytest.mark.parametrize("site_count", [1, 100])
def test_the_sites_shares_of_a_heads_noise_add_up_to_the_noise_scale(tmp_path, site_count):
    definition, model = define_federation(tmp_path)
    trainer = create_trainer(definition, minimum_subject_count=11)
    noisy, exact = (
        train_round(trainer, model, noise_site_counts=dict.fromkeys(TASKS, count)).tasks
        for count in (site_count, 10**12)
    )
    noise = [
        flatten_statistics(noisy[task]["head"]) - flatten_statistics(exact[task]["head"]) for task in TASKS
    ]
    assert np.std(noise) * site_count**0.5 == pytest.approx(NOISE_SCALE, rel=0.1)


def test_a_regression_outlier_is_limited_under_masks(tmp_path):
    def train_with_label(label):
        dataset = create_dataset(72)
        dataset.labels["days"][0] = label
        state = {"squared_errors": dict.fromkeys(TASKS, 0.25)}
        return train_with_minimum(tmp_path, dataset, 11, is_masked=True, **state)[1]

    regular, first, second = map(train_with_label, (40, 100, 140))
    assert second.tasks["days"]["squared_error_sum"] < 1.01 * first.tasks["days"]["squared_error_sum"]
    distances = [np.linalg.norm(first.coefficients - other.coefficients) for other in (regular, second)]
    assert distances[1] < distances[0] / 3


@pytest.mark.parametrize("minimum", [0, 11])
def test_the_encoders_noise_changes_its_delta_unless_the_minimum_is_off(tmp_path, minimum):
    exact, noisy = (
        train_with_minimum(
            tmp_path, create_dataset(200), minimum, encoder_noise_variances=dict.fromkeys(TASKS, variance)
        )[1].coefficients
        for variance in (0, 4)
    )
    relative_change = np.linalg.norm(noisy - exact) / np.linalg.norm(exact)
    assert relative_change > 0.5 if minimum else relative_change == 0


def test_an_unmasked_report_is_the_same_in_every_round_so_averaging_removes_no_noise(tmp_path):
    definition, model = define_federation(tmp_path)
    trainer, baselines = create_trainer(definition, minimum_subject_count=11), {}
    rounds = [
        create_round(model, create_directive(), round_number=number, subspace=None, baselines=baselines)
        for number in range(1, 11)
    ]
    reports = {trainer.train_round(inputs).tasks["level"].tobytes() for inputs in rounds}
    assert len(reports) == 1 and any(*reports)


def test_the_encoders_noise_covers_directions_that_no_row_of_the_site_has(tmp_path):
    """Noise in the errors alone would lie in the span of the site's 8 rows."""
    definition, _ = define_federation(tmp_path)
    spec, indexes = next(
        item
        for item in definition.layout.iterate_slices()
        if "projection" in item[0].name and item[0].is_quantized
    )
    exact, noisy = (
        train_with_minimum(
            tmp_path,
            create_dataset(8),
            11,
            is_masked=True,
            training={"dropout_rate": 0},
            encoder_noise_variances=dict.fromkeys(TASKS, variance),
        )[1]
        .coefficients[indexes]
        .reshape(spec.shape)
        for variance in (0, 4)
    )
    noise = noisy - exact
    directions = np.linalg.svd(exact, full_matrices=False)[0][:, : len(TASKS)]
    assert np.linalg.norm(noise) > np.linalg.norm(exact) / 2
    assert np.linalg.norm(directions.T @ noise) < np.linalg.norm(noise) / 5


def test_a_subject_with_many_rows_is_drawn_at_most_its_expected_number_of_times_rounded_up():
    subject_ids = np.maximum(np.arange(2300) - 299, 0)[::-1]
    sampler = RowSampler(dataclasses.replace(create_dataset(2300), subject_ids=subject_ids))
    counts = [
        (subject_ids[batches.sample.rows] == 0).sum()
        for generator in np.random.default_rng(0).spawn(200)
        for batches in [
            sampler.draw_batches(
                {"level": 1.0}, generator, step_count=4, minimum_batch_size=32, minimum_subject_count=0
            )
        ]
    ]
    assert set(counts) == {1, 2} and np.mean(counts) == pytest.approx(1024 * 3 / 2003, abs=0.1)


@pytest.mark.parametrize("encoder", ["small", "Plain"])
def test_a_subject_with_extreme_features_moves_the_encoder_no_more_than_an_ordinary_one(tmp_path, encoder):
    definition, model = define_federation(tmp_path, encoder)
    model = train_rounds(definition, create_trainer(definition), model, 2, names=("level",))
    directive = create_directive(["level"], training={"dropout_rate": 0.0})

    def compute_delta(factor, label):
        dataset = create_dataset(300)
        dataset.features[0] *= factor
        dataset.labels["level"][0] = label
        trainer = create_trainer(definition, SiteDataset.split_at(dataset, 300), minimum_subject_count=11)
        return trainer.train_round(create_round(model, directive, is_masked=True)).coefficients

    ordinary, extreme = (
        np.linalg.norm(compute_delta(factor, 1) - compute_delta(factor, 0)) for factor in (1, 20)
    )
    assert extreme < 2 * ordinary
