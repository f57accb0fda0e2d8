"""A site's policy decides which labels are read, and whether one subject may affect how others are."""

from datetime import datetime

import numpy as np
import polars as pl
import pytest

from mtfed.data.dataset import compute_fingerprint, load_site_dataset
from mtfed.data.features import LOG_COUNT
from mtfed.data.importing.importer import import_csv
from mtfed.data.read_policy import ReadPolicy
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataMismatchError
from tests.data.samples import (
    NOW,
    TASKS,
    create_events,
    create_labels,
    read_events,
    subtract_hours,
    write_meds,
    write_parquet,
)

SUBJECTS = range(30)
LABELS = create_labels([(subject, NOW, subject % 2 == 1) for subject in SUBJECTS])
EVENTS = [(subject, subtract_hours(2), "HR", 80) for subject in SUBJECTS]


def load_site(directory, policy, spec):
    features = [spec, FeatureSpec(code="HR", mean=80, std=10)]
    return load_site_dataset(directory, features=features, tasks=TASKS, policy=policy)


def test_the_labels_of_an_excluded_task_are_never_read(tmp_path):
    policy, spec = ReadPolicy(allowed_tasks=("death",)), FeatureSpec(code="STAY")
    write_meds(tmp_path, [*EVENTS, (1, NOW, "STAY", None)], {"death": LABELS})
    expected = load_site(tmp_path, policy, spec).training.subject_ids
    write_parquet(tmp_path / "labels/stay/held_out/0.parquet", LABELS[:20])
    fingerprint = compute_fingerprint(tmp_path, policy)
    (tmp_path / "labels/stay/1.parquet").write_bytes(b"PAR1")
    (tmp_path / "labels/stay/unit.txt").write_bytes(b"\xff")
    dataset = load_site(tmp_path, policy, spec)
    np.testing.assert_array_equal(dataset.training.subject_ids, expected)
    assert (list(dataset.training.labels), compute_fingerprint(tmp_path, policy)) == (["death"], fingerprint)
    assert not dataset.training.features[:][:, 0].any() and "'STAY' are ignored" in dataset.warnings[0]


@pytest.mark.parametrize(
    ("spec", "common_event", "other_events", "split"),
    [
        (FeatureSpec(code="X"), (NOW, 0, None), [(NOW, 2, None)], "train"),
        (
            FeatureSpec(code="X"),
            (subtract_hours(12), None, None),
            [(subtract_hours(24 * day + hour), None, None) for day in range(99) for hour in range(24)],
            "train",
        ),
        (
            FeatureSpec(code="X", mean=0.5, std=0.5, unit="yes/no"),
            (NOW, None, "yes"),
            [(NOW, 7, None)],
            "train",
        ),
        (FeatureSpec(code="death"), (NOW, 1, None), [(NOW, 1, None), (subtract_hours(1), 0, None)], "train"),
        (FeatureSpec(code="X"), (NOW, None, None), [], "tuning"),
    ],
    ids=["indicator", "date", "word", "label_code", "split"],
)
def test_one_subject_does_not_change_how_the_others_are_read(
    tmp_path, spec, common_event, other_events, split
):
    def load_common_rows(name, extra_events, splits):
        rows = [
            *((subject, *common_event) for subject in SUBJECTS[1::2]),
            *((99, *row) for row in extra_events),
        ]
        events = create_events(
            [*((subject, time, spec.code, value) for subject, time, value, _ in rows), *EVENTS]
        )
        texts = pl.Series([row[3] for row in rows] + [None] * len(EVENTS), dtype=pl.String)
        labels = pl.concat([LABELS, create_labels([(99, NOW, False)])]) if splits else LABELS
        write_meds(tmp_path / name, events.with_columns(text_value=texts), {"death": labels}, splits)
        training = load_site(tmp_path / name, ReadPolicy(isolates_subjects=True), spec).training
        return training.features[training.subject_ids != 99]

    np.testing.assert_array_equal(
        load_common_rows("with", other_events, {99: split}), load_common_rows("without", [], None)
    )


@pytest.mark.parametrize("year", [1900, 1970, 2000])
def test_isolated_subjects_may_have_relative_times(tmp_path, year):
    times = [datetime(year, 1, 1, 5), datetime(year, 1, 2)]
    labels = {"death": LABELS.with_columns(prediction_time=datetime(year, 1, 2, 0, 30))}
    write_meds(
        tmp_path, [(s, time, "HR", 90) for s in SUBJECTS for time in times[: 1 + (year == 2000)]], labels
    )
    dataset = load_site(tmp_path, ReadPolicy(isolates_subjects=True), FeatureSpec(code="X"))
    counts = dataset.training.features[:][:, 1, LOG_COUNT]
    assert counts == pytest.approx([np.log1p(1 + (year == 2000)) / 2] * len(SUBJECTS))


def test_isolated_subjects_have_t_and_f_as_numbers_under_a_boolean_schema(tmp_path):
    events = create_events([(subject, NOW, "X", None) for subject in SUBJECTS])
    write_meds(tmp_path, events.with_columns(text_value=pl.Series(["F", "T"] * 15)), {"death": LABELS})
    spec = FeatureSpec(code="X", mean=0.5, std=0.5, unit="yes/no")
    training = load_site(tmp_path, ReadPolicy(isolates_subjects=True), spec).training
    assert training.features[:][:, 0, 0].tolist() == [-1, 1] * 15


