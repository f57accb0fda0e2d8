"""Reading dates and times, without guessing the order of day and month.

A cell is split into a date, a time of day and a zone, and `strptime` reads each part in fixed formats.
"""

import contextlib
import functools
import re
import unicodedata
from datetime import UTC, datetime, timedelta, tzinfo
from typing import Literal, NamedTuple

from mtfed.data.sources.csv.table import Readings

DATE_ORDERS = ("day-first", "month-first")
OFFSET_ORIGIN = datetime(2000, 1, 1)

# `fromisoformat` also accepts other text: it reads the time 14.45 as 14:00:00.45.
_ISO_TIME = re.compile(r"\d{4}-\d\d-\d\d[T ]\d\d:\d\d(:\d\d(\.\d+)?)?(Z|[-+]\d\d:\d\d)?")
_COMPACT_DATE = re.compile(r"^((?:18|19|2\d|99)\d\d)(\d\d)(\d\d)")
_PARTS = re.compile(
    r"""
    (?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*[.,\s]+)?
    (?P<first>\d{1,4}|[a-z]{3,9}) (?:st|nd|rd|th)? [-/.,\s年]*
    (?P<second>(?<!\d)\d{1,2}|[a-z]{3,9}) (?:st|nd|rd|th)? [-/.,\s月]*
    (?P<third>(?<!\d)\d{1,4}) [.日]?
    (?:
        (?:[t,:_\s]+|\sat\s|\s-\s|(?<=日)|-(?=\d\d\.)) (?P<leading_meridiem>上午|下午)? \s*
        (?P<clock>
            \d{1,2} (?P<mark>[:.]) \d{1,2} (?P=mark) \d{1,2} (?:[.,:]\d+)?
            | \d{1,2} [:.h] \d{1,2}
            | \d{1,2} [时点] (?:\d{1,2} (?:分 (?:\d{1,2} 秒?)?)?)?
            | \d{6} (?:[.,]\d+)? | \d{4} | \d\d | \d (?=\s*[ap])
        ) \s*
        (?:(?P<meridiem>[ap])\.?m\.?)?
    )? \s*
    (?P<zone>z|(?:utc|gmt)?[-+]\d{1,2}(?::?\d\d)?|utc|gmt)?
    """,
    re.VERBOSE,
)
_PARTIAL_DATE = re.compile(
    r"(?P<year>(?:18|19|2[0-2])\d\d)(?:年|[-/年](?P<month>0?[1-9]|1[0-2])月?)?"
    r"|(?P<first_month>0?[1-9]|1[0-2])[-/](?P<last_year>(?:18|19|2[0-2])\d\d)"
)
_NUMBER = re.compile(r"[-+]?\d+([.,]\d+)?")
_ZONE_OFFSET = re.compile(r"([-+])(\d{1,2}?):?(\d\d)?$")


class TimeCell(NamedTuple):
    readings: Readings[datetime]
    """Day first and month first."""
    has_time_of_day: bool = True
    has_century: bool = True
    period: Literal["month", "year"] | None = None
    """It is set for a partial date, whose readings are the period's start."""


def parse_time(text: str, *, has_date_order: bool) -> TimeCell:
    """Read `text`, or raise `ValueError` with the reason."""
    if text.startswith("0000-00-00"):  # MySQL's unknown date becomes a placeholder date.
        text = "0001-01-01"
    if _ISO_TIME.fullmatch(text):
        with contextlib.suppress(ValueError):
            time = datetime.fromisoformat(text)
            return TimeCell((time, time))
    text = unicodedata.normalize("NFKC", text).casefold()
    if match := _PARTIAL_DATE.fullmatch(text):
        month = match["month"] or match["first_month"]
        start = datetime(int(match["year"] or match["last_year"]), int(month or 1), 1)
        return TimeCell((start, start), has_time_of_day=False, period="month" if month else "year")
    if (match := _PARTS.fullmatch(_COMPACT_DATE.sub(r"\1-\2-\3 ", text))) is None:
        if _NUMBER.fullmatch(text):
            raise ValueError(
                "is a number. For offsets, such as minutes since admission, pass --time-unit; "
                "for a spreadsheet's serial date, format the column as a date and time"
            )
        raise ValueError("is not a date in a known spelling; write it like 2024-01-31 14:30:00")
    if not match["clock"] and (match["zone"] or "").startswith("-"):
        raise ValueError(
            f"is ambiguous: {match['zone']} can be a time of day or a UTC offset; "
            "write it like 2024-01-31 14:30 or 2024-01-31 00:00-05:00"
        )
    if re.fullmatch(r"\d+\.\d", match["clock"] or ""):
        raise ValueError(
            f"is ambiguous: {match['clock']} can be {match['clock']}0 without its last zero, or decimal "
            "hours; write it like 14:50"
        )
    dates, has_century = _parse_date(*match.group("first", "second", "third"), has_date_order)
    try:
        time_of_day = _parse_clock(match["clock"] or "0", match["meridiem"] or match["leading_meridiem"])
        zone = _parse_zone(match["zone"]) if match["zone"] else None
        first, second = (date and date.replace(tzinfo=zone) + time_of_day for date in dates)
    except (ValueError, OverflowError):
        first = second = None
    if first is None and second is None:
        raise ValueError("is not a valid date and time")
    return TimeCell((first, second), bool(match["clock"]), has_century)


