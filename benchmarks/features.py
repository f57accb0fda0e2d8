"""Time and peak memory of event extraction, batch gathering and CSV import at one site, as the data grows.

python benchmarks/features.py [--event-counts 5000000 50000000] [--workloads stays histories hourly import]

The first two have 64 codes and one label per 250 events. In "stays" each subject has one label. In
"histories" there are always 200 subjects, so events and labels per subject grow with the event count.
"hourly" has 1,000 codes and one label per 10 events. "import" converts the "stays" events from CSV.
"""

import argparse
import multiprocessing
import resource
import shutil
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import polars as pl

from mtfed.data.dataset import Features, load_site_dataset
from mtfed.data.importing.importer import import_csv
from mtfed.data.meds_writer import write_events, write_labels
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.learning import TaskSettings

CODES = [f"LAB//{index}" for index in range(64)]
EVENTS_PER_LABEL = 250
HISTORY_SUBJECT_COUNT = 200
HOURLY_CODES = [f"LAB//{index}" for index in range(1000)]
ROUTINE_CODE_COUNT = 20
EVENTS_PER_HOUR = 10
STAY_HOURS = 40
BATCH_COUNT = 1000
BATCH_SIZE = 128
SHARD_COUNT = 10
START_TIME = np.datetime64("2020-01-01", "us")


def generate_site(directory: Path, workload: str, event_count: int) -> None:
    if workload == "hourly":
        generate_hourly_site(directory, event_count)
        return
    generator = np.random.default_rng(0)
    label_count = event_count // EVENTS_PER_LABEL
    subject_count = HISTORY_SUBJECT_COUNT if workload == "histories" else label_count
    label_indexes = np.arange(label_count)
    minutes = generator.integers(5 * 365 * 24 * 60, size=label_count).astype("timedelta64[m]")
    labels = pl.DataFrame(
        {
            "subject_id": label_indexes * subject_count // label_count,
            "prediction_time": START_TIME + minutes,
            "label": generator.random(label_count) < 0.2,
        }
    )
    write_labels(directory, "task", labels.unique(["subject_id", "prediction_time"]), is_binary=True)
    for shard_index, shard_labels in enumerate(np.array_split(label_indexes, SHARD_COUNT)):
        rows = labels[np.repeat(shard_labels, EVENTS_PER_LABEL)]
        ages = generator.integers(48 * 60, size=rows.height).astype("timedelta64[m]")
        events = rows.select(
            "subject_id",
            time=pl.Series(rows["prediction_time"].to_numpy() - ages),
            code=pl.Series(CODES).gather(generator.integers(len(CODES), size=rows.height)),
            numeric_value=pl.Series(generator.normal(100, 15, rows.height).round(1), dtype=pl.Float32),
        )
        if workload == "import":
            with (directory / "events.csv").open("ab") as file:
                events.write_csv(file, include_header=shard_index == 0, datetime_format="%Y-%m-%d %H:%M:%S")
        else:
            write_events(directory, events, shard_index=shard_index)


def generate_hourly_site(directory: Path, event_count: int) -> None:
    generator = np.random.default_rng(0)
    row_indexes = np.arange(event_count // EVENTS_PER_HOUR)
    labels = pl.DataFrame(
        {
            "subject_id": row_indexes // STAY_HOURS,
            "prediction_time": START_TIME + (row_indexes % STAY_HOURS).astype("timedelta64[h]"),
            "label": generator.random(len(row_indexes)) < 0.02,
        }
    )
    write_labels(directory, "task", labels, is_binary=True)
    for shard_index, shard_rows in enumerate(np.array_split(row_indexes, SHARD_COUNT)):
        rows = labels[np.repeat(shard_rows, EVENTS_PER_HOUR)]
        code_counts = np.where(generator.random(rows.height) < 0.05, len(HOURLY_CODES), ROUTINE_CODE_COUNT)
        events = rows.select(
            "subject_id",
            time="prediction_time",
            code=pl.Series(HOURLY_CODES).gather(generator.integers(code_counts)),
            numeric_value=pl.Series(generator.normal(100, 15, rows.height).round(1), dtype=pl.Float32),
        )
        write_events(directory, events, shard_index=shard_index)


def measure_gathering(features: Features) -> float:
    """Return the CPU microseconds per row of random batches."""
    batches = np.random.default_rng(0).integers(len(features), size=(BATCH_COUNT, BATCH_SIZE))
    features[batches[0]]  # The first call loads the kernel.
    cpu_start = time.process_time()
    for rows in batches:
        features[rows]
    return (time.process_time() - cpu_start) / batches.size * 1e6


def measure_workload(directory: Path, workload: str) -> str:
    wall_start, cpu_start = time.perf_counter(), time.process_time()
    output_directory, dataset = directory / "output", None
    if workload == "import":
        import_csv([directory / "events.csv"], output_directory)
    else:
        codes = HOURLY_CODES if workload == "hourly" else CODES
        features = [FeatureSpec(code=code, mean=100, std=15) for code in codes]
        tasks = {"task": TaskSettings(type="binary")}
        dataset = load_site_dataset(
            directory, features=features, tasks=tasks, cache_directory=output_directory
        )
    result = f"{time.perf_counter() - wall_start:6.1f} s wall {time.process_time() - cpu_start:6.1f} s CPU"
    if dataset is not None:
        cache_size = sum(path.stat().st_size for path in output_directory.iterdir())
        result += (
            f" {cache_size / 1e6:6.0f} MB cache {measure_gathering(dataset.training.features):5.1f} us/row"
        )
    peak_size = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * (1 if sys.platform == "darwin" else 1024)
    shutil.rmtree(output_directory)
    return f"{result} {peak_size / 1e6:6.0f} MB peak"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--event-counts", type=int, nargs="+", default=[5_000_000, 50_000_000])
    parser.add_argument("--workloads", nargs="+", default=["stays", "histories", "hourly", "import"])
    parser.add_argument("--repeat-count", type=int, default=3)
    arguments = parser.parse_args()
    # Each job gets a new process, so that its peak memory is its own.
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn"), max_tasks_per_child=1) as executor:
        for workload in arguments.workloads:
            for event_count in arguments.event_counts:
                with tempfile.TemporaryDirectory() as directory:
                    executor.submit(generate_site, Path(directory), workload, event_count).result()
                    for _ in range(arguments.repeat_count):
                        result = executor.submit(measure_workload, Path(directory), workload).result()
                        print(f"{workload:10}{event_count:>12,} events {result}", flush=True)


if __name__ == "__main__":
    main()
