"""An administrator's client, which reads from each replica separately and keeps the federation training."""

import contextlib
import http.client
import ssl
import threading
import time
from collections.abc import Callable
from typing import Any

import msgspec
from blake3 import blake3

from benchmarks.faults.independent.deployment import TAG, Deployment
from benchmarks.faults.independent.models import ModelRebuilder
from benchmarks.faults.independent.processes import wait_until
from benchmarks.faults.independent.records import Event

_STATUS_INTERVAL_SECONDS = 0.5
_RELEASE_INTERVAL_SECONDS = 30
_STATUS_FIELDS = ("definition_hash", "last_round_number", "retraining_count", "alerts")


def summarize_manifest(manifest: Event) -> Event:
    fields = ("version", "round_number", "parent_hash", "model_hash", "encoder_quorum", "is_optimizer_reset")
    evaluation = manifest.get("evaluation")
    return {name: manifest.get(name) for name in (*fields, "is_forgetting")} | {
        "evaluation": evaluation
        and {
            "version": evaluation["version"],
            "site_counts": {
                task: [output["site_count"] for output in outputs]
                for task, outputs in evaluation["tasks"].items()
            },
        },
        "heads": {
            task: {
                "quorum": head["quorum"],
                "is_stale": head["is_stale"],
                "has_other_cause": bool(head.get("is_below_minimum") or head.get("is_outdated")),
                "is_converged": bool(head.get("is_converged")),
                "lacks_evidence": bool(head.get("lacks_evidence")),
                "is_outdated": bool(head.get("is_outdated")),
                "has_mismatch": bool(head.get("mismatches")),
                "applied_sites": sorted(head.get("site_weights", ())),
                "withheld_sites": sorted(head.get("withheld_sites", ())),
            }
            for task, head in manifest["heads"].items()
        },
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
        """Whether the observer may send commands."""
        self.tagged_version: int | None = None
        self._command_locks = threading.Lock(), threading.Lock()
        self._rebuilder: ModelRebuilder | None = None
        self._log.append_event(
            "federation",
            regions=deployment.regions,
            replicas=list(self.addresses),
            budgets=deployment.budgets,
        )
        for replica in self.addresses:
            threading.Thread(target=self._read_statuses, args=(replica,), daemon=True).start()
        jobs = (self._restart_cycle, 1), (self._release_version, _RELEASE_INTERVAL_SECONDS)
        for lock, job in zip(self._command_locks, jobs, strict=True):
            threading.Thread(target=self._repeat_command, args=(lock, *job), daemon=True).start()

    def stop_commands(self) -> None:
        """Wait for the running commands. None follows until `is_retraining` is set."""
        self.is_retraining = False
        with self._command_locks[0], self._command_locks[1]:
            pass

    def get_site_status(self, site: str) -> Event:
        status = self.call_replica(self.status["replica"], "status", {}) or {"sites": []}
        return next((item for item in status["sites"] if item["site_id"] == site), {})

    def send_request(
        self, replica: str, path: str, message: Event | None = None, *, timeout_seconds: float = 10
    ) -> bytes | None:
        """Return the body of a successful response. A `message` makes the request a POST."""
        connection = http.client.HTTPSConnection(
            *self.addresses[replica], timeout=timeout_seconds, context=self._context
        )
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

    def _repeat_command(
        self, lock: threading.Lock, run_job: Callable[[], None], interval_seconds: float
    ) -> None:
        while True:
            time.sleep(interval_seconds)
            with lock:
                if self.is_retraining:
                    run_job()

    def _restart_cycle(self) -> None:
        """Start a challenger if a cycle has ended, so that the federation does not idle."""
        cycle = self.status["cycle"]
        if cycle and cycle["state"] != "training" and not cycle["has_pending_request"]:
            self._deployment.run_admin_command("admin", "retrain", is_required=False)
            self.wait_for_versions(1, 60)

    def _release_version(self) -> None:
        """Move the tag to the latest version, and evaluate that at the sites."""
        run_command, version = self._deployment.run_admin_command, self.status["version"]
        if version > 2 and run_command("admin", "tag", TAG, version, "--move", is_required=False):
            self.tagged_version = version
            run_command("admin", "evaluate", "--tag", TAG, is_required=False)

    def record_final_state(self) -> None:
        """Pause the federation, and record the rounds and the permanent blobs that each replica serves."""
        self.stop_commands()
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
            self._log.append_event("tags", replica=replica, **self.call_replica(replica, "tags", {}))
        self._deployment.run_admin_command("audit", is_required=False)

    def _fetch_blob(self, replica: str, kind: str, round_number: int, digest: str) -> bytes:
        return self.send_request(replica, f"/v1/admin/blobs/{kind}/{round_number}/{digest}") or b""

    def _record_round(self, replica: str, result: Event) -> None:
        version, round_number = result.get("version"), result["round_number"]
        digests = (
            {"manifest": version["manifest_hash"], "step": version["step_hash"]}
            if version
            else {"refusal": result["refusal_hash"]}
        )
        blobs = {
            kind: self._fetch_blob(replica, kind, round_number, digest)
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
        if not round_number:
            self._rebuilder = ModelRebuilder(
                self._fetch_blob(replica, "definition", 0, self.status["definition_hash"])
            )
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
            model=version and self._rebuilder.apply_step(blobs.get("step")),
            refusal=None if version else f"{contents['reason']}: {contents['message']}",
        )
