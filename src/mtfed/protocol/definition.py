"""A federation's identity, which `mtfed init` fixes, and the specification of its model."""

import math
from collections.abc import Iterator
from typing import Final, Literal, Self

from msgspec import UNSET, UnsetType
from msgspec.structs import asdict, replace

from mtfed.protocol.base import Count, Digest, Finite, NonNegative, Positive, PositiveCount, PublicKey, Struct

DefinitionVersion = Literal[1, 2, 3, 4, 5]
DEFINITION_VERSION: Final = 5
BUILTIN_ENCODERS = ("small", "40m")

FeatureKind = Literal["measurement", "score", "flag", "category", "occurrence"]


class FeatureSpec(Struct, frozen=True, kw_only=True):
    """One row of features.csv. `mean` and `std` are None for a code without a value."""

    code: str
    mean: Finite | None = None
    std: Positive | None = None
    unit: str | UnsetType = UNSET
    """The unit of `mean` and `std`, if the schema states it."""
    is_optional: bool | UnsetType = UNSET
    """It is set for a code that a migration added. A site that lacks such a code still fits the schema."""
    keeps_categories: bool | UnsetType = UNSET
    """It is set for a code that a migration added and that extends no other. If it is `A//M`, a category `C`
    of `A` with the modifier `M` stays `A//C` unless the schema has `A//M//C`."""
    kind: FeatureKind | UnsetType = UNSET
    """What a result means. Without it, the scaling and the unit decide."""
    is_static: bool | UnsetType = UNSET
    """Whether an event without a time is known at every prediction time, or else ignored."""
    is_dated: bool | UnsetType = UNSET
    """Whether 00:00 is a date, or else a time of day, unless a site's rules decide."""
    minimum: Finite | UnsetType = UNSET
    maximum: Finite | UnsetType = UNSET
    """A value outside of these limits is missing."""


class TensorSpec(Struct, frozen=True, kw_only=True):
    """One trainable float32 tensor of the encoder."""

    name: str
    shape: tuple[PositiveCount, ...]
    is_quantized: bool
    """Whether deltas are quantized and weight decay applies. False for biases and norms."""
    initial_mean: Finite = 0.0
    initial_bound: NonNegative = 0.0
    """Version 0 is uniform in `initial_mean` +/- `initial_bound`, drawn from the hash stream."""

    @property
    def size(self) -> int:
        return math.prod(self.shape)


class Layout(Struct, frozen=True, kw_only=True):
    """The encoder is one flat vector of `tensors` in order. Each head is a vector of `head_size`."""

    tensors: tuple[TensorSpec, ...]
    head_size: PositiveCount

    @property
    def parameter_count(self) -> int:
        return sum(tensor.size for tensor in self.tensors)

    def iterate_slices(self) -> Iterator[tuple[TensorSpec, slice]]:
        """Yield each tensor with its range in the flat vector."""
        offset = 0
        for tensor in self.tensors:
            yield tensor, slice(offset, offset + tensor.size)
            offset += tensor.size


class Subspace(Struct, frozen=True, kw_only=True):
    """The directions in which one round can change the encoder. `mtfed.codec.subspace` defines them."""

    seed: bytes = b""
    shapes: dict[str, tuple[PositiveCount, PositiveCount]] = {}
    """The bucket counts of the rows and the columns of each hashed matrix. Every other tensor is whole."""


class ModelSpecification(Struct, frozen=True, kw_only=True):
    """The fields of a `Definition` that a migration replaces. A version's signed model hash covers them."""

    format_version: DefinitionVersion
    encoder: str
    features: tuple[FeatureSpec, ...]
    layout: Layout
    is_pretrained: bool
    constants_hash: Digest | None
    constants: bytes


class Definition(Struct, frozen=True, kw_only=True):
    """The identity and one model specification. The stored and hashed definition has that of version 0."""

    format_version: DefinitionVersion = DEFINITION_VERSION
    """It selects the architecture of a built-in encoder."""
    federation_id: str
    """Random. Every signature covers it."""
    name: str
    seed: Count
    """Seeds version 0 and the codec's signs."""
    public_key: PublicKey
    """Verifies `VersionRecord.signature`."""
    encoder: str
    """"small", "40m" or "package.module:factory"."""
    features: tuple[FeatureSpec, ...]
    layout: Layout
    has_initial_snapshot: bool = False
    """Whether version 0 is a stored snapshot instead of being derived from `seed`."""
    is_pretrained: bool = False
    """Whether version 0 comes from `initial_weights`, which the schedule then only fine-tunes."""
    constants_hash: Digest | None = None
    """The hash of the encoder's buffers and frozen parameters as safetensors. None if it has none."""
    constants: bytes = b""
    """Those tensors. Empty if they are too large, in which case the factory must reproduce them."""

    def get_specification(self) -> ModelSpecification:
        return ModelSpecification(
            **{name: getattr(self, name) for name in ModelSpecification.__struct_fields__}
        )

    def apply_specification(self, specification: ModelSpecification | None) -> Self:
        """Return the definition of a version that has `specification`. None stands for that of version 0."""
        return self if specification is None else replace(self, **asdict(specification))
