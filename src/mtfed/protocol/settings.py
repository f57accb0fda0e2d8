"""The settings that `mtfed admin apply` can change in a running federation."""

from typing import Annotated, Literal

from msgspec import Meta
from msgspec.structs import asdict

from mtfed.protocol.base import Name, Positive, PositiveCount, Struct
from mtfed.protocol.learning import AggregationSettings, TaskSettings, TrainingSettings

DEADLINE_FRACTION = 0.85

BitRate = Annotated[float, Meta(ge=0.01, le=32)]
"""Bits on the wire per quantized parameter. 32 sends float32 values."""

_FORMER_CODEC_DEFAULTS = {
    "downlink_bits": 0.57,
    "uplink_bits": 0.57,
    "minimum_uplink_bits": 0.24,
    "maximum_uplink_bits": 2.0,
    "ingest_budget_megabytes": 1200.0,
}


class CodecSettings(Struct, frozen=True, kw_only=True):
    """Overrides of the rates that `aggregation.rates` selects. None is automatic."""

    downlink_bits: BitRate | None = None
    uplink_bits: BitRate | None = None
    """The rate on a 1 Mbps link and on a link that is not measured yet."""
    minimum_uplink_bits: BitRate | None = None
    maximum_uplink_bits: BitRate | None = None
    ingest_budget_megabytes: Positive | None = None
    """Rates above `uplink_bits` are granted while a round's uploads stay within this total."""

    def get_overrides(self) -> "CodecSettings":
        """Return these settings without the defaults of the first release, which stored every field."""
        fields = asdict(self)
        if None in fields.values():
            return self
        return CodecSettings(**dict(fields.items() - _FORMER_CODEC_DEFAULTS.items()))


class SiteSettings(Struct, frozen=True, kw_only=True):
    tasks: tuple[Name, ...]
    """The site trains only these among the tasks that it registered."""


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

    @property
    def deadline_seconds(self) -> float:
        return DEADLINE_FRACTION * self.round_seconds
