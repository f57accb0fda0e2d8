"""Loading MEDS directories: labels, splits, time zones and the cache."""

import subprocess
import sys

import numpy as np
import polars as pl
import pytest

from mtfed.data.dataset import (
    compute_fingerprint,
    list_tasks,
    load_dataset,
    load_site_dataset,
    load_unlabelled_dataset,
)
from mtfed.data.features import LAST
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataError
from tests.data.samples import (
    FEATURES,
    NOW,
    TASKS,
    assert_rows_equal,
    create_events,
    create_labels,
    load_features,
    subtract_hours,
    write_meds,
    write_parquet,
)

EVENTS = [(1, subtract_hours(2), "HR", 90), (1, subtract_hours(-2), "HR", 120), (2, None, "AGE", 80)]


def write_site(directory, subject_count, splits=None):
    events = [(subject, NOW, "HR", 80 + subject % 40) for subject in range(subject_count)]
    rows = [(subject, subtract_hours(-hours), True) for subject in range(subject_count) for hours in (0, 1)]
    return write_meds(directory, events, {"death": create_labels(rows)}, splits)


def load_site(directory, **options):
    return load_site_dataset(directory, **{"features": FEATURES, "tasks": TASKS, **options})


def test_tasks_share_rows_and_unknown_tasks_are_ignored(tmp_path):
    labels = {
        "death": create_labels([(2, NOW, False), (1, NOW, True), (1, NOW, True), (3, NOW, None)]),
        "stay": create_labels([(1, NOW, 4), (1, subtract_hours(-3), 7)], "integer_value"),
        "病因 [a]": create_labels([(1, NOW, "x")], "categorical_value"),
    }
    directory = write_meds(tmp_path / "site [1]", EVENTS, labels)
    dataset = load_dataset(directory, features=FEATURES, tasks=TASKS)
    assert list_tasks(directory) == ["death", "stay", "病因 [a]"]
    assert dataset.subject_ids.tolist() == [1, 1, 2]
    assert dataset.prediction_times.tolist() == [NOW, subtract_hours(-3), NOW]
    assert dataset.features[:][:, 0, LAST].tolist() == [1, 4, 0]
    np.testing.assert_array_equal(dataset.labels["death"], [1, np.nan, 0])
    np.testing.assert_array_equal(dataset.labels["stay"], [4, 7, np.nan])
    assert dataset.get_label_counts() == {"death": 2, "stay": 2}


def test_letter_case_of_a_label_directory_is_ignored(tmp_path):
    directory = write_meds(tmp_path, EVENTS, {"Death": create_labels([(1, NOW, True)])})
    assert load_dataset(directory, features=FEATURES, tasks=TASKS).get_label_counts() == {"death": 1}


def test_shards_may_differ_in_types_and_columns(tmp_path):
    expected = load_features(write_meds(tmp_path / "plain", [*EVENTS, (1, NOW, "VENT", None)]))
    events = create_events(EVENTS).cast(
        {
            "subject_id": pl.Int32,
            "time": pl.Datetime("ns"),
            "code": pl.Categorical,
            "numeric_value": pl.Float64,
        }
    )
    labels = create_labels([(1, NOW, True)]).with_columns(
        float_value=pl.lit(None, pl.Float64), integer_value=None
    )
    directory = write_meds(
        tmp_path / "varied", events.with_columns(text_value=pl.lit("___")), {"death": labels}
    )
    write_parquet(
        directory / "data/a=b/1.parquet", create_events([(1, NOW, "VENT", None)]).drop("numeric_value")
    )
    (directory / "data/._0.parquet").write_bytes(b"macOS metadata")
    np.testing.assert_array_equal(load_features(directory), expected)


@pytest.mark.parametrize("has_event_zone", [True, False])
def test_time_zone_on_one_side_names_both_columns(tmp_path, has_event_zone):
    events, labels = create_events(EVENTS), create_labels([(1, NOW, True)])
    if has_event_zone:
        events = events.with_columns(pl.col("time").dt.replace_time_zone("Asia/Shanghai"))
    else:
        labels = labels.with_columns(pl.col("prediction_time").dt.replace_time_zone("UTC"))
    first, second = ("time", "prediction_time") if has_event_zone else ("prediction_time", "time")
    with pytest.raises(
        DataError, match=f"column {first} of .* has a time zone, but column {second} of .* has none"
    ):
        load_features(write_meds(tmp_path, events, {"death": labels}))


