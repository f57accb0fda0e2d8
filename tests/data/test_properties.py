"""Isolation, causality, determinism and retention over any sequence of imports, undos and removals.

`MTFED_EXAMPLE_COUNT` runs more sequences, with a random seed.
"""

import csv
import os
import random
import shutil
import tempfile
import warnings
from dataclasses import replace
from datetime import date, datetime, timedelta
from pathlib import Path

import numpy as np
import polars as pl
import pytest
from hypothesis import HealthCheck, Phase, settings
from hypothesis import strategies as st
from hypothesis.stateful import (
    RuleBasedStateMachine,
    initialize,
    precondition,
    rule,
    run_state_machine_as_test,
)

from mtfed.data.dataset import load_dataset
from mtfed.data.features import LOG_COUNT
from mtfed.data.importing.erasure import erase_subjects
from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ImportOptions, LabelSource
from mtfed.data.importing.undo import undo_batch
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataWarning
from mtfed.protocol.learning import TaskSettings
from tests.data import reference_store as reference
from tests.data.reference_store import STATED_CODES, UNSTATED_CODES, Clock, Result, Store

CODES = (*STATED_CODES, *UNSTATED_CODES)
FEATURES = [
    FeatureSpec(code=code, mean=reference.MEAN, std=reference.STD, kind="measurement")
    for code in ("PULSE", *CODES)
]
RULES = f"""[stated]
date_codes = ["{reference.DATE_CODE}"]
time_codes = ["{reference.TIME_CODE}", "{reference.STATIC_CODE}"]
static_codes = ["{reference.STATIC_CODE}"]
timed_codes = ["{reference.DATE_CODE}", "{reference.TIME_CODE}"]
"""
STYLES = ["local", "offset", "utc", "relative", "unstated_zone"]
SUBJECTS = (7001, 7002, 7003)
CROWD = range(8001, 8007)
"""Enough subjects for their common pattern to change what an import proposes."""
DATES = [date(2024, 3, 9), date(2024, 3, 10), date(2024, 11, 3), date(2024, 11, 4)]
"""Daylight saving time starts on the second, and ends on the third."""
TIMES = [
    datetime(day.year, day.month, day.day) + timedelta(hours=hours)
    for day in DATES
    for hours in (0, 0.5, 12.25, 22, 23)
]
PREDICTION_TIMES = [
    *DATES,
    date(2024, 3, 11),
    date(2024, 11, 5),
    *(time + timedelta(minutes=15) for time in TIMES),
    TIMES[7],
]

event_times = st.sampled_from([None, *DATES, *TIMES[::5]]) | st.sampled_from(TIMES)
results = st.builds(
    Result,
    subject=st.sampled_from(SUBJECTS),
    code=st.sampled_from(CODES[:-1]),
    time=event_times,
    value=st.integers(10, 90),
    result_time=st.none() | event_times,
)
index_lists = st.lists(st.integers(0, 99), min_size=1, max_size=8)


def write_csv(path, header, rows):
    with path.open("w", newline="") as file:
        csv.writer(file).writerows([header, *rows])
    return path


class DataDirectory:
    def __init__(self, path, clock):
        self.path, self._clock, self._file_count = path, clock, 0

    def import_rows(self, groups, labels, *, age_seconds=0):
        """Import one file for each of `groups`, in one batch. A column makes the content of each file new."""
        format_time, paths = self._clock.format_time, []
        for group in filter(None, groups):
            self._file_count += 1
            rows = [
                (
                    f"P{item.subject}",
                    format_time(item.time),
                    item.code,
                    item.value,
                    format_time(item.result_time),
                    item.result_id,
                    item.status,
                    self._file_count,
                )
                for item in group
            ]
            header = (
                "subject_id",
                "time",
                "code",
                "numeric_value",
                "result_time",
                "result_id",
                "status",
                "export_number",
            )
            paths.append(write_csv(self.path.with_suffix(f".{len(paths)}.csv"), header, rows))
        self._file_count += 1
        rows = [
            (f"P{subject}", format_time(time), label, self._file_count)
            for (subject, time), label in labels.items()
        ]
        label_path = write_csv(
            self.path.with_suffix(".labels.csv"),
            ("subject_id", "prediction_time", "label", "export_number"),
            rows,
        )
        for path in (*paths, label_path):
            os.utime(path, (path.stat().st_mtime - age_seconds,) * 2)
        is_append = self.path.exists()
        options = ImportOptions(
            is_append=is_append,
            dated_results="replace",
            export_order="newer",
            time_unit="hours" if self._clock.style == "relative" else None,
        )
        import_csv(
            paths, self.path, labels=[LabelSource(label_path, "score")] * bool(labels), options=options
        )
        if not is_append:
            zone = f'time_zone = "{reference.ZONE}"\n' * (self._clock.style in ("offset", "utc"))
            path = self.path / "metadata/rules.toml"
            path.write_text(path.read_text().replace("[stated]\n", RULES + zone))

    def read_features(self):
        """Return the features of `CODES` by label. Every label is distinct, and so identifies its row."""
        with warnings.catch_warnings():
            warnings.simplefilter("ignore", DataWarning)
            tasks = {"score": TaskSettings(type="regression", mean=0.0, std=1000.0)}
            dataset = load_dataset(self.path, features=FEATURES, tasks=tasks)
        features = dataset.features[np.arange(dataset.row_count)][:, 1:]
        assert len(set(dataset.labels["score"])) == dataset.row_count
        return dict(zip(dataset.labels["score"].tolist(), features, strict=True))


