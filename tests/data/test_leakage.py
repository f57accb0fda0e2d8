"""Events that must not reveal an outcome before it is known."""

import itertools
import warnings
from datetime import UTC, date, datetime, timedelta
from zoneinfo import ZoneInfo

import numpy as np
import polars as pl
import pytest
from pyarrow import parquet

from mtfed.data.cohort import CohortReader
from mtfed.data.dataset import load_site_dataset, load_unlabelled_dataset
from mtfed.data.derivation import derive_features
from mtfed.data.features import LOG_COUNT
from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ImportOptions, LabelSource
from mtfed.data.labels.codes import find_label_repeats
from mtfed.data.meds.reader import MedsReader
from mtfed.data.read_policy import ReadPolicy
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataError, DataMismatchError, DataWarning
from tests.data.samples import (
    NOW,
    TASKS,
    create_events,
    create_labels,
    load_features,
    read_events,
    state_rules,
    subtract_hours,
    write_meds,
    write_parquet,
)

SUBJECTS = range(60)
EPOCH = datetime(1970, 1, 1)


def list_known_subjects(directory, events, mean=None):
    """Return the subjects that have an event of code X at the prediction time."""
    events = [*events, *((subject, subtract_hours(2), "HR", 80) for subject in SUBJECTS)]
    write_meds(directory, events, {"death": create_labels([(subject, NOW, True) for subject in SUBJECTS])})
    features = [FeatureSpec(code="X", mean=mean, std=mean), FeatureSpec(code="HR", mean=80, std=10)]
    return np.flatnonzero(load_features(directory, features)[:, 0, LOG_COUNT]).tolist()


@pytest.mark.parametrize("undated_count", [1, 8, 12, 22])
@pytest.mark.parametrize(("time", "value"), [(None, None), (None, 5), (EPOCH, None)])
def test_undated_events_of_a_dated_code_are_ignored(tmp_path, time, value, undated_count):
    events = [
        (subject, time if subject < undated_count else subtract_hours(-200), "X", value)
        for subject in range(24)
    ]
    with pytest.warns(DataWarning, match=f"'X' .* {undated_count} of 24 .* ignored"):
        assert list_known_subjects(tmp_path, events, value) == []


@pytest.mark.parametrize(
    ("events", "mean"),
    [
        ([(subject, subtract_hours(3) if subject < 5 else None, "X", None) for subject in range(24)], None),
        ([(subject, None if subject < 24 else subtract_hours(-3), "X", 5) for subject in range(25)], 5),
        ([(subject, EPOCH, code, None) for subject in range(24) for code in ("X", "MEDS_BIRTH")], None),
    ],
    ids=["mostly_static", "one_stray_time", "dated_at_birth"],
)
def test_static_events_are_kept(tmp_path, events, mean):
    assert list_known_subjects(tmp_path, events, mean) == list(range(24))


def import_texts(directory, events=None, labels=None, **options):
    for name, lines in (("events.csv", events), ("death.csv", labels)):
        (directory / name).write_text("\n".join(lines or []))
    return import_csv(
        [directory / "events.csv"] if events else [],
        directory / "meds",
        labels=[LabelSource(directory / "death.csv")] if labels else [],
        options=ImportOptions(is_append=True, **options),
    )


@pytest.mark.parametrize(
    ("event_time", "prediction_time", "prediction_date", "is_known"),
    [
        ("2024-06-01", "2024-06-01 23:59:59", "start", False),
        ("2024-06-01", "2024-06-02 00:00", "start", True),
        ("2024-06-01", "2024-06-01", "start", False),
        ("2024-06-01", "2024-06-01", "end", True),
        ("2024-06-01 00:00:00", "2024-06-01 08:00", "start", False),
        ("2024-06-01 00:00+08:00", "2024-06-01 09:00+08:00", "start", False),
        ("2024-06-01 08:00+08:00", "2024-06-01 09:00+08:00", "start", True),
        ("2024-06-01 00:00", "2024-06-01 00:00", "start", False),
        ("2024-06-01 00:00", "2024-06-02 00:00", "start", True),
        ("2024-06-01 00:00", "2024-06-01", "end", True),
        ("2024-01-01 00:00", "2024-01-01 06:00", "start", False),
        ("2000-01-01 00:00", "2000-01-01 06:00", "start", True),
    ],
)
def test_a_date_is_unknown_until_it_ends(tmp_path, event_time, prediction_time, prediction_date, is_known):
    earlier_date = f"{int(event_time[:4]) - 1}-01-05"
    events = ["subject_id,time,code", *(f"{s},{event_time},X\n{s},{earlier_date},Y" for s in range(9))]
    labels = ["subject_id,prediction_time,label", *(f"{subject},{prediction_time},1" for subject in range(9))]
    import_texts(tmp_path, events, labels, prediction_date=prediction_date)
    features = load_features(tmp_path / "meds", [FeatureSpec(code=code) for code in "XY"])
    assert (features[:, 0, LOG_COUNT] > 0).tolist() == [is_known] * 9


