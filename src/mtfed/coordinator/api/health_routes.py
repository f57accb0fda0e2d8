"""The unauthenticated endpoints for load balancers and Prometheus."""

from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest

from mtfed.coordinator.cluster.credentials import get_remaining_validity
from mtfed.coordinator.node import Node


def create_health_routes(node: Node) -> list[web.RouteDef]:
    async def get_liveness(_: web.Request) -> web.Response:
        return web.Response(text="ok\n")

    async def get_readiness(_: web.Request) -> web.Response:
        return web.Response(text="ready\n") if node.is_ready else web.Response(text="not ready\n", status=503)

    async def get_metrics(_: web.Request) -> web.Response:
        credentials = node.credentials
        node.metrics.set_gauges(
            ready=node.is_ready,
            leader=node.is_ready and node.election.is_leader,
            alerts=len(node.alerts.messages)
            + len(node.alerts.task_messages)
            + len(node.alerts.site_messages),
            free_disk_bytes=node.free_disk_bytes,
            certificate_remaining_seconds=get_remaining_validity(credentials.certificate).total_seconds(),
            authority_remaining_seconds=get_remaining_validity(credentials.ca_certificate).total_seconds(),
        )
        if node.is_member:
            record = node.view.round
            node.metrics.set_gauges(
                version=record.latest.version,
                round=record.round_number,
                receipts=len(node.view.receipts),
                stale_heads=len(record.latest.stale_tasks),
            )
        body = generate_latest(node.metrics.registry)
        return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})

    return [
        web.get("/healthz", get_liveness),
        web.get("/readyz", get_readiness),
        web.get("/metrics", get_metrics),
    ]
