"""The plan of a round, and the updates and receipts that answer it."""

from typing import Final, Literal

from msgspec import UNSET, UnsetType

from mtfed.protocol.base import (
    Count,
    Digest,
    Fraction,
    Name,
    NonNegative,
    PositiveCount,
    PublicKey,
    Signature,
    Struct,
)
from mtfed.protocol.evolution import BASELINE_CAPABILITIES, CapabilityBits
from mtfed.protocol.learning import LearningState, TaskReport, TrainingDirective
from mtfed.protocol.settings import BitRate, Settings

PLAN_VERSION: Final = 3
"""An unfinished round whose plan has an earlier version is refused."""


class Quorums(Struct, frozen=True, kw_only=True):
    encoder: PositiveCount
    heads: dict[Name, PositiveCount]


class Member(Struct, frozen=True, kw_only=True):
    label_counts: dict[Name, PositiveCount]
    """The tasks that the site trains in this round, with their capped label counts."""
    uplink_bits: BitRate


class RoundPlan(Struct, frozen=True, kw_only=True):
    """Everything that is frozen when a round opens."""

    format_version: Literal[2, 3] = PLAN_VERSION
    """It identifies the arithmetic of aggregation."""
    required_capabilities: CapabilityBits = BASELINE_CAPABILITIES
    """A site that lacks one of these is told to upgrade, and the round does not wait for it."""
    epoch: PositiveCount
    round_number: PositiveCount
    base_version: Count
    base_model_hash: Digest
    settings: Settings
    members: dict[Name, Member]
    quorums: Quorums
    task_weights: dict[Name, NonNegative]
    total_label_counts: dict[Name, Count]
    learning_state: LearningState
    rate: Fraction = 1.0
    """The fraction of the full learning rate."""
    weight_decay: Fraction = 0.0
    """The fraction of each of the encoder's matrices that the round removes."""
    whitening_damping: NonNegative = 1.0
    untrained_tasks: tuple[Name, ...] = ()
    """Stale heads that have never been fresh. Their labels do not train the encoder."""
    anchor_versions: dict[Name, Count] | UnsetType = UNSET
    """Only plans of version 2 have it."""
    downlink_bits: BitRate = 32
    """The rate of the step. Plans before version 3 have no such field."""


class Assignment(Struct, frozen=True, kw_only=True):
    """One site's part of a `RoundPlan`."""

    epoch: PositiveCount
    round_number: PositiveCount
    base_version: Count
    base_model_hash: Digest
    seconds_remaining: NonNegative
    uplink_bits: BitRate
    minimum_uplink_bits: BitRate
    """The lowest rate that the site may choose to meet the deadline."""
    directive: TrainingDirective


class HeadUpdate(Struct, frozen=True, kw_only=True):
    delta: bytes
    """The head's Newton step, as `Layout.head_size` little-endian float32 values."""
    training_delta: bytes
    """The change of the training head, in the same format."""
    report: TaskReport


class Update(Struct, frozen=True, kw_only=True):
    """One site's result for one round. The update's digest is the hash of its encoding."""

    format_version: Literal[2] = 2
    site_id: Name
    round_number: PositiveCount
    base_model_hash: Digest
    heads: dict[Name, HeadUpdate]
    """A non-empty subset of the member's tasks."""
    encoder_delta: memoryview
    """In the codec's format."""


class UpdateSummary(Struct, frozen=True, kw_only=True):
    """The result of validating an update."""

    encoder_norm: NonNegative
    tasks: tuple[Name, ...]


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
