"""The structure of the hospital variants of the synthetic cohort."""

import dataclasses
from datetime import timedelta

import numpy as np
import polars as pl
import pytest

from mtfed.simulation.synthetic import synthesize_cohort
from mtfed.simulation.synthetic.catalog import VARIANTS
from mtfed.simulation.synthetic.outcomes import OutcomeModel
from mtfed.simulation.synthetic.population import Population

pytestmark = pytest.mark.parametrize("variant_name", ["hospital", "hospital-holdout"])


def create_models(variant):
    generator = np.random.default_rng(0)
    population = Population(variant, 50, generator)
    subjects = population.draw_subjects(generator, np.arange(20_000) % 50, 0)
    return population, subjects, OutcomeModel(variant, 50, generator, subjects)


def test_outcomes_and_diagnoses_are_infrequent(variant_name):
    _, subjects, outcomes = create_models(VARIANTS[variant_name])
    prevalences = outcomes.draw_labels(np.random.default_rng(1), subjects, is_noisy=False).mean(axis=0)
    assert np.count_nonzero((prevalences > 0.008) & (prevalences < 0.06)) == 9
    frequencies = subjects.diagnoses.mean(axis=0)
    assert len(frequencies) >= 200
    assert 0 < frequencies.min() < np.median(frequencies) < 0.01 < 0.15 < frequencies.max()


def test_the_rare_task_depends_only_on_codes_that_affect_no_other_task(variant_name):
    population, subjects, outcomes = create_models(VARIANTS[variant_name])
    is_rare = np.array([task.group == "rare" for task in VARIANTS[variant_name].tasks])
    scores_with_one_code, scores_without_codes = (
        outcomes.compute_scores(
            dataclasses.replace(subjects, diagnosis_factors=population._diagnoses.compute_factors(diagnoses))
        )
        for diagnoses in (np.eye(*subjects.diagnoses.shape, dtype=bool), np.zeros_like(subjects.diagnoses))
    )
    has_effect = scores_with_one_code != scores_without_codes
    is_rare_code = has_effect[:, is_rare].any(axis=1)
    assert is_rare_code.sum() == 16
    assert not has_effect[is_rare_code][:, ~is_rare].any()
    assert has_effect.any(axis=0).all()
    assert np.ptp(scores_without_codes[:, is_rare]) == 0


def test_hourly_rows_end_at_the_row_of_their_stay(variant_name, tmp_path):
    synthesize_cohort(tmp_path, site_count=2, subject_count=1500, variant=variant_name)
    rows = pl.read_parquet(tmp_path / "test/labels/icu_transfer_hourly")
    stays = rows.group_by("subject_id").agg(pl.len(), pl.max("prediction_time")).sort("subject_id")
    assert stays.drop("len").equals(pl.read_parquet(tmp_path / "test/labels/mortality").drop("boolean_value"))
    assert stays["len"].max() > 5 * stays["len"].median() > 15
    assert 0.01 < rows["boolean_value"].mean() < 0.06
    steps = rows.select(
        pl.col("prediction_time").diff().over("subject_id"),
        pl.col("boolean_value").cast(int).diff().over("subject_id"),
    ).drop_nulls()
    assert set(steps.rows()) == {(timedelta(hours=1), 0), (timedelta(hours=1), 1)}
