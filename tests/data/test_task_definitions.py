"""What a task definition means, and which files are refused."""

import random
from datetime import datetime, timedelta
from importlib import resources

import polars as pl
import pytest

from mtfed.data.labels.derived.derivation import derive_labels
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.task_definitions.documents import format_definition, read_definition
from mtfed.protocol.task_definitions.federation import read_federation
from tests.data.samples import create_events, write_meds

TEMPLATES = resources.files("mtfed.data.labels.derived") / "templates"
ORIGIN = datetime(2024, 1, 1, 0, 10)
ADMISSION, DISCHARGE, DEATH = "HOSPITAL_ADMISSION//EMERGENCY", "HOSPITAL_DISCHARGE//HOME", "MEDS_DEATH"
CREATININE, LACTATE, CULTURE = "LOINC//2160-0", "LOINC//2524-7", "LOINC//600-7"
DEFINITION = """
predicates:
  a: {code: A}
  b: {code: B}
trigger: a
windows:
  target:
    {start: trigger, end: start + 2h, start_inclusive: False, end_inclusive: True,
     index_timestamp: start, label: b}
"""


def derive_rows(tmp_path, text, *subjects, data_end_hour=10_000):
    """Each event is an hour, a code and any value. Return each label's subject, hour and value."""
    rows = [
        (subject, None if hour is None else ORIGIN + timedelta(hours=hour), code, *(values or [None]))
        for subject, events in enumerate([*subjects, [(data_end_hour, "OTHER")]])
        for hour, code, *values in events
    ]
    directory = write_meds(tmp_path / "meds", create_events(rows), labels={})
    (path := tmp_path / "task.yaml").write_text(text)
    derive_labels(directory, {"task": read_definition(path)})
    paths = list((directory / "labels/task").glob("*.parquet"))
    hours = (pl.col("prediction_time") - ORIGIN).dt.total_hours()
    return pl.read_parquet(paths).with_columns(hours).rows() if paths else []


def read_template(name):
    return (TEMPLATES / f"{name}.yaml").read_text()


STAYS = [
    [(0, ADMISSION), (72, DISCHARGE)],
    [(0, ADMISSION), (72, DISCHARGE), (80, DEATH)],
    [(0, ADMISSION), (20, DISCHARGE), (20, ADMISSION), (260, "HOSPITAL_DISCHARGE//DIED")],
    [(0, ADMISSION)],
    [(0, ADMISSION), (600_000, DISCHARGE)],
    [(0, ADMISSION), (90, ADMISSION), (99, DISCHARGE)],
]


def test_mortality_has_no_label_for_a_short_stay_or_one_without_a_past_discharge(tmp_path):
    expected = [(0, 24, False), (1, 24, True), (2, 44, True)]
    assert derive_rows(tmp_path, read_template("mortality"), *STAYS) == expected


def test_a_duration_is_a_number_or_a_class(tmp_path):
    text = read_template("length_of_stay")
    assert derive_rows(tmp_path, text, *STAYS) == [(0, 24, 3), (1, 24, 3), (2, 44, 10)]
    assert (tmp_path / "meds/labels/task/unit.txt").read_text() == "days\n"
    text = text.replace("{duration: days}", "{duration: days, edges: [3, 7]}")
    assert derive_rows(tmp_path, text, *STAYS) == [(0, 24, 0), (1, 24, 0), (2, 44, 2)]


@pytest.mark.parametrize(
    ("label", "expected"),
    [("highest: [discharge, fatal_discharge]", [1, 2, 0, 2]), ("first: [death, discharge]", [2, 1, 0, 2])],
)
def test_a_class_is_known_once_the_window_has_ended(tmp_path, label, expected):
    stays = [
        STAYS[0],
        [(0, ADMISSION), (72, DISCHARGE), (72, DEATH)],
        STAYS[3],
        STAYS[1],
        [(900, ADMISSION), (950, DISCHARGE)],
    ]
    text = read_template("first_week_outcome").replace("highest: [discharge, fatal_discharge]", label)
    assert [row[-1] for row in derive_rows(tmp_path, text, *stays, data_end_hour=1000)] == expected


FOLLOW_UPS = [
    [(0, DISCHARGE), (48, ADMISSION), (96, DEATH)],
    [(0, DISCHARGE), (72, DEATH)],
    [(0, DISCHARGE), (800, ADMISSION)],
    [(880, DISCHARGE)],
    [(880, DISCHARGE), (904, ADMISSION)],
    [(0, DISCHARGE), (0, DEATH)],
]


