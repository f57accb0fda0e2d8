"""A history with two migrations, as one release stores it.

`python -m tests.formats.migration_sample RELEASE [CHECKOUT]` adds that of the release in CHECKOUT, which is
this one by default. The sample's keys protect nothing else.
"""

import contextlib
import json
import os
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from mtfed.simulation.ports import HOST, reserve_ports
from tests.admin.federation import write_federation
from tests.formats.sample import ENCODER
from tests.site.federation import CODES, write_dataset

MIGRATION_SAMPLE_DIRECTORY = Path(__file__).with_name("migration_samples")
MIGRATION_VERSIONS = (3, 5)
"""The first adds a code. The second removes one, and is the latest version."""
_TIMEOUT_SECONDS = 300


def _write_sample(directory, checkout, port, stack):
    paths = os.pathsep.join([str(checkout / "src"), str(checkout)])
    variables = {"PYTHONPATH": paths, "NO_PROXY": HOST, "MTFED_ADMIN_DIRECTORY": "cluster/admin"}
    command, options = [sys.executable, "-m", "mtfed"], {"cwd": directory, "env": os.environ | variables}

    def run_command(*arguments, check=True):
        return subprocess.run([*command, *arguments], stdout=subprocess.PIPE, check=check, **options).stdout

    def start_service(*arguments):
        stack.callback(stack.enter_context(subprocess.Popen([*command, *arguments], **options)).kill)

    def write_configuration(last_version, codes):
        write_federation(directory, model={"encoder": ENCODER}, last_version=last_version)
        (directory / "features.csv").write_text(
            "code,mean,std\n" + "".join(f"{code},0,1\n" for code in codes)
        )

    def wait_for_version(version):
        deadline = time.monotonic() + _TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            output = run_command("status", "--json", check=False)
            if output and json.loads(output)["latest"]["version"] == version:
                return
        raise TimeoutError(f"version {version} was not committed within {_TIMEOUT_SECONDS} s")

    write_dataset(directory / "data", subject_count=300)
    write_configuration(2, CODES[:-1])
    run_command("init", "federation.toml", "--output-directory", "cluster", "--replica", f"{HOST}:{port}")
    start_service("coordinator", "run", "cluster/replica-1")
    wait_for_version(0)
    for site_id in ("alpha", "beta"):
        run_command("admin", "invite", site_id)
        site_options = ("--state-directory", site_id, "--data-directory", "data", "--permit-encoder", ENCODER)
        run_command("site", "enroll", f"{site_id}.invitation.json", *site_options)
        start_service("site", "run", "--state-directory", site_id)
    wait_for_version(2)
    for last_version, codes in ((4, CODES), (5, CODES[1:])):
        write_configuration(last_version, codes)
        run_command("admin", "apply", "federation.toml")
        wait_for_version(last_version)
    run_command("coordinator", "backup", "--output-directory", "backup")
    run_command("export", "--output-directory", "export")


def main(release, checkout=Path(__file__).parents[2]):
    with tempfile.TemporaryDirectory() as directory, reserve_ports() as port, contextlib.ExitStack() as stack:
        _write_sample(Path(directory), Path(checkout).resolve(), port, stack)
        with tarfile.open(MIGRATION_SAMPLE_DIRECTORY / f"{release}.tar.xz", "x:xz") as archive:
            for name in ("cluster/admin", "backup", "export"):
                archive.add(Path(directory, name), Path(name).name)


if __name__ == "__main__":
    main(*sys.argv[1:])
