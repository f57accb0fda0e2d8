"""What a site needs to compare its labels with those of the median site. See docs/validation.md."""

from mtfed.protocol.base import Count, Finite, PositiveCount, Struct


class LabelReference(Struct, frozen=True, kw_only=True):
    """The medians of a task's sites, one vote each. A median of too few votes is None."""

    head_version: Count
    """The `LabelCheck.head_version` of the votes behind `log_odds_ratio`."""
    log_odds: Finite | None = None
    """Of a positive label. Only a binary task has it: other tasks' classes differ with a site's specialty."""
    log_odds_ratio: Finite | None = None
    """Between a high label and a high prediction."""


class LabelCheck(Struct, frozen=True, kw_only=True):
    """One task's part of a round."""

    head_version: Count
    """The last version that changed the predictions which the sites score, or 0 without a head."""
    collects_votes: bool
    reference: LabelReference | None
    is_reference_final: bool = False
    """Whether no vote follows while the head trains. `reference` then applies to every later head."""
    is_overruled: bool = False
    """Whether the sites that withhold the task must resume, so that its head and its medians can change."""
    is_withheld: bool = False
    """In an assignment, whether the site has registered the task as withheld, as before its restart."""
    pair_count: PositiveCount = 1
    """The pairs of a site and an output that the round checks, which share the false alarm probability."""
    label_threshold: Finite = 0.0
    output_threshold: Finite = 0.0
    """Above these, a regression's target and a head's output are high at a site with a privacy budget, which
    cannot use its own medians."""
