"""The keys and values of the metadata store, and the blobs that they refer to.

Keys under `LIVE_PREFIX` are mutable and mirrored in every replica's memory. Keys under
`HISTORY_PREFIX` are written once, by the transaction that finishes a round.
"""

import enum
import time
from collections.abc import Container
from typing import Final, Literal, Self

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import UNSET, UnsetType, msgpack
from msgspec.structs import replace

from mtfed.protocol.accounts import Accounts, Author, ChangeRecord
from mtfed.protocol.base import (
    Count,
    Digest,
    Name,
    Positive,
    PositiveCount,
    PublicKey,
    Struct,
    encode,
    hash_bytes,
)
from mtfed.protocol.cluster import BlobKey, BlobKind
from mtfed.protocol.commands import CommandId, CommandResult, LogPosition
from mtfed.protocol.evaluation import MAXIMUM_REFUSAL_COUNT, EvaluationRequest
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.manifest import Manifest, RoundResult, VersionRecord
from mtfed.protocol.manifest_header import build_manifest_tree
from mtfed.protocol.masking import NoiseScope
from mtfed.protocol.rounds import Quorums, Receipt
from mtfed.protocol.settings import Settings
from mtfed.protocol.signing import sign_version
from mtfed.protocol.site_api import BudgetSpending, ExclusionReason

LIVE_PREFIX = "live/"
FEDERATION_KEY = "live/federation"
SETTINGS_KEY = "live/settings"
ROUND_KEY = "live/round"
LEADER_KEY = "live/leader"
TAGS_KEY = "live/tags"
"""It holds `mtfed.protocol.listings.Tags`, and is absent until the first version is tagged."""
TRUST_KEY = "live/trust"
"""The `TrustChain`. It is absent until the first rotation."""
ACCOUNTS_KEY = "live/accounts"
"""It holds `Accounts`, and is absent until the first user is added."""
LAST_COMMAND_KEY = "live/last-command"
"""Every administrative command writes it. Its value is empty, like the next two: only the revision counts."""
BARRIER_KEY = "live/command-barrier"
"""Every command that is no invitation writes it."""
INVITATION_PREFIX = "live/command-invitations/"
"""By site. Each invitation of the site writes it."""
SITE_PREFIX = "live/sites/"
RECEIPT_PREFIX = "live/receipts/"
"""Batches of the current round's receipts. The transaction that finishes the round deletes them all."""
ANSWER_PREFIX = "live/answers/"
"""The receipts of the key holders' answers for the sealed round. They are deleted with the others."""
REPLICA_PREFIX = "live/replicas/"
"""Each replica's `ReplicaAddress`. The revision of the key is the replica's incarnation."""

HISTORY_PREFIX = "history/"
RESULT_PREFIX = "history/rounds/"
VERSION_PREFIX = "history/versions/"

CHANGE_PREFIX = "changes/"
"""The `ChangeRecord`s of all epochs, in their order. They are written once."""
_COMMAND_PREFIX = "commands/"
"""The `CommandRecord`s of this epoch, by command ID. They are written once, and are in no backup."""

METADATA_VERSION: Final = 3

_RECEIPT_DECODER = msgpack.Decoder(Receipt | tuple[Receipt, ...])
_MAXIMUM_DESCRIPTION_LENGTH = 8000
_PENDING_ROUND_NUMBER = 10**12 - 1
"""It is above every round's number, so the end of a round discards no blob or transfer that has it."""


class FederationRecord(Struct, frozen=True, kw_only=True):
    format_version: Literal[1, 2, 3] = METADATA_VERSION
    """The version of all records in the metadata store. A replica raises it before it writes any other."""
    epoch: PositiveCount
    definition_hash: Digest
    initial_snapshot_hash: Digest | None


