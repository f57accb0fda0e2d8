"""The administration API. Requests carry `Authorization: Bearer <token>`."""

from collections.abc import Sequence
from typing import Annotated, Literal

from msgspec import Meta

from mtfed.protocol.base import Count, Digest, Name, PositiveCount, Struct
from mtfed.protocol.cluster import MetadataDump, ReplicaAddress
from mtfed.protocol.commands import CommandEndpoint
from mtfed.protocol.endpoint import Empty
from mtfed.protocol.errors import RefusalReason
from mtfed.protocol.learning import CycleReason, TaskSettings
from mtfed.protocol.manifest import RoundResult, VersionRecord
from mtfed.protocol.roles import AdminEndpoint, Role
from mtfed.protocol.rounds import Quorums
from mtfed.protocol.settings import Settings
from mtfed.protocol.site_api import LIST_VERSIONS as SITE_LIST_VERSIONS
from mtfed.protocol.site_api import DeclineReason, ExcludedTasks, Phase
from mtfed.protocol.validation import PairedGain

MAXIMUM_ROUND_COUNT = 1000
MAXIMUM_INVITATION_COUNT = 100
"""Per request."""
MAXIMUM_MIGRATION_SIZE = 2 * 1024**3
_LISTED_NAME_COUNT = 8

SiteOutcome = Literal[
    "suspended",
    "unknown",
    "absent",
    "outdated",
    "uploaded",
    "declined",
    "stalled",
    "loading",
    "behind",
    "late",
    "included",
    "active",
]
"""The first of these that applies. docs/operations.md explains each."""


class InviteRequest(Struct, frozen=True, kw_only=True):
    """Replaces each site's unused invitation. Its current key stays valid until it enrolls again."""

    token_hashes: Annotated[
        dict[Name, Digest | None], Meta(min_length=1, max_length=MAXIMUM_INVITATION_COUNT)
    ]
    """By site ID. None only voids the invitation."""


class RevokeRequest(Struct, frozen=True, kw_only=True):
    site_id: Name
    forgets: bool = False
    """Whether to replace the model by one that is trained without the site."""


class PauseRequest(Struct, frozen=True, kw_only=True):
    """While paused, no round opens. An open round finishes."""

    is_paused: bool


class ApplyModelRequest(Struct, frozen=True, kw_only=True):
    """Sets the settings and the migration that follow the current round. The quorums are computed anew."""

    settings: Settings
    base_specification_version: Count | None
    """The request is refused unless the latest version has this `Manifest.specification_version`.

    None changes only the settings: `migration` is ignored, and a pending one stays.
    """
    migration: bytes
    """The step. If it is empty, the model keeps its specification."""


class EvaluateRequest(Struct, frozen=True, kw_only=True):
    """It replaces any request that no round has handled."""

    version: Count
    """It must have a tag, because sites keep only those versions."""


class RoundsRequest(Struct, frozen=True, kw_only=True):
    first_round: Count
    round_count: Annotated[int, Meta(ge=1, le=MAXIMUM_ROUND_COUNT)]


class RoundsResponse(Struct, frozen=True, kw_only=True):
    rounds: tuple[RoundResult, ...]


class RoundStatus(Struct, frozen=True, kw_only=True):
    round_number: PositiveCount
    state: Literal["open", "sealed"]
    seconds_remaining: float
    member_count: Count
    receipt_count: Count
    head_receipt_counts: dict[Name, Count]
    quorums: Quorums
    is_extended: bool = False
    """Whether the deadline has passed without the encoder quorum. `seconds_remaining` is then the rest."""
    awaited_sites: tuple[Name, ...] = ()
    """The working sites whose updates the round waits for."""


class SiteStatus(Struct, frozen=True, kw_only=True):
    site_id: Name
    state: Literal["invited", "enrolled", "revoked"]
    label_counts: dict[Name, Count]
    """The registered tasks that the settings allow the site to train."""
    outcome: SiteOutcome
    decline_reason: DeclineReason | None
    """The reason of the last decline. It stays until the site delivers an update."""
    uplink_kilobits_per_second: PositiveCount | None
    uplink_bits: float | None
    """The bits of each of the encoder's residues. None unless the site is in a training round."""
    declined_round: Count | None = None
    phase: Phase | None = None
    """None if the site is absent."""
    seconds_since_seen: float | None = None
    """None if no replica has a record of the site running."""
    installed_version: Count | None = None
    last_update_round: Count | None = None
    excluded_tasks: ExcludedTasks = {}
    is_suspended: bool = False
    is_scaled_down: bool = False
    """As in its latest update."""
    release: str | None = None
    """That of its mtfed. None if no replica has a record of the site running."""

    @property
    def condition(self) -> str:
        """The `outcome` of an enrolled site, and otherwise its `state`."""
        return self.outcome if self.state == "enrolled" else self.state

    @property
    def is_available(self) -> bool:
        """Whether the site can deliver an update to a round that stays open for it."""
        return self.is_contributing or (
            self.state == "enrolled" and self.outcome in ("loading", "behind", "late")
        )

    @property
    def is_contributing(self) -> bool:
        return self.state == "enrolled" and self.outcome in ("uploaded", "included", "active")


class MissingSite(Struct, frozen=True, kw_only=True):
    """A site that has or had labels for a task, and does not train its head."""

    site_id: Name
    reason: str
    since: float | None = None
    """Unix time."""


class TaskStatus(Struct, frozen=True, kw_only=True):
    state: str
    """`HeadRecord.state` in the latest version."""
    changed_version: Count
    changed_at: float | None
    """The Unix time of `changed_version`. None if the head is untrained."""
    site_count: Count
    """The members of the next round that train the task."""
    quorum: PositiveCount
    """That of the next round."""
    missing_sites: tuple[MissingSite, ...] = ()
    """Set if the head is stale, or fewer than `quorum` sites can take part. The most recent loss is first."""
    advice: str | None = None
    """Why the head is not usable, and what an operator can do about it."""


