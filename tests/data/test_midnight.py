"""00:00 is a time of day where the evidence shows it, and an earlier export keeps its reading."""

from datetime import timedelta

import numpy as np
import polars as pl
import pytest

from mtfed.data.dataset import load_dataset, load_site_dataset
from mtfed.data.derivation import combine_summaries, derive_features
from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ImportOptions, LabelSource
from mtfed.data.read_policy import ReadPolicy
from mtfed.data.rules.records import RULES_FILE, read_rules, write_rules
from mtfed.data.rules.selection import PREVIOUS_RELEASE_RULES
from mtfed.data.schema import read_features, write_features
from mtfed.data.summary import summarize_site
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataError
from tests.data.samples import (
    NOW,
    TASKS,
    create_events,
    create_labels,
    load_features,
    state_rules,
    subtract_hours,
    write_meds,
)

SUBJECTS = range(96)
MIDNIGHT = subtract_hours(12)
FEATURES = [FeatureSpec(code="X"), FeatureSpec(code="Y")]
OTHER_EVENTS = [(subject, subtract_hours(3), "Y", None) for subject in SUBJECTS]
HOURLY_EVENTS = [(subject, subtract_hours(12 + subject % 24), "X", None) for subject in SUBJECTS]
"""Subject 0 has its only result at 00:00."""
DATED_EVENTS = [(0, subtract_hours(13), "X", None)] + [(subject, MIDNIGHT, "X", None) for subject in SUBJECTS]
"""Subject 0 has a result on the hour before its date."""


def select_subjects(events, subjects):
    rows = [row for row in events + OTHER_EVENTS if row[0] in subjects]
    return create_events(rows), create_labels([(subject, NOW, subject % 2 == 1) for subject in subjects])


def import_subjects(directory, events, subjects=SUBJECTS):
    directory.mkdir()
    for name, table in zip(("events.csv", "death.csv"), select_subjects(events, subjects), strict=True):
        table.write_csv(directory / name)
    import_csv([directory / "events.csv"], directory / "meds", labels=[LabelSource(directory / "death.csv")])
    return directory / "meds"


def write_subjects(directory, events, subjects=SUBJECTS):
    table, labels = select_subjects(events, subjects)
    return write_meds(directory, table, {"death": labels})


def load_previous_features(directory, features=FEATURES):
    return load_dataset(directory, features=features, tasks=TASKS, rules=PREVIOUS_RELEASE_RULES).features[:]


@pytest.mark.parametrize(
    ("events", "is_known"),
    [
        (HOURLY_EVENTS, True),
        (HOURLY_EVENTS + [(subject, MIDNIGHT, "X", None) for subject in range(5, 13)], False),
        (
            [
                (subject, subtract_hours(12 if subject < 6 else subject % 6), "X", None)
                for subject in SUBJECTS
            ],
            False,
        ),
        (HOURLY_EVENTS[:20], False),
    ],
    ids=["whole_hours", "some_dates", "dates_among_daytime_results", "few_results"],
)
def test_an_import_settles_a_lone_midnight_from_the_other_hours(tmp_path, events, is_known):
    assert load_features(import_subjects(tmp_path / "cohort", events), FEATURES)[0, 0].any() == is_known


def test_dates_of_a_later_import_override_the_proposed_time(tmp_path):
    directory = import_subjects(tmp_path / "cohort", HOURLY_EVENTS)
    create_events([(subject, MIDNIGHT, "X", None) for subject in range(100, 110)]).write_csv(
        tmp_path / "e.csv"
    )
    create_labels([(100, NOW, True)]).write_csv(tmp_path / "death.csv")
    import_csv(
        [tmp_path / "e.csv"],
        directory,
        labels=[LabelSource(tmp_path / "death.csv")],
        options=ImportOptions(is_append=True),
    )
    assert load_features(directory, FEATURES)[[0, -1], 0].any(axis=1).tolist() == [True, False]


