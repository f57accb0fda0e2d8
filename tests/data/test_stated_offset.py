"""Dates in a directory whose times are in UTC, compared with a model of when each result is known."""

import random
from datetime import date, datetime, timedelta

import meds
import numpy as np
import polars as pl
import pytest
from pyarrow import parquet

from mtfed.data.cohort import CohortReader
from mtfed.data.dataset import load_dataset, load_site_dataset, load_unlabelled_dataset
from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ChangeCounts, ImportOptions, LabelSource
from mtfed.data.meds.reader import MedsReader
from mtfed.data.read_policy import ReadPolicy
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataError, DataMismatchError
from mtfed.protocol.learning import TaskSettings
from mtfed.simulation.dataset_partition import partition_dataset
from tests.data.samples import create_events, create_labels, write_meds, write_parquet

CODES = ["TIMED", "DATED", "MIXED"]
FEATURES = [FeatureSpec(code=code, mean=50, std=30) for code in CODES]
TASKS = {name: TaskSettings(type="binary") for name in ("task_timed", "task_dated", "task_mixed")}
DAYS = [date(2024, 1, day) for day in range(4, 9)]
END_OF_DAY = timedelta(days=1, microseconds=-1)
EVENT_COLUMNS = ["subject_id", "time", "code", "numeric_value"]


def format_cell(cell):
    return f"{cell}Z" if isinstance(cell, datetime) else str(cell)


def append_rows(directory, events, labels=(), **options):
    """A row is a subject, a `date` or a `datetime` in UTC, a code or task, and a value."""
    paths = [directory.parent / name for name in ("events.csv", "labels.csv")]
    headers = (EVENT_COLUMNS, ["subject_id", "prediction_time", "task", "label"])
    for path, header, rows in zip(paths, headers, (events, labels), strict=True):
        path.write_text("".join(",".join(map(format_cell, row)) + "\n" for row in (header, *rows)))
    options = ImportOptions(is_append=True, **options)
    return import_csv(paths[:1], directory, labels=[LabelSource(paths[1])], options=options)


def state_offset(directory, hours):
    (directory / "metadata").mkdir(exist_ok=True)
    (directory / "metadata/import.json").write_text(f'{{"utc_offset_seconds": {int(3600 * hours)}}}')


def state_rule(directory, line):
    path = directory / "metadata/rules.toml"
    path.parent.mkdir(exist_ok=True)
    text = path.read_text() if path.exists() else "[stated]\n"
    path.write_text(text.replace("[stated]\n", f"[stated]\n{line}\n"))


def get_midnight(day):
    return datetime(day.year, day.month, day.day)


def list_rows(values):
    return [(*key, value) for key, value in values.items()]


def generate_export(generator, names, hours, values):
    """Map some keys to values. Of `names`, the first has times, the second dates and the third both."""
    times = [get_midnight(day) + timedelta(hours=hour) for day in DAYS for hour in hours]
    mixed = [*DAYS[::2], *(time for time in times if time.date() in DAYS[1::2] or time.hour)]
    keys = [
        (subject_id, cell, name)
        for name, cells in zip(names, (times, DAYS, mixed), strict=True)
        for subject_id in range(3)
        for cell in cells
    ]
    return {key: generator.choice(values) for key in keys if generator.random() < 0.6}


def write_typed_shards(directory, events, labels):
    """Write dates and times to separate files, as another tool would."""
    for index, cell_type in enumerate((date, datetime)):
        rows = [row for row in list_rows(events) if type(row[1]) is cell_type]
        write_parquet(directory / f"data/{index}.parquet", pl.DataFrame(rows, EVENT_COLUMNS, orient="row"))
        for task in TASKS:
            rows = [row for row in list_rows(labels) if type(row[1]) is cell_type and row[2] == task]
            table = create_labels([(subject_id, cell, bool(label)) for subject_id, cell, _, label in rows])
            write_parquet(directory / f"labels/{task}/{index}.parquet", table)


def convert_cell(cell, hours, *, is_end):
    """The model: a time is that instant, and a date is the start or the end of the hospital's day."""
    if isinstance(cell, datetime):
        return cell
    return get_midnight(cell) + is_end * END_OF_DAY - timedelta(hours=hours)


def list_task_rows(dataset, task):
    rows = ~np.isnan(dataset.labels[task])
    columns = (dataset.subject_ids[rows], dataset.labels[task][rows], dataset.features[rows].round(4))
    return sorted(zip(*(column.tolist() for column in columns), strict=True))


