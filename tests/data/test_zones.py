"""Dates in data that is in UTC."""

from datetime import UTC, date, datetime, timedelta
from zoneinfo import ZoneInfo

import polars as pl
import pytest

from mtfed.data.dataset import load_site_dataset
from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import LabelSource
from mtfed.data.read_policy import ReadPolicy
from mtfed.data.rules.zones import compute_offsets, list_matching_zones
from mtfed.protocol.definition import FeatureSpec
from tests.data.samples import (
    TASKS,
    create_events,
    create_labels,
    load_features,
    read_events,
    state_rules,
    write_meds,
)

FEATURES = [FeatureSpec(code=code) for code in "XYZ"]
BUDGET = ReadPolicy(isolates_subjects=True)


def import_rows(directory, events, labels=("1,2030-01-01,1",)):
    (directory / "events.csv").write_text("\n".join(["subject_id,time,code", *events, ""]))
    (directory / "death.csv").write_text("\n".join(["subject_id,prediction_time,label", *labels, ""]))
    import_csv([directory / "events.csv"], directory / "meds", labels=[LabelSource(directory / "death.csv")])
    return directory / "meds"


@pytest.mark.parametrize("zone", ["America/New_York", "Asia/Almaty", "Australia/Lord_Howe"])
@pytest.mark.parametrize("year", [2024, 2150])
def test_offsets_are_those_of_zoneinfo(zone, year):
    instants = [datetime(year, 1, 1, tzinfo=UTC) + timedelta(minutes=97 * step) for step in range(5400)]
    expected = [instant.astimezone(ZoneInfo(zone)).utcoffset().total_seconds() for instant in instants]
    assert compute_offsets(pl.Series(instants).dt.replace_time_zone(None), zone).to_list() == expected


def test_offsets_of_both_seasons_leave_one_schedule_or_fixed_offsets():
    assert len(list_matching_zones([(date(2024, 1, 5), 8 * 3600)])) == 1
    assert len(list_matching_zones([(date(2024, 1, 5), -5 * 3600)])) > 1
    assert list_matching_zones([(date(2024, 1, 5), -5 * 3600), (date(2024, 1, 9), 3600)]) == (
        "-05:00",
        "+01:00",
    )


@pytest.mark.parametrize("zone", ["America/New_York", "America/Panama"])
@pytest.mark.parametrize("policy", [ReadPolicy(), BUDGET])
def test_no_possible_zone_lets_a_result_be_known_early(tmp_path, zone, policy):
    """The offset of winter fits both zones. Z has only a date, and Y follows the start of the next day."""
    start = datetime(2024, 7, 2, tzinfo=ZoneInfo(zone)).astimezone(UTC)
    events = [f"{s},{row}" for s in (1, 2) for row in ("2024-01-05 08:10-05:00,X", "2024-07-01,Z")]
    events.append(f"1,{start + timedelta(minutes=10)},Y")
    directory = import_rows(tmp_path, events, ["1,2024-07-02,1", f"2,{start - timedelta(minutes=10)},0"])
    site = load_site_dataset(directory, features=FEATURES, tasks=TASKS, policy=policy)
    assert site.training.features[:].any(axis=2).tolist() == [[True, False, True], [True, False, False]]
    assert "state the hospital's time_zone" in site.warnings[0]
    state_rules(directory, time_zone=zone)
    assert not load_site_dataset(directory, features=FEATURES, tasks=TASKS, policy=policy).warnings
    assert read_events(directory, policy).filter(code="Z")["time"][0] == start.replace(
        tzinfo=None
    ) - timedelta(microseconds=1)


def test_23_in_summer_is_a_time_of_day_under_a_budget(tmp_path):
    directory = import_rows(tmp_path, ["1,2024-06-01 23:00Z,X"])
    assert read_events(directory, BUDGET)["time"].to_list() == [datetime(2024, 6, 1, 23)]


def test_a_columns_zone_gives_its_dates_after_2037(tmp_path):
    start = datetime(2150, 7, 15, tzinfo=ZoneInfo("America/New_York")).astimezone(UTC).replace(tzinfo=None)
    events = create_events([(1, start, "X", None)]).cast({"time": pl.Datetime("us", "America/New_York")})
    assert read_events(write_meds(tmp_path, events, {}))["time"][0] == start + timedelta(
        days=1, microseconds=-1
    )


@pytest.mark.parametrize(
    ("zone", "label_midnight", "expected"),
    [
        ("Asia/Shanghai", None, [True, False, False]),
        ("Asia/Shanghai", "time", [True, True, False]),
        ("America/Chicago", None, [True, True, False]),
        ("America/Chicago", "date", [True, True, True]),
    ],
)
def test_another_tools_label_at_midnight_utc_gets_the_earlier_reading(
    tmp_path, zone, label_midnight, expected
):
    midnight = datetime(2024, 6, 2)
    events = [
        (1, midnight + timedelta(minutes=minutes), code, None)
        for minutes, code in zip((-999, -9, 9), "XYZ", strict=True)
    ]
    write_meds(tmp_path, events, {"death": create_labels([(1, midnight, True)])})
    state_rules(tmp_path, time_zone=zone, times_in_utc=True, label_midnight=label_midnight)
    assert load_features(tmp_path, FEATURES)[0].any(axis=1).tolist() == expected


def test_a_rule_keeps_a_daily_dose_at_midnight_utc_as_a_time(tmp_path):
    directory = import_rows(tmp_path, [f"1,2024-06-0{day} 00:00Z,X" for day in range(1, 8)])
    assert set(read_events(state_rules(directory, time_zone="Asia/Shanghai"))["time"].dt.hour()) == {15}
    assert set(
        read_events(state_rules(directory, time_zone="Asia/Shanghai", time_codes=("X",)))["time"].dt.hour()
    ) == {0}


@pytest.mark.parametrize("offset", ["-08:00", "+08:00"])
def test_the_offsets_of_labels_place_events_that_have_only_dates(tmp_path, offset):
    labels = [f"1,2024-01-05 {clock}{offset},1" for clock in ("00:30", "23:30")]
    directory = import_rows(tmp_path, ["1,2024-01-04,X", "1,2024-01-05,Y"], labels)
    assert load_features(directory, FEATURES)[:, :2].any(axis=2).tolist() == [[True, False]] * 2
