import contextlib
import dataclasses

import numpy as np
import pytest
import torch

from mtfed.data.features import CHANNEL_COUNT
from mtfed.data.features.sparse_rows import SparseRows
from mtfed.model.encoders.batches import Batch
from mtfed.model.encoders.code_rows import CodeRows


@pytest.fixture
def features():
    generator = np.random.default_rng(0)
    values = generator.normal(size=(9, 5, CHANNEL_COUNT)) * (generator.random((9, 5, 1)) < 0.4)
    values[[0, 4, 8]] = 0
    return values.astype(np.float32)


@pytest.mark.parametrize("rows", [[], [0], [8, 3, 3, 0, 1]])
def test_gathered_rows_equal_the_dense_rows(features, rows):
    gathered = SparseRows.from_dense(features).gather_rows(np.array(rows, np.intp))
    np.testing.assert_array_equal(gathered.to_dense(), features[rows])
    np.testing.assert_array_equal(Batch.from_rows(gathered, torch.device("cpu")).to_dense(), features[rows])


def test_concatenated_parts_equal_the_whole(features):
    parts = [SparseRows.from_dense(part) for part in np.split(features, [1, 1, 5])]
    np.testing.assert_array_equal(SparseRows.concatenate(parts).to_dense(), features)


def test_unselected_entries_become_absent_codes(features):
    rows = SparseRows.from_dense(features)
    features[:, 2] = 0
    np.testing.assert_array_equal(rows.select_entries(rows.codes != 2).to_dense(), features)


@pytest.mark.parametrize("row_counts", [[3, 3, 3, 3, 3], [3, 0, 1, 2, 0]])
def test_each_code_fills_its_own_rows_of_the_input_layer(features, row_counts):
    code_rows = CodeRows(row_counts)
    primary = code_rows.select_codes(Batch.from_dense(torch.from_numpy(features)))
    expected = np.hstack([features[:, code, :count] for code, count in enumerate(row_counts)])
    np.testing.assert_array_equal(code_rows.scatter_values(primary, primary.channels[:, :3]), expected)


@pytest.mark.parametrize("has_frozen_entries", [False, True])
def test_the_sparse_product_has_the_outputs_and_gradients_of_the_dense_one(features, has_frozen_entries):
    code_rows = CodeRows([7, 0, 1, 2, 6])
    batch = code_rows.select_codes(Batch.from_dense(torch.from_numpy(np.r_[features, 0 * features])))
    if has_frozen_entries:
        batch = dataclasses.replace(batch, is_frozen=torch.arange(len(batch.codes)) % 3 == 0)
    torch.manual_seed(0)
    values, weights = batch.channels[:, :7].requires_grad_(), torch.randn(16, 24, requires_grad=True)
    gradient, results = torch.randn(len(batch), 24), []
    for mode in (contextlib.nullcontext(), torch.overrides.BaseTorchFunctionMode()):
        with mode:
            outputs = code_rows.multiply_weights(batch, values, weights)
        results.append([outputs, *torch.autograd.grad((outputs * gradient).sum(), [values, weights])])
    assert [type(outputs.grad_fn).__name__ == "SparseProductBackward" for outputs, *_ in results] == [
        True,
        False,
    ]
    torch.testing.assert_close(*results)
