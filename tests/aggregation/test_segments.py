"""Each segment of an update is encoded, added and decoded without the others."""

import numpy as np
import pytest

from mtfed.codec.residues import decode_lanes, encode_lanes
from mtfed.learning.linear_path import GRADIENT_FIELD, RESIDUAL_FIELD
from mtfed.protocol.errors import FormatError
from mtfed.protocol.masking import ENCODER_SEGMENT
from mtfed.tasks.statistics import flatten_statistics
from mtfed.updates.segments import UpdateCodec
from tests.aggregation.federation import Federation


def create_codec(*, has_code=True):
    federation = Federation()
    return UpdateCodec(federation.layout, federation.plan_round().code if has_code else None)


@pytest.mark.parametrize("has_code", [False, True])
def test_the_sum_of_encoded_segments_decodes_to_the_sum_of_their_values(has_code):
    codec, generator = create_codec(has_code=has_code), np.random.default_rng(0)
    specs = codec.list_segments(["rare", "common"])
    assert [spec.name for spec in specs] == [ENCODER_SEGMENT, "rare", "common"]
    for spec in specs:
        site_values = generator.normal(0, 0.01, (5, spec.value_count))
        segments = [codec.encode_segment(spec, values, generator) for values in site_values]
        assert {residues.nbytes for residues in segments} == {spec.size}
        total = codec.decode_sum(spec, np.sum(segments, axis=0, dtype=spec.dtype))
        np.testing.assert_allclose(total, site_values.sum(axis=0), atol=2e-4)


def test_values_of_another_size_are_refused():
    codec = create_codec()
    with pytest.raises(FormatError, match="task rare has 3 values, expected"):
        codec.encode_segment(codec.get_segment("rare"), np.zeros(3), np.random.default_rng(0))


@pytest.mark.parametrize("length", [3, 4, 5, 4875])
def test_a_path_gradient_takes_a_third_of_the_bytes_and_adds_up_to_its_range(length):
    base, generator, path_range = create_codec(), np.random.default_rng(0), 50_000.0
    fields = {"rare": {"path_moment": 1, GRADIENT_FIELD: length, "votes": 2}}
    codec = UpdateCodec(base.layout, base.code, fields, path_ranges={"rare": {GRADIENT_FIELD: path_range}})
    spec = codec.get_segment("rare")
    assert spec.size - base.get_segment("rare").size <= 8 * (length / 3 + 5)
    site_values = generator.normal(0, 10, (20, spec.value_count))
    site_values[:, -5:-2] = np.array([0.999, -0.999, 0]) * path_range / 20
    segments = [codec.encode_segment(spec, values, generator) for values in site_values]
    errors = codec.decode_sum(spec, np.sum(segments, axis=0, dtype=spec.dtype)) - site_values.sum(axis=0)
    assert np.abs(errors[-2 - length : -2]).max() < 20 * path_range / 2**20 and errors[-3] == 0
    assert np.abs(np.delete(errors, range(-2 - length, -2))).max() < 1e-5


def test_a_residual_has_its_own_range_and_its_lanes_follow_the_early_residues():
    base, ranges = create_codec(), {GRADIENT_FIELD: 1.0, RESIDUAL_FIELD: 1000.0}
    fields = {"rare": {RESIDUAL_FIELD: 300, GRADIENT_FIELD: 100}}
    codec = UpdateCodec(base.layout, base.code, fields, path_ranges={"rare": ranges})
    spec, statistics = codec.get_segment("rare"), codec.create_statistics("rare")
    assert (spec.early_length, spec.packed_length) == (33, 134)
    segments = []
    for name, value_range in ranges.items():
        statistics[name] = np.linspace(-0.9, 0.9, fields["rare"][name]) * value_range
        segments.append(codec.encode_segment(spec, flatten_statistics(statistics), np.random.default_rng(0)))
    assert np.array_equal(*(segment[: spec.early_length] for segment in segments))
    decoded = codec.decode_statistics("rare", segments[-1])
    for name, value_range in ranges.items():
        assert decoded[name] == pytest.approx(statistics[name], abs=value_range / 2**20)


def test_a_lane_that_overflows_changes_its_neighbor_by_at_most_one_unit():
    residues = encode_lanes(np.array([0.75, 0.25, -0.125]), np.random.default_rng(0))
    assert decode_lanes(residues + residues, 3) == pytest.approx([-0.5, 0.5, -0.25], abs=2**-20)
