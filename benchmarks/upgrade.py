"""Upgrade a running federation of an earlier release by the changelog's steps, and check that it continues.

python -m benchmarks.upgrade --earlier-program OLD/.venv/bin/mtfed --output-directory run
"""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from statistics import fmean
from typing import Annotated, Any

import polars as pl
import typer
from polars.testing import assert_frame_equal

from mtfed.protocol.cluster import PORT_COUNT
from mtfed.protocol.definition import DEFINITION_VERSION

_PROGRAM = Path(sys.executable).with_name("mtfed")
_REPLICA_NAMES = ("replica-1", "replica-2", "replica-3")
_TIMEOUT_SECONDS = 1800


class Release:
    """One release's command, in the federation's directory."""

    def __init__(self, program: Path, directory: Path) -> None:
        self._program, self._directory = program, directory
        self._environment = os.environ | {"MTFED_ADMIN_DIRECTORY": str(directory / "cluster/admin")}

    def run_command(self, line: str) -> str:
        command = [self._program, *line.split()]
        return subprocess.check_output(command, cwd=self._directory, env=self._environment, text=True)

    @contextlib.contextmanager
    def run_processes(self, lines: list[str]) -> Iterator[None]:
        with (self._directory / "processes.log").open("a") as log:
            processes = [
                subprocess.Popen([self._program, *line.split()], cwd=self._directory, stderr=log)
                for line in lines
            ]
        try:
            yield
        finally:
            for process in processes:
                process.terminate()
            for process in processes:
                process.wait()

    def run_replicas(self) -> contextlib.AbstractContextManager[None]:
        return self.run_processes([f"coordinator run cluster/{name}" for name in _REPLICA_NAMES])

    def run_sites(self, names: list[str]) -> contextlib.AbstractContextManager[None]:
        return self.run_processes([f"site run --state-directory {name}" for name in names])

    def wait_for_status(self, condition: Callable[[dict[str, Any]], bool]) -> int:
        """Return the latest version once `condition` holds."""
        deadline = time.monotonic() + _TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            with contextlib.suppress(subprocess.CalledProcessError):
                if condition(status := json.loads(self.run_command("status --json"))):
                    return status["latest"]["version"]
            time.sleep(3)
        raise TimeoutError(f"the status did not meet its condition within {_TIMEOUT_SECONDS} s")

    def wait_for_cycle(self, previous_version: int) -> int:
        return self.wait_for_status(
            lambda status: (
                status["latest"]["version"] > previous_version + 3 and status["cycle"]["state"] == "converged"
            )
        )

    def report_version(self, version: int, description: str) -> None:
        self.run_command(f"export --version {version} --output-directory export-{version}")
        tasks = json.loads(self.run_command(f"evaluate export-{version} cohort/test --json"))["tasks"]
        scores = [task["auroc"] for task in tasks.values() if task.get("auroc")]
        listed = " ".join(f"{score:.3f}" for score in scores)
        print(f"Version {version}, {description}: mean AUROC {fmean(scores):.4f} of {listed}")


def upgrade_federation(
    earlier_program: Annotated[Path, typer.Option(help="The mtfed command of the earlier release.")],
    output_directory: Annotated[Path, typer.Option(help="A new directory.")],
    upgrade_version: Annotated[int, typer.Option(help="The upgrade starts after this version.")] = 6,
    site_count: int = 8,
    port: int = 8443,
) -> None:
    directory = output_directory.absolute()
    directory.mkdir(parents=True)
    old, new = Release(earlier_program.absolute(), directory), Release(_PROGRAM, directory)
    old.run_command(f"data synthesize --sites {site_count} --subject-count 8000 --output-directory cohort")
    path = directory / "cohort/federation.toml"
    path.write_text('pace = "continuous"\n' + path.read_text())
    addresses = " ".join(f"--replica localhost:{port + PORT_COUNT * index}" for index in range(3))
    old.run_command(f"init {path} --output-directory cluster {addresses}")
    names = sorted(item.name for item in (directory / "cohort/sites").iterdir())

    with contextlib.ExitStack() as stack, contextlib.ExitStack() as old_sites:
        with old.run_replicas():
            old.wait_for_status(bool)
            for name in names:
                old.run_command(f"admin invite {name} --output {name}.json")
                old.run_command(
                    f"site enroll {name}.json --data-directory cohort/sites/{name} --state-directory {name}"
                )
            old_sites.enter_context(old.run_sites(names))
            old.wait_for_status(lambda status: status["latest"]["version"] >= upgrade_version)
            old.run_command("admin pause")  # Otherwise the cycle would end during the next commands.
            version = old.wait_for_status(lambda status: status["current_round"] is None)
            old.report_version(version, "before the upgrade")
            old.run_command(f"predict export-{version} cohort/test --output-directory old-predictions")
            old.run_command(f"admin tag clinical {version}")
            old.run_command("audit")
            old.run_command("coordinator backup --output-directory old-backup")
            old.run_command("admin resume")

        stack.enter_context(new.run_replicas())
        last_version = new.wait_for_status(
            lambda status: all(site["outcome"] == "outdated" for site in status["sites"])
        )
        old_sites.close()
        for name in names:
            new.run_command(f"site check --state-directory {name}")
        stack.enter_context(new.run_sites(names))
        _check_stored_version(new, directory, version)
        version = new.wait_for_status(lambda status: status["latest"]["version"] > last_version)
        new.report_version(version, "after the upgrade")
        new.run_command("coordinator backup --output-directory new-backup")
        new.run_command("admin retrain")
        new.report_version(version := new.wait_for_cycle(version), "after admin retrain")
        path.write_text(path.read_text().replace("[model]\n", f"[model]\nversion = {DEFINITION_VERSION}\n"))
        new.run_command(f"admin apply {path}")
        new.report_version(new.wait_for_cycle(version), "with the new encoder")
        new.run_command("admin pause")
        print(new.run_command("audit"), new.run_command("audit --backup old-backup"), sep="")


def _check_stored_version(release: Release, directory: Path, version: int) -> None:
    """The earlier export keeps its predictions, and the cluster and the backup rebuild its model."""
    release.run_command(f"predict export-{version} cohort/test --output-directory new-predictions")
    for path in (directory / "old-predictions").rglob("*.parquet"):
        # The default threshold differs between releases.
        expected = pl.read_parquet(path).drop("predicted_boolean_value", strict=False)
        actual = pl.read_parquet(
            directory / "new-predictions" / path.relative_to(directory / "old-predictions")
        )
        assert_frame_equal(actual.select(expected.columns), expected, abs_tol=1e-5)  # Float32 sums.
    for option in ("", "--backup old-backup"):
        release.run_command(f"export --version {version} --output-directory rebuilt {option}")
        hashes = {
            json.loads((directory / name / "manifest.json").read_bytes())["model_hash"]
            for name in (f"export-{version}", "rebuilt")
        }
        assert len(hashes) == 1, hashes
        shutil.rmtree(directory / "rebuilt")


if __name__ == "__main__":
    typer.run(upgrade_federation)
