"""Wrong answers of `serve`, `evaluate --by` and `recalibrate`, and outputs that a power loss removes."""

import json
import os
import warnings
from dataclasses import replace
from datetime import datetime, timedelta

import polars as pl
import pytest

import mtfed
from mtfed.data.dataset import load_site_dataset
from mtfed.data.labels.scale import find_misscaled_tasks
from mtfed.model.inference.subgroups import Grouping
from tests.data.samples import write_parquet
from tests.learning.linear_sites import create_rows
from tests.serving.servers import list_predictions, run_server
from tests.site.test_power_loss import FlushedDisk
from tests.support.commands import invoke_successfully
from tests.support.exports import create_patients
from tests.support.models import LACTATE, MIXED_TASKS, write_cohort, write_mixed_cohort


def test_a_site_leaves_out_durations_that_are_stated_in_hours(mixed_export, tmp_path):
    directory = write_mixed_cohort(tmp_path, create_patients(100))
    path = directory / "labels/discharge/0.parquet"
    write_parquet(path, (labels := pl.read_parquet(path)).with_columns(pl.col("float_value") * 24))
    path.with_name("unit.txt").write_text("hours\n")
    features, tasks = (
        mtfed.load_model(mixed_export).export.definition.features,
        {"discharge": MIXED_TASKS["discharge"]},
    )
    dataset = load_site_dataset(directory, features=features, tasks=tasks).training
    is_converted = dataset.labels["discharge"].max() <= labels["float_value"].max() + 1
    assert is_converted or "discharge" in find_misscaled_tasks(dataset, tasks)


async def test_a_time_without_separators_is_read_correctly_or_refused(trained_exports, tmp_path):
    def create_request(time):
        event = {"time": time, "code": LACTATE, "numeric_value": 4}
        return {"prediction_time": "2024-03-02T08:00:00+08:00", "events": [event]}

    async with run_server(tmp_path / "log", trained_exports[0]) as server:
        expected = await server.score_patient(create_request("2024-03-02T10:15:00+08:00"))
        status, answer = await server.send_request("/v1/score", create_request("20240302101500+0800"))
    assert status == 400 or list_predictions(answer) == list_predictions(expected)


@pytest.mark.parametrize("command", ["predict", "recalibrate"])
def test_a_confirmed_output_survives_a_power_loss(trained_exports, tmp_path, monkeypatch, command):
    directory, disk = write_cohort(tmp_path / "meds", create_patients(100)), FlushedDisk()
    monkeypatch.setattr(os, "fsync", disk.flush_descriptor)
    try:
        invoke_successfully(command, trained_exports[0], directory, "--output-directory", tmp_path / "output")
        disk.copy_directory(tmp_path / "output", tmp_path / "flushed")
    finally:
        for descriptor in disk.descriptors.values():
            os.close(descriptor)
    expected, flushed = (
        {path.name for path in (tmp_path / name).glob("[!.]*")} for name in ("output", "flushed")
    )
    assert flushed == expected


@pytest.mark.parametrize(
    ("argument", "texts", "expected"),
    [
        ("BP=140", ["160/90", "120/80"], ["under 140", "from 140"]),
        ("DIABETES", ["1", "0", "yes", "no"], ["0", "1"]),
        ("TITER=10", ["40", "negative", "<5", "hemolyzed"], ["under 10", "from 10", "HEMOLYZED", "NEGATIVE"]),
        ("WARD", ["east", "west"], ["EAST", "WEST"]),
    ],
)
def test_each_row_is_in_the_group_of_its_result(trained_exports, tmp_path, argument, texts, expected):
    directory = write_cohort(tmp_path / "meds", patients := create_patients(40))
    lines = [
        f"{patient.identifier},{patient.stays[0].start + timedelta(minutes=1)},{argument.partition('=')[0]},"
        f"{texts[index % len(texts)]}"
        for index, patient in enumerate(patients)
    ]
    (path := tmp_path / "events.csv").write_text(
        "\n".join(["subject_id,time,code,numeric_value", *lines, ""])
    )
    invoke_successfully("data", "import", path, "--append", "--output-directory", directory)
    result = invoke_successfully("evaluate", trained_exports[0], directory, "--by", argument, "--json")
    groups = json.loads(result.stdout)["subgroups"][argument]["death"]
    counts = [(name, group["subject_count"]) for name, group in groups.items()]
    assert counts == [(name, len(patients) // len(expected)) for name in expected]


def predict_recalibrated(export, tmp_path, task, **cohort_options):
    directory = write_mixed_cohort(tmp_path / "meds", create_patients(300, seed=1), **cohort_options)
    with warnings.catch_warnings(action="ignore"):
        mtfed.load_model(export).recalibrate(directory, tmp_path / "model", tasks=[task])
        return mtfed.load_model(tmp_path / "model").predict(directory, tasks=[task])


def test_a_recalibrated_multiclass_head_predicts_each_class_frequency(mixed_export, tmp_path):
    rows = predict_recalibrated(mixed_export, tmp_path, "class", long_days=3.5)
    means = rows.group_by("task").agg(pl.mean("prediction", "label"))
    assert means["prediction"].to_list() == pytest.approx(means["label"].to_list(), rel=0.005)


def test_a_recalibrated_ordinal_head_predicts_each_class_frequency(mixed_export, tmp_path):
    rows = predict_recalibrated(mixed_export, tmp_path, "grade")
    means = rows.group_by("task").agg(pl.mean("prediction", "label"))
    assert means["prediction"].to_list() == pytest.approx(means["label"].to_list(), abs=0.01)


def test_a_class_without_subjects_does_not_saturate_the_others(mixed_export, tmp_path):
    rows = predict_recalibrated(mixed_export, tmp_path, "class", long_days=1000)
    assert rows.filter(task="class.short")["prediction"].max() > 0.6


@pytest.mark.parametrize(
    "list_events",
    [
        lambda index, value: [("K//UNK" if index < 3 else "K//mmol/L", value)],
        lambda index, value: [("K//mmol/L" if index else "K", value)],
        lambda index, value: [("K", value), ("K//ORDERED", None), ("K//RECEIVED", None)],
        lambda index, value: [("K", value), (f"K//COMMENT {index}", None)],
    ],
    ids=["units", "one_bare_code", "later_events", "comments"],
)
def test_other_events_of_a_code_do_not_replace_its_numbers(list_events):
    dataset, grouping = create_rows(40, {}, seed=0), Grouping("K=4")
    rows = [
        (index, datetime(1969, 1, 1, hour), code, value)
        for index in range(40)
        for hour, (code, value) in enumerate(list_events(index, 3.5 + index % 2))
    ]
    events = pl.DataFrame(rows, ["subject_id", "time", "code", "numeric_value"], orient="row")
    grouping.observe_events(events.with_columns(pl.col("numeric_value").cast(pl.Float32), defect=None))
    dataset = replace(dataset, prediction_times=dataset.prediction_times.astype("M8[us]"))
    groups = {
        name: is_member.nonzero()[0].tolist() for name, is_member in grouping.list_groups(dataset).items()
    }
    assert groups == {"under 4": list(range(0, 40, 2)), "from 4": list(range(1, 40, 2))}