class DataPathMachine(RuleBasedStateMachine):
    def __init__(self):
        super().__init__()
        self.root = Path(tempfile.mkdtemp())
        self.batches, self.history = [], []
        """The rows of each import, and the model and the features after it."""
        self.label_count, self.removed_subjects = 0, set()

    def teardown(self):
        shutil.rmtree(self.root)

    def create_labels(self, keys):
        self.label_count += len(keys)
        return {key: self.label_count - index + 0.5 for index, key in enumerate(keys)}

    @initialize(style=st.sampled_from(STYLES), rows=st.lists(results, max_size=24))
    def import_first_export(self, style, rows):
        self.clock = Clock(style)
        self.directory = DataDirectory(self.root / "meds", self.clock)
        pulses = [
            Result(subject, "PULSE", datetime(2024, 3, 8, 9, 17), 60) for subject in (*SUBJECTS, *CROWD)
        ]
        # A weight without a time, and a 00:00 within an hourly series. The next batch contradicts both.
        seeds = [Result(subject, "WEIGHT", None, 70) for subject in SUBJECTS]
        seeds += [Result(SUBJECTS[0], "SODIUM", time, 40) for time in TIMES[4:6]]
        keys = [(subject, time) for subject in SUBJECTS for time in PREDICTION_TIMES]
        self.apply_batch(pulses + seeds + rows, self.create_labels(keys))
        self.append_other_subjects(TIMES[5])

    @rule(rows=st.lists(results, min_size=1, max_size=8), has_identifiers=st.booleans())
    def append_results(self, rows, has_identifiers):
        if has_identifiers:  # Two results of one time are then both kept.
            rows = [replace(row, result_id=f"R{len(self.batches)}-{index}") for index, row in enumerate(rows)]
        self.apply_batch([row for row in rows if row.key not in self.history[-1][0].results], {})

    def select_results(self, indexes):
        stored = [row for row in self.history[-1][0].results.values() if row.code != "PULSE"]
        return [stored[index % len(stored)] for index in indexes]

    @rule(indexes=index_lists, value=st.none() | st.integers(10, 90))
    def append_corrections(self, indexes, value):
        """Export stored rows again: some unchanged, and some with another result or with none."""
        rows, keys = self.select_results(indexes), list(self.history[-1][0].labels)
        rows[::2] = [replace(row, value=value) for row in rows[::2]]
        self.apply_batch(rows, self.create_labels({keys[index % len(keys)]: None for index in indexes}))

    @rule(indexes=index_lists, day=st.sampled_from(DATES))
    def append_other_reports(self, indexes, day):
        """Report stored results on another day, with a value that no other rule gives."""
        rows = (
            row
            for row in self.select_results(indexes)
            if row.value < 99 and str(day) not in str(row.result_time)
        )
        self.apply_batch([replace(row, value=99, result_time=day) for row in rows], {})

    @rule(indexes=index_lists)
    def cancel_results(self, indexes):
        self.apply_batch([replace(row, status="cancelled") for row in self.select_results(indexes)], {})

    @rule(time=st.sampled_from(TIMES[::5]) | event_times)
    def append_other_subjects(self, time):
        rows = [Result(subject, code, time, 20) for subject in CROWD for code in UNSTATED_CODES]
        rows += [Result(subject, "PULSE", TIMES[2], 60) for subject in CROWD]
        self.apply_batch([*rows, Result(CROWD[0], "WEIGHT", None, 20)], {})

    def apply_batch(self, rows, labels):
        previous, previous_features = self.history[-1] if self.history else (Store({}, {}, {}), {})
        convert_time = self.clock.convert_time
        rows = [
            replace(row, time=convert_time(row.time), result_time=convert_time(row.result_time))
            for row in rows
        ]
        rows = select_unambiguous_rows(
            previous, [row for row in rows if row.subject not in self.removed_subjects]
        )
        if not rows and not labels:
            return
        self.directory.import_rows([rows], labels)
        store, features = previous.append(rows, labels), self.directory.read_features()
        self.batches.append((rows, labels))
        self.history.append((store, features))
        self.check_model()
        # Isolation and causality: only a subject's own change that is known by then changes a row.
        for (subject, time), label in previous.labels.items():
            now = self.clock.get_start(time)
            for index, code in enumerate(CODES):
                states = (
                    item.list_known_results(self.clock, subject, code, now) for item in (store, previous)
                )
                if next(states) == next(states):
                    actual, expected = (
                        features[store.labels[subject, time]][index],
                        previous_features[label][index],
                    )
                    assert np.array_equal(actual, expected), self.describe_series(subject, code, time)

    def check_model(self):
        """Retention: the directory has exactly the model's labels, and its results of the stated codes."""
        store, features = self.history[-1]
        assert features.keys() == set(store.labels.values())
        for (subject, time), label in store.labels.items():
            for index, code in enumerate(STATED_CODES):
                expected = store.compute_channels(self.clock, subject, code, time)
                actual, message = (
                    features[label][index, :6].tolist(),
                    self.describe_series(subject, code, time),
                )
                if self.clock.style == "unstated_zone":  # A date may end an hour late, but never early.
                    assert actual[LOG_COUNT] <= expected[LOG_COUNT] + 1e-5, message
                else:
                    assert actual == pytest.approx(expected, abs=1e-5), message

    def describe_series(self, subject, code, time):
        batches = [[str(row) for row in rows if row.key[:2] == (subject, code)] for rows, _ in self.batches]
        return f"{code} of {subject} at {time}, with {self.clock.style} times, after {batches}"

    @precondition(lambda self: len(self.batches) > 1)
    @rule()
    def undo_last_batch(self):
        undo_batch(self.directory.path)
        del self.batches[-1], self.history[-1]
        assert_equal_features(self.directory.read_features(), self.history[-1][1])

    @precondition(lambda self: not self.removed_subjects)
    @rule(subject=st.sampled_from(SUBJECTS))
    def remove_subject(self, subject):
        identifiers = pl.read_parquet(self.directory.path / "metadata/subject_identifiers.parquet")
        subject_id = identifiers.filter(original_subject_id=f"P{subject}")["subject_id"].item()
        erase_subjects(self.directory.path, [f"P{subject}"])
        self.removed_subjects.add(subject)
        for index, (store, features) in enumerate(self.history):  # No undo brings the subject back.
            store = store.remove_subject(subject)
            self.history[index] = store, {label: features[label] for label in store.labels.values()}
        assert_equal_features(self.directory.read_features(), self.history[-1][1])
        for path in self.directory.path.rglob("*.parquet"):
            assert subject_id not in pl.read_parquet(path).get_column("subject_id", default=[]), path

    @precondition(lambda self: len(self.batches) > 1 and not self.removed_subjects)
    @rule(number=st.integers(0, 3))
    def import_again_in_other_files(self, number):
        """Determinism: the order of a batch's rows, their grouping into files and file times are ignored."""
        generator, copy = random.Random(number), DataDirectory(self.root / "copy", self.clock)
        for index, (rows, labels) in enumerate(self.batches):
            rows = generator.sample(rows, len(rows))
            copy.import_rows(
                [rows[::2], rows[1::2]], dict(reversed(labels.items())), age_seconds=3600 * index
            )
        assert_equal_features(copy.read_features(), self.history[-1][1])
        shutil.rmtree(copy.path)


