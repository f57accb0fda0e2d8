"""A round that repeats an unread one is not charged again."""

import numpy as np

from mtfed.aggregation.evaluation import add_evaluation_fields
from mtfed.model.training.budget_release import BudgetRelease, NoisySums
from tests.model import training_setup


def test_an_evaluation_that_starts_or_fails_does_not_charge_the_training_again(tmp_path):
    definition, model = training_setup.define_federation(tmp_path)
    dataset, released = training_setup.create_site_dataset(100), []

    def release_sums(sums):
        released.append(sums)
        return NoisySums(values=np.copy(sums), noise_scale=1.0, cost=1.0)

    budget = BudgetRelease(dataset.training, subject_counts={"level": 100}, release_sums=release_sums)
    trainer = training_setup.create_trainer(definition, dataset, budget=budget)
    plain = training_setup.create_directive(["level"], is_last_round_unread=True)
    for number, directive in enumerate([plain, add_evaluation_fields(plain, ["level"]), plain], start=1):
        trainer.train_round(training_setup.create_round(model, directive, round_number=number))
    assert len(released) == 1
