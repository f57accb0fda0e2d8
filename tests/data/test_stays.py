"""The templates pair admissions and discharges, and give a stay its true label or none."""

import random

import pytest

from mtfed.data.labels.derived.stays import Slot, resolve_stays
from mtfed.protocol.errors import ConfigurationError
from tests.data.test_task_definitions import ADMISSION, DEATH, DISCHARGE, derive_rows, read_template
from tests.support.open_bugs import mark_open_bug

FATAL_DISCHARGE = "HOSPITAL_DISCHARGE//DIED"
DAY = 24


def list_boundaries(*periods):
    """Each of `periods` has the hours of an admission and of any discharge."""
    return [event for period in periods for event in zip(period, (ADMISSION, DISCHARGE), strict=False)]


def derive_outcomes(tmp_path, events):
    names = "mortality", "length_of_stay", "first_week_outcome", "readmission"
    return [[row[1:] for row in derive_rows(tmp_path / name, read_template(name), events)] for name in names]


@pytest.mark.parametrize(
    "periods",
    [
        [(0, 480), (30, 80)],
        [(0, 480), (30, 80), (100, 150), (200, 260), (210, 250)],
        [(0, 480), (0, 80)],
        [(0, 480), (400, 480)],
        [(0, 480), (48, 48)],
        [(0, 480), (0, 480)],
        [(0, 40), (39, 480)],
        [(0, 30), (32, 100), (100, 480)],
    ],
    ids=["nested", "several", "same_start", "same_end", "instant", "twice", "overlapping", "transferred"],
)
@pytest.mark.parametrize("is_fatal", [False, True])
def test_the_parts_of_a_stay_have_the_labels_of_one_stay(tmp_path, periods, is_fatal):
    events = list_boundaries(*periods) + [(480, FATAL_DISCHARGE)] * is_fatal
    readmissions = [] if is_fatal else [(480, 30, False)]
    assert derive_outcomes(tmp_path, events) == [[(24, is_fatal)], [(24, 20)], [(24, 0)], readmissions]


@pytest.mark.parametrize(
    "events",
    [
        [*list_boundaries((0, 96)), (72, DEATH)],
        [*list_boundaries((0, 480)), (72, DEATH)],
        [*list_boundaries((0,)), (72, DEATH)],
        [*list_boundaries((0, 72), (90, 150)), (72, DEATH)],
    ],
    ids=["late_discharge", "discharge_after_the_week", "no_discharge", "stay_of_an_organ_donor"],
)
def test_a_death_ends_its_stay(tmp_path, events):
    assert derive_outcomes(tmp_path, events) == [[(24, True)], [(24, 3)], [(24, 2)], []]


@pytest.mark.parametrize(
    "events",
    [
        list_boundaries((0,), (30, 80), (100, 150)),
        [*list_boundaries((0,)), (300 * DAY, DEATH)],
        [*list_boundaries((0, 72)), (None, DEATH)],
    ],
    ids=["within_an_open_stay", "death_much_later", "undated_death"],
)
def test_a_stay_with_an_unknown_outcome_has_no_label(tmp_path, events):
    assert derive_outcomes(tmp_path, events) == [[], [], [], []]


@pytest.mark.parametrize("indexes", [(0,), (1,), (0, 1), (0, 3), (2,), (0, 1, 2, 3)])
def test_a_repeated_row_changes_no_label(tmp_path, indexes):
    events = list_boundaries((0, 72), (400, 500))
    repeated = events + [events[index] for index in indexes]
    assert derive_outcomes(tmp_path / "repeated", repeated) == derive_outcomes(tmp_path / "plain", events)


@pytest.mark.parametrize("days", [30, 1000])
@pytest.mark.parametrize(("periods", "expected"), [([(0,)], []), ([(0,), (0, 72)], [(0, 24, False)])])
def test_the_end_of_an_instant_stay_closes_no_earlier_one(tmp_path, days, periods, expected):
    events = [*list_boundaries(*periods, (days * DAY, days * DAY)), (days * DAY, DEATH)]
    assert derive_rows(tmp_path, read_template("mortality"), events) == expected


@pytest.mark.parametrize(
    ("periods", "death_day", "expected"),
    [
        ([(0, 5), (5, 5)], 5, [5]),
        ([(0, 5), (5, 5), (40, 45)], 45, [5, 5]),
        ([(0, 5), (5, 5), (5, 9)], 9, [9]),
        ([(0, 5), (5,)], 8, [8]),
        ([(0, 3), (3, 8), (8, 8)], 8, [8]),
        ([(0, 100), (100,)], 110, []),
        ([(0, 200), (200, 400)], 400, [400]),
        ([(0, 0), (20, 25)], 25, [5]),
        ([(0, 0)], 50, []),
    ],
)
@pytest.mark.parametrize("repetition_count", [1, 2])
def test_a_discharge_and_an_admission_at_one_time_give_the_true_length(
    tmp_path, periods, death_day, expected, repetition_count
):
    events = list_boundaries(*([day * DAY for day in period] for period in periods))
    rows = derive_rows(
        tmp_path, read_template("length_of_stay"), [*events, (death_day * DAY, DEATH)] * repetition_count
    )
    assert [days for *_, days in rows] == expected


