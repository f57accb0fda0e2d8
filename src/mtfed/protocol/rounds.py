"""The plan of a round, and the updates and receipts that answer it."""

from typing import Annotated, Final, Literal

from msgspec import UNSET, Meta, UnsetType

from mtfed.protocol.base import (
    Buffer,
    Count,
    Digest,
    Fraction,
    Name,
    NonNegative,
    Positive,
    PositiveCount,
    PublicKey,
    Signature,
    Struct,
    decode,
)
from mtfed.protocol.definition import Subspace
from mtfed.protocol.errors import FormatError, UnavailableError
from mtfed.protocol.evaluation import EvaluationRequest
from mtfed.protocol.learning import TrainingDirective
from mtfed.protocol.masking import BoundExponent, MaskingTerms, NoiseScope, RangeProof, SegmentName
from mtfed.protocol.settings import BitRate, Settings

PLAN_VERSION: Final = 11
"""An unfinished round whose plan has an earlier version is refused."""

PathRanges = dict[Name, dict[Name, Positive]]
"""By task and by vector field of its linear path, a bound on each value of the round's sum."""


class Quorums(Struct, frozen=True, kw_only=True):
    encoder: PositiveCount
    heads: dict[Name, PositiveCount]


class Member(Struct, frozen=True, kw_only=True):
    label_counts: dict[Name, PositiveCount]
    """The tasks that the site trains in this round, with their capped label counts."""
    uncapped_counts: dict[Name, PositiveCount] = {}
    """The registered counts of those that are capped."""
    noise_scope: NoiseScope = "all"
    allows_reduced_encoder_noise: bool = False
    weight_factor: NonNegative = 1.0
    """It multiplies the site's task shares in the encoder's sum. See `weights.compute_weight_factors`."""


class UplinkCode(Struct, frozen=True, kw_only=True):
    """How every site of a training round turns its encoder delta into residues."""

    subspace: Subspace
    bits: Literal[8, 9, 10, 11, 16]
    expected_rms: tuple[Positive, ...]
    """The expected RMS of each tensor's weighted sum, relative to its step scale. It sets the range."""
    is_bounded: bool = False
    """Whether the range is derived from the sites' limits, because none has been measured."""
    is_halved: bool = False
    """Whether only half of the coefficients are sent, so that 16 bits take the bytes of 8."""


class RoundPlan(Struct, frozen=True, kw_only=True):
    """Everything that is frozen when a round opens."""

    format_version: Literal[11] = PLAN_VERSION
    """It identifies the arithmetic of aggregation."""
    epoch: PositiveCount
    round_number: PositiveCount
    base_version: Count
    base_model_hash: Digest
    settings: Settings
    members: dict[Name, Member]
    offline_sites: tuple[Name, ...] = ()
    """The members that the leader has seen down since the last round opened. A slow site is not one."""
    quorums: Quorums
    task_weights: dict[Name, NonNegative]
    total_label_counts: dict[Name, Count]
    noisy_counts: dict[Name, dict[Name, PositiveCount]] = {}
    """By site and task, the subjects under a privacy budget, also a spent one. They only lower `coverage`."""
    encoder_noise_variances: dict[Name, NonNegative] = {}
    """See `TrainingDirective`."""
    directive: bytes
    """The learner's encoded `Directive`. Only `mtfed.learning` interprets it."""
    untrained_tasks: tuple[Name, ...] = ()
    """Stale heads that were never fresh or are below the class minimum. They do not train the encoder."""
    code: UplinkCode | None
    """None in a validation round, which changes no parameter."""
    downlink_bits: BitRate = 32
    """The step's bits per coefficient."""
    path_ranges: PathRanges = {}
    target_seconds: Positive | None = None
    """See `Assignment`."""
    slow_site_seconds: NonNegative = 0.0
    """At continuous pace, no site that was ready at the opening is slow before this age of the round."""
    batch_size_limit: PositiveCount | None = None
    """See `TrainingDirective`."""
    sample_fractions: dict[Name, Fraction] = {}
    """For each task with smaller samples, the lowest entry of any site's `TrainingDirective`."""
    noise_site_counts: dict[Name, PositiveCount]
    """The number of sites among which each task's noise is divided."""
    budget_only_tasks: tuple[Name, ...] = ()
    """The tasks whose members all have a privacy budget, if whole terms keep half of the precision."""
    reporting_site_counts: dict[Name, PositiveCount] = {}
    """Those numbers for the sites that report metrics, which must also add all of the reports' noise."""
    trains_only_inputs: bool = False
    """Whether every site trains only `INPUT_TENSOR`, because the other tensors' sum would be one site's.
    A site with a privacy budget also trains the tail."""
    masking: MaskingTerms | None = None
    evaluation: EvaluationRequest | None = None
    is_follow_up: bool = False
    """Whether the last round had a sum or an update out of range. Only then is such a site suspended."""
    is_last_round_unread: bool = False
    """Whether the last round was refused, and no sum of it can have been unmasked. Only then may a site with
    a privacy budget repeat its noise, which would cancel in the difference of two sums."""


