"""`mtfed` with a hook that records the protocol steps, and kills the process group at the crash points.

The arguments are the member's name, the path of its events, its crash points as JSON, and those of `mtfed`.
"""

import json
import os
import signal
import sys
import time
from pathlib import Path

import msgspec

from mtfed.cli.main import main
from mtfed.runtime.failpoints import Failpoint, install_hook
from mtfed.simulation.load_generator.records import Event


def run_member() -> None:
    name, events_path, crash_points = sys.argv[1:4]
    del sys.argv[1:4]

    def handle_step(step: Failpoint, round_number: int) -> None:
        if not step.startswith("ingest.") and not step.endswith(".piece_sent"):
            event = Event(site_id=name, step=step, round_number=round_number, time=time.time())
            file.write(msgspec.json.encode(event) + b"\n")
            if [step, round_number] in json.loads(crash_points):
                os.killpg(os.getpid(), signal.SIGKILL)

    with Path(events_path).open("ab", buffering=0) as file:
        install_hook(handle_step)
        main()


if __name__ == "__main__":
    run_member()
