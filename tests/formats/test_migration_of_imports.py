"""The migration of an imported directory loses nothing, and is whole or absent."""

import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import polars as pl
import pytest
from polars.testing import assert_frame_equal
from pyarrow import parquet

from mtfed.data.features import LAST
from mtfed.data.importing.erasure import erase_subjects
from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ImportOptions, LabelSource
from mtfed.data.importing.undo import undo_batch
from mtfed.data.legacy import migrate_directory, needs_migration, resolve_directory
from mtfed.data.read_policy import ReadPolicy
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataError
from tests.data.samples import (
    NOW,
    create_events,
    create_labels,
    load_features,
    subtract_hours,
    write_meds,
    write_parquet,
)
from tests.formats.test_imported_directories import (
    SAMPLES,
    assert_expected_results,
    extract_case,
    list_changed_tasks,
)

NOBODY_ID = 65534


def read_files(directory):
    """Return the content of each file that a reader sees. A batch's record has its creation time."""
    paths = (path.relative_to(directory) for path in directory.rglob("*") if path.is_file())
    return {
        path.as_posix(): b"" if path.name == "batch.json" else (directory / path).read_bytes()
        for path in paths
        if not path.parts[0].startswith(".")
    }


def test_every_file_and_column_is_kept(tmp_path):
    directory = extract_case("0.4.3", "foreign", tmp_path) / "meds"
    before = read_files(directory)
    migrate_directory(directory)
    after = read_files(directory)
    assert all(after.get(f"originals/{name}", after.get(name)) == content for name, content in before.items())
    for name in (name for name in before if name.startswith("data/")):
        original = pl.read_parquet(before[name]).remove(code="CULTURE")  # Its words lose their 1 and 0.
        assert_frame_equal(pl.read_parquet(after[name]).remove(code="CULTURE")[original.columns], original)
    assert not needs_migration(directory)
    migrate_directory(directory)
    assert read_files(directory) == after


def test_a_directory_that_no_release_imported_is_not_changed(small_cohort):
    assert not needs_migration(small_cohort / "test")


@pytest.mark.parametrize(
    ("release", "case"), [sample for sample in SAMPLES if sample[0] in ("0.2.0", "0.4.3")]
)
def test_the_next_export_overlaps_the_migrated_rows(tmp_path, release, case):
    directory = extract_case(release, case, tmp_path)
    paths = sorted((directory / "exports/1").iterdir())
    for path in paths:  # A file that is known by its hash would replace nothing.
        path.write_bytes(path.read_bytes() + b"\r\n")
    events_path = directory / "exports/1/events.csv"
    options = ImportOptions(is_append=True, time_unit="hours" if case == "relative" else None)
    labels = [LabelSource(path) for path in paths if path != events_path]
    summary = import_csv([events_path], directory / "meds", labels=labels, options=options)
    for changes in (summary.event_changes, *(task.changes for task in summary.tasks.values())):
        assert changes.added_row_count <= changes.replaced_row_count
    undo_batch(directory / "meds")
    assert_expected_results(directory, "all", changed_tasks=list_changed_tasks(release, case))
    with pytest.raises(DataError, match="undo"):
        undo_batch(directory / "meds")


def test_a_removed_subject_is_also_erased_from_the_originals(tmp_path):
    directory = extract_case("0.4.3", "offsets", tmp_path) / "meds"
    erase_subjects(directory, ["2"])
    tables = {path: pl.read_parquet(path) for path in directory.rglob("*.parquet")}
    assert any("originals" in path.parts for path in tables)
    assert not [path for path, table in tables.items() if 2 in table.get_column("subject_id", default=[])]


def test_a_killed_migration_leaves_the_old_or_the_new_files(tmp_path):
    case = extract_case("0.2.0", "local", tmp_path)
    old_files = read_files(case / "meds")
    subprocess.run([sys.executable, "-m", "tests.formats.killed_migrations", case / "meds"], check=True)
    *killed, completed = sorted(case.glob("meds.*"), key=lambda path: int(path.suffix[1:]))
    states = [needs_migration(directory) for directory in killed]  # It completes a committed migration.
    assert states == sorted(states, reverse=True) and min(states.count(True), states.count(False)) > 4
    for directory, is_old in zip(killed, states, strict=True):
        assert read_files(directory) == (old_files if is_old else read_files(completed))
    shutil.rmtree(case / "meds")
    killed[states.count(True) - 1].rename(case / "meds")
    assert_expected_results(case, "all")
    assert not list((case / "meds").glob(".*"))


