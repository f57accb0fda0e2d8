"""A training round's step has the linear paths' changes at about 4 bits per weight."""

import numpy as np
import pytest

from mtfed.codec.framing import Reader
from mtfed.codec.linear_paths import BIAS_INDEX, create_path
from mtfed.codec.path_changes import encode_path_changes, read_path_changes
from mtfed.protocol.errors import FormatError

CODE_COUNT = 232


def draw_path(seed):
    return np.random.default_rng(seed).normal(size=create_path(6, CODE_COUNT).shape).astype(np.float32)


def transfer_path(path, parent, *, is_exact=False, seed=b""):
    parents = {"task": parent}
    data = b"".join(encode_path_changes({"task": path}, None if is_exact else parents, dither_seed=seed))
    return read_path_changes(Reader(data, "step"), parents)["task"], data


def test_changed_rows_take_half_a_byte_per_weight_and_the_others_stay_bit_identical():
    parent = draw_path(0)
    parent[0] = 0
    path = parent.copy()
    path[1:4] += 0.1 * draw_path(1)[1:4]
    decoded, data = transfer_path(path, parent)
    assert len(data) < 0.54 * path[1:4].size
    assert np.square(decoded - path).sum() < 0.04 * np.square(path - parent).sum()
    assert np.array_equal(decoded[[0, 4, 5]], path[[0, 4, 5]])
    assert np.array_equal(decoded[:, BIAS_INDEX:], path[:, BIAS_INDEX:])


@pytest.mark.parametrize("factor", [-3.0, 0.01])
def test_a_row_along_the_changes_before_it_takes_no_bytes_per_weight(factor):
    parent = draw_path(0)
    path = parent.copy()
    path[:2] += 0.1 * draw_path(1)[:2]
    path[3] = factor * (path - parent)[:2].sum(0)
    path[4] += 0.1 * draw_path(2)[4]
    path[5] = factor * (path - parent)[4]
    decoded, data = transfer_path(path, parent)
    assert len(data) < 0.54 * path[:3].size
    for index in (3, 5):
        assert np.square(decoded[index] - path[index]).sum() < 0.04 * np.square(path[index]).sum()
    assert np.array_equal(decoded[2], path[2]) and np.array_equal(
        decoded[:, BIAS_INDEX:], path[:, BIAS_INDEX:]
    )


def test_the_rounding_has_no_bias():
    parent = draw_path(0)
    path = parent + 0.1 * draw_path(1)
    errors = np.array([transfer_path(path, parent, seed=bytes([seed]))[0] - path for seed in range(64)])
    assert np.square(errors.mean(0)).mean() < 1.5 / 64 * np.square(errors).mean()


def test_a_new_row_is_precise_and_a_cleared_one_is_zero():
    path, zeros = draw_path(0), create_path(6, CODE_COUNT)
    for parent in (zeros, draw_path(1)[:1]):
        assert np.square(transfer_path(path, parent)[0] - path).mean() < 2e-4
    assert not transfer_path(zeros, path)[0].any()


def test_a_path_without_parents_is_exact():
    assert np.array_equal(transfer_path(draw_path(0), draw_path(1), is_exact=True)[0], draw_path(0))


def test_truncated_changes_are_refused():
    with pytest.raises(FormatError, match="truncated"):
        read_path_changes(Reader(transfer_path(draw_path(0), draw_path(1))[1][:-1], "step"), {})
