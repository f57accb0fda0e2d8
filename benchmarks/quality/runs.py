"""One run of one method on one cohort."""

import contextlib
import dataclasses
import functools
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any, Literal

import msgspec

from benchmarks.quality.central import CentralSettings, score_local_training, score_pooled_training
from benchmarks.quality.cohort import Cohort, Scores, load_cohort, read_task_groups
from benchmarks.quality.fedavg import FedAvg, ServerSettings, convert_to_sample_weighting
from benchmarks.quality.workers import open_site_pool
from mtfed.model.training import TrainingResult
from mtfed.protocol.base import Struct
from mtfed.protocol.settings import Settings
from mtfed.simulation.in_process import InProcessFederation, ResultTransform

SLOW_SITE_FRACTION = 0.6
SLOW_KILOBITS = 1000
FAST_KILOBITS = 100_000


class Fault(Struct, frozen=True, kw_only=True):
    """One site that misreports in every round. It labels the rare task."""

    site: Literal["smallest", "largest"]
    delta_factor: float = 1.0
    count_factor: int = 1


class Run(Struct, frozen=True, kw_only=True):
    method: Literal["product", "fedavg", "pooled", "local"] = "product"
    round_count: int = 100
    encoder: str | None = None
    seed: int | None = None
    """Overrides the seed of federation.toml."""
    settings: dict[str, dict[str, Any]] = {}
    """Overrides keys in the tables of federation.toml: training, aggregation and codec."""
    server: ServerSettings = ServerSettings()
    central: CentralSettings = CentralSettings()
    fault: Fault | None = None
    process_count: int = 1
    """Trains the product's sites in this many processes. It changes no result."""
    device: str = "cpu"
    """Trains the sites of a federated method, and scores its versions."""


class Evaluation(Struct, frozen=True, kw_only=True):
    """One line of a run's result file."""

    format_version: Literal[1] = 1
    round_number: int
    scores: Scores


def execute_run(run: Run, cohort_directory: Path) -> Iterator[Evaluation]:
    """Yield test scores: once for a central method, and on a thinning schedule for a federated one."""
    cohort = load_cohort(cohort_directory, encoder=run.encoder, seed=run.seed)
    if run.method in ("pooled", "local"):
        score_training = score_pooled_training if run.method == "pooled" else score_local_training
        yield Evaluation(round_number=0, scores=score_training(cohort, run.central))
        return

    with _open_federation(run, cohort, cohort_directory) as (federation, run_round):
        for round_number in range(1, run.round_count + 1):
            run_round()
            if round_number % _get_evaluation_interval(round_number) == 0 or round_number == run.round_count:
                scores = cohort.score_model(federation.model, device=run.device)
                yield Evaluation(round_number=round_number, scores=scores)


@contextlib.contextmanager
def _open_federation(
    run: Run, cohort: Cohort, cohort_directory: Path
) -> Iterator[tuple[InProcessFederation, Callable[[], object]]]:
    """Yield the federation of `run`, and the function that runs its next round."""
    settings = override_settings(cohort.settings, run.settings)
    if run.method == "fedavg":
        federation = create_federation(cohort, convert_to_sample_weighting(settings), device=run.device)
        yield federation, FedAvg(federation, run.server).run_round
        return
    federation = create_federation(cohort, settings, device=run.device if run.process_count == 1 else "cpu")
    transform = run.fault and _inject_fault(federation, run.fault, cohort_directory)
    if run.process_count == 1:
        yield federation, functools.partial(federation.run_round, transform_result=transform)
        return
    with open_site_pool(cohort, process_count=run.process_count, device=run.device) as pool:
        yield federation, functools.partial(pool.run_round, federation, transform_result=transform)


def _get_evaluation_interval(round_number: int) -> int:
    return 1 if round_number <= 30 else 2 if round_number <= 60 else 5 if round_number <= 200 else 20


def override_settings(settings: Settings, overrides: Mapping[str, Mapping[str, Any]]) -> Settings:
    document = msgspec.to_builtins(settings)
    return msgspec.convert(
        document | {table: document[table] | keys for table, keys in overrides.items()}, Settings
    )


def create_federation(cohort: Cohort, settings: Settings, *, device: str = "cpu") -> InProcessFederation:
    """Return a federation whose smallest sites are on slow links."""
    federation = InProcessFederation(
        cohort.definition,
        cohort.initial_model,
        settings=settings,
        datasets=cohort.select_training_rows(),
        device=device,
    )
    site_ids = sorted(cohort.sites, key=lambda site_id: cohort.sites[site_id].training.row_count)
    for index, site_id in enumerate(site_ids):
        federation.link_kilobits[site_id] = (
            SLOW_KILOBITS if index < SLOW_SITE_FRACTION * len(site_ids) else FAST_KILOBITS
        )
    return federation


def _inject_fault(federation: InProcessFederation, fault: Fault, cohort_directory: Path) -> ResultTransform:
    """Overstate the faulty site's counts, and return the transform that scales its deltas."""
    (rare_task,) = read_task_groups(cohort_directory)["rare"]
    rare_counts = {
        site: counts[rare_task] for site, counts in federation.label_counts.items() if rare_task in counts
    }
    faulty_site = (min if fault.site == "smallest" else max)(rare_counts, key=rare_counts.__getitem__)
    for task in federation.label_counts[faulty_site]:
        federation.label_counts[faulty_site][task] *= fault.count_factor
    return functools.partial(_scale_deltas, faulty_site, fault.delta_factor)


def _scale_deltas(faulty_site: str, factor: float, site_id: str, result: TrainingResult) -> TrainingResult:
    if site_id != faulty_site:
        return result
    return dataclasses.replace(
        result,
        encoder_delta=factor * result.encoder_delta,
        head_deltas={task: factor * delta for task, delta in result.head_deltas.items()},
    )
