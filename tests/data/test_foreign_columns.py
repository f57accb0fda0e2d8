"""The further columns of another tool's events, as stored and after an append."""

from datetime import datetime, timedelta
from decimal import Decimal

import numpy as np
import polars as pl
import pytest

from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataError
from tests.data.samples import (
    NOW,
    create_events,
    create_labels,
    list_events,
    load_features,
    state_rules,
    write_parquet,
)
from tests.support.commands import invoke_successfully
from tests.support.open_bugs import mark_open_bug

FEATURES = [FeatureSpec(code="X"), FeatureSpec(code="Y")]
TIME = NOW - timedelta(minutes=75)


def write_directory(directory, columns, names=("0.parquet",)):
    """Subject 1 has one event of X and one of Y. `columns` have a value for each."""
    events = create_events([(1, TIME, "X", None), (1, TIME, "Y", None)]).hstack(pl.DataFrame(columns))
    for index, name in enumerate(names):
        write_parquet(directory / "data" / name, events if len(names) == 1 else events[index])
    write_parquet(directory / "labels/death/0.parquet", create_labels([(1, NOW, True)]))
    return directory


def list_present_codes(directory):
    """Return None if the data is refused."""
    try:
        features = load_features(directory, FEATURES)
    except DataError:
        return None
    return [spec.code for spec, channels in zip(FEATURES, features[0], strict=True) if np.any(channels)]


@pytest.mark.parametrize(
    ("name", "values"), [("status", ["full code", "do not resuscitate"]), ("batch", ["B12", "B13"])]
)
def test_an_append_keeps_the_reading_of_another_subjects_rows(tmp_path, name, values):
    directory = write_directory(tmp_path / "meds", {name: values})
    state_rules(directory, ignored_columns=(name,))
    if list_present_codes(directory) != ["X", "Y"]:
        pytest.fail("the stored rows are misread before the append")
    (path := tmp_path / "today.csv").write_text("subject_id,time,code,numeric_value\n2,2024-01-03 09:10,X,\n")
    invoke_successfully("data", "import", path, "--append", "--output-directory", directory)
    assert list_present_codes(directory) == ["X", "Y"]


@pytest.mark.parametrize(
    "columns",
    [{"is_deleted": [False, True]}, {"storetime": [str(TIME), str(NOW + timedelta(hours=9))]}],
    ids=["flag", "text_time"],
)
def test_a_retracted_or_later_result_is_no_feature(tmp_path, columns):
    assert list_present_codes(write_directory(tmp_path, columns)) in (["X"], None)


def test_a_status_partition_excludes_its_rows(tmp_path):
    names = [f"status={status}/0.parquet" for status in ("final", "entered-in-error")]
    assert list_present_codes(write_directory(tmp_path, {}, names)) in (["X"], None)


def test_a_stated_status_excludes_rows_that_have_two_status_columns(tmp_path):
    write_directory(tmp_path, {"order_status": ["completed"] * 2, "result_status": ["F", "W"]})
    state_rules(tmp_path, excluded_statuses=("W",))
    assert list_present_codes(tmp_path) in (["X"], None)


@pytest.mark.parametrize(
    ("columns", "expected"),
    [
        ({"storetime": [f"{TIME:%Y-%m-%dT%H:%M}", f"{NOW:%Y-%m-%d}"]}, ["X"]),
        ({"storetime": ["", "NULL"]}, ["X", "Y"]),
        ({"storetime": ["3/4/24 08:00", ""]}, None),
        ({"storetime": [f"{TIME}+08:00", ""]}, None),
        ({"deleted_at": [None, TIME]}, ["X"]),
        ({"is_deleted": ["N", "Y"], "status": ["final", "final"]}, ["X"]),
        ({"is_deleted": [0, 0]}, ["X", "Y"]),
        ({"is_deleted": [b"\0", b"\1"]}, ["X"]),
        ({"cancelled": ["Not cancelled", "N"]}, None),
        ({"deleted_at": [datetime(2099, 12, 31), datetime(1969, 12, 31, 19)]}, ["X", "Y"]),
        ({"deleted_at": ["12/31/9999", "4712-12-31"]}, ["X", "Y"]),
        ({"is_deleted": [Decimal("0.00"), Decimal("1.00")]}, ["X"]),
        ({"deleted_at": [datetime(1900, 1, 1), datetime(9999, 12, 31)]}, ["X", "Y"]),
    ],
)
def test_each_type_of_a_flag_or_a_result_time_is_read_or_refused(tmp_path, columns, expected):
    assert list_present_codes(write_directory(tmp_path, columns)) == expected


def test_a_result_time_that_is_a_text_of_a_date_is_no_midnight(tmp_path):
    write_directory(tmp_path, {"storetime": [str(TIME), str(NOW.date())]})
    assert list_present_codes(state_rules(tmp_path, midnight="time")) == ["X"]


def test_a_result_time_with_an_offset_is_compared_in_utc(tmp_path):
    texts = [
        f"{time + timedelta(hours=8):%Y-%m-%dT%H:%M:%S}+08:00" for time in (TIME, NOW + timedelta(hours=1))
    ]
    for path in write_directory(tmp_path, {"storetime": texts}).rglob("*.parquet"):
        write_parquet(
            path, pl.read_parquet(path).with_columns(pl.col(pl.Datetime).dt.replace_time_zone("UTC"))
        )
    assert list_present_codes(tmp_path) == ["X"]


@pytest.mark.parametrize(
    ("columns", "names"),
    [
        ({"is_deleted": [False, True]}, ["0.parquet"]),
        ({}, ["status=final/0.parquet", "status=cancelled/0.parquet"]),
    ],
    ids=["flag", "partition"],
)
def test_an_append_keeps_another_tools_retraction(tmp_path, columns, names):
    directory = write_directory(tmp_path / "meds", columns, names)
    (path := tmp_path / "today.csv").write_text(
        f"subject_id,time,code,numeric_value\n1,{NOW + timedelta(days=1)},Z,1\n"
    )
    invoke_successfully("data", "import", path, "--append", "--output-directory", directory)
    assert list_present_codes(directory) == ["X"]
    assert "Z" in [event[2] for event in list_events(directory)]


@mark_open_bug("only an import asks about a status")
def test_a_negation_of_another_word_than_the_event_excludes_no_row(tmp_path):
    directory = write_directory(tmp_path / "meds", {"critical_status": ["Critical", "Not Critical"]})
    assert list_present_codes(directory) in (None, ["X", "Y"])
