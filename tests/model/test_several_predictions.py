"""`predict`, `score`, `recalibrate` and `evaluate --by` for tasks with classes or horizons."""

import numpy as np
import polars as pl
import pytest
from polars.testing import assert_frame_equal
from sklearn.metrics import roc_auc_score

import mtfed
from mtfed.model.inference.prediction_table import map_prediction_names
from mtfed.protocol.errors import ConfigurationError
from tests.support.exports import create_patients
from tests.support.models import CLASSES, MIXED_TASKS, read_subject_events, write_mixed_cohort


@pytest.fixture(scope="module")
def model(mixed_export):
    return mtfed.load_model(mixed_export)


def test_each_class_and_horizon_has_a_row_with_its_own_outcome(model, tmp_path):
    directory = write_mixed_cohort(tmp_path / "meds", create_patients(150, seed=1))
    rows = model.predict(directory, explain=2)
    key = ["subject_id", "prediction_time"]
    predictions, labels = (rows.pivot("task", index=key, values=name) for name in ("prediction", "label"))
    assert predictions.columns[2:] == [
        *(f"class.{name}" for name in CLASSES),
        "death",
        "discharge.3d",
        "discharge.5d",
        *(f"grade.{name}" for name in CLASSES),
    ]
    for table in (predictions, labels):
        for task in ("class", "grade"):
            np.testing.assert_allclose(table.select(f"^{task}.*$").sum_horizontal(), 1, rtol=1e-6)
    assert (predictions["discharge.3d"] < predictions["discharge.5d"]).all()
    assert labels["discharge.3d"].equals(labels["class.short"]) and labels["discharge.5d"].has_nulls()
    scores = [roc_auc_score(labels[f"class.{name}"], predictions[f"class.{name}"]) for name in CLASSES]
    metrics, groups = model.evaluate_subgroups(directory, ["HOSPITAL_ADMISSION"], tasks=["class"])
    assert (
        np.mean(scores) == pytest.approx(metrics["class"].auroc, abs=1e-3) and min(scores[0], scores[2]) > 0.7
    )
    assert groups["HOSPITAL_ADMISSION"]["class"]["present"].metrics["auroc"].value == metrics["class"].auroc
    assert [path.stem for path in model.write_predictions(rows, tmp_path / "output")] == [
        "predictions",
        "death",
    ]

    subject_id, time = rows.select(key).row(0)
    actual = model.score(read_subject_events(directory)[subject_id], time, explain=2)
    expected = rows.filter(subject_id=subject_id, prediction_time=time)
    assert_frame_equal(actual.drop("label"), expected.drop("label"), abs_tol=1e-6)


def test_each_output_is_recalibrated(model, tmp_path):
    directory = write_mixed_cohort(tmp_path / "meds", create_patients(300, seed=1), long_days=3.5)
    records = model.recalibrate(directory, tmp_path / "model", tasks=["grade"])
    assert list(records) == ["grade/0", "grade/1"] and records["grade/1"].offset > 0.5
    rows = mtfed.load_model(tmp_path / "model").predict(directory)
    assert rows["is_recalibrated"].equals(rows["task"].str.starts_with("grade"))
    means = rows.filter("is_recalibrated").group_by("task").agg(pl.mean("prediction", "label"))
    np.testing.assert_allclose(means["prediction"], means["label"], atol=0.01)


def test_a_class_that_has_the_name_of_another_task_is_refused():
    with pytest.raises(ConfigurationError, match=r"both predict 'class\.long'"):
        map_prediction_names(MIXED_TASKS | {"class.long": MIXED_TASKS["death"]})
