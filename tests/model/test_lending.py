import dataclasses

import numpy as np
import pytest

from mtfed.codec import Model
from mtfed.data.dataset import SiteDataset
from mtfed.model.evaluation import evaluate_model
from mtfed.model.lending import create_prior
from tests.model.training_setup import (
    TASKS,
    create_dataset,
    create_directive,
    create_trainer,
    define_federation,
    train_rounds,
)

COUNTS = {"level": 100_000, "trend": 60, "missing": 100_000, "days": 100_000}


@pytest.fixture(scope="module")
def lenders(tmp_path_factory):
    """A version with every head but that of "trend"."""
    definition, model = define_federation(tmp_path_factory.mktemp("lenders"))
    trainer = create_trainer(definition)
    return definition, train_rounds(definition, trainer, model, 30, names=["level", "missing", "days"])


def create_related_dataset(row_count, seed, *, sign=1):
    """Redefine "trend" as a noisy function of the signal behind "days"."""
    dataset = create_dataset(row_count, seed)
    scores = sign * (dataset.labels["days"] - 40) / 10 + np.random.default_rng(seed).normal(size=row_count)
    return dataclasses.replace(dataset, labels={"trend": (scores > 0).astype(np.float32)})


@pytest.mark.parametrize("sign", [1, -1])
def test_a_task_with_few_labels_gains_from_a_related_task_and_not_from_a_wrong_one(lenders, sign):
    definition, base = lenders
    trainer = create_trainer(definition, SiteDataset.split_at(create_related_dataset(60, 3, sign=sign), 60))
    test = create_related_dataset(3000, 4, sign=sign)

    def score_head(affinity):
        directive = create_directive(["trend"], total_label_counts=COUNTS, affinity={"trend": affinity})
        model = base
        for _ in range(15):
            head = model.heads.get("trend", 0) + trainer.train(model, directive).head_deltas["trend"]
            model = Model(encoder=base.encoder, heads={**base.heads, "trend": head})
        return evaluate_model(definition, model, TASKS, test)["trend"].auroc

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
    expected = trainer.train(base, create_directive(**fields))
    actual = trainer.train(base, create_directive(affinity={"trend": affinity}, **fields))
    assert np.array_equal(actual.encoder_delta, expected.encoder_delta)
    assert np.array_equal(actual.head_deltas["trend"], expected.head_deltas["trend"])


def test_lending_gives_no_delta_to_a_lender_and_none_without_steps(lenders):
    definition, base = lenders
    base = Model(encoder=base.encoder, heads={**base.heads, "trend": base.heads["level"]})
    directive = create_directive(
        ["trend"], total_label_counts=COUNTS, affinity={"trend": {"days": 0.9}}, training={"step_count": 0}
    )
    head_deltas = create_trainer(definition).train(base, directive).head_deltas
    assert head_deltas.keys() == {"trend"}
    assert not head_deltas["trend"].any()


def test_lending_fades_as_the_label_count_grows(lenders):
    _, base = lenders
    factors = [
        create_prior(
            "trend",
            base,
            create_directive(total_label_counts=COUNTS | {"trend": count}, affinity={"trend": {"days": 0.9}}),
        ).encoder_factor
        for count in (100, 40_000)
    ]
    assert factors == pytest.approx([0, 1], abs=0.02)
