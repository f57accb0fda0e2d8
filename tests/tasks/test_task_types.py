"""The labels, predictions and metrics of the multiclass, ordinal and time-to-event types."""

import msgspec
import numpy as np
import polars as pl
import pytest
from scipy.special import logit
from sklearn.metrics import roc_auc_score

from mtfed.data.meds.reader import MedsReader
from mtfed.protocol.errors import DataError
from mtfed.protocol.learning import TaskSettings
from mtfed.tasks import create_task_type
from mtfed.tasks.metrics import compute_concordance
from mtfed.tasks.time_to_event import decode_labels, encode_labels

CLASSES = ("none", "mild", "severe")
MULTICLASS, ORDINAL = (
    create_task_type(TaskSettings(type=name, classes=CLASSES)) for name in ("multiclass", "ordinal")
)
SURVIVAL = create_task_type(TaskSettings(type="time_to_event", horizons_days=(7, 30)))


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"type": "ordinal"}, "needs `classes`"),
        ({"type": "binary", "classes": CLASSES}, "cannot have `classes`"),
        ({"type": "multiclass", "classes": ["a", "b", "a"]}, "must be distinct"),
        ({"type": "multiclass", "classes": ["a", "b"]}, "length >= 3"),
        ({"type": "time_to_event"}, "needs `horizons_days`"),
        ({"type": "time_to_event", "horizons_days": [30, 7]}, "must increase"),
    ],
)
def test_incomplete_settings_are_refused(fields, message):
    with pytest.raises(msgspec.ValidationError, match=message):
        msgspec.convert(fields, TaskSettings)


@pytest.mark.parametrize("task_type", [MULTICLASS, ORDINAL])
def test_any_outputs_give_a_distribution_over_the_classes(task_type):
    outputs = np.random.default_rng(0).standard_cauchy((500, task_type.output_count)).astype(np.float32)
    probabilities = task_type.convert_outputs(np.r_[outputs, np.full_like(outputs[:1], -1e4)])
    assert probabilities.shape == (501, 3) and probabilities.min() >= 0
    assert probabilities.sum(1) == pytest.approx(1)


@pytest.mark.parametrize("task_type", [MULTICLASS, ORDINAL])
def test_the_outputs_prevalences_predict_those_of_the_classes(task_type):
    labels = np.array([0, 0, 0, 0, 0, 1, 1, 1, 2, 2, np.nan, 3], np.float32)
    outputs = logit([[np.nanmean(part) for part in task_type.split_labels(labels)]])
    assert task_type.convert_outputs(outputs)[0] == pytest.approx([0.5, 0.3, 0.2])
    assert "1 of its labels are above 2" in task_type.describe_invalid_labels(labels)


def test_a_multiclass_score_is_the_macro_auroc():
    generator = np.random.default_rng(0)
    labels = generator.integers(3, size=300).astype(np.float32)
    outputs = generator.normal(np.eye(3)[labels.astype(int)])
    expected = roc_auc_score(labels, MULTICLASS.convert_outputs(outputs), multi_class="ovr")
    assert MULTICLASS.compute_metrics(outputs, labels).auroc == pytest.approx(expected)


def test_censoring_does_not_bias_the_risks():
    generator = np.random.default_rng(0)
    times, ends = generator.exponential(50, 200_000), generator.uniform(0, 60, 200_000)
    labels = encode_labels(np.minimum(times, ends), times <= ends)
    outputs = logit([[np.nanmean(part) for part in SURVIVAL.split_labels(labels)]])
    assert SURVIVAL.convert_outputs(outputs)[0] == pytest.approx(
        1 - np.exp(-np.array([7, 30]) / 50), rel=0.02
    )


@pytest.mark.parametrize("shape", [0.4, 1, 2])
@pytest.mark.parametrize("risk", [0.1, 0.7])
@pytest.mark.parametrize("censoring", ["exponential", "halfway", "at_the_start"])
def test_any_censoring_and_any_hazard_give_the_true_risks(censoring, risk, shape):
    generator, count = np.random.default_rng(0), 400_000
    times = 30 * (generator.exponential(size=count) / -np.log1p(-risk)) ** (1 / shape)
    ends = {
        "exponential": generator.exponential(10, count),
        "halfway": generator.choice([15, 40], count, p=[0.8, 0.2]),
        "at_the_start": generator.choice([1, 8, 40], count, p=[0.4, 0.4, 0.2]),
    }[censoring]
    labels = encode_labels(np.minimum(times, ends), times <= ends)
    outputs = logit([[np.nanmean(part) for part in SURVIVAL.split_labels(labels)]])
    expected = 1 - (1 - risk) ** (np.array([7 / 30, 1]) ** shape)
    assert SURVIVAL.convert_outputs(outputs)[0] == pytest.approx(expected, rel=0.05)


