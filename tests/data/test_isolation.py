"""Given the rules and the schema, only a subject's own rows decide its features."""

import warnings
from datetime import datetime, timedelta

import numpy as np
import polars as pl
import pytest
from typer.testing import CliRunner

from mtfed.cli.data import app
from mtfed.data import preparation
from mtfed.data.dataset import load_dataset, load_site_dataset, load_unlabelled_dataset
from mtfed.data.derivation import derive_features
from mtfed.data.read_policy import ReadPolicy
from mtfed.data.rules.mapping import CodeMapping
from mtfed.data.rules.normalization import ReadRules, normalize_events
from mtfed.data.rules.proposals import Survey
from mtfed.data.rules.records import RULES_FILE, DataRules, read_rules
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataMismatchError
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

pytestmark = pytest.mark.filterwarnings("ignore:.*(are ignored|pile up at)")

SUBJECTS = range(48)
MIDNIGHT = subtract_hours(12)
FEATURES = [FeatureSpec(code="X"), FeatureSpec(code="Y")]
TIMED_EVENTS = [(subject, subtract_hours(0.3), "Y", None) for subject in SUBJECTS]
LOST_TIMES = [(subject, None if subject < 8 else NOW, "X", None) for subject in SUBJECTS] + TIMED_EVENTS


def write_subjects(directory, events, subjects=SUBJECTS):
    labels = create_labels([(subject, NOW, subject % 2 == 1) for subject in subjects])
    return write_meds(directory, [row for row in events if row[0] in subjects], {"death": labels})


@pytest.mark.parametrize(
    ("own_hours", "other_hours", "is_known"),
    [
        ([12], range(24), False),
        ([12, 13], [12], True),
        ([12, 16], range(24), True),
        ([12, 13.5, 17], [], False),
    ],
    ids=["date_among_series", "series_among_dates", "four_hourly", "irregular"],
)
def test_midnight_is_read_equally_alone_and_in_a_cohort(tmp_path, own_hours, other_hours, is_known):
    events = [(0, subtract_hours(hours), "X", None) for hours in own_hours] + TIMED_EVENTS
    events += [
        (subject, subtract_hours(hours), "X", None) for subject in SUBJECTS[1:] for hours in other_hours
    ]
    cohort, alone = (
        load_features(write_subjects(tmp_path / str(len(subjects)), events, subjects), FEATURES)
        for subjects in (SUBJECTS, [0])
    )
    np.testing.assert_array_equal(cohort[:1], alone)
    assert (MIDNIGHT in read_events(tmp_path / "1")["time"]) == is_known


def test_a_derived_schema_tells_a_single_subject_which_codes_are_static(tmp_path):
    events = LOST_TIMES + [(subject, None, "SEX//F", None) for subject in SUBJECTS[::3]]
    features = derive_features(write_subjects(tmp_path / "cohort", events))
    assert [(spec.code, spec.is_static) for spec in features] == [
        ("SEX//F", True),
        ("X", False),
        ("Y", False),
    ]
    alone = load_features(write_subjects(tmp_path / "alone", events, [0]), features)
    np.testing.assert_array_equal(load_features(tmp_path / "cohort", features)[:1], alone)
    assert alone[0].any(axis=1).tolist() == [True, False, True]


def test_a_sites_rules_read_a_single_subject_as_in_training(tmp_path):
    cohort, rules_path = write_subjects(tmp_path / "cohort", LOST_TIMES), tmp_path / "state/rules.toml"
    site = load_site_dataset(cohort, features=FEATURES, tasks=TASKS, rules_path=rules_path)
    assert site.rules == read_rules(rules_path) and not (cohort / RULES_FILE).exists()
    alone = write_subjects(tmp_path / "alone", LOST_TIMES, [1])
    features = load_dataset(alone, features=FEATURES, tasks=TASKS, rules=site.rules).features[:]
    np.testing.assert_array_equal(features, site.training.features[site.training.subject_ids == 1])
    assert not features[0, 0].any() and load_features(alone, FEATURES)[0, 0].any()


def test_a_sites_proposal_stays_when_the_directory_grows(tmp_path):
    def load_site():
        return load_site_dataset(
            tmp_path,
            features=FEATURES,
            tasks=TASKS,
            cache_directory=tmp_path / "cache",
            rules_path=tmp_path / "r.toml",
        )

    write_subjects(tmp_path, [(subject, None, "X", None) for subject in SUBJECTS[::3]] + TIMED_EVENTS)
    expected = load_site().training.features[:]
    others = [(subject, subtract_hours(hours), "X", None) for subject in (98, 99) for hours in (1, 9)]
    write_parquet(tmp_path / "data/1.parquet", create_events(others))
    np.testing.assert_array_equal((site := load_site()).training.features[:], expected)
    assert "list it under timed_codes or static_codes" in site.warnings[0]
    assert not (state_rules(tmp_path, timed_codes=("X",)) and load_site().training.features[:][:, 0].any())


