"""Each requested row gets the features of its own data, and each subject its split."""

from datetime import datetime

import numpy as np
import polars as pl
import pytest

from mtfed.data.dataset import load_dataset, load_site_dataset, load_unlabelled_dataset
from mtfed.data.derivation import derive_features
from mtfed.protocol.errors import DataWarning
from tests.data.samples import (
    FEATURES,
    NOW,
    TASKS,
    create_events,
    create_labels,
    subtract_hours,
    write_meds,
    write_parquet,
)

EVENTS = [(subject, subtract_hours(2), "HR", 80) for subject in range(6)]
LABELS = {"death": create_labels([(subject, NOW, True) for subject in range(6)])}


def load_split(directory, split):
    return load_dataset(directory, features=FEATURES, tasks=TASKS, split=split)


def test_an_indicator_does_not_depend_on_other_subjects(tmp_path):
    events = [*EVENTS, *((subject, NOW, "VENT", value) for subject, value in enumerate([2, 0, 1]))]
    write_meds(tmp_path, events, LABELS, {1: "held_out", 2: "held_out"})
    held_out = load_split(tmp_path, "held_out").features[:]
    np.testing.assert_array_equal(load_split(tmp_path, None).features[1:3], held_out)
    assert held_out[:, 2].any(axis=1).tolist() == [False, True]


@pytest.mark.filterwarnings("ignore:.*2099-12-31 are ignored")
@pytest.mark.parametrize("year", [2099, 2999, 9999])
def test_an_open_stay_is_scored_at_its_last_real_event(tmp_path, year):
    write_meds(tmp_path, [*EVENTS, (1, datetime(year, 12, 31), "DISCHARGE", None)], {})
    times = load_unlabelled_dataset(tmp_path, features=FEATURES).prediction_times
    assert times.tolist() == [subtract_hours(2)] * 6


@pytest.mark.parametrize("unit", ["ms", "us"])
def test_labels_at_infinity_are_skipped(tmp_path, unit):
    labels = create_labels([(1, 2**63 - 1, True), (1, 2**63 - 1, False)])
    path = write_meds(tmp_path, EVENTS, LABELS) / "labels/death/1.parquet"
    write_parquet(path, labels.cast({"prediction_time": pl.Datetime(unit)}))
    with pytest.warns(DataWarning, match="2 rows of task death are skipped"):
        assert load_split(tmp_path, None).row_count == 6


@pytest.mark.parametrize("name", ["split=held_out", "Data_Split=test"])
def test_a_partition_directory_gives_its_split(tmp_path, name):
    write_meds(tmp_path, EVENTS[:4], LABELS)
    write_parquet(tmp_path / "data" / name / "0.parquet", create_events(EVENTS[4:]))
    site = load_site_dataset(tmp_path, features=FEATURES, tasks=TASKS)
    assert sorted([*site.training.subject_ids, *site.validation.subject_ids]) == [0, 1, 2, 3]
    assert load_split(tmp_path, "held_out").subject_ids.tolist() == [4, 5]


def test_an_unlisted_subject_is_in_the_train_split(tmp_path):
    write_meds(tmp_path, EVENTS, LABELS, {0: "train", 1: "tuning"})
    assert load_split(tmp_path, "train").subject_ids.tolist() == [0, 2, 3, 4, 5]


def test_a_test_split_is_held_out(tmp_path):
    events = [*EVENTS, *((subject, NOW, "RARE", None) for subject in (4, 5))]
    write_meds(tmp_path, events, LABELS, {4: "test", 5: "test"})
    assert [spec.code for spec in derive_features(tmp_path)] == ["HR"]
    assert load_split(tmp_path, "test").subject_ids.tolist() == [4, 5]


def test_a_task_does_not_take_the_labels_of_one_in_another_case(tmp_path):
    write_meds(tmp_path, EVENTS, {"PE": LABELS["death"]})
    for names, expected in ((["PE", "pe"], ["PE"]), (["pe"], ["pe"])):
        tasks = dict.fromkeys(names, TASKS["death"])
        assert list(load_site_dataset(tmp_path, features=FEATURES, tasks=tasks).training.labels) == expected


def test_the_next_cache_removes_the_file_of_a_killed_writer(tmp_path):
    (cache_directory := tmp_path / "cache").mkdir()
    (cache_directory / ".abcdefgh.tmp").write_bytes(b"events")
    write_meds(tmp_path, EVENTS, LABELS)
    load_site_dataset(tmp_path, features=FEATURES, tasks=TASKS, cache_directory=cache_directory)
    assert [path.name for path in cache_directory.iterdir()] == ["features.cache"]
