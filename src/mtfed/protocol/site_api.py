"""The API between a site and a replica. The requests here are all that can leave a site.

Every request carries `PROTOCOL_HEADER`, `CALLER_HEADER` (a `Caller` as URL-safe base64 of its
encoding) and `SIGNATURE_HEADER` (URL-safe base64 of the signature of `create_request_statement`).
"""

import enum
from collections.abc import Mapping
from typing import Annotated, Literal

from msgspec import UNSET, Meta, UnsetType
from msgspec.structs import replace

from mtfed.protocol.base import Count, Digest, Name, NonNegative, PositiveCount, PublicKey, Signature, Struct
from mtfed.protocol.definition import Definition, ModelSpecification
from mtfed.protocol.endpoint import Empty, Endpoint
from mtfed.protocol.errors import RefusalReason
from mtfed.protocol.learning import TaskSettings, TrainingSettings
from mtfed.protocol.manifest import VersionRecord
from mtfed.protocol.manifest_header import SiteProof
from mtfed.protocol.masking import Envelope, KeyOffer, MaskingTerms, NoiseScope
from mtfed.protocol.rounds import Assignment, Receipt
from mtfed.protocol.settings import DefinitionTexts
from mtfed.protocol.trust import TrustChain

CALLER_HEADER = "Mtfed-Caller"
SIGNATURE_HEADER = "Mtfed-Signature"

MAXIMUM_PIECE_SIZE = 768 * 1024
"""Keeps each request under the 1 MiB body limit of common proxies."""
SLOWEST_BYTES_PER_SECOND = 12_500
"""A transfer times out below this rate even if its replica answers, because its connection is dead."""
MAXIMUM_WAIT_SECONDS = 25.0
MAXIMUM_VERSION_COUNT = 256
MAXIMUM_ATTACHED_STEP_SIZE = 256 * 1024
"""It takes about 2 s at 1 Mbps. A larger step needs a download that can be resumed."""
LARGE_MODEL_SIZE = 16 * 1024**2
"""A site writes only some versions of a model of this size to its disk."""
HEARTBEAT_SECONDS = 3.0
"""A replica holds a heartbeat for this long, or 2 s longer among many sites. The site then sends the next."""
FIRST_HEARTBEAT_SECONDS = 1.0
"""After a poll. Work that ends sooner needs no heartbeat."""
ENVELOPE_WAIT_SECONDS = 2.0

LabelCounts = Annotated[dict[Name, PositiveCount], Meta(max_length=256)]
Token = Annotated[bytes, Meta(min_length=32, max_length=32)]
InstanceId = Annotated[int, Meta(ge=0, lt=2**32)]


class Invitation(Struct, frozen=True, kw_only=True):
    """The JSON file that `mtfed admin invite` writes and `mtfed site enroll` reads."""

    format_version: Literal[1] = 1
    federation_id: str
    definition_hash: Digest
    site_id: Name
    token: Token
    urls: tuple[str, ...]
    ca_certificate: str
    """PEM."""


class KnownVersion(Struct, frozen=True, kw_only=True):
    epoch: PositiveCount
    version: Count
    manifest_hash: Digest


class DeclineReason(enum.StrEnum):
    POLICY = "policy"
    DATA_ERROR = "data_error"
    TRAINING_ERROR = "training_error"
    MODEL_MISMATCH = "model_mismatch"
    DISK_FULL = "disk_full"
    OUT_OF_TIME = "out_of_time"
    UPDATE_REFUSED = "update_refused"
    WRONG_BASE_MODEL = "wrong_base_model"
    """A replica records this when it refuses an update for the open round that names another base."""
    MISSING_EVENTS = "missing_events"
    UNMAPPED_CODES = "unmapped_codes"
    WRONG_UNIT = "wrong_unit"
    IMPLAUSIBLE_TIME = "implausible_time"
    CONTRADICTING_LABELS = "contradicting_labels"
    """The site withholds every assigned task."""
    OUTDATED_RELEASE = "outdated_release"
    EPOCH_NOT_ACCEPTED = "epoch_not_accepted"
    DIVERGED_HISTORY = "diverged_history"
    SYNCHRONIZATION_ERROR = "synchronization_error"


