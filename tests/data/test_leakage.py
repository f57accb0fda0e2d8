"""Events that must not reveal an outcome before it is known."""

from datetime import datetime

import numpy as np
import pytest

from mtfed.data.features import LOG_COUNT
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataWarning
from tests.data.samples import NOW, create_labels, load_features, subtract_hours, write_meds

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
        ([(subject, time, "X", 5) for subject in range(24) for time in (None, subtract_hours(-3))], 5),
        ([(subject, EPOCH, code, None) for subject in range(24) for code in ("X", "MEDS_BIRTH")], None),
    ],
    ids=["mostly_static", "baseline", "dated_at_birth"],
)
def test_static_events_are_kept(tmp_path, events, mean):
    assert list_known_subjects(tmp_path, events, mean) == list(range(24))
