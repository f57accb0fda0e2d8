"""etcd's status API."""

import msgspec

from mtfed.protocol.errors import UnavailableError
from mtfed.storage.etcd.gateway import Gateway, Header, Message


class Status(Message, frozen=True, kw_only=True, rename="camel"):
    header: Header
    leader: int = 0
    raft_applied_index: int = 0
    db_size: int = 0
    is_learner: bool = False
    errors: list[str] = []


class MemberProgress(Message, frozen=True, kw_only=True):
    match: int
    """The highest log index that the member has acknowledged to this leader in this term."""


class LeaderState(Message, frozen=True, kw_only=True):
    term: int
    commit: int
    progress: dict[str, MemberProgress]
    """By member ID in hexadecimal. Empty on a member that does not lead."""


class _Variables(Message, frozen=True, kw_only=True):
    raft_status: LeaderState = msgspec.field(name="raft.status")


class _Versions(Message, frozen=True, kw_only=True):
    cluster: str = msgspec.field(name="etcdcluster")


async def fetch_cluster_version(gateway: Gateway) -> str:
    return (await gateway.call_endpoint("/version", None, _Versions)).cluster


async def fetch_status(gateway: Gateway) -> Status:
    """After a start, etcd answers only once it has committed and applied a write."""
    return await gateway.call_endpoint("/v3/maintenance/status", {}, Status)


async def fetch_leader_state(gateway: Gateway) -> LeaderState:
    state = (await gateway.call_endpoint("/debug/vars", None, _Variables)).raft_status
    if not state.progress:
        raise UnavailableError(f"etcd at {gateway.url} is no longer the leader")
    return state