class SettingsRecord(Struct, frozen=True, kw_only=True):
    settings: Settings
    generation: Count = 0
    """Raised by each `admin apply` and `admin exclude-absent`, which recompute the quorums."""
    is_paused: bool = False
    removed_tasks: dict[Name, TaskSettings] = {}
    """Their heads stay in the model, so they can return only with the same type and scaling."""
    added_tasks: tuple[Name, ...] | UnsetType = UNSET
    """The current tasks that an `admin apply` has added, or added again. See `SiteRecord.checked_tasks`."""
    migration_hash: Digest | UnsetType = UNSET
    """The migration that the leader commits before it opens another round."""
    has_discarded_migration: bool | UnsetType = UNSET
    """Whether the migration of the last `admin apply` could not be committed."""
    retraining_count: Count | UnsetType = UNSET
    """Raised by each `admin retrain`. A round that finds another value in its cycle starts a new cycle."""
    forgetting_count: Count = 0
    """The same for `admin revoke --forget`."""
    evaluation: EvaluationRequest | UnsetType = UNSET
    """The last `admin evaluate`."""

    def hash_tasks(self) -> Digest:
        """Return `PollResponse.tasks_hash`. It covers `added_tasks`, which a site must fetch too."""
        return hash_bytes(encode((self.settings.tasks, self.added_tasks or ())))


class RoundState(enum.StrEnum):
    OPEN = "open"
    SEALED = "sealed"
    FINISHED = "finished"


class WrongAnswer(Struct, frozen=True, kw_only=True):
    round_number: PositiveCount
    description: str
    disputed_sites: tuple[Name, ...] = ()
    """The sites whose envelope only this key holder has found invalid. Empty if its answer was wrong."""
    is_repeated: bool = False
    """Whether the key holder also has one in an earlier round."""


class RoundRecord(Struct, frozen=True, kw_only=True):
    """The current round and the latest version.

    They share one key, so a compare-and-swap on its revision requires both the expected round state
    and the expected parent version.
    """

    round_number: Count
    state: RoundState
    latest: VersionRecord
    plan_hash: Digest | None = None
    """None until the epoch's first round opens."""
    quorums: Quorums | None = None
    settings_generation: Count = 0
    """The generation from which `quorums` were computed."""
    is_optimizer_reset: bool = False
    """Orders every replica to aggregate this round without the parent's optimizer state."""
    tasks_below_minimum: tuple[Name, ...] = ()
    """The tasks of every `ClassMinimumError` since `latest`."""
    suspect_sites: tuple[Name, ...] = ()
    """Only releases 0.3.0 and 0.3.1 set it."""
    retry_rms: tuple[Positive, ...] = ()
    """No longer written."""
    wrong_answers: dict[Name, WrongAnswer] = {}
    """The last one of each key holder that is still avoided, so that a new leader avoids it too."""
    planned_revision: Count = 0
    """The revision of the settings and the sites from which the round was planned."""
    quiet_round_count: Count = 0
    """The consecutive validation rounds, up to this one, before which nothing had changed."""
    is_idle: bool = False
    """Whether the leader has found that the next round would only repeat this one."""
    evaluation_refusals: tuple[Count, Count] = (0, 0)
    """The number of the last `EvaluationRequest` that a refused round had, and how many rounds those are."""

    @property
    def failed_evaluation_number(self) -> int:
        """That of the last request that no round has any longer, because it may cause the refusals."""
        number, refusal_count = self.evaluation_refusals
        return number if refusal_count >= MAXIMUM_REFUSAL_COUNT else 0

    def get_evaluation_request(self, settings: SettingsRecord) -> EvaluationRequest | None:
        """Return the last request, unless it has failed."""
        request = settings.evaluation
        return request if request and request.number != self.failed_evaluation_number else None

    @property
    def last_finished_round(self) -> int:
        return self.round_number if self.state is RoundState.FINISHED else self.round_number - 1


class LeaderRecord(Struct, frozen=True, kw_only=True):
    """The leader's heartbeat. It carries the round's age, so that deadlines need no wall clock."""

    name: Name
    round_number: Count
    round_age_seconds: float


class CommandRecord(Struct, frozen=True, kw_only=True):
    """It commits in the transaction of its command's change."""

    position: LogPosition
    """That from which the change was computed. It orders any two commands that conflict."""
    result: CommandResult


