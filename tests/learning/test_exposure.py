"""What further cycles reveal about the same subjects. `benchmarks.exposure` measures it with an observer."""

import pytest

from tests.learning.linear_sites import REGRESSION, create_federation, create_rows, define_value


def sum_precisions(federation):
    """Run a cycle, and add up the inverse variances of its rounds' encoder noise."""
    total = 0.0
    while True:
        plan = federation.open_round()
        total += 1 / plan.encoder_noise_variances["days"] if plan.code else 0
        federation.commit_round(plan, {site: federation.create_payload(plan, site) for site in plan.members})
        if federation.state.cycle.has_ended:
            return total


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a restart has the noise of the first cycle")
def test_a_second_cycle_on_the_same_subjects_reveals_less_than_half_as_much_as_the_first(tmp_path):
    datasets = [create_rows(100, {"days": define_value(0)}, seed=seed) for seed in range(2)]
    federation = create_federation(tmp_path, {"days": REGRESSION}, datasets)
    first = sum_precisions(federation)
    federation.retraining_count += 1
    assert sum_precisions(federation) < first / 2