def test_resamples_share_one_fit_of_the_survivor_weights(monkeypatch):
    generator = np.random.default_rng(0)
    times, ends = generator.exponential(50, 500), generator.uniform(0, 60, 500)
    labels, outputs = encode_labels(np.minimum(times, ends), times <= ends), generator.normal(-2, 1, (500, 2))
    expected, score_rows = (
        SURVIVAL.compute_metrics(outputs, labels),
        SURVIVAL.create_resample_scorer(outputs, labels),
    )
    monkeypatch.delattr("mtfed.tasks.time_to_event.estimate_survivor_weights")
    assert score_rows(np.arange(500)) == expected
    assert score_rows(generator.integers(500, size=500)) != expected


def test_a_site_alone_has_no_label_for_an_interval_whose_end_it_never_sees():
    labels = encode_labels(np.array([3, 10, 15, 15]), np.array([1, 1, 0, 0], bool))
    np.testing.assert_array_equal(SURVIVAL.split_labels(labels), [[1, 0, 0, 0], [np.nan] * 4])


def test_durations_at_0_and_at_a_horizon_belong_to_the_earlier_interval():
    labels = encode_labels(np.array([0, 0, 7, 7, 30, 31]), np.array([1, 0, 1, 0, 0, 1], bool))
    expected = [[1, np.nan, 1, 0, 0, 0], [np.nan, np.nan, np.nan, np.nan, 0, 0]]
    np.testing.assert_array_equal(SURVIVAL.split_labels(labels), expected)
    np.testing.assert_array_equal(SURVIVAL.list_outcomes(labels)[1], [1, np.nan, 1, np.nan, 0, 0])


def test_the_concordance_counts_every_comparable_pair():
    generator = np.random.default_rng(0)
    for _ in range(20):
        durations, scores = generator.integers(12, size=(2, 60)).astype(float)
        is_observed = generator.random(60) < 0.6
        outlasts = (durations[:, None] < durations) | ((durations[:, None] == durations) & ~is_observed)
        signs = np.sign(scores[:, None] - scores)[is_observed[:, None] & outlasts]
        assert compute_concordance(scores, durations, is_observed) == pytest.approx(0.5 + signs.mean() / 2)
    assert compute_concordance(scores, durations, np.zeros(60, bool)) is None


def read_labels(directory, task_type, **columns):
    (directory / "labels" / "task").mkdir(parents=True)
    table = pl.DataFrame(columns).with_columns(
        subject_id=pl.int_range(pl.len()), prediction_time=pl.datetime(2020, 1, 1, 8)
    )
    table.write_parquet(directory / "labels" / "task" / "0.parquet")
    (directory / "data").mkdir()
    table.select("subject_id", time="prediction_time", code=pl.lit("HR")).write_parquet(
        directory / "data/0.parquet"
    )
    return MedsReader(directory).read_labels("task", task_type)["label"].to_numpy()


def test_a_label_file_gives_durations_and_their_censoring(tmp_path):
    labels = read_labels(
        tmp_path, "time_to_event", float_value=[0.0, 2.5, None], boolean_value=[False, True, None]
    )
    np.testing.assert_array_equal(decode_labels(labels), [[0, 2.5], [False, True]])


@pytest.mark.parametrize(
    ("task_type", "columns", "message"),
    [
        ("time_to_event", {"float_value": [1.0]}, "boolean_value"),
        ("time_to_event", {"float_value": [1.0, 2.0], "boolean_value": [True, None]}, "1 durations lack"),
        (
            "time_to_event",
            {"float_value": [-1.0], "boolean_value": [True]},
            "-1 is not a time_to_event label",
        ),
        ("ordinal", {"float_value": [1.5]}, "1.5 is not a.* ordinal label"),
        ("multiclass", {"integer_value": [-1]}, "-1 is not a multiclass label"),
    ],
)
def test_invalid_labels_are_refused(tmp_path, task_type, columns, message):
    with pytest.raises(DataError, match=message):
        read_labels(tmp_path, task_type, **columns)
