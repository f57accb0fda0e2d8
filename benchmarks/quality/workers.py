"""Training a federation's sites in several processes.

The workers are spawned once, because CUDA does not survive a fork. They read each base version from shared
memory. Every site delivers, so no head is stale and the workers need no earlier version.
"""

import contextlib
import ctypes
import multiprocessing
from collections.abc import Iterator, Mapping
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass

import numpy as np

from benchmarks.quality.cohort import Cohort
from mtfed.codec import Model, Vector
from mtfed.data.dataset import SiteDataset
from mtfed.protocol.definition import Definition
from mtfed.protocol.rounds import RoundPlan
from mtfed.protocol.settings import Settings
from mtfed.simulation.in_process import InProcessFederation, ResultTransform

_worker_encoder: Vector
_worker_federation: InProcessFederation


@dataclass(frozen=True)
class SitePool:
    executors: Mapping[str, ProcessPoolExecutor]
    """By site. Each has one worker."""
    shared_encoder: Vector
    process_count: int

    def run_round(self, federation: InProcessFederation, *, transform_result: ResultTransform | None) -> None:
        plan = federation.open_round()
        self.shared_encoder[:] = federation.model.encoder
        heads = dict(federation.model.heads)
        futures = {
            site_id: self.executors[site_id].submit(_create_payload, plan, heads, site_id, transform_result)
            for site_id in plan.members
        }
        payloads = {site_id: future.result() for site_id, future in futures.items()}
        federation.commit_round(plan, payloads, thread_count=self.process_count)


@contextlib.contextmanager
def open_site_pool(cohort: Cohort, *, process_count: int, device: str) -> Iterator[SitePool]:
    context = multiprocessing.get_context("spawn")
    shared_array = context.RawArray(ctypes.c_float, cohort.definition.layout.parameter_count)
    sites = sorted(cohort.select_training_rows().items(), key=lambda item: item[1].training.row_count)
    executors, futures = {}, []
    with contextlib.ExitStack() as stack:
        for index in range(process_count):
            datasets = dict(sites[index::process_count])
            executor = stack.enter_context(ProcessPoolExecutor(1, context, _attach_array, (shared_array,)))
            executors |= dict.fromkeys(datasets, executor)
            # As arguments of the initializer, the datasets would make the workers start one at a time.
            futures.append(executor.submit(_load_sites, cohort.definition, cohort.settings, datasets, device))
        for future in futures:
            future.result()
        yield SitePool(executors, np.ctypeslib.as_array(shared_array), process_count)


def _attach_array(shared_array: ctypes.Array) -> None:
    global _worker_encoder
    _worker_encoder = np.ctypeslib.as_array(shared_array)


def _load_sites(
    definition: Definition, settings: Settings, datasets: Mapping[str, SiteDataset], device: str
) -> None:
    global _worker_federation
    model = Model(encoder=_worker_encoder, heads={})
    _worker_federation = InProcessFederation(
        definition, model, settings=settings, datasets=datasets, device=device
    )


def _create_payload(
    plan: RoundPlan, heads: Mapping[str, Vector], site_id: str, transform_result: ResultTransform | None
) -> bytes:
    _worker_federation.model = Model(encoder=_worker_encoder, heads=heads)
    return _worker_federation.create_payload(plan, site_id, transform_result=transform_result)
