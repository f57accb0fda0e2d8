"""The files of one member: etcd's data directory and the marker files."""

import shutil

from mtfed.protocol.cluster import ReplicaPaths
from mtfed.protocol.errors import ConfigurationError, StorageError
from mtfed.storage.etcd.wal import LogState, read_log_state
from mtfed.storage.files import synchronize_path, translate_write_errors, write_atomically

_MARKER_CONTENTS = b"format_version = 1\n"


class MemberDisk:
    def __init__(self, paths: ReplicaPaths) -> None:
        self._directory = paths.metadata_directory
        self.etcd_directory = self._directory / "etcd"
        self.bootstrap_marker = self._directory / "bootstrap"
        """Exists from `mtfed init` until the member first belongs to a quorum."""
        self.rejoin_marker = self._directory / "rejoining"
        """Exists from the decision to discard etcd's data until the new member is a voter."""
        self.fence_marker = self._directory / "fenced"
        """Exists once this directory has run as a copy of a running replica."""

    def read_log(self) -> LogState | None:
        """Return the state of the log, or None if the member cannot start from it."""
        try:
            return None if self.rejoin_marker.exists() else read_log_state(self.etcd_directory)
        except OSError as error:
            raise StorageError(f"cannot read {self.etcd_directory}: {error}") from error

    def mark_fenced(self) -> None:
        write_atomically(self.fence_marker, _MARKER_CONTENTS)

    def begin_rejoin(self) -> None:
        write_atomically(self.rejoin_marker, _MARKER_CONTENTS)
        self.delete_etcd_data()

    def delete_etcd_data(self) -> None:
        if self.etcd_directory.exists():
            with translate_write_errors(self.etcd_directory):
                shutil.rmtree(self.etcd_directory)
                synchronize_path(self._directory)

    def remove_markers(self) -> None:
        with translate_write_errors(self._directory):
            self.bootstrap_marker.unlink(missing_ok=True)
            self.rejoin_marker.unlink(missing_ok=True)
            # etcd flushes its files, but not the entries of the directories that it created.
            for directory in (self.etcd_directory / "member", self.etcd_directory, self._directory):
                synchronize_path(directory)


def mark_for_bootstrap(paths: ReplicaPaths) -> None:
    """Allow a new replica to found a cluster, which happens once all replicas are marked and unused."""
    disk = MemberDisk(paths)
    if disk.etcd_directory.exists():
        raise ConfigurationError(f"cannot mark a replica for bootstrap: {disk.etcd_directory} exists")
    write_atomically(disk.bootstrap_marker, _MARKER_CONTENTS)
