"""Measure NVIDIA FLARE, provisioned with mutual TLS. A server named localhost listens only on loopback."""

import argparse
import json
import shutil
import subprocess
from pathlib import Path

from nvflare.app_opt.pt.quantization.dequantizer import ModelDequantizer
from nvflare.app_opt.pt.quantization.quantizer import ModelQuantizer
from nvflare.app_opt.pt.recipes.fedavg import FedAvgRecipe
from nvflare.client.config import ExchangeFormat
from nvflare.fuel.flare_api.flare_api import new_secure_session

from benchmarks.peers.harness import CLIENT_COUNT, RELAY_PORT, ROUND_COUNT, SERVER_PORT, open_harness

ADMIN_NAME = "admin@example.com"
SITE_NAMES = [f"site-{index}" for index in range(CLIENT_COUNT)]
KITS_DIRECTORY = Path("workspace/peer/prod_00")
BUILDERS = [
    "workspace.WorkspaceBuilder",
    "static_file.StaticFileBuilder",
    "cert.CertBuilder",
    "signature.SignatureBuilder",
]


def provision_participants() -> None:
    relay = {"host": "localhost", "port": RELAY_PORT}
    participants = [
        {"type": "server", "name": "localhost", "fed_learn_port": SERVER_PORT},
        {"type": "admin", "name": ADMIN_NAME, "role": "project_admin"},
        *({"type": "client", "name": name, "connect_to": relay} for name in SITE_NAMES),
    ]
    project = {
        "api_version": 3,
        "name": "peer",
        "description": "FedAvg",
        "participants": [participant | {"org": "peer"} for participant in participants],
        "builders": [{"path": f"nvflare.lighter.impl.{builder}"} for builder in BUILDERS],
    }
    Path("project.yml").write_text(json.dumps(project))
    subprocess.run(["nvflare", "provision", "-p", "project.yml"], check=True, stdout=subprocess.DEVNULL)
    # By default, jobs are stored outside the workspace and outlive the run.
    resources_path = KITS_DIRECTORY / "localhost/local/resources.json.default"
    resources_path.write_text(resources_path.read_text().replace("/tmp/nvflare", str(Path.cwd())))


def export_job(quantization: str) -> None:
    shutil.copy(Path(__file__).with_name("flare_app.py"), ".")
    recipe = FedAvgRecipe(
        name="peer",
        model={"class_path": "flare_app.Weights", "args": {}},
        train_script="flare_app.py",
        min_clients=CLIENT_COUNT,
        num_rounds=ROUND_COUNT,
        server_expected_format=ExchangeFormat.NUMPY if quantization == "none" else ExchangeFormat.PYTORCH,
    )
    recipe.add_server_file("flare_app.py")
    if quantization != "none":
        for add_filter in recipe.add_server_output_filter, recipe.add_client_output_filter:
            add_filter(ModelQuantizer(quantization), tasks=["train"])
        for add_filter in recipe.add_server_input_filter, recipe.add_client_input_filter:
            add_filter(ModelDequantizer(), tasks=["train"])
    recipe.export("jobs")


def get_start_command(name: str) -> list[str]:
    return ["bash", str(KITS_DIRECTORY.absolute() / name / "startup/sub_start.sh"), "--once"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("quantization", choices=["none", "float16", "adaquant"])
    quantization = parser.parse_args().quantization
    with open_harness() as harness:
        provision_participants()
        export_job(quantization)
        harness.start_server(*get_start_command("localhost"))
        for name in SITE_NAMES:
            harness.start_process(name, *get_start_command(name))
        harness.wait_until(lambda: harness.count_log_matches(f"Total clients: {CLIENT_COUNT}") > 0)
        session = new_secure_session(ADMIN_NAME, str(KITS_DIRECTORY.absolute() / ADMIN_NAME))
        try:
            session.submit_job(str(Path("jobs/peer").absolute()))
        finally:
            session.close()
        harness.measure_rounds(
            start_pattern=r"Round \d+ started", success_pattern=f"Aggregated {CLIENT_COUNT}/{CLIENT_COUNT}"
        )


if __name__ == "__main__":
    main()