def test_rules_are_stored_only_in_a_directory_that_needs_them(tmp_path):
    load_features(write_subjects(tmp_path / "clean", TIMED_EVENTS), FEATURES)
    assert not (tmp_path / "clean" / RULES_FILE).exists()
    assert not load_features(write_subjects(tmp_path / "lossy", LOST_TIMES), FEATURES)[:8, 0].any()
    assert "X" in read_rules(tmp_path / "lossy" / RULES_FILE).proposed[0].timed_codes


def test_a_read_only_directory_is_refused_until_it_has_a_rules_file(tmp_path, monkeypatch):
    def refuse_write(path, _):
        raise PermissionError(path)

    directory = write_subjects(tmp_path / "meds", LOST_TIMES)
    with monkeypatch.context() as patch, pytest.raises(DataMismatchError, match="--output FILE"):
        patch.setattr(preparation, "write_rules", refuse_write)  # File permissions do not apply to root.
        load_features(directory, FEATURES)
    assert (
        CliRunner().invoke(app, ["prepare", str(directory), "--output", str(tmp_path / "r.toml")]).exit_code
        == 0
    )
    dataset = load_dataset(directory, features=FEATURES, tasks=TASKS, rules=read_rules(tmp_path / "r.toml"))
    assert not dataset.features[:][:8, 0].any() and not (directory / RULES_FILE).exists()


def test_under_a_budget_a_proposal_applies_only_once_it_is_accepted(tmp_path):
    def load_private_features(*options):
        assert CliRunner().invoke(app, ["prepare", str(tmp_path), *options]).exit_code == 0
        policy = ReadPolicy(isolates_subjects=True)
        return load_site_dataset(tmp_path, features=FEATURES, tasks=TASKS, policy=policy).training.features[:]

    write_subjects(tmp_path, [*LOST_TIMES, (1, None, "SEX", None)])
    with pytest.raises(DataMismatchError, match="prepare --accept"):
        load_private_features()
    assert load_private_features("--accept")[:, 0].any(axis=1).tolist() == [False] * 8 + [True] * 40
    assert not read_rules(tmp_path / RULES_FILE).stated.static_codes


def test_a_further_code_of_the_schema_does_not_change_a_static_one(tmp_path):
    events = [(subject, None, "DX//A", None) for subject in SUBJECTS[::3]] + TIMED_EVENTS
    events += [(subject, NOW if subject else None, "DX//B", None) for subject in SUBJECTS]
    features = [FeatureSpec(code=code) for code in ("DX//A", "Y", "DX//B")]
    results = [
        load_features(write_subjects(tmp_path / str(count), events), features[:count])[:, 0]
        for count in (2, 3)
    ]
    np.testing.assert_array_equal(*results)
    assert (
        load_features(state_rules(tmp_path / "3", static_codes=("DX//A",)), features)[::3, 0]
        .any(axis=1)
        .all()
    )


@pytest.mark.parametrize("layout", ["one_file", "split_subjects", "by_code", "shuffled"])
def test_the_layout_of_the_files_changes_no_feature(tmp_path, monkeypatch, layout):
    rows = [
        (s, subtract_hours(hours), code, None)
        for s in SUBJECTS
        for hours in range(10, 14 + s % 3)
        for code in "XY"
    ]
    expected = load_features(write_subjects(tmp_path, rows), FEATURES)
    monkeypatch.setattr("mtfed.data.meds.events.FRAME_ROW_COUNT", 50)
    monkeypatch.setattr("mtfed.data.meds.parquet.BATCH_ROW_COUNT", 7)
    events = create_events(rows)
    parts = {
        "one_file": [events],
        "split_subjects": list(events.iter_slices(101)),
        "by_code": events.partition_by("code"),
        "shuffled": [events.sample(fraction=1, shuffle=True, seed=0)],
    }
    for index, part in enumerate(parts[layout]):
        write_parquet(tmp_path / f"data/{index}.parquet", part)
    np.testing.assert_array_equal(load_features(tmp_path, FEATURES), expected)


def test_a_midnight_does_not_postpone_the_score_after_the_last_event(tmp_path):
    events = [(1, MIDNIGHT, "X", None), (1, NOW, "Y", None), (2, MIDNIGHT, "X", None)]
    with warnings.catch_warnings(action="ignore"):
        dataset = load_unlabelled_dataset(write_meds(tmp_path, events, {}), features=FEATURES)
    assert dataset.prediction_times.tolist() == [NOW, MIDNIGHT + timedelta(days=1, microseconds=-1)]


