"""Which key holders have failed, and how long a round waits for their answers. Pure."""

import math
from collections import Counter
from collections.abc import Collection, Iterator, Mapping

from mtfed.aggregation.answers import DisputedEnvelopeError
from mtfed.masking.shares import get_share_size
from mtfed.protocol.admin_api import format_names
from mtfed.protocol.errors import RefusalReason, RoundRefusedError
from mtfed.protocol.masking import (
    REQUIRED_ANSWER_COUNT,
    MaskingTerms,
)
from mtfed.protocol.rounds import Receipt, RoundPlan
from mtfed.protocol.site_api import SLOWEST_BYTES_PER_SECOND, compute_transfer_seconds
from mtfed.storage.records import WrongAnswer

_FAILOVER_SECONDS = 30.0
_MAXIMUM_DISPUTED_COUNT = 8
"""For each key holder, because the round's record stores them."""
_AVOIDED_ROUND_COUNT = 1000
_ANSWER_CHECK_INTERVAL = 100
"""One in this many rounds waits for a key holder that always answers last."""
ANSWER_REFUSAL_REASONS = (RefusalReason.KEY_HOLDERS_LOST, RefusalReason.IMPLAUSIBLE_SUM)
"""One wrong answer can cause these, so another pair may succeed. Any other needs two that agree."""


def needs_third_answer(error: RoundRefusedError) -> bool:
    """Whether one answer may have caused `error`."""
    return error.reason in ANSWER_REFUSAL_REASONS


class KeyHolderHistory:
    """The key holders of the failed aggregations that one replica has seen. They may have been the cause."""

    def __init__(self) -> None:
        self.last_terms: MaskingTerms | None = None
        self.answered_sites: Collection[str] = ()
        """The key holders of `last_terms` whose answer has arrived."""
        self._suspects: list[tuple[int, str]] = []
        """A refused round, and a key holder that may have been its cause."""
        self._wrong_answers: dict[str, WrongAnswer] = {}
        self._check_rounds: dict[str, int] = {}
        """For each key holder, the first round that waits for its answer although two others suffice."""

    def list_unchecked_holders(self, terms: MaskingTerms) -> set[str]:
        return {
            site_id
            for site_id in terms.holder_ids
            if self._check_rounds.get(site_id, math.inf) <= terms.round_number
        }

    def record_checked_answers(self, terms: MaskingTerms, site_ids: Collection[str]) -> None:
        """Record an aggregated round. A key holder that it awaited in vain is not awaited again at once."""
        for site_id in self.list_unchecked_holders(terms).union(site_ids):
            self._check_rounds[site_id] = terms.round_number + _ANSWER_CHECK_INTERVAL
        for site_id in terms.holder_ids:
            self._check_rounds.setdefault(site_id, terms.round_number + 1)

    def record_wrong_answer(self, site_id: str, round_number: int, error: RoundRefusedError) -> None:
        previous = self.list_wrong_answers(round_number).get(site_id)
        if previous is not None and previous.round_number == round_number:
            return  # The round is aggregated again.
        disputed_sites: tuple[str, ...] = ()
        if isinstance(error, DisputedEnvelopeError) and (previous is None or previous.disputed_sites):
            disputed_sites = tuple(sorted({*error.site_ids, *(previous.disputed_sites if previous else ())}))
        self._wrong_answers[site_id] = WrongAnswer(
            round_number=round_number,
            description=str(error),
            disputed_sites=disputed_sites[:_MAXIMUM_DISPUTED_COUNT],
            is_repeated=previous is not None,
        )

    def adopt_wrong_answers(self, wrong_answers: Mapping[str, WrongAnswer]) -> None:
        """Add those that a leader has stored."""
        for site_id, answer in wrong_answers.items():
            if answer.round_number > self._wrong_answers.setdefault(site_id, answer).round_number:
                self._wrong_answers[site_id] = answer

    def list_wrong_answers(self, round_number: int) -> dict[str, WrongAnswer]:
        """Return those that the round `round_number` still takes into account."""
        first_round = round_number - _AVOIDED_ROUND_COUNT
        return {
            site_id: answer
            for site_id, answer in self._wrong_answers.items()
            if answer.round_number >= first_round
        }

    def describe_wrong_answers(self, round_number: int) -> str | None:
        answers = self.list_wrong_answers(round_number)
        faulty_sites, wrong, undecided = _list_faulty_senders(answers), [], []
        for site_id, answer in answers.items():
            unexplained_count = len(set(answer.disputed_sites) - faulty_sites)
            if not answer.disputed_sites or unexplained_count > 1:
                wrong.append(f"{site_id} in round {answer.round_number} ({answer.description})")
            elif unexplained_count:
                undecided.append(f"round {answer.round_number} ({answer.description})")
        findings = {
            "key holders gave a wrong answer, and are avoided": wrong,
            "sites sent invalid envelopes to several key holders": sorted(faulty_sites),
            "a site and a key holder disagree": undecided,
        }
        return (
            "; ".join(f"{text}: {format_names(items)}" for text, items in findings.items() if items) or None
        )

    def record_outcome(self, round_number: int, reason: RefusalReason | None) -> None:
        terms, self.last_terms = self.last_terms, None
        if terms is not None and terms.round_number == round_number and reason in ANSWER_REFUSAL_REASONS:
            cleared_sites = self.answered_sites if reason is RefusalReason.KEY_HOLDERS_LOST else ()
            if len(cleared_sites) >= REQUIRED_ANSWER_COUNT:  # They have disagreed on an envelope.
                cleared_sites = ()
            self._suspects += [
                (round_number, site_id) for site_id in terms.holder_ids if site_id not in cleared_sites
            ]

    def count_refusals(self, round_number: int) -> Counter[str]:
        """A wrong answer counts for more than any site's earlier refusals, and for more than one.

        Later ones can outweigh it, so that no cluster keeps key holders that never answer.
        """
        self._suspects = [item for item in self._suspects if item[0] >= round_number - _AVOIDED_ROUND_COUNT]
        counts, answers = self._count_suspects(round_number), self.list_wrong_answers(round_number)
        for site_id in _list_avoided_holders(answers):
            earlier_counts = self._count_suspects(answers[site_id].round_number)
            counts[site_id] += 1 + max([1, *earlier_counts.values()])
        return counts

    def _count_suspects(self, last_round: int) -> Counter[str]:
        return Counter(site_id for round_number, site_id in self._suspects if round_number <= last_round)


