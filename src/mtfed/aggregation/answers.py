"""The coordinator's side of `mtfed.masking`: forwarding envelopes, and reading the key holders' answers."""

from collections.abc import Collection, Sequence
from dataclasses import dataclass, field

from mtfed.codec.residues import Residues
from mtfed.masking.holder import hash_sealed_set
from mtfed.masking.shares import combine_shares, get_share_size, parse_share
from mtfed.protocol.base import Buffer, decode
from mtfed.protocol.errors import ErrorCode, FormatError, RefusalReason, RequestError, RoundRefusedError
from mtfed.protocol.masking import ENCODER_SEGMENT, REQUIRED_ANSWER_COUNT, Answer, Envelope, MaskingTerms
from mtfed.protocol.rounds import Receipt, RoundPlan, Update, UpdateSummary

_ANSWER_OVERHEAD = 1024**2
"""A bound on the names in an answer."""


@dataclass(frozen=True)
class Release:
    """What the answers of a round reveal."""

    mask_sums: dict[str, Residues] = field(default_factory=dict)
    tasks_below_minimum: frozenset[str] = frozenset()


def get_held_terms(plan: RoundPlan, site_id: str) -> MaskingTerms:
    if plan.masking is None or site_id not in plan.masking.holder_ids:
        raise RequestError(
            ErrorCode.NOT_MEMBER, f"site {site_id} is not a key holder of round {plan.round_number}"
        )
    return plan.masking


def extract_envelopes(receipt: Receipt, payload: Buffer) -> tuple[Envelope, ...]:
    """Return each key holder's envelope of a validated update."""
    return tuple(
        Envelope(
            site_id=receipt.site_id,
            update_digest=receipt.digest,
            tasks=receipt.summary.tasks,
            ciphertext=ciphertext,
        )
        for ciphertext in decode(payload, Update).envelopes
    )


def get_answer_size(terms: MaskingTerms) -> int:
    """Return a size that an answer never exceeds."""
    return sum(map(get_share_size, terms.segments.values())) + _ANSWER_OVERHEAD


def validate_answer(
    terms: MaskingTerms, receipts: Collection[Receipt], *, site_id: str, payload: Buffer
) -> UpdateSummary:
    """Return the released tasks of an answer for the sealed set `receipts`, or raise `RequestError`."""
    try:
        answer = decode(payload, Answer)
        expected = (site_id, terms.round_number, hash_sealed_set(receipt.digest for receipt in receipts))
        if (answer.site_id, answer.round_number, answer.sealed_set_hash) != expected:
            raise FormatError(f"it is not the answer of {site_id} for the sealed set of round {expected[1]}")
        if not answer.shares.keys() <= terms.segments.keys():
            raise FormatError(f"the shares must be a subset of {sorted(terms.segments)}")
        if not set(answer.unreadable_sites) <= {receipt.site_id for receipt in receipts}:
            raise FormatError("unreadable_sites must be a subset of the sealed set")
        for name, data in answer.shares.items():
            parse_share(data, terms.segments[name])
    except FormatError as error:
        raise RequestError(ErrorCode.INVALID_UPDATE, str(error)) from error
    return UpdateSummary(tasks=tuple(sorted(filter(None, answer.shares))))


def combine_answers(terms: MaskingTerms, payloads: Sequence[Buffer], tasks: Collection[str]) -> Release:
    """Combine validated answers. `tasks` have their quorum. Raises `RoundRefusedError`."""
    answers = [decode(payload, Answer) for payload in payloads]
    if len(answers) < REQUIRED_ANSWER_COUNT:
        raise RoundRefusedError(
            RefusalReason.KEY_HOLDERS_LOST,
            f"{len(answers)} of the key holders {', '.join(terms.holder_ids)} answered; "
            f"{REQUIRED_ANSWER_COUNT} are required",
        )
    if unreadable_sites := sorted({site_id for answer in answers for site_id in answer.unreadable_sites}):
        raise RoundRefusedError(
            RefusalReason.IMPLAUSIBLE_SUM, f"the envelope of {', '.join(unreadable_sites)} is invalid"
        )
    below_minimum = frozenset(task for answer in answers for task in answer.tasks_below_minimum)
    mask_sums = {}
    for name in {ENCODER_SEGMENT, *tasks} - below_minimum:
        if not all(name in answer.shares for answer in answers):
            raise RoundRefusedError(
                RefusalReason.KEY_HOLDERS_LOST, f"an answer lacks the share of {name or 'the encoder'}"
            )
        segment = terms.segments[name]
        shares = {
            terms.holder_ids.index(answer.site_id): parse_share(answer.shares[name], segment)
            for answer in answers
        }
        mask_sums[name] = combine_shares(shares)[: segment.length]
    return Release(mask_sums, below_minimum)