def check_random_history(tmp_path, seed, hours):
    generator, directory = random.Random(f"{seed} {hours}"), tmp_path / "meds"
    options = {"prediction_date": ("start", "end")[seed % 2], "dated_results": "replace"}
    has_other_origin = seed % 4 == 0
    statement_index, events, labels = 0 if has_other_origin else generator.randrange(3), {}, {}
    for index in range(3):
        new_events = generate_export(generator, CODES, (0.3, 3.1, 9.2, 17.7, 23.6), range(10, 90))
        new_labels = generate_export(generator, TASKS, (0, 2, 12, 20), (0, 1))
        if index and generator.random() < 0.3:
            new_events = {}
        if has_other_origin and not index:
            # Another tool's 00:00 UTC is ambiguous, and has its own test.
            new_labels = {key: new_labels[key] for key in new_labels if key[1] != get_midnight(key[1])}
            write_typed_shards(directory, new_events, new_labels)
        else:
            append_rows(
                directory, list_rows(new_events), list_rows(new_labels), export_order="newer", **options
            )
        if index == statement_index:
            state_offset(directory, hours)
            if not hours:  # Some zones of that offset are ahead of it in January.
                state_rule(directory, 'time_zone = "Europe/London"')
        events, labels = events | new_events, labels | new_labels

    stored = [pl.read_parquet(path)["numeric_value"].to_list() for path in (directory / "data").iterdir()]
    assert sorted(value for values in stored for value in values) == sorted(events.values())
    is_end = options["prediction_date"] == "end"
    reference = write_meds(
        tmp_path / "reference",
        [(s, convert_cell(cell, hours, is_end=True), *rest) for s, cell, *rest in list_rows(events)],
        {
            task: create_labels(
                [
                    (s, convert_cell(cell, hours, is_end=is_end), bool(label))
                    for s, cell, name, label in list_rows(labels)
                    if name == task
                ]
            )
            for task in TASKS
        },
    )
    expected = load_dataset(reference, features=FEATURES, tasks=TASKS)
    cached = load_site_dataset(
        directory,
        features=FEATURES,
        tasks=TASKS,
        cache_directory=tmp_path / "cache",
        policy=ReadPolicy(isolates_subjects=True),
    )
    for task, settings in TASKS.items():
        alone = load_dataset(directory, features=FEATURES, tasks={task: settings})
        assert list_task_rows(alone, task) == list_task_rows(expected, task)
        assert list_task_rows(cached.training, task) == list_task_rows(expected, task)


@pytest.mark.parametrize("hours", [-8, 1, 5.5])
@pytest.mark.parametrize("seed", range(4))
def test_random_appends_agree_with_the_model(tmp_path, seed, hours):
    check_random_history(tmp_path, seed, hours)


@pytest.mark.parametrize("seed", range(2))
def test_random_appends_agree_with_the_model_at_greenwich(tmp_path, seed):
    check_random_history(tmp_path, seed, 0)


EVENTS = [(1, datetime(2024, 1, 5, 20, 10), "TIMED", 40), (1, date(2024, 1, 5), "DATED", 50)]


def list_known_codes(directory):
    """For each row, whether it has TIMED and DATED."""
    return load_dataset(directory, features=FEATURES[:2], tasks=TASKS).features[:].any(axis=2).tolist()


@pytest.mark.parametrize("hours", [-8, 8])
@pytest.mark.parametrize("prediction_date", ["start", "end"])
def test_a_repeated_export_changes_nothing_after_the_offset_is_stated(tmp_path, hours, prediction_date):
    events, labels = [*EVENTS, (1, date(1950, 3, 4), "MEDS_BIRTH", "")], [(1, DAYS[2], "task_dated", 1)]
    append_rows(directory := tmp_path / "meds", events, labels, prediction_date=prediction_date)
    state_offset(directory, hours)
    summary = append_rows(directory, events, labels, prediction_date=prediction_date)
    assert summary.event_changes == ChangeCounts(0, 0, 3)
    assert summary.tasks["task_dated"].changes == ChangeCounts(0, 0, 1)
    meds.LabelSchema.validate(parquet.read_table(directory / "labels/task_dated/0.parquet"))


def test_another_result_of_a_date_in_utc_needs_an_option(tmp_path):
    append_rows(directory := tmp_path / "meds", EVENTS)
    state_offset(directory, -8)
    with pytest.raises(DataError, match="--dated-results"):
        append_rows(directory, [(1, DAYS[1], "DATED", 60)])
    append_rows(directory, [(1, DAYS[1], "DATED", 60)], dated_results="add")
    assert sorted(CohortReader(directory).read_events()["numeric_value"]) == [40, 50, 60]


