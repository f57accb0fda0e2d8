"""The API between replicas, over mutual TLS. Other modules add endpoints for their own messages."""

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
    error: str | None = None
    """Why the piece was refused."""


class StorePiecesRequest(Struct, frozen=True, kw_only=True):
    pieces: tuple[StoreBlobRequest, ...]


class StorePiecesResponse(Struct, frozen=True, kw_only=True):
    results: tuple[StoreBlobResponse, ...]
    """One for each piece."""


class BlobKeys(Struct, frozen=True, kw_only=True):
    keys: tuple[BlobKey, ...]


class UploadRangeRequest(Struct, frozen=True, kw_only=True):
    key: BlobKey
    site_id: Name
    offset: Count
    end_offset: Count


class UploadRange(Struct, frozen=True, kw_only=True):
    data: bytes
    """The first bytes of the range, unverified."""


class PeerStatus(Struct, frozen=True, kw_only=True):
    status: ReplicaStatus
    drain_markers: dict[Name, str]
    """The drains that the replica has recorded: the ID of each, by the drained replica's name."""


SELECT_KNOWN_BLOBS = Endpoint("/v1/peer/known-blobs", BlobKeys, BlobKeys)
READ_UPLOAD = Endpoint("/v1/peer/upload", UploadRangeRequest, UploadRange)
"""The bytes are empty unless the replica has the site's unfinished upload up to `end_offset`."""
STORE_PIECES = Endpoint("/v1/peer/pieces", StorePiecesRequest, StorePiecesResponse)
GET_STATUS = Endpoint("/v1/peer/status", Empty, PeerStatus)
PROBE_DISK = Endpoint("/v1/peer/disk-probe", Empty, Empty)
"""A serving replica answers once it has flushed a small file."""
BLOB_PATH = "/v1/peer/blobs/{key}"
