"""Configurations of `benchmarks.acceptance` that have broken its rule."""

import dataclasses
import statistics

import msgspec
import pytest

from benchmarks.acceptance.configurations import create_cohort, draw_configuration
from benchmarks.acceptance.measurement import measure_federation, measure_linear_models

pytestmark = pytest.mark.usefixtures("single_threaded_torch")


@pytest.fixture(scope="module")
def skills_without_signal():
    """For 12 draws of the noise, in a cohort of 4 sites, 936 subjects and 41 codes."""
    cohort, skills = create_cohort(draw_configuration(2019)), []
    for offset in range(12):
        definition = msgspec.structs.replace(cohort.definition, seed=cohort.definition.seed + offset)
        (result,) = measure_federation(
            dataclasses.replace(cohort, definition=definition), absent_fraction=0
        ).values()
        skills.append(result["skill"])
    return skills


def test_a_label_without_a_signal_ends_level_with_a_constant(skills_without_signal):
    lowest_skill, second_lowest_skill = sorted(skills_without_signal)[:2]
    assert lowest_skill > -0.015 and second_lowest_skill > -0.01
    assert statistics.mean(skills_without_signal) > -0.005


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="about 1 draw in 12 has evidence by chance")
def test_a_label_without_a_signal_ends_level_with_a_constant_in_every_draw(skills_without_signal):
    assert min(skills_without_signal) > -0.01


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="its evidence is 12.5, where 4 suffices")
def test_a_head_that_agrees_with_its_validation_labels_by_chance_ends_level_with_a_constant():
    """It has 2 sites, 1,207 subjects and 99 codes."""
    results = measure_federation(create_cohort(draw_configuration(3095)), absent_fraction=0)
    assert results["t1-regression-product-0"]["skill"] > -0.01


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the sums' noise costs the path .04 of skill")
def test_a_signal_in_many_codes_of_few_subjects_ends_near_a_pooled_linear_model():
    """It has 2 sites, 555 subjects and 119 codes."""
    cohort, task = create_cohort(draw_configuration(2002)), "t0-regression-linear-10"
    pooled_skill = measure_linear_models(cohort, includes_validation=True)[task]["skill"]
    assert measure_federation(cohort, absent_fraction=0)[task]["skill"] > pooled_skill - 0.03
