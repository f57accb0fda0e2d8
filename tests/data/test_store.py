"""Writing batches, and the MEDS files that are derived from them."""

import shutil
from datetime import datetime, timedelta
from types import SimpleNamespace

import meds
import polars as pl
import pytest
from pyarrow import parquet

from mtfed.data.store import batch_writer, shards
from mtfed.data.store.batch_writer import write_batch
from mtfed.data.store.shards import read_shard
from mtfed.data.store.updates import stage_update

START = datetime(2024, 1, 1)


def add_batch(directory, number, subject_ids):
    times = [START + timedelta(days=number)] * len(subject_ids)
    keys = pl.DataFrame({"subject_id": subject_ids, "time_kind": "date"})
    events = keys.with_columns(local_time=pl.Series(times), code=pl.lit("K"), ward=pl.lit("ICU"))
    labels = keys.with_columns(prediction_time=pl.Series(times), boolean_value=True, source_line=2)
    source = SimpleNamespace(iterate_events=lambda: events.iter_slices(7))
    with stage_update(directory) as update:
        write_batch(update, source, {"death": labels.iter_slices(7)}, number=number)


@pytest.fixture(autouse=True)
def use_small_shards(monkeypatch):
    monkeypatch.setattr(shards, "SHARD_ROW_COUNT", 5)
    monkeypatch.setattr(batch_writer, "GROUP_ROW_COUNT", 12)


def test_the_derived_files_are_meds_and_have_each_subject_once(tmp_path):
    add_batch(tmp_path, 1, list(range(30)))
    add_batch(tmp_path, 2, list(range(0, 60, 2)))
    for name, schema in (("data", meds.DataSchema), ("labels/death", meds.LabelSchema)):
        paths = list((tmp_path / name).iterdir())
        for path in paths:
            schema.validate(parquet.read_table(path))
        tables = [read_shard(path).rows for path in paths]
        assert sum(table["subject_id"].n_unique() for table in tables) == 45
        assert pl.concat(tables)["time_kind"].to_list() == ["date"] * 60
    assert pl.read_parquet(tmp_path / "batches/*/added/labels/death/*").height == 60
    events = pl.read_parquet(tmp_path / "data").filter(subject_id=2)
    ends = [START + timedelta(days=days, microseconds=-1) for days in (2, 3)]
    assert events.select("time", "batch", "ward").rows() == [(ends[0], 1, "ICU"), (ends[1], 2, "ICU")]


def test_a_batch_rewrites_only_the_shards_of_its_subjects(tmp_path):
    add_batch(tmp_path, 1, list(range(30)))
    times = {path: path.stat().st_mtime_ns for path in (tmp_path / "data").iterdir()}
    add_batch(tmp_path, 2, [7, 8])
    assert [path.name for path in times if path.stat().st_mtime_ns != times[path]] == ["1.parquet"]
    assert pl.read_parquet(tmp_path / "batches/000002/subjects.parquet")["subject_id"].to_list() == [7, 8]


def test_the_first_batch_after_a_migration_splits_large_shards(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(shards, "SHARD_ROW_COUNT", 100)
        add_batch(tmp_path, 0, list(range(30)))
    add_batch(tmp_path, 1, [7, 40])
    for name in ("data", "labels/death"):
        tables = [pl.read_parquet(path) for path in (tmp_path / name).iterdir()]
        assert sorted(table.height for table in tables) == [1, 5, 5, 5, 5, 5, 6]
        assert sum(table["subject_id"].n_unique() for table in tables) == 31


def test_new_files_get_the_permissions_of_the_stored_ones(tmp_path):
    add_batch(tmp_path, 1, [1])
    shutil.rmtree(tmp_path / "batches")
    (tmp_path / "data").chmod(0o750)
    (tmp_path / "data/0.parquet").chmod(0o640)
    add_batch(tmp_path, 1, list(range(12)))
    assert [path.stat().st_mode & 0o777 for path in (tmp_path / "data").iterdir()] == [0o640] * 3
    assert (tmp_path / "batches").stat().st_mode & 0o777 == 0o750