def test_a_time_to_an_event_is_censored_by_death_and_by_the_end_of_the_window_or_the_data(tmp_path):
    rows = derive_rows(tmp_path, read_template("readmission"), *FOLLOW_UPS, data_end_hour=1000)
    assert rows == [
        (0, 0, 2, True),
        (1, 0, 3, False),
        (2, 0, 30, False),
        (3, 880, 5, False),
        (4, 880, 1, True),
    ]


def test_a_censored_binary_label_is_kept_only_if_its_event_came_first(tmp_path):
    text = read_template("readmission").replace("{time_to: admission}", "admission")
    assert derive_rows(tmp_path, text, *FOLLOW_UPS, data_end_hour=1000) == [(0, 0, True), (2, 0, False)]


def test_shifted_dates_in_the_future_are_not_censored(tmp_path):
    rows = derive_rows(tmp_path, read_template("readmission"), [(10**6, DISCHARGE)])
    assert rows == [(0, 10**6, 30, False)]


@pytest.mark.parametrize(
    ("results", "expected"),
    [
        ([(2, 1.0), (40, 1.29)], [0]),
        ([(2, 1.0), (40, 1.3)], [1]),
        ([(2, 1.0), (60, 1.4)], [0]),
        ([(2, 1.0), (160, 1.5)], [1]),
        ([(2, 1.0), (180, 2.5)], [0]),
        ([(2, 1.2), (30, 0.8), (90, 1.6), (99, 0.9)], [2]),
        ([(2, 1.0), (90, 3.0)], [3]),
        ([(2, 3.8), (40, 4.1)], [3]),
        ([(2, 5.0), (40, 5.1)], [0]),
        ([(2, 0), (30, 1.0), (40, 9999)], [0]),
        ([(2, 1.0), (20, 1.5), (40, 2.0)], []),
        ([(2, 1.0)], []),
    ],
)
def test_the_kdigo_stage_follows_the_change_from_the_baseline(tmp_path, results, expected):
    events = [(0, ADMISSION), (200, DISCHARGE), *((hour, CREATININE, value) for hour, value in results)]
    assert [label for *_, label in derive_rows(tmp_path, read_template("kidney_injury"), events)] == expected


def test_a_repeated_trigger_ends_at_the_onset_or_the_discharge(tmp_path):
    stays = [
        [(0, ADMISSION), (3, CULTURE), (8, LACTATE, 1.9), (20, LACTATE, 2), (99, DISCHARGE)],
        [(0, ADMISSION), (-50, CULTURE), (1, LACTATE, 4), (12, DISCHARGE)],
        [(0, ADMISSION), (1, "LOINC//777-3", 300), (2, "LOINC//777-3", 150), (5, CULTURE), (99, DISCHARGE)],
    ]
    assert derive_rows(tmp_path, read_template("sepsis_onset"), *stays) == [
        *((0, hour, hour > 6) for hour in (0, 6, 12, 18)),
        *((1, hour, False) for hour in (0, 6)),
        (2, 0, True),
    ]


def test_demographics_and_any_event_select_the_subjects(tmp_path):
    text = f"""{DEFINITION}
  history:
    {{start: NULL, end: trigger, start_inclusive: True, end_inclusive: False, has: {{_ANY_EVENT: "(2,)"}}}}
patient_demographics: {{female: {{code: sex//f}}}}
"""
    history = [(-2, "X"), (-1, "Y"), (-1, "Z"), (0, "A")]
    subjects = [[(None, "SEX//F"), *history], [(None, "SEX//F"), *history[1:]], [(None, "SEX//M"), *history]]
    assert derive_rows(tmp_path, text, *subjects) == [(0, 0, False)]


