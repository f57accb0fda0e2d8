"""A hospital's client of `mtfed serve`, which scores the same patients again and again."""

import contextlib
import http.client
import threading
import time
from pathlib import Path

from msgspec import json

from benchmarks.faults.independent.cohort import create_score_requests
from benchmarks.faults.independent.records import EventLog

SERVER_ADDRESS = "127.0.0.1:8080"
"""It is in the run's private network namespace."""
_REQUEST_INTERVAL_SECONDS = 1


class ScoringClient:
    def __init__(self, log: EventLog, data_directory: Path) -> None:
        self._log, self._requests = log, create_score_requests(data_directory, subject_count=2)
        self._has_stopped = threading.Event()
        self.version: int | None = None
        """That of the last answer."""
        self._thread = threading.Thread(target=self._send_requests, daemon=True)
        self._thread.start()

    def stop_requests(self) -> None:
        self._has_stopped.set()
        self._thread.join()

    def _send_requests(self) -> None:
        while not self._has_stopped.wait(_REQUEST_INTERVAL_SECONDS):
            for request in self._requests:
                start, connection = time.time(), http.client.HTTPConnection(SERVER_ADDRESS, timeout=30)
                try:
                    with contextlib.closing(connection):
                        connection.request("POST", "/v1/score", json.encode(request))
                        response = connection.getresponse()
                        status, answer = response.status, json.decode(response.read())
                except (OSError, http.client.HTTPException) as error:
                    status, answer = None, {"error": repr(error)}
                self.version = answer.get("version", self.version)
                self._log.append_event("score", start=start, status=status, answer=answer)
