"""Served answers after a mapping line names a code that the schema lacks."""

import asyncio
import json
from dataclasses import replace
from pathlib import Path

import polars as pl
import pytest

import mtfed
from mtfed.model.inference.prediction import Predictor
from tests.serving.servers import list_predictions, run_server
from tests.serving.test_one_patient import (
    FEATURES,
    FEDERATION,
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
from tests.site.test_privacy import set_policy
from tests.support.commands import invoke_successfully

MAPPING_PATH, HEADER = "meds/metadata/code_mapping.csv", "local_code,unit,code,factor\n"


def create_request(*events):
    return {"prediction_time": PREDICTION_TIME, "events": [{"time": TIME} | event for event in events]}


@pytest.mark.parametrize("target", ["", "LACTATE_CSF"])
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


@pytest.mark.filterwarnings("ignore::mtfed.protocol.errors.StaleHeadWarning")
@pytest.mark.parametrize(
    ("line", "trained_values"),
    [("LACTATE,,LACTATE_CSF,", {}), ("LACTATE,,LACTATE,0.5", {"LACTATE": 4.5})],
    ids=["target", "factor"],
)
async def test_each_version_keeps_the_lines_of_its_training(coordinator, line, trained_values):
    """Versions 4 and 7 have one schema. The later migration adds the line's target."""

    async def check_versions():
        for tag, values in (("clinical", {"LACTATE": 9.0}), ("later", trained_values)):
            options = ("--tag", tag, *OPTIONS[2:], "--output-directory")
            await run_command("site", "export", *options, "adapted")
            events = pl.DataFrame({"time": TIME, "code": ["HR", "LACTATE"], "numeric_value": [90.0, 9.0]})
            adapted = mtfed.load_model("adapted")
            actual = adapted.score(events, PREDICTION_TIME)["prediction"][0]
            unmapped = Predictor(replace(adapted.export, rules=None))
            events = pl.DataFrame(
                {"time": TIME, "code": ["HR", *values], "numeric_value": [90.0, *values.values()]}
            )
            assert actual == pytest.approx(
                unmapped.score(events, PREDICTION_TIME)["prediction"][0], rel=1e-5
            ), tag

    write_text(MAPPING_PATH, f"{HEADER}{line}\n")
    async with run_site():
        await train_until(7)
        await run_command("admin", "tag", "later", 7)
        await wait_for_retention(STATE, "tagged", 7)
        await check_versions()
        write_text("features.csv", FEATURES + "LACTATE_CSF,2.3,1.9,mmol/L\n")
        await train_until(10)
        await check_versions()


async def test_the_federation_evaluates_a_version_with_the_lines_of_its_training(coordinator):
    async def evaluate_version():
        options = "--tag", "clinical", "--refresh", "--json"
        result = await asyncio.to_thread(invoke_successfully, "admin", "evaluate", *options)
        return json.loads(result.stdout)["tasks"]["mortality"]["held_out"]["mortality"]

    set_policy(STATE, minimum_subject_count=0)  # Without noise, equal inputs give equal figures.
    write_text("federation.toml", FEDERATION.format(10_000))
    await run_command("admin", "apply", "federation.toml")
    async with run_site():
        expected = await evaluate_version()
    write_text(MAPPING_PATH, f"{HEADER}LACTATE,,LACTATE_BLOOD,\n")
    async with run_site():
        assert "auroc" in expected["metrics"] and await evaluate_version() == expected
