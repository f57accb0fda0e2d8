"""A task that the codes hardly predict ends no worse than a constant."""

import pytest

from tests.learning import linear_sites
from tests.learning.linear_sites import (
    REGRESSION,
    compute_skill,
    create_federation,
    create_rows,
    finish_cycle,
)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the encoder memorizes a weak task's labels")
@pytest.mark.usefixtures("single_threaded_torch")
def test_a_weak_task_of_a_small_federation_ends_no_worse_than_a_constant(tmp_path, monkeypatch):
    monkeypatch.setattr(linear_sites, "CODE_COUNT", 40)
    labels = {"days": lambda values, generator: 0.15 * values[:, 0] + generator.normal(size=len(values))}
    holdout = create_rows(6000, labels, seed=1000)
    for seed in range(3):
        datasets = [create_rows(count, labels, seed=count + seed) for count in (1500, 200)]
        federation = create_federation(tmp_path, {"days": REGRESSION}, datasets, seed=seed)
        finish_cycle(federation)
        assert compute_skill(federation, "days", holdout) > -0.01
