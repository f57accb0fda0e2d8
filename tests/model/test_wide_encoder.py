"""The fast paths of `WideEncoder` against autograd on the full matrices."""

import functools
import os
import subprocess
import sys
from types import SimpleNamespace

import numpy as np
import pytest
import torch

from mtfed.codec import create_initial_model
from mtfed.codec.subspace import AxisHash
from mtfed.model.encoders.architectures import WideEncoder
from mtfed.model.encoders.encoder import Encoder
from mtfed.model.encoders.factories import BUILTIN_FACTORIES
from mtfed.model.encoders.gated_block import GatedBlock, Quantizer, has_kernel
from mtfed.model.encoders.vectors import INPUT_LIMIT
from mtfed.protocol.definition import DEFINITION_VERSION, Subspace
from tests.model.subspace_training import CODE_COUNT, create_features, measure_error, train_encoder
from tests.model.training_setup import create_schema

GATE_COUNT = 3 * 1024
TOLERANCES = {"float32": 1e-4, "int8": 2.5 / INPUT_LIMIT}
"""Each factor of a product is rounded to 1 / `INPUT_LIMIT` of the largest in its row, or finer."""


def embed_without_chunks(module, features):
    """The optimizer preconditions a product only if it has a whole parameter."""
    hidden = module._embed_codes(features)
    products = torch.nn.functional.linear(hidden, module.gated_expansion)
    gates, values = products.view(len(hidden), -1, 2, 1024).unbind(2)
    units = (torch.tanh(gates + torch.linspace(-1, 1, 1024)) * values).flatten(1)
    return hidden.view(len(hidden), 2, -1).mean(1) + units @ module.gated_projection


def measure_training_error(encoder, precision, shapes):
    values = create_initial_model(encoder.layout, 1).encoder
    initial_values, subspace = values.copy(), Subspace(seed=b"seed", shapes=shapes)
    encoder.module.quantizer = Quantizer() if precision == "int8" else None
    actual = train_encoder(encoder, values, subspace)
    encoder.module.adapted_names, encoder.module.quantizer = (), None
    encoder.module.forward = functools.partial(embed_without_chunks, encoder.module)
    expected = train_encoder(encoder, values, subspace)
    assert np.array_equal(values, initial_values)
    return max(map(measure_error, actual, expected))


@pytest.fixture(params=TOLERANCES)
def precision(request):
    if request.param == "int8" and not has_kernel(torch.device("cpu")):
        pytest.skip("the CPU has no AVX2")
    return request.param


@pytest.fixture
def encoder(monkeypatch):
    monkeypatch.setitem(
        BUILTIN_FACTORIES, ("40m", DEFINITION_VERSION), functools.partial(WideEncoder, gate_count=GATE_COUNT)
    )
    return Encoder("40m", create_schema(CODE_COUNT))


@pytest.fixture(params=[1, 2])
def _thread_count(request):
    previous = torch.get_num_threads()
    torch.set_num_threads(request.param)
    yield
    torch.set_num_threads(previous)


@pytest.mark.usefixtures("_thread_count")
@pytest.mark.parametrize(
    "shapes",
    [
        {"gated_expansion": (1952, 128), "gated_projection": (1952, 64)},
        {"gated_expansion": (1024, 128), "gated_projection": (131, 64), "input_weight": (42, 100)},
        {"gated_expansion": (7, 50), "gated_projection": (1, 9)},
        {"gated_expansion": (4001, 128)},
        {},
    ],
)
def test_adapters_train_as_the_full_matrices_do(encoder, precision, shapes):
    assert measure_training_error(encoder, precision, shapes) < TOLERANCES[precision]


@pytest.mark.parametrize("precision", ["int8"], indirect=True)
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="8-bit products round each factor")
def test_the_kernel_trains_within_1_percent_of_the_full_matrices(encoder, precision):
    assert (
        measure_training_error(encoder, precision, {"gated_expansion": (7, 50), "gated_projection": (1, 9)})
        < 0.01
    )


