"""Time and peak memory of `mtfed data import`, of a nightly append, and of `data undo` and `data remove`.

python benchmarks/nightly_import.py [--stay-counts 25000 1000000] [--programs mtfed other/bin/mtfed]

A stay has a text identifier, 200 events of 50,000 codes with units, and one label. A night adds 40 events to
each of the last 1,500 stays, to 100 earlier patients and to 300 new ones, and repeats the previous night.
"""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import polars as pl

CODE_COUNT = 50_000
STAY_EVENT_COUNT = 200
STAY_MINUTES = 5 * 24 * 60
NIGHT_EVENT_COUNT = 40
NIGHT_COUNT = 3
INPATIENT_COUNT, READMISSION_COUNT, ADMISSION_COUNT = 1500, 100, 300
MINUTES_BETWEEN_STAYS = 5
BLOCK_STAY_COUNT = 10_000
START_TIME = np.datetime64("2015-01-01", "us")
TIME_FORMAT = "%Y-%m-%d %H:%M:%S"


def create_events(stays: np.ndarray, minutes: np.ndarray, generator: np.random.Generator) -> pl.DataFrame:
    codes = pl.Series((CODE_COUNT ** generator.random(len(stays))).astype(np.int64))
    return pl.DataFrame(
        {
            "subject_id": "MRN-" + pl.Series(stays).cast(pl.String),
            "time": START_TIME + minutes.astype("timedelta64[m]"),
            "code": "LAB//" + codes.cast(pl.String),
            "numeric_value": generator.normal(100, 15, len(stays)).round(1),
            "unit": pl.Series(["mg/dL", "mmol/L", "%"]).gather(codes % 3),
        }
    )


def create_labels(stays: np.ndarray) -> pl.DataFrame:
    minutes = stays * MINUTES_BETWEEN_STAYS + 24 * 60
    identifiers = "MRN-" + pl.Series(stays).cast(pl.String)
    times = START_TIME + minutes.astype("timedelta64[m]")
    return pl.DataFrame({"subject_id": identifiers, "prediction_time": times, "label": stays % 7 == 0})


def write_exports(directory: Path, stay_count: int) -> None:
    generator = np.random.default_rng(0)
    with (directory / "events_0.csv").open("wb") as file:
        for start in range(0, stay_count, BLOCK_STAY_COUNT):
            stays = np.arange(start, min(start + BLOCK_STAY_COUNT, stay_count)).repeat(STAY_EVENT_COUNT)
            minutes = stays * MINUTES_BETWEEN_STAYS + generator.integers(STAY_MINUTES, size=len(stays))
            events = create_events(stays, minutes, generator).sort("time")
            events.write_csv(file, include_header=not start, datetime_format=TIME_FORMAT)
    create_labels(np.arange(stay_count)).write_csv(directory / "labels_0.csv", datetime_format=TIME_FORMAT)
    nights: list[pl.DataFrame] = []
    for night in range(1, NIGHT_COUNT + 1):
        end = stay_count + night * ADMISSION_COUNT
        current = np.arange(max(end - ADMISSION_COUNT - INPATIENT_COUNT, 0), end)
        stays = np.append(current, generator.integers(stay_count, size=READMISSION_COUNT))
        stays = stays.repeat(NIGHT_EVENT_COUNT)
        minutes = end * MINUTES_BETWEEN_STAYS + STAY_MINUTES + generator.integers(24 * 60, size=len(stays))
        nights.append(create_events(stays, minutes, generator))
        pl.concat(nights[-2:]).write_csv(directory / f"events_{night}.csv", datetime_format=TIME_FORMAT)
        create_labels(current).write_csv(directory / f"labels_{night}.csv", datetime_format=TIME_FORMAT)


def measure_command(program: str, arguments: Sequence[object]) -> str:
    start_time = time.perf_counter()
    process = subprocess.Popen([program, "data", *map(str, arguments)], stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(status)
    peak_size = usage.ru_maxrss * (1 if sys.platform == "darwin" else 1024)
    return (
        f"{time.perf_counter() - start_time:7.1f} s wall {usage.ru_utime + usage.ru_stime:7.1f} s CPU "
        f"{peak_size / 1e6:6.0f} MB peak, exit status {process.returncode}"
    )


def measure_program(program: str, directory: Path) -> None:
    output = directory / "meds"
    for night in range(NIGHT_COUNT + 1):
        files = [directory / f"events_{night}.csv", "--labels", f"task={directory}/labels_{night}.csv"]
        result = measure_command(program, ["import", *files, "--append", "--output-directory", output])
        size = sum(path.stat().st_size for path in output.rglob("*") if path.is_file())
        print(f"  {'append' if night else 'import'} {result}, {size / 1e6:.0f} MB stored", flush=True)
    for arguments in (["undo", output], ["remove", output, "--subject", "MRN-7"]):
        print(f"  {arguments[0]:6} {measure_command(program, arguments)}", flush=True)
    shutil.rmtree(output)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--stay-counts", type=int, nargs="+", default=[25_000])
    parser.add_argument("--programs", nargs="+", default=["mtfed"], help="they run alternately")
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--write-exports", type=Path, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.write_exports:
        write_exports(arguments.write_exports, arguments.stay_counts[0])
        return
    for stay_count in arguments.stay_counts:
        with tempfile.TemporaryDirectory() as name:
            # In a process of its own, because a child's peak memory starts at its parent's.
            options = ["--write-exports", name, "--stay-counts", str(stay_count)]
            subprocess.run([sys.executable, __file__, *options], check=True)
            for program in arguments.programs * arguments.repeat_count:
                print(f"{program}, {stay_count:,} stays", flush=True)
                measure_program(program, Path(name))


if __name__ == "__main__":
    main()
