"""Inputs that are still misread. journal/ambiguous-inputs.md gives the other valid reading of each."""

import numpy as np
import pytest

from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataMismatchError
from tests.data.samples import NOW, create_labels, load_features, subtract_hours, write_meds

SUBJECTS = range(48)
LABELS = {"death": create_labels([(subject, NOW, subject % 2 == 1) for subject in SUBJECTS])}
FEATURES = [FeatureSpec(code="X"), FeatureSpec(code="Y")]


def mark_known_issue(reason):
    return pytest.mark.xfail(raises=AssertionError, strict=True, reason=reason)


@mark_known_issue("an outcome that never has a time equals a static code")
def test_a_discharge_diagnosis_without_a_time_is_no_feature(tmp_path):
    events = [(s, None, "X", None) for s in SUBJECTS[1::2]] + [(s, NOW, "Y", None) for s in SUBJECTS]
    assert not load_features(write_meds(tmp_path, events, LABELS), FEATURES)[:, 0].any()


@mark_known_issue("a few dates at 00:00 equal real results in hourly data")
def test_one_date_among_hourly_results_is_unknown_until_it_ends(tmp_path):
    events = [(s, subtract_hours(hours), "X", None) for s in SUBJECTS[1:] for hours in range(24)]
    events += [(0, subtract_hours(12), "X", None), (0, NOW, "Y", None)]
    assert not load_features(write_meds(tmp_path, events, LABELS), FEATURES)[0, 0].any()


@mark_known_issue("haemoglobin in mmol/L without a unit equals anaemic patients in g/dL")
def test_a_small_factor_without_a_stated_unit_is_refused(tmp_path):
    values = np.random.default_rng(0).normal(11, 2, len(SUBJECTS)) * 0.62
    write_meds(tmp_path, [(subject, NOW, "HB", values[subject]) for subject in SUBJECTS], LABELS)
    try:
        load_features(tmp_path, [FeatureSpec(code="HB", mean=11, std=2, unit="g/dL")])
    except DataMismatchError:
        return
    raise AssertionError("the results in mmol/L were read as g/dL")
