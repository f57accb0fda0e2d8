"""MEDS files as other tools write them, and our own files against the `meds` package's schemas."""

import json
from decimal import Decimal

import meds
import numpy as np
import polars as pl
import pyarrow as pa
import pytest
from pyarrow import parquet

from mtfed.data.cohort import CohortReader
from mtfed.data.dataset import compute_fingerprint, list_tasks, load_dataset, load_site_dataset
from mtfed.data.derivation import derive_features
from mtfed.data.features import BIRTH_CODE, LAST
from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import LabelSource
from mtfed.data.meds.parquet import ParquetReader
from mtfed.data.meds_writer import write_table
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataError
from mtfed.simulation.synthetic import synthesize_cohort
from tests.data.samples import (
    FEATURES,
    NOW,
    TASKS,
    create_events,
    create_labels,
    load_features,
    subtract_hours,
    write_meds,
    write_parquet,
)

EVENTS = create_events([(1, subtract_hours(hours), "HR", 70 + hours) for hours in range(-3, 30)])


def cast_columns(directory, types):
    for path in directory.rglob("*.parquet"):
        table = parquet.read_table(path)
        schema = pa.schema([(field.name, types.get(field.name, field.type)) for field in table.schema])
        parquet.write_table(table.cast(schema), path)


@pytest.mark.parametrize(
    "types",
    [
        {"time": pa.timestamp("us", "+05:30"), "prediction_time": pa.timestamp("ms", "-03:00")},
        {"subject_id": pa.decimal128(38, 0)},
        {"subject_id": pa.float64()},
        {"numeric_value": pa.decimal128(10, 2)},
    ],
)
def test_other_column_types_give_the_same_features(tmp_path, types):
    expected = load_features(write_meds(tmp_path, EVENTS))
    cast_columns(tmp_path, types)
    np.testing.assert_array_equal(load_features(tmp_path), expected)


@pytest.mark.parametrize("subject_id", [1.5, Decimal("1.2"), 2.0**60])
def test_inexact_identifier_is_refused(tmp_path, subject_id):
    with pytest.raises(DataError, match="MEDS requires int64"):
        load_features(write_meds(tmp_path, EVENTS.with_columns(subject_id=subject_id)))


def test_files_without_rows_are_ignored(tmp_path):
    expected = load_features(write_meds(tmp_path, EVENTS))
    for name in ("data/1.parquet", "labels/death/1.parquet"):
        parquet.write_table(pa.table({}), tmp_path / name)
    np.testing.assert_array_equal(load_features(tmp_path), expected)


def test_value_column_under_another_name_is_read_or_refused(tmp_path):
    expected = load_features(write_meds(tmp_path, EVENTS))
    write_meds(tmp_path, EVENTS.rename({"numeric_value": "numerical_value"}))
    np.testing.assert_array_equal(load_features(tmp_path), expected)
    for name in ("valuenum", "Numeric_Value", "result"):
        with pytest.raises(DataError, match=f"has column {name}"):
            load_features(write_meds(tmp_path, EVENTS.rename({"numeric_value": name})))


def test_flipped_bit_is_refused_or_has_no_effect(tmp_path):
    expected, path = load_features(write_meds(tmp_path, EVENTS)), tmp_path / "data/0.parquet"
    parquet.write_table(EVENTS.to_arrow(), path, write_page_checksum=True)
    content, refusal_count = path.read_bytes(), 0
    for index in range(0, len(content) - parquet.read_metadata(path).serialized_size, 17):
        path.write_bytes(content[:index] + bytes([content[index] ^ 1 << index % 8]) + content[index + 1 :])
        try:
            np.testing.assert_array_equal(load_features(tmp_path), expected)
        except DataError:
            refusal_count += 1
    assert refusal_count > 20


def test_split_directories_apply_without_a_split_file(tmp_path):
    write_parquet(
        tmp_path / "labels/death/0.parquet", create_labels([(subject, NOW, True) for subject in range(3)])
    )
    for subject, split in enumerate((meds.train_split, meds.tuning_split, meds.held_out_split)):
        write_parquet(tmp_path / "data" / split / "0.parquet", EVENTS.with_columns(subject_id=subject))
    site = load_site_dataset(tmp_path, features=FEATURES, tasks=TASKS)
    held_out = load_dataset(tmp_path, features=FEATURES, tasks=TASKS, split="held_out")
    assert [part.subject_ids.tolist() for part in (site.training, site.validation, held_out)] == [
        [0],
        [1],
        [2],
    ]


def test_birth_and_death_codes_may_have_a_suffix(tmp_path):
    events = [
        (1, NOW.replace(year=1954), f"{meds.birth_code}//YEAR", None),
        (1, NOW, f"{meds.death_code}//ICU", None),
    ]
    features = derive_features(write_meds(tmp_path, events))
    assert features == (FeatureSpec(code=BIRTH_CODE),)
    assert load_features(tmp_path, features)[0, 0, LAST] == pytest.approx(1, abs=1e-3)


