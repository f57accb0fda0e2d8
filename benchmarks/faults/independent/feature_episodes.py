"""The episodes that change the federation's data, sites or load while a process fails."""

import json
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from benchmarks.faults.independent.cohort import invert_labels, lengthen_stays
from benchmarks.faults.independent.episodes import PROGRESS_TIMEOUT_SECONDS, FaultInjector
from benchmarks.faults.independent.processes import wait_until
from benchmarks.faults.independent.records import get_site

_CYCLE_TIMEOUT_SECONDS = 900
_EDITED_TASK = "mortality"
_RARE_SITE_COUNT = 7
_BURST_CONNECTION_COUNT = 200
_THROTTLE_SECONDS = 20


class FeatureInjector(FaultInjector):
    def list_episodes(self) -> dict[str, Callable[[], None]]:
        return super().list_episodes() | {
            "rare-sites-training": partial(self.kill_rare_sites, "training"),
            "rare-sites-finishing": partial(self.kill_rare_sites, "finishing"),
            "wrong-labels": self.withhold_labels,
            "revision": self.revise_labels,
            "forget": self.forget_site,
            "overload": self.overload_replicas,
        }

    def get_label_counts(self) -> dict[str, dict[str, int]]:
        """Return the last registered counts, by task and site."""
        registrations = {
            get_site(item): item["label_counts"]
            for item in self.list_site_exchanges()
            if "label_counts" in item
        }
        counts: dict[str, dict[str, int]] = defaultdict(dict)
        for site, label_counts in sorted(registrations.items()):
            for task, count in label_counts.items():
                counts[task][site] = count
        return counts

    def wait_for_phase(self, phase: str) -> None:
        """Wait for a cycle's early `training` rounds, or for its first `finishing` round."""

        def is_due() -> bool:
            status = self.observer.status
            if not (cycle := status["cycle"]) or cycle["state"] != "training":
                return False
            if phase == "training":
                return 2 <= status["version"] - cycle["base_version"] <= 8
            lines = record_path.read_bytes().splitlines()[::-1]
            exchange = json.loads(next(line for line in lines if b'"assignment"' in line))
            return bool(exchange["assignment"]["finished_outputs"])

        record_path = self.supervisor.log.directory / f"{self.deployment.serving_site}.jsonl"
        wait_until(is_due, _CYCLE_TIMEOUT_SECONDS, 0.2)

    def kill_rare_sites(self, phase: str) -> None:
        """The brief's crash of 3 of a task's 7 sites. After `finishing`, they miss the cycle's end."""
        task, sites = min(
            self.get_label_counts().items(), key=lambda item: abs(len(item[1]) - _RARE_SITE_COUNT)
        )
        names = self.generator.sample(sorted(sites), len(sites) // 3 + 1)
        self.wait_for_phase(phase)
        cycle = self.observer.status["cycle"]
        with self.hold_at_step("site.assigned"):
            self.supervisor.kill_services(*names)
        model = "challenger" if cycle.get("challenger") == "training" else "served model"
        description = f"{len(names)} of the {len(sites)} sites of {task} crashed in the {model}'s {phase}"
        with self.record_interval("quorum", description, task=task):
            self.observer.wait_for_versions(3, PROGRESS_TIMEOUT_SECONDS)
            if phase == "finishing":
                self.wait_for_cycle_end(cycle["base_version"])

    def wait_for_cycle_end(self, base_version: int) -> None:
        def has_ended() -> bool:
            cycle = self.observer.status["cycle"]
            return cycle["state"] != "training" or cycle["base_version"] != base_version

        wait_until(has_ended, _CYCLE_TIMEOUT_SECONDS)

    def crash_leader(self) -> str:
        """Kill and start it at the next step, which is returned."""
        leader = self.order_replicas()[0]
        with self.hold_at_step() as (step, _):
            self.supervisor.kill_services(leader)
        self.supervisor.start_services(leader)
        self.observer.wait_until_ready(leader)
        return step

    def get_site_data_directory(self, site: str) -> Path:
        return self.deployment.directory / "sites" / "cohort" / "sites" / site

    def withhold_labels(self) -> None:
        """A running site's labels are inverted. It and the leader crash, and then they are corrected."""
        counts = self.get_label_counts()[_EDITED_TASK]
        site = sorted(counts.keys() - self.deployment.budgets, key=lambda site: (-counts[site], site))[2]

        def is_withheld() -> bool:
            return _EDITED_TASK in self.observer.get_site_status(site).get("excluded_tasks", ())

        with self.record_interval(
            "wrong labels", f"{site} inverts {_EDITED_TASK}", site=site, task=_EDITED_TASK
        ):
            invert_labels(self.get_site_data_directory(site), _EDITED_TASK)
            wait_until(is_withheld, PROGRESS_TIMEOUT_SECONDS, 1)
            self.supervisor.kill_services(site)
            self.supervisor.start_services(site)
            self.crash_leader()
            self.observer.wait_for_versions(4, PROGRESS_TIMEOUT_SECONDS)
            self.deployment.run_admin_command("status", is_required=False)
        invert_labels(self.get_site_data_directory(site), _EDITED_TASK)
        with self.record_interval(
            "correction", f"{site} corrects {_EDITED_TASK}", site=site, task=_EDITED_TASK
        ):
            wait_until(
                lambda: self.observer.get_site_status(site) and not is_withheld(), PROGRESS_TIMEOUT_SECONDS, 1
            )
            self.observer.wait_for_versions(4, PROGRESS_TIMEOUT_SECONDS)

    def revise_labels(self) -> None:
        """All sites revise a task while the leader is down. The challenger can be promoted early."""
        self.wait_until_idle()
        self.supervisor.kill_services(self.order_replicas()[0])
        with self.record_interval("revision", "the sites revised their stays, and the leader crashed"):
            for site in self.deployment.regions:
                lengthen_stays(self.get_site_data_directory(site))
            wait_until(lambda: self.observer.status["cycle"]["reason"] == "shift", _CYCLE_TIMEOUT_SECONDS)
        self.wait_for_cycle_end(self.observer.status["cycle"]["base_version"])
        self.observer.is_retraining = True

    def forget_site(self) -> None:
        """The leader crashes during the cycle that forgets a site, which finally enrolls again."""
        counts = self.get_label_counts()
        site = min(
            sorted(self.deployment.regions.keys() - self.deployment.budgets - {self.deployment.serving_site}),
            key=lambda site: sum(len(sites) < 3 for sites in counts.values() if site in sites),
        )
        self.observer.stop_commands()
        with self.record_interval("forget", f"{site} is revoked", name=site):
            self.deployment.run_admin_command("admin", "revoke", site, "--forget")
            self.observer.wait_for_versions(3, PROGRESS_TIMEOUT_SECONDS)
            self.supervisor.kill_services(site)
            self.crash_leader()
            wait_until(lambda: not self.observer.status["cycle"].get("is_forgetting"), _CYCLE_TIMEOUT_SECONDS)
        self.deployment.invite_sites(self.deployment.directory / "sites", [site])
        self.observer.is_retraining = True

    def overload_replicas(self) -> None:
        """Every replica runs for a fifth of the time, and gets a burst of new connections."""
        processes, deadline = (
            self.supervisor.list_processes(*self.replicas),
            time.monotonic() + _THROTTLE_SECONDS,
        )

        def check_health(index: int) -> None:
            replica = self.replicas[index % len(self.replicas)]
            body = self.observer.send_request(replica, "/healthz", timeout_seconds=PROGRESS_TIMEOUT_SECONDS)
            self.supervisor.log.append_event("burst", replica=replica, is_answered=body is not None)

        with (
            self.record_interval("overload", "the replicas are throttled"),
            ThreadPoolExecutor(_BURST_CONNECTION_COUNT) as executor,
        ):
            futures = [executor.submit(check_health, index) for index in range(3 * _BURST_CONNECTION_COUNT)]
            while time.monotonic() < deadline:
                with self.pause_processes(processes):
                    time.sleep(0.2)
                time.sleep(0.05)
            for future in futures:
                future.result()
            self.observer.wait_for_versions(2, PROGRESS_TIMEOUT_SECONDS)
