"""A federation in one process, for learning experiments.

It calls the planning, policy, training, codec and aggregation code that a cluster runs, and gives the same
model hashes. It has no network or storage, and its key holders are never absent.
"""

from collections.abc import Callable, Collection, Mapping, Sequence
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from mtfed.aggregation.aggregate import aggregate_round, create_genesis_manifest
from mtfed.aggregation.answers import extract_envelopes, validate_answer
from mtfed.aggregation.planning import plan_round, select_members
from mtfed.aggregation.protection import SitePolicy
from mtfed.codec import Model
from mtfed.data.dataset import SiteDataset, load_site_dataset
from mtfed.learning.learner import Learner
from mtfed.learning.lifecycle import create_learner
from mtfed.learning.optimizer import Transform, create_optimizer
from mtfed.learning.state import LearnerState, read_state
from mtfed.masking.holder import KeyRing, hash_sealed_set
from mtfed.model.definition import create_definition
from mtfed.protocol.base import Buffer, decode, encode, hash_bytes
from mtfed.protocol.configuration import FederationConfiguration
from mtfed.protocol.definition import Definition
from mtfed.protocol.errors import ClassMinimumError, FaultySiteError, RefusalReason, RoundRefusedError
from mtfed.protocol.manifest import Manifest
from mtfed.protocol.masking import (
    KEY_HOLDER_COUNT,
    MINIMUM_MASKED_SITE_COUNT,
    REQUIRED_ANSWER_COUNT,
    KeyHolder,
    MaskingTerms,
)
from mtfed.protocol.rounds import Quorums, Receipt, RoundPlan, Update, UpdateSummary
from mtfed.protocol.settings import Settings
from mtfed.protocol.site_api import DeclineReason
from mtfed.protocol.validation import Baseline
from mtfed.site.configuration import Policy, ResourceSettings, SiteConfiguration
from mtfed.site.rounds.training import DeclineError, SiteTrainer, apply_policy
from mtfed.site.versions.anchors import select_anchor_versions
from mtfed.updates.assignments import create_assignment
from mtfed.updates.encoding import TrainingResult, validate_update
from mtfed.updates.sums import UpdateSum

ResultTransform = Callable[[str, TrainingResult], TrainingResult]
"""Receives a site's ID and result before encoding, for example to simulate a faulty site."""

_PLACEHOLDER_KEY = bytes(32)
_PLACEHOLDER_SIGNATURE = bytes(64)


def define_federation(configuration: FederationConfiguration) -> tuple[Definition, Model]:
    """Return the definition and version 0, with placeholders for the identity, which no model depends on."""
    return create_definition(configuration, federation_id="in-process", public_key=_PLACEHOLDER_KEY)


