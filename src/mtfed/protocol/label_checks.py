"""What a site needs to compare its labels with those of the median site. See docs/validation.md."""

from mtfed.protocol.base import Count, Finite, Struct


class LabelReference(Struct, frozen=True, kw_only=True):
    """The medians of a task's sites, one vote each. A median of too few votes is None."""

    head_version: Count
    """The `HeadRecord.changed_version` of the head that the sites scored."""
    log_odds: Finite | None = None
    """Of a positive label."""
    log_odds_ratio: Finite | None = None
    """Between a high label and a high prediction."""


class LabelCheck(Struct, frozen=True, kw_only=True):
    """One task's part of a round."""

    head_version: Count
    """That of the round's base version."""
    collects_votes: bool
    reference: LabelReference | None
    is_overruled: bool = False
    """Whether half of the task's sites withhold it. Without a `reference`, only this ends a withholding."""
    label_threshold: Finite = 0.0
    output_threshold: Finite = 0.0
    """Above these, a regression's target and a head's output are high at a site with a privacy budget, which
    cannot use its own medians."""