def test_a_placeholder_of_a_subject_without_other_events_is_unknown_at_a_later_row(tmp_path):
    events = pl.concat(
        [create_events([(1, datetime(1970, 1, 1), "X", None)]), create_events(TIMED_EVENTS[2:])]
    )
    labels = create_labels([(subject, NOW, True) for subject in SUBJECTS[1:]])
    with warnings.catch_warnings(action="ignore"):
        assert not load_features(write_meds(tmp_path, events, {"death": labels}), FEATURES)[0].any()


@pytest.mark.parametrize(
    ("lines", "is_static"),
    [({"timed_codes": ("X",)}, False), ({"timed_codes": ("X",), "static_codes": ("local",)}, True)],
)
def test_a_stated_rule_may_name_the_schemas_code_or_the_local_one(tmp_path, lines, is_static):
    state_rules(write_subjects(tmp_path, [(1, None, "LOCAL", None), *TIMED_EVENTS]), **lines)
    (tmp_path / "metadata/code_mapping.csv").write_text("local_code,code\nLOCAL,X\n")
    assert load_features(tmp_path, FEATURES)[1, 0].any() == is_static


def test_a_later_batch_gets_a_stricter_line_that_leaves_the_earlier_rows():
    second = create_events(
        [*LOST_TIMES[2:], *((subject, subtract_hours(9), "Y", None) for subject in SUBJECTS[2:])]
    )
    rules, rows = propose_batches(create_events([(1, None, "X", None)]), second, second)
    assert [(item.static_codes, item.timed_codes) for item in rules.proposed] == [
        (("X",), ()),
        ((), ("X", "Y")),
    ]
    events = normalize_events(rows, ReadRules(rules, CodeMapping(), FEATURES))
    assert events.filter(pl.col("time").is_null())["subject_id"].to_list() == [1]


def propose_batches(*batches):
    """Return the rules after each of `batches`, and all of their rows."""
    rules = DataRules()
    tables = [table.with_columns(batch=number) for number, table in enumerate(batches, 1)]
    for number, table in enumerate(tables, 1):
        (survey := Survey(rules, CodeMapping())).observe_events(table)
        rules = rules.add_proposal(survey.create_proposal(rules, number))
    return rules, pl.concat(tables, how="diagonal")


def test_an_export_from_midnight_to_midnight_has_no_dates():
    rows = [
        (subject, MIDNIGHT + timedelta(hours=hours), "X", None) for subject in SUBJECTS for hours in range(25)
    ]
    assert not propose_batches(create_events(rows))[0].proposed[0].date_codes


def test_one_time_at_a_registration_leaves_a_code_static():
    rules, _ = propose_batches(
        *(
            create_events(rows)
            for rows in ([(1, None, "X", None)], [(2, None, "X", None), (3, NOW, "X", None)])
        )
    )
    assert not any(item.timed_codes for item in rules.proposed)


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ([(None, "no")], [(None, "no"), (37.5, None)]),
        ([(None, "None")], [(None, "None"), (None, "present")]),
    ],
    ids=["measurement", "flag"],
)
def test_a_later_proposal_about_words_leaves_the_earlier_rows(first, second):
    tables = [
        create_events([(subject, NOW, "X", number) for number, _ in rows]).with_columns(
            text_value=pl.Series([text for _, text in rows])
        )
        for subject, rows in ((1, first), (2, second))
    ]
    before, after = (
        normalize_events(events, ReadRules(rules, CodeMapping(), FEATURES)).filter(code="X")["numeric_value"]
        for rules, events in (propose_batches(tables[0]), propose_batches(*tables))
    )
    assert before[0] == after[0] != after[1]


@pytest.mark.parametrize("is_mapped_first", [False, True])
def test_the_earliest_birth_under_a_local_code_is_no_placeholder(tmp_path, is_mapped_first):
    births = [(subject, datetime(1930 + 10 * (subject > 2), 1, 1), "DOB", None) for subject in SUBJECTS]
    (write_subjects(tmp_path, births + TIMED_EVENTS) / "metadata").mkdir()
    for is_mapped in (is_mapped_first, True):
        (tmp_path / "metadata/code_mapping.csv").write_text(
            "local_code,code\n" + "DOB,MEDS_BIRTH\n" * is_mapped
        )
        preparation.prepare_directory(tmp_path, tmp_path / RULES_FILE)
    assert bool(read_rules(tmp_path / RULES_FILE).proposed[0].placeholder_times) != is_mapped_first
    assert load_features(tmp_path, [FeatureSpec(code="MEDS_BIRTH"), FEATURES[1]])[:, 0, 0].all()