def derive_site_seed(federation_seed: int, site_id: str) -> bytes:
    """Return the secret seed of a simulated site, which makes a simulation repeatable."""
    return bytes.fromhex(hash_bytes(encode([federation_seed, site_id])))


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

    `label_counts`, which is by site, may be changed between rounds.
    """

    def __init__(
        self,
        definition: Definition,
        initial_model: Model,
        *,
        settings: Settings,
        datasets: Mapping[str, SiteDataset],
        policy: Policy | None = None,
        optimizer_factory: Callable[[RoundPlan], Sequence[Transform]] = create_optimizer,
        device: str = "cpu",
    ) -> None:
        self.definition = definition
        self.model = initial_model
        self.manifest = create_genesis_manifest(definition, settings=settings, model=initial_model)
        self.anchors: dict[str, Model] = {}
        self.label_counts: dict[str, dict[str, int]] = {}
        self.minimum_masked_count: float = MINIMUM_MASKED_SITE_COUNT
        """Infinity turns masking off, for comparisons."""
        self.baselines: dict[str, dict[str, Baseline]] = {}
        self.withheld_tasks: dict[str, Collection[str]] = {}
        """By site, those whose labels contradicted the median site's in its last round."""
        self.suspended_sites: set[str] = set()
        self.retraining_count = 0
        """Raising it starts a cycle, as `mtfed admin retrain` does."""
        self.forgetting_count = 0
        """Raise it and remove a site's `label_counts` for the effect of `mtfed admin revoke --forget`."""
        self.initial_encoder = initial_model.encoder
        self._refusal_reason: RefusalReason | None = None
        self._tasks_below_minimum: set[str] = set()
        self._settings = settings
        self._site_configuration = SiteConfiguration(
            data_directory=Path(),
            policy=policy or Policy(permitted_encoder=definition.encoder),
            resources=ResourceSettings(device=device),
        )
        self.learner: Learner = create_learner(optimizer_factory)
        self._trainers: dict[str, SiteTrainer] = {}
        self._key_rings: dict[str, KeyRing] = {}
        self._round_number = 0
        self._quorums: Quorums | None = None
        self._optimizer_state: Buffer | None = None
        self._anchor_versions: dict[str, int] = {}
        for site_id, dataset in datasets.items():
            self.set_dataset(site_id, dataset)

    @property
    def state(self) -> LearnerState:
        return read_state(self.manifest)

    def set_dataset(self, site_id: str, dataset: SiteDataset, policy: Policy | None = None) -> None:
        """Add a site or replace its data, from the next round on. `policy` overrides the common one."""
        configuration = replace(self._site_configuration, policy=policy or self._site_configuration.policy)
        secret_seed = derive_site_seed(self.definition.seed, site_id)
        data = apply_policy(configuration.policy, dataset, self._settings.tasks, secret_seed=secret_seed)
        self._trainers[site_id] = SiteTrainer(configuration, self.definition, data)
        self.label_counts[site_id] = dict(data.label_counts)

    def apply_settings(self, settings: Settings) -> None:
        """Change the settings from the next round on, as `mtfed admin apply` does."""
        has_new_tasks = not settings.tasks.keys() <= self._settings.tasks.keys()
        self._settings, self._quorums = settings, None
        for site_id, trainer in self._trainers.items() if has_new_tasks else ():
            self.set_dataset(site_id, trainer.data.dataset, trainer.configuration.policy)

    def open_round(self) -> RoundPlan:
        self._round_number += 1
        members, is_masked = select_members(
            self._settings,
            self.label_counts,
            {
                site_id: trainer.data.admission.masked_only_tasks
                for site_id, trainer in self._trainers.items()
            },
            suspended_sites=self.suspended_sites,
            minimum_masked_count=self.minimum_masked_count,
        )
        key_holders = None
        if is_masked:
            first, second, third = map(self._create_key_holder, list(members)[:KEY_HOLDER_COUNT])
            key_holders = first, second, third
        plan = plan_round(
            definition=self.definition,
            epoch=self.manifest.epoch,
            round_number=self._round_number,
            base=self.manifest,
            settings=self._settings,
            label_counts=members,
            key_holders=key_holders,
            previous_quorums=self._quorums,
            previous_refusal=self._refusal_reason,
            tasks_below_minimum=self._tasks_below_minimum,
            retraining_count=self.retraining_count,
            forgetting_count=self.forgetting_count,
            learner=self.learner,
            offline_sites=members.keys() - {update.receipt.site_id for update in self.manifest.updates},
            site_policies={
                site_id: SitePolicy(
                    trainer.data.admission.noise_scope,
                    trainer.data.admission.masked_only_tasks,
                    trainer.data.admission.allows_reduced_encoder_noise,
                    trainer.data.admission.registration.noisy_counts,
                    self.withheld_tasks.get(site_id, ()),
                )
                for site_id, trainer in self._trainers.items()
            },
        )
        self._quorums = plan.quorums
        return plan

    def create_payload(
        self, plan: RoundPlan, site_id: str, *, transform_result: ResultTransform | None = None
    ) -> bytes:
        assignment = create_assignment(plan, site_id, seconds_remaining=plan.settings.deadline_seconds)
        trainer, baselines = self._trainers[site_id], self.baselines.setdefault(site_id, {})
        try:
            result = trainer.run_round(self.model, assignment, anchors=[self.anchors], baselines=baselines)
        finally:
            self.withheld_tasks[site_id] = trainer.label_checker.withheld_tasks or ()
        if transform_result is not None:
            result = transform_result(site_id, result)
        return trainer.encode_result(assignment, result, site_id=site_id)

    def run_round(
        self, *, absent_sites: Collection[str] = (), transform_result: ResultTransform | None = None
    ) -> Manifest:
        """Commit the next version from every member but `absent_sites`, or raise `RoundRefusedError`."""
        plan = self.open_round()
        payloads = {}
        for site_id in (site_id for site_id in plan.members if site_id not in absent_sites):
            try:
                payloads[site_id] = self.create_payload(plan, site_id, transform_result=transform_result)
            except DeclineError as error:
                if error.reason is not DeclineReason.CONTRADICTING_LABELS:
                    raise
        try:
            return self.commit_round(plan, payloads)
        except ClassMinimumError:  # A cluster also opens the next round at once.
            return self.run_round(absent_sites=absent_sites, transform_result=transform_result)

    def commit_round(
        self, plan: RoundPlan, payloads: Mapping[str, bytes], *, thread_count: int = 1
    ) -> Manifest:
        """Validate and aggregate `payloads`, by site. The result does not depend on `thread_count`."""
        blobs: dict[str, bytes] = {}
        receipts = []
        for site_id, payload in payloads.items():
            summary = validate_update(self.definition.layout, plan, site_id=site_id, payload=payload)
            receipts.append(_store_payload(blobs, plan.round_number, site_id, payload, summary))
        update_sum = UpdateSum(self.definition.layout, plan)
        try:
            aggregate = aggregate_round(
                definition=self.definition,
                plan=plan,
                parent_manifest=self.manifest,
                parent_hash=hash_bytes(encode(self.manifest)),
                parent=self.model,
                optimizer_state=self._optimizer_state,
                receipts=receipts,
                answers=self._collect_answers(update_sum, plan.masking, receipts, blobs)
                if plan.masking
                else (),
                read_payload=lambda receipt: blobs[receipt.digest],
                early_sum=update_sum,
                initial_encoder=self.initial_encoder,
                learner=self.learner,
                thread_count=thread_count,
            )
        except RoundRefusedError as error:
            self._refusal_reason = error.reason
            self.suspended_sites.update(error.site_ids if isinstance(error, FaultySiteError) else ())
            self._tasks_below_minimum.update(error.tasks if isinstance(error, ClassMinimumError) else ())
            raise
        self._refusal_reason, self._tasks_below_minimum = None, set()
        models = {version: self.anchors[task] for task, version in self._anchor_versions.items()}
        models[self.manifest.version] = self.model
        self._anchor_versions = select_anchor_versions(
            self._anchor_versions,
            model=aggregate.model,
            stale_tasks=aggregate.manifest.stale_tasks,
            candidate_version=self.manifest.version,
        )
        self.anchors = {task: models[version] for task, version in self._anchor_versions.items()}
        self.manifest, self.model = aggregate.manifest, aggregate.model
        self._optimizer_state = aggregate.optimizer_state
        return self.manifest

    def _create_key_holder(self, site_id: str) -> KeyHolder:
        site_key = Ed25519PrivateKey.from_private_bytes(derive_site_seed(self.definition.seed, site_id))
        key_ring = self._key_rings[site_id] = KeyRing(self.definition.federation_id, site_id)
        return KeyHolder(
            site_id=site_id,
            site_key=site_key.public_key().public_bytes_raw(),
            offer=key_ring.create_offer(site_key.sign),
        )

    def _collect_answers(
        self, update_sum: UpdateSum, terms: MaskingTerms, receipts: Sequence[Receipt], blobs: dict[str, bytes]
    ) -> list[Receipt]:
        envelopes = []
        for receipt in receipts:
            update = decode(blobs[receipt.digest], Update)
            envelopes.append((receipt, extract_envelopes(update, update_sum.add_update(receipt, update))))
        answers = []
        for index, site_id in enumerate(terms.holder_ids[:REQUIRED_ANSWER_COUNT]):
            held_round = self._key_rings[site_id].accept_terms(terms)
            assert held_round is not None, f"round {terms.round_number} is not the last one that opened"
            held_round.add_envelopes(parts.select_envelope(receipt, index) for receipt, parts in envelopes)
            payload = encode(held_round.answer_round(hash_sealed_set(receipt.digest for receipt in receipts)))
            summary = validate_answer(terms, receipts, site_id=site_id, payload=payload)
            answers.append(_store_payload(blobs, terms.round_number, site_id, payload, summary))
        return answers


def _store_payload(
    blobs: dict[str, bytes], round_number: int, site_id: str, payload: bytes, summary: UpdateSummary
) -> Receipt:
    digest = hash_bytes(payload)
    blobs[digest] = payload
    return Receipt(
        site_id=site_id,
        round_number=round_number,
        digest=digest,
        size=len(payload),
        public_key=_PLACEHOLDER_KEY,
        signature=_PLACEHOLDER_SIGNATURE,
        summary=summary,
    )