def _list_faulty_senders(answers: Mapping[str, WrongAnswer]) -> set[str]:
    """Return the sites whose envelopes two key holders have found invalid. At most one of those is faulty."""
    counts = Counter(site_id for answer in answers.values() for site_id in answer.disputed_sites)
    return {site_id for site_id, count in counts.items() if count > 1}


def _list_avoided_holders(answers: Mapping[str, WrongAnswer]) -> Iterator[str]:
    """One disputed envelope blames nobody. If it recurs, another key holder shows which side is faulty."""
    faulty_sites = _list_faulty_senders(answers)
    for site_id, answer in answers.items():
        unexplained_count = len(set(answer.disputed_sites) - faulty_sites)
        if not answer.disputed_sites or unexplained_count > (0 if answer.is_repeated else 1):
            yield site_id


def needs_answers(plan: RoundPlan, *, receipt_count: int, answer_count: int) -> bool:
    """Whether the sealed round of `plan` could be committed with more answers."""
    has_quorum = receipt_count >= plan.quorums.encoder
    return plan.masking is not None and has_quorum and answer_count < REQUIRED_ANSWER_COUNT


def compute_answer_timeout(
    terms: MaskingTerms, receipts: Collection[Receipt], deadline_seconds: float
) -> float:
    """Return how long a sealed round waits for key holders that run: for a failover, and a very slow link.

    A key holder whose receipt states a still slower link gets twice its time, up to `deadline_seconds`.
    """
    size = sum(map(get_share_size, terms.segments.values()))
    transfer_seconds = [
        min(compute_transfer_seconds(2 * size, receipt.uplink_kilobits_per_second), deadline_seconds)
        for receipt in receipts
        if receipt.site_id in terms.holder_ids and receipt.uplink_kilobits_per_second
    ]
    return _FAILOVER_SECONDS + max([size / SLOWEST_BYTES_PER_SECOND, *transfer_seconds])
