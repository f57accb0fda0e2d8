"""Training a federation's sites in several processes, each of which loads the cohort itself."""

import contextlib
import multiprocessing
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from benchmarks.quality.federation import BenchmarkFederation, Run
from mtfed.codec import Model
from mtfed.protocol.rounds import RoundPlan

_worker_federation: BenchmarkFederation


@contextlib.contextmanager
def open_site_pool(
    federation: BenchmarkFederation, cohort_directory: Path
) -> Iterator[Callable[[RoundPlan, Sequence[str]], dict[str, bytes]]]:
    """Yield an equivalent of `federation.create_payloads` that uses the run's `process_count`."""
    process_count = federation.run.process_count
    if process_count == 1:
        yield federation.create_payloads
        return

    def create_payloads(plan: RoundPlan, site_ids: Sequence[str]) -> dict[str, bytes]:
        futures = [
            executor.submit(
                _train_sites, federation.model, federation.anchors, plan, site_ids[index::process_count]
            )
            for index in range(process_count)
        ]
        payloads = {site_id: payload for future in futures for site_id, payload in future.result().items()}
        return {site_id: payloads[site_id] for site_id in site_ids}

    context = multiprocessing.get_context("spawn")  # CUDA cannot be used after a fork.
    with ProcessPoolExecutor(
        process_count, context, _load_federation, (federation.run, cohort_directory)
    ) as executor:
        yield create_payloads


def _load_federation(run: Run, cohort_directory: Path) -> None:
    global _worker_federation
    _worker_federation = BenchmarkFederation(run, cohort_directory)


def _train_sites(
    model: Model, anchors: dict[str, Model], plan: RoundPlan, site_ids: Sequence[str]
) -> dict[str, bytes]:
    _worker_federation.model, _worker_federation.anchors = model, anchors
    return _worker_federation.create_payloads(plan, site_ids)
