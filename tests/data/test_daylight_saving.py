"""Dates in UTC data at a hospital that may change its clocks, compared with `zoneinfo`."""

import contextlib
import json
from datetime import UTC, date, datetime, timedelta
from zoneinfo import ZoneInfo

import numpy as np
import polars as pl
import pytest

from mtfed.data.cohort import CohortReader
from mtfed.data.dataset import load_dataset, load_site_dataset, load_unlabelled_dataset
from mtfed.data.features import LOG_COUNT
from mtfed.data.meds.directory import compute_fingerprint
from mtfed.protocol.errors import DataError, DataMismatchError
from mtfed.simulation.dataset_partition import partition_dataset
from tests.data.samples import create_events, create_labels, write_meds
from tests.data.test_stated_offset import (
    END_OF_DAY,
    FEATURES,
    TASKS,
    append_rows,
    get_midnight,
    list_known_codes,
    list_task_rows,
    state_offset,
    state_rule,
)

DAYLIGHT_ZONES = {"America/Los_Angeles": -8, "Europe/London": 0, "Europe/Berlin": 1, "Australia/Sydney": 10}
OTHER_ZONES = {"America/Phoenix": -7, "Africa/Lagos": 1, "Asia/Jerusalem": 2}
FIRST_DAYS = [(1, 9), (3, 9), (3, 30), (7, 9), (10, 26), (11, 2)]
"""Each subject has three days from one of these. Four include a change of the clocks."""
SUMMER_EVENTS = [(1, datetime(2024, 7, 6, 7, 30), "TIMED", 40), (1, date(2024, 7, 5), "DATED", 50)]
SUMMER_LABEL = (1, date(2024, 7, 6), "task_dated", 1)


def state_zone(directory, hours, name):
    record = {"utc_offset_seconds": 3600 * hours, "time_zone": name}
    (directory / "metadata/import.json").write_text(json.dumps(record))


def convert_cell(cell, name, *, is_end):
    if isinstance(cell, datetime):
        return cell
    midnight = get_midnight(cell + timedelta(days=is_end)).replace(tzinfo=ZoneInfo(name))
    return midnight.astimezone(UTC).replace(tzinfo=None) - timedelta(microseconds=is_end)


def write_directories(tmp_path, name, prediction_date):
    """Import half of the rows before the offset is stated. Also write the instants that they stand for."""
    events, labels = [], []
    for s, first_day in enumerate(FIRST_DAYS):
        for day in (date(2024, *first_day) + timedelta(days=index) for index in range(3)):
            times = [get_midnight(day) + timedelta(hours=hour) for hour in range(24)]
            events += [(s, time + timedelta(minutes=30), "TIMED", 40 + time.hour) for time in times]
            events.append((s, day, "DATED", 40 + day.day))
            labels += [*((s, time, "task_timed", s % 2) for time in times[1:]), (s, day, "task_dated", s % 2)]
    directory, is_end = tmp_path / "meds", prediction_date == "end"
    for parity in range(2):
        parts = ([row for row in rows if row[1].day % 2 == parity] for rows in (events, labels))
        append_rows(directory, *parts, prediction_date=prediction_date)
        state_offset(directory, (DAYLIGHT_ZONES | OTHER_ZONES)[name])
    labels = [(s, convert_cell(cell, name, is_end=is_end), task, bool(y)) for s, cell, task, y in labels]
    tables = {
        task: create_labels([(s, time, y) for s, time, other, y in labels if other == task])
        for task in ("task_timed", "task_dated")
    }
    events = [(s, convert_cell(cell, name, is_end=True), *rest) for s, cell, *rest in events]
    return directory, write_meds(tmp_path / "reference", events, tables)


def load_task_rows(directory, task):
    return list_task_rows(load_dataset(directory, features=FEATURES[:2], tasks=TASKS), task)


@pytest.mark.parametrize("name", ["America/Los_Angeles", "Europe/Berlin", "Australia/Sydney"])
@pytest.mark.parametrize("prediction_date", ["start", "end"])
def test_a_dated_label_follows_daylight_saving_time(tmp_path, name, prediction_date):
    directories = write_directories(tmp_path, name, prediction_date)
    actual, expected = (load_task_rows(directory, "task_dated") for directory in directories)
    assert actual == expected


