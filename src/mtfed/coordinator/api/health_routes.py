"""The unauthenticated endpoints for load balancers, Prometheus and `coordinator replace`."""

from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest

from mtfed.coordinator.alerts import Alerts
from mtfed.coordinator.cluster.credentials import Credentials, get_remaining_validity
from mtfed.coordinator.cluster.election import Election
from mtfed.coordinator.cluster.health import ReplicaHealth
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.coordinator.metrics import Metrics


def create_health_routes(
    health: ReplicaHealth,
    view: ClusterView,
    election: Election,
    credentials: Credentials,
    alerts: Alerts,
    metrics: Metrics,
    *,
    epoch: int,
) -> list[web.RouteDef]:
    async def get_liveness(_: web.Request) -> web.Response:
        return web.Response(text="ok\n")

    async def get_readiness(request: web.Request) -> web.Response:
        # A restore asks only whether the cluster runs.
        if health.is_serving if "metadata" in request.query else health.is_ready:
            return web.Response(text="ready\n")
        return web.Response(text="not ready\n", status=503)

    async def get_epoch(_: web.Request) -> web.Response:
        return web.json_response(epoch)

    async def get_metrics(_: web.Request) -> web.Response:
        metrics.set_gauges(
            ready=health.is_ready,
            leader=health.is_serving and election.is_leader,
            alerts=len(alerts.messages) + len(alerts.task_messages) + len(alerts.site_messages),
            free_disk_bytes=health.free_disk_bytes,
            certificate_remaining_seconds=get_remaining_validity(credentials.certificate).total_seconds(),
            authority_remaining_seconds=get_remaining_validity(credentials.ca_certificate).total_seconds(),
        )
        if health.is_member:
            record = view.round
            metrics.set_gauges(
                version=record.latest.version,
                round=record.round_number,
                receipts=len(view.receipts),
                stale_heads=len(record.latest.marked_tasks),
            )
        body = generate_latest(metrics.registry)
        return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})

    return [
        web.get("/healthz", get_liveness),
        web.get("/readyz", get_readiness),
        web.get("/epoch", get_epoch),
        web.get("/metrics", get_metrics),
    ]
