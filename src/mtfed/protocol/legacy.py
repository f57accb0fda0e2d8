"""Reading the settings and the metrics that releases 0.1.0 and 0.2.0 have stored."""

from typing import TypeVar

from msgspec import UNSET
from msgspec.structs import replace

from mtfed.protocol.base import Finite, PositiveCount, Struct
from mtfed.protocol.settings import Settings
from mtfed.protocol.validation import ValidationSummary

_Table = TypeVar("_Table", bound=Struct)


class MetricSummary(Struct, frozen=True, kw_only=True):
    """One metric over the sites that reported it, as the manifests of release 0.1.0 store it."""

    site_count: PositiveCount
    mean: Finite
    """The mean is weighted by row count."""
    percentile_10: Finite
    percentile_90: Finite


def convert_site_means(metrics: dict[str, MetricSummary]) -> ValidationSummary | None:
    """Return the summary of a `HeadRecord.metrics`, or None if it has no score."""
    for name in ("auroc", "r2"):
        if metric := metrics.get(name):
            summary = ValidationSummary(site_count=metric.site_count, subject_count=0, coverage=1.0)
            return replace(summary, **{name: metric.mean})
    return None


def reset_former_defaults(settings: Settings) -> Settings:
    """Return `settings` with the current defaults in place of the stored ones.

    Both releases stored every key, also the three of `codec` that have no effect now.
    """
    codec = settings.codec
    if UNSET in (codec.minimum_uplink_bits, codec.maximum_uplink_bits, codec.ingest_budget_megabytes):
        return settings
    if settings.aggregation.annealing_version is not UNSET:  # Only release 0.1.0 stored it.
        codec = _reset_fields(codec, downlink_bits=0.57, uplink_bits=0.57)
    aggregation = _reset_fields(settings.aggregation, learning_rate=1.4, task_weight_exponent=0.85)
    return replace(settings, codec=codec, aggregation=aggregation)


def _reset_fields(table: _Table, **former_defaults: float) -> _Table:
    """Give each field that has its value in `former_defaults` its current default."""
    names = [name for name, value in former_defaults.items() if getattr(table, name) == value]
    return replace(table, **{name: getattr(type(table)(), name) for name in names})