def test_another_tools_hourly_times_get_a_stored_proposal_except_under_a_budget(tmp_path):
    events = [(s, subtract_hours(12 + 7 * (s + step)), "X", None) for s in SUBJECTS for step in range(48)]
    policy = ReadPolicy(isolates_subjects=True)
    site = load_site_dataset(write_subjects(tmp_path, events), features=FEATURES, tasks=TASKS, policy=policy)
    assert "192 results at 00:00 of 'X' count as dates" in site.warnings[0]
    expected = load_features(
        state_rules(write_subjects(tmp_path / "stated", events), midnight="time"), FEATURES
    )
    np.testing.assert_array_equal(load_features(tmp_path, FEATURES), expected)
    assert read_rules(tmp_path / RULES_FILE).proposed[0].time_codes == ("X",)


@pytest.mark.parametrize(("events", "is_dated"), [(HOURLY_EVENTS, False), (DATED_EVENTS, True)])
def test_a_derived_schema_reads_a_single_subjects_midnight_as_in_its_cohort(tmp_path, events, is_dated):
    cohort = import_subjects(tmp_path / "cohort", events)
    write_features(tmp_path / "features.csv", derive_features(cohort))
    features = read_features(tmp_path / "features.csv")
    assert features[0].is_dated is is_dated
    alone = load_features(import_subjects(tmp_path / "alone", events, [0]), features)
    np.testing.assert_array_equal(load_features(cohort, features)[:1], alone)


def test_sites_that_disagree_keep_their_own_readings(tmp_path):
    summaries = {
        name: summarize_site(write_subjects(tmp_path / name, events))
        for name, events in (("hourly", HOURLY_EVENTS), ("dated", DATED_EVENTS))
    }
    assert combine_summaries(summaries, report_warning=pytest.fail)[0].is_dated not in (True, False)


def test_a_sites_dates_override_the_schemas_time(tmp_path):
    features = [FeatureSpec(code="X", is_dated=False), FEATURES[1]]
    assert not load_features(write_subjects(tmp_path, DATED_EVENTS), features)[1:, 0].any()


def test_a_sites_rules_have_its_mapping(tmp_path):
    features = [FeatureSpec(code="CREATININE", mean=1, std=0.5), FEATURES[1]]
    events = [(subject, NOW, "Crea", 60.0 + subject) for subject in SUBJECTS]
    (write_subjects(tmp_path / "cohort", events) / "metadata").mkdir()
    (tmp_path / "cohort/metadata/code_mapping.csv").write_text(
        "local_code,code,factor\nCrea,CREATININE,0.0113\n"
    )
    site = load_site_dataset(tmp_path / "cohort", features=features, tasks=TASKS)
    write_rules(tmp_path / "rules.toml", site.rules)
    alone = write_subjects(tmp_path / "alone", events, [1])
    actual = load_dataset(alone, features=features, tasks=TASKS, rules=read_rules(tmp_path / "rules.toml"))
    assert actual.features[:][0, 0].any()
    np.testing.assert_array_equal(actual.features[:], site.training.features[site.training.subject_ids == 1])


def test_an_earlier_export_keeps_a_lone_midnight_and_a_distant_zero(tmp_path):
    features = [FeatureSpec(code="X", mean=37, std=0.5), FEATURES[1]]
    events = [(subject, time, code, 37.0 * (subject != 1)) for subject, time, code, _ in HOURLY_EVENTS]
    directory = write_subjects(tmp_path, events)
    assert load_previous_features(directory, features)[:2, 0, [0, -2]].tolist() == [[0, 1], [-5, 1]]
    assert load_features(directory, features)[:2, 0, [0, -2]].tolist() == [[0, 0], [0, 1]]
    assert not (directory / RULES_FILE).exists()


def test_an_earlier_export_is_refused_if_a_result_time_would_change_its_scores(tmp_path):
    events, labels = select_subjects(HOURLY_EVENTS, SUBJECTS)
    write_meds(
        tmp_path, events.with_columns(storetime=pl.col("time") + timedelta(hours=1)), {"death": labels}
    )
    with pytest.raises(DataError, match="ignored the events' result times"):
        load_previous_features(tmp_path)
    assert load_previous_features(state_rules(tmp_path, ignored_columns=("storetime",))).any(axis=2).all()
