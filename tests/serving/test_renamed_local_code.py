"""Served answers after a mapping line names a code that the schema lacks."""

import asyncio
from pathlib import Path

import pytest

from tests.serving.servers import list_predictions, run_server
from tests.serving.test_one_patient import (
    FEATURES,
    OPTIONS,
    PREDICTION_TIME,
    STATE,
    TIME,
    run_command,
    run_site,
    train_until,
    write_text,
)
from tests.serving.test_one_patient import coordinator as coordinator
from tests.site.test_export import wait_for_retention
from tests.support.open_bugs import create_open_case

MAPPING_PATH, HEADER = "meds/metadata/code_mapping.csv", "local_code,unit,code,factor\n"


def create_request(*events):
    return {"prediction_time": PREDICTION_TIME, "events": [{"time": TIME} | event for event in events]}


@pytest.mark.parametrize(
    "target", ["", create_open_case("LACTATE_CSF", reason="the line equals one for a coming rename")]
)
async def test_a_version_trained_without_a_local_code_is_served_without_it(coordinator, target):
    write_text(MAPPING_PATH, f"{HEADER}LACTATE,,{target},\n")
    write_text("features.csv", FEATURES + "SODIUM,140,4,mmol/L\n")  # The migration starts a cycle.
    async with run_site():
        await train_until(9)
        await run_command("admin", "tag", "clinical", 9, "--move")
        await wait_for_retention(STATE, "tagged", 9)
    rate, lactate = {"code": "HR", "numeric_value": 90}, {"code": "LACTATE", "numeric_value": 9.0}
    async with run_server(Path("serve.log"), *OPTIONS) as server:
        await server.wait_for_version(9)
        await asyncio.sleep(5)
        expected = await server.score_patient(create_request(rate))
        actual = await server.score_patient(create_request(rate, lactate))
    assert list_predictions(actual) == pytest.approx(list_predictions(expected), rel=1e-5)
