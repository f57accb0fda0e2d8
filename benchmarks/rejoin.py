"""Time from the start of a supervisor process until its etcd member is a caught-up voter. No blobs.

python -m benchmarks.rejoin
"""

import asyncio
import statistics
import tempfile
import time
from pathlib import Path

from tests.storage.cluster import create_cluster

REPEAT_COUNT = 7


async def measure_start_times(directory: Path) -> dict[str, list[float]]:
    async with create_cluster(directory, 3) as cluster:
        await cluster.start()

        async def stop_follower(*, wipes_disk: bool) -> None:
            follower = await cluster.find_follower()
            follower.wipe_disk() if wipes_disk else follower.kill()

        async def stop_all() -> None:
            cluster.kill_all()

        faults = {
            "follower restarts": lambda: stop_follower(wipes_disk=False),
            "follower returns with an empty disk": lambda: stop_follower(wipes_disk=True),
            "all replicas restart": stop_all,
        }
        times: dict[str, list[float]] = {name: [] for name in faults}
        for _ in range(REPEAT_COUNT):
            for name, inject_fault in faults.items():
                await cluster.write_keys(cluster.replicas[0], 20)
                await inject_fault()
                start_time = time.monotonic()
                await cluster.start()
                times[name].append(time.monotonic() - start_time)
        await cluster.verify_writes()
        return times


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        for case, seconds in asyncio.run(measure_start_times(Path(name))).items():
            median = statistics.median(seconds)
            print(f"{case}: median {median:.1f} s, range {min(seconds):.1f} to {max(seconds):.1f} s")
