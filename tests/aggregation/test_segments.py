"""Each segment of an update is encoded, added and decoded without the others."""

import numpy as np
import pytest

from mtfed.protocol.errors import FormatError
from mtfed.protocol.masking import ENCODER_SEGMENT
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
