"""A stored version's weights keep their meaning. See "Changing a format" in CONTRIBUTING.md."""

import numpy as np
import pytest

from mtfed.codec import create_initial_model
from mtfed.data.features import CHANNEL_COUNT
from mtfed.model.encoders.encoder import Encoder
from mtfed.model.evaluation import compute_outputs
from mtfed.protocol.base import encode, hash_bytes
from mtfed.protocol.definition import FeatureSpec

SCHEMA = [
    *(FeatureSpec(code=f"measurement-{index}", mean=2, std=1) for index in range(70)),
    *(FeatureSpec(code=f"occurrence-{index}") for index in range(230)),
]
"""It has more codes of each kind than an input layer reads."""
EXPECTED_RESULTS = {
    ("small", 1): ("01cb8a50f8fffc07", [2.1844, -0.86523, 1.22632]),
    ("40m", 1): ("9e2cd97990c91828", [1.02219, -0.32367, 1.11102]),
    ("small", 2): ("9cb261787b64542a", [1.47287, -0.2675, 0.83788]),
    ("40m", 2): ("296f594440233775", [1.46691, -0.29544, 0.85841]),
    ("small", 3): ("5fb5df88b9a7e2d3", [3.50399, -1.39689, 1.67568]),
    ("40m", 3): ("a0cccaf3feda88fb", [-4.0737, 6.49787, -2.48811]),
    ("small", 5): ("e3f5af0c117a8823", [-0.1626, 2.38459, 1.29286]),
    ("40m", 5): ("39e5d37277a16508", [1.82056, 1.14134, 0.86777]),
}
"""By encoder and definition version, the hash of the layout and the outputs, as a release computed them."""


def compute_result(name, definition_version):
    encoder = Encoder(name, SCHEMA, definition_version=definition_version)
    model = create_initial_model(encoder.layout, 0)
    model.encoder[:] += 0.003 * np.sin(np.arange(len(model.encoder)))  # Some tensors start as zeros.
    model.heads["task"] = np.cos(np.arange(encoder.layout.head_size, dtype=np.float32))
    shape = (3, len(SCHEMA), CHANNEL_COUNT)
    features = 0.3 * np.sin(np.arange(np.prod(shape))).astype(np.float32).reshape(shape)
    return hash_bytes(encode(encoder.layout))[:16], compute_outputs(encoder, model, ["task"], features)[:, 0]


@pytest.mark.parametrize(("name", "definition_version"), EXPECTED_RESULTS)
def test_a_builtin_encoder_gives_stored_weights_the_same_meaning(name, definition_version):
    layout_hash, outputs = compute_result(name, definition_version)
    expected_hash, expected_outputs = EXPECTED_RESULTS[name, definition_version]
    assert (layout_hash, outputs) == (expected_hash, pytest.approx(expected_outputs, abs=1e-4))
