"""Running several of a run's machines on this one, and comparing checkouts in alternating runs."""

import asyncio
import os
import shutil
import signal
from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from benchmarks.time_to_target.records import TARGET_FILE_NAME
from benchmarks.time_to_target.timing import Timing
from mtfed.cli.output import print_table
from mtfed.protocol.cluster import PORT_COUNT
from mtfed.simulation.errors import SimulationError
from mtfed.simulation.measures import compute_quantile
from mtfed.simulation.ports import HOST
from mtfed.simulation.processes.launcher import describe_log

_REPLICA_COUNT = 3


@dataclass(frozen=True)
class Checkout:
    directory: Path
    python: Path


async def run_machines(
    checkout: Checkout, indexes: Sequence[int], options: Sequence[str], *, replica_count: int, directory: Path
) -> None:
    """Run the command `run` for each of `indexes`. Each site gets a core, and the replicas share the rest.

    Without a replica the sites divide all cores, which a large one uses to write, load and train on its data.
    """
    cores, site_indexes = (
        sorted(os.sched_getaffinity(0)),
        [index for index in indexes if index >= replica_count],
    )
    core_count = max(len(cores) // len(indexes), 1) if len(site_indexes) == len(indexes) else 1
    site_cores = {
        index: cores[rank * core_count % len(cores) :][:core_count] for rank, index in enumerate(site_indexes)
    }
    environment = os.environ | {"PATH": f"{checkout.python.parent}{os.pathsep}{os.environ['PATH']}"}
    directory.mkdir(parents=True)

    async def run_machine(index: int) -> None:
        arguments = ["run", *options, f"--index={index}", f"--output-directory={directory / str(index)}"]
        with (log_path := directory / f"{index}.log").open("wb") as log:
            process = await asyncio.create_subprocess_exec(
                *(checkout.python, "-m", "benchmarks.time_to_target", *arguments),
                cwd=checkout.directory,
                env=environment,
                stdout=log,
                stderr=log,
                preexec_fn=partial(
                    os.sched_setaffinity, 0, site_cores.get(index) or cores[len(site_indexes) :] or cores
                ),
            )
        try:
            if await process.wait():
                raise SimulationError(f"machine {index} has failed; {describe_log(log_path)}")
        finally:
            if process.returncode is None:
                process.send_signal(signal.SIGINT)  # It then ends its site or replica.
                await process.wait()

    async with asyncio.TaskGroup() as group:
        for index in indexes:
            group.create_task(run_machine(index))


def compare_checkouts(
    checkouts: Sequence[Checkout],
    options: Sequence[str],
    *,
    site_count: int,
    repeat_count: int,
    port: int,
    directory: Path,
) -> None:
    """Run each checkout in turn, `repeat_count` times. All runs have the target of the first one."""
    ports = (port + 2 * PORT_COUNT * index for index in range(_REPLICA_COUNT))
    options = [
        *options,
        f"--site-count={site_count}",
        "--replicas=" + ",".join(f"{HOST}:{item}" for item in ports),
    ]
    rows, target_options = [], list[str]()
    for repeat_index in range(repeat_count):
        for checkout_index, checkout in enumerate(checkouts):
            name = f"run-{repeat_index + 1}-checkout-{checkout_index + 1}"
            indexes = range(_REPLICA_COUNT + site_count)
            asyncio.run(
                run_machines(
                    checkout,
                    indexes,
                    [*target_options, *options],
                    replica_count=_REPLICA_COUNT,
                    directory=directory / name,
                )
            )
            results_directory = (directory / name / "0" / "results").rename(directory / name / "results")
            for index in indexes:  # A site's state has 160 MB, and its data is derived again.
                shutil.rmtree(directory / name / str(index))
            if (target_path := results_directory / TARGET_FILE_NAME).exists():
                target_options = [f"--target={target_path}"]
            rows.append([name, checkout.directory, *_summarize_run(results_directory)])
    print_table(["Run", "Checkout", "Round seconds: median / maximum", "Time to target"], rows)


def _summarize_run(directory: Path) -> list[str]:
    timing, outcome = Timing(directory), "not scored"
    if (directory / TARGET_FILE_NAME).exists():
        from benchmarks.time_to_target.scoring import describe_time_to_target  # Imports PyTorch.

        outcome = describe_time_to_target(directory, timing.compute_commit_seconds())
    seconds = timing.list_round_seconds()
    return [f"{compute_quantile(seconds, 0.5):.1f} / {max(seconds):.1f}", outcome]
