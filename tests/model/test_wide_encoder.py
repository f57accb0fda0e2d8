"""The fast paths of `WideEncoder` against autograd on the full matrices."""

import functools

import numpy as np
import pytest
import torch

from mtfed.codec import create_initial_model
from mtfed.model.encoders import gated_block
from mtfed.model.encoders.architectures import BUILTIN_FACTORIES, WideEncoder
from mtfed.model.encoders.encoder import Encoder
from mtfed.model.encoders.gated_block import has_kernel
from mtfed.protocol.definition import DEFINITION_VERSION, Subspace
from tests.model.subspace_training import CODE_COUNT, create_features, measure_error, train_encoder
from tests.model.training_setup import create_schema

GATE_COUNT = 3 * 1024
TOLERANCES = {"float32": 1e-4, "bfloat16": 1e-2}


def embed_without_chunks(module, features):
    """The optimizer preconditions a product only if it has a whole parameter."""
    hidden = module._embed_codes(features)
    products = torch.nn.functional.linear(hidden, module.gated_expansion)
    gates, values = products.view(len(hidden), -1, 2, 1024).unbind(2)
    units = (torch.tanh(gates + torch.linspace(-1, 1, 1024)) * values).flatten(1)
    return hidden.view(len(hidden), 2, -1).mean(1) + units @ module.gated_projection


@pytest.fixture(params=[*TOLERANCES, "tiles"])
def precision(request, monkeypatch):
    if request.param != "float32" and not has_kernel(torch.device("cpu")):
        pytest.skip("the CPU has no AVX-512 BF16")
    if request.param == "tiles" and not gated_block.has_tiles():
        pytest.skip("the CPU has no AMX")
    monkeypatch.setattr(gated_block, "has_tiles", lambda: request.param == "tiles")
    return request.param.replace("tiles", "bfloat16")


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
    values = create_initial_model(encoder.layout, 1).encoder
    initial_values, subspace = values.copy(), Subspace(seed=b"seed", shapes=shapes)
    encoder.module.allows_bfloat16 = precision == "bfloat16"
    actual = train_encoder(encoder, values, subspace)
    encoder.module.adapted_names, encoder.module.allows_bfloat16 = (), False
    encoder.module.forward = functools.partial(embed_without_chunks, encoder.module)
    expected = train_encoder(encoder, values, subspace)
    assert max(map(measure_error, actual, expected)) < TOLERANCES[precision]
    assert np.array_equal(values, initial_values)


@pytest.mark.usefixtures("_thread_count")
@pytest.mark.parametrize("scale", [1, 100])
def test_inference_matches_the_training_pass(encoder, precision, scale):
    values = torch.from_numpy(create_initial_model(encoder.layout, 1).encoder)
    encoder.split_vector(values)[-1].mul_(100)  # The block outweighs the linear path.
    features = scale * create_features(70)
    with encoder.bind_parameters(values, torch.zeros_like(values)):
        expected = encoder.embed(features).detach()
    encoder.module.allows_bfloat16 = precision == "bfloat16"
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
