"""Feature extraction, against a direct implementation of the documented channels."""

import math
from datetime import datetime, timedelta

import numpy as np
import polars as pl
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from mtfed.data.features import (
    BIN_EDGE_HOURS,
    BIN_MASKS,
    BIN_VALUES,
    CHANNEL_COUNT,
    LAST,
    LOG_COUNT,
    VALUE_LIMIT,
)
from mtfed.data.features.event_files import EventFiles
from mtfed.data.features.event_table import EventFeatures
from mtfed.data.features.extraction import EventTableBuilder
from mtfed.data.rules.codes import CodeMatcher
from mtfed.protocol.definition import FeatureSpec
from tests.data.samples import (
    FEATURES,
    NOW,
    create_events,
    create_labels,
    load_features,
    state_rules,
    subtract_hours,
    write_meds,
    write_parquet,
)

HOURS = st.sampled_from([-900, -1, 0, 1, 8, 9, 24, 32, 48, 720, 744, 20_000])
TIMES = HOURS.map(subtract_hours)
EVENTS = st.lists(
    st.tuples(
        st.integers(1, 3),
        st.none() | TIMES,
        st.sampled_from(["HR", "AGE", "VENT", "OTHER"]),
        st.sampled_from([None, math.nan, math.inf, -1e30, 0.0, 61.5, 80.0, 95.0]),
    ),
    max_size=60,
)
ROWS = st.lists(st.tuples(st.integers(1, 4), TIMES), min_size=1, max_size=10, unique=True).map(sorted)


def compute_features(events, rows, features=FEATURES):
    return create_features(events, rows, features)[:]


def create_features(events, rows, features=FEATURES):
    table = pl.DataFrame(rows, {"subject_id": pl.Int64, "prediction_time": pl.Datetime("us")}, orient="row")
    with EventFiles.create_temporary() as files:
        builder = EventTableBuilder(features, files)
        indexes = pl.Series([CodeMatcher(features).find_index(row[2]) for row in events], dtype=pl.UInt16)
        builder.add_events(create_events(events).with_columns(code_index=indexes).drop_nulls("code_index"))
        return EventFeatures(builder.build_table(), *(column.to_numpy() for column in table))


def compute_expected_channels(events, subject_id, prediction_time, spec):
    is_indicator = spec.mean is None
    observations = {
        (
            math.inf if time is None else (prediction_time - time) / timedelta(hours=1),
            None if value != value else value,
        )
        for subject, time, code, value in events
        if (subject, code) == (subject_id, spec.code) and (time is None or time <= prediction_time)
        if not (is_indicator and value == 0)
    }
    channels = np.zeros(CHANNEL_COUNT)
    if not observations:
        return channels
    values = sorted(
        (-age, np.clip((value - spec.mean) / spec.std, -VALUE_LIMIT, VALUE_LIMIT))
        for age, value in observations
        if value is not None and spec.mean is not None
    )
    if scores := [score for _, score in values]:
        channels[:4] = scores[-1], min(scores), max(scores), np.mean(scores)
    age = min(age for age, _ in observations)
    channels[4:6] = math.log1p(len(observations)) / 2, 1 if age == math.inf else 1 / (1 + math.log1p(age) / 4)
    for index in range(len(BIN_EDGE_HOURS) + 1):

        def is_in_bin(age, index=index):
            return sum(age < edge for edge in BIN_EDGE_HOURS) == index

        channels[BIN_VALUES][index] = np.mean([score for age, score in values if is_in_bin(-age)] or [0])
        channels[BIN_MASKS][index] = any(is_in_bin(age) for age, _ in observations)
    return channels


@settings(max_examples=80)
@given(EVENTS, ROWS)
def test_channels_match_their_definition(events, rows):
    expected = [[compute_expected_channels(events, *row, spec) for spec in FEATURES] for row in rows]
    np.testing.assert_allclose(compute_features(events, rows), expected, atol=1e-6)


@settings(max_examples=40)
@given(EVENTS, ROWS, st.randoms(use_true_random=False))
def test_repeated_and_reordered_events_give_identical_features(events, rows, random):
    repeated = [event for event in events for _ in range(random.randint(1, 5))]
    random.shuffle(repeated)
    np.testing.assert_array_equal(compute_features(repeated, rows), compute_features(events, rows))


@settings(max_examples=40)
@given(EVENTS, ROWS)
def test_events_after_the_prediction_time_have_no_effect(events, rows):
    subject_id, time = rows[0]
    past = [event for event in events if event[1] is None or event[1] <= time]
    revealing = [(subject_id, time + timedelta(microseconds=1), spec.code, 200.0) for spec in FEATURES]
    np.testing.assert_array_equal(
        compute_features(events + revealing, rows)[0], compute_features(past, rows[:1])[0]
    )


