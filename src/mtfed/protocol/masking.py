"""The messages of secure aggregation. `mtfed.masking` has the protocol."""

import math
from collections.abc import Collection
from typing import Annotated, Final, Literal

from msgspec import Meta

from mtfed.protocol.base import Count, Digest, Name, NonNegative, PositiveCount, PublicKey, Signature, Struct

MINIMUM_MASKED_SITE_COUNT: Final = 5
"""A federation that has ever invited this many sites masks its rounds. See `planning.select_members`."""
KEY_HOLDER_COUNT: Final = 3
REQUIRED_ANSWER_COUNT: Final = 2
MAXIMUM_CLASS_COUNT: Final = 11
"""Class counts are capped at this value, so the key holders can enforce no higher minimum."""
ENCODER_SEGMENT: Final = ""
"""The name of the encoder's segment. Every other segment has the name of its task."""

SegmentName = Annotated[str, Meta(max_length=64)]
ClassCount = Annotated[int, Meta(ge=0, le=MAXIMUM_CLASS_COUNT)]
NoiseScope = Literal["all", "training", "budget", "none"]
"""The shares of a round's noise that a site adds. Without metrics it adds only those of training, and with a
privacy budget only that of the heads."""
EncoderPart = Literal["all", "inputs", "none"]
"""The tensors that an update trains. Of a built-in encoder, a privacy budget trains only `INPUT_TENSOR` and
the tail, which count as "inputs"."""
INPUT_TENSOR: Final = "input_weight"
MAXIMUM_BOUND_EXPONENT: Final = 1024
BoundExponent = Annotated[int, Meta(ge=0, le=MAXIMUM_BOUND_EXPONENT)]
"""Before the masks and the modulus, a segment's residues are within plus or minus 2 to this power."""
Seed = Annotated[bytes, Meta(min_length=32, max_length=32)]
_MINIMUM_WEIGHT_RATIO: Final = 1 / 20
"""Of the other sites together to the largest. The default count cap gives a median site 1 / 10."""


def has_dominant_site(weights: Collection[float]) -> bool:
    """Return whether a sum of deltas with `weights` is in effect the delta of one site."""
    largest = max(weights, default=0.0)
    return len(weights) == 1 or math.fsum(weights) - largest < _MINIMUM_WEIGHT_RATIO * largest


def has_trainer_quorum(*, trainer_count: int, idle_count: int, quorum: int) -> bool:
    """Return whether enough updates train the encoder for its sum to be released.

    `quorum` is half of the sites, so it falls by a half for each of the `idle_count` other updates.
    """
    return quorum == 1 or trainer_count >= max(quorum - idle_count / 2, 2)


class KeyOffer(Struct, frozen=True, kw_only=True):
    """An X25519 key whose private part exists only in the memory of one site process."""

    public_key: PublicKey
    signature: Signature
    """The site's signature of `signing.create_offer_statement`."""


class KeyHolder(Struct, frozen=True, kw_only=True):
    site_id: Name
    instance_id: Count = 0
    """The process that has the key."""
    site_key: PublicKey
    offer: KeyOffer

    def is_distinct(self, other: "KeyHolder") -> bool:
        return (
            self.site_id != other.site_id
            and self.site_key != other.site_key
            and self.offer.public_key != other.offer.public_key
        )


KeyHolders = tuple[KeyHolder, KeyHolder, KeyHolder]


class SegmentTerms(Struct, frozen=True, kw_only=True):
    bits: Literal[8, 9, 10, 11, 16, 64]
    length: Annotated[int, Meta(ge=8, le=2**31)]
    quorum: PositiveCount
    packed_length: Count = 0
    """The first residues, which have no range proof, because every value of their lanes is in range."""