class QuorumTasks(Struct, frozen=True, kw_only=True):
    """The tasks toward whose default quorums a site counts in one `SettingsRecord.generation`."""

    generation: Count
    registered: frozenset[Name] = frozenset()
    """It has or had labels for these, so it also counts toward the encoder's quorum."""
    unchecked: frozenset[Name] = frozenset()
    """The added tasks for which it may have labels."""


class SiteRecord(Struct, frozen=True, kw_only=True, omit_defaults=True):
    public_key: PublicKey | None = None
    label_counts: dict[Name, PositiveCount] = {}
    """This and the next three fields keep the entries of removed tasks, so they have no maximum length."""
    noisy_counts: dict[Name, PositiveCount] = {}
    excluded_tasks: dict[Name, ExclusionReason] = {}
    masked_only_tasks: tuple[Name, ...] = ()
    checked_tasks: tuple[Name, ...] = ()
    """The `SettingsRecord.added_tasks` whose labels the site has looked for. It may have any other."""
    miscalibrated_tasks: dict[Name, str] = {}
    """Stored records of release 0.4.3 or earlier have it. Nothing reads it."""
    noise_scope: NoiseScope = "all"
    allows_reduced_encoder_noise: bool = False
    is_revoked: bool = False
    is_suspended: bool = False
    """Whether a round was refused because of its update. It is no member until it enrolls again."""
    unused_token_hash: Digest | None = None
    used_token_hash: Digest | None = None
    """The token that registered `public_key`, kept so that the enrollment can be retried or reinstated."""
    inviter_token_hash: Digest | None = None
    """That of the account that issued `unused_token_hash`. None for the administration token."""
    access_position: LogPosition | None = None
    """The position at which the last invitation or revocation was computed. None up to release 0.5.0."""
    has_registered: bool | None = None
    """Whether the site may ever have sent label counts. None before enrollment, and up to release 0.2.0."""
    budget_spending: BudgetSpending | None = None
    is_spending_outdated: bool = False
    """Whether the site has sent no counts or update since a restore, which may have lost its spending."""
    withdrawal_times: dict[Name, float] = {}
    """The Unix time at which the site stopped registering each former task. The time is for display only."""
    withdrawn_noisy_counts: dict[Name, PositiveCount] = {}
    """The last `noisy_counts` of each former task."""
    loss_generations: dict[Name, Count] = {}
    """No longer written. The `SettingsRecord.generation` in which the site stopped training each task."""
    quorum_tasks: QuorumTasks | None = None
    """Read it with `get_quorum_tasks`."""
    revoked_at: float | None = None
    """Unix time, for display only."""

    @property
    def has_departed(self) -> bool:
        """Whether the site is in no round until it enrolls again."""
        return self.is_revoked or self.is_suspended

    def get_open_token_hash(self, accounts: Accounts) -> Digest | None:
        """Return the hash of the token that can enroll the site. An invitation ends with its account."""
        inviter_hashes = {None, *(account.token_hash for account in accounts.users.values())}
        return self.unused_token_hash if self.inviter_token_hash in inviter_hashes else None

    def list_lost_tasks(self) -> set[str]:
        """Return the tasks that the site has stopped training without giving a reason."""
        tasks = self.withdrawal_times.keys() - self.excluded_tasks.keys()
        return tasks | self.label_counts.keys() if self.has_departed else tasks

    def get_quorum_tasks(self, settings: SettingsRecord) -> QuorumTasks:
        """A record that is not pinned in this generation is as it was at the generation's start."""
        generation, lost_tasks = settings.generation, self.list_lost_tasks()
        registered = frozenset(() if self.has_departed else self.label_counts)
        if (pinned := self.quorum_tasks) and pinned.generation == generation:
            return replace(pinned, registered=pinned.registered | registered)
        registered |= {task for task in lost_tasks if self.loss_generations.get(task) == generation}
        can_join = self.public_key is not None and not (self.has_departed or lost_tasks)
        added_tasks = frozenset(settings.added_tasks or () if registered or can_join else ())
        unchecked = added_tasks.difference(self.checked_tasks, self.label_counts, self.excluded_tasks)
        return QuorumTasks(generation=generation, registered=registered, unchecked=unchecked)

    def pin_quorum_tasks(self, settings: SettingsRecord) -> Self:
        """Return a copy that counts toward the same quorums, whichever of its other fields change."""
        if self.has_departed and self.quorum_tasks is None:
            return self  # An earlier release stored the departure, which may be undated.
        return replace(self, quorum_tasks=self.get_quorum_tasks(settings))

    def replace_label_counts(self, label_counts: dict[str, int]) -> Self:
        """Return a copy with `label_counts`, which records the tasks that it loses."""
        times = dict.fromkeys(self.label_counts, time.time()) | self.withdrawal_times
        return replace(
            self,
            label_counts=label_counts,
            has_registered=True,
            masked_only_tasks=tuple(task for task in self.masked_only_tasks if task in label_counts),
            withdrawal_times={task: times[task] for task in times if task not in label_counts},
            withdrawn_noisy_counts={
                task: count
                for task, count in (self.withdrawn_noisy_counts | self.noisy_counts).items()
                if task not in label_counts
            },
        )

    def select_noisy_counts(self) -> dict[str, int]:
        """Return the noisy counts of the tasks that the site trains, or did until its budget was spent."""
        return {
            task: count
            for task, count in (self.withdrawn_noisy_counts | self.noisy_counts).items()
            if not self.has_departed
            and (
                task in self.label_counts
                or self.excluded_tasks.get(task) is ExclusionReason.PRIVACY_BUDGET_SPENT
            )
        }

    def select_tasks(self, tasks: Container[str]) -> Self:
        """Return a copy whose registration has only `tasks`, apart from `checked_tasks`."""
        return replace(
            self,
            label_counts={task: count for task, count in self.label_counts.items() if task in tasks},
            noisy_counts={task: count for task, count in self.noisy_counts.items() if task in tasks},
            excluded_tasks={task: reason for task, reason in self.excluded_tasks.items() if task in tasks},
            masked_only_tasks=tuple(task for task in self.masked_only_tasks if task in tasks),
        )

    def mark_revoked(self) -> Self:
        """Return a copy that accepts neither the key nor an unused invitation."""
        return replace(self, is_revoked=True, unused_token_hash=None)