@pytest.mark.usefixtures("_thread_count")
@pytest.mark.parametrize("scale", [1, 100])
def test_inference_matches_the_training_pass(encoder, precision, scale):
    values = torch.from_numpy(create_initial_model(encoder.layout, 1).encoder)
    encoder.split_vector(values)[-1].mul_(100)  # The block outweighs the linear path.
    features = scale * create_features(70)
    with encoder.bind_parameters(values, torch.zeros_like(values)):
        expected = encoder.embed(features).detach()
    encoder.module.quantizer = Quantizer() if precision == "int8" else None
    with encoder.bind_parameters(values):
        assert (
            measure_error(encoder.embed(features), expected)
            < (1 if scale == 1 else 5) * TOLERANCES[precision]
        )
        assert measure_error(encoder.embed(features[:1]), expected[:1]) < 5 * TOLERANCES[precision]


def test_inference_is_float32_after_a_round(encoder):
    with encoder.bind_parameters(torch.from_numpy(create_initial_model(encoder.layout, 1).encoder)):
        expected = encoder.embed(create_features(5))
        with encoder.use_fast_kernels():
            rounded = encoder.embed(create_features(5))
        assert torch.equal(encoder.embed(create_features(5)), expected)
    assert torch.equal(rounded, expected) != has_kernel(encoder.device)


@pytest.mark.parametrize("precision", ["int8"], indirect=True)
def test_kernel_rounds_each_row_by_itself(precision):
    generator = torch.manual_seed(0)
    shapes = (2048, 128), (1024, 64), (1024,), (40, 128)
    *weights, hidden = (torch.randn(shape, generator=generator) for shape in shapes)
    block = GatedBlock(*weights, (), Quantizer())
    expected = block.compute_output(hidden)
    hidden[0], hidden[1], hidden[2] = 1e6 * hidden[0], torch.nan, 0
    actual = block.compute_output(hidden)
    assert torch.equal(actual[3:], expected[3:])
    assert actual[0].isfinite().all()
    assert actual[2].abs().max() < 1e-20


@pytest.mark.parametrize("precision", ["int8"], indirect=True)
def test_kernel_follows_the_bound_version(encoder, precision):
    features = create_features(5)

    def embed_features(seed):
        with encoder.bind_parameters(torch.from_numpy(create_initial_model(encoder.layout, seed).encoder)):
            return encoder.embed(features)

    with encoder.use_fast_kernels():
        actual = [embed_features(seed) for seed in (1, 2, 1, 3)]
    for embeddings, seed in zip(actual, (1, 2, 1, 3), strict=True):
        with encoder.use_fast_kernels():
            assert torch.equal(embeddings, embed_features(seed))


@pytest.mark.parametrize("precision", ["int8"], indirect=True)
def test_kernel_is_exact_for_weights_and_inputs_of_8_bits(precision):
    """With gates of zero, a unit is its value times a constant. Only one unit of a chunk has a projection."""
    generator = torch.manual_seed(0)
    hidden = torch.randint(-INPUT_LIMIT, INPUT_LIMIT + 1, (70, 128), generator=generator).float()
    expansion = torch.randint(-127, 128, (3, 2, 1024, 128), generator=generator).float()
    projection, rows = torch.zeros(GATE_COUNT, 64), [5, 1024 + 700, GATE_COUNT - 1]
    projection[rows] = torch.randint(-127, 128, (3, 64), generator=generator).float()
    hidden[:, 0], hidden[0], expansion[..., 0], expansion[:, 0] = INPUT_LIMIT, INPUT_LIMIT, 127, 0
    expansion[0, 1, 5], projection[rows, 0] = 127, 127  # The largest sum, which must not saturate.
    actual, expected = (
        GatedBlock(expansion.view(-1, 128), projection, torch.ones(1024), (), quantizer).compute_output(
            hidden
        )
        for quantizer in (Quantizer(), None)
    )
    assert measure_error(actual, expected) < 5e-4  # The reciprocal in tanh has 12 bits.


