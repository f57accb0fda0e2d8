"""A request's texts are read as an import of the same rows reads them."""

import pytest

import mtfed
from tests.serving.servers import run_server
from tests.serving.test_same_reading import predict_patient, score_patient
from tests.support.models import LACTATE
from tests.support.open_bugs import create_open_case

TIME, PREDICTION_TIME = "2024-06-03T09:43:00", "2024-06-03T10:30:00"


@pytest.mark.parametrize(
    "text",
    [
        "12000 copies/mL",
        *(
            create_open_case(text, reason="an ambiguous text of an unread code is refused")
            for text in ("12,000 copies/mL", "1,250")
        ),
    ],
)
async def test_a_text_with_a_thousands_separator_is_not_refused(trained_exports, tmp_path, text):
    events = [
        {"time": TIME, "code": LACTATE, "numeric_value": 2.9},
        {"time": TIME, "code": "VIRAL_LOAD", "text_value": text},
    ]
    expected = predict_patient(mtfed.load_model(trained_exports[0]), tmp_path, events, PREDICTION_TIME)
    if isinstance(expected, str):
        raise RuntimeError(expected)
    async with run_server(tmp_path / "log", trained_exports[0]) as server:
        assert await score_patient(server, events, PREDICTION_TIME) == pytest.approx(expected, rel=1e-5)
