"""The structure of the synthetic cohort."""

import json
import math

import numpy as np
import polars as pl
import pytest

from mtfed.data.dataset import list_tasks, load_dataset
from mtfed.data.schema import read_features
from mtfed.protocol.configuration import FederationConfiguration, read_toml
from mtfed.protocol.errors import ConfigurationError
from mtfed.simulation.site_sizes import draw_site_sizes
from mtfed.simulation.synthetic import synthesize_cohort
from mtfed.simulation.synthetic.allocation import allocate_labels
from mtfed.simulation.synthetic.catalog import TASKS, VARIANTS
from mtfed.simulation.synthetic.cohort import SyntheticCohort
from mtfed.simulation.synthetic.outcomes import OutcomeModel
from mtfed.simulation.synthetic.population import Population

GROUPS = np.array([task.group for task in TASKS])


@pytest.mark.parametrize("distribution", ["lognormal", "pareto"])
@pytest.mark.parametrize("site_count", [2, 3, 5, 6, 7, 8, 24, 240, 1000])
def test_label_allocation(site_count, distribution):
    for seed in range(3):
        generator = np.random.default_rng(seed)
        subject_count = round(120_000 * math.sqrt(site_count / 240))
        sizes = draw_site_sizes(
            generator,
            site_count=site_count,
            subject_count=subject_count,
            minimum_size=80,
            distribution=distribution,
        )
        counts = allocate_labels(generator, sizes, VARIANTS["default"])
        task_site_counts = np.count_nonzero(counts, axis=0)
        assert sizes.sum() == subject_count
        assert sizes.min() >= 80
        assert site_count < 24 or sizes.max() > 9 * np.median(sizes)
        assert set(np.count_nonzero(counts, axis=1)) <= {2, 3, 4, 5, 6}
        assert (counts <= sizes[:, None]).all()
        assert counts[:, GROUPS == "common"].sum() > 0.9 * counts.sum()
        assert task_site_counts[GROUPS == "rare"] == min(site_count, 7)
        assert counts[:, GROUPS == "scarce"].sum() <= 350
        assert 1 not in task_site_counts
        assert task_site_counts.min() >= (3 if site_count >= 8 else 2 if site_count >= 6 else 0)


@pytest.mark.parametrize("variant", VARIANTS.values(), ids=VARIANTS)
def test_stated_correlations_hold_on_new_subjects(variant):
    generator = np.random.default_rng(0)
    population = Population(variant, 50, generator)
    reference, subjects = (population.draw_subjects(generator, np.arange(20_000) % 50, 0) for _ in range(2))
    outcomes = OutcomeModel(variant, 50, generator, reference)
    correlations = outcomes.get_correlations()
    np.testing.assert_allclose(np.corrcoef(outcomes.compute_scores(subjects).T), correlations, atol=0.05)
    mortality_correlations = correlations[0]
    assert mortality_correlations[GROUPS == "negative"] < -0.4
    assert correlations[GROUPS == "scarce", GROUPS == "common"].max() > 0.5
    assert np.abs(mortality_correlations[GROUPS == "unrelated"]).max() <= (0.05 if variant.diagnoses else 0)


def test_written_cohort_matches_its_description(small_cohort):
    description = json.loads((small_cohort / "cohort.json").read_text())
    federation = read_toml(small_cohort / "federation.toml", FederationConfiguration)
    options = {"features": read_features(federation.features), "tasks": federation.tasks}
    test_set = load_dataset(small_cohort / "test", **options)
    assert test_set.get_label_counts() == dict.fromkeys(federation.tasks, 500)
    assert len(federation.tasks) == 14
    subject_ids = [test_set.subject_ids]
    for site, label_counts in description["label_counts"].items():
        dataset = load_dataset(small_cohort / "sites" / site, **options)
        assert dataset.get_label_counts() == label_counts
        subject_ids.append(dataset.subject_ids)
    assert len(np.unique(np.concatenate(subject_ids))) == sum(map(len, subject_ids))
    assert (
        sum(description["rare_task"] in list_tasks(path) for path in (small_cohort / "sites").iterdir()) == 7
    )


@pytest.mark.parametrize(
    ("variant", "expected"),
    [
        ("default", (31104, 1511488, 448.87)),
        ("nonlinear", (33143, 1599597, 433.27)),
        ("sparse", (25238, 1257183, 450.29)),
        ("holdout", (30697, 1450082, 503.74)),
        ("hospital", (34069, 1487445, 1828.96)),
        ("hospital-holdout", (26285, 1189290, 1833.45)),
    ],
)
def test_cohorts_are_frozen(tmp_path, variant, expected):
    """Quality figures are comparable only while a seed gives the same cohort."""
    synthesize_cohort(tmp_path, site_count=2, subject_count=400, variant=variant)
    events = pl.read_parquet(tmp_path / "sites/*/data/*.parquet")
    stays = pl.read_parquet(tmp_path / "test/labels/length_of_stay")
    actual = events.height, events["numeric_value"].cast(pl.Float64).sum(), stays["float_value"].sum()
    assert actual == pytest.approx(expected, rel=1e-5)


@pytest.mark.parametrize(
    "options",
    [
        {"site_count": 1},
        {"site_count": 8001},
        {"variant": "x"},
        {"subject_count": 9},
        {"code_count": 2000},
        {"code_count": 9, "variant": "large"},
        {"site_indexes": [240]},
    ],
)
def test_invalid_options_are_refused(tmp_path, options):
    with pytest.raises(ConfigurationError, match=next(iter(options))):
        synthesize_cohort(tmp_path, **options)


def test_an_interrupt_cancels_the_sites_that_are_not_yet_written(tmp_path, monkeypatch):
    written_indexes = []
    write_site = SyntheticCohort.write_site

    def record_site(self, directory, index):
        written_indexes.append(index)
        write_site(self, directory, index)

    def interrupt(*_):
        raise KeyboardInterrupt

    monkeypatch.setattr(SyntheticCohort, "write_site", record_site)
    monkeypatch.setattr(SyntheticCohort, "write_description", interrupt)
    with pytest.raises(KeyboardInterrupt):
        synthesize_cohort(tmp_path / "cohort", site_count=1000, subject_count=80_000)
    assert len(written_indexes) < 1000
    assert not list((tmp_path / "cohort").glob("*"))


def test_site_with_an_extreme_case_mix_passes_the_unit_check(tmp_path):
    cohort = SyntheticCohort("holdout", 1, 240, 120_000)
    cohort.write_description(tmp_path)
    cohort.write_site(tmp_path, 76)
    tasks = read_toml(tmp_path / "federation.toml", FederationConfiguration).tasks
    features = read_features(tmp_path / "features.csv")
    assert load_dataset(tmp_path / "site-076", features=features, tasks=tasks).row_count
    assert "LAB//ALT" in pl.read_csv(tmp_path / "site-076/metadata/code_mapping.csv")["code"]
