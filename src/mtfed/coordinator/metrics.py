"""The Prometheus metrics of one replica. They are public, so no label holds a site or task name."""

from prometheus_client import CollectorRegistry, Counter, Gauge, Histogram, ProcessCollector


class Metrics:
    def __init__(self) -> None:
        self.registry = registry = CollectorRegistry()
        ProcessCollector(registry=registry)
        self.requests = Counter(
            "mtfed_requests", "Requests by route and error code", ["route", "code"], registry=registry
        )
        self.uploaded_bytes = Counter("mtfed_uploaded_bytes", "Update bytes received", registry=registry)
        self.downloaded_bytes = Counter(
            "mtfed_downloaded_bytes", "Blob bytes sent to sites", registry=registry
        )
        self.early_updates = Counter(
            "mtfed_early_updates", "Updates added before their round was sealed", registry=registry
        )
        self.finished_rounds = Counter(
            "mtfed_finished_rounds",
            "Rounds that this replica finished as leader",
            ["result"],
            registry=registry,
        )
        self.seal_to_finish_seconds = Histogram(
            "mtfed_seal_to_finish_seconds", "Time from the seal to the commit or refusal", registry=registry
        )
        self._gauges = {
            name: Gauge(f"mtfed_{name}", description, registry=registry)
            for name, description in {
                "ready": "1 if this replica is ready, as at /readyz",
                "leader": "1 if this replica drives rounds",
                "alerts": "Active alerts",
                "free_disk_bytes": "Free space in the data directory",
                "certificate_remaining_seconds": "Time until the replica certificate expires",
                "authority_remaining_seconds": "Time until the certificate authority expires",
                "version": "The latest version",
                "round": "The current round",
                "receipts": "Receipts in the current round",
                "stale_heads": "Stale heads in the latest version",
            }.items()
        }

    def set_gauges(self, **values: float) -> None:
        for name, value in values.items():
            self._gauges[name].set(value)
