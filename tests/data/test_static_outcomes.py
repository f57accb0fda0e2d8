"""An outcome that never has a time would be known at every prediction time."""

import numpy as np
import pytest

from mtfed.data.dataset import load_site_dataset
from mtfed.data.read_policy import ReadPolicy
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataMismatchError
from tests.data.samples import (
    NOW,
    TASKS,
    create_labels,
    load_features,
    state_rules,
    subtract_hours,
    write_meds,
)

SUBJECTS = range(200)
STAYS = np.random.default_rng(0).lognormal(1, 1, len(SUBJECTS))
IS_POSITIVE = STAYS > 7
DEATH = {"death": create_labels([(s, NOW, bool(IS_POSITIVE[s])) for s in SUBJECTS])}
STAY = {"stay": create_labels([(s, NOW, STAYS[s]) for s in SUBJECTS], "float_value")}


def write_static_code(directory, values, labels):
    """`values` has the value of X for each subject that has it. Return the schema."""
    events = [(int(s), None, "X", value) for s, value in values.items()] + [
        (s, NOW, "Y", None) for s in SUBJECTS
    ]
    write_meds(directory, events, labels)
    numbers = [value for value in values.values() if value is not None]
    scaling = {"mean": float(np.mean(numbers)), "std": float(np.std(numbers))} if numbers else {}
    return [FeatureSpec(code="X", **scaling), FeatureSpec(code="Y")]


def is_refused(directory, features):
    try:
        load_site_dataset(directory, features=features, tasks=TASKS)
    except DataMismatchError as error:
        if "gives the labels" not in str(error):
            raise
        return True
    return False


OUTCOMES = {
    "died": (dict.fromkeys(np.flatnonzero(IS_POSITIVE)[1:]), DEATH),
    "survived": (dict.fromkeys(np.flatnonzero(~IS_POSITIVE)), DEATH),
    "flag": (dict(enumerate(IS_POSITIVE.astype(float))), DEATH),
    "days_until_death": ({s: 1.0 + s % 9 for s in np.flatnonzero(IS_POSITIVE)}, DEATH),
    "threshold": (dict(enumerate(STAYS)), DEATH),
    "rounded_days": (dict(enumerate(STAYS.round())), DEATH),
    "entry_errors": (dict(enumerate(STAYS)) | {STAYS.argmin(): 30.0, STAYS.argmax(): 1.0}, DEATH),
    "hours": (dict(enumerate(24 * STAYS)), STAY),
}
PREDICTORS = {
    "specific": (dict.fromkeys(np.flatnonzero(IS_POSITIVE)[::2]), DEATH),
    "sensitive": (dict.fromkeys(np.flatnonzero(STAYS > 4)), DEATH),
    "baseline": (dict(enumerate(STAYS * np.random.default_rng(1).lognormal(0, 0.2, len(SUBJECTS)))), STAY),
    "two_subjects": ({0: None, 1: None}, {"death": create_labels([(s, NOW, s < 2) for s in SUBJECTS])}),
}


@pytest.mark.parametrize(("values", "labels"), OUTCOMES.values(), ids=OUTCOMES)
def test_an_outcome_without_a_time_is_refused(tmp_path, values, labels):
    features = write_static_code(tmp_path, values, labels)
    with pytest.raises(DataMismatchError, match=r"'X' has no time, and gives the labels .* `times`"):
        load_site_dataset(tmp_path, features=features, tasks=TASKS)
    site = load_site_dataset(
        tmp_path, features=features, tasks=TASKS, policy=ReadPolicy(isolates_subjects=True)
    )
    assert "gives the labels" in site.warnings[0]
    (tmp_path / "metadata").mkdir()
    (tmp_path / "metadata/code_mapping.csv").write_text("local_code,code,verified\nX,X,times")
    assert load_features(tmp_path, features)[:, 0].any()


@pytest.mark.parametrize(("values", "labels"), PREDICTORS.values(), ids=PREDICTORS)
def test_a_strong_static_predictor_is_a_feature(tmp_path, values, labels):
    features = write_static_code(tmp_path, values, labels)
    assert load_features(tmp_path, features)[:, 0].any(axis=1).sum() == len(values)


def write_gestational_ages(directory, decimal_count):
    """Write ages that predict nearly all labels, and return their features."""
    generator = np.random.default_rng(0)
    weeks = generator.uniform(24, 42, 2000)
    is_long_stay = weeks + generator.logistic(0, 0.8, len(weeks)) < 33
    events = [(s, None, "WEEKS", value) for s, value in enumerate(weeks.round(decimal_count))]
    labels = create_labels([(s, NOW, bool(label)) for s, label in enumerate(is_long_stay)])
    write_meds(directory, events, {"death": labels})
    return [FeatureSpec(code="WEEKS", mean=33, std=5)]


@pytest.mark.parametrize("decimal_count", [0, 1])
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="it equals an outcome with entry errors")
def test_a_gestational_age_that_predicts_nearly_all_labels_is_a_feature(tmp_path, decimal_count):
    assert not is_refused(tmp_path, write_gestational_ages(tmp_path, decimal_count))


@pytest.mark.parametrize("decimal_count", [0, 1])
def test_a_gestational_age_that_predicts_nearly_all_labels_is_a_feature_once_it_is_stated(
    tmp_path, decimal_count
):
    features = write_gestational_ages(tmp_path, decimal_count)
    assert is_refused(tmp_path, features)
    assert not is_refused(state_rules(tmp_path, static_codes=("WEEKS",)), features)


@pytest.mark.parametrize(("survivor_codes", "death_code", "rare_code"), [((1, 3, 6), 20, 50), ((0,), 1, 2)])
def test_a_discharge_status_with_a_rare_code_and_an_entry_error_is_refused(
    tmp_path, survivor_codes, death_code, rare_code
):
    is_positive = np.arange(1000) >= 860
    values = np.where(is_positive, death_code, np.resize(survivor_codes, 1000)).astype(float)
    values[:5], values[5] = rare_code, death_code
    labels = create_labels([(s, NOW, bool(label)) for s, label in enumerate(is_positive)])
    assert is_refused(tmp_path, write_static_code(tmp_path, dict(enumerate(values)), {"death": labels}))


@pytest.mark.parametrize("infant_count", [0, 40, len(SUBJECTS)])
def test_an_outcome_that_is_dated_at_the_birth_is_refused_also_for_infants(tmp_path, infant_count):
    birth_times = [subtract_hours(5 if subject < infant_count else 500_005) for subject in SUBJECTS]
    events = [(s, birth_times[s], "MEDS_BIRTH", None) for s in SUBJECTS]
    events += [(s, birth_times[s], "X", None) for s in SUBJECTS if IS_POSITIVE[s]]
    write_meds(tmp_path, events, DEATH)
    features = [FeatureSpec(code="X"), FeatureSpec(code="MEDS_BIRTH")]
    with pytest.raises(DataMismatchError, match="gives the labels"):
        load_features(tmp_path, features)
