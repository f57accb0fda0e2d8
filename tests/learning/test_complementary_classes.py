"""A multiclass task trains if the sites together have enough subjects of each class."""

import contextlib

import numpy as np
import pytest

from mtfed.protocol.errors import RoundRefusedError
from mtfed.protocol.learning import TaskSettings
from tests.learning.linear_sites import REGRESSION, create_federation, create_rows, define_value

TASKS = {"ward": TaskSettings(type="multiclass", classes=("a", "b", "c")), "days": REGRESSION}


def define_class(absent_class):
    def draw_classes(values, generator):
        scores = values[:, :3] + generator.gumbel(size=(len(values), 3))
        return np.where(np.arange(3) == absent_class, -np.inf, scores).argmax(axis=1)

    return draw_classes


def train_classes(directory, absent_classes):
    """Return the task's `HeadRecord` after four rounds."""
    datasets = [
        create_rows(300, {"ward": define_class(absent_class), "days": define_value(3)}, seed=seed)
        for seed, absent_class in enumerate(absent_classes)
    ]
    federation = create_federation(directory, TASKS, datasets)
    for _ in range(4):
        with contextlib.suppress(RoundRefusedError):
            federation.run_round()
    return federation.manifest.heads["ward"]


@pytest.mark.parametrize("absent_classes", [[None] * 6, [0, 1, 2] * 2])
def test_a_multiclass_task_gets_a_head(tmp_path, absent_classes):
    assert train_classes(tmp_path, absent_classes).state == "fresh"


def test_a_class_that_only_one_site_has_keeps_the_task_below_its_minimum(tmp_path):
    head = train_classes(tmp_path, [0] * 5 + [1])
    assert head.is_below_minimum and not head.changed_version