@pytest.mark.parametrize("count", [1, 5])
def test_midnight_is_a_date_unless_a_rule_says_otherwise(tmp_path, count):
    events = [(subject, subtract_hours(12), "X", None) for subject in range(count)]
    assert list_known_subjects(tmp_path, events) == []
    for lines in ({"midnight": "time"}, {"time_codes": ("x",)}):
        assert list_known_subjects(state_rules(tmp_path, **lines), events) == list(range(count))


@pytest.mark.filterwarnings("ignore:.*pile up at 00.00")
@pytest.mark.parametrize(("step_minutes", "date_count"), [(7, 9), (60, 40), (60, 9), (60, 2)])
def test_dates_are_found_among_many_times_of_day(tmp_path, step_minutes, date_count):
    events = [(subject, subtract_hours(12), "X", None) for subject in range(date_count)]
    events += [(59, subtract_hours(-step * step_minutes / 60), "X", None) for step in range(1, 240)]
    assert list_known_subjects(tmp_path, events) == []


@pytest.mark.parametrize("date_count", [0, 40])
def test_dates_are_found_if_every_subject_has_hourly_events(tmp_path, date_count):
    events = [(s, subtract_hours(-hours), "X", None) for s in SUBJECTS for hours in range(1, 25)]
    events += [(subject, subtract_hours(12), "X", None) for subject in range(date_count)]
    assert list_known_subjects(tmp_path, events) == []
    hours = CohortReader(tmp_path).read_events()["time"].dt.hour()
    assert (hours == 0).sum() == (0 if date_count else 60)


@pytest.mark.parametrize("time", [datetime(1950, 1, 1), datetime(2000, 1, 1), datetime(2011, 11, 11, 11)])
@pytest.mark.parametrize("dated_count", [0, 12])
def test_a_shared_time_long_before_all_others_is_ignored(tmp_path, time, dated_count):
    events = [(s, subtract_hours(-200) if s < dated_count else time, "X", None) for s in range(24)]
    with pytest.warns(DataWarning, match=f"'X' has the placeholder date {time.date()} .* ignored"):
        assert list_known_subjects(tmp_path, events) == []
    with pytest.raises(DataMismatchError, match=f"'X' has the placeholder date {time.date()}"):
        list_known_subjects(tmp_path, events, mean=5)


