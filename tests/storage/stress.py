"""Random faults against real etcd, under writers that check linearizability and durability.

python -m tests.storage.stress --replica-count 5 --fault-count 300 --seed 1
"""

import argparse
import asyncio
import collections
import contextlib
import random
import shutil
import signal
import tempfile
from pathlib import Path

from mtfed.protocol.errors import UnavailableError
from mtfed.runtime.concurrency import cancel_tasks
from tests.storage.cluster import create_cluster
from tests.storage.corruption import DETECTABLE_CORRUPTIONS
from tests.storage.replica_process import STEPS

_COPY_COUNT = 3


class FaultInjector:
    """Injects overlapping faults. Any replica may crash, but only a minority has a faulty disk."""

    def __init__(self, cluster, seed):
        self.counts = collections.Counter()
        self._cluster = cluster
        self._random = random.Random(seed)
        self._faulty_replicas = set()
        self._paused_replicas = set()
        self._absent_until = {}
        """The fault count until which each drained replica stays down."""
        self._partition = contextlib.ExitStack()
        self._copies = {replica: [replica.copy_disk()] for replica in cluster.replicas}

    async def inject_faults(self, fault_count, *, has_drains):
        weights = {
            self.kill_replica: 3,
            self.kill_all_replicas: 1,
            self.kill_etcd: 1,
            self.pause_replica: 2,
            self.partition_network: 2,
            self.roll_back_disk: 4,
            self.wipe_disk: 2,
            self.corrupt_disk: 2,
            self.drain_replica: 5 if has_drains else 0,
        }
        while self.counts.total() < fault_count:
            self._faulty_replicas = {replica for replica in self._faulty_replicas if not replica.is_ready}
            (inject,) = self._random.choices(list(weights), weights.values())
            if inject(self._random.choice(self._cluster.replicas)):
                self.counts[inject.__name__] += 1
                await asyncio.sleep(self._random.expovariate(1.5))
            self._undo_faults(probability=0.6)
            await asyncio.sleep(self._random.expovariate(1.0))
            if self._random.random() < 0.15:
                await self.recover_cluster()

    async def recover_cluster(self):
        """End all faults, and require that the cluster recovers with no operator."""

        def is_recovered():
            self._undo_faults(probability=1)
            return all(replica.is_ready for replica in self._cluster.replicas)

        await self._cluster.wait_until(is_recovered)
        await self._cluster.write_keys(self._cluster.replicas[0])

    def kill_replica(self, replica):
        if not replica.is_running:
            return False
        replica.kill()
        self._keep_copy(replica)
        return True

    def drain_replica(self, replica):
        """Later faults copy the others' disks with the marker, and roll them back after its return."""
        if not replica.is_ready:
            return False
        replica.process.terminate()
        (replica.paths.root / "ready").unlink(missing_ok=True)  # It takes seconds to exit.
        self._absent_until[replica] = self.counts.total() + self._random.randint(1, 6)
        return True

    def kill_all_replicas(self, _):
        self._cluster.kill_all()
        return True

    def kill_etcd(self, replica):
        processes = replica.list_processes()[2:] if replica.is_ready else []
        for process in processes:
            process.kill()
        return bool(processes)

    def pause_replica(self, replica):
        if not replica.is_running:
            return False
        replica.send_signal(signal.SIGSTOP)
        self._paused_replicas.add(replica)
        self._keep_copy(replica)
        return True

    def partition_network(self, _):
        self._partition.close()
        names = [replica.name for replica in self._cluster.replicas]
        if self._random.random() < 0.5:
            side = self._random.sample(self._cluster.replicas, self._random.randint(1, len(names) // 2))
            self._partition.enter_context(self._cluster.isolate_replica(*side))
        else:  # One-way and non-transitive.
            links = frozenset(tuple(self._random.sample(names, 2)) for _ in names[1:])
            self._partition.enter_context(self._cluster.network.cut_links(links))
        return True

    def roll_back_disk(self, replica):
        if not self._reserve_disk_fault(replica):
            return False
        replica.restore_disk(self._random.choice(self._copies[replica]))
        return True

    def wipe_disk(self, replica):
        if not self._reserve_disk_fault(replica):
            return False
        replica.wipe_disk()
        return True

    def corrupt_disk(self, replica):
        corrupt_data = self._random.choice(DETECTABLE_CORRUPTIONS)
        if not replica.is_ready or not self._reserve_disk_fault(replica):
            return False
        replica.kill()
        corrupt_data(replica.disk.etcd_directory)
        return True

    def _reserve_disk_fault(self, replica):
        if len(self._faulty_replicas | {replica}) > len(self._cluster.replicas) // 2:
            return False
        self._faulty_replicas.add(replica)
        return True

    def _keep_copy(self, replica):
        copies = self._copies[replica]
        with contextlib.suppress(OSError):  # A system call that was under way has removed a file.
            copies.append(replica.copy_disk())
        if len(copies) > _COPY_COUNT:
            shutil.rmtree(copies.pop(self._random.randint(1, _COPY_COUNT - 1)))

    def _undo_faults(self, *, probability):
        if self._random.random() < probability:
            self._partition.close()
        for replica in self._cluster.replicas:
            if self._random.random() >= probability:
                continue
            if probability < 1 and self.counts.total() < self._absent_until.get(replica, 0):
                continue
            if not replica.is_running:
                # Unless recovery is due, sometimes crash or pause in the middle of the start.
                step = self._random.choice(list(STEPS))
                signal_number = self._random.choice([signal.SIGKILL, signal.SIGSTOP])
                has_fault = probability < 1 and self._random.random() < 0.3
                replica.start(*(["--step", step, "--signal", int(signal_number)] if has_fault else []))
            elif replica in self._paused_replicas or replica.has_fault_fired:
                self._paused_replicas.discard(replica)
                replica.send_signal(signal.SIGCONT)


async def run_client(cluster, replica):
    """Write and read through one member, whatever its state. No revision may go backwards."""
    while True:
        with contextlib.suppress(UnavailableError):
            earlier_revision = max(cluster.acknowledged_revisions.values(), default=0)
            assert (await replica.store.get_range("data/", limit=1)).revision >= earlier_revision
            assert await cluster.try_write(replica) > earlier_revision
        await asyncio.sleep(0.05)


async def run_stress_test(directory, *, replica_count, fault_count, seed, has_drains=False):
    """Return the number of faults of each kind, and of acknowledged writes."""
    async with create_cluster(directory, replica_count, has_relays=True) as cluster:
        injector = FaultInjector(cluster, seed)
        await cluster.start()
        clients = [asyncio.create_task(run_client(cluster, replica)) for replica in cluster.replicas]
        try:
            await injector.inject_faults(fault_count, has_drains=has_drains)
            await injector.recover_cluster()
            for client in clients:
                assert not client.done(), client.result()
        finally:
            await cancel_tasks(clients)
        await cluster.verify_writes()
        return injector.counts, len(cluster.acknowledged_revisions)


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("--replica-count", type=int, default=3)
    parser.add_argument("--fault-count", type=int, default=200)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--has-drains", action="store_true")
    options = vars(parser.parse_args())
    directory = Path(tempfile.mkdtemp(prefix="mtfed-stress-"))
    print(f"logs are in {directory}, which remains after a failure", flush=True)
    counts, write_count = asyncio.run(run_stress_test(directory, **options))
    shutil.rmtree(directory)
    print(f"{options}: none of {write_count} acknowledged writes was lost under {dict(counts)}")


if __name__ == "__main__":
    main()
