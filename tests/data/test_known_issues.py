"""Inputs that are still misread. journal/ambiguous-inputs.md gives the other valid reading of each."""

import warnings
from datetime import datetime

import numpy as np
import pytest

from mtfed.data.derivation import derive_features
from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ImportOptions
from mtfed.data.meds.reader import MedsReader
from mtfed.data.read_policy import ReadPolicy
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataMismatchError
from tests.data.samples import NOW, create_labels, load_features, subtract_hours, write_meds

SUBJECTS = range(48)
LABELS = {"death": create_labels([(subject, NOW, subject % 2 == 1) for subject in SUBJECTS])}
FEATURES = [FeatureSpec(code="X"), FeatureSpec(code="Y")]


def mark_known_issue(reason):
    return pytest.mark.xfail(raises=AssertionError, strict=True, reason=reason)


def load_first_code(directory, events, features=FEATURES):
    """Return the channels of the first code, or no rows if the data is refused."""
    try:
        return load_features(write_meds(directory, events, LABELS), features)[:, 0]
    except DataMismatchError:
        return np.empty(0)


@mark_known_issue("a discharge diagnosis of some positives equals a risk factor")
def test_a_discharge_diagnosis_of_half_of_the_positives_is_no_feature(tmp_path):
    events = [(s, None, "X", None) for s in SUBJECTS[1::4]] + [(s, NOW, "Y", None) for s in SUBJECTS]
    assert not load_first_code(tmp_path, events).any()


@mark_known_issue("a date at 00:00 equals a real result in the subject's hourly series")
def test_a_date_beside_the_subjects_hourly_results_is_unknown_until_it_ends(tmp_path):
    events = [(s, subtract_hours(hours), "X", 1) for s in SUBJECTS for hours in range(24)]
    features = [FeatureSpec(code="X", mean=1, std=1)]
    assert not load_first_code(tmp_path, [*events, (0, subtract_hours(12), "X", 2)], features)[:1, 2].any()


@mark_known_issue("only other subjects show whether a code's 00:00 is a date")
def test_a_result_at_midnight_is_read_equally_alone_and_in_a_cohort(tmp_path):
    events = [(s, subtract_hours(12 + s % 24), "X", None) for s in SUBJECTS]
    events += [(0, subtract_hours(hours + 0.3), "Y", None) for hours in range(9)]
    labels = {"death": create_labels([(0, NOW, True)])}
    cohort, alone = (
        load_features(write_meds(tmp_path / name, rows, labels), FEATURES)
        for name, rows in (("cohort", events), ("alone", [row for row in events if row[0] == 0]))
    )
    np.testing.assert_array_equal(cohort, alone)


@mark_known_issue("only other subjects show that an event has lost its time")
def test_a_result_without_a_time_is_read_equally_alone_and_in_a_cohort(tmp_path):
    events = [(1, None, "X", None), (1, NOW, "Y", None)]
    with warnings.catch_warnings(action="ignore"):
        cohort, alone = (
            load_features(write_meds(tmp_path / name, events + others), FEATURES)
            for name, others in (("cohort", [(s, NOW, "X", None) for s in SUBJECTS[2:]]), ("alone", []))
        )
    np.testing.assert_array_equal(cohort, alone)


@mark_known_issue("magnesium in mEq/L without a unit equals lower values in mg/dL")
def test_a_factor_near_1_without_a_stated_unit_is_refused(tmp_path):
    values = np.random.default_rng(0).normal(2, 0.35, len(SUBJECTS)) * 0.823
    events = [(subject, NOW, "MG", values[subject]) for subject in SUBJECTS]
    assert not load_first_code(
        tmp_path, events, [FeatureSpec(code="MG", mean=2, std=0.35, unit="mg/dL")]
    ).size


@mark_known_issue("one date among hourly results equals an admission at midnight")
def test_one_date_among_hourly_results_is_unknown_until_it_ends(tmp_path):
    events = [(s, subtract_hours(hours), "X", None) for s in SUBJECTS[1:] for hours in range(24)]
    events += [(0, subtract_hours(12), "X", None), (0, NOW, "Y", None)]
    assert not load_features(write_meds(tmp_path, events, LABELS), FEATURES)[0, 0].any()


def import_rows(directory, rows):
    (path := directory / "events.csv").write_text(
        "\n".join(["subject_id,time,code,numeric_value,text_value", *rows, ""])
    )
    import_csv([path], directory / "meds", options=ImportOptions(is_append=True, dated_results="replace"))
    return directory / "meds"


@mark_known_issue("under an opaque name, a diagnosis of only digits equals a measurement")
def test_a_derived_schema_has_a_diagnosis_of_only_digits_under_any_name(tmp_path):
    directory = import_rows(tmp_path, [f"{s},2024-06-01 06:10,X1,,4280" for s in SUBJECTS])
    assert "X1//4280" in [spec.code for spec in derive_features(directory)]


@mark_known_issue("in UTC, 23:00 without daylight saving time equals a date with it")
def test_23_in_summer_is_a_time_of_day_under_a_budget(tmp_path):
    directory = import_rows(tmp_path, ["1,2024-06-01 23:00Z,X,,"])
    events = MedsReader(directory, ReadPolicy(isolates_subjects=True)).read_events()
    assert events["time"].to_list() == [datetime(2024, 6, 1, 23)]


@mark_known_issue("in UTC, a summer date equals a result at 23:00, which a correction must not delete")
def test_a_dated_correction_replaces_a_summer_midnight_in_utc(tmp_path):
    directory = import_rows(tmp_path, ["1,2024-06-01 04:00Z,K,50,"])
    (directory / "metadata/import.json").write_text('{"utc_offset_seconds": -18000}')
    import_rows(tmp_path, ["1,2024-06-01,K,5,"])
    assert MedsReader(directory).read_events()["numeric_value"].to_list() == [5]


@mark_known_issue("a fact from the birth that selects the positives equals an outcome without a time")
def test_a_preterm_birth_that_selects_the_positives_is_a_feature(tmp_path):
    events = [(s, None, "X", None) for s in SUBJECTS[1::2]] + [(s, NOW, "Y", None) for s in SUBJECTS]
    assert load_first_code(tmp_path, events).any()


@pytest.mark.filterwarnings("ignore:.*is not static")
@pytest.mark.parametrize(
    "verified",
    ["times", pytest.param("", marks=mark_known_issue("a history equals a code that lost its times"))],
)
def test_a_further_code_of_the_schema_does_not_remove_a_static_one(tmp_path, verified):
    events = [(s, None, "DX//A", None) for s in SUBJECTS[::3]]
    events += [(s, NOW if s else None, "DX//B", None) for s in SUBJECTS]
    events += [(s, subtract_hours(5), "Y", None) for s in SUBJECTS]
    (tmp_path / "metadata").mkdir()
    (tmp_path / "metadata/code_mapping.csv").write_text(f"local_code,code,verified\nDX//A,DX//A,{verified}\n")
    features = [FeatureSpec(code=code) for code in ("DX//A", "Y", "DX//B")]
    assert [load_first_code(tmp_path, events, features[:count]).any() for count in (2, 3)] == [True, True]
