"""Two results of one site for one round have the same noise only on the same values."""

import dataclasses

import numpy as np
import pytest

from mtfed.data.dataset import SiteDataset
from mtfed.tasks.statistics import NOISE_SCALE, flatten_statistics
from tests.model.training_setup import (
    create_directive,
    create_round,
    create_site_dataset,
    create_trainer,
    define_federation,
)
from tests.support.open_bugs import create_open_case, mark_open_bug


@pytest.fixture
def train_round(tmp_path):
    definition, model = define_federation(tmp_path)

    def train(dataset, names=("level",)):
        directive = create_directive(
            names, encoder_noise_variances=dict.fromkeys(names, 1e6), shares_validation_noise=True
        )
        trainer = create_trainer(definition, dataset, minimum_subject_count=11)
        return trainer.train_round(create_round(model, directive, has_paired_noise=False))

    return train


def list_parts(result):
    terms = result.tasks["level"]
    return [result.coefficients, flatten_statistics(terms["head"]), terms["training_delta"]]


def test_a_negligible_change_of_one_value_redraws_the_noise_of_each_part(train_round):
    dataset = create_site_dataset(100)
    first, repeated = train_round(dataset), train_round(dataset)
    assert all(map(np.array_equal, list_parts(first), list_parts(repeated)))
    assert first.tasks["level"]["validation"] == repeated.tasks["level"]["validation"]
    dataset.training.features[0] *= 1.001
    for values, other in zip(list_parts(first), list_parts(train_round(dataset)), strict=True):
        assert np.linalg.norm(values - other) > 0.1 * np.linalg.norm(values)


def test_one_more_training_subject_redraws_the_shared_noise_of_a_report(train_round):
    dataset = create_site_dataset(100)
    smaller = dataclasses.replace(dataset, training=dataset.training.select_rows(slice(99)))
    first, second = (train_round(item).tasks["level"]["validation"] for item in (dataset, smaller))
    assert first["loss_sum"] != second["loss_sum"]


@pytest.mark.parametrize("has_paired_noise", [False, True])
def test_only_a_simulation_draws_the_same_noise_for_another_base_model(tmp_path, has_paired_noise):
    definition, model = define_federation(tmp_path)
    inputs = create_round(model, create_directive(["level"]), has_paired_noise=has_paired_noise)
    first, second = (
        create_trainer(definition, create_site_dataset(100), minimum_subject_count=11).train_round(item)
        for item in (inputs, dataclasses.replace(inputs, base_model_hash="0" * 64))
    )
    assert list(map(np.array_equal, list_parts(first), list_parts(second))) == [has_paired_noise] * 3


@pytest.mark.parametrize("has_masks", [False, True])
def test_without_masks_a_repeated_round_gives_no_second_estimate(tmp_path, has_masks):
    """Under masks, only new noise covers the difference of two sums."""
    definition, model = define_federation(tmp_path)
    directive = create_directive(
        ["level"], encoder_noise_variances={"level": 1.0}, shares_validation_noise=has_masks
    )
    trainer = create_trainer(definition, create_site_dataset(100), minimum_subject_count=11)
    first, second = (
        trainer.train_round(create_round(model, directive, round_number=number, has_paired_noise=False))
        for number in (1, 2)
    )
    assert list(map(np.array_equal, list_parts(first), list_parts(second))) == [not has_masks] * 3


@mark_open_bug("all tasks share the local steps, so their deltas and the noise of those change")
def test_an_update_without_another_task_gives_no_second_estimate_of_a_training_head(train_round):
    """A site answers a round again after an edit of `allowed_tasks`."""
    dataset = create_site_dataset(100)
    first, second = (train_round(dataset, names).tasks["level"] for names in (("days", "level"), ("level",)))
    assert (
        np.array_equal(first["training_delta"], second["training_delta"])
        or not second["training_delta"].any()
    )


def measure_head_noise(trainers, model, directive, model_hashes):
    """Return the deviation of the noise in the mean of the `head` terms for each of `model_hashes`."""
    noisy, exact = (
        [
            flatten_statistics(trainer.train_round(inputs).tasks["level"]["head"])
            for item in model_hashes
            for inputs in [create_round(model, directive, base_model_hash=item, has_paired_noise=False)]
        ]
        for trainer in trainers
    )
    return np.mean(np.subtract(noisy, exact), axis=0).std()


@pytest.mark.parametrize(
    ("model_count", "site_count"),
    [
        (1, 1),
        create_open_case(9, 1, reason="each version's update has new noise on nearly the same terms"),
        create_open_case(1, 100, reason="a site cannot check how many others add their share of the noise"),
    ],
)
def test_the_coordinator_cannot_reduce_the_noise_of_an_unmasked_site(tmp_path, model_count, site_count):
    definition, model = define_federation(tmp_path)
    trainers = [
        create_trainer(definition, create_site_dataset(100), minimum_subject_count=count) for count in (11, 0)
    ]
    directive = create_directive(["level"], noise_site_counts={"level": site_count})
    model_hashes = [f"{index:064}" for index in range(model_count)]
    assert measure_head_noise(trainers, model, directive, model_hashes) > 0.75 * NOISE_SCALE


def test_the_terms_of_an_hourly_task_are_repeated_without_another_task(train_round):
    site = create_site_dataset()
    dataset = SiteDataset(
        dataclasses.replace(site.training, subject_ids=np.arange(1000) // 10), site.validation
    )
    first, second = (train_round(dataset, names).tasks["level"] for names in (("days", "level"), ("level",)))
    assert first["head"] == second["head"]
