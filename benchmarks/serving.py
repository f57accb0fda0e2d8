"""The latency of `mtfed serve` for one client, and the difference of its answers from `mtfed predict`.

    python -m benchmarks.serving MODEL MEDS [--explain 5] [--replace]

Each request has all events of one labelled subject. With --replace, the export is replaced throughout.
"""

import argparse
import asyncio
import tempfile
import time
import warnings
from pathlib import Path

import msgspec
import numpy as np
import psutil

import mtfed
from mtfed.model.inference.export import write_export
from tests.serving.servers import list_predictions, run_server
from tests.support.models import read_subject_events

WARM_UP_COUNT = 20


def create_requests(model, arguments):
    """Return the bodies, their numbers of events, and the expected predictions."""
    with warnings.catch_warnings(action="ignore"):
        predictions = model.predict(arguments.data_directory)
    rows = predictions.group_by("subject_id", "prediction_time", maintain_order=True).agg("prediction")
    rows = rows.sample(arguments.request_count + WARM_UP_COUNT, with_replacement=True, seed=0)
    subjects = read_subject_events(arguments.data_directory)
    events = [
        subjects[key].select("time", "code", "numeric_value").fill_nan(None) for key in rows["subject_id"]
    ]
    bodies = [
        msgspec.json.encode(
            {"prediction_time": moment, "events": frame.to_dicts(), "explain": arguments.explain}
        )
        for moment, frame in zip(rows["prediction_time"], events, strict=True)
    ]
    return bodies, [frame.height for frame in events], rows["prediction"].to_list()


async def measure_latency(arguments, directory):
    async def replace_export():
        while arguments.replace:
            await asyncio.to_thread(write_export, directory / "model", model.export)
            await asyncio.sleep(1)

    model = mtfed.load_model(arguments.model_directory)
    bodies, event_counts, expected = create_requests(model, arguments)
    write_export(directory / "model", model.export)
    seconds, actual = [], []
    async with run_server(
        directory / "log", directory / "model", "--data-directory", arguments.data_directory
    ) as server:
        replacement, process = asyncio.create_task(replace_export()), psutil.Process(server.process.pid)
        start_cpu_seconds = sum(process.cpu_times()[:2])
        for body in bodies:
            start_time = time.perf_counter()
            actual.append(list_predictions(await server.score_patient(body)))
            seconds.append(time.perf_counter() - start_time)
        cpu_seconds = sum(process.cpu_times()[:2]) - start_cpu_seconds
        replacement.cancel()
    median, tail, highest = 1000 * np.quantile(seconds[WARM_UP_COUNT:], [0.5, 0.99, 1])
    print(
        f"events per request: median {np.median(event_counts):.0f}, p99 {np.quantile(event_counts, 0.99):.0f}"
    )
    print(f"latency in ms: median {median:.1f}, p99 {tail:.1f}, highest {highest:.1f}")
    print(f"the server's CPU time per request: {1000 * cpu_seconds / len(bodies):.1f} ms")
    print(f"switches: {server.log_path.read_text().count('serving version') - 1}")
    print(f"largest difference from predict: {np.abs(np.subtract(actual, expected)).max():.1e}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("model_directory", type=Path)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--request-count", type=int, default=2000)
    parser.add_argument("--explain", type=int, default=0)
    parser.add_argument("--replace", action="store_true")
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(measure_latency(parser.parse_args(), Path(directory)))


if __name__ == "__main__":
    main()
