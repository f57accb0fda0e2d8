"""A site's time in each phase of a round. See journal/integer-kernel.md.

python -m benchmarks.speed.training COHORT_DIRECTORY [--encoder 40m] [--pace fixed] [--thread-count 4]

`NUMBA_CPU_NAME=haswell NUMBA_CPU_FEATURES=+avx2,+fma` selects the AVX2 kernel of "40m", and
`NUMBA_CPU_NAME=generic` its float32 path. Both also slow the codec's kernels.
"""

import argparse
import contextlib
import json
import pkgutil
import statistics
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from unittest import mock

import msgspec
import numpy as np

from benchmarks.quality.cohort import Cohort, load_cohort
from mtfed import codec
from mtfed.cli.output import print_table
from mtfed.codec.subspace import reduce_layout
from mtfed.protocol.rounds import RoundPlan
from mtfed.simulation.in_process import InProcessFederation
from mtfed.site.configuration import Policy, ResourceSettings

PHASES = {
    "Pending change": "mtfed.model.training.head_statistics:compute_training_encoder",
    "Sums": "mtfed.model.training.trainer:_compute_sums",
    "Validation": "mtfed.model.training.validation:validate_model",
    "Head embeddings": "mtfed.model.training.head_statistics:EmbeddingCache.embed_rows",
    "Local steps": "mtfed.model.training.local_steps:_train_encoder",
    "Encoding": "mtfed.site.rounds.training:encode_update",
    "Apply": "mtfed.codec:apply_step",
    "Hash": "mtfed.codec:hash_model",
}


@contextlib.contextmanager
def time_phases(seconds: dict[str, list[float]]) -> Iterator[None]:
    """Append the CPU time of each call of a phase's function to `seconds`."""

    def wrap_function(phase: str, function: Callable[..., object]) -> Callable[..., object]:
        def time_call(*arguments: Any, **keywords: Any) -> object:
            start = time.process_time()
            result = function(*arguments, **keywords)
            seconds[phase].append(time.process_time() - start)
            return result

        return time_call

    with contextlib.ExitStack() as stack:
        for phase, name in PHASES.items():
            wrapper = wrap_function(phase, pkgutil.resolve_name(name))
            stack.enter_context(mock.patch(name.replace(":", "."), wrapper))
        yield


def create_step(cohort: Cohort, plan: RoundPlan) -> bytes:
    """Return a small random step in the subspace of `plan`."""
    assert plan.code is not None
    layout, generator = cohort.definition.layout, np.random.default_rng(0)
    value_count = reduce_layout(layout, plan.code.subspace).parameter_count
    heads = {task: generator.random(layout.head_size, np.float32) / 10 for task in cohort.settings.tasks}
    return codec.encode_step(
        layout,
        subspace=plan.code.subspace,
        coefficients=generator.standard_normal(value_count, np.float32) / 1000,
        parent_factors=[0.99] * len(layout.tensors),
        heads=heads,
        training_heads=heads,
        sign_seed=b"",
        bits=plan.downlink_bits,
    )


def read_resident_megabytes(field: str) -> float:
    return int(Path("/proc/self/status").read_text().split(f"{field}:")[1].split()[0]) / 1024


def measure_site(cohort: Cohort, site_id: str, options: argparse.Namespace) -> list[str]:
    dataset, layout = cohort.sites[site_id], cohort.definition.layout
    federation = InProcessFederation(
        cohort.definition,
        cohort.initial_model,
        settings=msgspec.structs.replace(cohort.settings, pace=options.pace),
        datasets={site_id: dataset},
        policy=Policy(permitted_encoder=cohort.definition.encoder),
    )
    trainer = federation._trainers[site_id]  # noqa: SLF001  An in-process site has one thread.
    resources = ResourceSettings(thread_count=options.thread_count, device="cpu")
    trainer.configuration = msgspec.structs.replace(trainer.configuration, resources=resources)
    counts = json.loads((options.cohort_directory / "cohort.json").read_bytes())["label_counts"]
    # The other sites are members, because the plan's steps and row limits depend on them.
    federation.label_counts = counts | federation.label_counts
    federation._trainers = dict.fromkeys(counts, trainer)  # noqa: SLF001
    plan = federation.open_round()
    step, seconds = create_step(cohort, plan), defaultdict[str, list[float]](list)
    federation.model = codec.apply_step(layout, cohort.initial_model, step)
    with time_phases(seconds):
        for _ in range(1 + options.repeat_count):
            Path("/proc/self/clear_refs").write_text("5")  # Resets the peak.
            start, megabytes = time.process_time(), read_resident_megabytes("VmRSS")
            start_time = time.monotonic()
            federation.create_payload(plan, site_id)
            federation.model = codec.apply_step(layout, federation.model, step)
            codec.hash_model(federation.model)
            seconds["Total"].append(time.process_time() - start)
            seconds["Wall"].append(time.monotonic() - start_time)
    return [
        f"{dataset.training.row_count} + {dataset.validation.row_count}",
        *(f"{statistics.median(seconds[phase][1:]):.3f}" for phase in (*PHASES, "Total", "Wall")),
        f"{read_resident_megabytes('VmHWM') - megabytes:.0f}",
    ]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cohort_directory", type=Path)
    parser.add_argument("--encoder", default="40m")
    parser.add_argument("--quantiles", type=float, nargs="+", default=[0, 0.5, 1], help="of the sites' sizes")
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--pace", default="continuous", help="fixed has no row limits")
    parser.add_argument("--thread-count", type=int, default=1)
    options = parser.parse_args()
    loaded = load_cohort(options.cohort_directory, encoder=options.encoder)
    site_ids = sorted(loaded.sites, key=lambda site_id: loaded.sites[site_id].training.row_count)
    print_table(
        ["Training + validation rows", *PHASES, "Total", "Wall", "Peak MiB added"],
        [
            measure_site(loaded, site_ids[index], options)
            for index in (round(quantile * (len(site_ids) - 1)) for quantile in options.quantiles)
        ],
        title=f"{loaded.definition.layout.parameter_count:,} parameters (median CPU seconds)",
    )
