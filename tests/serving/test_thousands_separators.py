"""A request's texts are read as an import of the same rows reads them."""

import pytest

import mtfed
from tests.serving.servers import run_server
from tests.serving.test_same_reading import predict_patient, score_patient
from tests.support.commands import invoke_successfully
from tests.support.models import LACTATE

TIME, PREDICTION_TIME = "2024-06-03T09:43:00", "2024-06-03T10:30:00"


@pytest.mark.parametrize("text", ["12000 copies/mL", "12,000 copies/mL", "1,250"])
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


async def test_an_ambiguous_text_is_refused_under_each_code_that_the_model_reads(trained_exports, tmp_path):
    (tmp_path / "events.csv").write_text(f"subject_id,time,code,numeric_value\n1,{TIME},LAC,2\n")
    (tmp_path / "mapping.csv").write_text(f"local_code,code\nLAC,{LACTATE}\nGAS//Arterial,{LACTATE}\n")
    options = ("--output-directory", tmp_path / "meds", "--mapping", tmp_path / "mapping.csv")
    invoke_successfully("data", "import", tmp_path / "events.csv", *options)
    async with run_server(
        tmp_path / "log", trained_exports[0], "--data-directory", tmp_path / "meds"
    ) as server:
        for code, modifier, is_read in [
            (LACTATE.lower(), None, True),
            ("LAC", None, True),
            ("GAS", " Arterial", True),
            ("GAS", "Venous", False),
        ]:
            events = [
                {"time": TIME, "code": "VIRAL_LOAD", "text_value": "12,000"},
                {"time": TIME, "code": code, "modifier": modifier, "text_value": "1,250"},
            ]
            assert (
                "line 2: '1,250' is ambiguous" in await score_patient(server, events, PREDICTION_TIME)
            ) == is_read