def load_static_features(directory, subject_count, other_events):
    """Return the features of `subject_count` subjects with the static code `HISTORY//A`."""
    subjects = range(subject_count)
    events = [(s, None, "HISTORY//A", None) for s in subjects]
    events += [(s, subtract_hours(2), "HR", 80) for s in (*subjects, 998, 999)]
    labels = create_labels([(subject, NOW, subject % 2 == 1) for subject in subjects])
    write_meds(directory, events + other_events, {"death": labels})
    features = [FeatureSpec(code=code) for code in ("HISTORY//A", "HISTORY//B", "HR")]
    policy = ReadPolicy(isolates_subjects=True)
    return load_site_dataset(directory, features=features, tasks=TASKS, policy=policy).training.features[:]


@pytest.mark.parametrize(("subject_count", "other_ids"), [(30, [999]), (300, [998, 999])])
def test_a_stray_time_does_not_remove_a_family_of_static_codes(tmp_path, subject_count, other_ids):
    events = [(subject, time, "HISTORY//B", None) for subject in other_ids for time in (None, NOW)]
    assert load_static_features(tmp_path, subject_count, events)[:, 0, LOG_COUNT].all()


def test_one_subject_does_not_decide_whether_a_code_is_static(tmp_path):
    events = [(subject, NOW, "HISTORY//A", None) for subject in (998, 999)]
    np.testing.assert_array_equal(*(load_static_features(tmp_path, 30, events[:count]) for count in (1, 2)))


@pytest.mark.parametrize(
    ("mean", "common_cell", "other_cell"),
    [
        (0.1, "F", "T"),
        (2, "negative", "7"),
        (0.1, "none", "present"),
        (0.1, "None", "present"),
        (0.1, "NONE", "present"),
    ],
)
def test_one_subject_does_not_change_the_imported_words_of_the_others(
    tmp_path, mean, common_cell, other_cell
):
    def load_common_rows(name, cells):
        rows = (f"{subject},2024-06-01 08:10,X,{cell}" for subject, cell in enumerate(cells))
        (path := tmp_path / "events.csv").write_text("\n".join(["subject_id,time,code,numeric_value", *rows]))
        import_csv([path], tmp_path / name)
        write_parquet(tmp_path / name / "labels/death/0.parquet", LABELS)
        spec = FeatureSpec(code="X", mean=mean, std=2 * mean)
        return load_site(tmp_path / name, ReadPolicy(isolates_subjects=True), spec).training.features[:]

    cells = ["1"] + [common_cell] * (len(SUBJECTS) - 1)
    np.testing.assert_array_equal(
        load_common_rows("with", [*cells, other_cell]), load_common_rows("without", cells)
    )


def test_an_imported_none_is_no_occurrence_under_a_budget(tmp_path):
    rows = (f"{subject},2024-06-01 08:10,X,{'None' if subject else 'present'}" for subject in SUBJECTS)
    (path := tmp_path / "events.csv").write_text("\n".join(["subject_id,time,code,numeric_value", *rows]))
    import_csv([path], tmp_path / "meds")
    write_parquet(tmp_path / "meds/labels/death/0.parquet", LABELS)
    with pytest.raises(DataMismatchError, match="export 'no' or 0"):
        load_site(tmp_path / "meds", ReadPolicy(isolates_subjects=True), FeatureSpec(code="X"))


def read_mapped_events(directory, code, line, policy):
    """Read two results of `code` at 00:00, in umol/L and in mg/dL, under the mapping `line`."""
    events = create_events([(subject, subtract_hours(12), code, 1) for subject in (1, 2)])
    write_meds(directory, events.with_columns(unit=pl.Series(["umol/L", "mg/dL"])))
    (directory / "metadata").mkdir()
    (directory / "metadata/code_mapping.csv").write_text(f"local_code,unit,code,verified\n{line}\n")
    return read_events(directory, policy)


@pytest.mark.parametrize("isolates_subjects", [False, True])
def test_a_line_with_a_unit_verifies_the_times_of_that_unit(tmp_path, isolates_subjects):
    events = read_mapped_events(
        tmp_path, "X", "X,umol/L,X,times", ReadPolicy(isolates_subjects=isolates_subjects)
    )
    assert events["time"].dt.hour().to_list() == [0, 23]


def test_a_line_with_a_unit_verifies_a_code_that_is_named_like_a_task(tmp_path):
    policy = ReadPolicy(isolates_subjects=True)
    assert read_mapped_events(tmp_path, "death", "death,umol/L,death,yes", policy).height


@pytest.mark.parametrize(("value", "text"), [(1, "None"), (0, "No")])
def test_another_tools_number_beside_a_word_is_a_value_under_a_budget(tmp_path, value, text):
    events = create_events([(subject, subtract_hours(2), "SCORE", value) for subject in SUBJECTS])
    events = pl.concat([events.with_columns(text_value=pl.lit(text)), create_events(EVENTS)], how="diagonal")
    write_meds(tmp_path, events, {"death": LABELS})
    site = load_site(tmp_path, ReadPolicy(isolates_subjects=True), FeatureSpec(code="SCORE", mean=2, std=2))
    assert (site.training.features[:][:, 0, 0] == (value - 2) / 2).all()
