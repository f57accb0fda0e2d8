"""The components of one replica, which its request handlers and background tasks share."""

import shutil
from datetime import timedelta

import aiohttp
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from mtfed.coordinator.alerts import Alerts
from mtfed.coordinator.blobs.history import History
from mtfed.coordinator.blobs.listings import Listings
from mtfed.coordinator.blobs.replication import Replicator
from mtfed.coordinator.cluster.credentials import Credentials, get_remaining_validity
from mtfed.coordinator.cluster.election import Election
from mtfed.coordinator.cluster.peers import Peers
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.coordinator.metrics import Metrics
from mtfed.coordinator.rounds.aggregator import Aggregator
from mtfed.coordinator.rounds.site_monitor import SiteMonitor
from mtfed.protocol.admin_api import ReplicaStatus
from mtfed.protocol.cluster import ReplicaConfiguration, ReplicaPaths
from mtfed.protocol.errors import UnavailableError
from mtfed.runtime.concurrency import count_usable_cpus
from mtfed.storage.blobs import BlobStore


class Node:
    def __init__(
        self, paths: ReplicaPaths, configuration: ReplicaConfiguration, session: aiohttp.ClientSession
    ) -> None:
        timeout_seconds = configuration.leader_timeout_seconds
        self.paths = paths
        self.configuration = configuration
        self.thread_count = configuration.thread_count or count_usable_cpus()
        self.minimum_extension_seconds = 10 * timeout_seconds
        self.is_member = False
        """Whether the replica has caught up and `view` follows its local metadata store."""
        self.alerts = Alerts()
        self.metrics = Metrics()
        self.view = ClusterView(timeout_seconds=2 * timeout_seconds)
        self.credentials = Credentials(paths, configuration, self.view)
        self.election = Election(self.view, name=configuration.name, timeout_seconds=timeout_seconds)
        self.peers = Peers(paths, configuration, session)
        self.site_monitor = SiteMonitor(self.view, self.peers, paths.data_directory)
        self.blobs = BlobStore(paths.blob_directory)
        self.replicator = Replicator(self.blobs, self.peers)
        self.history = History(self.view, self.replicator)
        self.listings = Listings(self.history, self.blobs, self.replicator)
        self.aggregator = Aggregator(
            self.history, self.replicator, self.alerts, thread_count=self.thread_count
        )

    @property
    def is_ready(self) -> bool:
        return self.is_member and self.view.is_connected

    @property
    def free_disk_bytes(self) -> int:
        return shutil.disk_usage(self.paths.data_directory).free

    def get_signing_key(self) -> Ed25519PrivateKey:
        return self.credentials.get_signing_key(self.history.definition)

    def require_ready(self) -> None:
        if not self.is_ready:
            state = "cut off from the majority"
            if not self.is_member:
                state = "catching up, or waiting for other replicas to start; its log says which"
            raise UnavailableError(f"replica {self.configuration.name} is {state}")

    def get_status(self) -> ReplicaStatus:
        return ReplicaStatus(
            address=self.peers.address,
            state="ready" if self.is_ready else "joining",
            is_leader=self.is_ready and self.election.is_leader,
            version=self.view.round.latest.version if self.is_member else None,
            free_disk_bytes=self.free_disk_bytes,
            certificate_days_remaining=get_remaining_validity(self.credentials.certificate)
            / timedelta(days=1),
            alerts=tuple(self.alerts.messages.values()),
        )
