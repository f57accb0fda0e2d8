"""`mtfed evaluate --by`, against evaluations of directories that have only one group."""

import json

import pytest

import mtfed
from mtfed.protocol.errors import ConfigurationError, DataError
from tests.support.commands import invoke_successfully
from tests.support.exports import create_patients
from tests.support.models import HEART_RATE, PREDICTION_DELAY, write_cohort

PATIENTS = create_patients(200, seed=1)


@pytest.fixture(scope="module")
def data_directory(tmp_path_factory):
    return write_cohort(tmp_path_factory.mktemp("meds"), PATIENTS)


def evaluate_groups(export_directory, data_directory, code, task="death"):
    result = invoke_successfully(
        "evaluate", export_directory, data_directory, "--by", code, "--task", task, "--json"
    )
    return json.loads(result.stdout)["subgroups"][code][task]


def test_a_category_has_the_metrics_of_its_subjects(trained_exports, data_directory, tmp_path):
    groups = evaluate_groups(trained_exports[0], data_directory, "gender")
    women = [patient for patient in PATIENTS if patient.is_female]
    expected = mtfed.load_model(trained_exports[0]).evaluate(write_cohort(tmp_path, women))["death"]
    assert list(groups) == ["F", "M"]
    assert (groups["F"]["subject_count"], groups["F"]["row_count"]) == (len(women), expected.row_count)
    auroc = groups["F"]["metrics"]["auroc"]
    assert (
        auroc["lower"] < auroc["value"] == pytest.approx(expected.auroc) and auroc["value"] < auroc["upper"]
    )
    text = invoke_successfully(
        "evaluate", trained_exports[0], data_directory, "--by", "GENDER", "--task", "death"
    ).stdout
    assert f"{auroc['value']:.3f} ({auroc['lower']:.3f}" in text


def test_a_number_is_the_last_one_at_the_prediction_time(trained_exports, data_directory):
    groups = evaluate_groups(trained_exports[0], data_directory, f"{HEART_RATE}=85,115")
    rates = [
        [
            value
            for code, time, value in stay.results
            if code in HEART_RATE and time <= stay.start + PREDICTION_DELAY
        ][-1]
        for patient in PATIENTS
        for stay in patient.stays
    ]
    assert {name: group["row_count"] for name, group in groups.items()} == {
        "under 85": sum(rate < 85 for rate in rates),
        "85 to under 115": sum(85 <= rate < 115 for rate in rates),
        "from 115": sum(rate >= 115 for rate in rates),
    }
    assert list(groups["from 115"]["metrics"]) == ["mean_label", "mean_prediction"]  # Too few subjects.


def test_births_are_grouped_by_the_quartiles_of_the_age(trained_exports, data_directory):
    groups = evaluate_groups(trained_exports[0], data_directory, "MEDS_BIRTH", task="stay")
    counts = [group["row_count"] for group in groups.values()]
    assert len(counts) == 4 and max(counts) < 1.3 * min(counts)
    assert 35 < float(next(iter(groups)).removeprefix("under ")) < 50


@pytest.mark.parametrize(
    ("code", "error", "message"),
    [
        ("RACE", DataError, "no subject has an event of code 'RACE'"),
        ("AGE=old", ConfigurationError, "CODE=50,75"),
    ],
)
def test_a_wrong_code_is_refused(trained_exports, data_directory, code, error, message):
    with pytest.raises(error, match=message):
        evaluate_groups(trained_exports[0], data_directory, code)
