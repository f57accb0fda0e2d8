"""The description of a run, and the in-process federation that implements it."""

import dataclasses
import functools
import pickle
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any, Literal

import msgspec
import numpy as np
from msgspec.structs import replace

from benchmarks.quality.cohort import load_cohort
from benchmarks.quality.fedavg import FedAvg
from benchmarks.quality.scoring import Outputs
from benchmarks.quality.variations import DataVariation, vary_cohort
from mtfed.learning.affinity import update_affinity
from mtfed.learning.directive import get_directive, get_state
from mtfed.learning.optimizer import create_optimizer
from mtfed.learning.state import format_state
from mtfed.protocol.base import Struct, encode
from mtfed.protocol.definition import DEFINITION_VERSION, DefinitionVersion
from mtfed.protocol.manifest import Manifest
from mtfed.protocol.rounds import RoundPlan
from mtfed.protocol.settings import Settings
from mtfed.simulation.in_process import InProcessFederation
from mtfed.site.configuration import Policy
from mtfed.storage.files import write_atomically
from mtfed.updates.encoding import TrainingResult

_CHECKPOINT_ATTRIBUTES = ("model", "manifest", "anchors", "baselines", "retraining_count", "_anchor_versions")
_FROZEN_STEP_FACTOR = 1e-12
"""A step scale must be positive. Such a step is below the resolution of float32."""


class Fault(Struct, frozen=True, kw_only=True):
    """The site with the fewest or the most labels of `task` misreports all its tasks in every round."""

    task: str
    site: Literal["smallest", "largest"]
    delta_factor: float = 1.0
    count_factor: int = 1


class Run(Struct, frozen=True, kw_only=True):
    round_count: int = 30
    """The number of rounds, in addition to those of the checkpoint that the run starts from."""
    stops_at_cycle_end: bool = False
    """The run also ends with the first validation round."""
    encoder: str | None = None
    encoder_version: DefinitionVersion = DEFINITION_VERSION
    seed: int = 1
    """It overrides the seed of federation.toml."""
    settings: dict[str, dict[str, Any]] = {}
    """It overrides keys in the tables of federation.toml: tasks, training, aggregation and codec."""
    policy: Policy = Policy()
    fedavg: FedAvg | None = None
    """It replaces the product's aggregation."""
    data: DataVariation = DataVariation()
    absent_fraction: float = 0.0
    """This fraction of the sites, drawn anew in each round, delivers no update."""
    absent_task: str | None = None
    """The sites that label this task deliver no update, and the encoder quorum is 1."""
    fault: Fault | None = None
    shuffles_affinity: bool = False
    """The heads' priors use a matrix in which each task has the row and the column of another task."""
    requests_retraining: bool = False
    """The run starts with `mtfed admin retrain`."""
    frozen_tensors: tuple[str, ...] = ()
    """No site trains these tensors of the encoder."""
    reset_tensors: tuple[str, ...] = ()
    """Each version is scored with the initial values of these tensors."""
    first_scored_version: int = 1
    """Earlier versions are not scored, except the last of the run."""
    process_count: int = 1
    """The number of processes that train the sites on the CPU. It changes no result."""
    device: str = "cpu"