class ExclusionReason(enum.StrEnum):
    """Why a site leaves out a task that it has labels for."""

    TOO_FEW_SUBJECTS = "too_few_subjects"
    """The task, or one class of a binary task, has fewer than `minimum_subject_count`."""
    PRIVACY_BUDGET_SPENT = "privacy_budget_spent"
    WRONG_LABEL_SCALE = "wrong_label_scale"
    """Many of a regression task's labels are too far from its `mean`, in units of its `std`."""
    CONTRADICTING_LABELS = "contradicting_labels"
    """They contradict the median site's. The task keeps its label count, and so its quorum."""
    NOT_ALLOWED = "not_allowed"
    """The site had registered the task, which is no longer in its `allowed_tasks`."""
    UNACCEPTED_DEFINITION = "unaccepted_definition"
    DEFINITION_MISMATCH = "definition_mismatch"
    """The site has labels of another definition, and has not accepted the task's."""
    UNDERIVABLE_LABELS = "underivable_labels"
    """The site's codes, units or permissions do not suit the definition that it has accepted."""


ExcludedTasks = Annotated[dict[Name, ExclusionReason], Meta(max_length=256)]
TaskNames = Annotated[tuple[Name, ...], Meta(max_length=256)]


def compute_transfer_seconds(size: float, kilobits_per_second: float) -> float:
    """Return the time of `size` bytes at the rate that a site states for its link."""
    return size / (125 * kilobits_per_second)


def list_withheld_tasks(excluded_tasks: Mapping[str, ExclusionReason]) -> list[str]:
    return [task for task, reason in excluded_tasks.items() if reason is ExclusionReason.CONTRADICTING_LABELS]


class CallerIdentity(Struct, frozen=True, kw_only=True, forbid_unknown_fields=False):
    """The fields of `Caller` that every protocol version keeps, so that a refused site can be named."""

    site_id: Name
    instance_id: InstanceId = 0
    """Drawn at random by each `mtfed site run`, and 0 in other commands."""
    release: tuple[Count, Count, Count] | None = None
    """The major, minor and patch numbers of the site's mtfed. None at protocol version 1."""


class Caller(CallerIdentity, frozen=True, kw_only=True, forbid_unknown_fields=True):
    known_version: KnownVersion | None
    """The highest version that the site holds."""
    failure_reason: DeclineReason | None = None
    """Set while a condition keeps the site out of every round."""
    uptime_seconds: Count | None = None
    """The age of the process when it sent the request, which shows a delayed or repeated one."""


class EnrollRequest(Struct, frozen=True, kw_only=True):
    """Signed with the key that it registers. The token can be reused only with the same key."""

    token: Token
    public_key: PublicKey


class ReinstateRequest(Struct, frozen=True, kw_only=True):
    """Registers a key again that a restore has lost. It is signed with that key."""

    public_key: PublicKey
    enrollment_proof: Signature


_UNOWNED_CLAIM_ID = "0" * 64
"""No process has it, so a denied claim is denied again when its request is repeated."""


class BudgetSpending(Struct, frozen=True, kw_only=True):
    """The coordinator's copy of a privacy ledger's total, from which the site repairs an outdated ledger."""

    spent_cost: NonNegative
    has_uncovered_releases: bool | None = None
    """Whether the site has sent anything that `spent_cost` omits. Releases up to 0.3.1 do not say."""
    ledger_hash: Digest | None = None
    """The ID of the process that first claimed `spent_cost`. Only it may send an update at that total."""

    def remove_claim(self) -> "BudgetSpending":
        return replace(self, ledger_hash=None)

    def merge_copy(self, other: "BudgetSpending | None") -> "BudgetSpending":
        """Return the spending that covers both copies. At equal totals, the claim of `other` stays."""
        if other is None:
            return self
        flags = {self.has_uncovered_releases, other.has_uncovered_releases} - {None}
        return replace(
            max(other, self, key=lambda spending: (spending.spent_cost, spending.ledger_hash is not None)),
            has_uncovered_releases=any(flags) if flags else None,
        )

    def merge_claim(self, stored: "BudgetSpending | None", release_cost: float) -> "BudgetSpending":
        """Like `merge_copy`, but deny this claim if `stored` has charged a part of its `release_cost`."""
        merged = self.merge_copy(stored)
        if stored and stored.spent_cost < self.spent_cost < stored.spent_cost + release_cost:
            return replace(merged, ledger_hash=stored.ledger_hash or _UNOWNED_CLAIM_ID)
        return merged