def test_concurrent_readers_migrate_once(tmp_path):
    case = extract_case("0.3.1", "local", tmp_path)
    old_shard = (case / "meds/data/0.parquet").read_bytes()
    with ThreadPoolExecutor(3) as executor:
        assert set(executor.map(resolve_directory, [case / "meds"] * 3)) == {case / "meds"}
    assert (case / "meds/originals/data/0.parquet").read_bytes() == old_shard


@contextlib.contextmanager
def deny_writes(directory):
    directory.chmod(0o555)
    user_id = os.geteuid()
    os.seteuid(user_id or NOBODY_ID)  # Permissions do not apply to root.
    try:
        yield
    finally:
        os.seteuid(user_id)
        directory.chmod(0o755)


def test_a_read_only_directory_is_migrated_into_a_copy_until_its_owner_migrates_it():
    import mtfed.data.legacy.migration  # noqa: F401  # Another user may be unable to read the source.

    with tempfile.TemporaryDirectory() as name:
        Path(name).chmod(0o777)
        case, copies = extract_case("0.4.3", "local", Path(name)), Path(name, "state/migrated")
        source = (case / "meds").rename(case / "source")
        old_files = read_files(source)
        with deny_writes(source):
            copy = resolve_directory(source, copies)
            assert resolve_directory(source, copies) == copy and copy.parent == copies
        assert read_files(source) == old_files
        (case / "meds").symlink_to(copy)
        assert_expected_results(case, "training")
        migrate_directory(source)
        assert resolve_directory(source, copies) == source and not copies.exists()


def test_a_site_does_not_open_the_labels_that_its_policy_excludes(tmp_path):
    directory = extract_case("0.4.3", "stated_east", tmp_path) / "meds"
    (directory / "labels/stay/0.parquet").write_bytes(b"unreadable")
    copy = resolve_directory(directory, tmp_path / "migrated", ReadPolicy(allowed_tasks=("death",)))
    assert [path.parent.name for path in copy.glob("labels/*/*.parquet")] == ["death"]


def test_a_corrupt_file_leaves_the_directory_unchanged(tmp_path):
    directory = extract_case("0.4.3", "offsets", tmp_path) / "meds"
    (directory / "labels/stay/0.parquet").write_bytes(b"unreadable")
    old_files = read_files(directory)
    with pytest.raises(DataError, match=r"labels/stay/0\.parquet"):
        migrate_directory(directory)
    assert read_files(directory) == old_files


@pytest.mark.parametrize(
    ("offset", "name", "time"),
    [("null", "0", "11:00"), ("null", "part-00001-5f2c", "11:00"), (28800, "0", "19:00+08:00")],
)
def test_the_rows_that_an_early_release_appended_to_sparks_timestamps_are_read(tmp_path, offset, name, time):
    """Releases up to 0.3.1 wrote those rows without a zone."""
    events = create_events([(1, subtract_hours(6), "HR", 90), (2, subtract_hours(6), "HR", 100)])
    labels = create_labels([(1, NOW, True), (2, NOW, False)])
    for directory, table in (("data", events[:1]), ("labels/death", labels)):
        (tmp_path / directory).mkdir(parents=True)
        content = table.to_arrow().replace_schema_metadata({"org.apache.spark.version": "3.5.3"})
        path = tmp_path / directory / "part-00000-5f2c.parquet"
        parquet.write_table(content, path, use_deprecated_int96_timestamps=True)
    write_parquet(tmp_path / f"data/{name}.parquet", events[1:])
    (tmp_path / "metadata").mkdir()
    (tmp_path / "metadata/import.json").write_text(f'{{"format_version": 1, "utc_offset_seconds": {offset}}}')
    assert load_features(tmp_path)[:, 0, LAST].tolist() == [1, 2]
    (path := tmp_path / "events.csv").write_text(
        f"subject_id,time,code,numeric_value\n1,2024-06-01 {time},HR,110\n"
    )
    import_csv([path], tmp_path, options=ImportOptions(is_append=True))
    assert load_features(tmp_path)[:, 0, LAST].tolist() == [3, 2]


def test_a_boolean_that_is_named_like_a_sex_keeps_its_numbers(tmp_path):
    events = create_events([(1, None, "gender_male", 1), (2, None, "gender_male", 0)])
    labels = {"death": create_labels([(1, NOW, True), (2, NOW, False)])}
    write_meds(tmp_path, events.with_columns(text_value=pl.Series(["t", "f"])), labels)
    (tmp_path / "metadata").mkdir()
    (tmp_path / "metadata/dataset.json").write_text('{"etl_name": "mtfed"}')
    features = load_features(tmp_path, [FeatureSpec(code="gender_male", mean=0.5, std=0.5)])
    assert features[:, 0, LAST].tolist() == [1, -1] and (tmp_path / "originals").exists()
