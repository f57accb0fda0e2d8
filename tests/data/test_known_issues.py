"""Inputs that are still misread. journal/ambiguous-inputs.md gives the other valid reading of each."""

import numpy as np
import pytest

from mtfed.data.derivation import derive_features
from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ImportOptions
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataMismatchError
from tests.data.samples import (
    NOW,
    create_labels,
    load_features,
    state_rules,
    subtract_hours,
    write_meds,
)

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


@mark_known_issue("magnesium in mEq/L without a unit equals lower values in mg/dL")
def test_a_factor_near_1_without_a_stated_unit_is_refused(tmp_path):
    values = np.random.default_rng(0).normal(2, 0.35, len(SUBJECTS)) * 0.823
    events = [(subject, NOW, "MG", values[subject]) for subject in SUBJECTS]
    assert not load_first_code(
        tmp_path, events, [FeatureSpec(code="MG", mean=2, std=0.35, unit="mg/dL")]
    ).size


@mark_known_issue("twice the values of a code that varies much equal a sicker population")
def test_a_factor_of_2_without_a_stated_unit_is_refused(tmp_path):
    values = np.random.default_rng(0).normal(10, 4, len(SUBJECTS)).clip(1) * 2
    events = [(subject, NOW, "X", values[subject]) for subject in SUBJECTS]
    assert not load_first_code(tmp_path, events, [FeatureSpec(code="X", mean=10, std=4)]).size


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


@mark_known_issue("a fact from the birth that selects the positives equals an outcome without a time")
def test_a_preterm_birth_that_selects_the_positives_is_a_feature(tmp_path):
    events = [(s, None, "X", None) for s in SUBJECTS[1::2]] + [(s, NOW, "Y", None) for s in SUBJECTS]
    assert load_first_code(tmp_path, events).any()


def test_a_preterm_birth_that_selects_the_positives_is_a_feature_once_it_is_stated(tmp_path):
    events = [(s, None, "X", None) for s in SUBJECTS[1::2]] + [(s, NOW, "Y", None) for s in SUBJECTS]
    assert not load_first_code(tmp_path, events).size
    assert load_first_code(state_rules(tmp_path, static_codes=("X",)), events).any()
