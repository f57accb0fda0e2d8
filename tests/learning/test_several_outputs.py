"""A head with several outputs, from a task type that only this test has."""

import dataclasses

import numpy as np
import pytest

from mtfed import codec
from mtfed.data.dataset import SiteDataset
from mtfed.data.features import MEAN
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.evaluation import compute_outputs
from mtfed.protocol.learning import TaskSettings
from mtfed.site.configuration import Policy
from mtfed.site.privacy_budget import PrivacyBudget
from mtfed.tasks import TASK_TYPES, create_task_type
from mtfed.tasks.binary import BinaryTask
from tests.learning.cohort import create_federation
from tests.model.training_setup import BINARY, create_dataset

pytestmark = pytest.mark.usefixtures("single_threaded_torch")
TASKS = {"trend": BINARY, "cause": TaskSettings(type="three_classes")}


class ThreeClassTask(BinaryTask):
    output_count = 3
    output_settings = BINARY

    def split_labels(self, labels):
        return [np.where(np.isnan(labels), labels, labels == value) for value in range(3)]


def create_rows(row_count, seed):
    """Each class has its own code, so no single direction separates them."""
    dataset = create_dataset(row_count, seed)
    cause = (dataset.features[:, [0, 2, 3], MEAN] + [0.7, 0, -0.7]).argmax(1).astype(np.float32)
    return dataclasses.replace(dataset, labels={"trend": dataset.labels["trend"], "cause": cause})


@pytest.mark.parametrize(("epsilon", "minimum_auroc"), [(None, 0.95), (8, 0.8)])
def test_each_output_learns_its_own_class_under_masks_and_one_quorum(
    tmp_path, monkeypatch, epsilon, minimum_auroc
):
    monkeypatch.setitem(TASK_TYPES, "three_classes", ThreeClassTask)
    sites = {f"site-{seed}": SiteDataset.split_at(create_rows(1000, seed), 900) for seed in range(6)}
    policy = Policy(privacy_budget=epsilon and PrivacyBudget(epsilon=epsilon, round_count=11))
    federation = create_federation(tmp_path, sites, tasks=TASKS, policy=policy)
    for _ in range(10):
        assert federation.run_round().answers
    layout, test = federation.definition.layout, create_rows(2000, seed=99)
    model = codec.parse_model(layout, codec.serialize_model(federation.model))
    assert codec.split_head(model.heads["cause"]).weights.shape == (3, layout.head_size - 1)

    outputs = compute_outputs(load_encoder(federation.definition, device="cpu"), model, TASKS, test.features)
    columns = [test.labels["trend"], *create_task_type(TASKS["cause"]).split_labels(test.labels["cause"])]
    for values, labels in zip(outputs.T, columns, strict=True):
        assert create_task_type(BINARY).compute_metrics(values, labels).auroc > minimum_auroc
        assert create_task_type(BINARY).convert_outputs(values).mean() == pytest.approx(
            labels.mean(), abs=0.05
        )

    assert federation.run_round(absent_sites=list(sites)[:3]).heads["cause"].is_stale
    assert federation.model.heads["cause"].tobytes() == model.heads["cause"].tobytes()