def test_different_time_zones_are_compared_as_instants(tmp_path):
    time = pl.col("time").dt.replace_time_zone("UTC").dt.convert_time_zone("America/Denver")
    labels = create_labels([(1, NOW, True)]).with_columns(
        pl.col("prediction_time").dt.replace_time_zone("UTC")
    )
    directory = write_meds(tmp_path / "zoned", create_events(EVENTS).with_columns(time), {"death": labels})
    np.testing.assert_array_equal(
        load_features(directory), load_features(write_meds(tmp_path / "plain", EVENTS))
    )


@pytest.mark.parametrize(
    ("labels", "message"),
    [
        ({"death": create_labels([(1, NOW, True), (1, NOW, False)])}, "subject_id 1 has different labels"),
        ({"death": create_labels([(1, NOW, 2)], "integer_value")}, "2 is not a binary label"),
        ({"stay": create_labels([(1, NOW, np.inf)], "float_value")}, "inf is not a regression label"),
        ({"stay": create_labels([(1, NOW, True)])}, "needs values in column float_value or integer_value"),
        ({"death": create_labels([(1, None, True)])}, "prediction_time is null"),
        ({"death": create_labels([(1, "2024-01-01", True)])}, "MEDS requires a timestamp"),
        ({"death": create_labels([("002-1039", NOW, True)])}, "mtfed data import"),
        ({"death": create_labels([(1, NOW, True)]).drop("prediction_time")}, "no column prediction_time"),
        ({"death": create_labels([(9, NOW, True)])}, "check the codes, subject IDs and times"),
    ],
)
def test_invalid_labels_are_refused(tmp_path, labels, message):
    with pytest.raises(DataError, match=message):
        load_features(write_meds(tmp_path, EVENTS, labels))


def test_missing_and_corrupt_event_files_are_refused(tmp_path):
    with pytest.raises(DataError, match="is not a MEDS directory"):
        list_tasks(tmp_path)
    (write_meds(tmp_path, EVENTS) / "data/1.parquet").write_bytes(b"not Parquet")
    with pytest.raises(DataError, match=r"cannot read .*1\.parquet"):
        load_features(tmp_path)


def test_splits_are_followed_and_held_out_subjects_are_unused(tmp_path):
    directory = write_site(
        tmp_path, 5, {0: "train", 1: "Tuning", 2: "held_out", 3: "prospective", 99: "train"}
    )
    dataset = load_site(directory)
    assert dataset.training.subject_ids.tolist() == [0, 0, 4, 4]
    assert dataset.validation.subject_ids.tolist() == [1, 1]
    assert load_dataset(directory, features=FEATURES, tasks=TASKS, split="held_out").subject_ids.tolist() == [
        2,
        2,
    ]
    with pytest.raises(
        DataError, match="no split 'test'; its splits are: held_out, prospective, train, tuning"
    ):
        load_dataset(directory, features=FEATURES, tasks=TASKS, split="test")


def test_split_file_without_training_subjects_is_refused(tmp_path):
    with pytest.raises(DataError, match=r"no labelled subject is in split 'train'; .* has development"):
        load_site(write_site(tmp_path, 1, {0: "development"}))


def test_own_validation_subjects_are_stable_as_the_data_grows(tmp_path):
    small, large = (load_site(write_site(tmp_path / str(count), count)) for count in (500, 1000))
    validation_subjects = set(large.validation.subject_ids)
    assert 70 < len(validation_subjects) < 130
    assert validation_subjects.isdisjoint(large.training.subject_ids)
    assert set(small.validation.subject_ids) == {subject for subject in validation_subjects if subject < 500}


def test_directory_without_labels_loads(tmp_path):
    directory = write_meds(tmp_path / "site", EVENTS, labels={})
    assert load_site(directory, cache_directory=tmp_path / "cache").training.features.shape[:2] == (0, 3)
    dataset = load_unlabelled_dataset(directory, features=FEATURES)
    assert dataset.subject_ids.tolist() == [1, 2]
    assert dataset.features[:][:, :2, LAST].tolist() == [[4, 0], [0, 1]]
    write_parquet(tmp_path / "index.parquet", pl.DataFrame({"subject_id": [1], "prediction_time": [NOW]}))
    dataset = load_unlabelled_dataset(directory, features=FEATURES, index_path=tmp_path / "index.parquet")
    assert dataset.features[:][:, 0, LAST].tolist() == [1]


