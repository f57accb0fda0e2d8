"""The record of a run: a file of JSON lines for each client. All times are Unix times."""

import json
import os
import time
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Event = dict[str, Any]
Record = dict[str, list[Event]]
"""The events of each kind."""
COPY_SUFFIX = "-copy"
"""It ends the name of a second process of a site."""
AUDIT_SUFFIX = "-audit"


def get_site(event: Event) -> str:
    return event["client"].removesuffix(COPY_SUFFIX).removesuffix(AUDIT_SUFFIX)


class EventLog:
    """Each event is one unbuffered write, so a killed process loses none."""

    def __init__(self, directory: Path, client: str) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self.directory, self.client = directory, client
        self._descriptor = os.open(directory / f"{client}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def append_event(self, kind: str, /, **fields: Any) -> None:
        event = {"event": kind, "client": self.client, "end": time.time(), **fields}
        os.write(self._descriptor, json.dumps(event, separators=(",", ":")).encode() + b"\n")


def read_record(directories: Iterable[Path]) -> Record:
    """Return the events of all files under `directories`, in the order of their `end`."""
    record: Record = defaultdict(list)
    for path in (path for directory in directories for path in sorted(directory.rglob("*.jsonl"))):
        for line in path.read_bytes().splitlines():
            event = json.loads(line)
            record[event["event"]].append(event)
    for events in record.values():
        events.sort(key=lambda event: event["end"])
    return record
