"""Finds the cause of etcd's exit in its output.

A member's data is discarded only on a known sign of corruption. Any other failure keeps it.
"""

import re

_FATAL_LINE = re.compile(r'"level":"(fatal|panic)"|^panic: |^fatal error: |permanently removed')
_UNUSABLE_DATA = re.compile(
    "permanently removed"
    "|crc mismatch|proto: |unexpected EOF|(?<![/.])(?:wal|walpb|snap): |is out of range"  # The log.
    "|invalid database|checksum error|file size too small|failed to get all reachable pages"  # bbolt.
    "|failed to unmarshal|failed to recover (?:v3 backend )?from snapshot"
    "|'put' with an unexpected smaller revision|range failed to find revision pair"
)
_PATH_ERROR = re.compile(r'/member/(?:wal|snap)[^":]*: ')
"""Go's `PathError`. Its cause decides, whatever message wraps it and whatever its path contains."""
_UNREADABLE_PATH = re.compile(
    r'(?:read|readdirent|open|stat) [^"]+: (?:input/output error|bad message|structure needs cleaning)'
)
_STORAGE_FRAME = re.compile(r"go\.etcd\.io/(bbolt|etcd/\S*/(wal|mvcc))[./]")
_RESOURCE_FAILURE = re.compile(
    "no space left|quota exceeded|file too large|read-only file system|too many open files"
    "|out of memory|cannot allocate"
)
"""It counts in any line, because etcd can log the cause as a warning, and only its effect as fatal."""
_ENVIRONMENT_FAILURE = re.compile(
    "permission denied|temporarily unavailable|already in use|already locked|tls: "
    "|failed to repair WAL"  # A torn last record is no corruption, but its repair copies the segment.
)
_DOWNGRADE = re.compile(
    r'invalid downgrade.*"(?:determined|target)-cluster-version":"([0-9.]+)"'
    r'|version \\"([0-9]+\.[0-9]+)\.0\\" is not supported'  # The storage schema check of etcd 3.6.
)
_COMMIT_BEYOND_LOG = re.compile(r"state\.commit ([0-9]+) is out of range")


class EtcdOutput:
    def __init__(self) -> None:
        self._fatal_line = ""
        self._last_error_line = "it logged no error, and may have been killed"
        self._goroutine_count = 0
        self._has_crashed_in_storage = False
        self._resource_failure = ""

    def add_line(self, line: str) -> None:
        if '"level":"warn"' not in line:
            self._last_error_line = line
        if not self._fatal_line:
            if match := _RESOURCE_FAILURE.search(line):
                self._resource_failure = match[0]
            if _FATAL_LINE.search(line):
                self._fatal_line = line.partition(',"stacktrace":')[0]
        elif line.startswith("goroutine "):
            self._goroutine_count += 1
        elif self._goroutine_count == 1 and _STORAGE_FRAME.match(line):
            # Database pages have no checksums, so a corrupt one causes a crash that etcd does not log.
            self._has_crashed_in_storage = not self._fatal_line.startswith("{")

    @property
    def has_unusable_data(self) -> bool:
        """Whether etcd exited because its data is corrupt or belongs to a removed member."""
        if self._resource_failure or _ENVIRONMENT_FAILURE.search(self._fatal_line):
            return False
        if _PATH_ERROR.search(self._fatal_line):
            return _UNREADABLE_PATH.search(self._fatal_line) is not None
        return self._has_crashed_in_storage or _UNUSABLE_DATA.search(self._fatal_line) is not None

    @property
    def required_version(self) -> str | None:
        """The cluster's version, if etcd exited because its own version does not match it."""
        match = _DOWNGRADE.search(self._fatal_line)
        return match[1] or match[2] if match else None

    @property
    def required_log_index(self) -> int | None:
        """The commit index, if etcd exited because its log does not have that entry."""
        match = _COMMIT_BEYOND_LOG.search(self._fatal_line)
        return int(match[1]) if match else None

    def describe_exit(self) -> str:
        cause = f" ({self._resource_failure})" if self._resource_failure else ""
        return f"etcd exited{cause}: {(self._fatal_line or self._last_error_line)[:1000]}"
