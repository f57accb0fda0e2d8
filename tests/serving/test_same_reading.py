"""`serve`, and `import` with `predict`, give one history the same numbers, or the same refusal."""

import asyncio
import gc
import random
import re
import warnings
from collections import Counter
from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

import polars as pl
import pytest

import mtfed
from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ImportOptions, LabelSource
from mtfed.data.rules.code_table import CodeTable
from mtfed.protocol.errors import DataError
from tests.data.samples import state_rules
from tests.serving.servers import list_predictions, run_server
from tests.support.models import CREATININE, HEART_RATE, LACTATE
from tests.support.open_bugs import create_open_case

FIELDS = ("time", "code", "numeric_value", "text_value", "unit", "status", "modifier", "known_time")
RESULTS = {CREATININE: (1.3, "mg/dL"), LACTATE: (1.6, "mmol/L"), HEART_RATE: (87, "/min")}
ZONES = (None, None, "Asia/Shanghai", "America/New_York", "Europe/Berlin", "Asia/Kolkata", "UTC")
TIME_FORMATS = ("iso", "iso", "%Y-%m-%d %H:%M%z", "%Y%m%d%H%M%S%z", "%Y%m%dT%H%M%S%z")
CAUSES = {
    "status": "unknown status",
    "reentry": "retracts a result",
    "modifier": "would be pooled",
    "unit": "has results in",
    "offset": "has a time zone",
    "time": "not a valid date|ISO 8601",
}
"""A history has at most one of these defects."""


class HistoryGenerator:
    def __init__(self, seed):
        self._random = random.Random(seed)
        self._zone = (name := ZONES[seed % len(ZONES)]) and ZoneInfo(name)
        # The second and third days follow a change of daylight saving time.
        day = self._random.choice([datetime(2024, 6, 3), datetime(2024, 3, 11), datetime(2024, 10, 28)])
        self._end = day + timedelta(minutes=self._random.choice([25, 390, 765, 1250, 1415]))
        self.prediction_time = self._format_time(self._end, "iso")

    def _format_time(self, time, time_format=None):
        time, time_format = time.replace(tzinfo=self._zone), time_format or self._random.choice(TIME_FORMATS)
        return time.isoformat() if time_format == "iso" else time.strftime(time_format)

    def _create_result(self, index):
        generator = self._random
        code, time = (
            generator.choice(list(RESULTS)),
            self._end - timedelta(minutes=generator.randint(-200, 2500)),
        )
        value, unit = round(RESULTS[code][0] * generator.uniform(0.8, 1.5) + index / 100, 2), RESULTS[code][1]
        row = {"time": self._format_time(time), "code": code, "numeric_value": value}
        options = [
            {"time": f"{time:%Y-%m-%d}"},
            {"time": self._format_time(time.replace(hour=0, minute=0))},
            {"time": time.replace(tzinfo=self._zone).astimezone(UTC).isoformat()} if self._zone else {},
            {
                "numeric_value": None,
                "text_value": generator.choice(["<{}", "{} H", "{}", f"{{}} {unit}"]).format(value),
            },
            {"text_value": generator.choice(["hemolyzed", f">{value}", "N/A"])},
            {"unit": generator.choice([unit, unit.upper(), "NULL"])},
            {"modifier": generator.choice(["Blood", "serum ", "-"])},
            {"status": generator.choice(["final", "Preliminary", "corrected", "cancelled", "Not Done"])},
            {"known_time": self._format_time(time + timedelta(minutes=generator.randint(1, 600)))},
            {"known_time": generator.choice([f"{time + timedelta(days=1):%Y-%m-%d}", "9999-12-31"])},
        ]
        for option in generator.sample(options, generator.randint(0, 3)):
            row |= option
        return row, time

    def create_events(self, defect):
        generator = self._random
        rows = [
            {"code": "MEDS_BIRTH", "time": generator.choice(["1955", "1955-03", "1955-03-14"])},
            {"code": "GENDER", "text_value": generator.choice("FM")},
            {"code": "HOSPITAL_ADMISSION", "time": self._format_time(self._end - timedelta(hours=44))},
        ]
        for index in range(generator.randint(3, 9)):
            row, time = self._create_result(index)
            rows.append(row)
            if generator.random() < 0.3:  # It is retracted, and may be corrected.
                times = {
                    "known_time": self._format_time(time + timedelta(minutes=generator.randint(601, 1500)))
                }
                times = generator.choice([times, {}])
                rows.append(row | {"status": "entered-in-error"} | times)
                correction = {
                    "status": "corrected",
                    "numeric_value": RESULTS[row["code"]][0],
                    "text_value": None,
                }
                rows += [row | correction | times] * generator.randint(0, 1)
        time = self._end - timedelta(minutes=77)
        row = {"time": self._format_time(time), "code": LACTATE, "numeric_value": 2.125, "unit": "mmol/L"}
        defects = {
            None: [row],
            "status": [row | {"status": generator.choice(["W", "X", "draft"])}],
            "reentry": [row | {"status": "deleted"}, row],
            "modifier": [row | {"modifier": "Blood"}, row | {"modifier": "Urine", "numeric_value": 3}],
            "unit": [row | {"unit": "mg/dL"}],
            "offset": [row | {"time": time.isoformat() + "+08:00" * (self._zone is None)}],
            "time": [row | {"time": "2024-02-30T08:00:00"}],
        }
        return rows + defects[defect]


