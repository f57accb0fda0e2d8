"""Delta Lake tables, as the package `deltalake` writes them."""

import json
import sys

import numpy as np
import polars as pl
import pytest
from deltalake import DeltaTable, write_deltalake

from mtfed.data.dataset import compute_fingerprint
from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ImportOptions
from mtfed.data.meds.reader import MedsReader
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataError
from tests.data.samples import create_events, load_features, subtract_hours, write_meds

EVENTS = create_events([(1, subtract_hours(hours), "HR", 70 + hours) for hours in range(-3, 30)])


@pytest.fixture
def expected(tmp_path):
    """The features of `EVENTS`. `tmp_path` keeps their labels, and has no events."""
    features = load_features(write_meds(tmp_path, EVENTS))
    (tmp_path / "data/0.parquet").unlink()
    return features


@pytest.mark.parametrize("partition_by", [None, ["code"], ["time"]])
def test_only_the_current_version_is_read(tmp_path, expected, partition_by):
    table = tmp_path / "data"
    write_deltalake(
        table, EVENTS.with_columns(pl.col("numeric_value") + 9).to_arrow(), partition_by=partition_by
    )
    fingerprint = compute_fingerprint(tmp_path)
    write_deltalake(table, EVENTS.to_arrow(), mode="overwrite")
    EVENTS.with_columns(numeric_value=99.0).write_parquet(table / "uncommitted.parquet")
    DeltaTable(table).create_checkpoint()
    (table / f"_delta_log/{0:020}.json").unlink()
    np.testing.assert_array_equal(load_features(tmp_path), expected)
    assert compute_fingerprint(tmp_path) != fingerprint


def test_a_link_to_a_partition_has_only_its_rows(tmp_path, expected):
    sites = pl.concat(
        [
            EVENTS.with_columns(site=pl.lit("st. mary's")),
            EVENTS.with_columns(pl.col("numeric_value") + 9, site=pl.lit("b")),
        ]
    )
    write_deltalake(tmp_path / "lake", sites.to_arrow(), partition_by=["site"])
    (tmp_path / "data").rmdir()
    (tmp_path / "data").symlink_to(next((tmp_path / "lake").glob("site=st*")))
    np.testing.assert_array_equal(load_features(tmp_path), expected)


def test_partition_values_give_the_splits(tmp_path):
    splits = [(0, "train"), (1, "tuning"), (2, "held_out")]
    events = pl.concat(
        EVENTS.with_columns(subject_id=subject, split=pl.lit(name)) for subject, name in splits
    )
    write_deltalake(tmp_path / "data", events.to_arrow(), partition_by=["split"])
    assert sorted(MedsReader(tmp_path).read_splits().rows()) == splits


def test_a_partition_by_ward_states_no_unit(tmp_path, expected):
    write_deltalake(
        tmp_path / "data", EVENTS.with_columns(unit=pl.lit("MICU")).to_arrow(), partition_by=["unit"]
    )
    features = load_features(tmp_path, [FeatureSpec(code="HR", mean=80, std=10, unit="bpm")])
    np.testing.assert_array_equal(features[:, 0], expected[:, 0])


def test_a_newer_protocol_is_refused(tmp_path, expected):
    write_deltalake(tmp_path / "data", EVENTS.to_arrow())
    protocol = {"protocol": {"minReaderVersion": 9, "minWriterVersion": 9}}
    (tmp_path / f"data/_delta_log/{1:020}.json").write_text(json.dumps(protocol))
    with pytest.raises(DataError, match="cannot read the Delta Lake table"):
        load_features(tmp_path)


def test_an_append_is_refused(tmp_path):
    write_deltalake(tmp_path / "meds/data", EVENTS.to_arrow())
    (tmp_path / "events.csv").write_text("subject_id,time,code\n9,,AGE\n")
    with pytest.raises(DataError, match="is a Delta Lake table"):
        import_csv([tmp_path / "events.csv"], tmp_path / "meds", options=ImportOptions(is_append=True))


def test_the_error_without_the_package_names_the_extra(tmp_path, expected, monkeypatch):
    write_deltalake(tmp_path / "data", EVENTS.to_arrow())
    monkeypatch.setitem(sys.modules, "deltalake", None)
    with pytest.raises(DataError, match=r"pip install 'mtfed\[delta\]'"):
        load_features(tmp_path)