@pytest.mark.parametrize(("name", "hours"), (DAYLIGHT_ZONES | OTHER_ZONES).items())
def test_every_label_follows_a_stated_time_zone(tmp_path, name, hours):
    directory, reference = write_directories(tmp_path, name, "start")
    state_zone(directory, hours, name)
    for task in ("task_dated", "task_timed"):
        site = load_site_dataset(
            directory, features=FEATURES[:2], tasks=TASKS, cache_directory=tmp_path / "cache"
        )
        rows = list_task_rows(site.training, task) + list_task_rows(site.validation, task)
        assert sorted(rows) == load_task_rows(reference, task)


@pytest.fixture
def summer_directory(tmp_path):
    append_rows(directory := tmp_path / "meds", SUMMER_EVENTS)
    state_offset(directory, -8)
    append_rows(directory, [], [SUMMER_LABEL])
    return directory


@pytest.mark.parametrize("name", ["Pacific", ""])
def test_an_unknown_time_zone_is_refused(summer_directory, name):
    state_zone(summer_directory, -8, name)
    with pytest.raises(DataError, match=f"time zone '{name}' must"):
        list_known_codes(summer_directory)


def test_a_repeated_export_keeps_the_time_zone_and_all_files(summer_directory):
    state_zone(summer_directory, -8, "America/Los_Angeles")
    fingerprints = set()
    for _ in range(2):
        append_rows(
            summer_directory, SUMMER_EVENTS, [SUMMER_LABEL, (1, SUMMER_EVENTS[0][1], "task_timed", 1)]
        )
        fingerprints.add(compute_fingerprint(summer_directory))
    assert len(fingerprints) == 1 and "time_zone" in (summer_directory / "metadata/import.json").read_text()


@pytest.mark.xfail(
    raises=AssertionError,
    strict=True,
    reason="the check for rows without events ignores the zone of a label's date",
)
def test_a_dated_label_whose_only_result_is_of_the_previous_day_is_not_refused(summer_directory):
    state_zone(summer_directory, -8, "America/Los_Angeles")
    known_codes = []
    with contextlib.suppress(DataMismatchError):
        known_codes = list_known_codes(summer_directory)
    assert known_codes == [[False, True]]


def test_a_row_without_a_label_has_the_last_hour_of_a_summer_date(summer_directory):
    assert load_unlabelled_dataset(summer_directory, features=FEATURES[:2]).features[:].any(axis=2).all()


def test_a_partition_lacks_the_first_hour_of_a_summer_date(summer_directory, tmp_path):
    events = [(s, *event[1:]) for s in range(100) for event in SUMMER_EVENTS]
    append_rows(summer_directory, events, [(s, *SUMMER_LABEL[1:3], s % 2) for s in range(100)])
    partition_dataset(summer_directory, tmp_path / "cohort", site_count=2)
    assert list_known_codes(tmp_path / "cohort/test") == [[False, True]] * 20


@pytest.mark.parametrize("hours", [-8, 8])
def test_dates_at_midnight_in_utc_are_read_equally_without_a_zone(tmp_path, hours):
    midnight = datetime(2024, 1, 5)
    rows = [(s, midnight, "DATED", 50) for s in range(60)] + [(s, midnight, "MIXED", 50) for s in range(6)]
    rows += [
        (s, midnight + timedelta(hours=hour), "MIXED", 50) for s in range(6, 60) for hour in range(3, 27)
    ]
    times = []
    for zone in ("UTC", None):
        events = create_events(rows).with_columns(pl.col("time").dt.replace_time_zone(zone))
        append_rows(directory := tmp_path / str(zone), SUMMER_EVENTS[:1])
        state_offset(write_meds(directory, events, {}), hours)
        times.append(CohortReader(directory).read_events()["time"].sort())
    np.testing.assert_array_equal(*times)


@pytest.mark.parametrize("zone", ["UTC", None])
@pytest.mark.filterwarnings("ignore:.*placeholder")
def test_a_placeholder_at_midnight_in_utc_is_not_used_west_of_greenwich(tmp_path, zone):
    rows = [(s, datetime(2024, 1, 9) if s else datetime(1970, 1, 1), "DATED", 50) for s in range(30)]
    rows += [(s, datetime(2024, 1, 5, 9, 10), "TIMED", 40) for s in range(30)]
    events = create_events(rows).with_columns(pl.col("time").dt.replace_time_zone(zone))
    state_offset(directory := write_meds(tmp_path / "meds", events, {}), -8)
    append_rows(directory, [], [(0, date(2024, 1, 7), "task_dated", 1)])
    assert list_known_codes(directory) == [[True, False]]


