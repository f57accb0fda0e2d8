"""A large site reads only its changed subjects, and gets the dataset of a rebuild."""

import shutil
from datetime import datetime, timedelta

import numpy as np
import polars as pl
import pytest
from typer.testing import CliRunner

from mtfed.cli.main import app
from mtfed.data import event_pass
from mtfed.data.dataset import load_site_dataset, load_unlabelled_dataset
from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ImportOptions, LabelSource
from mtfed.data.meds.reader import MedsReader
from mtfed.data.preparation import prepare_directory
from mtfed.data.rules.records import RULES_FILE
from mtfed.protocol.errors import DataError, DataMismatchError
from tests.data.samples import (
    FEATURES,
    NOW,
    TASKS,
    assert_rows_equal,
    create_events,
    create_labels,
    state_rules,
    subtract_hours,
    write_parquet,
)

pytestmark = pytest.mark.filterwarnings("ignore::mtfed.protocol.errors.DataWarning")

SUBJECTS = range(60)


def list_events(subjects, value=70):
    rows = [
        (s, subtract_hours(0.1 + hours), "HR", value + (s + hours) % 20)
        for s in subjects
        for hours in (1, 5, 30)
    ]
    return rows + [(s, None, "AGE", 40 + s % 40) for s in subjects]


def list_labels(subjects):
    return [(s, subtract_hours(hours), s % 2 == 0) for s in subjects for hours in (0, 3)]


@pytest.fixture(autouse=True)
def read_ids(monkeypatch):
    """The subjects whose events the last load has read. Every site counts as large."""
    subject_ids, annotate_events = set(), event_pass.annotate_events

    def record_subjects(events, *arguments, **options):
        subject_ids.update(events["subject_id"])
        return annotate_events(events, *arguments, **options)

    monkeypatch.setattr("mtfed.data.site_cache.INCREMENTAL_EVENT_COUNT", 0)
    monkeypatch.setattr("mtfed.data.features.event_files.SPOOL_SIZE", 100)
    monkeypatch.setattr("mtfed.data.store.shards.SHARD_ROW_COUNT", 50)
    monkeypatch.setattr(event_pass, "annotate_events", record_subjects)
    return subject_ids


@pytest.fixture
def directory(tmp_path):
    for index in range(3):
        write_shard(tmp_path / "meds", index, SUBJECTS[index::3])
    load_site(tmp_path / "meds")
    return tmp_path / "meds"


def write_shard(directory, index, subjects, events=None):
    write_parquet(directory / f"data/{index}.parquet", create_events(events or list_events(subjects)))
    write_parquet(directory / f"labels/death/{index}.parquet", create_labels(list_labels(subjects)))


def load_site(directory, *, has_cache=True, **options):
    cache_directory = directory.parent / "cache" if has_cache else None
    options = {"features": FEATURES, "tasks": TASKS, "rules_path": directory.parent / "rules.toml"} | options
    return load_site_dataset(directory, cache_directory=cache_directory, **options)


def reload_site(directory, read_ids):
    """Return the subjects that were read, after comparing the result, and its cache, with a full load."""
    read_ids.clear()
    datasets = [load_site(directory), load_site(directory)]
    subject_ids, expected = set(read_ids), load_site(directory, has_cache=False)
    for actual in datasets:
        assert_rows_equal(actual.training, expected.training)
        assert_rows_equal(actual.validation, expected.validation)
    return subject_ids


def import_rows(directory, events, labels, *, is_append=True):
    events.write_csv(directory.parent / "events.csv")
    create_labels(labels).write_csv(directory.parent / "death.csv")
    sources, options = [LabelSource(directory.parent / "death.csv")], ImportOptions(is_append=is_append)
    import_csv([directory.parent / "events.csv"], directory, labels=sources, options=options)


def test_only_new_and_changed_subjects_are_read(directory, read_ids):
    running = load_site(directory).training.features
    expected = running[:]
    write_shard(directory, 3, [60, 61])
    assert reload_site(directory, read_ids) == {60, 61}
    write_shard(directory, 0, SUBJECTS[::3], list_events(SUBJECTS[3::3]) + list_events([0], value=75))
    write_parquet(
        directory / "data/4.parquet", create_events([(1, NOW, "VENT", None), (2, NOW, "OTHER", None)])
    )
    assert reload_site(directory, read_ids) == {0, 1, 2}
    write_parquet(
        directory / "labels/stay/0.parquet", create_labels([(5, subtract_hours(9), 1.5)], "float_value")
    )
    (directory / "labels/death/3.parquet").unlink()
    assert reload_site(directory, read_ids) == {5, 60, 61}
    np.testing.assert_array_equal(running[:], expected)


