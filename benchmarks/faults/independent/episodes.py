"""The faults of a run on one machine. Each episode records intervals, with the rule that applies in each."""

import contextlib
import itertools
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

import psutil

from benchmarks.faults.independent.deployment import Deployment, update_toml
from benchmarks.faults.independent.network import Network
from benchmarks.faults.independent.observer import Observer
from benchmarks.faults.independent.processes import send_signal, wait_until
from benchmarks.faults.independent.records import COPY_SUFFIX, read_record
from mtfed.runtime.failpoints import Failpoint

PROGRESS_TIMEOUT_SECONDS = 120
"""It is far below the round's deadline of 510 s, so that a round that waits for a lost process fails."""
_HALT_SECONDS = 25
_IDLE_SECONDS = 40
_OVERLAP_SECONDS = 90
_COPIED_SITE_COUNT = 24


def list_routes_between(first_hosts: Iterable[str], second_hosts: Iterable[str]) -> list[tuple[str, str]]:
    pairs = list(itertools.product(first_hosts, second_hosts))
    return pairs + [pair[::-1] for pair in pairs]


class FaultInjector:
    def __init__(self, deployment: Deployment, observer: Observer, network: Network) -> None:
        self.deployment, self.observer, self.network = deployment, observer, network
        self.supervisor, self.replicas = deployment.supervisor, list(observer.addresses)
        self.generator = random.Random(deployment.seed)
        self._steps = itertools.cycle(self.generator.sample(list(Failpoint), len(Failpoint)))

    def list_episodes(self) -> dict[str, Callable[[], None]]:
        def vary_episode(
            name: str, function: Callable[[str], None], *variants: str
        ) -> dict[str, Callable[[], None]]:
            return {f"{name}-{variant}": partial(function, variant) for variant in variants}

        return {
            **vary_episode("outage", self.lose_region, "kill", "pause", "partition"),
            "drain": self.restart_beside_drained_replica,
            **vary_episode("halt", self.halt_cluster, "crash", "drained", "rollback", "empty"),
            **vary_episode("disk", self.replace_leader_disk, "rollback", "empty"),
            **vary_episode("kill", self.kill_worker, "frontend", "job"),
            **vary_episode("pause", self.pause_worker, "frontend", "job", "main", "etcd"),
            **vary_episode(
                "partition", self.partition_network, "leader", "minority", "pair", "inbound", "all"
            ),
            "key-holders": self.kill_key_holders,
            "site-copies": self.run_sites_twice,
            "overlap": self.overlap_faults,
        }

    @contextlib.contextmanager
    def record_interval(self, rule: str, description: str, **fields: object) -> Iterator[None]:
        start = time.time()
        yield
        self.supervisor.log.append_event(
            "interval", start=start, rule=rule, description=description, **fields
        )
        print(
            f"{time.strftime('%X')} version {self.observer.status['version']}, "
            f"{time.time() - start:5.1f} s: {rule}, {description}",
            flush=True,
        )

    def expect_progress(self, description: str) -> None:
        with self.record_interval("progress", description):
            self.observer.wait_for_versions(2, PROGRESS_TIMEOUT_SECONDS)

    def recover_federation(self) -> None:
        """Start every service, and wait for a version with nine tenths of the sites."""
        with self.record_interval("recovery", "all faults have ended"):
            self.supervisor.start_services(*self.supervisor.services)
            self.observer.wait_until_ready(*self.replicas)
            self.observer.wait_for_versions(1, PROGRESS_TIMEOUT_SECONDS)
            expected_count = 0.9 * (self.deployment.site_count - 1)  # One site spends its budget.
            wait_until(
                lambda: self.observer.count_latest_updates() >= expected_count,
                2 * PROGRESS_TIMEOUT_SECONDS,
                0.5,
            )

    @contextlib.contextmanager
    def hold_at_step(self, step: str | None = None) -> Iterator[tuple[str, str]]:
        """Yield a step, by default the next of all, and the service that is blocked at it."""
        directory, step = self.deployment.directory / "breakpoints", step or next(self._steps)
        (directory / step).touch()
        wait_until(lambda: not (directory / step).exists(), PROGRESS_TIMEOUT_SECONDS, 0.002)
        (directory / step).unlink(missing_ok=True)
        if (path := next(directory.glob("reached-*"), None)) is None:
            self.supervisor.log.append_event("unreached_step", step=step)
        yield step, path.name.removeprefix("reached-") if path else ""
        if path:
            path.unlink()

    def order_replicas(self) -> list[str]:
        """Return the leader, and then the others in a random order."""
        wait_until(lambda: self.observer.status["leader"], PROGRESS_TIMEOUT_SECONDS)
        leader = self.observer.status["leader"]
        return sorted(
            self.generator.sample(self.replicas, len(self.replicas)), key=lambda name: name != leader
        )

    @contextlib.contextmanager
    def pause_processes(self, processes: Sequence[psutil.Process]) -> Iterator[None]:
        send_signal(processes, signal.SIGSTOP)
        yield
        send_signal(processes, signal.SIGCONT)

    def lose_region(self, mode: str) -> None:
        """The service at the step is among the lost ones."""
        regions, replica = self.deployment.regions, self.generator.choice(self.order_replicas()[:2])
        with contextlib.ExitStack() as stack:
            with self.hold_at_step() as (step, name):
                region = regions.get(name) or self.generator.choice(list(regions.values()))
                replica = name if name in self.replicas else replica
                names = [replica, *(site for site in regions if regions[site] == region)]
                role = "leader" if replica == self.observer.status["leader"] else "follower"
                stack.enter_context(
                    self.record_interval("outage", f"{mode} of {region} and the {role} {replica} at {step}")
                )
                if mode == "kill":
                    self.supervisor.kill_services(*names)
                elif mode == "pause":
                    stack.enter_context(self.pause_processes(self.supervisor.list_processes(*names)))
                else:
                    other_hosts = self.network.addresses.keys() - {region, replica}
                    stack.enter_context(
                        self.network.drop_packets(list_routes_between([region, replica], other_hosts))
                    )
            self.observer.wait_for_versions(3, PROGRESS_TIMEOUT_SECONDS)

    def drain_replica(self, replica: str) -> None:
        self.deployment.run_admin_command("coordinator", "drain", replica, is_required=False)
        self.supervisor.kill_services(replica)

    def restart_beside_drained_replica(self) -> None:
        drained, *others = self.generator.sample(self.replicas, len(self.replicas))
        self.drain_replica(drained)
        for names in (others[:1], others[1:], others):
            with self.hold_at_step() as (step, _):
                self.supervisor.kill_services(*names)
            self.supervisor.start_services(*names)
            self.expect_progress(f"{drained} is drained, and {' and '.join(names)} crashed at {step}")

    def get_data_directory(self, replica: str) -> Path:
        return self.deployment.directory / "cluster" / replica / "data"

    def copy_disks(self, *replicas: str) -> None:
        with self.pause_processes(self.supervisor.list_processes(*replicas)):
            for directory in map(self.get_data_directory, replicas):
                subprocess.run(["cp", "--archive", directory, directory.with_name("old")], check=True)
        self.observer.wait_until_ready(*replicas)

    def replace_disk(self, replica: str) -> None:
        """Leave the stopped `replica` with the result of `copy_disks`, or else with an empty disk."""
        directory = self.get_data_directory(replica)
        shutil.rmtree(directory)
        with contextlib.suppress(FileNotFoundError):
            directory.with_name("old").rename(directory)

    def replace_leader_disk(self, mode: str) -> None:
        replica = self.order_replicas()[0]
        if mode == "rollback":
            self.copy_disks(replica)
            self.observer.wait_for_versions(1, PROGRESS_TIMEOUT_SECONDS)
        with self.hold_at_step() as (step, _):
            self.supervisor.kill_services(replica)
        self.replace_disk(replica)
        self.supervisor.start_services(replica)
        self.expect_progress(f"{replica} crashed at {step}, and its disk is replaced: {mode}")

    def halt_cluster(self, mode: str) -> None:
        """In the modes `rollback` and `empty`, the awaited replica has the only copy of the last versions."""
        awaited, restarted, third = self.order_replicas()
        if mode in ("drained", "rollback"):
            self.copy_disks(restarted)
        if mode == "drained":
            self.drain_replica(awaited)
        elif mode != "crash":
            self.supervisor.kill_services(third)
        if mode != "crash":
            self.observer.wait_for_versions(2, PROGRESS_TIMEOUT_SECONDS)
        with self.hold_at_step() as (step, _):
            self.supervisor.kill_services(awaited, restarted)
        if mode != "crash":
            self.replace_disk(restarted)
        self.supervisor.start_services(restarted, third)
        with self.record_interval(
            "halt", f"{mode}: {restarted} restarted without {awaited} at {step}", awaited=awaited
        ):
            time.sleep(_HALT_SECONDS)
            self.deployment.run_admin_command("status", is_required=False)

    def roll_back_all_disks(self) -> None:
        """This fault is outside the fault model and loses versions, which the judge must report."""
        self.copy_disks(*self.replicas)
        self.observer.wait_for_versions(3, PROGRESS_TIMEOUT_SECONDS)
        self.supervisor.kill_services(*self.replicas)
        for replica in self.replicas:
            self.replace_disk(replica)
        self.supervisor.start_services(*self.replicas)

    def select_process(self, replica: str, role: str) -> psutil.Process:
        """A replica forks its frontends first, and then as many job processes."""
        main, *children = self.supervisor.list_processes(replica)
        workers = sorted(
            (child for child in children if child.cmdline() == main.cmdline()), key=lambda child: child.pid
        )
        processes = {
            "main": [main],
            "etcd": [child for child in children if child.name() == "etcd"],
            "frontend": workers[: len(workers) // 2],
            "job": workers[len(workers) // 2 :],
        }
        return self.generator.choice(processes[role])

    def kill_worker(self, role: str) -> None:
        replica = self.generator.choice(self.order_replicas()[:2])
        process = self.select_process(replica, role)
        with self.record_interval("exit", f"a {role} process of {replica} is killed", name=replica):
            with self.hold_at_step() as (step, _):
                send_signal([process], signal.SIGKILL)
            self.expect_progress(f"a {role} process of {replica} was killed at {step}")

    def pause_worker(self, role: str) -> None:
        """Pause it at the leader, and then at a follower. A site crashes too, which the round must notice."""
        for index, replica_role in enumerate(("leader", "follower")):
            replica = self.order_replicas()[index]
            process = self.select_process(replica, role)
            with contextlib.ExitStack() as stack:
                if role in ("frontend", "job"):
                    stack.enter_context(self.record_interval("exit", f"{replica} may exit", name=replica))
                with self.hold_at_step() as (step, _):
                    stack.enter_context(self.pause_processes([process]))
                    self.supervisor.kill_services(self.generator.choice(list(self.deployment.regions)))
                self.expect_progress(f"a {role} process of the {replica_role} {replica} is paused at {step}")
            if not index:
                self.recover_federation()

    def partition_network(self, mode: str) -> None:
        leader, *followers = self.order_replicas()
        region = self.generator.choice(list(self.deployment.regions.values()))
        routes = {
            "leader": list_routes_between([leader], followers),
            "minority": list_routes_between([leader, region], followers),
            "pair": list_routes_between([leader], followers[:1]),
            "inbound": [(follower, leader) for follower in followers],
            "all": list(itertools.permutations(self.replicas, 2)),
        }[mode]
        with contextlib.ExitStack() as stack:
            with self.hold_at_step() as (step, _):
                stack.enter_context(self.network.drop_packets(routes))
            description = f"partition `{mode}` of the leader {leader} at {step}"
            if mode == "all":
                with self.record_interval("halt", description, awaited=None):
                    time.sleep(_HALT_SECONDS)
            else:
                self.expect_progress(description)

    def list_site_exchanges(self) -> list[dict]:
        return read_record([self.deployment.directory / "record"])["exchange"]

    def kill_key_holders(self) -> None:
        holders = [
            item["assignment"]["holders"] for item in self.list_site_exchanges() if "assignment" in item
        ][-1]
        with self.hold_at_step("holder.answer_created") as (step, name):
            self.supervisor.kill_services(*sorted(holders, key=lambda holder: holder != name)[:2])
        self.expect_progress(f"two key holders crashed at {step}")

    def run_sites_twice(self) -> None:
        """Each copy uploads another update than its site, at about the same time and to a random replica."""
        sites = list(self.deployment.regions)
        directory, names = self.deployment.directory / "sites", []
        for site in self.generator.sample(sites, min(len(sites), _COPIED_SITE_COUNT)):
            names.append(name := site + COPY_SUFFIX)
            with self.pause_processes(self.supervisor.list_processes(site)):
                shutil.copytree(directory / site, directory / name)
            host, port = self.observer.addresses[self.generator.choice(self.replicas)]
            update_toml(directory / name / "site.toml", network={"urls": [f"https://{host}:{port}"]})
            service = self.supervisor.services[site]
            self.supervisor.services[name] = replace(
                service, arguments=[*service.arguments[:-1], directory / name]
            )
        self.supervisor.start_services(*names)
        self.observer.wait_for_versions(4, PROGRESS_TIMEOUT_SECONDS)
        for run_episode in (
            partial(self.pause_worker, "etcd"),
            partial(self.replace_leader_disk, "rollback"),
        ):
            run_episode()
            self.recover_federation()
        self.supervisor.kill_services(*names)
        for name in names:
            del self.supervisor.services[name]
            shutil.rmtree(directory / name)

    def overlap_faults(self) -> None:
        """Crashes, pauses and partitions start and end independently. No progress is required meanwhile."""
        sites, deadline = list(self.deployment.regions), time.monotonic() + _OVERLAP_SECONDS
        routes = list(itertools.permutations(self.network.addresses, 2))
        sample = self.generator.sample

        @contextlib.contextmanager
        def crash_services(names: list[str]) -> Iterator[None]:
            self.supervisor.kill_services(*names)
            yield
            self.supervisor.start_services(*names)

        def repeat_fault(create_fault: Callable[[], contextlib.AbstractContextManager]) -> None:
            while time.monotonic() < deadline:
                with create_fault():
                    time.sleep(self.generator.uniform(0.2, 6))
                time.sleep(self.generator.uniform(5, 25))

        faults = [
            lambda: crash_services(sample(self.replicas, 1)),
            lambda: crash_services(sample(sites, len(sites) // 5)),
            lambda: self.pause_processes(sample(self.supervisor.list_processes(*self.replicas), 2)),
            lambda: self.pause_processes(self.supervisor.list_processes(*sample(sites, len(sites) // 5))),
            lambda: self.network.drop_packets(sample(routes, 5)),
        ]
        with ThreadPoolExecutor(len(faults)) as executor:
            list(executor.map(repeat_fault, faults))

    def wait_until_idle(self) -> None:
        """Let the cycle end, and any that follows it without a command."""
        self.observer.stop_commands()
        validation_round_count = 0
        while validation_round_count < 10:
            is_training = self.observer.status["cycle"]["state"] == "training"
            if not self.observer.wait_for_versions(1, _IDLE_SECONDS / (1 if is_training else 2)):
                return
            validation_round_count = 0 if is_training else validation_round_count + 1

    def wake_idle_federation(self) -> None:
        """The idle leader is lost, and a restarted site must then cause a round."""
        self.wait_until_idle()
        with self.record_interval("idle", "the cycle has ended"):
            time.sleep(_IDLE_SECONDS / 2)
        site = self.generator.choice(sorted(self.deployment.regions.keys() - self.deployment.budgets))
        self.supervisor.kill_services(leader := self.order_replicas()[0], site)
        with self.record_interval("wake", f"the idle leader {leader} crashed, and {site} restarted"):
            self.supervisor.start_services(site)
            self.observer.wait_for_versions(1, PROGRESS_TIMEOUT_SECONDS)
        self.observer.is_retraining = True
