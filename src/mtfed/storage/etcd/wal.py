"""Reads and extends a stopped member's Raft log, which etcd has no command or API for.

The format is that of etcd's `wal` package. A segment is a sequence of frames: an 8-byte length, a
protobuf `Record` (type, running CRC-32C, data), and padding to a multiple of 8 bytes.
"""

import enum
import re
import struct
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import google_crc32c
from google.protobuf.message import DecodeError
from msgspec.structs import replace

from mtfed.protocol.base import Struct
from mtfed.storage.etcd import wal_messages
from mtfed.storage.files import read_range, write_atomically

_FRAME_HEADER = struct.Struct("<Q")
_LENGTH_BITS = 56
_SNAPSHOT_NAME = re.compile(r"([0-9a-f]{16})-([0-9a-f]{16})")


class _RecordType(enum.IntEnum):
    METADATA = 1
    ENTRY = 2
    STATE = 3
    CRC = 4
    SNAPSHOT = 5


class _Record(NamedTuple):
    type: int
    crc: int
    data: bytes
    end_offset: int


class _Entry(NamedTuple):
    log_index: int
    term: int
    data: bytes


class LogState(Struct, frozen=True, kw_only=True):
    member_id: int
    current_term: int
    """The highest term in which the member may have voted."""
    last_term: int
    last_index: int
    cluster_id: int = 0
    commit_index: int = 0
    snapshot_index: int = 0
    """As the leader, the member can send its entries above this index. For others it sends its database."""
    snapshot_term: int = 0
    """The term of the entry at `snapshot_index`."""

    @property
    def position(self) -> tuple[int, int]:
        """Raft's order of logs: a log contains every committed entry of each log before it."""
        return self.last_term, self.last_index


def read_log_state(etcd_directory: Path) -> LogState | None:
    """Describe the log up to its first torn or corrupt record, or return None if it has no entry."""
    segments = _list_segments(etcd_directory)
    # A new segment has no entry until the next write, so the last entry may be in the one before it.
    log = _summarize_segments(segments[-1:]) or _summarize_segments(segments[-2:])
    snapshot_index, snapshot_term = _find_snapshot(etcd_directory)
    return log and replace(log, snapshot_index=snapshot_index, snapshot_term=snapshot_term)


def find_snapshot_index(etcd_directory: Path) -> int:
    """Return the log index of the newest snapshot, or 0. A running member may be read too."""
    return _find_snapshot(etcd_directory)[0]


def find_entry_term(etcd_directory: Path, index: int) -> int | None:
    """Return the term of the log's entry at `index`, or None if the log lacks it."""
    return next((entry.term for entry in _list_entries(etcd_directory) if entry.log_index == index), None)


def commit_log(etcd_directory: Path, log: LogState, commit_index: int) -> None:
    """Extend `log` with empty entries up to `commit_index`, and commit it. Use it only on a member's copy."""
    messages = [
        (_RecordType.ENTRY, wal_messages.Entry(term=log.current_term, index=index))
        for index in range(log.last_index + 1, commit_index + 1)
    ]
    messages.append((_RecordType.STATE, wal_messages.HardState(term=log.current_term, commit=commit_index)))
    _append_records(etcd_directory, [(kind, message.SerializeToString()) for kind, message in messages])


def read_committed_entries(etcd_directory: Path, after_index: int) -> list[bytes]:
    """Return the entries from `after_index` + 1 to the newest snapshot, or [] if the log lacks one of them.

    etcd sends no follower an entry from before the snapshot with which it has started, but keeps their files.
    """
    snapshot_index, snapshot_term = _find_snapshot(etcd_directory)
    entries = [
        item for item in _list_entries(etcd_directory) if after_index < item.log_index <= snapshot_index
    ]
    is_complete = (
        entries and len(entries) == snapshot_index - after_index and entries[-1].term == snapshot_term
    )
    return [entry.data for entry in entries] if is_complete else []


def append_committed_entries(etcd_directory: Path, log: LogState, entry_data: Sequence[bytes]) -> None:
    """Store the entries that follow `log.commit_index`, and commit them, as the running member would."""
    entries = list(map(_parse_entry, entry_data))
    state = wal_messages.HardState()
    for segment in _list_segments(etcd_directory):
        for record in _iterate_records(segment):
            if record.type == _RecordType.STATE:
                state = wal_messages.HardState.FromString(record.data)
    if (term := max(log.current_term, entries[-1].term)) > state.term:
        state.term, state.vote = term, 0
    state.commit = entries[-1].log_index
    # Writing a stored entry again would remove the later ones, which the member may have acknowledged.
    stored_entries = set(_list_entries(etcd_directory))
    records = [(_RecordType.ENTRY, entry.data) for entry in entries if entry not in stored_entries]
    _append_records(etcd_directory, [*records, (_RecordType.STATE, state.SerializeToString())])