def test_a_result_that_was_imported_with_its_offset_stays_a_time_after_the_zone_is_stated(tmp_path):
    append_rows(directory := tmp_path / "meds", [(s, "2024-01-05 08:00+08:00", "DOSE", 1) for s in range(30)])
    state_zone(directory, 8, "Asia/Shanghai")
    assert CohortReader(directory).read_events()["time"].max() == datetime(2024, 1, 5)


@pytest.mark.parametrize(
    ("cell", "line"),
    [
        ("2024-01-05 08:00+08:00", ""),
        ("2024-01-05 00:00Z", 'time_codes = ["DOSE"]'),
        pytest.param(
            "2024-01-05 00:00Z",
            "",
            marks=pytest.mark.xfail(
                raises=AssertionError, strict=True, reason="without a rule, it equals a date in UTC"
            ),
        ),
    ],
)
def test_a_daily_result_at_midnight_in_utc_is_known_at_once_by_its_offset_or_a_rule(tmp_path, cell, line):
    append_rows(directory := tmp_path / "meds", SUMMER_EVENTS[:1])
    state_offset(directory, 8)
    state_rule(directory, line)
    append_rows(directory, [(s, cell, "DOSE", 1) for s in range(30)])
    assert CohortReader(directory).read_events()["time"].min() == datetime(2024, 1, 5)


@pytest.mark.parametrize("name", ["America/Phoenix", "Europe/London", "Asia/Jerusalem"])
def test_without_a_stated_zone_no_label_has_a_later_result(tmp_path, name):
    directories = write_directories(tmp_path, name, "start")
    for task in ("task_dated", "task_timed"):
        actual, expected = (
            load_dataset(directory, features=FEATURES[:2], tasks={task: TASKS[task]}).features[:][
                ..., LOG_COUNT
            ]
            for directory in directories
        )
        assert (actual <= expected).all() and actual.sum() > 0.9 * expected.sum()


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="an offset does not state daylight saving time")
def test_a_summer_label_follows_a_hospital_without_daylight_saving_time(tmp_path):
    directories = write_directories(tmp_path, "America/Phoenix", "start")
    actual, expected = (load_task_rows(directory, "task_dated") for directory in directories)
    assert actual == expected


def write_earlier_import(directory, events, labels, record):
    """Write the rows and `import.json` as releases up to 0.4.2 stored them, without a record of dates."""
    write_meds(directory, create_events(events).with_columns(text_value=pl.lit(None, pl.String)), labels)
    (directory / "metadata").mkdir()
    (directory / "metadata/dataset.json").write_text('{"dataset_name": "meds", "etl_name": "mtfed"}')
    (directory / "metadata/import.json").write_text(json.dumps(record))
    return directory


@pytest.mark.parametrize(
    "fields",
    [
        {},
        pytest.param(
            {"format_version": 1},
            marks=pytest.mark.xfail(
                raises=AssertionError, strict=True, reason="it equals the record of London's summer"
            ),
        ),
    ],
)
def test_an_offset_of_one_hour_is_stated_by_editing_the_record_of_an_earlier_release(tmp_path, fields):
    end_of_day = get_midnight(date(2024, 1, 5)) + END_OF_DAY
    write_earlier_import(tmp_path, [(1, end_of_day, "DATED", 50)], {}, fields | {"utc_offset_seconds": 3600})
    assert CohortReader(tmp_path).read_events()["time"].to_list() == [end_of_day - timedelta(hours=1)]


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="without its record, the date equals a label at 01:00"
)
def test_a_summer_date_of_an_earlier_release_lacks_its_first_hour(tmp_path):
    """The label's date, July 6, was stored at the standard offset, and started at 07:00 UTC."""
    events = [SUMMER_EVENTS[0], (1, get_midnight(date(2024, 7, 5)) + END_OF_DAY, "DATED", 50)]
    labels = {"task_dated": create_labels([(1, datetime(2024, 7, 6, 8), True)])}
    record = {"utc_offset_seconds": -8 * 3600, "time_zone": "America/Los_Angeles"}
    write_earlier_import(tmp_path, events, labels, record)
    assert list_known_codes(tmp_path) == [[False, True]]
