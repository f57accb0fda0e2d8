"""`mtfed serve MODEL`: its answers, its refusals, and the replacement of its export under load."""

import asyncio
import ssl
from datetime import timedelta, timezone

import pytest

import mtfed
from mtfed.admin.certificates import CertificateAuthority
from mtfed.model.inference.export import load_export, write_export
from mtfed.protocol.cluster import ReplicaAddress
from mtfed.protocol.errors import ConfigurationError
from mtfed.serving.messages import MAXIMUM_BODY_SIZE
from tests.serving.servers import list_predictions, run_server
from tests.site.federation import wait_until
from tests.support.commands import invoke_command
from tests.support.exports import create_patients
from tests.support.models import CREATININE, LACTATE, read_subject_events, write_cohort, write_mixed_cohort

TIME = "2024-06-01T12:00:00"
EVENT = {"time": "2024-06-01T09:15:00", "code": LACTATE, "numeric_value": 2.5}
TOKEN = "a-token-of-24-characters"


@pytest.fixture(scope="module")
def cohort(tmp_path_factory, trained_exports):
    """Return a request for each labelled row, and by version the predictions of `predict` for each."""
    directory = write_cohort(tmp_path_factory.mktemp("meds"), create_patients(30, seed=1))
    events, expected = read_subject_events(directory), {}
    for model in map(mtfed.load_model, trained_exports):
        rows = (
            model.predict(directory)
            .group_by("subject_id", "prediction_time", maintain_order=True)
            .agg("prediction")
        )
        expected[model.version] = [pytest.approx(values, rel=1e-5) for values in rows["prediction"].to_list()]
    return [
        {"prediction_time": time, "events": events[key].to_dicts()} for key, time, _ in rows.rows()
    ], expected


def create_request(*events, **fields):
    return {"prediction_time": TIME, "events": events} | fields


async def test_the_answers_equal_the_predictions_and_each_defect_is_refused(
    trained_exports, cohort, tmp_path
):
    requests, expected = cohort
    async with run_server(tmp_path / "log", trained_exports[0]) as server:
        assert [list_predictions(await server.score_patient(body)) for body in requests] == expected[3]

        zone = timezone(timedelta(hours=8))
        body = {
            "prediction_time": requests[0]["prediction_time"].replace(tzinfo=zone),
            "events": [
                item | {"time": item["time"] and item["time"].replace(tzinfo=zone)}
                for item in requests[0]["events"]
            ],
        }
        assert list_predictions(await server.score_patient(body)) == expected[3][0]

        answer = await server.score_patient(
            create_request(EVENT, subject_id="MRN-77", tasks=["stay"], explain=2)
        )
        (prediction,) = answer["predictions"]
        assert (answer["subject_id"], answer["has_events"], prediction["task"]) == (
            "MRN-77",
            True,
            "stay",
        )
        assert [item["code"] for item in prediction["explanation"]] == [LACTATE]
        events = (*requests[0]["events"], EVENT | {"code": "LOINC//2524"})
        unknown_codes = (await server.score_patient(create_request(*events)))["unknown_codes"]
        assert "LOINC//2524" in unknown_codes and not {LACTATE, "MEDS_BIRTH"} & {*unknown_codes}
        for time in (TIME, f"{TIME}+08:00"):
            assert not (await server.score_patient(create_request(prediction_time=time)))["has_events"]
            for date, is_known in (("2024-05-31", True), ("2024-06-01", False)):  # A date ends at midnight.
                body = create_request(EVENT | {"time": date}, prediction_time=time)
                assert (await server.score_patient(body))["has_events"] == is_known
        late = await server.score_patient(create_request(EVENT | {"known_time": "2024-06-01T12:01:00"}))
        assert not late["has_events"]
        answer = await server.score_patient(create_request(EVENT | {"code": CREATININE, "numeric_value": 88}))
        assert answer["is_input_suspect"] and "implausible_value" in answer["input_warning"]

        for body, expected_status, text in (
            (b"{", 400, "invalid request"),
            (b"[" * 100_000, 400, "invalid request"),
            (b" " * (MAXIMUM_BODY_SIZE + 1), 413, "exceeds"),
            (create_request(EVENT | {"value": 3}), 400, "value"),
            (create_request(EVENT | {"time": "yesterday"}), 400, "ISO 8601"),
            (create_request(EVENT | {"time": f"{TIME}Z"}), 400, "UTC offset"),
            (create_request(EVENT, prediction_time="2024-06-01"), 400, "time of day"),
            (create_request(EVENT, prediction_time="9999-12-31T23:59:59"), 400, "placeholder"),
            (create_request(prediction_time="0001-01-01T00:00:00+08:00"), 400, "out of range"),
            (create_request(EVENT | {"subject_id": 2}, subject_id=1), 400, "2 values of subject_id"),
            (create_request(EVENT, tasks=["sepsis"]), 400, "no task 'sepsis'"),
            (create_request(EVENT | {"unit": "mg/dL"}), 422, "mg/dL"),
        ):
            status, answer = await server.send_request("/v1/score", body)
            assert status == expected_status and text in answer["error"], answer
        assert (await server.send_request("/v1/model", headers={"Host": "example.org"}))[0] == 403
        metrics = (await server.send_request("/metrics"))[1]
    assert 'mtfed_score_requests_total{status="422"} 1.0' in metrics and "mtfed_served_version 3.0" in metrics
    assert "MRN-77" not in metrics + server.log_path.read_text()