class MaskingTerms(Struct, frozen=True, kw_only=True):
    """The rules of one round's masks. An envelope can be decrypted only under the terms that its site saw."""

    round_number: PositiveCount
    base_model_hash: Digest
    key_holders: KeyHolders
    segments: dict[SegmentName, SegmentTerms]
    pooled_tasks: tuple[Name, ...] = ()
    """The tasks on which a site below its class minimum trains the encoder. If the sum of one of them misses
    the minimum, no segment is released."""

    @property
    def holder_ids(self) -> tuple[str, ...]:
        return tuple(holder.site_id for holder in self.key_holders)


class ClassCounts(Struct, frozen=True, kw_only=True):
    """What the key holders need to enforce one site's class minimum and its smallest sum."""

    minimum: ClassCount = 0
    counts: dict[Name, ClassCount | tuple[ClassCount, ...]] = {}
    """The subjects in the smaller class of each task or, with several outputs, in the negative and the
    positive class of each output. A task that is absent has 0."""
    allows_single_site: bool = False
    """Whether a released sum may have only this site's segment. It is `Policy.allows_unmasked_updates`."""


class SecretBound(Struct, frozen=True, kw_only=True):
    """The part of a `RangeProof` that only a key holder gets, because a bound depends on the labels."""

    exponent: BoundExponent
    missing_opening: bytes
    """What the streams of the seed that this key holder lacks add to the opened values."""


class EnvelopeContents(Struct, frozen=True, kw_only=True):
    seeds: tuple[Seed, Seed]
    """Those of the two indexes after the key holder's own, cyclically."""
    classes: ClassCounts
    encoder_part: EncoderPart
    encoder_weight: NonNegative
    """The factor of the site's delta in the encoder's sum."""
    bounds: dict[SegmentName, SecretBound]


class RangeProof(Struct, frozen=True, kw_only=True):
    """It shows the key holders the bound of one masked segment, and no value. See `masking.range_proofs`."""

    masked_pads: bytes
    choices: bytes
    """For each trial that opens a sum, the index of its pad."""
    opening_digests: tuple[bytes, bytes, bytes]
    """The hashes of what the streams of each seed add to the opened values."""
    stream_checksums: bytes = b""
    """Those of each seed's whole stream, of which the trials open only a part. Update format 6 has none."""


class ProofClaim(Struct, frozen=True, kw_only=True):
    """What the coordinator derives from a masked segment and its `RangeProof`, for the key holders."""

    challenge: bytes
    choices: bytes
    opening_digests: tuple[bytes, bytes, bytes]
    stream_checksums: bytes
    masked_opening: bytes
    exponent_limit: Count


class Envelope(Struct, frozen=True, kw_only=True):
    """What one key holder receives of one update."""

    site_id: Name
    update_digest: Digest
    tasks: tuple[Name, ...]
    ciphertext: bytes
    """The `EnvelopeContents`, encrypted with HPKE."""
    proof_claims: dict[SegmentName, ProofClaim]
    planned_weight: NonNegative
    """The plan's `EnvelopeContents.encoder_weight` for `tasks`."""


class Answer(Struct, frozen=True, kw_only=True):
    """One key holder's share of the sum of the masks of a sealed set."""

    format_version: Literal[2] = 2
    site_id: Name
    round_number: PositiveCount
    sealed_set_hash: Digest
    shares: dict[SegmentName, memoryview]
    """It has only the segments that meet their quorum and their class minimum. See `pooled_tasks`."""
    is_encoder_withheld: bool = False
    """Whether the encoder has no share because too few of the updates train it. The tasks have theirs."""
    tasks_below_minimum: tuple[Name, ...]
    """Those that miss a site's class minimum, or would reveal the segment of one site without its consent."""
    robust_tasks: tuple[Name, ...] = ()
    """The tasks that would meet the class minimum without any one of their sites."""
    out_of_range_sites: tuple[Name, ...] = ()
    """The sites whose range proof fails. If there is one, the answer has no share."""
    unreadable_sites: tuple[Name, ...]
    """The sites whose envelope is invalid. If there is one, the answer has no share."""
