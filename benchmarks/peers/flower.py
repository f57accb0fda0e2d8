"""Measure Flower, with its telemetry and its update check turned off."""

import argparse
import os
import shutil
import subprocess
import sys
from pathlib import Path

from benchmarks.peers.harness import CLIENT_COUNT, HOST, RELAY_PORT, SERVER_PORT, Harness, open_harness

APP_PROJECT = """
project = { name = "peer", version = "1.0.0", description = "FedAvg", license = "MIT" }
[tool.flwr.app]
publisher = "peer"
components = { serverapp = "flower_app:server_app", clientapp = "flower_app:client_app" }
"""


def start_superlink(harness: Harness) -> None:
    options = ["--insecure", f"--host={HOST}"]
    harness.start_server(
        "flower-superlink", *options, f"--port={SERVER_PORT}", "--disable-runtime-dependency-installation"
    )
    options.append(f"--superlink={HOST}:{RELAY_PORT}")
    for index in range(CLIENT_COUNT):
        harness.start_process(
            f"site-{index}", "flower-supernode", *options, f"--port={RELAY_PORT + 1 + index}"
        )
    Path(".flwr").mkdir()
    Path(".flwr/config.toml").write_text(
        f'[superlink.peer]\naddress = "{HOST}:{SERVER_PORT}"\ninsecure = true'
    )
    Path("app").mkdir()
    Path("app/pyproject.toml").write_text(APP_PROJECT)
    shutil.copy(Path(__file__).with_name("flower_app.py"), "app")
    subprocess.run(["flwr", "run", "app", "peer"], check=True)


def start_grpc_server(harness: Harness) -> None:
    command = [sys.executable, "-m", "benchmarks.peers.flower_app"]
    harness.start_server(*command, "server", f"{HOST}:{SERVER_PORT}")
    for index in range(CLIENT_COUNT):
        harness.start_process(f"site-{index}", *command, "client", f"{HOST}:{RELAY_PORT}")


def main() -> None:
    starters = {"superlink": start_superlink, "start_server": start_grpc_server}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("api", choices=starters)
    start_federation = starters[parser.parse_args().api]
    os.environ.update(FLWR_TELEMETRY_ENABLED="0", FLWR_DISABLE_UPDATE_CHECK="1")
    os.environ.pop("FLWR_HOME", None)
    with open_harness() as harness:
        start_federation(harness)
        harness.measure_rounds(
            start_pattern=r"\[ROUND \d", success_pattern=f"{CLIENT_COUNT} results and 0 failures"
        )


if __name__ == "__main__":
    main()
