"""A dictionary model of a MEDS directory: what docs/import.md promises, without any of the product's code."""

import math
from dataclasses import dataclass, replace
from datetime import UTC, date, datetime, time, timedelta
from zoneinfo import ZoneInfo

ZONE = ZoneInfo("America/New_York")
ORIGIN = datetime(2024, 3, 8)
"""Hour 0 of relative times."""
MEAN, STD = 50.0, 20.0

STATED_CODES = DATE_CODE, TIME_CODE, STATIC_CODE = ("ALBUMIN", "GLUCOSE", "HEIGHT")
"""The rules state how these are read: 00:00 is a date; 00:00 is a time; an event without a time counts."""
UNSTATED_CODES = ("LACTATE", "SODIUM", "WEIGHT")
"""The imports propose their rules, so the model predicts only when their features stay the same."""


@dataclass(frozen=True)
class Result:
    """A time is local: a `datetime`, a `date` or None."""

    subject: int
    code: str
    time: datetime | date | None
    value: int | None
    result_time: datetime | date | None = None
    result_id: str | None = None
    status: str = "final"

    def __str__(self):
        return (
            f"{self.status} {self.value} at {self.time}, reported at {self.result_time}, ID {self.result_id}"
        )

    def is_older(self, other):
        return bool(self.result_time and other.result_time) and str(self.result_time) < str(other.result_time)

    @property
    def key(self):
        return self.subject, self.code, self.result_id or self.time


@dataclass(frozen=True)
class Clock:
    """How the exports write times: `local`, in `utc`, with the local `offset`, or as `relative` hours.

    With `unstated_zone`, they have the local offset, but the rules lack the zone.
    """

    style: str

    def convert_time(self, local_time):
        """Relative times have no dates."""
        return self.get_start(local_time) if local_time and self.style == "relative" else local_time

    def to_instant(self, local_time):
        if self.style in ("local", "relative"):
            return local_time
        return local_time.replace(tzinfo=ZONE).astimezone(UTC).replace(tzinfo=None)

    def format_time(self, local_time):
        if local_time and self.style == "relative":
            return f"{(self.get_start(local_time) - ORIGIN) / timedelta(hours=1):.12g}"
        if self.style == "local" or not isinstance(local_time, datetime):
            return str(local_time or "")
        return str(local_time.replace(tzinfo=ZONE).astimezone(UTC if self.style == "utc" else ZONE))

    def get_start(self, local_time):
        is_date = not isinstance(local_time, datetime)
        return self.to_instant(datetime.combine(local_time, time()) if is_date else local_time)

    def get_end(self, local_time, *, is_midnight_date):
        if isinstance(local_time, datetime) and not (is_midnight_date and local_time.time() == time()):
            return self.to_instant(local_time)
        day = date(local_time.year, local_time.month, local_time.day)
        return self.get_start(day + timedelta(days=1)) - timedelta(microseconds=1)

    def get_result_time(self, result):
        if result.result_time is None:
            return datetime.min
        return self.get_end(result.result_time, is_midnight_date=self.style != "relative")

    def get_known_time(self, result):
        """Return when `result` is known: `datetime.min` if always, and `datetime.max` if never.

        For an unstated code, this is the earliest time that any rule may give.
        """
        times = [
            self.get_end(local_time, is_midnight_date=is_midnight_date)
            for local_time, is_midnight_date in (
                (result.time, result.code == DATE_CODE),
                (result.result_time, self.style != "relative"),
            )
            if local_time is not None
        ]
        is_static = result.code in (STATIC_CODE, *UNSTATED_CODES)
        return max(times, default=datetime.min if is_static else datetime.max)


@dataclass(frozen=True)
class Store:
    results: dict
    """By `Result.key`."""
    labels: dict
    """By subject and local prediction time."""
    versions: dict
    """By `Result.key`, the earlier versions of a result, and then its current or cancelled one."""

    def append(self, results, labels):
        """A result replaces that of its key, unless it is empty or older. A cancelled one removes it."""
        versions = dict(self.versions)
        for result in (result for result in results if result.value is not None):
            *earlier, stored = versions.get(result.key, [result])
            current = stored if result.is_older(stored) else result
            current = replace(current, result_time=current.result_time or stored.result_time)
            earlier = [item for item in (*earlier, stored, result) if item.is_older(current)]
            versions[result.key] = (*earlier, current)
        stored = {key: chain[-1] for key, chain in versions.items() if chain[-1].status == "final"}
        return Store(stored, self.labels | labels, versions)

    def list_known_results(self, clock, subject, code, now):
        """List the version of each result that was the last one at `now`."""
        results = []
        for key, chain in self.versions.items():
            if key[:2] == (subject, code):
                times = [clock.get_result_time(item) for item in chain]
                last_time = max((time for time in times if time <= now), default=None)
                results += [item for item, time in zip(chain, times, strict=True) if time == last_time]
        return {item for item in results if item.status == "final" and clock.get_known_time(item) <= now}

    def remove_subject(self, subject):
        return replace(
            self,
            **{
                name: {key: item for key, item in table.items() if key[0] != subject}
                for name, table in vars(self).items()
            },
        )

    def compute_channels(self, clock, subject, code, prediction_time):
        """Return the last, lowest, highest and mean value, the count and the recency."""
        now = clock.get_start(prediction_time)
        results = self.list_known_results(clock, subject, code, now)
        events = {(clock.get_known_time(result), result.value) for result in results}
        if not events:
            return [0.0] * 6
        last_time = max(known_time for known_time, _ in events)
        hours = 0 if last_time == datetime.min else (now - last_time) / timedelta(hours=1)
        values = [(value - MEAN) / STD for _, value in sorted(events)]
        summary = [values[-1], min(values), max(values), sum(values) / len(values)]
        return [*summary, math.log1p(len(events)) / 2, 1 / (1 + math.log1p(hours) / 4)]
