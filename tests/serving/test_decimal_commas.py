"""A JSON number says nothing about the decimal mark of a request's texts."""

import pytest

from tests.serving.servers import run_server
from tests.serving.test_same_reading import score_patient
from tests.support.models import CREATININE, HEART_RATE, LACTATE

TIME, PREDICTION_TIME = "2024-06-03T09:43:00", "2024-06-03T10:30:00"
HEART_RATES = [80, 80.5]


def create_events(*results):
    return [
        {"time": TIME, "code": code, "text_value" if isinstance(value, str) else "numeric_value": value}
        for code, value in results
    ]


@pytest.mark.parametrize("heart_rate", HEART_RATES)
async def test_a_fractional_number_does_not_turn_a_decimal_comma_into_a_separator(
    trained_exports, tmp_path, heart_rate
):
    async with run_server(tmp_path / "log", trained_exports[0]) as server:
        expected, actual = [
            await score_patient(
                server, create_events((HEART_RATE, heart_rate), (LACTATE, value)), PREDICTION_TIME
            )
            for value in (1.25, "1,250")
        ]
    assert "ambiguous" in actual or actual == pytest.approx(expected, rel=1e-5)


@pytest.mark.parametrize("heart_rate", HEART_RATES)
async def test_a_fractional_number_refuses_no_texts_with_decimal_commas(
    trained_exports, tmp_path, heart_rate
):
    numbers = (HEART_RATE, heart_rate), (CREATININE, 1.5)
    texts = (
        (HEART_RATE, heart_rate),
        (CREATININE, "1,5"),
        ("URINE_DENSITY", "1,02"),
        ("URINE_DENSITY", "1,025"),
    )
    async with run_server(tmp_path / "log", trained_exports[0]) as server:
        expected, actual = [
            await score_patient(server, create_events(*results), PREDICTION_TIME)
            for results in (numbers, texts)
        ]
    assert actual == pytest.approx(expected, rel=1e-5)
