"""The HTTP routes. Neither the log nor the metrics have any patient data."""

import asyncio
import hmac
import ipaddress
import time
from dataclasses import dataclass

import msgspec
from aiohttp import web
from prometheus_client import (
    CONTENT_TYPE_LATEST,
    CollectorRegistry,
    Counter,
    Gauge,
    Histogram,
    generate_latest,
)

from mtfed.model.inference.prediction import Predictor
from mtfed.protocol.errors import DataMismatchError, MtfedError
from mtfed.serving.messages import MAXIMUM_BODY_SIZE, decode_request
from mtfed.serving.models import ExportSource

_BODY_TIMEOUT_SECONDS = 30.0
_LATENCY_BUCKETS = (0.0025, 0.005, 0.0075, 0.01, 0.02, 0.03, 0.05, 0.1, 0.25, 1.0, 5.0)
_OMITTED_COLUMNS = ("subject_id", "original_subject_id", "prediction_time", "label")
_PATIENT_COLUMNS = ("version", "model_hash", "has_events", "is_input_suspect", "input_warning")
"""They are the same for each task, so an answer has them once."""


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host.lower() == "localhost"


class _Metrics:
    def __init__(self) -> None:
        self.registry = registry = CollectorRegistry()
        self.requests = Counter("mtfed_score_requests", "Requests to score", ["status"], registry=registry)
        self.seconds = Histogram(
            "mtfed_score_seconds", "Time to score", buckets=_LATENCY_BUCKETS, registry=registry
        )
        self.suspect_answers = Counter(
            "mtfed_suspect_answers", "Answers with suspect or no input", registry=registry
        )
        self.version = Gauge("mtfed_served_version", "The served version, or -1", registry=registry)
        self.warnings = Gauge(
            "mtfed_serving_warnings", "Why it may not be the intended one", registry=registry
        )


@dataclass
class ScoringService:
    """It scores in the event loop, one request at a time: a thread would only add waits for the GIL."""

    _source: ExportSource
    _token: bytes | None

    def __post_init__(self) -> None:
        self._metrics = _Metrics()

    def create_application(self) -> web.Application:
        application = web.Application(client_max_size=MAXIMUM_BODY_SIZE)
        application.add_routes(
            [
                web.post("/v1/score", self._count_request),
                web.get("/v1/model", self._describe_model),
                web.get("/healthz", self._get_liveness),
                web.get("/readyz", self._get_readiness),
                web.get("/metrics", self._get_metrics),
            ]
        )
        return application

    async def _count_request(self, request: web.Request) -> web.Response:
        status = 500
        try:
            status = (response := await self._score_patient(request)).status
            return response
        finally:
            self._metrics.requests.labels(status).inc()

    async def _score_patient(self, request: web.Request) -> web.Response:
        if refusal := self._check_access(request):
            return refusal
        try:
            async with asyncio.timeout(_BODY_TIMEOUT_SECONDS):
                body = await request.read()
        except web.HTTPRequestEntityTooLarge:
            return _create_error(413, f"the request exceeds {MAXIMUM_BODY_SIZE} bytes")
        except (OSError, web.RequestPayloadError):  # Includes the timeout.
            return _create_error(408, "the request's body is incomplete")
        if (predictor := self._source.predictor) is None:
            return _create_error(503, self._source.describe_absence())
        start_time = time.perf_counter()
        try:
            answer = self._create_answer(predictor, body)
        except MtfedError as error:
            return _create_error(422 if isinstance(error, DataMismatchError) else 400, str(error))
        self._metrics.seconds.observe(time.perf_counter() - start_time)
        self._metrics.suspect_answers.inc(bool(answer["is_input_suspect"] or not answer["has_events"]))
        return _create_response(200, answer)

    def _create_answer(self, predictor: Predictor, body: bytes) -> dict[str, object]:
        request, source = decode_request(body)
        stored = predictor.scorer.import_patient(source)
        tasks = predictor.select_trained_tasks(request.tasks, warns=False)
        frame, patient = predictor.scorer.score_patient(stored, tasks, explain=request.explain)
        columns = {column.name: column.to_list() for column in frame if column.name not in _OMITTED_COLUMNS}
        shared = {name: columns.pop(name)[0] for name in _PATIENT_COLUMNS}
        return {
            "subject_id": request.subject_id,
            "prediction_time": request.prediction_time,
            **shared,
            "predictions": [
                dict(zip(columns, row, strict=True)) for row in zip(*columns.values(), strict=True)
            ],
            "untrained_tasks": predictor.untrained_tasks,
            "unknown_codes": patient.list_unknown_codes(),
            "warnings": patient.warnings + self._source.list_warnings(),
        }

    async def _describe_model(self, request: web.Request) -> web.Response:
        if refusal := self._check_access(request):
            return refusal
        if (predictor := self._source.predictor) is None:
            return _create_error(503, self._source.describe_absence())
        heads = predictor.export.manifest.heads
        description = {
            "version": predictor.version,
            "model_hash": predictor.model_hash,
            "tasks": {
                name: {"type": task.type, "state": heads[name].state}
                for name, task in predictor.tasks.items()
            },
            "warnings": self._source.list_warnings(),
        }
        return _create_response(200, description)

    def _check_access(self, request: web.Request) -> web.Response | None:
        if self._token is None:
            # A page in a local browser can reach the port under its own host name, by DNS rebinding.
            is_local = is_loopback(request.host.rpartition(":")[0].strip("[]")) or is_loopback(
                request.host.strip("[]")
            )
            return (
                None if is_local else _create_error(403, "without a token, Host must be a loopback address")
            )
        scheme, _, token = request.headers.get("Authorization", "").partition(" ")
        if scheme.lower() == "bearer" and hmac.compare_digest(token.encode(errors="replace"), self._token):
            return None
        response = _create_error(401, "the token is missing or wrong")
        response.headers["WWW-Authenticate"] = "Bearer"
        return response

    async def _get_liveness(self, _: web.Request) -> web.Response:
        return web.Response(text="ok\n")

    async def _get_readiness(self, _: web.Request) -> web.Response:
        return (
            web.Response(text="ready\n")
            if self._source.predictor
            else web.Response(status=503, text="not ready\n")
        )

    async def _get_metrics(self, _: web.Request) -> web.Response:
        metrics, predictor = self._metrics, self._source.predictor
        metrics.version.set(predictor.version if predictor else -1)
        metrics.warnings.set(len(self._source.list_warnings()))
        return web.Response(
            body=generate_latest(metrics.registry), headers={"Content-Type": CONTENT_TYPE_LATEST}
        )


def _create_response(status: int, value: object) -> web.Response:
    body = msgspec.json.encode(value)
    return web.Response(
        status=status, body=body, content_type="application/json", headers={"Cache-Control": "no-store"}
    )


def _create_error(status: int, message: str) -> web.Response:
    return _create_response(status, {"error": message})