def import_patient(directory, events, prediction_time, **options):
    directory.mkdir(exist_ok=True)
    cells = [[1, *(row.get(name) for name in FIELDS)] for row in events]
    schema = dict.fromkeys(("subject_id", *FIELDS), pl.String)
    pl.DataFrame(cells, schema, orient="row").write_csv(directory / "events.csv")
    (directory / "death.csv").write_text(f"subject_id,prediction_time,label\n1,{prediction_time},0\n")
    labels = [LabelSource(path=directory / "death.csv", task="death")]
    import_csv(
        [directory / "events.csv"], directory / "meds", labels=labels, options=ImportOptions(**options)
    )
    return directory / "meds"


def predict_patient(model, directory, events, prediction_time, **options):
    """Return the predictions, or the text of the refusal."""
    try:
        with warnings.catch_warnings(action="ignore"):
            rows = model.predict(
                import_patient(directory, events, prediction_time, **options), tasks=["death"]
            )
    except DataError as error:
        return str(error)
    return rows["prediction"].to_list()


async def score_patient(server, events, prediction_time):
    body = {"prediction_time": prediction_time, "events": events, "tasks": ["death"]}
    status, answer = await server.send_request("/v1/score", body)
    assert status in (200, 400, 422), answer
    return list_predictions(answer) if status == 200 else answer["error"]


def find_cause(message):
    return next((name for name, pattern in CAUSES.items() if re.search(pattern, message)), message)


