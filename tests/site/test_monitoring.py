"""`mtfed site monitor`, on a year of admissions whose last month has one defect."""

import asyncio
import json
import shutil
from datetime import datetime, timedelta

import numpy as np
import polars as pl
import pytest

from mtfed.data.meds.reader import MedsReader
from mtfed.model.inference.input_drift import convert_end_time
from mtfed.protocol.errors import DataError
from mtfed.site.commands.served_model import get_export_directory
from tests.data.samples import create_labels, state_rules, write_meds
from tests.data.standard_records import ImportTarget
from tests.site.federation import CODES, TASKS
from tests.site.test_export import wait_for_retention
from tests.support.commands import invoke_command
from tests.support.exports import create_patients
from tests.support.models import CLASSES, write_mixed_cohort

SUBJECT_COUNT, RECENT_COUNT = 4680, 360
END_TIME = datetime(2024, 6, 1)
IS_RECENT, CODE, VALUE = pl.col("subject_id") < RECENT_COUNT, pl.col("code"), pl.col("numeric_value")


def write_admissions(directory, *, seed=0, recent_logit=-1.0, **columns):
    """A subject arrives every two hours. `columns` replace those of the last 30 days' events."""
    generator = np.random.default_rng(seed)
    times = [END_TIME - timedelta(hours=2 * index) for index in range(SUBJECT_COUNT)]
    values = generator.normal(size=(SUBJECT_COUNT, len(CODES)))
    logits = values.sum(axis=1) + np.where(np.arange(SUBJECT_COUNT) < RECENT_COUNT, recent_logit, -1)
    labels = (generator.logistic(size=SUBJECT_COUNT) < logits).tolist()
    events = pl.DataFrame(
        {
            "subject_id": range(SUBJECT_COUNT),
            "time": times,
            "code": [CODES] * SUBJECT_COUNT,
            "numeric_value": values.tolist(),
        }
    ).explode("code", "numeric_value", empty_as_null=False)
    events = events.with_columns(
        pl.when(IS_RECENT).then(value).otherwise(name).alias(name) for name, value in columns.items()
    )
    rows = create_labels(list(zip(range(SUBJECT_COUNT), times, labels, strict=True)))
    write_meds(directory, events, dict(zip(TASKS, (rows.head(-720), rows), strict=True)))


async def test_each_defect_is_a_finding_and_chance_is_none(start_federation, tmp_path):
    async def run_monitor(*options, **changes):
        await asyncio.to_thread(write_admissions, tmp_path / "alpha-data", **changes)
        return await asyncio.to_thread(
            invoke_command, "site", "monitor", "--state-directory", state.directory, *options
        )

    async def list_findings(*options, **changes):
        result = await run_monitor("--json", *options, **changes)
        report = json.loads(result.stdout)
        findings, counts = (
            report["findings"],
            [task["earlier"]["row_count"] for task in report["tasks"].values()],
        )
        assert counts[1] - counts[0] == 720  # A task has only its own rows.
        assert result.exit_code == (3 if findings else 0)
        return "\n".join(findings)

    write_admissions(tmp_path / "alpha-data")
    federation = await start_federation(last_version=6)
    state = await federation.enroll_site()
    federation.start_site(state)
    await wait_for_retention(state, "installed", 6)
    await federation.stop_site(state)
    request_count = len(federation.proxy.exchanges)

    for seed in range(1, 6):
        assert not await list_findings(seed=seed)
    renamed = await list_findings(code=CODE.replace("lactate", "lactate_poc"))
    assert "code lactate: 0.0% of the subjects have it, down from 100.0%" in renamed
    assert "code lactate_poc, which the model does not read:" in renamed
    assert "usable value" not in renamed
    findings = await list_findings(numeric_value=pl.when(CODE == "lactate").then(-9999).otherwise(VALUE))
    assert "code lactate: 0.0% of the subjects have a usable value, down from 100.0%" in findings
    assert findings.count("code ") == 1
    shifted = VALUE + 2 * (CODE == "creatinine")
    findings = await list_findings("--threshold", "sepsis=0.5", numeric_value=shifted)
    for text in (
        "code creatinine: the mean value",
        "task sepsis: the mean prediction has",
        "task sepsis: the alert rate",
    ):
        assert text in findings
    assert "heart_rate" not in findings
    assert not await list_findings("--until", "2024-05-02", numeric_value=shifted)
    findings = await list_findings(recent_logit=1.0)
    assert [line.count("where the mean label is") for line in findings.splitlines()] == [1, 1]

    result = await run_monitor("--window", "4w", recent_logit=1.0)
    assert "2024-05-04 00:00 to 2024-06-01 00:00" in result.stdout and "Findings: 2." in result.stdout
    with pytest.raises(DataError, match="--until has a UTC offset"):
        await run_monitor("--until", "2024-05-02T20:00:00-04:00")
    assert (await run_monitor("--window", "30")).exit_code == 2
    with pytest.raises(DataError, match="change --window or --until"):
        await run_monitor("--window", "6h")
    assert len(federation.proxy.exchanges) == request_count


