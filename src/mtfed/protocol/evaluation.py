"""The request and the result of `mtfed admin evaluate`. `mtfed.tasks.score_counts` defines the counts."""

from typing import Annotated, Final

from msgspec import Meta

from mtfed.protocol.base import Count, Finite, Name, NonNegative, PositiveCount, Struct

BIN_COUNT: Final = 64
MAXIMUM_REFUSAL_COUNT: Final = 2
"""A request fails once this many rounds that had it were refused."""
MAXIMUM_INDEX_LENGTH: Final = 64
"""Earlier entries are in the index of the oldest entry's manifest."""


class EvaluationRequest(Struct, frozen=True, kw_only=True):
    number: PositiveCount
    """It rises with each request. A round evaluates `version` unless its base has handled this number."""
    version: Count


class Histogram(Struct, frozen=True, kw_only=True):
    counts: Annotated[tuple[Finite, ...], Meta(min_length=BIN_COUNT, max_length=BIN_COUNT)]
    """The rows in each bin, with noise."""
    noise_scale: NonNegative
    """The standard deviation of the noise in each encoded value, in rows."""
    rows_per_subject: NonNegative
    """About the mean, over the rows, of their subject's number of rows."""


class OutputCounts(Struct, frozen=True, kw_only=True):
    site_count: Count
    """The sites that have scored held-out labels."""
    pending_site_count: Count
    """The sites that had not yet downloaded the version, or scored all of their rows."""
    histograms: tuple[Histogram, Histogram]


class Evaluation(Struct, frozen=True, kw_only=True):
    version: Count
    """The version that the sites have scored."""
    tasks: dict[Name, tuple[OutputCounts, ...]]
    """A task that has missed its quorum is absent."""
    member_counts: dict[Name, Count]
    """The round's members that train each task."""


class EvaluationIndex(Struct, frozen=True, kw_only=True):
    number: Count = 0
    """That of the last `EvaluationRequest` that a version has handled."""
    entries: tuple[tuple[Count, Count], ...] = ()
    """The last evaluated versions in order, each with the version whose manifest has its `Evaluation`."""

    @property
    def manifest_versions(self) -> dict[int, int]:
        return dict(self.entries)
