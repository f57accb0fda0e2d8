import dataclasses

import numpy as np
import pytest

from mtfed.codec import Model
from mtfed.data.dataset import SiteDataset
from mtfed.model.evaluation import evaluate_model
from mtfed.protocol.learning import TaskSettings
from tests.model.training_setup import (
    TASKS,
    create_dataset,
    create_trainer,
    define_federation,
    train_round,
    train_rounds,
)

COUNTS = {"level": 100_000, "trend": 60, "missing": 100_000, "days": 100_000}


@pytest.fixture(scope="module")
def lenders(tmp_path_factory):
    """A version with every head but that of "trend"."""
    definition, model = define_federation(tmp_path_factory.mktemp("lenders"))
    trainer = create_trainer(definition)
    model = train_rounds(definition, trainer, model, 30, names=["level", "missing", "days"])
    return definition, Model(model.encoder, model.heads)


def create_related_dataset(row_count, seed, *, sign=1):
    """Redefine "trend" as a noisy function of the signal behind "days"."""
    dataset = create_dataset(row_count, seed)
    scores = sign * (dataset.labels["days"] - 40) / 10 + np.random.default_rng(seed).normal(size=row_count)
    return dataclasses.replace(dataset, labels={"trend": (scores > 0).astype(np.float32)})


@pytest.mark.parametrize("sign", [1, -1])
def test_a_task_with_few_labels_gains_from_a_related_task_and_not_from_a_wrong_one(lenders, sign):
    definition, base = lenders
    datasets = [
        SiteDataset.split_at(create_related_dataset(60, seed, sign=sign), 60) for seed in range(5, 11)
    ]
    test = create_related_dataset(3000, 4, sign=sign)

    def score_head(affinity):
        fields = {
            "total_label_counts": COUNTS,
            "affinity": {"trend": affinity},
            "training": {"step_count": 0},
        }
        models = [
            train_rounds(definition, create_trainer(definition, dataset), base, 10, names=["trend"], **fields)
            for dataset in datasets
        ]
        return np.mean([evaluate_model(definition, model, TASKS, test)["trend"].auroc for model in models])

    assert score_head({"days": 0.9 * sign}) > 0.015 + max(score_head({}), score_head({"missing": 0.9}))


@pytest.mark.parametrize(
    ("affinity", "strength"),
    [({"days": 0.25, "level": -0.25}, 1), ({"days": 0.9}, 0)],
    ids=["unrelated", "off"],
)
def test_without_a_lender_training_is_bit_identical_to_no_affinity(lenders, affinity, strength):
    definition, base = lenders
    trainer = create_trainer(definition)
    fields = {"total_label_counts": COUNTS, "training": {"lending_strength": strength}}
    expected = train_round(trainer, base, **fields)
    actual = train_round(trainer, base, affinity={"trend": affinity}, **fields)
    assert np.array_equal(actual.encoder_delta, expected.encoder_delta)
    assert np.array_equal(actual.heads["trend"].delta, expected.heads["trend"].delta)


def test_lending_gives_no_delta_to_a_lender(lenders):
    definition, base = lenders
    trainer = create_trainer(definition)
    expected = train_round(trainer, base, total_label_counts=COUNTS)
    actual = train_round(trainer, base, total_label_counts=COUNTS, affinity={"trend": {"days": 0.9}})
    assert [
        name for name in TASKS if not np.array_equal(actual.heads[name].delta, expected.heads[name].delta)
    ] == ["trend"]


@pytest.mark.parametrize("sign", [1, -1])
def test_a_declared_relation_ranks_a_task_that_has_no_positive_yet(lenders, sign):
    definition, base = lenders
    dataset = dataclasses.replace(create_dataset(20), labels={"trend": np.zeros(20, np.float32)})
    model = train_rounds(
        definition,
        create_trainer(definition, SiteDataset.split_at(dataset, 20)),
        base,
        5,
        names=["trend"],
        tasks=TASKS | {"trend": TaskSettings(type="binary", related={"days": 0.9 * sign})},
        total_label_counts=COUNTS | {"trend": 20},
        affinity={"trend": {"days": 0.9 * sign}},
        training={"step_count": 0},
    )
    test = create_related_dataset(3000, 4, sign=sign)
    assert evaluate_model(definition, model, TASKS, test)["trend"].auroc > 0.75


def test_lending_fades_as_the_label_count_grows(lenders):
    definition, base = lenders
    trainer = create_trainer(definition)

    def measure_influence(label_count):
        counts = {"days": 10**9, "trend": label_count}
        without_lender, with_lender = (
            train_round(trainer, base, total_label_counts=counts, affinity={"trend": row})
            .heads["trend"]
            .delta
            for row in ({}, {"days": 0.9})
        )
        return np.linalg.norm(with_lender - without_lender) / np.linalg.norm(without_lender)

    assert measure_influence(10**6) < min(0.02, measure_influence(100) / 10)
