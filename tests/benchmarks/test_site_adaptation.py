"""The benchmark of the heads that `mtfed site export` adapts."""

import shutil

import numpy as np
import polars as pl
import pytest

from benchmarks.quality.cohort import load_cohort
from benchmarks.site_adaptation import estimate_attainable_count, measure_federation


def test_only_a_sites_own_test_subjects_and_tasks_are_scored(small_cohort, tmp_path):
    directory = shutil.copytree(small_cohort, tmp_path / "cohort")
    cohort = load_cohort(directory)
    site, subject_ids = next(iter(cohort.sites)), np.unique(cohort.test.subject_ids)[::2]
    pl.DataFrame({"subject_id": subject_ids, "site": site}).write_parquet(directory / "subjects.parquet")
    pairs = measure_federation(directory, 0, round_count=2)
    assert set(pairs["site"]) == {site} and set(pairs["task"]) <= cohort.sites[site].training.labels.keys()
    assert pairs["test_subjects"].max() <= len(subject_ids)
    assert (pairs["adapted_loss"] != pairs["shared_loss"]).any()


def test_a_true_rate_is_more_often_within_the_limits_with_more_positives():
    counts = [
        estimate_attainable_count(pl.DataFrame({"test_positives": [count], "test_subjects": [100 * count]}))
        for count in (20, 500)
    ]
    assert counts == pytest.approx([0.73, 1], abs=0.01)  # The first is P(16 <= Poisson(20) <= 25).
