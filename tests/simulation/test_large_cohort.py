"""The large variant of the synthetic cohort."""

import numpy as np
import polars as pl
import pytest
from sklearn.metrics import roc_auc_score
from typer.testing import CliRunner

from mtfed.cli.data import app
from mtfed.data.dataset import load_site_dataset
from mtfed.data.schema import read_features
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.learning import TaskSettings
from mtfed.simulation.synthetic.large_cohort import HOURLY_TASK, LargeCohort
from mtfed.simulation.synthetic.synthesis import parse_selection


def synthesize(directory, *options):
    arguments = ["--variant", "large", "--sites", "3", "--subject-count", "900", "--code-count", "1024"]
    result = CliRunner().invoke(
        app, ["synthesize", *arguments, "--output-directory", str(directory), *options]
    )
    assert result.exit_code == 0, result.output
    return {path.relative_to(directory): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_a_part_equals_that_of_the_whole_cohort_and_fits_its_schema(tmp_path):
    whole, part = synthesize(tmp_path / "whole"), synthesize(tmp_path / "part", "--only", "1")
    assert part.items() <= whole.items()
    assert {path.parts[1] for path in part if len(path.parts) > 1} == {"site-001"}
    directory, features = tmp_path / "part/sites/site-001", read_features(tmp_path / "part/features.csv")
    tasks = dict.fromkeys((HOURLY_TASK, "mortality", "readmission"), TaskSettings(type="binary"))
    dataset = load_site_dataset(directory, features=features, tasks=tasks)
    assert dataset.training.row_count and not dataset.warnings


def test_stays_have_the_documented_size_and_signal():
    cohort = LargeCohort(0, 240, 10_000_000, 50_000)
    assert 0.09 < cohort.site_sizes.max() / 10_000_000 < 0.11
    events, labels = cohort.draw_shard(0, 0, 2000, {HOURLY_TASK: 1.0, "mortality": 1.0})
    assert 180 < events.height / 2000 < 230 and events["code"].n_unique() > 10_000
    assert 40 < labels[HOURLY_TASK].height / 2000 < 55
    for table in labels.values():
        risks = table.select(1 / (1 + (-pl.col("output")).exp())).to_series()
        assert np.isclose(table["label"].mean(), risks.mean(), rtol=0.3)
        assert roc_auc_score(table["label"], risks) > 0.8


def test_a_selection_has_indexes_ranges_and_the_test_set():
    assert parse_selection("7, 0-2,Test") == ([0, 1, 2, 7], True)
    with pytest.raises(ConfigurationError, match="'5-2' is no site index"):
        parse_selection("5-2")
