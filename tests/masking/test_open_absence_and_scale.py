"""Open bugs in rounds that have a returning or a faulty site."""

from unittest import mock

import pytest

from mtfed.model.training.optimizer import LocalOptimizer
from mtfed.site.configuration import Policy
from tests.learning.cohort import Cohort, create_federation
from tests.masking.faults import run_faulty_round
from tests.masking.test_shared_protection import BUDGET_POLICY, create_mixed_federation

pytestmark = pytest.mark.usefixtures("single_threaded_torch")


@pytest.mark.xfail(
    raises=AssertionError,
    strict=True,
    reason="expected_rms of the untrained tensors falls by a factor of 4 in each trains_only_inputs round",
)
def test_the_return_of_the_second_site_without_a_budget_refuses_no_round(tmp_path):
    federation = create_mixed_federation(tmp_path, BUDGET_POLICY, default_count=2)
    for absent_sites in [set()] * 2 + [{"site-1"}] * 6 + [set()] * 2:
        manifest = federation.run_round(absent_sites=absent_sites)  # It repeats a round that overflows.
    assert manifest.round_number == manifest.version


@pytest.mark.xfail(
    raises=AssertionError,
    strict=True,
    reason="a delta below compute_largest_step_sum is clipped without a flag",
)
def test_local_steps_that_are_50_times_too_large_are_flagged(tmp_path):
    federation = create_federation(tmp_path, Cohort(3000, seed=1).split_sites(6), policy=Policy())
    federation.run_round()
    get_coefficients = LocalOptimizer.get_coefficients

    def scale_coefficients():
        return mock.patch.object(
            LocalOptimizer, "get_coefficients", lambda optimizer: 50 * get_coefficients(optimizer)
        )

    outcomes = [run_faulty_round(federation, "site-0", context=scale_coefficients) for _ in range(3)]
    assert outcomes == [(True, {"site-0"})] * 3