def _parse_entry(data: bytes) -> _Entry:
    message = wal_messages.Entry.FromString(data)
    return _Entry(message.index, message.term, data)


def _list_entries(etcd_directory: Path) -> list[_Entry]:
    """Return the consecutive entries at the end of the log."""
    entries: list[_Entry] = []
    crc = 0
    for segment in _list_segments(etcd_directory):
        for record in _iterate_records(segment):
            if record.type == _RecordType.ENTRY:
                entry = _parse_entry(record.data)
                while entries and entries[-1].log_index != entry.log_index - 1:
                    entries.pop()
                entries.append(entry)
            elif record.type == _RecordType.SNAPSHOT:
                snapshot = wal_messages.Snapshot.FromString(record.data)
                if not any(item[:2] == (snapshot.index, snapshot.term) for item in reversed(entries)):
                    entries.clear()  # The leader's snapshot has replaced the log.
            elif record.type == _RecordType.CRC and record.crc != crc:
                entries.clear()  # The previous segment is corrupt.
            crc = record.crc
    return entries


def _append_records(etcd_directory: Path, records: Iterable[tuple[_RecordType, bytes]]) -> None:
    """Append atomically and durably to the log of a stopped member."""
    segment = _list_segments(etcd_directory)[-1]
    *_, last_record = _iterate_records(segment)
    parts, crc = [read_range(segment, 0, last_record.end_offset)], last_record.crc
    for record_type, data in records:
        crc = google_crc32c.extend(crc, data)
        record = wal_messages.Record(type=record_type, crc=crc, data=data).SerializeToString()
        padding = -len(record) % 8
        header = _FRAME_HEADER.pack(len(record) | (0x80 | padding if padding else 0) << _LENGTH_BITS)
        parts.append(header + record + bytes(padding))
    write_atomically(segment, parts)


def _find_snapshot(etcd_directory: Path) -> tuple[int, int]:
    """Return the index and the term of the newest snapshot, or zeros."""
    paths = (etcd_directory / "member" / "snap").glob("*.snap")
    matches = (_SNAPSHOT_NAME.match(path.name) for path in paths)
    return max(((int(match[2], 16), int(match[1], 16)) for match in matches if match), default=(0, 0))


def _list_segments(etcd_directory: Path) -> list[Path]:
    return sorted((etcd_directory / "member" / "wal").glob("*.wal"))


def _summarize_segments(segments: list[Path]) -> LogState | None:
    latest: dict[int, bytes] = {}  # A later entry replaces all entries from its index on.
    snapshots = []
    for segment in segments:
        for record in _iterate_records(segment):
            latest[record.type] = record.data
            if record.type == _RecordType.SNAPSHOT:
                snapshots.append(wal_messages.Snapshot.FromString(record.data))
    entry = wal_messages.Entry.FromString(latest.get(_RecordType.ENTRY, b""))
    state = wal_messages.HardState.FromString(latest.get(_RecordType.STATE, b""))
    # A snapshot from the leader ends the log, but etcd uses it only once the hard state covers it.
    ends = [entry, *(snapshot for snapshot in snapshots if snapshot.index <= state.commit)]
    last_index, last_term = max((end.index, end.term) for end in ends)
    if last_index == 0 or _RecordType.METADATA not in latest:
        return None
    metadata = wal_messages.Metadata.FromString(latest[_RecordType.METADATA])
    return LogState(
        member_id=metadata.node_id,
        cluster_id=metadata.cluster_id,
        commit_index=min(state.commit, last_index),
        current_term=max(state.term, last_term),
        last_term=last_term,
        last_index=last_index,
    )


def _iterate_records(segment: Path) -> Iterator[_Record]:
    file_size = segment.stat().st_size
    offset = crc = 0
    with segment.open("rb") as file:
        while offset + _FRAME_HEADER.size <= file_size:
            size = _FRAME_HEADER.unpack(file.read(_FRAME_HEADER.size))[0] & ((1 << _LENGTH_BITS) - 1)
            padded_size = size + -size % 8
            offset += _FRAME_HEADER.size + padded_size
            if size == 0 or offset > file_size:  # Zeros follow the last record of a preallocated segment.
                return
            try:
                record = wal_messages.Record.FromString(file.read(padded_size)[:size])
            except DecodeError:
                return
            crc = record.crc if record.type == _RecordType.CRC else google_crc32c.extend(crc, record.data)
            if crc != record.crc or not record.HasField("type"):
                return
            yield _Record(record.type, record.crc, record.data, offset)
