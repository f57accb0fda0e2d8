"""The hashed subspace of a round. test_step.py pins its bits."""

import numpy as np
import pytest
from msgspec.structs import replace

from mtfed import codec
from mtfed.codec.migration import IndexRun, Migration, TensorMapping, encode_migration
from mtfed.codec.subspace import TAIL_BUCKET_COUNT, TAIL_TENSOR, reduce_layout, select_shapes
from mtfed.protocol.definition import Subspace
from mtfed.protocol.errors import FormatError
from tests.aggregation.federation import DEFINITION
from tests.codec.samples import create_delta, create_layout, encode_step

LAYOUT = create_layout((301, 50), 7, (1, 40, 3, 11), 3)
SHAPES = {"tensor0": (64, 17), "tensor2": (40, 5)}


def apply_coefficients(shapes, seed):
    """Return random coefficients, and a model whose encoder is zero and whose pending change has them."""
    coefficients = create_delta(reduce_layout(LAYOUT, Subspace(shapes=shapes)), seed)
    parent = codec.Model(np.zeros(LAYOUT.parameter_count, np.float32), {})
    return coefficients, codec.apply_step(
        LAYOUT, parent, encode_step(LAYOUT, coefficients, bits=32, shapes=shapes)
    )


@pytest.mark.parametrize("shapes", [SHAPES, {"tensor0": (1, 1)}, {"tensor0": (300, 50)}, {}])
def test_the_expansion_is_an_isometry(shapes):
    coefficients, models = zip(*(apply_coefficients(shapes, seed) for seed in range(4)), strict=True)
    expected, actual = (
        np.float64(vectors) @ np.float64(vectors).T
        for vectors in (coefficients, [codec.compute_training_encoder(LAYOUT, model) for model in models])
    )
    np.testing.assert_allclose(actual, expected, atol=1e-6 * expected.max())


def test_a_pending_change_in_a_subspace_survives_a_migration():
    _, model = apply_coefficients(SHAPES, 0)
    wider = create_layout((310, 50), *(tensor.shape for tensor in LAYOUT.tensors[1:]))
    runs = {tensor.name: tuple((IndexRun(0, 0, size),) for size in tensor.shape) for tensor in LAYOUT.tensors}
    runs["tensor0"] = ((IndexRun(0, 9, 301),), (IndexRun(0, 0, 50),))
    migration = Migration(
        base_specification_version=0,
        specification=replace(DEFINITION, layout=wider).get_specification(),
        mapping=TensorMapping(source_layout=LAYOUT, runs=runs),
        fills={},
        seed=0,
        head_runs=(IndexRun(0, 0, LAYOUT.head_size),),
    )
    migrated = codec.apply_step(LAYOUT, model, encode_migration(migration))
    expected = np.r_[np.zeros(9 * 50, np.float32), codec.compute_training_encoder(LAYOUT, model)]
    assert np.array_equal(codec.compute_training_encoder(wider, migrated, thread_count=2), expected)


@pytest.mark.parametrize("value_count", [400_000, 1_000_000])
def test_the_shapes_fill_the_value_count_and_keep_the_axis_of_the_codes(value_count):
    layout = create_layout((33 * 14, 512), 512, (20_000, 512), 9, (512, 20_000))
    shapes = select_shapes(layout, code_count=33, value_count=value_count)
    reduced = reduce_layout(layout, Subspace(shapes=shapes))
    assert 0.85 * value_count < reduced.parameter_count <= value_count
    assert reduced.tensors[0].shape[0] == 33 * 14
    assert select_shapes(layout, code_count=33, value_count=layout.parameter_count) == {}


@pytest.mark.parametrize("shapes", [{"tensor0": (302, 1)}, {"tensor1": (1, 1)}, {"unknown": (1, 1)}])
def test_a_subspace_that_does_not_fit_the_layout_is_refused(shapes):
    with pytest.raises(FormatError, match="the subspace gives tensor"):
        reduce_layout(LAYOUT, Subspace(shapes=shapes))


@pytest.mark.parametrize("name", ["custom", TAIL_TENSOR])
def test_the_coefficients_do_not_grow_beyond_some_code_count(name):
    def count_coefficients(code_count):
        layout = create_layout((code_count, 8), (300, 300))
        layout = replace(layout, tensors=(replace(layout.tensors[0], name=name), layout.tensors[1]))
        shapes = select_shapes(layout, code_count=code_count, value_count=50_000)
        return reduce_layout(layout, Subspace(shapes=shapes)).parameter_count

    assert count_coefficients(50_000) == count_coefficients(9000) <= 8 * TAIL_BUCKET_COUNT + 300 * 300