class BenchmarkFederation(InProcessFederation):
    """The federation of `run`."""

    def __init__(self, run: Run, cohort_directory: Path) -> None:
        cohort = load_cohort(
            cohort_directory, encoder=run.encoder, seed=run.seed, format_version=run.encoder_version
        )
        cohort = vary_cohort(cohort, run.data)
        settings = override_settings(cohort.settings, run.settings)
        if run.absent_task:
            settings = replace(settings, encoder_quorum=1)
        super().__init__(
            cohort.definition,
            cohort.initial_model,
            settings=run.fedavg.convert_settings(settings) if run.fedavg else settings,
            datasets=cohort.sites,
            policy=replace(run.policy, permitted_encoder=cohort.definition.encoder),
            optimizer_factory=run.fedavg.create_optimizer if run.fedavg else create_optimizer,
            device=run.device,
        )
        self.run, self.cohort = run, cohort
        self._site_ids = sorted(cohort.sites, key=lambda site_id: cohort.sites[site_id].training.row_count)
        for trainer in self._trainers.values() if run.frozen_tensors else ():
            encoder = trainer._trainer._encoder  # noqa: SLF001  The product has no such setting.
            for name in run.frozen_tensors:
                encoder.step_scales[list(encoder.parameters).index(name)] *= _FROZEN_STEP_FACTOR
        self._result_transforms = {}
        if fault := run.fault:
            counts = {site: row[fault.task] for site, row in self.label_counts.items() if fault.task in row}
            site_id = (min if fault.site == "smallest" else max)(counts, key=counts.__getitem__)
            for task in self.label_counts[site_id]:
                self.label_counts[site_id][task] *= fault.count_factor
            self._result_transforms[site_id] = functools.partial(_scale_deltas, fault.delta_factor)

    def open_round(self) -> RoundPlan:
        if self.run.fedavg is None:
            return super().open_round()
        self.retraining_count += 1  # FedAvg has its own schedule, which the end of a cycle must not cut off.
        return self.run.fedavg.convert_plan(super().open_round())

    def list_present_sites(self, plan: RoundPlan) -> list[str]:
        """Return the members that deliver an update, from the smallest to the largest."""
        order = np.random.default_rng([self.run.seed, plan.round_number]).permutation(self._site_ids)
        absent_sites = set(order[: round(self.run.absent_fraction * len(order))])
        return [
            site_id
            for site_id in self._site_ids
            if site_id in plan.members
            and site_id not in absent_sites
            and self.run.absent_task not in plan.members[site_id].label_counts
        ]

    def create_payloads(self, plan: RoundPlan, site_ids: Iterable[str]) -> dict[str, bytes]:
        return {
            site_id: self.create_payload(plan, site_id, transform_result=self._result_transforms.get(site_id))
            for site_id in site_ids
        }

    def commit_round(
        self, plan: RoundPlan, payloads: Mapping[str, bytes], *, thread_count: int = 1
    ) -> Manifest:
        if not self.run.shuffles_affinity:
            return super().commit_round(plan, payloads, thread_count=thread_count)
        manifest = super().commit_round(
            _shuffle_affinity(plan, self.run.seed), payloads, thread_count=thread_count
        )
        # The state keeps the true matrix, or else the permutations would compound.
        fresh_tasks = [
            task for task, head in manifest.heads.items() if head.changed_version == manifest.version
        ]
        affinity = update_affinity(plan, {task: self.model.heads[task] for task in fresh_tasks})
        self.manifest = replace(manifest, learning_state=format_state(replace(self.state, affinity=affinity)))
        return self.manifest

    def compute_test_outputs(self) -> Outputs:
        """Return the outputs of the latest version, with the initial values of the run's `reset_tensors`."""
        encoder = self.model.encoder.copy()
        slices = {tensor.name: indexes for tensor, indexes in self.definition.layout.iterate_slices()}
        for name in self.run.reset_tensors:
            encoder[slices[name]] = self.cohort.initial_model.encoder[slices[name]]
        return self.cohort.compute_outputs(
            dataclasses.replace(self.model, encoder=encoder), device=self.run.device
        )

    def save_checkpoint(self, path: Path) -> None:
        state = {name: getattr(self, name) for name in _CHECKPOINT_ATTRIBUTES}
        state["_optimizer_state"] = None if self._optimizer_state is None else bytes(self._optimizer_state)
        state["_round_number"] = self.round.round_number
        write_atomically(path, pickle.dumps(state))

    def load_checkpoint(self, path: Path) -> None:
        """Continue from the version in `path`, with this federation's own sites and settings."""
        state = pickle.loads(path.read_bytes())
        self.round = replace(self.round, round_number=state.pop("_round_number"))
        vars(self).update(state)


def override_settings(settings: Settings, overrides: Mapping[str, Any]) -> Settings:
    return msgspec.convert(merge_tables(msgspec.to_builtins(settings), overrides), Settings)


def merge_tables(base: Mapping[str, Any], overrides: Mapping[str, Any]) -> dict[str, Any]:
    return dict(base) | {
        key: merge_tables(base.get(key, {}), value) if isinstance(value, dict) else value
        for key, value in overrides.items()
    }


def _shuffle_affinity(plan: RoundPlan, seed: int) -> RoundPlan:
    # The label counts make the permutation differ between cohorts that run with the same seed.
    generator = np.random.default_rng([seed, *plan.total_label_counts.values()])
    order = generator.permutation(sorted(plan.settings.tasks)).tolist()
    renamed = dict(zip(order, [*order[1:], order[0]], strict=True))
    affinity = {
        renamed[task]: {renamed[other]: value for other, value in row.items()}
        for task, row in get_state(plan).affinity.items()
    }
    directive = replace(get_directive(plan), state=replace(get_state(plan), affinity=affinity))
    return replace(plan, directive=encode(directive))


def _scale_deltas(factor: float, _site_id: str, result: TrainingResult) -> TrainingResult:
    for terms in result.tasks.values() if result.coefficients.size else ():
        terms["head"]["gradient"] *= factor
        terms["training_delta"] *= factor
    return dataclasses.replace(result, coefficients=factor * result.coefficients)
