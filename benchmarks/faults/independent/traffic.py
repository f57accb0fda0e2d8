"""Records a site's HTTP exchanges from the plaintext of its TLS connections, without the product's types."""

import base64
import math
import re
import ssl
import time
from typing import Any

import h11
import numpy as np
from blake3 import blake3
from msgspec import msgpack

from benchmarks.faults.independent.records import Event, EventLog, get_site

_DIGEST_PATTERN = re.compile("[0-9a-f]{64}")
_LOGGED_REQUEST_FIELDS = (
    "round_number",
    "version",
    "digest",
    "label_counts",
    "noisy_counts",
    "excluded_tasks",
    "budget_spending",
    "release_cost",
)


def is_uniform(data: bytes) -> bool:
    """Return whether no byte value is far more frequent than under a mask, as 0 is in small integers."""
    expected_count = len(data) / 256
    largest_count = np.bincount(np.frombuffer(data, np.uint8), minlength=1).max()
    return bool(largest_count < expected_count + 8 * math.sqrt(expected_count) + 10)


def summarize_payload(payload: Event) -> Event:
    summary = {"round_number": payload["round_number"], "site_id": payload["site_id"]}
    if "shares" in payload:
        return summary | {
            "sealed_set_hash": payload["sealed_set_hash"],
            "segments": sorted(payload["shares"]),
            "tasks_below_minimum": payload["tasks_below_minimum"],
        }
    parts = [*payload.get("segment_starts", {}).items(), *payload["segments"].items()]
    return summary | {
        "base_model_hash": payload["base_model_hash"],
        "tasks": sorted(filter(None, payload["segments"])),
        "unmasked_segments": [name for name, data in parts if not is_uniform(data)],
        "envelope_count": len(payload.get("envelopes", ())),
    }


def summarize_proof(response: Event, site: str) -> Event:
    """Follow the Merkle path of the site's leaf, as docs/protocol.md describes it."""
    tree, proof = msgpack.decode(response["header"])["update_tree"], response["proof"]
    index = int.from_bytes(blake3(site.encode()).digest(4)) >> (32 - tree["depth"])
    digest = blake3(b"\0" + proof["leaf"]).digest()
    for height, sibling in enumerate(proof["siblings"]):
        digest = blake3(b"\1" + (sibling + digest if index >> height & 1 else digest + sibling)).digest()
    return {
        "header_hash": blake3(response["header"]).hexdigest(),
        "has_root": (digest.hex(), len(proof["siblings"])) == (tree["root"], tree["depth"]),
        "entries": [
            [[update["receipt"]["digest"] for update in updates], sorted(weights), sorted(withheld_tasks)]
            for entry_site, updates, weights, withheld_tasks in msgpack.decode(proof["leaf"])
            if entry_site == site
        ],
    }


def summarize_response(response: Event) -> Event:
    summary: Event = {}
    if latest := response.get("latest"):
        summary["latest"] = [latest["version"], latest["manifest_hash"]]
    if isinstance(versions := response.get("versions"), list):
        summary["versions"] = [[item["version"], item["manifest_hash"]] for item in versions]
    if receipt := response.get("receipt"):
        summary["receipt"] = {name: receipt[name] for name in ("round_number", "digest")}
    if assignment := response.get("assignment"):
        terms = assignment.get("masking") or {"key_holders": [], "segments": {}}
        summary["assignment"] = {
            "round_number": assignment["round_number"],
            "base_version": assignment["base_version"],
            "is_training": assignment.get("code") is not None,
            "finished_outputs": sorted(assignment["directive"].get("finishing_states", ())),
            "holders": [holder["site_id"] for holder in terms["key_holders"]],
            "quorums": {name: segment["quorum"] for name, segment in terms["segments"].items()},
        }
    return summary


