"""The files of one member: etcd's data directory and the marker files."""

import contextlib
import os
import re
import secrets
import shutil
from collections.abc import Collection, Iterator
from pathlib import Path

from mtfed.protocol.cluster import ReplicaPaths
from mtfed.protocol.errors import ConfigurationError, FormatError, StorageError
from mtfed.storage.blobs import TEMPORARY_DIRECTORY_NAME
from mtfed.storage.etcd.database import DatabaseState, verify_database
from mtfed.storage.etcd.wal import LogState, read_log_state
from mtfed.storage.files import (
    create_directory,
    is_corruption_error,
    synchronize_path,
    translate_write_errors,
    write_atomically,
    write_range,
)

_MARKER_CONTENTS = b"format_version = 1\n"
_TOKEN_SIZE = 16
_SNAPSHOT_NAME = re.compile(r"[0-9a-f]{16}-([0-9a-f]{16})")


class MemberDisk:
    def __init__(self, paths: ReplicaPaths) -> None:
        self._directory = paths.metadata_directory
        self.etcd_directory = self._directory / "etcd"
        self.database_path = self.etcd_directory / "member" / "snap" / "db"
        self.bootstrap_marker = self._directory / "bootstrap"
        """Exists from `mtfed init` until the member first belongs to a quorum."""
        self.rejoin_marker = self._directory / "rejoining"
        """Exists from the decision to discard etcd's data until the new member is a voter."""
        self.fence_marker = self._directory / "fenced"
        """Exists once this directory has run as a copy of a running replica."""
        self.copy_marker = self._directory / "unconfirmed-copy"
        """Exists from a voter's receipt of the leader's database until that is confirmed or replaced."""
        self.replay_directory = self._directory / "replay"
        """Has a temporary copy of `etcd_directory` during `DatabaseRepair.replay_log`."""
        self._inode_path = self._directory / "database-inode"
        self._token_path = self._directory / "token"
        self._token: bytes | None = None
        self._blob_marker = paths.blob_directory / TEMPORARY_DIRECTORY_NAME
        """Only a start or a catch-up creates it, so it shows a blob directory that was emptied by itself."""
        self._had_blob_marker = False
        self._orphaned_snapshots: set[tuple[int, int]] = set()
        """The files of `_list_snapshot_files` that had no record in the log when it was last read."""

    def read_log(self) -> LogState | None:
        """Return the state of the log, or None if the member cannot start from it.

        Raise `FormatError` if it is corrupt.
        """
        with self._translate_read_errors():
            log = None if self.rejoin_marker.exists() else read_log_state(self.etcd_directory)
            snapshot_index = log.snapshot_index if log else 0
            self._orphaned_snapshots = {
                item for item in self._list_snapshot_files() if item[0] > snapshot_index
            }
            return log

    def verify_database(self, digest_revisions: Collection[int] = ()) -> DatabaseState:
        """Raise `FormatError` if the stopped member's database is corrupt."""
        with self._translate_read_errors():
            return verify_database(self.database_path, digest_revisions)

    def verify_snapshot(self, log: LogState, database: DatabaseState) -> None:
        """Raise `FormatError` if `log` continues from a snapshot whose database is missing.

        etcd before 3.5.35 does not flush the directory entry of a database that it has received.
        """
        received_path = self.database_path.with_name(f"{log.snapshot_index:016x}.snap.db")
        with self._translate_read_errors():
            if database.applied_index < log.snapshot_index and not received_path.exists():
                raise FormatError(f"the database of the snapshot at index {log.snapshot_index} is missing")

    def find_database_inode(self) -> int | None:
        """It changes when etcd replaces the database by one that it has received."""
        with contextlib.suppress(OSError):
            return self.database_path.stat().st_ino
        return None

    def has_unconfirmed_copy(self) -> bool:
        """The member can stop before `mark_copy`. Its database then has another inode than recorded."""
        recorded_inode, inode = self._read_recorded_inode(), self.find_database_inode()
        return self.has_marker(self.copy_marker) or (
            None not in (recorded_inode, inode) and recorded_inode != inode
        )

    def track_database(self) -> None:
        """Record the database's inode unless one is recorded, so that a later copy shows after a crash."""
        with contextlib.suppress(StorageError, OSError):  # A full disk must not prevent a start.
            if (inode := self.find_database_inode()) is None:
                self._inode_path.unlink(missing_ok=True)
            elif self._read_recorded_inode() is None:
                write_atomically(self._inode_path, self._format_inode_prefix() + b"%d\n" % inode)

    def _read_recorded_inode(self) -> int | None:
        with contextlib.suppress(OSError, ValueError):
            return int(self._inode_path.read_bytes().removeprefix(self._format_inode_prefix()))
        return None

    def _format_inode_prefix(self) -> bytes:
        """A copied directory has other inodes. It also has another change time, which voids the record."""
        change_time = (self.etcd_directory / "member").stat().st_ctime_ns
        return _MARKER_CONTENTS + b"directory_change_time = %d\ninode = " % change_time

    def mark_copy(self) -> None:
        write_atomically(self.copy_marker, _MARKER_CONTENTS)

    def unmark_copy(self) -> None:
        with translate_write_errors(self.copy_marker):
            self._inode_path.unlink(missing_ok=True)
            self.track_database()
            self.copy_marker.unlink(missing_ok=True)

    def delete_database(self) -> None:
        with translate_write_errors(self.database_path):
            self.database_path.unlink(missing_ok=True)
            synchronize_path(self.database_path.parent)

    def find_snapshot_index(self) -> int:
        """Return the `LogState.snapshot_index` of a member that has started since `read_log`.

        A running etcd records each file in its log or exits, so the file's name saves reading the log.
        """
        try:
            return max(self._list_snapshot_files() - self._orphaned_snapshots, default=(0, 0))[0]
        except OSError as error:
            raise StorageError(f"cannot list the snapshots of {self.etcd_directory}: {error}") from error

    def _list_snapshot_files(self) -> set[tuple[int, int]]:
        """Return each one's log index and modification time. etcd may write an index again."""
        files = set()
        for path in self.database_path.parent.glob("*.snap"):
            if match := _SNAPSHOT_NAME.match(path.name):
                with contextlib.suppress(FileNotFoundError):  # etcd purges old ones.
                    files.add((int(match[1], 16), path.stat().st_mtime_ns))
        return files

    def reset_token(self) -> None:
        """Accept the current disk, whose log is about to be examined, by writing a random token to it."""
        self._token, token = None, secrets.token_bytes(_TOKEN_SIZE)
        self._had_blob_marker = False
        with contextlib.suppress(StorageError):  # A full disk must still report its log.
            create_directory(self._directory)
            write_range(self._token_path, 0, token)
            self._token = token

    def renew_token(self) -> bool:
        """Return whether the disk has the last token, which another disk or an earlier state lacks.

        The next token overwrites it, which needs no space. It is not flushed.
        """
        if self._token is None:
            self.reset_token()
            return True
        try:
            if self._blob_marker.exists():
                self._had_blob_marker = True
            elif self._had_blob_marker:
                return False
            with self._token_path.open("r+b", buffering=0) as file:
                if file.read(_TOKEN_SIZE) != self._token:
                    return False
                token = secrets.token_bytes(_TOKEN_SIZE)
                os.pwrite(file.fileno(), token, 0)
                self._token = token
        except OSError as error:
            return not isinstance(error, FileNotFoundError)
        return True

    def has_marker(self, marker: Path) -> bool:
        """A marker on a corrupt file system counts as absent, so that the replica can still report."""
        with contextlib.suppress(FormatError), self._translate_read_errors():
            return marker.exists()
        return False

    def mark_fenced(self) -> None:
        write_atomically(self.fence_marker, _MARKER_CONTENTS)

    def begin_rejoin(self) -> None:
        write_atomically(self.rejoin_marker, _MARKER_CONTENTS)
        self.delete_etcd_data()

    def delete_etcd_data(self) -> None:
        with translate_write_errors(self.etcd_directory):
            if self.etcd_directory.exists():
                shutil.rmtree(self.etcd_directory)
                synchronize_path(self._directory)
        self.unmark_copy()

    def remove_markers(self) -> None:
        with translate_write_errors(self._directory):
            synchronize_path(self.database_path.parent)  # It has a learner's received snapshot.
            self.track_database()
            self.bootstrap_marker.unlink(missing_ok=True)
            self.rejoin_marker.unlink(missing_ok=True)
            # etcd flushes its files, but not the entries of the directories that it created.
            for directory in (self.etcd_directory / "member", self.etcd_directory, self._directory):
                synchronize_path(directory)

    @contextlib.contextmanager
    def _translate_read_errors(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            error_type = FormatError if is_corruption_error(error) else StorageError
            raise error_type(f"cannot read {self.etcd_directory}: {error}") from error


def mark_for_bootstrap(paths: ReplicaPaths) -> None:
    """Allow a new replica to found a cluster, which happens once a majority is marked and none is used."""
    disk = MemberDisk(paths)
    if disk.etcd_directory.exists():
        raise ConfigurationError(f"cannot mark a replica for bootstrap: {disk.etcd_directory} exists")
    write_atomically(disk.bootstrap_marker, _MARKER_CONTENTS)
