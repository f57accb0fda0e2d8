"""CPU time of deriving the templates' labels, against that of reading the events once.

python -m benchmarks.label_derivation [--stay-count 1000000]

A stay has an admission, a discharge and 200 results, of which 15% have a template's code. A night changes the
last 4 event files, and 100 earlier ones.
"""

import argparse
import os
import resource
import tempfile
import time
from collections.abc import Callable
from importlib import resources
from pathlib import Path

import numpy as np
import polars as pl

from mtfed.data.labels.derived.derivation import derive_labels
from mtfed.data.meds.reader import MedsReader
from mtfed.data.meds_writer import write_events
from mtfed.protocol.task_definitions.documents import read_definition

FILE_STAY_COUNT, STAY_EVENT_COUNT, CODE_COUNT = 500, 200, 50_000
TEMPLATE_CODES = [f"LOINC//{code}" for code in ("2160-0", "2524-7", "777-3", "600-7")]
CODES = pl.Series(
    [
        *(f"LAB//{index}" for index in range(CODE_COUNT)),
        *TEMPLATE_CODES,
        "HOSPITAL_ADMISSION",
        "HOSPITAL_DISCHARGE",
    ]
)


def create_events(file_index: int) -> pl.DataFrame:
    generator, shape = np.random.default_rng(file_index), (FILE_STAY_COUNT, STAY_EVENT_COUNT + 2)
    stays = np.arange(FILE_STAY_COUNT) + file_index * FILE_STAY_COUNT
    minutes = np.sort(generator.random(shape)) * generator.exponential(5 * 24 * 60, (FILE_STAY_COUNT, 1))
    template_indexes = CODE_COUNT + generator.choice(4, shape, p=[0.5, 0.2, 0.29, 0.01])
    indexes = np.where(
        generator.random(shape) < 0.15, template_indexes, (CODE_COUNT ** generator.random(shape)).astype(int)
    )
    indexes[:, [0, -1]] = len(CODES) - 2, len(CODES) - 1
    times = np.datetime64("2015-01-01", "us") + (5 * stays[:, None] + minutes).astype("timedelta64[m]")
    values = generator.lognormal(0, 0.15, shape).round(1).astype(np.float32)
    columns = {"subject_id": stays.repeat(shape[1]), "time": times.ravel(), "numeric_value": values.ravel()}
    return pl.DataFrame(columns).with_columns(code=CODES.gather(indexes.ravel()))


def measure_step(description: str, run_step: Callable[[], object]) -> None:
    start_time = time.process_time()
    run_step()
    peak_size = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024
    print(
        f"{description}: {time.process_time() - start_time:.1f} s CPU, {peak_size:.0f} MB peak so far",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--stay-count", type=int, default=100_000)
    file_count = parser.parse_args().stay_count // FILE_STAY_COUNT
    templates = Path(str(resources.files("mtfed.data.labels.derived") / "templates"))
    texts = {path.stem: read_definition(path) for path in templates.iterdir()}
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        for index in range(file_count):
            write_events(directory, create_events(index), shard_index=index)
        measure_step("one pass", lambda: sum(map(len, MedsReader(directory).iterate_stored_events())))
        measure_step("kidney injury", lambda: derive_labels(directory, {"one": texts["kidney_injury"]}))
        measure_step("all templates", lambda: derive_labels(directory, texts))
        measure_step("no change", lambda: derive_labels(directory, texts))
        for index in {
            *range(file_count - 4, file_count),
            *np.random.default_rng(0).integers(file_count, size=100),
        }:
            os.utime(directory / f"data/{index}.parquet")
        measure_step("a night", lambda: derive_labels(directory, texts))


if __name__ == "__main__":
    main()