def test_a_repeated_discharge_at_a_transfer_changes_no_label(tmp_path):
    events = [*list_boundaries((0, 72), (72, 240)), (72, DISCHARGE)]
    assert derive_rows(tmp_path, read_template("length_of_stay"), events) == [(0, 24, 10)]


def test_a_missing_discharge_does_not_affect_a_much_later_stay(tmp_path):
    start = 100 * DAY
    labels = derive_outcomes(tmp_path, list_boundaries((0,), (start, start + 72)))
    assert labels == [[(start + 24, False)], [(start + 24, 3)], [(start + 24, 1)], [(start + 72, 30, False)]]


def test_a_short_stay_before_a_transfer_is_not_followed_by_a_readmission(tmp_path):
    events = list_boundaries((0, 72), (96, 108), (109, 181))
    assert derive_outcomes(tmp_path, events)[3] == [(72, 1, True), (181, 30, False)]


def test_random_inner_stays_change_no_label(tmp_path):
    generator, plain, nested = random.Random(0), [], []
    for _ in range(100):
        periods, inner_periods, time = [], [], 0
        for _ in range(generator.randint(1, 3)):
            start = time + generator.randint(7, 900)
            periods.append((start, time := start + generator.randint(30, 400)))
            for _ in range(generator.randint(0, 3)):
                inner_start = generator.randint(start, time - 1)
                inner_periods.append((inner_start, generator.randint(inner_start + 1, time)))
        deaths = [(time - generator.choice([0, 3]), DEATH)] * (generator.random() < 0.3)
        plain.append(list_boundaries(*periods) + deaths)
        nested.append(plain[-1] + list_boundaries(*inner_periods))
    for name in ("mortality", "length_of_stay", "first_week_outcome", "readmission", "sepsis_onset"):
        expected = derive_rows(tmp_path / f"plain_{name}", read_template(name), *plain)
        assert len(expected) > 100 and derive_rows(tmp_path / name, read_template(name), *nested) == expected


def test_a_registrys_later_death_does_not_extend_the_follow_up(tmp_path):
    subjects = list_boundaries((0, 48)), [(5000, DEATH)]
    assert derive_rows(tmp_path, read_template("readmission"), *subjects, data_end_hour=96) == [
        (0, 48, 2, False)
    ]


@pytest.mark.parametrize(
    ("name", "message"), [("discharge_or_death", "of `stays` needs a `code`"), ("death", "three different")]
)
def test_stays_need_three_predicates_with_codes(tmp_path, name, message):
    with pytest.raises(ConfigurationError, match=message):
        derive_rows(tmp_path, read_template("mortality").replace("end: discharge,", f"end: {name},"))


@pytest.mark.parametrize("may_repeat_rows", [False, True])
def test_complete_stays_with_only_dates_are_joined_like_their_intervals(may_repeat_rows):
    generator, day_length = random.Random(0), 86_400_000_000
    for _ in range(3000):
        starts = sorted(generator.randrange(12) for _ in range(generator.randint(1, 5)))
        if may_repeat_rows:  # Two starts of one day may then be one row.
            starts = sorted(set(starts))
        periods = [(start, start + generator.choice([0, 0, 1, 2, 5])) for start in starts]
        expected = []
        for start, end in periods:
            if expected and start <= expected[-1][1]:
                expected[-1] = (expected[-1][0], max(end, expected[-1][1]))
            else:
                expected.append((start, end))
        ends = [end for _, end in periods]
        slots = [
            Slot(day * day_length, starts.count(day), ends.count(day), 0) for day in sorted({*starts, *ends})
        ]
        stays, _ = resolve_stays(slots, has_undated_death=False, may_repeat_rows=may_repeat_rows)
        labelled = [
            (stay.start // day_length, stay.end // day_length) for stay in stays if not stay.is_ambiguous
        ]
        assert labelled == [(start, end) for start, end in expected if start < end], periods


@pytest.mark.parametrize(
    ("later_periods", "death_hour", "expected"),
    [([], 96, True), ([], 97, False), ([(82, 92)], 92, False), ([(82,)], 92, False), ([(96, 96)], 96, False)],
)
def test_a_death_after_a_readmission_is_not_that_of_the_previous_stay(
    tmp_path, later_periods, death_hour, expected
):
    events = [*list_boundaries((0, 72), *later_periods), (death_hour, DEATH)]
    assert derive_rows(tmp_path, read_template("mortality"), events) == [(0, 24, expected)]


@mark_open_bug("in a table, it equals two stays with a repeated admission and a repeated discharge")
def test_overlapping_stays_that_share_their_dates_are_one_stay(tmp_path):
    events = list_boundaries((0, 0), (0, 5 * DAY), (2 * DAY, 5 * DAY))
    assert derive_rows(tmp_path, read_template("length_of_stay"), events) == [(0, 24, 5)]
