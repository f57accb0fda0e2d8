"""Reads and extends a stopped member's Raft log, which etcd has no command or API for.

The format is that of etcd's `wal` package. A segment is a sequence of frames: an 8-byte length, a
protobuf `Record` (type, running CRC-32C, data), and padding to a multiple of 8 bytes.
"""

import enum
import struct
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import google_crc32c
from google.protobuf.message import DecodeError

from mtfed.protocol.base import Struct
from mtfed.protocol.errors import FormatError
from mtfed.storage.etcd import wal_messages
from mtfed.storage.files import read_range, write_atomically

_FRAME_HEADER = struct.Struct("<Q")
_LENGTH_BITS = 56
_SECTOR_SIZE = 512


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
    """Describe the log without a torn last record, or return None if it has no entry.

    Raise `FormatError` if a record since the newest snapshot is corrupt.
    """
    segments = _list_segments(etcd_directory)
    log = None
    for count in range(1, len(segments) + 1):
        if (log := _summarize_segments(segments[-count:])) and log.snapshot_index:
            break
    return log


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
    if (log := read_log_state(etcd_directory)) is None:
        return []
    entries = [
        item for item in _list_entries(etcd_directory) if after_index < item.log_index <= log.snapshot_index
    ]
    is_complete = (
        entries and len(entries) == log.snapshot_index - after_index and entries[-1].term == log.snapshot_term
    )
    return [entry.data for entry in entries] if is_complete else []


def append_committed_entries(etcd_directory: Path, log: LogState, entry_data: Sequence[bytes]) -> None:
    """Store the entries that follow `log.commit_index`, and commit them, as the running member would."""
    entries = list(map(_parse_entry, entry_data))
    state = _read_hard_state(etcd_directory)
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


def _read_hard_state(etcd_directory: Path) -> Any:
    data = b""
    for record in _iterate_records(_list_segments(etcd_directory)):
        if record.type == _RecordType.STATE:
            data = record.data
    return wal_messages.HardState.FromString(data)


def _list_entries(etcd_directory: Path) -> list[_Entry]:
    """Return the consecutive entries at the end of the log."""
    entries: list[_Entry] = []
    commit_index = _read_hard_state(etcd_directory).commit
    for record in _iterate_records(_list_segments(etcd_directory)):
        if record.type == _RecordType.ENTRY:
            entry = _parse_entry(record.data)
            while entries and entries[-1].log_index != entry.log_index - 1:
                entries.pop()
            entries.append(entry)
        elif record.type == _RecordType.SNAPSHOT:
            snapshot = wal_messages.Snapshot.FromString(record.data)
            position = (snapshot.index, snapshot.term)
            if snapshot.index <= commit_index and not any(item[:2] == position for item in reversed(entries)):
                entries.clear()  # The leader's snapshot has replaced the log.
    return entries


def _append_records(etcd_directory: Path, records: Iterable[tuple[_RecordType, bytes]]) -> None:
    """Append atomically and durably to the log of a stopped member."""
    segment = _list_segments(etcd_directory)[-1]
    *_, last_record = _iterate_records([segment])
    parts, crc = [read_range(segment, 0, last_record.end_offset)], last_record.crc
    for record_type, data in records:
        crc = google_crc32c.extend(crc, data)
        record = wal_messages.Record(type=record_type, crc=crc, data=data).SerializeToString()
        padding = -len(record) % 8
        header = _FRAME_HEADER.pack(len(record) | (0x80 | padding if padding else 0) << _LENGTH_BITS)
        parts.append(header + record + bytes(padding))
    write_atomically(segment, parts)


def _list_segments(etcd_directory: Path) -> list[Path]:
    return sorted((etcd_directory / "member" / "wal").glob("*.wal"))


def _summarize_segments(segments: list[Path]) -> LogState | None:
    latest: dict[int, bytes] = {}  # A later entry replaces all entries from its index on.
    snapshots = []
    for record in _iterate_records(segments):
        latest[record.type] = record.data
        if record.type == _RecordType.SNAPSHOT:
            snapshots.append(wal_messages.Snapshot.FromString(record.data))
    entry = wal_messages.Entry.FromString(latest.get(_RecordType.ENTRY, b""))
    state = wal_messages.HardState.FromString(latest.get(_RecordType.STATE, b""))
    # As etcd's `ValidSnapshotEntries`. A crash can leave a `.snap` file without such a record.
    snapshot_index, snapshot_term = max(
        ((item.index, item.term) for item in snapshots if item.index <= state.commit), default=(0, 0)
    )
    # A snapshot from the leader ends the log.
    last_index, last_term = max((entry.index, entry.term), (snapshot_index, snapshot_term))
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
        snapshot_index=snapshot_index,
        snapshot_term=snapshot_term,
    )


def _iterate_records(segments: Sequence[Path]) -> Iterator[_Record]:
    """Decode the log's last `segments` as etcd's `decodeRecord`, and raise `FormatError` where it fails."""
    crc = None
    for segment in segments:
        for offset, frame, size in _iterate_frames(segment):
            record = _decode_record(frame[:size], crc) if len(frame) >= size else None
            if record is not None:
                crc = record.crc
                yield _Record(record.type, record.crc, record.data, offset + _FRAME_HEADER.size + len(frame))
            elif segment == segments[-1] and (len(frame) < size or _has_zeroed_sector(frame, offset)):
                return
            else:
                raise FormatError(f"the record at byte {offset} of {segment} is corrupt")


def _iterate_frames(segment: Path) -> Iterator[tuple[int, bytes, int]]:
    """Yield each frame's offset, its padded record (empty if it exceeds the file) and the record's size."""
    file_size = segment.stat().st_size
    with segment.open("rb") as file:
        offset = 0
        while offset + _FRAME_HEADER.size <= file_size:
            (header,) = _FRAME_HEADER.unpack(file.read(_FRAME_HEADER.size))
            if header == 0:  # Zeros follow the last record of a preallocated segment.
                return
            size = header & ((1 << _LENGTH_BITS) - 1)
            padded_size = size + ((header >> _LENGTH_BITS) & 7 if header >> 63 else 0)
            end_offset = offset + _FRAME_HEADER.size + padded_size
            yield offset, file.read(padded_size) if end_offset <= file_size else b"", size
            offset = end_offset


def _decode_record(data: bytes, previous_crc: int | None) -> Any:
    """Return None if the record is invalid. The first of a segment repeats the running checksum."""
    try:
        record = wal_messages.Record.FromString(data)
    except DecodeError:
        return None
    if previous_crc is None:
        return record if record.type == _RecordType.CRC else None
    is_known_type = _RecordType.METADATA <= record.type <= _RecordType.SNAPSHOT
    return record if is_known_type and record.crc == google_crc32c.extend(previous_crc, record.data) else None


def _has_zeroed_sector(frame: bytes, frame_offset: int) -> bool:
    """etcd's `isTornEntry`: a power loss leaves whole sectors of an unflushed record unwritten."""
    first_start = -((frame_offset + _FRAME_HEADER.size) % _SECTOR_SIZE)
    starts = range(first_start, len(frame), _SECTOR_SIZE)
    return any(not any(frame[max(start, 0) : start + _SECTOR_SIZE]) for start in starts)