def assert_datasets_equal(actual, expected):
    assert_rows_equal(actual.training, expected.training)
    assert_rows_equal(actual.validation, expected.validation)


def test_cache_follows_the_data_and_the_schema(tmp_path):
    directory, cache_directory = write_site(tmp_path / "site", 30), tmp_path / "cache"
    fingerprint = compute_fingerprint(directory)
    assert_datasets_equal(load_site(directory, cache_directory=cache_directory), load_site(directory))
    assert compute_fingerprint(write_site(directory, 40)) != fingerprint
    for options in ({}, {"features": FEATURES[::-1]}, {"tasks": {}}):
        cached = load_site(directory, cache_directory=cache_directory, **options)
        assert_datasets_equal(cached, load_site(directory, **options))


def test_cached_rows_outlive_a_replacement_and_refuse_a_truncation(tmp_path):
    directory, cache_directory, rows = write_site(tmp_path / "site", 30), tmp_path / "cache", np.arange(9)
    features = load_site(directory, cache_directory=cache_directory).training.features
    replacement = load_site(directory, cache_directory=cache_directory, features=FEATURES[::-1])
    np.testing.assert_equal(features[rows], load_site(directory).training.features[rows])
    (cache_directory / "features.cache").write_bytes(b"")
    with pytest.raises(DataError, match="truncated"):
        replacement.training.features[rows]


@pytest.mark.parametrize("size", [0, 5, 40, 1000, -1])
def test_truncated_cache_is_rebuilt(tmp_path, size):
    directory, cache_directory = write_site(tmp_path / "site", 30), tmp_path / "cache"
    load_site(directory, cache_directory=cache_directory)
    (path,) = cache_directory.iterdir()
    path.write_bytes(path.read_bytes()[:size])
    assert_datasets_equal(load_site(directory, cache_directory=cache_directory), load_site(directory))


def test_valid_cache_is_read_without_polars(tmp_path):
    load_site(write_site(tmp_path, 30), features=FEATURES[:1], cache_directory=tmp_path / "cache")
    program = """
import sys
from pathlib import Path
from mtfed.data.dataset import load_site_dataset
from mtfed.data.schema import FeatureSpec
from mtfed.protocol.learning import TaskSettings
features, tasks = [FeatureSpec(code="HR", mean=80, std=10)], {"death": TaskSettings(type="binary")}
dataset = load_site_dataset(Path(), features=features, tasks=tasks, cache_directory=Path("cache"))
print(dataset.training.row_count + dataset.validation.row_count, "polars" in sys.modules)
"""
    assert subprocess.check_output([sys.executable, "-c", program], cwd=tmp_path, text=True) == "60 False\n"


def test_corrupt_cache_is_rebuilt(tmp_path):
    directory, cache_directory = write_site(tmp_path / "site", 30), tmp_path / "cache"
    load_site(directory, cache_directory=cache_directory)
    (path,) = cache_directory.iterdir()
    content = path.read_bytes()
    path.write_bytes(content[:800] + b"\x7f" * 200 + content[1000:])
    assert_datasets_equal(load_site(directory, cache_directory=cache_directory), load_site(directory))


def test_cache_size_follows_the_events(tmp_path):
    features = [FeatureSpec(code=str(index)) for index in range(4096)]
    events = [(index % 100, NOW, spec.code, None) for index, spec in enumerate(features)]
    rows = [(subject, subtract_hours(-hours), True) for subject in range(100) for hours in range(400)]
    directory = write_meds(tmp_path / "site", events, {"death": create_labels(rows)})
    training = load_site(directory, features=features, cache_directory=tmp_path / "cache").training
    assert training.select_rows(slice(1, None)).features[np.array([0, 5])].shape == (2, 4096, 14)
    assert (tmp_path / "cache/features.cache").stat().st_size < 50 * len(events) + 20 * len(rows)
