"""One site's verdict on one output, from round to round. It reads only noisy counts, and does no I/O."""

from mtfed.protocol.label_checks import LabelCheck, LabelReference
from mtfed.tasks.label_evidence import (
    MINIMUM_MEDIAN,
    LabelEvidence,
    NoisyCounts,
    average_counts,
    compute_critical_value,
)

_CONTINUATION_CRITICAL_VALUE = 2.33
"""A withholding lasts while its evidence is significant at 1%, so that it does not alternate."""
_RETAINED_HEAD_COUNT = 2
"""The reference on a head arrives one round after the site has scored it."""


def _has_direction(reference: LabelReference | None) -> bool:
    return reference is not None and (reference.log_odds_ratio or 0.0) >= MINIMUM_MEDIAN


class LabelVerdict:
    """If `is_cumulative`, each measurement is a release under a privacy budget, and they are averaged."""

    def __init__(self, *, is_cumulative: bool, is_withheld: bool = False) -> None:
        self.evidence = LabelEvidence()
        """That of the last head, or else the mean of all releases. The site votes with it."""
        self.scored_version: int | None = None
        self.is_withheld = is_withheld
        self._is_cumulative = is_cumulative
        self._tables: dict[int, NoisyCounts | None] = {}
        """By head version, until a reference on that head arrives."""
        self._latest = LabelEvidence()
        """`evidence` with the last table that existed."""
        self._matched = LabelEvidence()
        """It has only tables of heads to which a reference with a direction applies."""
        self._matched_reference: LabelReference | None = None
        self._reference = LabelReference(head_version=0)

    def needs_measurement(self, check: LabelCheck) -> bool:
        """Return whether a vote or the verdict needs a table of the round's head."""
        reference = check.reference
        if self.scored_version == check.head_version:
            return False
        if check.collects_votes or self.is_withheld or self._needs_final_test(check):
            return True
        return reference is not None and (
            self.scored_version is None
            or reference.head_version == check.head_version
            or self.evidence.has_other_majority(reference)
        )

    def add_measurement(self, head_version: int, evidence: LabelEvidence) -> None:
        previous = self._tables.pop(head_version, None) if self._is_cumulative else None
        self._tables[head_version] = average_counts(previous, evidence.table)
        self._tables = dict(list(self._tables.items())[-_RETAINED_HEAD_COUNT:])
        self.evidence = self.evidence.add_release(evidence) if self._is_cumulative else evidence
        self._latest = self.evidence if self.evidence.table else self._replace_table(self._latest.table)
        self.scored_version = head_version

    def decide_round(self, check: LabelCheck, round_number: int) -> str | None:
        """Update `is_withheld`, and return the round's reason for it."""
        if check.is_overruled:
            self._end_withholding()
        if check.reference is not None:
            self._adopt_reference(check.reference)
            if self._needs_final_test(check) and (self.scored_version or 0) > check.reference.head_version:
                self._match_table(self.scored_version or 0, check.reference)
        text = None
        if self.is_withheld:
            if (text := self._describe_continuation()) is None:
                self._end_withholding()
        elif check.reference is not None and self._latest.table is not None:
            text = self._describe_contradiction(compute_critical_value(round_number, check.pair_count))
        self.is_withheld = text is not None
        return text

    def _end_withholding(self) -> None:
        """The evidence that started it must not start another."""
        self._matched, self._matched_reference, self.is_withheld = LabelEvidence(), None, False

    def _needs_final_test(self, check: LabelCheck) -> bool:
        """Return whether the newest table must be tested now, because no reference on its head will arrive.

        The head is then past the rounds in which it can be opposed to correct labels.
        """
        return (
            check.is_reference_final
            and _has_direction(check.reference)
            and (self._is_cumulative or self._matched_reference is None)
        )

    def _match_table(self, head_version: int, reference: LabelReference) -> bool:
        """Make the table of `head_version` evidence against `reference`, and return whether that was done."""
        table = self._tables.pop(head_version, None)
        if table is None or not _has_direction(reference):
            return False
        table = average_counts(self._matched.table, table) if self._is_cumulative else table
        self._matched, self._matched_reference = self._replace_table(table), reference
        return True

    def _adopt_reference(self, reference: LabelReference) -> None:
        is_new, self._reference = reference != self._reference, reference
        if not self._match_table(reference.head_version, reference) and is_new and not self._is_cumulative:
            previous = self._matched_reference
            is_same_head = previous is not None and previous.head_version == reference.head_version
            self._matched_reference = reference if is_same_head else None

    def _replace_table(self, table: NoisyCounts | None) -> LabelEvidence:
        return LabelEvidence(class_counts=self.evidence.class_counts, table=table)

    def _describe_contradiction(self, critical_value: float, *, tests_ratio: bool = True) -> str | None:
        reference = self._matched_reference if tests_ratio else None
        if reference is not None and self._matched.contradicts_ratio(reference, critical_value):
            return self._matched.describe_ratio(reference.log_odds_ratio)
        if self._latest.contradicts_prevalence(self._reference, critical_value, is_withheld=self.is_withheld):
            return self._latest.describe_prevalence(self._reference)
        return None

    def _describe_continuation(self) -> str | None:
        """The site's own table of the newest head suffices, because too few sites may be left to vote."""
        latest, critical_value = self._latest, _CONTINUATION_CRITICAL_VALUE
        score = latest.table.compute_ratio_score() if latest.table else 0.0
        if text := self._describe_contradiction(critical_value, tests_ratio=score < critical_value):
            return text
        reference = self._reference
        is_head_poor = reference.head_version == self.scored_version and (reference.log_odds_ratio or 0.0) < 0
        return latest.describe_ratio(None) if score < -critical_value and not is_head_poor else None
