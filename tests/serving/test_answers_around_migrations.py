"""What a version is served around a migration, all as real processes."""

import asyncio
from datetime import datetime, timedelta
from pathlib import Path

import numpy as np
import polars as pl
import pytest

from mtfed.site.schema_history import read_schema_history
from tests.serving import test_one_patient
from tests.serving.servers import list_predictions, run_server
from tests.serving.test_one_patient import (
    FEATURES,
    OPTIONS,
    PREDICTION_TIME,
    STATE,
    TIME,
    has_no_warnings,
    run_command,
    run_site,
    train_until,
    write_text,
)
from tests.serving.test_one_patient import coordinator as coordinator
from tests.site.federation import wait_until
from tests.site.test_export import wait_for_retention

MAPPING_PATH, HEADER = "meds/metadata/code_mapping.csv", "local_code,unit,code,factor,verified\n"


def create_request(code, value, unit=None):
    events = [{"time": TIME, "code": code, "numeric_value": value, "unit": unit}]
    return {"prediction_time": PREDICTION_TIME, "events": events}


async def score_after_reload(server, request, path, text):
    """Write `text`, and return the answer once the server has reloaded and checked the mapping."""
    count = server.log_path.read_text().count("serving version")
    write_text(path, text)
    await wait_until(lambda: server.log_path.read_text().count("serving version") > count)
    for _ in range(30):  # A check that fails leaves its warning.
        if not (answer := await server.score_patient(request))["warnings"]:
            break
        await asyncio.sleep(1)
    return answer


@pytest.mark.parametrize(
    "line",
    [
        pytest.param("LACTATE,mmol/L,LACTATE,9,", id="control"),
        pytest.param("LACTATE,mmol/L,LACTATE_BLOOD,1,", id="renamed"),
        pytest.param("LACTATE,mmol/L,LACTATE,9,yes", id="verified"),
    ],
)
async def test_a_line_for_a_coming_migration_changes_no_answer(coordinator, line):
    if line.endswith("yes"):  # The site's case mix has always needed the mark.
        write_text(MAPPING_PATH, f"{HEADER}LACTATE,mmol/L,LACTATE,1,yes\n")
    await run_command("site", "approve", *OPTIONS)
    request = create_request("LACTATE", 6.0, "mmol/L")
    async with run_server(Path("serve.log"), *OPTIONS, "--require-approval") as server:
        await server.wait_for_version(4)
        before = await server.score_patient(request)
        after = await score_after_reload(server, request, MAPPING_PATH, f"{HEADER}{line}\n")
    assert list_predictions(after) == pytest.approx(list_predictions(before), rel=1e-5), str(after)


async def test_a_withheld_factor_applies_once_the_record_is_deleted(coordinator):
    await run_command("site", "approve", *OPTIONS)
    async with run_server(Path("serve.log"), *OPTIONS, "--require-approval") as server:
        await server.wait_for_version(4)
        expected = await server.score_patient(create_request("LACTATE", 4.5))
        request, mapping = create_request("LACTATE", 1.5), f"{HEADER}LACTATE,,LACTATE,3,yes\n"
        assert (await score_after_reload(server, request, MAPPING_PATH, mapping))["warnings"]
        STATE.schema_history_path.unlink()
        await wait_until(lambda: has_no_warnings(server))
        answer = await server.score_patient(request)
    assert list_predictions(answer) == pytest.approx(list_predictions(expected), rel=1e-5)


def write_skewed_events(path, subject_ids):
    """LACTATE is in mg/dL, with a std just above its mean."""
    generator, rows = np.random.default_rng(0), []
    for subject_id in subject_ids:
        start = datetime(2024, 1, 1, 8, 13) + timedelta(days=subject_id % 100)
        lactate = generator.lognormal(2.8, 0.9)
        events = [(0, "HOSPITAL_ADMISSION", None, None), (2, "LACTATE", lactate, "mg/dL")]
        events.append((4, "HR", generator.normal(86, 17), None))
        if generator.logistic() < lactate / 12 - 3:
            events.append((24 * 5, "MEDS_DEATH", None, None))
        rows += [(subject_id, start + timedelta(hours=hours), *fields) for hours, *fields in events]
    columns = ["subject_id", "time", "code", "numeric_value", "unit"]
    pl.DataFrame(rows, columns, orient="row").write_csv(path, float_precision=2)