def validate_directory(directory):
    for schema, pattern in (
        (meds.DataSchema, f"{meds.data_subdirectory}/**/*.parquet"),
        (meds.LabelSchema, "labels/**/*.parquet"),
        (meds.CodeMetadataSchema, meds.code_metadata_filepath),
        (meds.SubjectSplitSchema, meds.subject_splits_filepath),
    ):
        paths = list(directory.glob(pattern))
        assert paths
        for path in paths:
            schema.validate(parquet.read_table(path))
    meds.DatasetMetadataSchema.validate(json.loads((directory / meds.dataset_metadata_filepath).read_text()))


def test_imported_files_conform_to_meds(tmp_path):
    events_path, labels_path = tmp_path / "events.csv", tmp_path / "death.csv"
    events_path.write_text(
        "subject_id,time,code,numeric_value,unit\nA1,,SEX,F,\nA1,2024-01-02 08:00,HR,80,bpm\n"
    )
    labels_path.write_text("subject_id,prediction_time,label\nA1,2024-01-03 08:00,true\n")
    import_csv([events_path], tmp_path / "meds", labels=[LabelSource(labels_path)])
    validate_directory(tmp_path / "meds")


def test_synthetic_files_conform_to_meds(tmp_path):
    synthesize_cohort(tmp_path / "cohort", site_count=2, seed=0, subject_count=200)
    validate_directory(tmp_path / "cohort/test")


def test_uncommitted_files_are_ignored(tmp_path):
    expected, fingerprint = load_features(write_meds(tmp_path, EVENTS)), compute_fingerprint(tmp_path)
    for name in ("data/_temporary/0/a", "data/_a", "labels/death/_temporary/a", "labels/_temporary/0/a"):
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / f"{name}.parquet").write_bytes(b"PAR1")
    assert (compute_fingerprint(tmp_path), list_tasks(tmp_path)) == (fingerprint, ["death"])
    (tmp_path / "data/_day=1").mkdir()
    (tmp_path / "data/0.parquet").rename(tmp_path / "data/_day=1/0.parquet")
    np.testing.assert_array_equal(load_features(tmp_path), expected)


@pytest.mark.parametrize("data_type", [pl.Categorical, pl.Float64])
def test_text_columns_may_have_another_type(tmp_path, data_type):
    expected, column = load_features(write_meds(tmp_path, EVENTS)), pl.lit("1").cast(data_type)
    write_meds(tmp_path, EVENTS.with_columns(unit=column, text_value=column))
    np.testing.assert_array_equal(load_features(tmp_path), expected)


def test_every_flipped_bit_of_a_written_footer_is_refused(tmp_path):
    write_table(path := tmp_path / "0.parquet", EVENTS.with_columns(text_value=pl.lit("F")))
    content = path.read_bytes()
    assert pl.read_parquet(content).height == EVENTS.height
    for index in range(len(content) - 8 - parquet.read_metadata(path).serialized_size, len(content)):
        path.write_bytes(content[:index] + bytes([content[index] ^ 1]) + content[index + 1 :])
        with pytest.raises(DataError):
            ParquetReader(path)


def test_the_columns_of_partition_directories_are_read(tmp_path):
    expected = load_features(write_meds(tmp_path, EVENTS))
    (tmp_path / "data/0.parquet").unlink()
    table = EVENTS.with_columns(unit=pl.lit("1/s")).to_arrow()
    parquet.write_to_dataset(table, tmp_path / "data", partition_cols=["code", "unit"])
    np.testing.assert_array_equal(load_features(tmp_path), expected)
    with pytest.raises(DataError, match="has results in '1/s', but the schema has 'bpm'"):
        load_features(tmp_path, [FeatureSpec(code="HR", mean=80, std=10, unit="bpm")])


@pytest.mark.parametrize("wards", [["MICU"], ["A", "C", "D"], ["MICU", "Med/Surg", "CCU", "ED", "CC"]])
def test_a_partition_by_ward_states_no_unit(tmp_path, wards):
    features = [FeatureSpec(code="HR", mean=80, std=10, unit="bpm")]
    expected = load_features(write_meds(tmp_path, EVENTS), features)
    (tmp_path / "data/0.parquet").unlink()
    table = EVENTS.with_columns(year=2024, unit=np.resize(wards, EVENTS.height)).to_arrow()
    parquet.write_to_dataset(table, tmp_path / "data", partition_cols=["year", "unit"])
    np.testing.assert_array_equal(load_features(tmp_path, features), expected)


@pytest.mark.parametrize(
    "units",
    [["mg/dL", "tablet", "puff", "vial", "ratio", "score"], ["cmH2O", "kPa"], ["mOsm/kg"], ["C", "F"]],
)
def test_a_partition_by_unit_may_have_few_common_units(tmp_path, units):
    table = EVENTS.with_columns(unit=np.resize(units, EVENTS.height)).to_arrow()
    parquet.write_to_dataset(table, tmp_path / "data", partition_cols=["unit"])
    assert set(CohortReader(tmp_path).read_events()["unit"]) == set(units)
