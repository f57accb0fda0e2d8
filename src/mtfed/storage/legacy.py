"""Upgrading the etcd database of release 0.3.1 or earlier, which has no checksums and had a quota."""

import msgspec

from mtfed.protocol.errors import UnavailableError
from mtfed.storage.etcd.gateway import Gateway, Message
from mtfed.storage.etcd.membership import KEY_PREFIX
from mtfed.storage.etcd.store import EtcdStore
from mtfed.storage.metadata import ABSENT, BATCH_OPERATION_COUNT, MetadataStore, iterate_pages

_STARTED_KEY = KEY_PREFIX + "checksums/started"
"""Every record with a higher revision has a checksum, because earlier releases cannot join the cluster."""
_FINISHED_KEY = KEY_PREFIX + "checksums/finished"
_BATCH_SIZE = BATCH_OPERATION_COUNT // 2
_DEFRAGMENT_TIMEOUT_SECONDS = 120.0


class _Alarm(Message, frozen=True, kw_only=True):
    member_id: int = msgspec.field(name="memberID", default=0)
    alarm: str = "NONE"


class _Alarms(Message, frozen=True, kw_only=True):
    alarms: list[_Alarm] = []


async def add_missing_checksums(store: MetadataStore) -> None:
    """Write each earlier record again. Call it only on a database that a majority has confirmed.

    It can be interrupted, and several replicas may call it at once.
    """
    if (await store.get_range(_FINISHED_KEY)).entries:
        return
    await store.commit_transaction(conditions={_STARTED_KEY: ABSENT}, puts={_STARTED_KEY: b""})
    (started,) = (await store.get_range(_STARTED_KEY)).entries
    entries = [
        entry
        async for page in iterate_pages(store)
        for entry in page
        if entry.revision < started.revision and not entry.key.startswith(KEY_PREFIX)
    ]
    entries.sort(key=lambda entry: entry.revision)  # Receipts and answers are ordered by their revisions.
    for start in range(0, len(entries), _BATCH_SIZE):
        batch = entries[start : start + _BATCH_SIZE]
        conditions = {entry.key: entry.revision for entry in batch}
        puts = {entry.key: entry.value for entry in batch}
        if await store.commit_transaction(conditions=conditions, puts=puts) is None:
            raise UnavailableError("another replica is adding checksums to the records")
    await store.commit_transaction(conditions={}, puts={_FINISHED_KEY: b""})


async def reclaim_space(gateway: Gateway, revision: int) -> None:
    """Discard all history, shrink this member's database and disarm every NOSPACE alarm.

    Members have no quota, but the database stores an alarm that one has raised.
    """
    await EtcdStore(gateway).compact_history(revision)
    path = "/v3/maintenance/"
    await gateway.call_endpoint(path + "defragment", {}, Message, timeout_seconds=_DEFRAGMENT_TIMEOUT_SECONDS)
    for alarm in (await gateway.call_endpoint(path + "alarm", {"action": "GET"}, _Alarms)).alarms:
        if alarm.alarm == "NOSPACE":
            request = {"action": "DEACTIVATE", "memberID": str(alarm.member_id), "alarm": alarm.alarm}
            await gateway.call_endpoint(path + "alarm", request, Message)