def format_history_key(prefix: str, number: int) -> str:
    """Return a key that sorts by `number`."""
    return f"{prefix}{number:013d}"


def get_command_key(command_id: CommandId) -> str:
    return _COMMAND_PREFIX + command_id


def encode_change(
    author: Author, description: str, *, position: LogPosition, command_id: str = ""
) -> dict[str, bytes]:
    """Return the entry of a change that was computed at `position`, which orders any two that conflict."""
    if len(description) > _MAXIMUM_DESCRIPTION_LENGTH:
        description = description[:_MAXIMUM_DESCRIPTION_LENGTH] + " ..."
    key = f"{CHANGE_PREFIX}{position.epoch:06d}/{position.revision:013d}/{command_id}"
    return {key: encode(ChangeRecord(time=time.time(), author=author, description=description))}


def encode_result(result: RoundResult) -> dict[str, bytes]:
    """Return the history entries of a finished round."""
    entries = {format_history_key(RESULT_PREFIX, result.round_number): encode(result)}
    if result.version is not None:
        entries[format_history_key(VERSION_PREFIX, result.version.version)] = encode(result.version)
    return entries


def create_version_record(
    manifest: Manifest,
    *,
    parent: VersionRecord | None = None,
    snapshot_size: int,
    step_size: int,
    federation_id: str,
    signing_key: Ed25519PrivateKey,
) -> VersionRecord:
    encoded_manifest = encode(manifest)
    record = VersionRecord(
        epoch=manifest.epoch,
        version=manifest.version,
        round_number=manifest.round_number,
        manifest_hash=hash_bytes(encoded_manifest),
        header_hash=hash_bytes(build_manifest_tree(encoded_manifest).header),
        model_hash=manifest.model_hash,
        snapshot_size=snapshot_size,
        step_hash=manifest.step_hash,
        step_size=step_size,
        stale_tasks=manifest.stale_tasks,
        mismatched_tasks=manifest.mismatched_tasks or UNSET,
    )
    if parent is not None and parent.model_hash == record.model_hash:
        record = replace(record, model_round_number=get_snapshot_key(parent).round_number)
    return sign_version(federation_id, record, signing_key)


