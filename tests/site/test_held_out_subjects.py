"""With `allows_evaluation = false`, no held-out subject affects the rows that train, or any decision."""

import shutil

import numpy as np
import polars as pl
import pytest

from mtfed.data.dataset import load_site_dataset
from mtfed.data.labels.derived import parts
from mtfed.data.labels.derived.derivation import derive_labels, refresh_labels
from mtfed.data.read_policy import ReadPolicy
from mtfed.protocol.errors import DataError
from mtfed.protocol.task_definitions.documents import read_definition
from tests.data.samples import (
    FEATURES,
    NOW,
    TASKS,
    assert_rows_equal,
    create_events,
    create_labels,
    write_meds,
    write_parquet,
)
from tests.data.test_task_definitions import TEMPLATES
from tests.site.test_policy_bypasses import DAY, HELD_OUT_ID, create_stay, write_stays

ISOLATING = ReadPolicy(isolates_held_out=True)
TRAINING_IDS, HELD_OUT_IDS = range(60), range(100, 300)
READMISSION = {"task": read_definition(TEMPLATES / "readmission.yaml")}


def write_splits(directory, held_out_ids):
    splits = pl.DataFrame({"subject_id": list(held_out_ids), "split": "held_out"})
    write_parquet(directory / "metadata/subject_splits.parquet", splits)


def write_cohort(directory, *, time=NOW - DAY / 7, factor=1.0, extra_labels=()):
    """The options change only the held-out subjects."""
    values = 80 + 10 * np.random.default_rng(0).normal(size=HELD_OUT_IDS.stop)
    events = [(index, NOW - DAY / 7, "HR", values[index]) for index in TRAINING_IDS]
    events += [
        (index, time, "HR", factor * values[index] + change) for index in HELD_OUT_IDS for change in (0, 1)
    ]
    labels = [(index, NOW, index % 2 == 0) for index in (*TRAINING_IDS, *HELD_OUT_IDS)]
    write_meds(directory, events, {"death": create_labels([*labels, *extra_labels])})
    write_splits(directory, HELD_OUT_IDS)
    return directory


def load_site(directory, policy, **options):
    rules_path = directory.with_suffix(".toml")
    return load_site_dataset(
        directory, features=FEATURES, tasks=TASKS, policy=policy, rules_path=rules_path, **options
    )


def read_labels(directory):
    return sorted(pl.read_parquet(directory / "labels/task/*.parquet").rows())


@pytest.mark.parametrize(
    "fault",
    [
        {"extra_labels": [(100, NOW, False)]},
        {"extra_labels": [(100, None, True)]},
        {"factor": 1000.0},
        {"time": None},
    ],
    ids=str,
)
def test_faulty_held_out_records_change_no_row_warning_or_rule(tmp_path, fault):
    expected = load_site(write_cohort(tmp_path / "correct"), ISOLATING)
    actual = load_site(write_cohort(tmp_path / "faulty", **fault), ISOLATING)
    assert_rows_equal(actual.training, expected.training)
    assert (actual.warnings, actual.rules) == (expected.warnings, expected.rules)
    with pytest.raises(DataError):  # The control: a site that evaluates needs correct held-out records.
        load_site(write_cohort(tmp_path / "evaluated", **fault), ReadPolicy())


def test_an_incremental_cache_follows_subjects_into_and_out_of_the_held_out_split(tmp_path, monkeypatch):
    monkeypatch.setattr("mtfed.data.site_cache.INCREMENTAL_EVENT_COUNT", 1)
    directory = write_cohort(tmp_path / "meds")
    for held_out_ids in (HELD_OUT_IDS, HELD_OUT_IDS[5:], [1, 2, *HELD_OUT_IDS[3:]]):
        write_splits(directory, held_out_ids)
        actual = load_site(directory, ISOLATING, cache_directory=tmp_path / "cache")
        assert_rows_equal(actual.training, load_site(directory, ReadPolicy()).training)


def test_a_held_out_result_in_another_unit_excludes_no_task(tmp_path):
    stay = [*create_stay(HELD_OUT_ID, NOW), (HELD_OUT_ID, NOW + 2 * DAY, "LOINC//2160-0", 90.0)]
    directory = write_stays(tmp_path / "meds", [*stay, (0, NOW + 2 * DAY, "LOINC//2160-0", 1.0)])
    events = pl.read_parquet(path := directory / "data/0.parquet")
    value = pl.col("numeric_value")
    events.with_columns(
        unit=pl.when(value > 50).then(pl.lit("umol/L")).when(value > 0).then(pl.lit("mg/dL"))
    ).write_parquet(path)
    texts = {"task": read_definition(TEMPLATES / "kidney_injury.yaml")}
    assert isinstance(derive_labels(directory, texts)["task"], DataError)
    record = derive_labels(directory, texts, policy=ISOLATING)["task"]
    assert record.label_count == 1 and "umol/L" in record.list_held_out_errors()[0]


def test_each_split_has_its_own_end_of_the_data_also_after_changes(tmp_path, monkeypatch):
    """The held-out subjects are the latest ones. Each change is compared with derivations from nothing."""
    monkeypatch.setattr(parts, "_PARTS_PER_FILE", 2)
    directory, held_out_ids = tmp_path / "meds", set()

    def write_part(index):
        subject_ids = range(10 * index, 10 * index + 10)
        events = [event for item in subject_ids for event in create_stay(item, NOW + 2 * item * DAY)]
        write_parquet(directory / f"data/{index}.parquet", create_events(events))

    def derive_from_nothing(omitted_ids):
        shutil.rmtree(reference := tmp_path / "reference", ignore_errors=True)
        events = pl.read_parquet(directory / "data").remove(pl.col("subject_id").is_in(omitted_ids))
        derive_labels(write_meds(reference, events, labels={}), READMISSION)
        return read_labels(reference)

    for indexes, moved_ids in [(range(4), range(25, 40)), ([4], range(40, 50)), ([], [3, 30]), ([5], [])]:
        for index in indexes:
            write_part(index)
        held_out_ids ^= set(moved_ids)
        write_splits(directory, held_out_ids)
        if indexes == range(4):
            derive_labels(directory, READMISSION, policy=ISOLATING)
        assert refresh_labels(directory)["task"].isolates_held_out
        held_out_rows = [row for row in derive_from_nothing([]) if row[0] in held_out_ids]
        assert read_labels(directory) == sorted(derive_from_nothing(list(held_out_ids)) + held_out_rows)