def test_changed_labels_and_splits_read_only_their_rows(directory, read_ids, monkeypatch):
    def read_selected_labels(reader, task, task_type, selection=None):
        labels = read_labels(reader, task, task_type, selection)
        labelled_ids.update(labels["subject_id"] if selection else ())
        return labels

    def reload_labels():
        labelled_ids.clear()
        return reload_site(directory, read_ids), labelled_ids

    labelled_ids, read_labels, rows = set(), MedsReader.read_labels, list_labels(SUBJECTS[::3])
    monkeypatch.setattr(MedsReader, "read_labels", read_selected_labels)
    rows[0] = (*rows[0][:2], False)
    write_parquet(directory / "labels/death/0.parquet", create_labels(rows))
    assert reload_labels() == (set(), {0})
    unknown = create_labels([(7, subtract_hours(8), None)]).cast({"boolean_value": pl.Boolean})
    write_parquet(directory / "labels/death/3.parquet", unknown)
    assert reload_labels() == (set(), {7})
    splits = pl.DataFrame({"subject_id": SUBJECTS, "split": ["tuning", "held_out", *["train"] * 58]})
    write_parquet(directory / "metadata/subject_splits.parquet", splits)
    assert reload_labels()[0] == {1}
    for index, (subject, expected_ids) in enumerate([(0, {0}), (2, {0, 2})]):  # Only 2 is a training subject.
        labels = create_labels([(subject, NOW, 1.5)], "float_value")
        write_parquet(directory / f"labels/stay/{index}.parquet", labels)
        assert reload_labels() == (set(), expected_ids)
    shutil.rmtree(directory / "labels/stay")
    assert reload_labels() == (set(), {0, 2})


def test_the_warnings_on_rows_count_the_unchanged_subjects_too(directory, read_ids):
    rows = [(subject, datetime(9999, 12, 31), True) for subject in (4, 5)] + list_labels([99])
    write_parquet(directory / "labels/death/9.parquet", create_labels(rows))
    for index, subject in enumerate([60, 99], 3):
        write_shard(directory, index, [subject])
        reload_site(directory, read_ids)
        warnings = load_site(directory).warnings
        assert warnings == load_site(directory, has_cache=False).warnings and len(warnings) == 5 - index


def test_imports_keep_the_versions_of_corrected_results(tmp_path, read_ids):
    def create_results(subjects, value, delay_hours):
        rows = create_events([(subject, subtract_hours(6.1), "HR", value) for subject in subjects])
        return rows.with_columns(result_time=pl.col("time") + timedelta(hours=delay_hours))

    directory = tmp_path / "meds"
    events = pl.concat(
        [create_events(list_events(SUBJECTS)), create_results(SUBJECTS, 80, 1)], how="diagonal"
    )
    import_rows(directory, events, list_labels(SUBJECTS), is_append=False)
    load_site(directory)
    for subjects in ([3, 40], [7], [3, 8]):
        import_rows(
            directory,
            create_results(subjects, 90 + len(read_ids), 4 + sum(subjects) / 100),
            list_labels(subjects),
        )
        assert reload_site(directory, read_ids) == set(subjects)
    features = load_site(directory).training.features
    assert not np.isin(features.subject_ids, SUBJECTS).all()
    assert CliRunner().invoke(app, ["data", "undo", str(directory)]).exit_code == 0
    assert reload_site(directory, read_ids) == {3, 8}


def test_dated_labels_of_utc_data_keep_their_timelines(tmp_path, read_ids):
    directory = tmp_path / "meds"
    for index, subjects in enumerate([SUBJECTS, [60], [61, 62]]):
        events = create_events(list_events(subjects)).with_columns(pl.col("time").dt.replace_time_zone("UTC"))
        write_parquet(directory / f"data/{index}.parquet", events)
        labels = create_labels([(subject, NOW.date(), subject % 2 == 0) for subject in subjects])
        write_parquet(directory / f"labels/death/{index}.parquet", labels)
        if not index:
            state_rules(directory, time_zone="Asia/Shanghai")
        assert reload_site(directory, read_ids) == set(subjects)


