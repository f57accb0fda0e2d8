"""An export of release 0.4.3 keeps its scores or refuses another tool's directory that has been migrated."""

from datetime import timedelta

import numpy as np
import polars as pl
import pytest

from mtfed.data.dataset import load_dataset
from mtfed.data.rules.selection import PREVIOUS_RELEASE_RULES
from mtfed.data.schema import read_features
from mtfed.protocol.errors import DataError
from tests.formats.import_results import TASKS
from tests.formats.test_imported_directories import extract_case


def read_previous_features(directory):
    features = read_features(directory / "features.csv")
    return load_dataset(
        directory / "meds", features=features, tasks=TASKS, rules=PREVIOUS_RELEASE_RULES
    ).features[:]


@pytest.mark.filterwarnings("ignore::mtfed.protocol.errors.DataWarning")
def test_a_result_time_in_a_migrated_directory_does_not_silently_change_the_features(tmp_path):
    expected = read_previous_features(extract_case("0.4.3", "foreign", tmp_path / "without"))
    directory = extract_case("0.4.3", "foreign", tmp_path / "with")
    for path in (directory / "meds/data").rglob("*.parquet"):
        is_delayed = pl.col("code") == "HEART_RATE"
        result_time = pl.when(is_delayed).then(pl.col("time") + timedelta(hours=6))
        pl.read_parquet(path).with_columns(storetime=result_time).write_parquet(path)  # 0.4.3 ignored it.
    try:
        features = read_previous_features(directory)
    except DataError:
        return  # The export may refuse the directory instead.
    np.testing.assert_array_equal(features, expected)
