"""The permanent record of each round: a manifest or a refusal."""

from typing import Annotated, Any, Final, Literal

from msgspec import UNSET, Meta, UnsetType

from mtfed.protocol.base import Count, Digest, Name, NonNegative, PositiveCount, Struct
from mtfed.protocol.errors import RefusalReason
from mtfed.protocol.evaluation import Evaluation, EvaluationIndex
from mtfed.protocol.legacy import MetricSummary
from mtfed.protocol.rounds import Receipt
from mtfed.protocol.settings import Settings
from mtfed.protocol.validation import ValidationSummary

MANIFEST_VERSION: Final = 3
SNAPSHOT_INTERVAL = 16
"""Replicas have a snapshot of every version that is a multiple of this."""
CHECKPOINT_INTERVAL = 256
"""The snapshots of the multiples of this are never deleted, which bounds the steps of a rebuild."""

Mismatch = Literal["encoder", "definition", "sites", "mean"]
"""What a served head was not fitted to: the served encoder, the task's definition, the task's sites, or the
labels' mean, which the noise of privacy budgets hides."""


class IncludedUpdate(Struct, frozen=True, kw_only=True):
    receipt: Receipt
    weight: NonNegative
    """The coefficient of the encoder delta, after renormalization."""


class HeadRecord(Struct, frozen=True, kw_only=True):
    quorum: PositiveCount
    is_stale: bool
    """Whether the round applied no update to the head or its challenger. Both equal their parent's."""
    changed_version: Count
    """The version at which the head last changed."""
    site_weights: dict[Name, NonNegative] = {}
    """The updates in this head, by site. Empty if the head is stale."""
    withheld_sites: tuple[Name, ...] = ()
    """The sites whose head delta was not applied because the head is stale."""
    lending_tasks: tuple[Name, ...] = ()
    parent_validation: ValidationSummary | None = None
    """The metrics of the parent version, which the sites scored before they trained on it."""
    metrics: dict[str, MetricSummary] = {}
    """Release 0.1.0 stored the parent's metrics here, by `ValidationMetrics` field."""
    is_converged: bool | UnsetType = UNSET
    """Whether the head met its quorum in a validation round, which changes no head."""
    lacks_evidence: bool | UnsetType = UNSET
    """Whether a completed head predicts only its mean, because no held-out subjects have shown more."""
    is_below_minimum: bool | UnsetType = UNSET
    """Whether the key holders have found too few subjects in a class since the head was last not stale."""
    is_outdated: bool | UnsetType = UNSET
    """Whether a cycle has ended without fitting the head to its encoder. The head then stays stale in
    validation rounds, and the first one that has its quorum starts a cycle. While that trains a challenger,
    the head has updates and so is not `is_stale`, but its `state` stays stale."""
    mismatches: tuple[Mismatch, ...] | UnsetType = UNSET
    """From `mtfed.learning.fits.list_mismatches`. An outdated head has `encoder`."""

    @property
    def state(self) -> str:
        """A head is `untrained` in version 0, and in a migration that resets it."""
        if self.is_stale or self.is_outdated or self.mismatches:
            return "stale"
        if not self.changed_version:
            return "untrained"
        return "no_evidence" if self.lacks_evidence else "converged" if self.is_converged else "fresh"

    @property
    def is_untrained(self) -> bool:
        """Whether the head has missed its quorum, and has never met it."""
        return self.is_stale and not self.changed_version


class SpecificationReference(Struct, frozen=True, kw_only=True):
    version: PositiveCount
    """The version whose step, a migration, contains the `ModelSpecification`."""
    digest: Digest
    served_version: Count | UnsetType = UNSET
    """While only the challenger has the specification: the `version` of that of the served model."""


class UpdateTree(Struct, frozen=True, kw_only=True):
    """See `mtfed.protocol.manifest_header`."""

    update_count: Count
    depth: Annotated[int, Meta(ge=0, le=32)]
    root: Digest


