"""A federation in one process, for learning experiments.

It calls the round decisions and the policy, training, codec and aggregation code that a cluster runs, and
gives the same model hashes. It has no network, storage or clock, and its key holders are never absent.
"""

import math
from collections.abc import Callable, Collection, Mapping, Sequence
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from mtfed.aggregation.aggregate import aggregate_round, create_genesis_manifest
from mtfed.aggregation.answers import extract_envelopes, validate_answer
from mtfed.codec import Model, measure_snapshot_size
from mtfed.coordinator.cluster.quorums import select_round_members
from mtfed.coordinator.rounds import transitions
from mtfed.coordinator.rounds.liveness import LivenessTable, RoundContext
from mtfed.coordinator.rounds.pace import PaceHistory
from mtfed.coordinator.rounds.round_logic import Finish, RoundMachine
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
from mtfed.protocol.errors import ClassMinimumError, RefusalReason, RoundRefusedError
from mtfed.protocol.manifest import Manifest, RoundResult, VersionRecord
from mtfed.protocol.masking import (
    KEY_HOLDER_COUNT,
    MINIMUM_MASKED_SITE_COUNT,
    KeyHolder,
)
from mtfed.protocol.rounds import Receipt, RoundPlan, Update, UpdateSummary
from mtfed.protocol.settings import Settings
from mtfed.protocol.site_api import Caller, DeclineReason, ExclusionReason, Phase
from mtfed.protocol.validation import Baseline
from mtfed.site.configuration import Policy, ResourceSettings, SiteConfiguration
from mtfed.site.rounds.declines import DeclineError
from mtfed.site.rounds.permitted_data import apply_policy
from mtfed.site.rounds.training import SiteTrainer
from mtfed.site.versions.anchors import select_anchor_versions
from mtfed.storage.records import RoundRecord, RoundState, SettingsRecord, SiteRecord, create_version_record
from mtfed.updates.assignments import create_assignment
from mtfed.updates.encoding import TrainingResult, validate_update
from mtfed.updates.sums import UpdateSum

ResultTransform = Callable[[str, TrainingResult], TrainingResult]
"""Receives a site's ID and result before encoding, for example to simulate a faulty site."""