@pytest.mark.parametrize("change", ["rule", "mapping", "proposal", "corruption", "large_change"])
def test_a_change_that_affects_other_subjects_rebuilds_the_cache(directory, read_ids, change):
    write_shard(directory, 3, [60])
    if change == "rule":
        state_rules(directory, timed_codes=("AGE",))
    elif change == "mapping":
        (directory / "metadata").mkdir()
        (directory / "metadata/code_mapping.csv").write_text("local_code,code,offset\nHR,HR,1\n")
    elif change == "proposal":
        events = [(s, subtract_hours(36), "VENT", None) for s in range(70, 80)]
        write_shard(directory, 4, range(70, 80), events + list_events(range(70, 80)))
    elif change == "corruption":
        (path,) = directory.parent.glob("cache/*/values")
        path.write_bytes(path.read_bytes()[::-1])
    else:
        write_shard(directory, 4, range(70, 170))
    assert reload_site(directory, read_ids) >= set(SUBJECTS)
    assert len(list(directory.parent.glob("cache/*/values"))) == 1


def test_an_erased_subjects_events_leave_the_cache(directory, read_ids):
    def count_copies():
        paths = directory.parent.glob("cache/*/values")
        return sum(np.float32(81.2345).tobytes() in path.read_bytes() for path in paths)

    write_shard(directory, 3, [60], [(60, NOW, "HR", 81.2345)])
    assert reload_site(directory, read_ids) == {60} and count_copies() == 1
    for name in ("data", "labels/death"):
        (directory / name / "3.parquet").unlink()
    assert reload_site(directory, read_ids) and count_copies() == 0


def test_a_defect_of_new_subjects_is_refused_until_it_is_corrected(directory, read_ids):
    subjects = range(60, 70)
    write_shard(directory, 3, subjects, [(s, None, "AGE", s + step) for s in subjects for step in (0, 1)])
    with pytest.raises(DataMismatchError, match="different results without a time"):
        load_site(directory)
    write_shard(directory, 3, subjects)
    assert reload_site(directory, read_ids) == set(subjects)


def test_another_schema_can_bypass_the_cache(directory, read_ids):
    assert load_site(directory, features=FEATURES[::-1], replaces_cache=False).training.row_count
    read_ids.clear()
    assert load_site(directory, replaces_cache=False).training.row_count and not read_ids


def test_a_preview_has_every_subjects_classes_and_refuses_a_defect_of_its_sample(
    directory, read_ids, monkeypatch
):
    monkeypatch.setattr("mtfed.data.site_cache.INSPECTED_EVENT_COUNT", 20)
    write_shard(directory, 3, [60])
    read_ids.clear()
    preview = load_site(directory, is_preview=True)
    assert read_ids == {0, 3, 6, 9, 12}
    assert reload_site(directory, read_ids) == {60}
    actual, expected = (
        set(zip(part.subject_ids, part.labels["death"], strict=True))
        for part in (preview.training, load_site(directory).training)
    )
    assert actual == expected
    events = list_events(SUBJECTS[::3]) + [(subject, None, "AGE", 20) for subject in SUBJECTS[::3]]
    write_shard(directory, 0, SUBJECTS[::3], events)
    with pytest.raises(DataMismatchError, match="different results without a time"):
        load_site(directory, is_preview=True)


def test_scoring_a_few_subjects_reads_only_those_and_a_sample(directory, read_ids, monkeypatch):
    def load_rows():
        return load_unlabelled_dataset(
            directory, features=FEATURES, index_path=directory.parent / "index.parquet"
        )

    create_labels(list_labels([58, 59])).write_parquet(directory.parent / "index.parquet")
    monkeypatch.setattr("mtfed.data.assembly.INSPECTED_EVENT_COUNT", 20)
    read_ids.clear()
    expected = load_rows()
    assert read_ids == set(SUBJECTS)
    prepare_directory(directory, directory / RULES_FILE)
    read_ids.clear()
    assert_rows_equal(load_rows(), expected)
    assert read_ids == {0, 3, 6, 9, 12, 58, 59}


@pytest.mark.parametrize("name", ["MAXIMUM_EVENT_COUNT", "MAXIMUM_LABEL_COUNT"])
def test_a_directory_beyond_a_limit_is_refused_before_its_events_are_read(
    directory, read_ids, monkeypatch, name
):
    monkeypatch.setattr(f"mtfed.data.meds.reader.{name}", 100)
    read_ids.clear()
    with pytest.raises(DataError, match="the limit is 100"):
        load_site(directory, has_cache=False)
    assert not read_ids
