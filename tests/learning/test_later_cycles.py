"""A cycle after the first ends about as well as a first cycle on the same data."""

import numpy as np
import pytest
from scipy.special import expit

from mtfed.data.dataset import SiteDataset
from tests.learning import linear_sites
from tests.learning.linear_sites import (
    BINARY,
    REGRESSION,
    compute_skill,
    create_federation,
    create_rows,
    define_value,
    finish_cycle,
)

pytestmark = pytest.mark.usefixtures("single_threaded_torch")


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a growth cycle has a quarter of the rate")
def test_a_federation_that_grows_from_a_pilot_scores_like_one_with_all_subjects(tmp_path, monkeypatch):
    def draw_outcome(values, generator):
        return generator.random(len(values)) < expit(-2 + values[:, 0] + 1.5 * values[:, 1] * values[:, 2])

    monkeypatch.setattr(linear_sites, "CODE_COUNT", 40)
    labels, tasks = {"death": draw_outcome}, {"death": BINARY}
    datasets, holdout = (
        [create_rows(1500, labels, seed=seed) for seed in range(2)],
        create_rows(4000, labels, seed=1000),
    )
    control = create_federation(tmp_path, tasks, datasets)
    finish_cycle(control)
    federation = create_federation(tmp_path, tasks, [rows.select_rows(slice(100)) for rows in datasets])
    finish_cycle(federation)
    for index, rows in enumerate(datasets):
        federation.set_dataset(f"site-{index:02}", SiteDataset.split_at(rows, rows.row_count))
    federation.run_round()
    finish_cycle(federation)
    assert compute_skill(federation, "death", holdout) > 0.9 * compute_skill(control, "death", holdout)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the regressions weaken the input decay")
def test_an_outcome_beside_precise_regressions_keeps_its_skill_with_200_codes(tmp_path, monkeypatch):
    def draw_outcome(values, generator):
        return generator.random(len(values)) < expit(-1 + 0.7 * values[:, :4].sum(1))

    monkeypatch.setattr(linear_sites, "CODE_COUNT", 200)
    labels = {f"value-{index}": define_value(index) for index in range(3)} | {"death": draw_outcome}
    datasets, holdout = (
        [create_rows(1000, labels, seed=seed) for seed in range(2)],
        create_rows(3000, labels, seed=1000),
    )
    generator, skills = np.random.default_rng(0), []
    for rows in (*datasets, holdout):
        rows.features[:, 20:] *= generator.random((rows.row_count, 180, 1)) < 0.03
    federation = create_federation(tmp_path, dict.fromkeys(labels, REGRESSION) | {"death": BINARY}, datasets)
    for _ in range(3):
        finish_cycle(federation)
        skills.append(compute_skill(federation, "death", holdout))
        assert skills[-1] > skills[0] - 0.01, skills
        federation.retraining_count += 1