class TrafficRecorder:
    """The state that all connections of one process share."""

    def __init__(self, log: EventLog) -> None:
        self._log = log
        self._words: set[str] = set()
        self._known_versions: set[int] = set()
        self._prefix = b""
        self._uploads: dict[str, bytearray | None] = {}
        """By digest, the bytes that were sent so far. None once the payload is recorded."""

    def record_request(self, head: h11.Request, body: bytes) -> Event:
        path = head.target.decode().removeprefix("/v1/site/")
        caller = msgpack.decode(base64.urlsafe_b64decode(dict(head.headers)[b"mtfed-caller"]))
        message = msgpack.decode(body) if body else {}
        self._record_words([caller, message])
        if (known := caller.get("known_version")) and known["version"] not in self._known_versions:
            self._known_versions.add(known["version"])
            self._log.append_event("known_version", instance_id=caller.get("instance_id"), **known)
        if path == "prefix":
            self._prefix = self._prefix[: message["offset"]] + message["data"]
        elif "digest" in message and "data" in message:
            self._record_piece(message)
        fields = {name: message[name] for name in _LOGGED_REQUEST_FIELDS if name in message}
        return {"path": path, "start": time.time(), **fields}

    def record_response(self, request: Event, head: h11.Response, body: bytes) -> None:
        if head.status_code >= 400:
            error_code = msgpack.decode(body)["code"] if body and head.status_code != 416 else None
            self._log.append_event("error", **request, code=error_code)
        elif request["path"].startswith("versions/"):
            content_range = dict(head.headers).get(b"content-range", b"")
            if head.status_code == 200 or content_range.endswith(b"/%d" % len(body)):
                self._log.append_event("download", **request, body_hash=blake3(body).hexdigest())
        elif request["path"] == "proof":
            summary = summarize_proof(msgpack.decode(body), get_site({"client": self._log.client}))
            self._log.append_event("proof", **request, **summary)
        else:
            response = msgpack.decode(body)
            if (summary := summarize_response(response)) or request["path"] == "tasks":
                self._log.append_event("exchange", **request, **summary)
            for artifact, data in (response.get("artifacts") or {}).items():
                path = f"versions/{response['latest']['version']}/{artifact}"
                self._log.append_event("download", path=path, body_hash=blake3(data).hexdigest())

    def _record_piece(self, piece: Event) -> None:
        digest, offset = piece["digest"], piece["offset"]
        if digest not in self._uploads:
            fields = {name: piece[name] for name in _LOGGED_REQUEST_FIELDS if name in piece}
            self._log.append_event("upload", **fields)
            self._uploads[digest] = bytearray(self._prefix)
        data = self._uploads[digest]
        if data is None or not piece["data"] or offset > len(data):
            return
        data[offset:] = piece["data"]
        if len(data) == piece["size"] and blake3(data).hexdigest() == digest:
            self._uploads[digest] = None
            payload = msgpack.decode(data)
            self._record_words(payload)
            kind = "answer" if "shares" in payload else "update"
            self._log.append_event(kind, digest=digest, **summarize_payload(payload))

    def _record_words(self, value: Any) -> None:
        """Record each key and string, other than a digest, that this process has not sent before."""
        if isinstance(value, dict):
            value = [*value.keys(), *value.values()]
        if isinstance(value, list):
            for item in value:
                self._record_words(item)
        elif isinstance(value, str) and value not in self._words and not _DIGEST_PATTERN.fullmatch(value):
            self._words.add(value)
            self._log.append_event("word", text=value)


class RecordedConnection(ssl.SSLObject):
    """Parses both directions. A site sends no request before the previous response has ended."""

    recorder: TrafficRecorder
    _request_reader: h11.Connection | None = None
    _response_reader: h11.Connection | None = None

    def write(self, data: Any) -> int:
        size = super().write(data)
        self._request_reader = self._request_reader or h11.Connection(h11.SERVER)
        if self._parse_message(self._request_reader, bytes(data[:size])):
            self._request = self.recorder.record_request(self._head, bytes(self._body))
            self._request_reader, self._response_reader = None, h11.Connection(h11.CLIENT)
            self._response_reader.send(self._head)
        return size

    def read(self, size: int = 1024, buffer: Any = None) -> Any:
        result = super().read(size, buffer)
        data = result if buffer is None else bytes(buffer[:result])
        if data and self._response_reader and self._parse_message(self._response_reader, data):
            self._response_reader = None
            self.recorder.record_response(self._request, self._head, bytes(self._body))
        return result

    def _parse_message(self, reader: h11.Connection, data: bytes) -> bool:
        """Return whether `data` completes the message in `_head` and `_body`."""
        if data:
            reader.receive_data(data)
        while (event := reader.next_event()) is not h11.NEED_DATA:
            if isinstance(event, h11.EndOfMessage):
                return True
            if isinstance(event, h11.Data):
                self._body += event.data
            else:
                self._head, self._body = event, bytearray()
        return False


def install_recorder(log: EventLog) -> None:
    """Record the TLS traffic of this process, and the hashes that the site computes of each version."""
    from mtfed.site.egress_log import EgressLog

    append_record = EgressLog.append_record

    def append_installation(egress_log: EgressLog, record_type: type, **fields: Any) -> None:
        if "head_hashes" in fields:
            log.append_event("installation", **fields)
        append_record(egress_log, record_type, **fields)

    EgressLog.append_record = append_installation
    RecordedConnection.recorder = TrafficRecorder(log)
    ssl.SSLContext.sslobject_class = RecordedConnection