class ClaimRequest(Struct, frozen=True, kw_only=True):
    """Claims the last `release_cost` of a total. It is granted if the response has the same `ledger_hash`."""

    budget_spending: BudgetSpending
    release_cost: NonNegative


class FederationResponse(Struct, frozen=True, kw_only=True):
    epoch: PositiveCount
    definition: Definition
    tasks: dict[Name, TaskSettings]
    label_counts: LabelCounts
    """As registered for the caller."""
    urls: tuple[str, ...]
    unix_time: float
    trust_chain: TrustChain
    enrollment_proof: Signature
    """The coordinator's signature of the caller's key and of the invitation that registered it."""
    specification: ModelSpecification | None = None
    """That of the latest version, if a migration has replaced the one in `definition`."""

    def get_latest_definition(self) -> Definition:
        return self.definition.apply_specification(self.specification)

    excluded_tasks: ExcludedTasks = {}
    masked_only_tasks: TaskNames = ()
    noise_scope: NoiseScope = "all"
    allows_reduced_encoder_noise: bool = False
    noisy_counts: LabelCounts = {}
    checked_tasks: TaskNames = ()
    added_tasks: TaskNames = ()
    """Those of `tasks` that the caller must register as `checked_tasks` once it has read its labels."""
    has_registered: bool = False
    definitions: DefinitionTexts = {}
    """Whether the caller may ever have sent label counts, with any key."""
    budget_spending: BudgetSpending | None = None
    is_spending_outdated: bool = False
    """Whether a restore may have lost what the caller has spent, so that even None proves nothing."""
    tasks_hash: Digest | None = None
    """As in `PollResponse`."""
    is_suspended: bool = False
    trial_training: TrainingSettings | None = None
    """Set for a caller that `admin exclude-absent` has excluded. It trains locally before it registers."""
    trial_tasks: tuple[Name, ...] | None = None
    """The caller's `SiteSettings.tasks`, if it has any. That local round trains no others."""