_PLACEHOLDER_KEY = bytes(32)
_PLACEHOLDER_SIGNATURE = bytes(64)
_PLACEHOLDER_SIGNING_KEY = Ed25519PrivateKey.from_private_bytes(_PLACEHOLDER_KEY)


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
        self.round = RoundRecord(round_number=0, state=RoundState.FINISHED, latest=self._describe_version(0))
        self.idle_count = 0
        """The number of rounds that a cluster would have postponed, because nothing had changed."""
        self._refusal_reason: RefusalReason | None = None
        self._settings = SettingsRecord(settings=settings)
        self._planned_records: tuple[SettingsRecord, dict[str, SiteRecord]] | None = None
        self._site_configuration = SiteConfiguration(
            data_directory=Path(),
            policy=policy or Policy(permitted_encoder=definition.encoder),
            resources=ResourceSettings(device=device),
        )
        self.learner: Learner = create_learner(optimizer_factory)
        self._trainers: dict[str, SiteTrainer] = {}
        self._key_rings: dict[str, KeyRing] = {}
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
        data = apply_policy(
            configuration.policy, dataset, self._settings.settings.tasks, secret_seed=secret_seed
        )
        self._trainers[site_id] = SiteTrainer(configuration, self.definition, data)
        self.label_counts[site_id] = dict(data.label_counts)

    def apply_settings(self, settings: Settings) -> None:
        """Change the settings from the next round on, as `mtfed admin apply` does."""
        has_new_tasks = not settings.tasks.keys() <= self._settings.settings.tasks.keys()
        self._settings = SettingsRecord(settings=settings, generation=self._settings.generation + 1)
        for site_id, trainer in self._trainers.items() if has_new_tasks else ():
            self.set_dataset(site_id, trainer.data.dataset, trainer.configuration.policy)

    def open_round(self) -> RoundPlan:
        previous, sites = self.round, {site_id: self._describe_site(site_id) for site_id in self.label_counts}
        settings = replace(
            self._settings, retraining_count=self.retraining_count, forgetting_count=self.forgetting_count
        )
        members, is_masked = select_round_members(
            sites, settings, minimum_masked_count=self.minimum_masked_count
        )
        key_holders = None
        if is_masked:
            first, second, third = map(self._create_key_holder, list(members)[:KEY_HOLDER_COUNT])
            key_holders = first, second, third
        plan = transitions.plan_next_round(
            previous,
            settings,
            sites,
            definition=self.definition,
            epoch=self.manifest.epoch,
            base=self.manifest,
            members=members,
            quorums=previous.quorums if previous.settings_generation == settings.generation else None,
            refusal_reason=self._refusal_reason,
            key_holders=key_holders,
            offline_sites=members.keys() - {update.receipt.site_id for update in self.manifest.updates},
            learner=self.learner,
        )
        revision = previous.planned_revision + ((settings, sites) != self._planned_records)
        self._planned_records = settings, sites
        while True:
            self.round = transitions.open_round(
                self.round, settings, plan, plan_hash=hash_bytes(encode(plan)), changed_revision=revision
            )
            if not self.round.is_idle:
                return plan
            self.idle_count += 1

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
        machine, context = _create_machine(plan, plan.members.keys() - set(absent_sites))
        payloads = {}
        for site_id in machine.list_awaited_sites(context):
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
        self.round = replace(self.round, state=RoundState.SEALED)
        result = RoundResult(round_number=self.round.round_number)
        try:
            aggregate = aggregate_round(
                definition=self.definition,
                plan=plan,
                parent_manifest=self.manifest,
                parent_hash=hash_bytes(encode(self.manifest)),
                parent=self.model,
                optimizer_state=self._optimizer_state,
                receipts=receipts,
                answers=self._collect_answers(update_sum, receipts, blobs),
                read_payload=lambda receipt: blobs[receipt.digest],
                early_sum=update_sum,
                initial_encoder=self.initial_encoder,
                learner=self.learner,
                thread_count=thread_count,
            )
        except RoundRefusedError as error:
            self._refusal_reason = error.reason
            self.suspended_sites.update(transitions.list_suspended_sites(error))
            refused = transitions.refuse_round(self.round, self._settings, error, has_lower_quorum=False)
            self.round = transitions.finish_round(refused, result)
            raise
        self._refusal_reason = None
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
        result = replace(result, version=self._describe_version(len(aggregate.step)))
        self.round = transitions.finish_round(self.round, result)
        return self.manifest

    def _describe_site(self, site_id: str) -> SiteRecord:
        request = self._trainers[site_id].data.admission.registration
        withheld = dict.fromkeys(self.withheld_tasks.get(site_id, ()), ExclusionReason.CONTRADICTING_LABELS)
        return SiteRecord(
            label_counts=dict(self.label_counts[site_id]),
            noisy_counts=request.noisy_counts,
            excluded_tasks=request.excluded_tasks | withheld,
            masked_only_tasks=request.masked_only_tasks,
            noise_scope=request.noise_scope,
            allows_reduced_encoder_noise=request.allows_reduced_encoder_noise,
            is_suspended=site_id in self.suspended_sites,
        )

    def _describe_version(self, step_size: int) -> VersionRecord:
        return create_version_record(
            self.manifest,
            snapshot_size=measure_snapshot_size(self.model),
            step_size=step_size,
            federation_id=self.definition.federation_id,
            signing_key=_PLACEHOLDER_SIGNING_KEY,
        )

    def _create_key_holder(self, site_id: str) -> KeyHolder:
        site_key = Ed25519PrivateKey.from_private_bytes(derive_site_seed(self.definition.seed, site_id))
        key_ring = self._key_rings[site_id] = KeyRing(self.definition.federation_id, site_id)
        return KeyHolder(
            site_id=site_id,
            site_key=site_key.public_key().public_bytes_raw(),
            offer=key_ring.create_offer(site_key.sign),
        )

    def _collect_answers(
        self, update_sum: UpdateSum, receipts: Sequence[Receipt], blobs: dict[str, bytes]
    ) -> list[Receipt]:
        """Let the key holders answer in turn, for as long as the sealed round waits."""
        if (terms := update_sum.plan.masking) is None:
            return []
        machine, context = _create_machine(update_sum.plan, terms.holder_ids)
        sealed_set = {receipt.site_id: receipt for receipt in receipts}
        envelopes = []
        for receipt in receipts:
            update = decode(blobs[receipt.digest], Update)
            (parts,) = extract_envelopes([update], [update_sum.add_update(receipt, update)])
            envelopes.append((receipt, parts))
        answers = []
        for index, site_id in enumerate(terms.holder_ids):
            decision = machine.decide_finish(
                context, sealed_set, terms.holder_ids[:index], sealed_at=context.now, unchecked_holders=()
            )
            if decision is not Finish.WAIT:
                break
            held_round = self._key_rings[site_id].accept_terms(terms)
            assert held_round is not None, f"round {terms.round_number} is not the last one that opened"
            held_round.add_envelopes(
                parts.select_envelope(update_sum.plan, receipt, index) for receipt, parts in envelopes
            )
            payload = encode(held_round.answer_round(hash_sealed_set(receipt.digest for receipt in receipts)))
            summary = validate_answer(terms, receipts, site_id=site_id, payload=payload)
            answers.append(_store_payload(blobs, terms.round_number, site_id, payload, summary))
        return answers


def _create_machine(plan: RoundPlan, running_sites: Collection[str]) -> tuple[RoundMachine, RoundContext]:
    """Return the machine of a round that has just opened. Its time stands still, so no site is ever late."""
    context = RoundContext(
        now=0.0,
        round_number=plan.round_number,
        round_opened_at=0.0,
        latest_version=plan.base_version,
        outage_started_at=-math.inf,
        outage_ended_at=-math.inf,
    )
    table = LivenessTable(observer_id=0)
    table.is_complete = True
    for site_id in running_sites:
        table.record_request(Caller(site_id=site_id, known_version=None), Phase.IDLE, context)
    machine = RoundMachine(
        plan, table, is_revoked=lambda _: False, minimum_extension_seconds=0.0, history=PaceHistory()
    )
    return machine, context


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