async def test_each_class_and_horizon_is_monitored(start_federation, mixed_export, tmp_path):
    # Unlike in training, no stay is of medium length.
    write_mixed_cohort(tmp_path / "alpha-data", create_patients(1000, seed=1), long_days=3)
    state = await (await start_federation()).enroll_site()
    shutil.copytree(mixed_export, get_export_directory(state, "clinical", "shared"))
    options = (
        "--tag",
        "clinical",
        "--window",
        "12w",
        "--until",
        "2022-12-31",
        "--threshold",
        "discharge.3d=0.2",
    )
    result = await asyncio.to_thread(
        invoke_command, "site", "monitor", "--state-directory", state.directory, *options, "--json"
    )
    report = json.loads(result.stdout)
    recent = {name: task["recent"] for name, task in report["tasks"].items()}
    assert len(recent) == 9 and report["tasks"]["discharge.3d"]["threshold"] == 0.2
    for task in ("class", "grade"):
        for mean in ("prediction", "label"):
            assert sum(recent[f"{task}.{name}"][mean]["value"] for name in CLASSES) == pytest.approx(1)
        assert any(
            item.startswith(f"task {task}.long: the mean prediction is") for item in report["findings"]
        )
    assert recent["discharge.3d"]["prediction"]["value"] < recent["discharge.5d"]["prediction"]["value"]
    assert recent["discharge.3d"]["label"] is None  # Recent rows would have only their early outcomes.
    assert result.exit_code == 3 and not any("has changed" in item for item in report["findings"])


@pytest.mark.parametrize(
    ("offset", "zone", "end_time", "expected"),
    [
        ("-04:00", None, "2024-06-28T20:00-04:00", "2024-06-29T00:00"),
        ("-04:00", None, "2024-06-28T20:00Z", "2024-06-28T20:00"),
        ("+08:00", None, "2024-06-28T20:00", "2024-06-28T12:00"),
        ("Z", "America/New_York", "2024-03-10T12:00", "2024-03-10T16:00"),
        ("", "America/New_York", "2024-06-28T20:00Z", "2024-06-28T16:00"),
        ("", "America/New_York", "2024-06-28T20:00", "2024-06-28T20:00"),
        ("", None, "2024-06-28T20:00", "2024-06-28T20:00"),
    ],
)
def test_the_windows_end_is_converted_to_the_clock_of_the_events(tmp_path, offset, zone, end_time, expected):
    target = ImportTarget(tmp_path)
    target.import_text(f"subject_id,time,code\n1,2024-06-01T09:30:00{offset},HR\n")
    if zone:
        state_rules(target.directory, time_zone=zone)
    actual = convert_end_time(MedsReader(target.directory), datetime.fromisoformat(end_time))
    assert actual == datetime.fromisoformat(expected)