def test_old_diagnoses_that_have_only_a_year_are_kept(tmp_path):
    events = [(subject, datetime(1996 + subject // 4, 1, 1), "X", None) for subject in range(24)]
    assert list_known_subjects(tmp_path, events) == list(range(24))


def test_the_times_of_an_index_make_midnight_a_date(tmp_path):
    events = [(subject, subtract_hours(hours), "X", None) for subject in range(9) for hours in (12, 36)]
    write_meds(tmp_path, events, {})
    write_parquet(tmp_path / "index.parquet", create_labels([(1, NOW, True)]))
    features = [FeatureSpec(code="X")]
    dataset = load_unlabelled_dataset(tmp_path, features=features, index_path=tmp_path / "index.parquet")
    assert dataset.features[0][0, LOG_COUNT] == pytest.approx(np.log(2) / 2)


def test_labels_that_precede_all_events_of_their_date_name_the_option(tmp_path):
    events = ["subject_id,time,code", "1,2024-06-01,X"]
    import_texts(tmp_path, events, ["subject_id,prediction_time,label", "1,2024-06-01,1"])
    with pytest.raises(DataMismatchError, match="--prediction-date end"):
        load_features(tmp_path / "meds", [FeatureSpec(code="X")])


@pytest.mark.parametrize("time", ["1904-01-01", "1901-01-01 00:00", "1960-01-01", "0000-00-00 00:00:00"])
def test_an_imported_placeholder_date_is_ignored(tmp_path, time):
    events = ["subject_id,time,code", f"1,{time},X", "1,2024-06-01 06:00,Y"]
    import_texts(tmp_path, events, ["subject_id,prediction_time,label", "1,2024-06-01 08:00,1"])
    with pytest.warns(DataWarning, match="placeholder date"):
        assert not load_features(tmp_path / "meds", [FeatureSpec(code=code) for code in "XY"])[:, 0].any()


@pytest.mark.parametrize("source", ["csv", "parquet"])
def test_a_birth_keeps_its_date(tmp_path, source):
    codes = ["MEDS_BIRTH", "X"]
    if source == "csv":
        import_texts(tmp_path, ["subject_id,time,code", *(f"1,2024-06-01,{code}" for code in codes)])
    else:
        table = pl.DataFrame({"subject_id": 1, "time": date(2024, 6, 1), "code": codes})
        write_parquet(tmp_path / "meds/data/0.parquet", table)
    assert CohortReader(tmp_path / "meds").read_events()["time"].dt.hour().to_list() == [0, 23]


@pytest.mark.parametrize("words", [("0", "1"), ("no", "yes")])
@pytest.mark.parametrize("column", ["Death", "label", "died"])
@pytest.mark.parametrize("are_labels_first", [False, True])
def test_the_label_column_of_a_wide_table_is_no_feature(tmp_path, column, words, are_labels_first):
    table = [f"subject_id,time,K,{column}", *(f"{s},2024-06-01 08:00,4,{words[s % 2]}" for s in range(12))]
    renames = {"time": "prediction_time", "died": "label"}
    steps = [{"events": table, "is_wide": True}, {"labels": table, "renames": renames}]
    import_texts(tmp_path, ["subject_id,time,code", "1,,Y"])
    *_, summary = (import_texts(tmp_path, **step) for step in steps[:: -1 if are_labels_first else 1])
    assert [spec.code for spec in derive_features(tmp_path / "meds")] == ["K", "Y"]
    assert f"code '{column}' holds the labels of task death" in summary.warnings[0]


def test_a_code_that_is_mapped_to_its_task_is_no_feature(tmp_path):
    (tmp_path / "mapping.csv").write_text("local_code,code\ndied,death")
    events = ["subject_id,time,K,died", *(f"{s},2024-06-01 08:00,4,{s % 2}" for s in range(9))]
    labels = ["subject_id,prediction_time,label", *(f"{s},2024-06-01 08:00,{s % 2}" for s in range(9))]
    import_texts(tmp_path, events, labels, is_wide=True, mapping_path=tmp_path / "mapping.csv")
    assert [spec.code for spec in derive_features(tmp_path / "meds")] == ["K"]


def test_an_earlier_measurement_may_have_the_name_of_its_task(tmp_path):
    events = [(s, subtract_hours(hours), "CREATININE", s + hours) for s in range(9) for hours in (5, -24)]
    labels = create_labels([(subject, NOW, subject - 24.0) for subject in range(9)], "float_value")
    write_meds(tmp_path, events, {"creatinine": labels})
    assert [spec.code for spec in derive_features(tmp_path)] == ["CREATININE"]


@pytest.mark.parametrize(
    ("zone_name", "spelling"),
    [
        *itertools.product(["Asia/Shanghai", "America/Los_Angeles", "Europe/London"], ["date", "midnight"]),
        *itertools.product(["Asia/Shanghai", "America/Phoenix"], ["midnight_in_utc", "utc_date"]),
    ],
)
@pytest.mark.parametrize("are_labels_first", [False, True])
def test_a_day_ends_at_its_own_offset(tmp_path, zone_name, spelling, are_labels_first):
    """The labels are in UTC, shortly before and after the end of a day of each month."""
    events, labels = ["subject_id,time,code"], ["subject_id,prediction_time,label"]
    for month in range(1, 13):
        start_time = datetime(2024, month, 15, tzinfo=ZoneInfo(zone_name))
        texts = {
            "date": start_time.date(),
            "midnight": start_time,
            "utc_date": start_time.replace(tzinfo=UTC),
        }
        text = texts.get(spelling, start_time.astimezone(UTC))
        events += [f"{month},{start_time + timedelta(minutes=431)},Y", f"{month},{text},X"]
        labels += [f"{month},{(start_time + timedelta(minutes=m)).astimezone(UTC)},1" for m in (1430, 1450)]
    if are_labels_first:
        import_texts(tmp_path, ["subject_id,time,code", "1,,AGE"], labels)
    import_texts(tmp_path, events, labels)
    is_known = (
        load_features(tmp_path / "meds", [FeatureSpec(code=code) for code in "XY"])[:, 0, LOG_COUNT] > 0
    )
    assert not is_known[::2].any()
    assert is_known[1::2].all() or spelling == "utc_date"


def write_mapping(directory, lines):
    (directory / "metadata").mkdir(exist_ok=True)
    (directory / "metadata/code_mapping.csv").write_text("local_code,code,verified\n" + lines)


@pytest.mark.parametrize("time", [datetime(1900, 1, 1), EPOCH])
def test_one_label_on_a_placeholder_date_is_skipped(tmp_path, time):
    events = [(s, *event) for s in range(30) for event in ((time, "X", None), (subtract_hours(2), "Y", None))]
    labels = create_labels(
        [*((subject, NOW, True) for subject in range(30)), (0, time, True), (0, time, False)]
    )
    with pytest.warns(DataWarning, match="placeholder date"):
        features = load_features(
            write_meds(tmp_path, events, {"death": labels}), [FeatureSpec(code=c) for c in "XY"]
        )
    assert len(features) == 30 and not features[:, 0].any()


def test_a_label_file_with_only_a_placeholder_date_adds_no_label(tmp_path):
    header = "subject_id,prediction_time,label"
    import_texts(tmp_path, ["subject_id,time,code", "1,2024-06-01 06:00,X"], [header, "1,2024-06-01 08:00,1"])
    import_texts(tmp_path, labels=[header, "1,1900-01-01,0"])
    with pytest.warns(DataWarning, match="1 rows of task death are skipped"):
        assert len(load_features(tmp_path / "meds", [FeatureSpec(code="X")])) == 1


def test_relative_times_may_start_on_a_placeholder_date(tmp_path):
    days = ["1970-01-01", "1970-01-04", "1970-01-05"]
    events = ["subject_id,time,code", *(f"1,{day} 06:10,X" for day in days)]
    import_texts(
        tmp_path, events, ["subject_id,prediction_time,label", *(f"1,{day} 08:00,1" for day in days)]
    )
    counts = load_features(tmp_path / "meds", [FeatureSpec(code="X")])[:, 0, LOG_COUNT]
    assert counts == pytest.approx(np.log1p([1, 2, 3]) / 2)


def write_large_site(directory, time, subject_ids):
    """Every subject has a normal X with a real time, and `subject_ids` also have a high one at `time`."""
    events = [(subject, subtract_hours(2), "X", 5) for subject in range(20_000)]
    labels = create_labels([(subject, NOW, True) for subject in range(20_000)])
    return write_meds(
        directory, events + [(subject, time, "X", 9) for subject in subject_ids], {"death": labels}
    )


@pytest.mark.parametrize(
    ("time", "subject_ids"),
    [(None, [7]), (None, [11, 12]), (None, range(12_000)), (datetime(1980, 1, 1), [7, 8])],
)
def test_a_result_of_unknown_time_is_ignored_at_a_large_site(tmp_path, time, subject_ids):
    write_large_site(tmp_path, time, subject_ids)
    with pytest.warns(DataWarning, match=f" {len(subject_ids)} of 20000 subjects.* ignored"):
        assert not load_features(tmp_path, [FeatureSpec(code="X", mean=5, std=2)])[:, 0, :4].any()


def test_a_shared_placeholder_is_ignored_at_a_large_site_despite_an_earlier_event(tmp_path):
    write_large_site(tmp_path, datetime(1983, 3, 3), range(10))
    write_parquet(tmp_path / "data/1.parquet", create_events([(20_001, datetime(1982, 5, 6, 7), "X", 5)]))
    with pytest.warns(DataWarning, match="1983-03-03 in 10 of"):
        assert not load_features(tmp_path, [FeatureSpec(code="X", mean=5, std=2)])[:, 0, :4].any()


def test_a_rare_diagnosis_without_times_follows_its_family(tmp_path):
    events = [(s, subtract_hours(-200) if s % 2 else None, "DX//COMMON", None) for s in range(9)]
    events += [(1, None, "DX//RARE", None), *((s, subtract_hours(2), "HR", None) for s in range(9))]
    write_meds(tmp_path, events)
    with pytest.warns(DataWarning, match="is not static"):
        features = load_features(
            tmp_path, [FeatureSpec(code=code) for code in ("DX//COMMON", "DX//RARE", "HR")]
        )
    assert not features[:, :2].any()


@pytest.mark.filterwarnings("ignore:.*ignored")
@pytest.mark.parametrize("time", [subtract_hours(12), datetime(1900, 1, 1), None])
def test_only_verified_times_are_read_literally(tmp_path, time):
    events = [(s, time if s < 9 else subtract_hours(-200), "X", 5) for s in range(12 if time is None else 9)]
    for cell, expected in (("yes", []), ("times", list(range(9)))):
        write_mapping(tmp_path, f"X,X,{cell}")
        assert list_known_subjects(tmp_path, events, 5) == expected


@pytest.mark.parametrize("timed_count", [0, 1])
def test_one_date_is_recognized_among_times_with_minutes(tmp_path, timed_count):
    events = [
        *[(2, subtract_hours(2.3), "X", None)] * timed_count,
        (1, subtract_hours(12), "X", None),
        *((1, subtract_hours(hours + 0.3), "Y", None) for hours in range(9)),
    ]
    assert not load_features(write_meds(tmp_path, events), [FeatureSpec(code=code) for code in "XY"])[
        :, 0
    ].any()


@pytest.mark.parametrize("clock", ["", " 00:00"])
def test_the_label_column_of_a_daily_table_is_no_feature(tmp_path, clock):
    rows = [
        f"{s},2024-06-{day:02}{clock},4,{int(s % 2 and day > 4)}" for s in range(9) for day in range(1, 9)
    ]
    import_texts(tmp_path, ["subject_id,time,K,death", *rows], is_wide=True)
    import_texts(tmp_path, labels=["subject_id,prediction_time,K,death", *rows])
    assert [spec.code for spec in derive_features(tmp_path / "meds")] == ["K"]


def test_a_label_column_stays_no_feature_after_corrections(tmp_path):
    events = [(s, subtract_hours(2), code, float(s < 8)) for s in range(40) for code in ("K", "death")]
    write_meds(tmp_path, events, {"death": create_labels([(s, NOW, s < 10) for s in range(40)])})
    assert [spec.code for spec in derive_features(tmp_path)] == ["K"]


def test_timestamps_from_spark_are_not_local_times(tmp_path):
    events = create_events([(1, subtract_hours(6), "HR", 80)])
    write_meds(tmp_path, events)
    table = events.to_arrow().replace_schema_metadata({"org.apache.spark.version": "3.5.3"})
    parquet.write_table(table, tmp_path / "data/0.parquet", use_deprecated_int96_timestamps=True)
    with pytest.raises(DataError, match=r"column time .* has a time zone, but column prediction_time"):
        load_features(tmp_path)
    labels = create_labels([(1, NOW.replace(tzinfo=UTC), True)])
    write_parquet(tmp_path / "labels/death/0.parquet", labels)
    assert load_features(tmp_path)[0, 0, LOG_COUNT] > 0


def test_offsets_of_whole_days_are_no_dates(tmp_path):
    events = ["subject_id,time,code", *(f"{s},{hours},X" for s in range(9) for hours in (0, 24, 48))]
    labels = ["subject_id,prediction_time,label", *(f"{subject},48,1" for subject in range(9))]
    import_texts(tmp_path, events, labels, time_unit="hours")
    counts = load_features(tmp_path / "meds", [FeatureSpec(code="X")])[:, 0, LOG_COUNT]
    assert counts == pytest.approx([np.log1p(3) / 2] * 9)


def test_an_event_that_often_precedes_the_outcome_of_its_name_is_a_feature(tmp_path):
    events = [(subject, subtract_hours(2), "SHOCK", None) for subject in range(10)]
    write_meds(tmp_path, events, {"shock": create_labels([(s, NOW, s < 8) for s in range(10)])})
    assert [spec.code for spec in derive_features(tmp_path)] == ["SHOCK"]


def test_a_directory_from_spark_may_have_a_date_column(tmp_path):
    events, labels = create_events([(1, subtract_hours(6), "HR", 80)]), create_labels([(1, NOW, True)])
    dates = create_events([(1, NOW, "VENT", None)]).cast({"time": pl.Date})
    write_meds(tmp_path, events)
    for name, table in (("data/0", events), ("data/1", dates), ("labels/death/0", labels)):
        content = table.to_arrow().replace_schema_metadata({"org.apache.spark.version": "3.5.3"})
        parquet.write_table(content, tmp_path / f"{name}.parquet", use_deprecated_int96_timestamps=True)
    assert load_features(tmp_path)[0].any(axis=1).tolist() == [True, False, False]


@pytest.mark.parametrize("isolates_subjects", [False, True])
@pytest.mark.parametrize(("interval_days", "year"), [(5, 2024), (5, 2000), (0, 2024)])
def test_a_date_ends_with_its_day_in_records_that_start_in_2000(
    tmp_path, interval_days, year, isolates_subjects
):
    events = [(s, datetime(2000, 1, 1) + timedelta(interval_days * (s + 1)), "HR", 80) for s in SUBJECTS]
    write_meds(tmp_path, events + [(s, datetime(year, 12, 5), "SHOCK", None) for s in SUBJECTS])
    events = read_events(tmp_path, ReadPolicy(isolates_subjects=isolates_subjects))
    assert set(events.filter(code="SHOCK")["time"]) == {datetime(year, 12, 5, 23, 59, 59, 999_999)}


def test_a_verified_midnight_is_known_at_that_midnight(tmp_path):
    events = ["subject_id,time,code", *(f"{s},2024-06-01 00:00,X\n{s},2023-01-05,Y" for s in range(9))]
    labels = ["subject_id,prediction_time,label", *(f"{s},2024-06-01 00:00,1" for s in range(9))]
    import_texts(tmp_path, events, labels)
    write_mapping(tmp_path / "meds", "X,X,times")
    features = load_features(tmp_path / "meds", [FeatureSpec(code=code) for code in "XY"])
    assert (features[:, 0, LOG_COUNT] > 0).tolist() == [True] * 9


def test_an_untimed_baseline_is_kept_only_if_its_times_are_verified(tmp_path):
    events = [(subject, time, "X", 5) for subject in range(24) for time in (None, subtract_hours(-3))]
    with pytest.warns(DataWarning, match="'X' .* 24 of 24 .* ignored"):
        assert list_known_subjects(tmp_path, events, 5) == []
    write_mapping(tmp_path, "X,X,times")
    assert list_known_subjects(tmp_path, events, 5) == list(range(24))


def read_utc_delays(directory, zone_name, months, hours, **lines):
    """Store X in UTC at local `hours`. Return the distinct delays with which the reader makes it known."""
    times = [
        datetime(2024, month, 15, hour, tzinfo=ZoneInfo(zone_name)) for month in months for hour in hours
    ]
    events = create_events(
        [
            (subject, time.astimezone(UTC).replace(tzinfo=None) + timedelta(minutes=minutes), code, None)
            for subject, time in itertools.product(SUBJECTS, times)
            for minutes, code in ((0, "X"), (9, "Y"))
        ]
    )
    (write_meds(directory, events) / "metadata").mkdir()
    standard_offset = int((times[0].utcoffset() - times[0].dst()).total_seconds())
    (directory / "metadata/import.json").write_text(f'{{"utc_offset_seconds": {standard_offset}}}')
    return set(
        CohortReader(state_rules(directory, **lines)).read_events().filter(code="X")["time"]
        - events.filter(code="X")["time"]
    )


@pytest.mark.parametrize("months", [[6], [1], range(1, 13)])
@pytest.mark.parametrize(
    "zone_name", ["America/New_York", "Europe/London", "Europe/Rome", "Australia/Sydney"]
)
def test_a_summer_date_in_utc_is_unknown_until_it_ends(tmp_path, zone_name, months):
    assert read_utc_delays(tmp_path, zone_name, months, [0]) == {timedelta(days=1, microseconds=-1)}


@pytest.mark.parametrize(
    ("zone_name", "months", "hours"),
    [
        ("Asia/Shanghai", [6], [23]),
        ("America/Phoenix", range(1, 13), [23]),
        ("America/Phoenix", [6], [11, 23]),
    ],
)
def test_a_daily_event_at_23_is_no_summer_date(tmp_path, zone_name, months, hours):
    assert read_utc_delays(tmp_path, zone_name, months, hours, time_zone=zone_name) == {timedelta()}


@pytest.mark.parametrize("isolates_subjects", [False, True])
@pytest.mark.parametrize("step_hours", [0, 24, 2400])
def test_imported_offsets_of_whole_days_may_start_at_any_time(tmp_path, step_hours, isolates_subjects):
    hours = [96 + subject * step_hours for subject in range(9)]
    events = ["subject_id,time,code", *(f"{subject},{hour},X" for subject, hour in enumerate(hours))]
    import_texts(tmp_path, events, time_unit="hours")
    import_texts(tmp_path, labels=["subject_id,prediction_time,label", "0,2000-01-09 08:00,1"])
    times = read_events(tmp_path / "meds", ReadPolicy(isolates_subjects=isolates_subjects))["time"]
    assert times.to_list() == [datetime(2000, 1, 1) + timedelta(hours=hour) for hour in hours]


def test_stored_offsets_of_whole_days_that_start_late_need_a_rule(tmp_path):
    events = create_events(
        [(s, datetime(2000, 1, day), "X", None) for s in range(9) for day in (5 + s // 7, 8)]
    )
    assert set(read_events(write_meds(tmp_path, events))["time"].dt.hour()) == {23}
    assert read_events(state_rules(tmp_path, times="relative"))["time"].equals(events["time"])


def list_delayed_events(directory, utc_offset_hours, times, **lines):
    """Store X in UTC at `times`. Return whether the reader delays each of them."""
    times = [time.astimezone(UTC).replace(tzinfo=None) for time in times]
    events = create_events([(subject, time, "X", None) for subject, time in enumerate(times)])
    (write_meds(directory, events) / "metadata").mkdir()
    (directory / "metadata/import.json").write_text(f'{{"utc_offset_seconds": {utc_offset_hours * 3600}}}')
    return (CohortReader(state_rules(directory, **lines)).read_events()["time"] != events["time"]).to_list()


def list_monthly_times(zone_name, hour, day_count):
    days = itertools.product(range(1, 13), range(1, 1 + day_count))
    return [datetime(2024, month, day, hour, tzinfo=ZoneInfo(zone_name)) for month, day in days]


@pytest.mark.parametrize(
    ("zone_name", "offset"), [("America/Phoenix", -7), ("Australia/Brisbane", 10), ("UTC", 0)]
)
def test_23_is_a_time_of_day_beside_dates_without_daylight_saving_time(tmp_path, zone_name, offset):
    dates, doses = list_monthly_times(zone_name, 0, 20), list_monthly_times(zone_name, 23, 3)
    assert list_delayed_events(tmp_path, offset, dates + doses, time_zone=zone_name) == [True] * len(
        dates
    ) + [False] * len(doses)


def test_a_code_may_have_dates_with_and_without_daylight_saving_time(tmp_path):
    dates = list_monthly_times("America/Phoenix", 0, 20) + list_monthly_times("America/Denver", 0, 3)
    assert all(list_delayed_events(tmp_path, -7, dates))


@pytest.mark.parametrize("isolates_subjects", [False, True])
@pytest.mark.parametrize("zone_name", ["America/Phoenix", "America/New_York"])
def test_an_imported_offset_shows_that_23_is_a_time_of_day(tmp_path, zone_name, isolates_subjects):
    times = [datetime(2024, 6, day, 23, tzinfo=ZoneInfo(zone_name)) for day in range(1, 13)]
    for part in (times[:6], times[6:]):
        import_texts(tmp_path, ["subject_id,time,code", *(f"{time.day},{time},X" for time in part)])
    events = read_events(tmp_path / "meds", ReadPolicy(isolates_subjects=isolates_subjects))
    assert events["time"].to_list() == [time.astimezone(UTC).replace(tzinfo=None) for time in times]


def write_state(directory, positive_count, texts=None):
    """Write the code `death`, which has the label of each subject."""
    labels = [(subject, NOW, subject < positive_count) for subject in range(40)]
    events = [(s, subtract_hours(2), "death", None if texts else float(label)) for s, _, label in labels]
    events += [(subject, subtract_hours(2), "HR", 80) for subject in range(40)]
    text_values = pl.Series((texts or [None] * 40) + [None] * 40, dtype=pl.String)
    write_meds(
        directory,
        create_events(events).with_columns(text_value=text_values),
        {"death": create_labels(labels)},
    )
    return [FeatureSpec(code="death", mean=0.5, std=0.5), FeatureSpec(code="HR", mean=80, std=10)]


@pytest.mark.parametrize(("positive_count", "is_scored", "is_trained"), [(1, 1, 1), (5, 1, 0), (20, 0, 0)])
def test_few_subjects_do_not_remove_a_code_that_is_named_like_a_task(
    tmp_path, positive_count, is_scored, is_trained
):
    features = write_state(tmp_path, positive_count)
    with warnings.catch_warnings(record=True, action="always") as records:
        assert load_features(tmp_path, features)[:, 0].any() == is_scored
    site = load_site_dataset(tmp_path, features=features, tasks=TASKS, rules_path=tmp_path / "site.toml")
    assert site.training.features[:][:, 0].any() == is_trained
    assert all("repeats the labels" in str(message) for message in (records[0].message, site.warnings[0]))


def test_notes_do_not_repeat_the_labels(tmp_path):
    write_state(tmp_path, 20, [f"note {index}" for index in range(40)])
    assert not find_label_repeats(MedsReader(tmp_path), ["death"])


@pytest.mark.parametrize(("step_minutes", "date_count"), [(60, 4), (60, 9), (37, 4), (37, 9)])
def test_a_few_dates_among_other_subjects_series_are_unknown_until_they_end(
    tmp_path, step_minutes, date_count
):
    times = [subtract_hours(12 - step * step_minutes / 60) for step in range(48)]
    events = [
        (subject, time, "X", None)
        for subject in SUBJECTS[date_count:]
        for time in times[1:] + times[:1] * (step_minutes == 60)
    ]
    events += [(subject, times[0], "X", None) for subject in range(date_count)]
    assert list_known_subjects(tmp_path, events) == list(SUBJECTS[date_count:])
    assert read_events(tmp_path).filter(time=times[0] + timedelta(days=1)).height == (60 - date_count) * (
        step_minutes == 60
    )


def test_a_series_that_is_split_at_midnight_has_no_stray_date(tmp_path):
    events = create_events(
        [(s, subtract_hours(hours), "X", None) for s in SUBJECTS for hours in range(12 + (s > 0), 99)]
    )
    for (day,), part in events.group_by(pl.col("time").dt.day()):
        write_parquet(tmp_path / f"data/day={day}/0.parquet", part)
    assert CohortReader(tmp_path).read_events()["time"].sort().equals(events["time"].sort())


@pytest.mark.parametrize("text", ["0000-00-00", "0001-01-01", "1753-01-01", "1899-12-30", "1900-01-01"])
def test_a_birth_on_a_placeholder_date_gives_no_age(tmp_path, text):
    births = list(enumerate([text, "1902-05-06", "1970-01-01"]))
    events = [
        "subject_id,time,code",
        *(f"{s},{birth},MEDS_BIRTH\n{s},2004-06-01 06:10,Y" for s, birth in births),
    ]
    import_texts(
        tmp_path, events, ["subject_id,prediction_time,label", *(f"{s},2004-06-02,1" for s, _ in births)]
    )
    with warnings.catch_warnings(record=True, action="always") as records:
        features = load_features(tmp_path / "meds", [FeatureSpec(code=code) for code in ("MEDS_BIRTH", "Y")])
    assert features[:, 0].any(axis=1).tolist() == [False, True, True]
    assert "placeholder date" in str(records[0].message)


@pytest.mark.parametrize("isolates_subjects", [False, True])
def test_dates_in_unix_time_are_no_offsets(tmp_path, isolates_subjects):
    events = ["subject_id,time,code", *(f"{subject},{(19_800 + subject) * 86_400},X" for subject in range(9))]
    import_texts(tmp_path, events, time_unit="seconds")
    times = read_events(tmp_path / "meds", ReadPolicy(isolates_subjects=isolates_subjects))["time"]
    assert set(times.dt.hour()) == {23}


def create_midnight_admissions(admission_count, last_hour):
    """One such subject is chance. If the export ends at 00:00, all who came in that hour have one result."""
    events = [(s, subtract_hours(last_hour + hour), "X", None) for s in SUBJECTS[9:] for hour in range(48)]
    return events + [(subject, subtract_hours(12), "X", None) for subject in range(admission_count)]


@pytest.mark.parametrize(("admission_count", "last_hour"), [(1, 0), (9, 12)])
@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="a subject's only result at 00:00 equals a date"
)
def test_an_admission_at_midnight_keeps_its_first_results(tmp_path, admission_count, last_hour):
    events = create_midnight_admissions(admission_count, last_hour)
    assert list_known_subjects(tmp_path, events) == [*range(admission_count), *SUBJECTS[9:]]


@pytest.mark.parametrize(("admission_count", "last_hour"), [(1, 0), (9, 12)])
def test_an_admission_at_midnight_keeps_its_first_results_if_a_rule_states_times(
    tmp_path, admission_count, last_hour
):
    events = create_midnight_admissions(admission_count, last_hour)
    assert list_known_subjects(tmp_path, events) == list(SUBJECTS[9:])
    assert list_known_subjects(state_rules(tmp_path, midnight="time"), events) == [
        *range(admission_count),
        *SUBJECTS[9:],
    ]


def test_the_age_100_is_no_placeholder_in_a_stay_that_starts_in_2000(tmp_path):
    events = [(1, datetime(1900, 1, 1), "MEDS_BIRTH", None), (1, datetime(2000, 1, 1, 5), "Y", None)]
    write_meds(tmp_path, events, {"death": create_labels([(1, datetime(2000, 1, 1, 8), True)])})
    with warnings.catch_warnings(action="ignore"):
        features = load_features(tmp_path, [FeatureSpec(code=code) for code in ("MEDS_BIRTH", "Y")])
    assert features[0, 0, 0] == pytest.approx(2.5, abs=1e-3)


def import_daily_and_hourly_offsets(directory):
    rows = [f"{s},{hours},Y" for s in range(9) for hours in range(49)]
    rows += [f"{s},{hours},X" for s in range(9) for hours in (0, 24, 48)]
    import_texts(directory, ["subject_id,time,code", *rows], time_unit="hours")
    return directory / "meds"


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="hour 24 equals a date as an offset")
def test_a_daily_offset_is_no_date_beside_hourly_ones(tmp_path):
    events = read_events(import_daily_and_hourly_offsets(tmp_path))
    assert set(events.filter(code="X")["time"].dt.hour()) == {0}


def test_a_rule_states_that_daily_offsets_beside_hourly_ones_are_times(tmp_path):
    events = read_events(state_rules(import_daily_and_hourly_offsets(tmp_path), time_codes=("X",)))
    assert set(events.filter(code="X")["time"].dt.hour()) == {0}


@pytest.mark.parametrize("unknown_time", [None, datetime(1900, 1, 1, 8)])
def test_verified_times_do_not_cover_another_local_code_of_the_feature(tmp_path, unknown_time):
    events = [(0, unknown_time, "BASELINE", None), (1, unknown_time, "LOCAL", None)]
    events += [(subject, subtract_hours(-5), "LOCAL", None) for subject in SUBJECTS]
    write_mapping(tmp_path, "LOCAL,X,no\nBASELINE,X,times")
    with warnings.catch_warnings(action="ignore"):
        assert list_known_subjects(tmp_path, events) == [0]


def test_verified_times_show_that_another_local_code_is_not_static(tmp_path):
    events = [(1, None, "BEDSIDE", None), *((s, subtract_hours(-5), "LOCAL", None) for s in SUBJECTS)]
    write_mapping(tmp_path, "LOCAL,X,times\nBEDSIDE,X,no")
    with warnings.catch_warnings(action="ignore"):
        assert list_known_subjects(tmp_path, events) == []


def load_features_after_stating_offset(tmp_path):
    events = [
        "subject_id,time,code",
        "1,2024-01-04 08:10Z,Y",
        "1,2024-01-05,X",
        "2,2024-01-04 08:10Z,Y",
        "2,2024-01-05,X",
    ]
    import_texts(
        tmp_path, events, ["subject_id,prediction_time,label", "1,2024-01-06,1", "2,2024-01-06 01:00Z,0"]
    )
    (tmp_path / "meds/metadata/import.json").write_text('{"utc_offset_seconds": -28800}')
    return load_features(tmp_path / "meds", [FeatureSpec(code="X"), FeatureSpec(code="Y")])


def test_a_dated_label_keeps_the_previous_day_after_the_offset_is_stated(tmp_path):
    assert load_features_after_stating_offset(tmp_path)[0, 0].any()


def test_a_timed_label_lacks_the_dates_of_its_day_after_the_offset_is_stated(tmp_path):
    assert not load_features_after_stating_offset(tmp_path)[1, 0].any()


def test_a_whole_day_beside_fractions_of_days_is_unknown_until_it_ends(tmp_path):
    rows = [f"{s},{days},{code}" for s in range(9) for days, code in ((0.31, "Y"), (1.62, "Y"), (1, "X"))]
    import_texts(tmp_path, ["subject_id,time,code", *rows], time_unit="days")
    assert set(CohortReader(tmp_path / "meds").read_events().filter(code="X")["time"].dt.hour()) == {23}


@pytest.mark.parametrize(("time_unit", "units_per_hour"), [("hours", 1), ("minutes", 60), ("seconds", 3600)])
def test_an_offset_that_is_rounded_down_to_its_day_is_unknown_until_it_ends(
    tmp_path, time_unit, units_per_hour
):
    rows = [f"{s},{hours * units_per_hour},Y" for s in range(9) for hours in range(49)]
    rows += [f"{s},{hours * units_per_hour},X" for s in range(9) for hours in (0, 24, 48)]
    import_texts(tmp_path, ["subject_id,time,code", *rows], time_unit=time_unit)
    assert set(CohortReader(tmp_path / "meds").read_events().filter(code="X")["time"].dt.hour()) == {23}


def test_a_dated_label_keeps_the_previous_day_beside_a_timed_label_of_another_task(tmp_path):
    events = [
        (1, datetime(2024, 1, 5, 23, 59, 59, 999_999), "X", None),
        (1, datetime(2024, 1, 4, 9), "Y", None),
    ]
    labels = {
        "death": create_labels([(1, datetime(2024, 1, 6), True)]),
        "stay": create_labels([(1, datetime(2024, 1, 6, 15), 3.0)], "float_value"),
    }
    write_meds(tmp_path, events, labels)
    (tmp_path / "metadata").mkdir()
    (tmp_path / "metadata/import.json").write_text('{"utc_offset_seconds": -28800}')
    features = load_features(tmp_path, [FeatureSpec(code="X"), FeatureSpec(code="Y")])
    assert features[:, 0].any(axis=1).tolist() == [True, True]
