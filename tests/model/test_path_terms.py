"""The sparse sums of a linear path, against their dense definition."""

import numpy as np
import pytest
import torch

from mtfed.codec.linear_paths import BIAS_INDEX, FILTER_COUNT, WEIGHT_INDEXES
from mtfed.data.features import CHANNEL_COUNT
from mtfed.learning import linear_path
from mtfed.learning.linear_path import (
    CENTER_ROW,
    DIRECTION_ROW,
    FOLD_COUNT,
    FOLD_ROWS,
    RESIDUAL_DIRECTION_ROW,
    RESIDUAL_ROW,
)
from mtfed.model.encoders.batches import Batch
from mtfed.model.encoders.code_rows import CodeRows
from mtfed.model.linear_path import PathInputs
from mtfed.model.losses import create_task_loss
from mtfed.model.training.path_terms import get_path_bounds, sum_path_terms
from mtfed.model.training.subject_sums import sum_bounded_terms
from mtfed.protocol.finishing import PathState
from mtfed.protocol.learning import TaskSettings
from mtfed.tasks.statistics import BIAS_INPUT

ROW_COUNT, CODE_COUNT = 60, 20


@pytest.mark.parametrize("density", [0.1, 0.9])
@pytest.mark.parametrize("round_count", [0, 1, 3])
def test_the_sums_are_those_of_each_subjects_bounded_dense_terms(round_count, density):
    generator = np.random.default_rng(0)

    def draw_values(*shape):
        return torch.tensor(generator.normal(size=shape), dtype=torch.float32)

    is_present = torch.tensor(generator.random((ROW_COUNT, CODE_COUNT, 1)) < density)
    batch = Batch.from_dense(is_present.expand(-1, -1, CHANNEL_COUNT).float())
    values = draw_values(len(batch.codes), FILTER_COUNT)
    inputs = PathInputs(CodeRows([FILTER_COUNT] * CODE_COUNT), batch, values)
    rows = torch.tensor(np.flatnonzero(generator.random(ROW_COUNT) < 0.8))
    subjects, path = (
        rows.numpy() // 4,
        0.1 * draw_values(RESIDUAL_DIRECTION_ROW + 1, FILTER_COUNT * CODE_COUNT + 2),
    )
    targets, folds = draw_values(len(rows)), torch.tensor(subjects % FOLD_COUNT)
    weights = (draw_values(len(rows), 1) * 2).exp() / 10  # Some subjects exceed the bound, and some do not.
    weights[5] = torch.inf
    state = PathState(
        cycle_version=0, round_count=round_count, input_norm=5.0, error_limit=1.0, residual_annealing=0.1
    )

    dense = inputs.to_dense()[rows]
    squares, centered = (dense / 5).square().sum(1, keepdim=True), dense - path[CENTER_ROW, WEIGHT_INDEXES]
    errors = centered @ path[FOLD_ROWS, WEIGHT_INDEXES].T + path[FOLD_ROWS, BIAS_INDEX] - targets[:, None]
    errors *= 1.5 * weights * (folds[:, None] != torch.arange(FOLD_COUNT))
    padded = torch.nn.functional.pad(centered / 5, (0, 1), value=BIAS_INPUT)
    moments = (centered @ path[DIRECTION_ROW, WEIGHT_INDEXES, None] / 5).square()
    head_outputs, (*_, bias, limit) = draw_values(len(rows)), path[RESIDUAL_ROW].abs_()
    residuals = (
        head_outputs - targets + (dense @ path[RESIDUAL_ROW, WEIGHT_INDEXES] + bias).clamp(-limit, limit)
    )
    residual_moments = (centered @ path[RESIDUAL_DIRECTION_ROW, WEIGHT_INDEXES, None] / 5).square()
    expected_terms = {
        0: {"path_moment": weights * squares / (1 + squares)},
        1: {"path_center": weights * dense / 5},
        3: {
            "path_moment": weights * moments / linear_path.get_moment_unit(CODE_COUNT),
            "path_gradient": (errors[:, :, None] * padded[:, None]).flatten(1),
            "residual_moment": weights * residual_moments,
            "residual_gradient": 1.5 * weights * residuals[:, None] * centered / 5,
        },
    }[round_count]

    sums = sum_path_terms(
        state,
        path,
        create_task_loss(TaskSettings(type="regression")),
        inputs=inputs,
        rows=rows,
        head_outputs=head_outputs,
        targets=targets,
        weights=weights[:, 0],
        folds=folds,
        subject_indexes=subjects,
        row_gain=1.5,
    )
    assert sums.keys() == expected_terms.keys()
    for field, terms in expected_terms.items():
        expected = sum_bounded_terms(terms.numpy(), subjects, get_path_bounds(state)[field])
        np.testing.assert_allclose(sums[field], expected, atol=1e-4, rtol=1e-4)