async def test_no_answer_fails_or_mixes_versions_while_the_export_is_replaced(
    trained_exports, cohort, tmp_path
):
    (requests, expected), exports = cohort, list(map(load_export, trained_exports))
    write_export(directory := tmp_path / "model", exports[0])
    async with run_server(tmp_path / "log", directory) as server, server.apply_load(requests) as answers:
        for export in (exports[1], exports[0]) * 2:
            await asyncio.to_thread(write_export, directory, export)
            await wait_until(lambda: answers and answers[-1][1]["model_hash"] == export.model_hash)  # noqa: B023
        (directory / "export.json").write_text("{")
        await server.wait_for_warning("cannot switch")
        await wait_until(lambda: answers[-1][1]["warnings"])
        assert answers[-1][1]["version"] == 3
    hashes = {export.manifest.version: export.model_hash for export in exports}
    for index, answer in answers:
        assert list_predictions(answer) == expected[answer["version"]][index]
        assert answer["model_hash"] == hashes[answer["version"]]


async def test_a_token_is_required_for_scores_over_https_but_not_for_probes(trained_exports, tmp_path):
    authority = CertificateAuthority.create_root("test")
    context = ssl.create_default_context(cadata=authority.serialize_certificate().decode())
    address = ReplicaAddress(name="server", host="127.0.0.1", port=1)
    (tmp_path / "tls.pem").write_bytes(authority.issue_certificate(address))
    (tmp_path / "token").write_text(f"{TOKEN}\n")
    options = ("--token-file", tmp_path / "token", "--certificate", tmp_path / "tls.pem")
    async with run_server(tmp_path / "log", trained_exports[0], *options, scheme="https") as server:
        for token, expected_status in ((TOKEN, 200), (TOKEN[:-1], 401), ("é", 401), ("", 401)):
            headers = {"Authorization": f"Bearer {token}"}
            for path, body in (("/v1/score", create_request(EVENT)), ("/v1/model", None)):
                assert (await server.send_request(path, body, headers=headers, ssl=context))[
                    0
                ] == expected_status
        assert await server.send_request("/readyz", ssl=context) == (200, "ready\n")


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (("--listen", "0.0.0.0:8080"), "needs --token-file"),
        (("--listen", "8080"), "must be HOST:PORT"),
        (("--tag", "clinical"), "either a model directory or --tag"),
        (("--require-approval",), "need --tag"),
    ],
)
def test_unsafe_or_contradicting_options_are_refused(tmp_path, options, message):
    with pytest.raises(ConfigurationError, match=message):
        invoke_command("serve", tmp_path, *options)


async def test_each_class_and_horizon_is_answered_as_predicted(mixed_export, tmp_path):
    directory = write_mixed_cohort(tmp_path / "meds", create_patients(10, seed=1))
    events, predictions = read_subject_events(directory), mtfed.load_model(mixed_export).predict(directory)
    async with run_server(tmp_path / "log", mixed_export) as server:
        for (subject_id, time), rows in predictions.group_by("subject_id", "prediction_time"):
            body = {"prediction_time": time, "events": events[subject_id].to_dicts()}
            answer = await server.score_patient(body)
            assert [item["task"] for item in answer["predictions"]] == rows["task"].to_list()
            assert list_predictions(answer) == pytest.approx(rows["prediction"].to_list(), rel=1e-5)

        answer = await server.score_patient(body | {"tasks": ["discharge", "grade"], "explain": 1})
        assert {item["task"]: len(item["explanation"]) for item in answer["predictions"]} == dict.fromkeys(
            ["discharge.3d", "discharge.5d", "grade.short", "grade.medium", "grade.long"], 1
        )
        status, answer = await server.send_request("/v1/model")
        assert status == 200 and sorted(answer["tasks"]) == ["class", "death", "discharge", "grade"]
