"""A migration that gives the served model other inputs for the same events changes only a challenger."""

import json
import shutil

import numpy as np
import polars as pl
import pytest
from msgspec.structs import replace

from mtfed.data.schema import read_features
from mtfed.protocol.definition import FeatureSpec
from tests.cluster.test_migrations import apply_changes, compute_exported_outputs


@pytest.fixture
def features(small_cohort):
    return read_features(small_cohort / "features.csv")


async def assert_outputs_are_preserved(start_cluster, features, cohort, directory):
    cluster = await start_cluster(site_count=4, last_version=3)
    await cluster.wait_for_version(3)
    await apply_changes(cluster, features=features, last_version=4)
    await cluster.wait_for_version(4)
    expected, outputs = [await compute_exported_outputs(cluster.admin, n, directory, cohort) for n in (3, 4)]
    np.testing.assert_allclose(outputs, expected, atol=1e-4)


async def test_an_added_code_with_a_modifier_changes_no_served_prediction(
    start_cluster, small_cohort, features, tmp_path
):
    directory = shutil.copytree(small_cohort / "test", tmp_path / "cohort" / "test")
    specimen = pl.when(pl.col("code") == "LAB//LACTATE").then(pl.lit("Arterial blood"))
    for path in (directory / "data").glob("*.parquet"):
        pl.read_parquet(path).with_columns(specimen=specimen).write_parquet(path)
    path = directory / "metadata" / "dataset.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"code_modifier_columns": ["specimen"]}))
    lactate = next(feature for feature in features if feature.code == "LAB//LACTATE")
    added = replace(lactate, code="LAB//LACTATE//Arterial blood")
    await assert_outputs_are_preserved(start_cluster, (*features, added), directory.parent, tmp_path)


async def test_a_first_unit_with_another_mean_changes_no_served_prediction(
    start_cluster, small_cohort, features, tmp_path
):
    features = tuple(
        replace(item, unit="years", mean=1.08 * item.mean, std=1.08 * item.std)
        if item.code == "AGE"
        else item
        for item in features
    )
    await assert_outputs_are_preserved(start_cluster, features, small_cohort, tmp_path)


async def test_an_added_modifier_beside_categories_changes_no_served_prediction(
    start_cluster, small_cohort, features, tmp_path
):
    directory = shutil.copytree(small_cohort / "test", tmp_path / "cohort" / "test")
    categories = [item.code for item in features if item.mean is None and "//" in item.code]
    is_category, parts = pl.col("code").is_in(categories), pl.col("code").str.splitn("//", 2).struct
    for path in (directory / "data").glob("*.parquet"):
        pl.read_parquet(path).with_columns(
            code=pl.when(is_category).then(parts[0]).otherwise("code"),
            text_value=pl.when(is_category).then(parts[1]),
            rank=pl.when(is_category).then(pl.lit("Primary")),
        ).write_parquet(path)
    path = directory / "metadata" / "dataset.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"code_modifier_columns": ["rank"]}))
    bases = sorted({code.split("//")[0] for code in categories})
    added = [FeatureSpec(code=f"{base}//Primary") for base in bases]
    await assert_outputs_are_preserved(start_cluster, (*features, *added), directory.parent, tmp_path)
