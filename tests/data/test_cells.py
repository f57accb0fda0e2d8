"""The spellings of numbers and times."""

from datetime import UTC, datetime

import pytest

from mtfed.data.sources.csv.numbers import parse_number, split_result
from mtfed.data.sources.csv.times import parse_time


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("12", (12, 12)),
        ("-1.5e-3", (-0.0015, None)),
        (".5", (0.5, None)),
        ("(2.5)", (-2.5, None)),
        ("2,5-", (None, -2.5)),
        ("0,125", (None, 0.125)),
        ("1,234", (1234, 1.234)),
        ("1.234", (1.234, 1234)),
        ("1,234.5", (1234.5, None)),
        ("1.234,5", (None, 1234.5)),
        ("1\u202f234,5", (None, 1234.5)),
        ("1'234.5", (1234.5, None)),
        ("\u22123", (-3, -3)),
        ("\uff11\uff12", (12, 12)),
        *(
            (text, (None, None))
            for text in ["", "-", ".", "e5", "1e99", "inf", "1_0", "1,2,3", "120/80", "5 mg"]
        ),
    ],
)
def test_number_spellings(text, expected):
    assert parse_number(text) == expected


@pytest.mark.parametrize(
    "text",
    [
        "2024-03-04T15:06:00",
        "2024-03-04 15:06:00.0000000",
        "2024/3/4 15:06",
        "2024-03-04 15.06",
        "2024-03-04T15.06.00",
        "2024-03-04-15.06.00.000000",
        "2024-03-04 1506",
        "2024-03-04 15h06",
        "2024.03.04 15:06:00",
        "2024-03-04 3:06 PM",
        "2024年3月4日 15时06分",
        "2024年03月04日15:06:00",
        "2024/3/4 下午 3:06:00",
        "20240304150600",
        "20240304T1506",
        "4. Mar 2024 15:06",
        "4 March 2024 15:06",
        "04-MAR-24 03.06.00.000000 PM",
        "04MAR2024:15:06:00",
        "Mar  4 2024  3:06:00:000PM",
        "Monday, March 4th, 2024 at 3:06 p.m.",
    ],
)
def test_unambiguous_time_spellings(text):
    assert parse_time(text, has_date_order=False).readings == (datetime(2024, 3, 4, 15, 6),) * 2


@pytest.mark.parametrize(
    "text", ["2024-03-04T07:06Z", "2024-03-04 15:06:00+08", "2024/3/4 1:36 -0530", "4 Mar 2024 07:06 UTC"]
)
def test_time_zone_spellings(text):
    assert parse_time(text, has_date_order=False).readings[0] == datetime(2024, 3, 4, 7, 6, tzinfo=UTC)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("3/4/2024 12:30 AM", (datetime(2024, 4, 3, 0, 30), datetime(2024, 3, 4, 0, 30))),
        ("03.04.2024", (datetime(2024, 4, 3), datetime(2024, 3, 4))),
        ("13-04-2024", (datetime(2024, 4, 13), None)),
        ("4/30/2024 24:00", (None, datetime(2024, 5, 1))),
        ("4/13/85", (None, datetime(1985, 4, 13))),
    ],
)
def test_day_and_month_order_is_left_open(text, expected):
    assert parse_time(text, has_date_order=True).readings == expected


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("24/1/2", "no year"),
        ("24/01/02", "two-digit year"),
        ("45292.5", "serial date"),
        ("2024-02-30", "not a valid date"),
        ("2024-02-03 25:00", "not a valid date"),
        ("2024-02-03 10:00 CST", "known spelling"),
        ("2024-13", "known spelling"),
        ("-95", "--time-unit"),
        ("2024-03-14-08:00", "time of day or a UTC offset"),
        ("2024-03-14 14:45.5", "known spelling"),
        ("2024-03-14 14,75", "known spelling"),
        ("08:30", "known spelling"),
    ],
)
def test_unreadable_times_name_the_cause(text, message):
    with pytest.raises(ValueError, match=message):
        parse_time(text, has_date_order=False)


@pytest.mark.parametrize(
    ("text", "number", "unit"),
    [
        ("48 kg", "48", "kg"),
        ("210lbs", "210", "lb"),
        ("1,72 m", "1,72", "m"),
        ("420 ms", "420", "ms"),
        ("67岁", "67", "岁"),
        ("24.5 kg/m²", "24.5", "kg/m2"),
        ("18 breaths/min", "18", "breaths/min"),
        (">60 mL/min/1.73m2", "60", "mL/min/1.73m2"),
        ("5.2 x10^9/L H", "5.2", "x10^9/L"),
        ("120 / 80 mmHg", "120", "mmHg"),
        *((text, text, None) for text in ["4 West", "3A", "1st", "1/2", "3-5", "12/03/2024"]),
    ],
)
def test_a_result_is_split_from_its_unit(text, number, unit):
    cell = split_result(text)
    assert (cell.number, cell.unit) == (number, unit)