async def test_generated_histories_get_the_same_numbers_or_the_same_refusal(trained_exports, tmp_path):
    model, outcomes, differences = mtfed.load_model(trained_exports[0]), Counter(), []
    async with run_server(tmp_path / "log", trained_exports[0]) as server:
        for seed in range(48):
            generator = HistoryGenerator(seed)
            defect = None if seed % 4 else list(CAUSES)[seed // 4 % len(CAUSES)]
            history = generator.create_events(defect), generator.prediction_time
            expected = await asyncio.to_thread(predict_patient, model, tmp_path / str(seed), *history)
            actual = await score_patient(server, *history)
            expected, actual = (
                find_cause(item) if isinstance(item, str) else item for item in (expected, actual)
            )
            outcomes[expected if isinstance(expected, str) else None] += 1
            if actual != (expected if isinstance(expected, str) else pytest.approx(expected, rel=1e-5)):
                differences.append((seed, actual, expected))
        assert "placeholder" in await score_patient(server, [], "9999-12-31T23:59:59+08:00")
    assert not differences
    assert outcomes.keys() == {None, *CAUSES} and outcomes[None] >= 30


async def test_a_request_follows_the_answers_and_the_zone_of_the_sites_imports(trained_exports, tmp_path):
    model, prediction_time = mtfed.load_model(trained_exports[0]), "2024-06-03T18:30:00+08:00"
    row = {"time": "2024-06-03T05:43:00+08:00", "code": LACTATE, "numeric_value": 2.9}
    events = [
        row | {"status": "deleted"},
        row,
        {"time": "2024-06-03", "code": HEART_RATE, "numeric_value": 120},
    ]
    events.append(row | {"code": CREATININE, "numeric_value": 2.2, "status": "W"})
    options = {"changed_results": "add", "statuses": {"W": False}}
    expected = predict_patient(model, tmp_path, events, prediction_time, **options)
    async with run_server(
        tmp_path / "log", trained_exports[0], "--data-directory", tmp_path / "meds"
    ) as server:
        for rows in (events, [row]):
            assert await score_patient(server, rows, prediction_time) == pytest.approx(expected, rel=1e-5)
        # On the site's clock, which is UTC, that day has ended at 16:00.
        assert "has a time zone" in await score_patient(server, events[2:3], "2024-06-03T18:30:00")
        # Without an offset, 16:00 is not that midnight.
        answers = [
            await score_patient(
                server, [row | {"time": f"2024-06-03T16:00:00{offset}"}], f"2024-06-03T18:30:00{offset}"
            )
            for offset in ("", "+08:00")
        ]
        assert answers[0] == pytest.approx(answers[1], rel=1e-5)


@pytest.mark.parametrize(
    "offset", ["", create_open_case("+08:00", reason="under stated rules, it equals a time in UTC")]
)
async def test_a_request_without_offsets_at_a_site_that_states_utc(trained_exports, tmp_path, offset):
    """Without `offset`, the site's tables are in UTC, and 16:00 is a date."""
    time, prediction_time = "2024-06-03T16:00:00", "2024-06-03T18:30:00"
    row = {"code": LACTATE, "numeric_value": 2.9}
    earlier_row = {"code": HEART_RATE, "numeric_value": 80}
    events, stored = (
        [row | {"time": time + suffix}, earlier_row | {"time": f"2024-06-03T09:10:00{suffix}"}]
        for suffix in ("", offset)
    )
    directory = import_patient(tmp_path, stored, prediction_time + offset)
    state_rules(directory, times_in_utc=True, time_zone="Asia/Shanghai", midnight="date")
    with warnings.catch_warnings(action="ignore"):
        expected = mtfed.load_model(trained_exports[0]).predict(directory, tasks=["death"])["prediction"]
    async with run_server(tmp_path / "log", trained_exports[0], "--data-directory", directory) as server:
        actual = await score_patient(server, events, prediction_time)
    assert actual == pytest.approx(expected.to_list(), rel=1e-5)


def test_the_texts_of_earlier_patients_are_not_retained(trained_exports):
    model, time = mtfed.load_model(trained_exports[0]), datetime(2024, 6, 3, 8, 15)
    for start in range(0, 60_000, 6_000):
        texts = [
            f"note {index:x}".translate(str.maketrans("0123456789", "ghijklmnop"))
            for index in range(start, start + 6_000)
        ]
        with warnings.catch_warnings(action="ignore"):
            model.score(
                pl.DataFrame({"text_value": texts}).with_columns(time=time, code=pl.lit("NOTE")), time
            )
    gc.collect()
    tables = [item for item in gc.get_objects() if type(item) is CodeTable]
    assert sum(item.table["code"].eq("NOTE").sum() for item in tables) <= 12_001


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="without the site's rules, a date at 00:00 equals an hourly result",
)
def test_a_single_patient_is_read_like_the_cohort_without_the_sites_rules(trained_exports, tmp_path):
    day, time = datetime(2024, 6, 3), datetime(2024, 6, 3, 8, 15)
    rows = [(1, day - timedelta(hours=1), LACTATE, 1.2), (1, day, LACTATE, 2.9)]
    rows += [(index, day - timedelta(days=index), LACTATE, 1.5) for index in range(2, 40)]
    rows += [(index, time - timedelta(days=index), HEART_RATE, 85.0) for index in range(1, 40)]
    events = pl.DataFrame(rows, ["subject_id", "time", "code", "numeric_value"], orient="row")
    events.write_csv(tmp_path / "events.csv")
    import_csv([tmp_path / "events.csv"], tmp_path / "meds")
    with warnings.catch_warnings(action="ignore"):
        cohort, alone = (
            mtfed.load_model(trained_exports[0], data_directory=directory).score(
                events.filter(subject_id=1), time
            )
            for directory in (tmp_path / "meds", None)
        )
    assert alone["prediction"].to_list() == pytest.approx(cohort["prediction"].to_list(), rel=1e-5)