class CycleStatus(Struct, frozen=True, kw_only=True):
    """The training cycle of the current round or, between rounds, of the latest version."""

    state: Literal["training", "converged", "incomplete"]
    """An ended cycle is `incomplete` if it completed no head, or the encoder missed too many rounds."""
    reason: CycleReason
    base_version: Count
    """The version on which its first round trained."""
    has_pending_request: bool
    """Whether the next round starts another cycle, because of `mtfed admin retrain`."""
    challenger: Literal["training", "promoted", "discarded", "incomplete"] | None = None
    """None in a first cycle. An `incomplete` challenger was discarded, because a head lacked its quorum."""
    gains: dict[Name, PairedGain] = {}
    is_forgetting: bool = False
    """Whether the latest version still has the influence of a site that was revoked with `--forget`."""


ReplicaState = Literal["ready", "degraded", "joining", "draining", "drained", "unreachable"]


class ReplicaStatus(Struct, frozen=True, kw_only=True):
    address: ReplicaAddress
    state: ReplicaState
    """A `degraded` replica has the metadata, but cannot replace another one, for the reason in `alerts`."""
    is_leader: bool
    version: Count | None = None
    free_disk_bytes: Count | None = None
    certificate_days_remaining: float | None = None
    alerts: tuple[str, ...] = ()
    has_round_failure: bool = False
    """Whether it cannot advance the round, for the reason in `alerts`."""


class DrainRequest(Struct, frozen=True, kw_only=True):
    name: Name
    """That of the replica that receives the request."""


class StatusRequest(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """It selects a page of `ClusterStatus.sites`, which are sorted by ID. Other fields cover all sites."""

    first_site_index: Count = 0
    site_count: Count | None = None
    """None selects all later sites."""


class ClusterStatus(Struct, frozen=True, kw_only=True):
    name: str
    epoch: PositiveCount
    definition_hash: Digest
    settings: Settings
    is_paused: bool
    latest: VersionRecord
    last_round_number: Count
    current_round: RoundStatus | None
    sites: tuple[SiteStatus, ...]
    site_count: Count = 0
    """That of the federation, of which `sites` can be a page."""
    replicas: tuple[ReplicaStatus, ...]
    seconds_to_next_round: float | None = None
    """None during a round, and if no round is scheduled."""
    refused_round_count: Count = 0
    """The rounds that were refused since the latest version."""
    refusal_reason: RefusalReason | None = None
    """That of the last refused round."""
    is_stalled: bool = False
    """Whether too few sites take part, several rounds in a row were refused, or the leader cannot work."""
    alerts: tuple[str, ...] = ()
    """Conditions of the sites and rounds. Each replica has its own alerts besides."""
    has_pending_migration: bool = False
    failed_evaluation_number: Count = 0
    """The `CommandResult.evaluation_number` of a request that has ended because its rounds were refused."""
    required_site_count: PositiveCount = 1
    """The next round waits until this many sites have registered a task."""
    tasks: dict[Name, TaskStatus] = {}
    cycle: CycleStatus | None = None
    """None until a round of this release has opened."""
    retraining_count: Count = 0
    removed_tasks: dict[Name, TaskSettings] = {}
    """The last settings of each task that is no longer in `settings`."""


def format_names(names: Sequence[str]) -> str:
    """Join the first names for a status line or an alert, and count the others."""
    omitted_count = len(names) - _LISTED_NAME_COUNT
    return ", ".join(names[:_LISTED_NAME_COUNT]) + (f" and {omitted_count} more" if omitted_count > 0 else "")


INVITE = CommandEndpoint("/v1/admin/invite", InviteRequest, role=Role.OPERATOR)
REVOKE = CommandEndpoint("/v1/admin/revoke", RevokeRequest, role=Role.OPERATOR)
PAUSE = CommandEndpoint("/v1/admin/pause", PauseRequest, role=Role.OPERATOR)
RETRAIN = CommandEndpoint("/v1/admin/retrain", Empty, role=Role.OPERATOR)
EVALUATE = CommandEndpoint(
    "/v1/admin/evaluate", EvaluateRequest, role=Role.OPERATOR, other_roles=(Role.APPROVER,)
)
APPLY_MODEL = CommandEndpoint("/v1/admin/apply-model", ApplyModelRequest, role=Role.OPERATOR)
EXCLUDE_ABSENT = CommandEndpoint("/v1/admin/exclude-absent", Empty, role=Role.OPERATOR)
"""Withdraws the label counts of the members that cannot take part, until they register again."""
DRAIN = AdminEndpoint("/v1/admin/drain", DrainRequest, Empty, role=Role.OPERATOR)
GET_STATUS = AdminEndpoint("/v1/admin/status", StatusRequest, ClusterStatus, role=Role.VIEWER)
LIST_ROUNDS = AdminEndpoint("/v1/admin/rounds", RoundsRequest, RoundsResponse, role=Role.VIEWER)
LIST_VERSIONS = AdminEndpoint(
    "/v1/admin/versions", SITE_LIST_VERSIONS.request_type, SITE_LIST_VERSIONS.response_type, role=Role.VIEWER
)
DUMP_METADATA = AdminEndpoint("/v1/admin/metadata", Empty, MetadataDump, role=Role.OPERATOR)

BLOB_PATH = "/v1/admin/blobs/{key}"
"""GET, with `str(BlobKey)` as the key. A site's update needs an operator, and any other blob a viewer."""