class Manifest(Struct, frozen=True, kw_only=True):
    """The contents of one version. Version 0 has no parent, step or updates. A migration has no updates."""

    format_version: Literal[1, 2, 3] = MANIFEST_VERSION
    """Version 2 adds evaluations, forgetting, the header and the versioned `learning_state`.
    Version 3 adds `HeadRecord.mismatches`."""
    epoch: PositiveCount
    version: Count
    round_number: Count
    parent_hash: Digest | None
    """The hash of the parent's manifest."""
    definition_hash: Digest
    model_hash: Digest
    """The hash of the version's snapshot."""
    step_hash: Digest | None
    optimizer_state_hash: Digest | None
    is_optimizer_reset: bool = False
    """Whether the parent's optimizer state was lost, so that this round started from zeros."""
    is_encoder_sum_wrapped: bool | UnsetType = UNSET
    """Whether the encoder's sum outgrew its measured range, so that the round trained only the heads."""
    settings: Settings
    encoder_quorum: PositiveCount
    updates: tuple[IncludedUpdate, ...]
    """Sorted by site."""
    heads: dict[Name, HeadRecord]
    learning_state: dict[str, Any]
    """The learner's versioned state. Only `mtfed.learning` interprets it."""
    specification: SpecificationReference | UnsetType = UNSET
    """It is unset while the model has the specification of version 0."""
    evaluation: Evaluation | UnsetType = UNSET
    """The counts that the sites sent for `admin evaluate` in this round."""
    evaluations: EvaluationIndex | UnsetType = UNSET
    answers: tuple[Receipt, ...] | UnsetType = UNSET
    """In a masked round, the receipts of the two key holders' answers that removed the masks."""
    is_forgetting: bool | UnsetType = UNSET
    """Whether the version promotes the challenger of a `revoke --forget`. It has no head below its quorum."""
    update_tree: UpdateTree | UnsetType = UNSET
    """Only a header has it. That lacks `updates`, the heads' sites, `settings.sites` and `learning_state`."""

    @property
    def specification_version(self) -> int:
        return 0 if self.specification is UNSET else self.specification.version

    @property
    def served_specification_version(self) -> int:
        version = self.specification.served_version if self.specification else UNSET
        return self.specification_version if version is UNSET else version

    @property
    def evaluation_index(self) -> EvaluationIndex:
        return self.evaluations or EvaluationIndex()

    @property
    def is_migration(self) -> bool:
        return self.specification_version == self.version > 0

    @property
    def receipts(self) -> tuple[Receipt, ...]:
        return tuple(update.receipt for update in self.updates)

    @property
    def input_receipts(self) -> tuple[Receipt, ...]:
        """The receipts of all payloads from which the version is recomputed."""
        return (*self.receipts, *(self.answers or ()))

    @property
    def stale_tasks(self) -> tuple[str, ...]:
        return tuple(sorted(task for task, head in self.heads.items() if head.is_stale))

    @property
    def marked_tasks(self) -> tuple[str, ...]:
        """The tasks whose `HeadRecord.state` is stale. Users see these as the stale heads."""
        return tuple(sorted(task for task, head in self.heads.items() if head.state == "stale"))

    @property
    def mismatched_tasks(self) -> tuple[str, ...]:
        return tuple(sorted(task for task, head in self.heads.items() if head.mismatches))

    def list_applied_tasks(self, site_id: str) -> tuple[str, ...]:
        """Return the tasks whose head contains the site's update."""
        return tuple(task for task, head in self.heads.items() if site_id in head.site_weights)

    def list_withheld_tasks(self, site_id: str) -> tuple[str, ...]:
        """Return the tasks that the site's update trained, but whose head is stale."""
        return tuple(task for task, head in self.heads.items() if site_id in head.withheld_sites)


class Refusal(Struct, frozen=True, kw_only=True):
    """A round that produced no version. None of its updates was applied."""

    format_version: Literal[1] = 1
    epoch: PositiveCount
    round_number: PositiveCount
    reason: RefusalReason
    message: str
    receipts: tuple[Receipt, ...]


class VersionRecord(Struct, frozen=True, kw_only=True):
    """The signed summary of a manifest: enough to fetch and verify the version."""

    epoch: PositiveCount
    version: Count
    round_number: Count
    manifest_hash: Digest
    model_hash: Digest
    snapshot_size: PositiveCount
    step_hash: Digest | None
    step_size: Count
    stale_tasks: tuple[Name, ...]
    signature: bytes = b""
    model_round_number: Count | UnsetType = UNSET
    """After a validation round, the round that made the model. All versions of a model share one snapshot."""
    header_hash: Digest | UnsetType = UNSET
    """The hash of the manifest's header. The versions of release 0.4.3 and earlier have none."""
    mismatched_tasks: tuple[Name, ...] | UnsetType = UNSET
    """The tasks that have `HeadRecord.mismatches`. `stale_tasks` has those with `HeadRecord.is_stale`."""

    @property
    def marked_tasks(self) -> tuple[str, ...]:
        """See `Manifest.marked_tasks`."""
        return tuple(sorted({*self.stale_tasks, *(self.mismatched_tasks or ())}))

    @property
    def site_manifest_hash(self) -> Digest:
        """The hash of what a site downloads and exports as the version's manifest."""
        return self.header_hash or self.manifest_hash


class RoundResult(Struct, frozen=True, kw_only=True):
    """How a round finished. Exactly one of `version` and `refusal_hash` is set."""

    round_number: Count
    version: VersionRecord | None = None
    refusal_hash: Digest | None = None
    plan_hash: Digest | None = None
    """The plan is kept as long as the round's update payloads. Round 0 and migrations have none."""
    update_count: Count = 0
    finished_at: float = 0.0
    """Unix time on the leader, for display only."""
    seal_to_finish_seconds: float = 0.0
