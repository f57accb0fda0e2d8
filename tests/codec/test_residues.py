"""The additive code."""

import numpy as np
import pytest

from mtfed.codec.residues import (
    CHECKSUM_LENGTH,
    append_checksum,
    decode_fixed_point,
    decode_rotated,
    encode_fixed_point,
    encode_rotated,
    get_packed_size,
    pack_residues,
    unpack_residues,
)
from tests.codec.samples import SIGN_SEED

VALUE_COUNT = 9001


def add_rotated(values_by_site, bits):
    generator, total = np.random.default_rng(1), 0
    for values in values_by_site:
        residues = append_checksum(
            encode_rotated(values, sign_seed=SIGN_SEED, bits=bits, generator=generator)
        )
        data = pack_residues(residues, bits)
        assert len(data) == get_packed_size(len(residues), bits) <= len(residues) * bits / 8 + CHECKSUM_LENGTH
        np.testing.assert_array_equal(unpack_residues(data, bits), residues)
        total += residues[:-CHECKSUM_LENGTH]
    return decode_rotated(total, sign_seed=SIGN_SEED, value_count=VALUE_COUNT)


def draw_values(site_count, sum_rms):
    """Heavy-tailed values, whose sum has about `sum_rms`."""
    values = np.random.default_rng(0).standard_t(3, (site_count, VALUE_COUNT))
    return np.float32(values * sum_rms / values.sum(0).std())


@pytest.mark.parametrize("bits", [8, 9, 10, 11, 16])
@pytest.mark.parametrize("site_count", [1, 7, 240])
def test_residues_add_to_the_sum_within_the_rounding_error(bits, site_count):
    values, unit = draw_values(site_count, 1 / 6), 2 / 2**bits
    assert np.std(add_rotated(values, bits) - values.sum(0)) < unit * np.sqrt(site_count / 4)


def test_values_far_below_one_unit_add_without_bias():
    expected = draw_values(1, 1 / 6)[0]
    actual = add_rotated([expected / 1000] * 1000, 8)
    assert actual @ expected / (expected @ expected) == pytest.approx(1, abs=0.02)


def test_terms_may_overflow_if_their_sum_does_not():
    small, large = draw_values(1, 1 / 6)[0], 50 * draw_values(2, 1)[1]
    assert np.std(add_rotated([large, small, -large], 8) - small) < 0.01


def test_fixed_point_values_add_with_either_sign_and_under_masks():
    generator = np.random.default_rng(0)
    values = generator.normal(size=(1000, 50)) * np.geomspace(1e-3, 1e7, 50)
    masks = generator.integers(2**64, size=values.shape, dtype=np.uint64)
    total = (encode_fixed_point(values) + masks).sum(0) - masks.sum(0)
    np.testing.assert_allclose(decode_fixed_point(total), values.sum(0), rtol=0, atol=1e-4)