def test_repeats_in_other_shards_are_dropped(tmp_path):
    events = [(1, subtract_hours(1), "HR", 90), (1, None, "VENT", None)]
    expected = load_features(write_meds(tmp_path, events))
    write_parquet(tmp_path / "data/more/1.parquet", create_events(events))
    np.testing.assert_array_equal(load_features(tmp_path), expected)


@pytest.mark.parametrize("value", [3e38, math.inf, 735])
def test_impossible_values_are_clipped(value):
    channels = compute_features([(1, NOW, "HR", value), (1, NOW, "AGE", -value)], [(1, NOW)])
    assert channels[0, :2, LAST].tolist() == [VALUE_LIMIT, -VALUE_LIMIT]
    assert np.abs(channels).max() == VALUE_LIMIT


@pytest.mark.parametrize(
    ("scores", "expected"),
    [
        ({30: 1, 7: -1, 2: 0.5}, [0, 1.5, math.log1p(2) / 2]),
        ({30: 1}, [0, 0, 0]),
        ({9: 4, 8: 9}, [4, 1, 0]),
        ({2: -1e30}, [-10, 0, math.log1p(1) / 2]),
        ({3: 9, 2: 1, 1: math.nan}, [0, 0, math.log1p(3) / 2]),
        ({3: 9, 2: math.nan, 1: 1, -1: 20}, [0, 0, math.log1p(3) / 2]),
    ],
)
def test_an_entry_has_the_excess_the_change_and_the_recent_count(scores, expected):
    spec = FEATURES[0]
    events = [(1, subtract_hours(age), spec.code, spec.mean + z * spec.std) for age, z in scores.items()]
    entries = create_features(events, [(1, NOW)]).gather_rows(np.arange(1))
    np.testing.assert_allclose(entries.channels[0, CHANNEL_COUNT:], expected, atol=1e-6)


def test_birth_event_gives_the_age():
    events = [(1, datetime(1954, 6, 1), "MEDS_BIRTH", None)]
    channels = compute_features(events, [(1, NOW)], [FeatureSpec(code="MEDS_BIRTH")])
    assert channels[0, 0, LAST] == pytest.approx(1, abs=1e-3)


def test_letter_case_is_ignored_unless_the_schema_distinguishes_it():
    features = [FeatureSpec(code=code, mean=0, std=1) for code in ("HR", "Mg", "MG")]
    events = [(1, NOW, " hr", 1), (1, NOW, "Mg", 2), (1, NOW, "MG", 3), (1, NOW, "mg", 4)]
    assert compute_features(events, [(1, NOW)], features)[0, :, LAST].tolist() == [1, 2, 3]


def test_long_series_in_many_batches_and_temporary_files_match_their_definition(tmp_path, monkeypatch):
    monkeypatch.setattr("mtfed.data.meds.parquet.BATCH_ROW_COUNT", 300)
    monkeypatch.setattr("mtfed.data.meds.events.FRAME_ROW_COUNT", 50)
    monkeypatch.setattr("mtfed.data.features.event_files.SPOOL_SIZE", 100)
    monkeypatch.setattr("mtfed.data.features.event_table.RESIDENT_SIZE_LIMIT", 0)
    generator = np.random.default_rng(0)
    events = [
        (index % 5, subtract_hours(hours), "HR", None if value < 65 else value)
        for index, (hours, value) in enumerate(generator.integers([0, 60], [900, 100], (1000, 2)).tolist())
    ]
    rows = [(subject, subtract_hours(hours)) for subject in range(5) for hours in range(840, -40, -40)]
    write_meds(tmp_path, events, {"death": create_labels([(*row, True) for row in rows])})
    expected = [[compute_expected_channels(events, *row, spec) for spec in FEATURES] for row in rows]
    np.testing.assert_allclose(load_features(state_rules(tmp_path, midnight="time")), expected, atol=1e-6)


@pytest.mark.parametrize("other_values", [[], [1], [61.5], [None, 1, 80]])
def test_only_the_zeros_of_a_code_without_a_mean_are_dropped(other_values):
    values = enumerate([0, 1, 1e-30, -2, 61.5, None, math.nan, math.inf])
    events = [(1, subtract_hours(hours), code, value) for hours, value in values for code in ("HR", "VENT")]
    events += [(2, NOW, "VENT", 0), *((3, NOW, "VENT", value) for value in other_values)]
    counts = np.expm1(2 * compute_features(events, [(1, NOW), (2, NOW)])[:, :, LOG_COUNT])
    np.testing.assert_allclose(counts, [[8, 0, 7], [0, 0, 0]], atol=1e-4)