class RegisterTasksRequest(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Replaces the caller's label counts, from the next round on. Without any, it is not a member."""

    label_counts: LabelCounts
    excluded_tasks: ExcludedTasks = {}
    masked_only_tasks: TaskNames = ()
    """The tasks of `label_counts` that the site trains only under masks."""
    noise_scope: NoiseScope = "all"
    allows_reduced_encoder_noise: bool = False
    noisy_counts: LabelCounts = {}
    """Under a privacy budget, the released counts of subjects from which `label_counts` are derived."""
    checked_tasks: TaskNames = ()
    """The `FederationResponse.added_tasks` whose labels the site has looked for."""
    budget_spending: BudgetSpending | None = None
    """It can only raise the coordinator's copy."""


class PollRequest(Struct, frozen=True, kw_only=True):
    """Returns at once if there is a version above the caller's, or an assignment above `handled_round`.

    Otherwise it waits for one of them or for a change of the settings, up to `wait_seconds`.
    """

    handled_round: Count
    """The last round that the site has a receipt for, was late for or declined."""
    wait_seconds: Annotated[float, Meta(ge=0, le=MAXIMUM_WAIT_SECONDS)]
    key_offer: KeyOffer | None = None
    """It lets a plan name the process as a key holder."""
    uplink_kilobits_per_second: PositiveCount | None = None
    requested_round: Count = 0
    """An idle federation opens this round, because the site has started, returned or loaded new files."""
    accepts_artifacts: bool = False
    """Whether the response may have `PollResponse.artifacts`."""


PASSIVE_POLL = PollRequest(handled_round=10**12, wait_seconds=0.0)
"""Asks for the latest version, and for no assignment."""


class VersionArtifacts(Struct, frozen=True, kw_only=True):
    """What a site would otherwise download for one version. It verifies them against the signed record."""

    step: bytes
    header: bytes | UnsetType = UNSET
    """Unset for a large model on a slow link. The site downloads it for the versions that it saves."""


class PollResponse(Struct, frozen=True, kw_only=True):
    latest: VersionRecord
    """From a linearizable read."""
    task_names: tuple[Name, ...]
    label_counts: LabelCounts
    """As registered for the caller."""
    urls: tuple[str, ...]
    expected_idle_seconds: NonNegative | None
    """The time until the next round opens: 0 during a round, and None if no round is scheduled."""
    tags: dict[Name, Count] = {}
    """The version of each tag."""
    trust_generation: Count = 0
    minimum_timeout_seconds: NonNegative = 0.0
    """Above 0 while the replica has lately been overloaded."""
    masking: MaskingTerms | None = None
    """Those of the unfinished round, if they name the caller as a key holder."""
    excluded_tasks: ExcludedTasks = {}
    masked_only_tasks: TaskNames = ()
    noise_scope: NoiseScope = "all"
    allows_reduced_encoder_noise: bool = False
    noisy_counts: LabelCounts = {}
    checked_tasks: TaskNames = ()
    catch_up_seconds: NonNegative = 0.0
    """Rounds can wait this long for a site that is far behind, without postponing the next round."""
    tasks_hash: Digest | None = None
    """The hash of the tasks' settings. If it changes, the site fetches the federation again."""
    budget_spending: BudgetSpending | None = None
    artifacts: VersionArtifacts | None = None
    """Those of `latest`, at continuous pace, if the caller has the version before it."""
    assignment: Assignment | None
    """Set if a round above `handled_round` is open, with the caller as a member without a receipt.

    It is the last field, so that a replica can send all others before the round has opened.
    """


def get_registration(response: FederationResponse | PollResponse) -> RegisterTasksRequest:
    """Return what the coordinator has registered for the caller."""
    return RegisterTasksRequest(
        label_counts=response.label_counts,
        excluded_tasks=response.excluded_tasks,
        masked_only_tasks=response.masked_only_tasks,
        noise_scope=response.noise_scope,
        allows_reduced_encoder_noise=response.allows_reduced_encoder_noise,
        noisy_counts=response.noisy_counts,
        checked_tasks=response.checked_tasks,
    )


class VersionsRequest(Struct, frozen=True, kw_only=True):
    first_version: Count
    version_count: Annotated[int, Meta(ge=1, le=MAXIMUM_VERSION_COUNT)]


class VersionsResponse(Struct, frozen=True, kw_only=True):
    versions: tuple[VersionRecord, ...]


class UploadRequest(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """One piece of an update. A piece with empty `data` only asks for the status.

    A piece whose `offset` differs from the replica's is ignored. A receipt for the same digest is
    returned at any time, also after the round has finished.
    """

    round_number: PositiveCount
    digest: Digest
    size: PositiveCount
    signature: Signature
    uplink_kilobits_per_second: PositiveCount | None
    """The site's estimate from its earlier transfers."""
    offset: Count
    data: Annotated[bytes, Meta(max_length=MAXIMUM_PIECE_SIZE)]
    budget_spending: BudgetSpending | None = None
    """It includes this update. The replica stores it before the piece."""
    release_cost: NonNegative | None = None
    """The part of the total that `budget_spending` claims. It is omitted without a claim."""


class PrefixRequest(Struct, frozen=True, kw_only=True):
    """The first bytes of a masked update that is not complete. Its first piece may then start after them."""

    round_number: PositiveCount
    offset: Count = 0
    """The replica keeps this many bytes of the site's earlier prefix, and appends `data` to them."""
    data: Annotated[bytes, Meta(max_length=MAXIMUM_PIECE_SIZE)]


class UploadResponse(Struct, frozen=True, kw_only=True):
    offset: Count
    """The offset of the next piece that this replica expects."""
    receipt: Receipt | None = None
    processing_seconds: float = 0.0
    """The time between the end of the request and the response, to be excluded from link estimates."""


class DeclineRequest(Struct, frozen=True, kw_only=True):
    """The site sends no update for this round, so the round need not wait for it."""

    round_number: PositiveCount
    reason: DeclineReason


class Phase(enum.StrEnum):
    """What a running site is doing."""

    IDLE = "idle"
    CONNECTING = "connecting"
    LOADING = "loading"
    DOWNLOADING = "downloading"
    CATCHING_UP = "catching_up"
    """It is more than one version behind."""
    TRAINING = "training"
    UPLOADING = "uploading"
    STALLED = "stalled"
    """Its work has made no progress for too long."""
    LONG_LOAD = "long_load"
    """It has been loading its data for as long, but advances."""

    @property
    def is_blocked(self) -> bool:
        return self in (Phase.STALLED, Phase.LONG_LOAD)


class HeartbeatRequest(Struct, frozen=True, kw_only=True):
    """Sent while the site is not polling. It returns after `HEARTBEAT_SECONDS`.

    It returns earlier when a round closes without the caller's update.
    """

    phase: Phase
    closed_round: Count
    """As in the previous response."""
    uplink_kilobits_per_second: PositiveCount | None


class HeartbeatResponse(Struct, frozen=True, kw_only=True):
    closed_round: Count
    """The highest round that accepts no more updates."""
    masking: MaskingTerms | None = None
    """As in `PollResponse`."""


class EnvelopesRequest(Struct, frozen=True, kw_only=True):
    """A key holder's request for the next envelopes. It waits for up to `ENVELOPE_WAIT_SECONDS`."""

    round_number: PositiveCount
    known_count: Count


class EnvelopesResponse(Struct, frozen=True, kw_only=True):
    envelopes: tuple[Envelope, ...]
    """They are in the order of their receipts, which is the same at every replica."""
    sealed_set_hash: Digest | None
    """It is set once the round is sealed and the key holder has all of its envelopes."""


class OutcomeRequest(Struct, frozen=True, kw_only=True):
    round_number: PositiveCount


class OutcomeResponse(Struct, frozen=True, kw_only=True):
    """What became of the caller's update for one round."""

    state: Literal["pending", "committed", "refused"]
    receipt: Receipt | None
    version: Count | None = None
    applied_tasks: tuple[Name, ...] = ()
    withheld_tasks: tuple[Name, ...] = ()
    refusal_reason: RefusalReason | None = None


class ProofRequest(Struct, frozen=True, kw_only=True):
    version: Count


class ProofResponse(Struct, frozen=True, kw_only=True):
    """What a version that has a `header_hash` states about the caller."""

    header: bytes
    proof: SiteProof


class TagsResponse(Struct, frozen=True, kw_only=True):
    epoch: PositiveCount
    versions: dict[Name, Count]
    """The version of each tag, from a linearizable read."""


class ProbeRequest(Struct, frozen=True, kw_only=True):
    """Measures the link. `padding` must be all zeros, and the response has `response_size` zeros."""

    padding: Annotated[bytes, Meta(max_length=MAXIMUM_PIECE_SIZE)]
    response_size: Annotated[int, Meta(ge=0, le=MAXIMUM_PIECE_SIZE)]


class ProbeResponse(Struct, frozen=True, kw_only=True):
    padding: bytes


ENROLL = Endpoint("/v1/site/enroll", EnrollRequest, FederationResponse)
REINSTATE = Endpoint("/v1/site/reinstate", ReinstateRequest, FederationResponse)
GET_FEDERATION = Endpoint("/v1/site/federation", Empty, FederationResponse)
REGISTER_TASKS = Endpoint("/v1/site/tasks", RegisterTasksRequest, Empty)
CLAIM_SPENDING = Endpoint("/v1/site/claim", ClaimRequest, BudgetSpending)
POLL = Endpoint("/v1/site/poll", PollRequest, PollResponse)
LIST_VERSIONS = Endpoint("/v1/site/versions", VersionsRequest, VersionsResponse)
UPLOAD = Endpoint("/v1/site/upload", UploadRequest, UploadResponse)
UPLOAD_PREFIX = Endpoint("/v1/site/prefix", PrefixRequest, Empty)
LIST_ENVELOPES = Endpoint("/v1/site/envelopes", EnvelopesRequest, EnvelopesResponse)
UPLOAD_ANSWER = Endpoint("/v1/site/answer", UploadRequest, UploadResponse)
DECLINE = Endpoint("/v1/site/decline", DeclineRequest, Empty)
HEARTBEAT = Endpoint("/v1/site/heartbeat", HeartbeatRequest, HeartbeatResponse)
GET_OUTCOME = Endpoint("/v1/site/outcome", OutcomeRequest, OutcomeResponse)
GET_PROOF = Endpoint("/v1/site/proof", ProofRequest, ProofResponse)
GET_TAGS = Endpoint("/v1/site/tags", Empty, TagsResponse)
PROBE = Endpoint("/v1/site/probe", ProbeRequest, ProbeResponse)

DOWNLOAD_PATH = "/v1/site/versions/{version}/{artifact}"
"""GET, with `Range` support. A snapshot exists for the two newest multiples of `SNAPSHOT_INTERVAL`
and for some older ones; otherwise the error is `NOT_FOUND`. The manifest is that of `site_manifest_hash`."""
Artifact = Literal["step", "snapshot", "manifest"]
