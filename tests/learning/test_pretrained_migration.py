"""The cycle after a migration to a pretrained encoder is not taken for an upgrade from release 0.2.0."""

import pytest
from msgspec.structs import replace

from mtfed.learning.upgrade import is_measurement_round
from tests.learning.linear_sites import REGRESSION, create_federation, create_rows, define_value


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="both have a `start` cycle after version 0")
def test_a_first_cycle_without_heads_has_no_measurement_round_after_version_0(tmp_path):
    datasets = [create_rows(300, {"days": define_value(0)}, seed=seed) for seed in range(2)]
    federation = create_federation(tmp_path, {"days": REGRESSION}, datasets)
    # Such a migration leaves a version without a cycle, heads or a pending change.
    federation.manifest = replace(federation.manifest, version=20, learning_state={})
    assert not is_measurement_round(federation.open_round(), federation.model, {})