def get_update_key(receipt: Receipt) -> BlobKey:
    return BlobKey(kind=BlobKind.UPDATE, round_number=receipt.round_number, digest=receipt.digest)


def get_manifest_key(record: VersionRecord) -> BlobKey:
    return BlobKey(kind=BlobKind.MANIFEST, round_number=record.round_number, digest=record.manifest_hash)


def get_snapshot_key(record: VersionRecord) -> BlobKey:
    round_number = record.round_number if record.model_round_number is UNSET else record.model_round_number
    return BlobKey(kind=BlobKind.SNAPSHOT, round_number=round_number, digest=record.model_hash)


def get_step_key(record: VersionRecord) -> BlobKey:
    assert record.step_hash is not None, "version 0 has no step"
    return BlobKey(kind=BlobKind.STEP, round_number=record.round_number, digest=record.step_hash)


def get_plan_key(record: RoundRecord | RoundResult) -> BlobKey:
    assert record.plan_hash is not None, f"round {record.round_number} has no plan"
    return BlobKey(kind=BlobKind.PLAN, round_number=record.round_number, digest=record.plan_hash)


def get_refusal_key(result: RoundResult) -> BlobKey:
    assert result.refusal_hash is not None, f"round {result.round_number} was committed"
    return BlobKey(kind=BlobKind.REFUSAL, round_number=result.round_number, digest=result.refusal_hash)


def get_optimizer_key(manifest: Manifest) -> BlobKey | None:
    if manifest.optimizer_state_hash is None:
        return None
    return BlobKey(
        kind=BlobKind.OPTIMIZER, round_number=manifest.round_number, digest=manifest.optimizer_state_hash
    )


def get_definition_key(federation: FederationRecord) -> BlobKey:
    return BlobKey(kind=BlobKind.DEFINITION, round_number=0, digest=federation.definition_hash)


def get_migration_key(migration_hash: Digest) -> BlobKey:
    return BlobKey(kind=BlobKind.MIGRATION, round_number=_PENDING_ROUND_NUMBER, digest=migration_hash)


def list_settings_blobs(record: SettingsRecord) -> list[BlobKey]:
    return [] if record.migration_hash is UNSET else [get_migration_key(record.migration_hash)]


def list_federation_blobs(federation: FederationRecord) -> list[BlobKey]:
    """Return the permanent blobs that belong to no round's result."""
    keys = [get_definition_key(federation)]
    if federation.initial_snapshot_hash is not None:
        keys.append(BlobKey(kind=BlobKind.SNAPSHOT, round_number=0, digest=federation.initial_snapshot_hash))
    return keys


def list_result_blobs(result: RoundResult) -> list[BlobKey]:
    """Return the permanent blobs of a finished round."""
    if result.version is None:
        return [get_refusal_key(result)]
    if result.version.step_hash is None:
        return [get_manifest_key(result.version)]
    return [get_manifest_key(result.version), get_step_key(result.version)]


def add_receipts(receipts: dict[str, Receipt], value: bytes) -> None:
    """Add a value of `RECEIPT_PREFIX` or `ANSWER_PREFIX` to `receipts`, which keep each site's first.

    Release 0.4.3 stored one receipt in each key.
    """
    batch = _RECEIPT_DECODER.decode(value)
    for receipt in batch if isinstance(batch, tuple) else [batch]:
        receipts.setdefault(receipt.site_id, receipt)