class OutdatedPlanError(UnavailableError):
    """The round's plan is lost, or of an earlier release. The leader refuses it, and opens another."""


class _PlanHeader(Struct, frozen=True, kw_only=True, forbid_unknown_fields=False):
    format_version: int
    round_number: int


def decode_plan(data: bytes) -> RoundPlan:
    """Return the stored plan `data`, or raise `OutdatedPlanError`."""
    if (header := decode(data, _PlanHeader)).format_version < PLAN_VERSION:
        raise OutdatedPlanError(
            f"round {header.round_number} has a plan of version {header.format_version}, "
            f"but this release aggregates only version {PLAN_VERSION}"
        )
    try:
        return decode(data, RoundPlan)
    except FormatError as error:
        raise OutdatedPlanError(f"round {header.round_number} has an invalid plan: {error}") from error


class Assignment(Struct, frozen=True, kw_only=True):
    """One site's part of a `RoundPlan`."""

    epoch: PositiveCount
    round_number: PositiveCount
    base_version: Count
    base_model_hash: Digest
    seconds_remaining: NonNegative
    code: UplinkCode | None
    task_shares: dict[Name, NonNegative]
    """The weight of the site's encoder delta is the sum of the shares of the tasks in its update."""
    label_counts: dict[Name, PositiveCount]
    """The site's registered counts of those tasks, which set its `aggregation.limits`."""
    directive: TrainingDirective
    path_ranges: PathRanges = {}
    clip_factor: Positive = 3.0
    trains_only_inputs: bool = False
    target_seconds: Positive | None = None
    """At continuous pace, the time in which the site should download, train and upload."""
    masking: MaskingTerms | None = None
    evaluated_version: Count | None = None
    """The tagged version for which each task's segment has the counts of `admin evaluate`."""


class Update(Struct, frozen=True, kw_only=True):
    """One site's result for one round. The update's digest is the hash of its encoding."""

    format_version: Literal[6, 7] = 7
    site_id: Name
    round_number: PositiveCount
    base_model_hash: Digest
    step_scales: tuple[Annotated[float, Meta(gt=0, le=1e6)], ...]
    """The unit of each tensor's coefficients. It depends on the encoder's code, and on no data."""
    segment_starts: dict[Name, memoryview] | UnsetType = UNSET
    """The first bytes of tasks' segments, which `segments` then lacks. They can leave before the training."""
    segments: dict[SegmentName, memoryview]
    """The residues of a non-empty subset of the member's tasks and, under the empty name, of the encoder."""
    bound_exponents: dict[SegmentName, BoundExponent] = {}
    """In a round without masks. Otherwise they are in the envelopes."""
    range_proofs: dict[SegmentName, RangeProof] = {}
    """In a masked round, the proof of each bound."""
    envelopes: tuple[bytes, ...] = ()
    """In a masked round, the ciphertext for each key holder."""
    mask_checksums: dict[SegmentName, bytes] = {}
    """In a masked round, what each segment's masks add to its `compute_checksum`."""
    is_scaled_down: bool = False
    """Whether the site found its own result far out of range, which shows a fault in its training."""

    @property
    def tasks(self) -> tuple[str, ...]:
        return tuple(sorted(filter(None, self.segments)))

    def get_segment(self, name: str) -> Buffer:
        """Return all bytes of the segment `name`, or none if the update lacks it."""
        data, starts = self.segments.get(name, b""), self.segment_starts or {}
        return b"".join([starts[name], data]) if name in starts else data


class UpdateSummary(Struct, frozen=True, kw_only=True):
    """The result of validating an update."""

    encoder_norm: NonNegative | UnsetType = UNSET
    """Only the receipts of releases 0.1.0 and 0.2.0 have it."""
    tasks: tuple[Name, ...]
    is_scaled_down: bool | UnsetType = UNSET


class Receipt(Struct, frozen=True, kw_only=True):
    """The acknowledgement that an update is valid, durable and in its round's update set."""

    site_id: Name
    round_number: PositiveCount
    digest: Digest
    size: PositiveCount
    public_key: PublicKey
    signature: Signature
    """The site's signature of `signing.create_update_statement`."""
    summary: UpdateSummary
    uplink_kilobits_per_second: PositiveCount | None = None
