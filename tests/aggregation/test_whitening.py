import functools

import numpy as np
import pytest

from mtfed.learning.linear_algebra import multiply_matrices
from mtfed.learning.schedule import compute_whitening_damping
from mtfed.learning.whitening import BLOCK_WIDTH, whiten_step
from mtfed.protocol.base import hash_bytes
from mtfed.protocol.definition import Layout, TensorSpec


def whiten_tensor(values, *, is_quantized=True, damping=0.1, fraction=1.0, **options):
    layout = Layout(
        tensors=(TensorSpec(name="a", shape=values.shape, is_quantized=is_quantized),), head_size=1
    )
    step = values.astype(np.float32).ravel()
    whiten_step(layout, step, gain=3, damping=damping, fraction=fraction, **options)
    return step.reshape(values.shape)


@pytest.mark.parametrize("shape", [(600, BLOCK_WIDTH), (37, 301), (5, 5), (4, 30), (14, 2), (9, 1)])
@pytest.mark.parametrize("scale", [1e-9, 1, 1e9])
@pytest.mark.parametrize("event_count", [0, 10**3, 5 * 10**4, 10**12])
def test_singular_values_are_equalized_down_to_the_damping(shape, scale, event_count):
    damping = compute_whitening_damping(event_count)
    left, _, right = np.linalg.svd(np.random.default_rng(0).normal(size=shape), full_matrices=False)
    singular_values = np.geomspace(1, 1e-4, min(shape))
    whitened = singular_values / np.sqrt(singular_values**2 + damping * np.mean(singular_values**2))
    whitened *= 3 * np.linalg.norm(singular_values) / np.linalg.norm(whitened)
    actual = whiten_tensor(scale * (left * singular_values) @ right, damping=damping)
    np.testing.assert_allclose(actual / scale, (left * whitened) @ right, atol=2e-4)


@pytest.mark.parametrize("shape", [(300, 300), (1, 16, 3, 50), (4000, 8)])
def test_a_step_of_rank_one_keeps_its_direction_and_its_zero_rows(shape):
    generator = np.random.default_rng(0)
    values = functools.reduce(
        np.multiply.outer, [generator.integers(-3, 4, size) + (size == 1) * 9 for size in shape]
    )
    actual = whiten_tensor(values)
    np.testing.assert_allclose(actual, 3 * values, rtol=0.02)


def test_a_fraction_blends_the_whitened_step_with_the_original():
    values = np.random.default_rng(0).normal(size=(20, 30))
    expected = 0.25 * whiten_tensor(values) + 0.75 * values
    np.testing.assert_allclose(whiten_tensor(values, fraction=0.25), expected, atol=1e-4)


def test_zeros_and_unquantized_tensors_are_unchanged():
    assert not whiten_tensor(np.zeros((20, 30))).any()
    values = np.arange(12.0).reshape(3, 4)
    assert (whiten_tensor(values, is_quantized=False) == values).all()


def test_the_kernel_rounds_every_operation_in_index_order():
    left, right = np.random.default_rng(0).normal(size=(2, 67, 67)).astype(np.float32)
    expected = np.zeros((67, 67), np.float32)
    for index in range(67):
        expected += np.outer(left[:, index], right[index])
    assert multiply_matrices(left, right).tobytes() == expected.tobytes()


@pytest.mark.parametrize("thread_count", [1, 3])
def test_the_result_is_the_same_on_any_cpu_and_thread_count(thread_count):
    values = (np.arange(300 * 700) ** 2 % 1009 - 504).reshape(300, 700)
    assert (
        hash_bytes(whiten_tensor(values, damping=0.01, thread_count=thread_count).tobytes())[:16]
        == "98062d7d4016d24a"
    )
