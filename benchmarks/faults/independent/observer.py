"""An administrator's client, which reads from each replica separately and keeps the federation training."""

import contextlib
import http.client
import ssl
import threading
import time
from typing import Any

import msgspec
from blake3 import blake3

from benchmarks.faults.independent.deployment import Deployment
from benchmarks.faults.independent.processes import wait_until
from benchmarks.faults.independent.records import Event

_STATUS_INTERVAL_SECONDS = 0.5
_STATUS_FIELDS = ("last_round_number", "retraining_count", "alerts")


def summarize_manifest(manifest: Event) -> Event:
    fields = ("version", "round_number", "parent_hash", "model_hash", "encoder_quorum", "is_optimizer_reset")
    return {name: manifest.get(name) for name in fields} | {
        "heads": {
            task: {
                "quorum": head["quorum"],
                "is_stale": head["is_stale"],
                "has_other_cause": bool(head.get("is_below_minimum") or head.get("is_outdated")),
                "applied_sites": sorted(head.get("site_weights", ())),
                "withheld_sites": sorted(head.get("withheld_sites", ())),
            }
            for task, head in manifest["heads"].items()
        }
    }


class Observer:
    def __init__(self, deployment: Deployment) -> None:
        directory = deployment.admin_directory
        self._deployment, self._log = deployment, deployment.supervisor.log
        self._context = ssl.create_default_context(cafile=directory / "ca.pem")
        self._headers = {
            "Authorization": f"Bearer {(directory / 'token').read_text().strip()}",
            "Mtfed-Protocol": "1",
            "Content-Type": "application/msgpack",
        }
        replicas = msgspec.toml.decode((directory / "admin.toml").read_bytes())["replicas"]
        self.addresses = {replica["name"]: (replica["host"], replica["port"]) for replica in replicas}
        self.status: Event = {"version": -1, "start": 0, "cycle": None, "leader": None}
        """The summary of the successful request that started last."""
        self.is_retraining = True
        self._log.append_event("federation", regions=deployment.regions, replicas=list(self.addresses))
        for replica in self.addresses:
            threading.Thread(target=self._read_statuses, args=(replica,), daemon=True).start()
        threading.Thread(target=self._restart_cycles, daemon=True).start()

    def send_request(self, replica: str, path: str, message: Event | None = None) -> bytes | None:
        """Return the body of a successful response. A `message` makes the request a POST."""
        connection = http.client.HTTPSConnection(*self.addresses[replica], timeout=10, context=self._context)
        method, body = ("GET", None) if message is None else ("POST", msgspec.msgpack.encode(message))
        with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
            connection.request(method, path, body, self._headers)
            response = connection.getresponse()
            return response.read() if response.status == 200 else None
        return None

    def call_replica(self, replica: str, path: str, message: Event | None = None) -> Any:
        body = self.send_request(replica, f"/v1/admin/{path}", message)
        return body and msgspec.msgpack.decode(body)

    def wait_until_ready(self, *replicas: str, timeout_seconds: float = 180) -> bool:
        def are_ready() -> bool:
            return all(self.send_request(replica, "/readyz") is not None for replica in replicas)

        return wait_until(are_ready, timeout_seconds, 0.5)

    def wait_for_versions(self, version_count: int, timeout_seconds: float) -> bool:
        """Wait for `version_count` versions after the one that the next successful request returns."""
        start = time.time()
        wait_until(lambda: self.status["start"] > start, timeout_seconds)
        version = self.status["version"] + version_count
        return wait_until(lambda: self.status["version"] >= version, start + timeout_seconds - time.time())

    def count_latest_updates(self) -> int:
        request = {"first_round": self.status["round_number"], "round_count": 1}
        page = self.call_replica(next(iter(self.addresses)), "rounds", request)
        return page["rounds"][0]["update_count"] if page and page["rounds"] else 0

    def _read_statuses(self, replica: str) -> None:
        while True:
            start = time.time()
            if status := self.call_replica(replica, "status", {"site_count": 0}):
                summary = {name: status.get(name) for name in _STATUS_FIELDS} | {
                    "start": start,
                    "replica": replica,
                    **{name: status["latest"][name] for name in ("version", "manifest_hash", "round_number")},
                    "cycle": status.get("cycle") and status["cycle"] | {"gains": None},
                    "leader": next(
                        (item["address"]["name"] for item in status["replicas"] if item["is_leader"]), None
                    ),
                    "replica_alerts": [
                        alert for item in status["replicas"] for alert in item.get("alerts", ())
                    ],
                }
                self._log.append_event("status", **summary)
                self.status = max(self.status, summary, key=lambda item: item["start"])
            time.sleep(_STATUS_INTERVAL_SECONDS)

    def _restart_cycles(self) -> None:
        """Start a challenger whenever a cycle has ended, so that the federation does not idle."""
        while True:
            time.sleep(1)
            cycle = self.status["cycle"]
            if (
                self.is_retraining
                and cycle
                and cycle["state"] != "training"
                and not cycle["has_pending_request"]
            ):
                self._deployment.run_admin_command("admin", "retrain", is_required=False)
                self.wait_for_versions(1, 60)

    def record_final_state(self) -> None:
        """Pause the federation, and record the rounds and the permanent blobs that each replica serves."""
        self.is_retraining = False
        self.wait_until_ready(*self.addresses)
        self._deployment.run_admin_command("admin", "pause")
        wait_until(lambda: self.status["round_number"] == self.status["last_round_number"], 120)
        time.sleep(5)
        for replica in self.addresses:
            request = {"first_round": 0, "round_count": 1000}
            while (page := self.call_replica(replica, "rounds", request)) and page["rounds"]:
                for result in page["rounds"]:
                    self._record_round(replica, result)
                request["first_round"] = page["rounds"][-1]["round_number"] + 1
        self._deployment.run_admin_command("audit", is_required=False)

    def _record_round(self, replica: str, result: Event) -> None:
        version, round_number = result.get("version"), result["round_number"]
        digests = (
            {"manifest": version["manifest_hash"], "step": version["step_hash"]}
            if version
            else {"refusal": result["refusal_hash"]}
        )
        blobs = {
            kind: self.send_request(replica, f"/v1/admin/blobs/{kind}/{round_number}/{digest}") or b""
            for kind, digest in digests.items()
            if digest
        }
        wrong_kinds = [kind for kind, data in blobs.items() if blake3(data).hexdigest() != digests[kind]]
        self._log.append_event(
            "copy", replica=replica, round_number=round_number, digests=digests, wrong_kinds=wrong_kinds
        )
        if replica != next(iter(self.addresses)) or wrong_kinds:
            return
        contents = msgspec.msgpack.decode(blobs["manifest" if version else "refusal"])
        receipts = [update["receipt"] for update in contents["updates"]] if version else contents["receipts"]
        self._log.append_event(
            "round",
            round_number=round_number,
            finished_at=result.get("finished_at", 0),
            receipts=[
                [item["site_id"], item["digest"], sorted(item["summary"]["tasks"])] for item in receipts
            ],
            signed=version and version | {"signature": None},
            manifest=version and summarize_manifest(contents),
            refusal=None if version else f"{contents['reason']}: {contents['message']}",
        )
