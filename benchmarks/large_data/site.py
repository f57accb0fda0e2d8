"""One large site and one small one, driven through the command line as a hospital would."""

import contextlib
import json
import os
import re
import shutil
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path

import numpy as np
import polars as pl
import psutil

import mtfed
from benchmarks.speed.cluster import update_federation
from mtfed.simulation.synthetic.large_cohort import HOURLY_TASK, SHARD_STAY_COUNT, TASK_NAMES, LargeCohort
from mtfed.site.state import SiteState, read_recomputable_file
from mtfed.site.versions.store import InstalledVersion

ADMISSION_COUNT, INPATIENT_COUNT, READMISSION_COUNT = 1000, 1500, 300
"""A night has that many new stays, and a day's events of the latest stays and of random earlier patients."""
_NIGHT_EVENT_COUNT = 40
_LABEL_FRACTIONS = dict.fromkeys(TASK_NAMES[:5], 1.0) | {"pulmonary_embolism": 0.05}
_SMALL_STAY_COUNT = 2500
_POLL_SECONDS = 0.25


class SiteBenchmark(contextlib.ExitStack):
    def __init__(self, directory: Path, program: str, stay_count: int, code_count: int) -> None:
        super().__init__()
        directory.mkdir(parents=True)
        self._directory, self._program, self._stay_count = directory, program, stay_count
        self._cohort = LargeCohort(0, 2, stay_count, code_count)
        self._data_directory, self._state = directory / "large", SiteState(directory / "large-state")
        self._environment = os.environ | {"MTFED_ADMIN_DIRECTORY": str(directory / "cluster/admin")}
        self._log = self.enter_context((directory / "commands.log").open("w"))
        self._site: psutil.Process

    def write_data(self, *, imports: bool) -> None:
        source = self._directory / "source" if imports else self._data_directory
        jobs = self._cohort.list_jobs(source, 0, self._stay_count, _LABEL_FRACTIONS)
        jobs += self._cohort.list_jobs(self._directory / "small", 1, _SMALL_STAY_COUNT, _LABEL_FRACTIONS)
        with ThreadPoolExecutor(pl.thread_pool_size()) as executor:
            list(executor.map(lambda job: job(), jobs))
        self._cohort.write_description(self._directory)
        if imports:
            labels = [f"--labels={path.parent.name}={path}" for path in sorted(source.glob("labels/*/*"))]
            events = sorted(source.glob("data/*"))
            self._run_command(
                "import", "data", "import", *events, *labels, "--output-directory", self._data_directory
            )
            shutil.rmtree(source)
        _print_size("data", self._data_directory)

    def start_federation(self, port: int, thread_count: int) -> None:
        """Each version needs both sites, so that it shows an update of the large one."""
        path = self._directory / "federation.toml"
        update_federation(
            path,
            encoder="small",
            pace="continuous",
            minimum_site_count=2,
            encoder_quorum=2,
            last_version=10**9,
        )
        cluster = self._directory / "cluster"
        self._run_command("", "init", path, "--output-directory", cluster, "--replica", f"localhost:{port}")
        self._start_process("coordinator", "run", cluster / "replica-1")
        for name in ("small", "large"):
            invitation, state = self._directory / f"{name}.json", self._directory / f"{name}-state"
            self._run_command("", "admin", "invite", name, "--output", invitation)
            options = ["--data-directory", self._directory / name, "--state-directory", state]
            self._run_command("enroll" * (name == "large"), "site", "enroll", invitation, *options)
            if name == "large":  # As text, so that another release can read the file.
                path = self._state.configuration_path
                path.write_text(
                    re.sub(r"thread_count = \d+", f"thread_count = {thread_count}", path.read_text())
                )
            self._site = self._start_process("site", "run", "--state-directory", state)
        self._measure_running_site("first version", lambda: self._read_version() >= 1)
        version = self._read_version()
        self._measure_running_site("next version", lambda: self._read_version() > version)
        self._run_command("", "admin", "pause")
        _print_size("cache", self._state.cache_directory)

    def append_night(self, night: int) -> None:
        shard_index = -(-self._stay_count // SHARD_STAY_COUNT) + night
        events, labels = self._cohort.draw_shard(0, shard_index, ADMISSION_COUNT, _LABEL_FRACTIONS)
        first_id = events["subject_id"][0] - shard_index * SHARD_STAY_COUNT
        generator = np.random.default_rng(night)
        indexes = np.r_[
            max(self._stay_count - INPATIENT_COUNT, 0) : self._stay_count,
            generator.integers(self._stay_count, size=READMISSION_COUNT),
        ].repeat(_NIGHT_EVENT_COUNT)
        later_events = events.drop_nulls("time").sample(len(indexes), seed=night)
        later_events = later_events.with_columns(
            pl.col("time") + timedelta(days=1200), subject_id=first_id + indexes
        )
        pl.concat([events, later_events]).write_csv(self._directory / "events.csv")
        options: list[object] = ["--append", "--output-directory", self._data_directory]
        for task, table in labels.items():
            table.drop("output").write_csv(self._directory / f"{task}.csv")
            options += ["--labels", self._directory / f"{task}.csv"]
        cache_path = self._state.cache_directory / "features.cache"
        inode, version = cache_path.stat().st_ino, self._read_version()
        self._run_command("append", "data", "import", self._directory / "events.csv", *options)
        self._run_command("", "admin", "resume")
        self._measure_running_site("reload", lambda: cache_path.stat().st_ino != inode)
        version = max(version, self._read_version())
        self._measure_running_site("next version", lambda: self._read_version() > version)
        self._run_command("", "admin", "pause")

    def measure_scoring(self) -> None:
        self._wait_until_round_ends()
        model, index_path = self._directory / "model", self._directory / "index.parquet"
        options = ["--state-directory", self._state.directory, "--output-directory", model]
        self._run_command("site export", "site", "export", *options)
        rows = pl.scan_parquet(self._data_directory / "labels" / HOURLY_TASK).select(
            "subject_id", "prediction_time"
        )
        for row_count in (1, 1_000_000, 4_000_000):
            rows.tail(row_count).collect().write_parquet(index_path)
            options = [
                "--index",
                index_path,
                "--task",
                HOURLY_TASK,
                "--output-directory",
                self._directory / f"predictions-{row_count}",
            ]
            self._run_command(f"predict {row_count:,}", "predict", model, self._data_directory, *options)
        predictor, start_time = mtfed.load_model(model), time.perf_counter()
        predictions = predictor.predict(self._data_directory, tasks=[HOURLY_TASK], index_path=index_path)
        print(f"Predictor.predict {predictions.height / (time.perf_counter() - start_time):8,.0f} rows/s")

    def _wait_until_round_ends(self) -> None:
        """After `admin pause`, the site still trains the open round on the cores that are measured."""
        command = [self._program, "status", "--json"]
        while json.loads(subprocess.check_output(command, env=self._environment))["current_round"]:
            time.sleep(_POLL_SECONDS)

    def _start_process(self, *arguments: object) -> psutil.Process:
        process = psutil.Popen(
            [self._program, *map(str, arguments)], stdout=self._log, stderr=self._log, env=self._environment
        )
        self.callback(_end_process, process)
        return process

    def _run_command(self, title: str, *arguments: object) -> None:
        process = self._start_process(*arguments)
        _measure_process(title, process, lambda: process.status() == psutil.STATUS_ZOMBIE)
        if status := process.wait():
            raise subprocess.CalledProcessError(status, f"{arguments[:2]}; see {self._log.name}")

    def _measure_running_site(self, title: str, is_finished: Callable[[], bool]) -> None:
        _measure_process(title, self._site, is_finished)

    def _read_version(self) -> int:
        installed = read_recomputable_file(self._state.installed_version_path, InstalledVersion)
        return installed.record.version if installed else -1


def _measure_process(title: str, process: psutil.Process, is_finished: Callable[[], bool]) -> None:
    """The resident size includes the mapped part of the cache."""
    start_time, start_cpu_seconds, peak_size = time.perf_counter(), sum(process.cpu_times()[:2]), 0
    while not is_finished():
        if process.status() == psutil.STATUS_ZOMBIE and not is_finished():
            raise ChildProcessError(f"the process ended during {title!r}; see commands.log")
        peak_size = max(peak_size, process.memory_info().rss)
        time.sleep(_POLL_SECONDS)
    seconds, cpu_seconds = time.perf_counter() - start_time, sum(process.cpu_times()[:2]) - start_cpu_seconds
    if title:
        print(
            f"{title:18}{seconds:8.1f} s wall{cpu_seconds:8.1f} s CPU{peak_size / 1e9:6.2f} GB peak",
            flush=True,
        )


def _print_size(title: str, directory: Path) -> None:
    size = sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())
    print(f"{title:18}{size / 1e9:8.2f} GB on disk", flush=True)


def _end_process(process: psutil.Popen) -> None:
    if process.poll() is None:
        process.terminate()
        process.wait()
