"""A federation in one process, for learning experiments.

It calls the planning, training, codec and aggregation code that a cluster runs, and gives the same
model hashes. It has no network, storage or signatures.
"""

from collections.abc import Callable, Collection, Mapping
from pathlib import Path

from mtfed.aggregation.aggregate import aggregate_round, create_genesis_manifest
from mtfed.aggregation.planning import create_assignment, plan_round
from mtfed.aggregation.updates import encode_update, validate_update
from mtfed.codec import Model
from mtfed.codec.parallel import map_ahead
from mtfed.data.dataset import SiteDataset, load_site_dataset
from mtfed.model.definition import create_definition
from mtfed.model.training import LocalTrainer, TrainingResult
from mtfed.protocol.base import Buffer, encode, hash_bytes
from mtfed.protocol.configuration import FederationConfiguration
from mtfed.protocol.definition import Definition
from mtfed.protocol.manifest import Manifest
from mtfed.protocol.rounds import Assignment, Quorums, Receipt, RoundPlan
from mtfed.protocol.settings import Settings

ResultTransform = Callable[[str, TrainingResult], TrainingResult]
"""Receives a site's ID and result before encoding, for example to simulate a faulty site."""

_PLACEHOLDER_KEY = bytes(32)
_PLACEHOLDER_SIGNATURE = bytes(64)


def define_federation(configuration: FederationConfiguration) -> tuple[Definition, Model]:
    """Return the definition and version 0, with placeholders for the identity, which no model depends on."""
    return create_definition(configuration, federation_id="in-process", public_key=_PLACEHOLDER_KEY)


def load_sites(
    sites_directory: Path, definition: Definition, settings: Settings, *, cache_directory: Path | None = None
) -> dict[str, SiteDataset]:
    """Load each MEDS directory in `sites_directory` as the site of that name."""
    return {
        directory.name: load_site_dataset(
            directory,
            features=definition.features,
            tasks=settings.tasks,
            cache_directory=cache_directory and cache_directory / directory.name,
        )
        for directory in sorted(sites_directory.iterdir())
        if directory.is_dir()
    }


class InProcessFederation:
    """Runs rounds one at a time.

        federation = InProcessFederation(definition, initial_model, settings=settings, datasets=datasets)
        manifest = federation.run_round(absent_sites={"site-007"})
        metrics = evaluate_model(definition, federation.model, settings.tasks, test_dataset)

    `label_counts` and `link_kilobits`, both by site, may be changed between rounds.
    """

    def __init__(
        self,
        definition: Definition,
        initial_model: Model,
        *,
        settings: Settings,
        datasets: Mapping[str, SiteDataset],
        device: str = "cpu",
    ) -> None:
        self.definition = definition
        self.model = initial_model
        self.manifest = create_genesis_manifest(definition, settings=settings, model=initial_model)
        self.label_counts = {site_id: data.training.get_label_counts() for site_id, data in datasets.items()}
        self.link_kilobits: dict[str, int] = {}
        self._settings = settings
        self._trainers = {
            site_id: LocalTrainer(definition, data, device=device) for site_id, data in datasets.items()
        }
        self._round_number = 0
        self._quorums: Quorums | None = None
        self._optimizer_state: Buffer | None = None
        self._anchors: dict[int, Model] = {}

    def apply_settings(self, settings: Settings) -> None:
        """Change the settings from the next round on, as `mtfed admin apply` does."""
        self._settings, self._quorums = settings, None

    def open_round(self) -> RoundPlan:
        self._round_number += 1
        plan = plan_round(
            definition=self.definition,
            epoch=self.manifest.epoch,
            round_number=self._round_number,
            base=self.manifest,
            settings=self._settings,
            label_counts=self.label_counts,
            link_kilobits=self.link_kilobits,
            previous_quorums=self._quorums,
        )
        self._quorums = plan.quorums
        return plan

    def train_site(
        self, plan: RoundPlan, site_id: str, *, reports_metrics: bool = True
    ) -> tuple[Assignment, TrainingResult]:
        assignment = create_assignment(
            self.definition, plan, site_id, seconds_remaining=plan.settings.deadline_seconds
        )
        result = self._trainers[site_id].train(
            self.model,
            assignment.directive,
            anchors=self._anchors,
            reports_metrics=reports_metrics,
            secret_seed=site_id.encode(),
        )
        return assignment, result

    def create_payload(
        self,
        plan: RoundPlan,
        site_id: str,
        *,
        transform_result: ResultTransform | None = None,
        reports_metrics: bool = True,
    ) -> bytes:
        assignment, result = self.train_site(plan, site_id, reports_metrics=reports_metrics)
        if transform_result is not None:
            result = transform_result(site_id, result)
        return encode_update(
            self.definition,
            assignment,
            site_id=site_id,
            encoder_delta=result.encoder_delta,
            head_deltas=result.head_deltas,
            reports=result.reports,
        )

    def run_round(
        self,
        *,
        absent_sites: Collection[str] = (),
        transform_result: ResultTransform | None = None,
        reports_metrics: bool = True,
    ) -> Manifest:
        """Commit the next version from every member but `absent_sites`, or raise `RoundRefusedError`."""
        plan = self.open_round()
        payloads = {
            site_id: self.create_payload(
                plan, site_id, transform_result=transform_result, reports_metrics=reports_metrics
            )
            for site_id in plan.members
            if site_id not in absent_sites
        }
        return self.commit_round(plan, payloads)

    def commit_round(
        self, plan: RoundPlan, payloads: Mapping[str, bytes], *, thread_count: int = 1
    ) -> Manifest:
        """Validate and aggregate `payloads`, by site. The result does not depend on `thread_count`."""
        receipts = map_ahead(
            lambda site_id: self._accept_update(plan, site_id, payloads[site_id]),
            payloads,
            thread_count=thread_count,
        )
        aggregate = aggregate_round(
            definition=self.definition,
            plan=plan,
            parent_manifest=self.manifest,
            parent_hash=hash_bytes(encode(self.manifest)),
            parent=self.model,
            optimizer_state=self._optimizer_state,
            receipts=list(receipts),
            read_payload=lambda receipt: payloads[receipt.site_id],
            thread_count=thread_count,
        )
        anchor_versions = {
            head.changed_version for head in aggregate.manifest.heads.values() if head.is_stale
        }
        candidates = self._anchors | {self.manifest.version: self.model}
        self._anchors = {version: candidates[version] for version in anchor_versions & candidates.keys()}
        self.manifest, self.model = aggregate.manifest, aggregate.model
        self._optimizer_state = aggregate.optimizer_state
        return self.manifest

    def _accept_update(self, plan: RoundPlan, site_id: str, payload: bytes) -> Receipt:
        return Receipt(
            site_id=site_id,
            round_number=plan.round_number,
            digest=hash_bytes(payload),
            size=len(payload),
            public_key=_PLACEHOLDER_KEY,
            signature=_PLACEHOLDER_SIGNATURE,
            summary=validate_update(self.definition, plan, site_id=site_id, payload=payload),
        )