@pytest.mark.parametrize("seed", range(8))
def test_random_windows_agree_with_counting_each_event(tmp_path, seed):
    generator = random.Random(seed)
    subjects = [[(generator.randrange(12), generator.choice("ABC")) for _ in range(9)] for _ in range(40)]
    is_start_inclusive, is_end_inclusive, is_backward = (bool(seed >> bit & 1) for bit in range(3))
    start, end = ("end <- c", "trigger - 1h") if is_backward else ("trigger + 1h", "start -> c")
    text = f"""
        predicates: {{a: {{code: A}}, b: {{code: B}}, c: {{code: C}}}}
        trigger: a
        windows:
          index:
            {{start: trigger, end: start, start_inclusive: true, end_inclusive: true, index_timestamp: end}}
          target:
            {{start: {start}, end: {end}, start_inclusive: {is_start_inclusive},
             end_inclusive: {is_end_inclusive}, has: {{a: "(None, 1)"}}, label: b}}
    """
    expected, sign = [], -1 if is_backward else 1
    near, far = (
        (is_end_inclusive, is_start_inclusive) if is_backward else (is_start_inclusive, is_end_inclusive)
    )
    for subject, events in enumerate(subjects):
        for trigger in sorted({hour for hour, code in events if code == "A"}):
            distances = [(sign * (hour - trigger) - 1, code) for hour, code in events]
            if limits := [distance for distance, code in distances if code == "C" and distance >= (not far)]:
                codes = [code for distance, code in distances if (not near) <= distance < min(limits) + far]
                expected += [(subject, trigger, "B" in codes)] * (codes.count("A") <= 1)
    assert len(expected) > 20 and derive_rows(tmp_path, text, *subjects) == expected


@pytest.mark.parametrize("template", sorted(TEMPLATES.iterdir()), ids=lambda path: path.name)
def test_a_definition_as_shown_to_a_site_has_the_same_hash(tmp_path, template):
    (path := tmp_path / "shown.yaml").write_text(format_definition(text := read_definition(template)))
    assert read_definition(path) == text
    assert template.read_text().startswith("# NOT CLINICALLY VALIDATED")


def test_comments_and_unused_predicates_change_no_hash(tmp_path):
    (path := tmp_path / "task.yaml").write_text(DEFINITION)
    text = read_definition(path)
    changed = DEFINITION.replace("predicates:", "description: x\npredicates:  # y\n  c: {code: '???'}")
    path.write_text(changed.replace("True", "true"), encoding="utf-8-sig", newline="\r\n")
    assert read_definition(path) == text


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("label: b", "label: c", "the predicate 'c' is not defined"),
        (", label: b", "", "exactly one window needs `label`, but 0 have it"),
        ("code: B", "code: '???'", "the predicate 'b' has no code yet"),
        ("code: B", "cod: B", "unknown field `cod`"),
        ("label: b", "label: high-b", "Expected a name of letters, digits and underscores"),
        ("b: {code: B}", "a: {code: B}", "a key is repeated"),
        ("code: B", "expr: 'or(a, b)'", "b refer to each other"),
        ("start: trigger", "start: end - 1h", "target.* refer to each other"),
        ("start: trigger, ", "", "missing required field `start`"),
        ("start: trigger", "start: other.end", "refers to 'other.end'"),
        ("2h", "2 fortnights", "'2 fortnights' is no duration"),
        ("2h", "999999999d", "over 150 years"),
        ("code: B", r"code: {regex: '(a)\1'}", "whose cost has no bound"),
        ("code: B", "code: {regex: '('}", "is no regular expression"),
        (
            "code: B",
            "code: !!python/object/apply:os.system [ls]",
            "Expected `str | object | null`, got `array`",
        ),
        ("trigger: a", "trigger: a\nrepeat: {every: 1s, until: b, limit: 1h}", "`every` must be at least 1h"),
        ("trigger: a", "trigger: " + "[" * 5000, "is no task definition"),
    ],
    ids=lambda text: text[:30],
)
def test_an_invalid_definition_is_refused(tmp_path, old, new, message):
    (path := tmp_path / "task.yaml").write_text(DEFINITION.replace(old, new))
    with pytest.raises(ConfigurationError, match=message):
        read_definition(path)


@pytest.mark.parametrize(
    ("template", "keys", "message"),
    [
        ("mortality", 'type = "regression"', "gives labels of the type binary, but the task's is regression"),
        (
            "kidney_injury",
            'type = "ordinal"\nclasses = ["a", "b", "c"]',
            "gives 4 classes, but the task has 3",
        ),
        ("length_of_stay", 'type = "regression"\nunit = "h"', "gives days, but the task's unit is h"),
        (
            "readmission",
            'type = "time_to_event"\nhorizons_days = [7, 30, 90]',
            "follows each row for 30 days, but the task's horizons_days end at 90",
        ),
    ],
)
def test_a_definition_must_suit_its_task(tmp_path, template, keys, message):
    (tmp_path / "task.yaml").write_text(read_template(template))
    (path := tmp_path / "federation.toml").write_text(
        f'name = "a"\nfeatures = "b"\n[tasks.task]\ndefinition = "task.yaml"\n{keys}\n'
    )
    with pytest.raises(ConfigurationError, match=message):
        read_federation(path)
