"""A site whose labels are all of one class is a correct site, and its delta has an ordinary size."""

import dataclasses

import numpy as np
import pytest

from mtfed.data.dataset import SiteDataset
from tests.model.training_setup import (
    create_dataset,
    create_directive,
    create_round,
    create_trainer,
    define_federation,
)


@pytest.mark.parametrize("subject_count", [10, 100, 1000])
@pytest.mark.parametrize("label", [0, 1])
def test_a_first_delta_without_a_second_class_is_no_larger_than_one_with_it(tmp_path, subject_count, label):
    definition, model = define_federation(tmp_path)
    directive = create_directive(["level"], encoder_noise_variances={"level": 0.3})
    dataset = create_dataset(subject_count)

    def measure_delta(labels):
        training = dataclasses.replace(dataset, labels={"level": labels.astype(np.float32)})
        site = SiteDataset(training=training, validation=training.select_rows(slice(0)))
        trainer = create_trainer(definition, site, minimum_subject_count=11)
        result = trainer.train_round(create_round(model, directive, is_masked=True))
        return np.linalg.norm(result.coefficients)

    usual_norm = measure_delta(np.arange(subject_count) % 10 == 0)
    assert measure_delta(np.full(subject_count, label)) < 1.5 * usual_norm