@pytest.fixture
def skewed_cohort(monkeypatch):
    monkeypatch.setattr(test_one_patient, "write_events", write_skewed_events)
    monkeypatch.setattr(
        test_one_patient, "FEATURES", "code,mean,std,unit\nHR,86,17,/min\nLACTATE,24.7,27.6,mg/dL\n"
    )


@pytest.mark.parametrize("factor", [0.05, 0.111])
async def test_a_factor_for_a_coming_migration_changes_no_answer(skewed_cohort, coordinator, factor):
    await run_command("site", "approve", *OPTIONS)
    request = create_request("LACTATE", 70.0, "mg/dL")
    async with run_server(Path("serve.log"), *OPTIONS, "--require-approval") as server:
        await server.wait_for_version(4)
        before = await server.score_patient(request)
        mapping = f"{HEADER}LACTATE,mg/dL,LACTATE,{factor},\n"
        after = await score_after_reload(server, request, MAPPING_PATH, mapping)
    assert list_predictions(after) == pytest.approx(list_predictions(before), rel=1e-5), str(after)


@pytest.mark.parametrize("has_line", [True, False])
async def test_a_migrated_version_gets_no_value_in_the_former_unit(coordinator, has_line):
    request = create_request("CREATININE", 5.0)
    async with run_server(Path("serve.log"), *OPTIONS, "--shared") as server, run_site():
        await server.wait_for_version(4)
        before = await server.score_patient(request)
        write_text("features.csv", FEATURES.replace("1.3,1.2,mg/dL", "114.92,106.08,umol/L"))
        await train_until(5)  # The migration itself, which preserves the outputs.
        if has_line:
            write_text(MAPPING_PATH, f"{HEADER}CREATININE,,CREATININE,88.4,\n")
        await run_command("admin", "tag", "clinical", 5, "--move")
        await wait_for_retention(STATE, "tagged", 5)
        await asyncio.sleep(20)
        status, after = await server.send_request("/v1/score", request)
    assert status in ((200,) if has_line else (200, 422)), str(after)
    if status == 200:
        assert list_predictions(after) == pytest.approx(list_predictions(before), rel=1e-3), str(after)


@pytest.fixture
def wide_schema(monkeypatch):
    """HR has no unit, and outliers have inflated its std."""
    monkeypatch.setattr(test_one_patient, "FEATURES", FEATURES.replace("HR,86,17,/min", "HR,86,60,"))


@pytest.mark.parametrize("std", [25, 17])
async def test_a_corrected_std_refuses_no_request(wide_schema, coordinator, std):
    await check_corrected_scaling(f"HR,86,{std},")


@pytest.fixture
def high_schema(monkeypatch):
    """HR has no unit, and one factor would explain the correction of both its mean and its std."""
    monkeypatch.setattr(test_one_patient, "FEATURES", FEATURES.replace("HR,86,17,/min", "HR,140,45,"))


async def test_a_corrected_mean_refuses_no_request(high_schema, coordinator):
    await check_corrected_scaling("HR,86,17,")


async def check_corrected_scaling(row):
    await run_command("site", "approve", *OPTIONS)
    request = create_request("HR", 130.0)
    async with run_server(Path("serve.log"), *OPTIONS, "--require-approval") as server, run_site():
        await server.wait_for_version(4)
        before = await server.score_patient(request)
        write_text("features.csv", FEATURES.replace("HR,86,17,/min", row))
        await train_until(7)
        await wait_until(lambda: len(read_schema_history(STATE).accepted) == 2)
        await asyncio.sleep(5)
        after = await server.score_patient(request)
    assert list_predictions(after) == pytest.approx(list_predictions(before), rel=1e-5)
