"""Directories from Spark that `mtfed data import --append` changes."""

import polars as pl
import pytest
from pyarrow import parquet

from mtfed.data.features import LAST
from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ImportOptions
from mtfed.protocol.errors import DataError
from tests.data.samples import NOW, create_events, create_labels, load_features, subtract_hours, write_parquet

EVENTS = create_events([(1, subtract_hours(6), "HR", 90), (2, subtract_hours(6), "HR", 100)])
LABELS = create_labels([(1, NOW, True), (2, NOW, False)])


def write_spark_file(directory, table, index=0):
    directory.mkdir(parents=True, exist_ok=True)
    content = table.to_arrow().replace_schema_metadata({"org.apache.spark.version": "3.5.3"})
    path = directory / f"part-{index:05}-5f2c-c000.snappy.parquet"
    parquet.write_table(content, path, use_deprecated_int96_timestamps=True)


def write_zone_record(directory, offset):
    (directory / "metadata").mkdir()
    (directory / "metadata/import.json").write_text(f'{{"utc_offset_seconds": {offset}}}')


def append_event(directory, row):
    (path := directory / "events.csv").write_text(f"subject_id,time,code,numeric_value\n{row}")
    import_csv([path], directory, options=ImportOptions(is_append=True))


@pytest.fixture
def directory(tmp_path):
    write_spark_file(tmp_path / "data", EVENTS[:1])
    write_spark_file(tmp_path / "labels/death", LABELS)
    return tmp_path


def test_labels_from_spark_are_refused_beside_imported_local_times(tmp_path):
    write_parquet(tmp_path / "data/0.parquet", EVENTS)
    write_zone_record(tmp_path, "null")
    write_spark_file(tmp_path / "labels/death", LABELS)
    with pytest.raises(DataError, match="Spark writes its timestamps in UTC"):
        load_features(tmp_path)


@pytest.mark.parametrize("time", ["2024-05-31", "2024-06-01 11:00Z"])
def test_an_append_to_a_date_column_keeps_the_directory_readable(directory, time):
    write_spark_file(directory / "data", EVENTS[1:].cast({"time": pl.Date}), 1)
    append_event(directory, f"1,2024-06-01 11:00Z,HR,110\n2,{time},HR,70")
    assert load_features(directory)[:, 0, LAST].tolist() == [3, -1]