@pytest.mark.parametrize("precision", ["int8"], indirect=True)
@pytest.mark.parametrize("zero_index", [0, 1], ids=["values", "gates"])
def test_kernels_gradients_are_exact_for_weights_and_inputs_of_8_bits(precision, zero_index):
    """Only one unit of a chunk has a projection, and either its gate or its value has weights."""
    generator = torch.manual_seed(0)
    hidden, gradient = (
        torch.randint(-INPUT_LIMIT, INPUT_LIMIT + 1, (70, size), generator=generator).float()
        for size in (128, 64)
    )
    expansion = torch.randint(-127, 128, (3, 2, 1024, 128), generator=generator).float()
    projection, rows = torch.zeros(GATE_COUNT, 64), [5, 1024 + 700, GATE_COUNT - 1]
    projection[rows] = torch.randint(-127, 128, (3, 64), generator=generator).float()
    hidden[:, 0], gradient[:, 0], expansion[..., 0], projection[rows, 0] = INPUT_LIMIT, INPUT_LIMIT, 127, 127
    expansion[:, zero_index] = 0
    expansion /= 2**18  # The gates must not saturate.
    adapters = tuple(
        SimpleNamespace(row_hash=AxisHash(torch.randn(size, generator=generator).sign(), 11))
        for size in (2 * GATE_COUNT, GATE_COUNT)
    )
    changes = torch.randn(70, 11, generator=generator) / 4
    actual, expected = (
        GatedBlock(
            expansion.view(-1, 128), projection, torch.full((1024,), 0.25), adapters, quantizer
        ).run_pass(hidden, changes, gradient, torch.zeros(70, 11))
        for quantizer in (Quantizer(), None)
    )
    assert max(map(measure_error, actual, expected)) < 5e-4  # The reciprocal in tanh has 12 bits.


@pytest.mark.parametrize("precision", ["int8"], indirect=True)
@pytest.mark.usefixtures("_thread_count")
@pytest.mark.parametrize("row_counts", [(1, 1), (33, 70), (288, 289), (700, 40)])
def test_two_batches_before_one_backward_pass_each_keep_their_activations(precision, row_counts):
    """The larger batches exceed the stored rows. The second backward pass finds no stored activations."""
    generator = torch.manual_seed(0)
    expansion, projection = (
        torch.randn(shape, generator=generator) / 11 for shape in ((4096, 128), (2048, 64))
    )
    adapters = tuple(
        SimpleNamespace(
            row_hash=AxisHash(torch.randn(len(matrix), generator=generator).sign(), 11),
            buckets=(torch.randn(11, matrix.shape[1], generator=generator) / 50).requires_grad_(),
        )
        for matrix in (expansion, projection)
    )
    batches = [torch.randn(count, 128, generator=generator).requires_grad_() for count in row_counts]
    inputs = [*batches, *(adapter.buckets for adapter in adapters)]

    def compute_loss(quantizer):
        block = GatedBlock(expansion, projection, torch.zeros(1024), adapters, quantizer)
        return sum(block.compute_output(hidden)[:, ::2].sum() for hidden in batches)

    loss, expected = compute_loss(Quantizer()), torch.autograd.grad(compute_loss(None), inputs)
    first, second = (torch.autograd.grad(loss, inputs, retain_graph=True) for _ in range(2))
    assert max(map(measure_error, first, expected)) < 2 * TOLERANCES[precision]
    assert all(map(torch.equal, first, second))


@pytest.mark.skipif(INPUT_LIMIT < 127, reason="the other tests have run the AVX2 kernel")
def test_kernel_for_avx2():
    environment = os.environ | {"NUMBA_CPU_NAME": "haswell", "NUMBA_CPU_FEATURES": "+avx2,+fma"}
    command = [sys.executable, "-m", "pytest", "-q", "-pno:cacheprovider", __file__, "-k", "int8"]
    result = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout
    assert "skipped" not in result.stdout
