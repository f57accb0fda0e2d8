"""Whether a replica can serve requests, and the status that it reports."""

import contextlib
import logging
import shutil
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from datetime import timedelta

from mtfed.coordinator.alerts import AlertKind, Alerts
from mtfed.coordinator.cluster.credentials import Credentials, get_remaining_validity
from mtfed.coordinator.cluster.election import Election
from mtfed.coordinator.cluster.peer_api import PeerStatus
from mtfed.coordinator.cluster.peers import Peers
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.protocol.admin_api import ReplicaState, ReplicaStatus
from mtfed.protocol.cluster import ReplicaPaths
from mtfed.protocol.errors import MetadataStoreError, UnavailableError
from mtfed.storage.supervisor import EtcdSupervisor

_DISCONNECTED_STATE = (
    "cut off from the majority, or its metadata store has stopped. Check that more than half of the "
    "replicas are running and can reach each other, and read this replica's log"
)
_JOINING_STATE = "catching up, or waiting for other replicas to start; its log says which"

_logger = logging.getLogger(__name__)


@dataclass
class ReplicaHealth:
    _paths: ReplicaPaths
    _view: ClusterView
    _peers: Peers
    _election: Election
    _credentials: Credentials
    _alerts: Alerts
    _readiness_checks: Sequence[Callable[[], None]]
    """Each raises `UnavailableError` while the rounds could not rely on this replica."""

    def __post_init__(self) -> None:
        self.is_member = False
        """Whether the replica has caught up and `view` follows its local metadata store."""
        self.supervisor: EtcdSupervisor | None = None
        """None with SQLite."""
        self.is_drain_claimed = False
        """Whether a request to drain this replica has passed its checks, and has not ended."""

    @property
    def is_serving(self) -> bool:
        """Whether the replica has the current metadata."""
        return self.is_member and self._view.is_connected

    @property
    def is_ready(self) -> bool:
        """Whether another replica may be stopped. `/readyz`, the metrics, `status` and a drain read it."""
        return self._get_state()[0] == "ready"

    @property
    def free_disk_bytes(self) -> int:
        """It is 0 while the disk is being exchanged. A replica without peers could not rejoin, and fails."""
        try:
            return shutil.disk_usage(self._paths.data_directory).free
        except OSError:
            if not self._peers.get_names():
                raise
            return 0

    def require_serving(self) -> None:
        if not self.is_serving:
            raise self._create_error(_DISCONNECTED_STATE if self.is_member else _JOINING_STATE)

    def _create_error(self, state: str) -> UnavailableError:
        name = self._peers.name
        if self.supervisor and self.supervisor.drain.is_complete:
            state = "drained, and rejoins when its process is restarted"
        elif self.supervisor and (halt := self.supervisor.describe_halt()):
            state = f"cut off from the majority: {halt}"
        return UnavailableError(f"replica {name} is {state}")

    @contextlib.contextmanager
    def translate_store_errors(self) -> Iterator[None]:
        """Require `is_serving`. A read can fail before that is false, and then gets the same message."""
        self.require_serving()
        try:
            yield
        except MetadataStoreError as error:
            _logger.warning("cannot read the metadata store: %s", error)
            raise self._create_error(_DISCONNECTED_STATE) from error

    def _get_state(self) -> tuple[ReplicaState, list[str]]:
        """Return the state, and the messages of the readiness checks that fail."""
        if self.is_drain_claimed or (self.supervisor and self.supervisor.drain.is_requested):
            return "draining", []
        if not self.is_serving:
            return "joining", []
        failures = []
        for check in self._readiness_checks:
            try:
                check()
            except UnavailableError as error:
                failures.append(str(error))
        return "degraded" if failures else "ready", failures

    def get_peer_status(self) -> PeerStatus:
        markers = self.supervisor.get_drain_markers() if self.supervisor else {}
        return PeerStatus(status=self.get_status(), drain_markers=markers)

    def get_status(self) -> ReplicaStatus:
        state, failures = self._get_state()
        return ReplicaStatus(
            address=self._peers.address,
            state=state,
            is_leader=self.is_serving and self._election.is_leader,
            version=self._view.round.latest.version if self.is_member else None,
            free_disk_bytes=self.free_disk_bytes,
            certificate_days_remaining=get_remaining_validity(self._credentials.certificate)
            / timedelta(days=1),
            has_round_failure=AlertKind.ROUND in self._alerts.messages,
            alerts=tuple(dict.fromkeys([*failures, *self._alerts.messages.values()])),
        )