def parse_offset(text: str, unit: str) -> TimeCell:
    """Read a number of `unit`, such as "minutes", since `OFFSET_ORIGIN`, or raise `ValueError`."""
    if not _NUMBER.fullmatch(text) or re.search(r",\d{3}$", text):
        raise ValueError(f"is not a plain number of {unit}, which --time-unit requires")
    try:
        time = OFFSET_ORIGIN + timedelta(**{unit: float(text.replace(",", "."))})
    except OverflowError as error:
        raise ValueError(f"is too large for an offset in {unit}") from error
    return TimeCell((time, time))


@functools.lru_cache(maxsize=1 << 16)
def _parse_date(first: str, second: str, third: str, has_date_order: bool) -> tuple[Readings[datetime], bool]:
    """Return the date read day first and month first, and whether its year has four digits."""
    text = re.sub(r"\bsept\b", "sep", f"{first} {second} {third}")
    if first.isdigit() and len(first) == 4:
        date = _match_formats(text, "%Y %m %d", "%Y %b %d", "%Y %B %d")
        return (date, date), True
    has_month_name, has_century = not (first + second).isdigit(), len(third) == 4
    if len(third) == 2:
        if not (has_date_order or has_month_name):
            raise ValueError(
                "has a two-digit year; write four digits, or pass --date-order if the year is last"
            )
        # In 2027, year 45 is 1945. Year 28 is an appointment, which in 1928 would precede every prediction.
        century = 20 if int(third) <= datetime.now(UTC).year % 100 + 1 else 19
        text = f"{text[:-2]}{century}{third}"
    elif not has_century:
        raise ValueError("has no year")
    if has_month_name:
        date = _match_formats(text, "%d %b %Y", "%d %B %Y", "%b %d %Y", "%B %d %Y")
        return (date, date), has_century
    return (_match_formats(text, "%d %m %Y"), _match_formats(text, "%m %d %Y")), has_century


def _match_formats(text: str, *date_formats: str) -> datetime | None:
    for date_format in date_formats:
        with contextlib.suppress(ValueError):
            return datetime.strptime(text, date_format)
    return None


@functools.lru_cache(maxsize=1 << 17)
def _parse_clock(text: str, meridiem: str | None) -> timedelta:
    fields = re.findall(r"\d+", re.sub(r"^(\d\d)(\d\d)", r"\1:\2:", text))
    hour, minute, second, fraction = (*fields, "0", "0", "0")[:4]
    if hour == "24" and not int(minute + second + fraction):
        return timedelta(days=1)
    hour_format = "%H"
    if meridiem and int(hour) <= 12:
        hour, hour_format = f"{int(hour) or 12} {'pm' if meridiem in ('p', '下午') else 'am'}", "%I %p"
    time = datetime.strptime(f"{hour}:{minute}:{second}.{fraction[:6]}", f"{hour_format}:%M:%S.%f")
    return time - datetime(time.year, time.month, time.day)


@functools.lru_cache(maxsize=256)
def _parse_zone(text: str) -> tzinfo | None:
    if (match := _ZONE_OFFSET.search(text)) is None:
        return UTC
    return datetime.strptime(f"{match[1]}{match[2]:0>2}{match[3] or '00'}", "%z").tzinfo
