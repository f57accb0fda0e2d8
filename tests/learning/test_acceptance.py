"""A configuration of `benchmarks.acceptance` that breaks its rule."""

import pytest

from benchmarks.acceptance.configurations import create_cohort, draw_configuration
from benchmarks.acceptance.measurement import measure_federation


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the head keeps a scale above 0")
def test_a_label_without_a_signal_ends_level_with_a_constant():
    """It has 4 sites, 936 subjects and 41 codes."""
    (result,) = measure_federation(create_cohort(draw_configuration(2019)), absent_fraction=0).values()
    assert result["skill"] > -0.01