@pytest.mark.parametrize("hours", [-8, 8])
def test_a_row_without_a_label_has_all_events_of_its_subject(tmp_path, hours):
    append_rows(directory := tmp_path / "meds", EVENTS)
    state_offset(directory, hours)
    dataset = load_unlabelled_dataset(directory, features=FEATURES[:2])
    assert dataset.features[:].any(axis=2).all()
    expected = max(convert_cell(row[1], hours, is_end=True) for row in EVENTS)
    assert dataset.prediction_times.tolist() == [expected]


def test_an_outcome_at_a_birth_from_before_the_stated_offset_is_refused(tmp_path):
    births = [(s, date(1950 + s, 3, 4), "MEDS_BIRTH", "") for s in range(48)]
    labels = [(s, DAYS[3], "task_dated", s % 2) for s in range(48)]
    append_rows(directory := tmp_path / "meds", births + [(s, *EVENTS[0][1:]) for s in range(48)], labels)
    state_offset(directory, -8)
    append_rows(directory, births + [(s, day, "EXPIRED", "") for s, day, *_ in births[1::2]])
    with pytest.raises(DataMismatchError, match="gives the labels"):
        load_site_dataset(directory, features=[FEATURES[0], FeatureSpec(code="EXPIRED")], tasks=TASKS)


def test_a_partition_has_the_dates_at_the_stated_offset(tmp_path):
    events = [(s, *event[1:]) for s in range(100) for event in EVENTS]
    cells = {"task_timed": datetime(2024, 1, 6, 1), "task_dated": DAYS[2]}
    labels = [(s, cell, task, s % 2) for s in range(100) for task, cell in cells.items()]
    append_rows(directory := tmp_path / "meds", events, labels)
    state_offset(directory, -8)
    partition_dataset(directory, tmp_path / "cohort", site_count=2)
    assert list_known_codes(tmp_path / "cohort/test") == [[True, False], [True, True]] * 20


def test_a_dated_label_in_summer_lacks_the_first_hour_of_its_day(tmp_path):
    append_rows(directory := tmp_path / "meds", [(2, *EVENTS[0][1:]), EVENTS[1]])
    state_offset(directory, -8)
    events = [(1, datetime(2024, 7, 6, 7, 30), "TIMED", 40)]
    append_rows(directory, events, [(1, date(2024, 7, 6), "task_dated", 1)])
    assert list_known_codes(directory) == [[False, True]]


def test_the_start_of_a_day_that_an_earlier_release_stored_twice_is_corrected(tmp_path):
    rows = [(1, convert_cell(DAYS[2], hours, is_end=False), False) for hours in (0, -8)]
    directory = write_meds(tmp_path / "meds", EVENTS[:1], {"task_dated": create_labels(rows)})
    state_offset(directory, -8)
    append_rows(directory, [], [(1, DAYS[2], "task_dated", 1)])
    assert MedsReader(directory).read_labels("task_dated", "binary")["label"].to_list() == [1]


def test_a_date_that_was_imported_as_midnight_in_utc_stays_a_date_after_the_offset_is_stated(tmp_path):
    events = [(s, get_midnight(DAYS[1]), "DATED", 50) for s in range(30)]
    append_rows(directory := tmp_path / "meds", [EVENTS[0], *events])
    state_offset(directory, 8)
    times = CohortReader(directory).read_events().filter(code="DATED")["time"]
    assert times.min() >= convert_cell(DAYS[1], 8, is_end=True)


@pytest.mark.parametrize("hours", [-8, 8])
@pytest.mark.parametrize("prediction_date", ["start", "end"])
def test_a_code_with_dates_in_utc_that_repeats_the_labels_is_no_feature(tmp_path, hours, prediction_date):
    rows = [(s, DAYS[1], "task_dated", s % 2) for s in range(30)]
    append_rows(directory := tmp_path / "meds", EVENTS + rows)
    state_offset(directory, hours)
    append_rows(directory, [], rows, prediction_date=prediction_date)
    assert "task_dated" not in CohortReader(directory).read_events()["code"]


def test_a_task_without_values_has_no_type_under_an_offset(tmp_path):
    labels = {"task_timed": create_labels([(1, EVENTS[0][1], "home")], "categorical_value")}
    state_offset(write_meds(tmp_path, EVENTS[:1], labels), 8)
    assert MedsReader(tmp_path).infer_task_type("task_timed") is None