def select_unambiguous_rows(store, rows):
    """Keep one row per key. Of the results of one time, all or none have a `result_id`."""
    has_id = {(row.subject, row.code, row.time): bool(row.result_id) for row in store.results.values()}
    return [
        row
        for row in {row.key: row for row in rows}.values()
        if has_id.setdefault((row.subject, row.code, row.time), bool(row.result_id)) == bool(row.result_id)
    ]


def assert_equal_features(actual, expected):
    assert actual.keys() == expected.keys()
    for label, features in expected.items():
        np.testing.assert_array_equal(actual[label], features, f"the row with label {label}")


@pytest.mark.parametrize("style", STYLES)
def test_each_kind_of_change_agrees_with_a_dictionary(style):
    """A short random search may omit a rule, so this sequence has each, on many kinds of rows."""
    generator, times = random.Random(style), [None, *DATES, *TIMES[::5], *TIMES]

    def draw_results():
        choose = generator.choice
        return [
            Result(
                choose(SUBJECTS),
                choose(CODES[:-1]),
                choose(times),
                generator.randint(10, 90),
                choose([None, choose(times)]),
            )
            for _ in range(40)
        ]

    machine = DataPathMachine()
    try:
        machine.import_first_export(style=style, rows=draw_results())
        machine.append_results(rows=draw_results(), has_identifiers=True)
        machine.append_corrections(indexes=range(0, 99, 3), value=33)
        machine.append_other_reports(indexes=range(0, 99, 4), day=DATES[1])
        machine.import_again_in_other_files(number=0)
        machine.append_corrections(indexes=range(0, 99, 5), value=None)
        machine.cancel_results(indexes=range(0, 99, 7))
        machine.undo_last_batch()
        machine.remove_subject(subject=SUBJECTS[1])
        for _ in range(3):
            machine.undo_last_batch()
    finally:
        machine.teardown()


def test_any_sequence_of_changes_agrees_with_a_dictionary():
    example_count = int(os.environ.get("MTFED_EXAMPLE_COUNT", 0))
    options = settings(
        max_examples=example_count or 4,
        stateful_step_count=8,
        derandomize=not example_count,
        database=None,
        deadline=None,
        phases=[Phase.generate],  # Shrinking takes minutes, and a sequence is short.
        suppress_health_check=list(HealthCheck),
    )
    run_state_machine_as_test(DataPathMachine, settings=options)
