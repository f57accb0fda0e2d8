"""The settings that `mtfed admin apply` can change in a running federation."""

from typing import Annotated, Literal

from msgspec import UNSET, Meta, UnsetType

from mtfed.protocol.base import Digest, Name, Positive, PositiveCount, Struct
from mtfed.protocol.learning import AggregationSettings, TaskSettings, TrainingSettings

DEADLINE_FRACTION = 0.85
MAXIMUM_SITE_COUNT = 8000

BitRate = Annotated[float, Meta(ge=0.01, le=32)]
"""Bits on the wire per quantized parameter. 32 sends float32 values."""


class CodecSettings(Struct, frozen=True, kw_only=True):
    """Overrides of the sizes that `aggregation.codes` selects, in bits per parameter. None is automatic."""

    downlink_bits: BitRate | None = None
    uplink_bits: BitRate | None = None

    # The files and records of releases 0.1.0 and 0.2.0 have these keys. They have no effect.
    minimum_uplink_bits: BitRate | UnsetType | None = UNSET
    maximum_uplink_bits: BitRate | UnsetType | None = UNSET
    ingest_budget_megabytes: Positive | UnsetType | None = UNSET


class SiteSettings(Struct, frozen=True, kw_only=True):
    tasks: tuple[Name, ...] | None = None
    """The site trains only these among the tasks that it registered. None allows all."""
    region: Name | None = None
    """Sites with the same region can fail together, so a round's key holders are in different ones."""


MAXIMUM_DEFINITION_LENGTH = 65_536
DefinitionTexts = Annotated[
    dict[Digest, Annotated[str, Meta(max_length=MAXIMUM_DEFINITION_LENGTH)]], Meta(max_length=256)
]
"""The canonical text of each task definition, by its hash."""


class Settings(Struct, frozen=True, kw_only=True):
    tasks: Annotated[dict[Name, TaskSettings], Meta(min_length=1, max_length=256)]
    round_seconds: Positive = 600.0
    pace: Literal["fixed", "continuous"] = "fixed"
    minimum_site_count: PositiveCount = 2
    """The first round opens once this many sites have registered a task."""
    last_version: PositiveCount | None = None
    """No round opens once this version is committed."""
    encoder_quorum: PositiveCount | None = None
    """Overrides the default, which is half the registered sites."""
    retained_round_count: PositiveCount = 3
    """The number of finished rounds whose update payloads and optimizer state are kept."""
    sites: dict[Name, SiteSettings] = {}
    training: TrainingSettings = TrainingSettings()
    aggregation: AggregationSettings = AggregationSettings()
    codec: CodecSettings = CodecSettings()
    definitions: DefinitionTexts | UnsetType = UNSET
    """A round's plan omits them, and so does every manifest but the first."""

    @property
    def deadline_seconds(self) -> float:
        return DEADLINE_FRACTION * self.round_seconds