def test_another_tools_copy_of_an_imported_label_is_the_same_row(tmp_path):
    append_rows(directory := tmp_path / "meds", EVENTS, [(1, DAYS[2], "task_mixed", 1)])
    state_offset(directory, 8)
    expected, path = list_known_codes(directory), directory / "labels/task_mixed/0.parquet"
    pl.read_parquet(path).write_parquet(path.with_stem("1"))
    assert list_known_codes(directory) == expected
    assert (
        load_dataset(directory, features=FEATURES[:2], tasks=TASKS, includes_unknown_labels=True).row_count
        == 1
    )
    pl.read_parquet(path).with_columns(boolean_value=False).write_parquet(path.with_stem("1"))
    with pytest.raises(DataError, match="subject_id 1 has different labels"):
        list_known_codes(directory)


@pytest.mark.parametrize("hours", [-8, 8])
def test_a_label_on_the_date_of_birth_has_the_birth(tmp_path, hours):
    events = [EVENTS[0], (1, DAYS[2], "MEDS_BIRTH", ""), (1, DAYS[0], "DATED", 50)]
    append_rows(directory := tmp_path / "meds", events, [(1, DAYS[2], "task_dated", 1)])
    state_offset(directory, hours)
    features = [FeatureSpec(code="MEDS_BIRTH"), *FEATURES[:2]]
    assert load_dataset(directory, features=features, tasks=TASKS).features[0][0].any()


def test_a_daily_code_at_midnight_in_utc_that_repeats_the_labels_is_no_feature(tmp_path):
    rows = [(s, day, "task_dated", (s + day.day) % 2) for s in range(30) for day in DAYS]
    events = create_events([EVENTS[0], *((s, get_midnight(day), *rest) for s, day, *rest in rows)])
    events = events.with_columns(pl.col("time").dt.replace_time_zone("UTC"))
    state_offset(directory := write_meds(tmp_path / "meds", events, {}), -5)
    append_rows(directory, [], rows, prediction_date="end")
    assert "task_dated" not in CohortReader(directory).read_events()["code"]


def test_an_unrecorded_date_of_a_label_is_corrected_in_another_tools_directory(tmp_path):
    labels = {"task_dated": create_labels([(1, get_midnight(DAYS[2]), False)])}
    state_offset(directory := write_meds(tmp_path / "meds", EVENTS[:1], labels), 8)
    append_rows(directory, [], [(1, DAYS[2], "task_dated", 1)])
    assert MedsReader(directory).read_labels("task_dated", "binary")["label"].to_list() == [1]


@pytest.mark.parametrize(("hours", "expected"), [(-8, [True, False]), (8, [False, True])])
def test_another_tools_label_at_midnight_in_utc_uses_nothing_that_either_reading_lacks(
    tmp_path, hours, expected
):
    """It may be a date or a time. The earlier of the two applies."""
    append_rows(directory := tmp_path / "meds", EVENTS)
    write_parquet(
        directory / "labels/task_timed/0.parquet", create_labels([(1, get_midnight(DAYS[2]), True)])
    )
    state_offset(directory, hours)
    assert list_known_codes(directory) == [expected]


def test_a_dated_label_does_not_replace_a_label_whose_midnight_in_utc_is_stated_as_a_time(tmp_path):
    labels = {"task_mixed": create_labels([(1, get_midnight(DAYS[2]), False)])}
    state_offset(directory := write_meds(tmp_path / "meds", EVENTS[:1], labels), 8)
    state_rule(directory, 'label_midnight = "time"')
    append_rows(directory, [], [(1, DAYS[2], "task_mixed", 1)])
    assert sorted(MedsReader(directory).read_labels("task_mixed", "binary")["label"]) == [0, 1]


@pytest.mark.parametrize(("line", "expected"), [("", False), ('time_zone = "America/Los_Angeles"', True)])
def test_a_label_at_a_summer_midnight_has_the_previous_day_if_the_zone_is_stated(tmp_path, line, expected):
    events = [(1, datetime(2024, 7, 5, 20, 10), "TIMED", 40), (1, date(2024, 7, 5), "DATED", 50)]
    labels = [(1, datetime(2024, 7, 6, hour), "task_timed", 1) for hour in (6, 7, 8)]
    append_rows(directory := tmp_path / "meds", events, labels)
    state_offset(directory, -8)
    state_rule(directory, line)
    assert list_known_codes(directory) == [[True, False], [True, expected], [True, True]]
