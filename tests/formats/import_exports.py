"""Generated CSV exports of two days, in each way of writing times that an import stores differently."""

import csv
import random
from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

import pyarrow as pa
from pyarrow import parquet

CASES = {
    "local": None,
    "relative": None,
    "foreign": None,
    "offsets": "America/New_York",
    "stated_east": "Asia/Shanghai",
    "stated_west": "America/New_York",
    "stated_offset": "America/Chicago",
}
"""By case, the hospital's zone. The exports of a `stated_` case are in UTC."""
_SUBJECTS_BY_DAY = (range(1, 37), range(31, 49))
_FOREIGN_SUBJECTS = range(25, 60)


def _get_admission_time(subject):
    """Spread the stays over both seasons."""
    return datetime(2023, 1, 5, 9, 17) + timedelta(days=37 * subject % 350, minutes=13 * subject)


def _format_time(case, subject, time, is_first_release):
    """`time` is a local `datetime`, a `date` or None."""
    if time is None:
        return ""
    if not isinstance(time, datetime) and (case == "relative" or (is_first_release and CASES[case])):
        time = datetime(time.year, time.month, time.day)
    if case == "relative":
        start = _get_admission_time(subject).replace(hour=0, minute=0)
        return f"{(time - start) / timedelta(hours=1):.2f}"
    if isinstance(time, datetime) and CASES[case]:
        time = time.replace(tzinfo=ZoneInfo(CASES[case]))
        time = time if case == "offsets" else time.astimezone(UTC)
    return str(time)


def _list_events(subject, day):
    """Return the time, code, result and unit of each event. Day 1 corrects and extends the stays of day 0."""
    generator, admission = random.Random(subject), _get_admission_time(subject)
    midnight = admission.replace(hour=0, minute=0) + timedelta(days=1)

    def draw_time():
        return admission + timedelta(minutes=generator.randrange(1, 2400))

    def draw_number(mean, std):
        return round(abs(generator.gauss(mean, std)), 1)

    events = [
        (
            datetime(generator.randint(1935, 1999), 3, 17).date(),
            "DOB" if subject % 2 else "MEDS_BIRTH",
            "",
            "",
        ),
        (None, "SEX", generator.choice("FM"), ""),
        (None, "HEIGHT", draw_number(170, 9) if subject % 17 else -1, ""),
        (admission, "BED", subject, ""),
        *((draw_time(), "HEART_RATE", draw_number(82, 14), "") for _ in range(5)),
        (draw_time(), "CREA", draw_number(90, 20) + 10 * day, "umol/L"),
        (draw_time(), "CRP", generator.choice(["<5", "hemolyzed", *[draw_number(40, 20)] * 6]), "mg/L"),
        (draw_time(), "BLOOD_PRESSURE", f"{generator.randint(100, 150)}/{generator.randint(55, 90)}", ""),
        (draw_time(), "CULTURE", generator.choice(["positive", "negative"]), ""),
        (draw_time(), "RHYTHM", generator.choice(["sinus", "atrial fibrillation"]), ""),
        (admission.date(), "WEIGHT", draw_number(78, 15), ""),
        (midnight.date(), "WEIGHT", draw_number(78, 15) + day, ""),
        (midnight, "ALBUMIN", draw_number(38, 5), ""),  # Dates, as a database writes them.
        # A date among the times of other subjects, and a real midnight within a series.
        (midnight if subject % 5 == 0 else draw_time(), "SODIUM", draw_number(139, 4), ""),
        *((midnight + timedelta(hours=hour), "GLUCOSE", draw_number(120, 25), "") for hour in range(-3, 4)),
        (None if subject % 4 == 0 else draw_time(), "DIALYSIS", "", ""),
    ]
    events += [(None, "DIABETES", "", "")] * (subject % 7 < 2)
    events += [(datetime(1900, 1, 1).date(), "HEART_RATE", 140, "")] * (subject == 7)
    return events + [(draw_time(), "HEART_RATE", draw_number(82, 14), "")] * day


def _list_labels(subject, day):
    """Return the prediction time and the label by task."""
    admission = _get_admission_time(subject)
    midnight = admission.replace(hour=0, minute=0) + timedelta(days=1)
    return {
        "death": [(midnight + timedelta(hours=hours), subject % 3 == day) for hours in (0, 10.5, 23.5, 24.5)],
        "readmission": [((midnight + timedelta(days=days)).date(), subject % 2) for days in (0, 1)],
        "stay": [(admission + timedelta(hours=24), 1 + subject % 9 + day / 2)],
    }


def _write_csv(path, header, rows):
    with path.open("w", newline="") as file:
        csv.writer(file).writerows([header, *rows])
    return path


def write_exports(directory, case, day, *, is_first_release):
    """Write the events and one label file per task, and return their paths.

    The first release read no units, and no dates beside times with an offset.
    """
    directory.mkdir(parents=True)
    events, labels = [], {}
    for subject in _SUBJECTS_BY_DAY[day]:
        identifier = f"MRN-{subject:04}" if subject % 2 and case != "foreign" else subject
        for time, code, *result in _list_events(subject, day):
            if case != "relative" or not (code in ("DOB", "MEDS_BIRTH") or getattr(time, "year", 0) == 1900):
                events.append(
                    (identifier, _format_time(case, subject, time, is_first_release), code, *result)
                )
        for task, rows in _list_labels(subject, day).items():
            labels.setdefault(task, []).extend(
                (identifier, _format_time(case, subject, time, is_first_release), label)
                for time, label in rows
            )
    header = ("subject_id", "time", "code", "numeric_value", "unit")[: 5 - is_first_release]
    return [_write_csv(directory / "events.csv", header, (row[: len(header)] for row in events))] + [
        _write_csv(directory / f"{task}.csv", ("subject_id", "prediction_time", "label"), rows)
        for task, rows in labels.items()
    ]


def write_foreign_directory(directory):
    """Write another tool's MEDS directory, with a directory per split and a column of its own."""
    types = {"subject_id": pa.int64(), "time": pa.timestamp("us"), "code": pa.string()}
    schema = pa.schema(types | {"numeric_value": pa.float32(), "visit_id": pa.int64()})
    for index, split in enumerate(("held_out", "tuning", "train", "train")):
        rows = [
            dict(zip(schema.names, (subject, time, code, value, 1000 + subject), strict=True))
            for subject in _FOREIGN_SUBJECTS[index::4]
            for time, code, value, _ in _list_events(subject, 0)
            if code in ("HEART_RATE", "ALBUMIN", "GLUCOSE") and isinstance(time, datetime)
        ]
        path = directory / "data" / split / f"{index}.parquet"
        path.parent.mkdir(parents=True, exist_ok=True)
        parquet.write_table(
            pa.Table.from_pylist(rows, schema).sort_by([("subject_id", "ascending"), ("time", "ascending")]),
            path,
        )
