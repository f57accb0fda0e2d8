"""A multiclass task trains if the sites together have enough subjects of each class."""

import contextlib

import numpy as np
import pytest

from mtfed.protocol.errors import RoundRefusedError
from mtfed.protocol.learning import TaskSettings
from tests.learning.linear_sites import REGRESSION, create_federation, create_rows, define_value
from tests.support.open_bugs import create_open_case

TASKS = {"ward": TaskSettings(type="multiclass", classes=("a", "b", "c")), "days": REGRESSION}


def define_class(absent_class):
    def draw_classes(values, generator):
        scores = values[:, :3] + generator.gumbel(size=(len(values), 3))
        return np.where(np.arange(3) == absent_class, -np.inf, scores).argmax(axis=1)

    return draw_classes


@pytest.mark.parametrize(
    "absent_classes",
    [[None] * 6, create_open_case([0, 1, 2] * 2, reason="only each site's rarest class is added up")],
)
def test_a_multiclass_task_gets_a_head(tmp_path, absent_classes):
    datasets = [
        create_rows(300, {"ward": define_class(absent_class), "days": define_value(3)}, seed=seed)
        for seed, absent_class in enumerate(absent_classes)
    ]
    federation = create_federation(tmp_path, TASKS, datasets)
    for _ in range(4):
        with contextlib.suppress(RoundRefusedError):
            federation.run_round()
    assert federation.manifest.heads["ward"].state == "fresh"
