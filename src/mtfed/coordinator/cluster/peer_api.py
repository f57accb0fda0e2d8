"""The API between replicas, over mutual TLS."""

from mtfed.coordinator.rounds.liveness import Observation
from mtfed.protocol.admin_api import ReplicaStatus
from mtfed.protocol.base import Count, Name, PositiveCount, Struct
from mtfed.protocol.cluster import BlobKey
from mtfed.protocol.endpoint import Empty, Endpoint

MAXIMUM_BLOB_SIZE = 4 * 1024**3


class StoreBlobRequest(Struct, frozen=True, kw_only=True):
    """One piece of a blob. A piece beyond the receiver's offset is ignored."""

    key: BlobKey
    slot: str
    """A transfer replaces any other partial transfer in the same slot."""
    transfer_id: str
    offset: Count
    data: memoryview
    is_last: bool


class Acknowledgement(Struct, frozen=True, kw_only=True):
    """The blob is fsynced on the disk of this incarnation of the replica."""

    name: Name
    incarnation: PositiveCount


class StoreBlobResponse(Struct, frozen=True, kw_only=True):
    offset: Count = 0
    """The offset of the next piece."""
    acknowledgement: Acknowledgement | None = None


class LivenessReport(Struct, frozen=True, kw_only=True):
    observations: tuple[Observation, ...]
    """Their times are relative to the creation of the report."""
    unreachable_peers: tuple[Name, ...] = ()
    """The receiver relays the observations to these replicas, which the sender cannot reach."""


class LivenessResponse(Struct, frozen=True, kw_only=True):
    observer_id: int
    """It changes when the receiver restarts."""


STORE_BLOB = Endpoint("/v1/peer/blobs", StoreBlobRequest, StoreBlobResponse)
REPORT_LIVENESS = Endpoint("/v1/peer/liveness", LivenessReport, LivenessResponse)
GET_STATUS = Endpoint("/v1/peer/status", Empty, ReplicaStatus)
BLOB_PATH = "/v1/peer/blobs/{key}"
