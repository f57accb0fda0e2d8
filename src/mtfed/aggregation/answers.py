"""The coordinator's side of `mtfed.masking`: forwarding envelopes, and reading the key holders' answers."""

import itertools
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field

from msgspec import UNSET, UnsetType

from mtfed.codec.residues import Residues, compute_checksum
from mtfed.learning.weights import compute_site_weight
from mtfed.masking.holder import hash_sealed_set
from mtfed.masking.range_proofs import create_claims
from mtfed.masking.shares import combine_shares, get_share_size, parse_share
from mtfed.protocol.admin_api import format_names
from mtfed.protocol.base import Buffer, Struct, decode
from mtfed.protocol.errors import (
    ClassMinimumError,
    ErrorCode,
    FaultySiteError,
    FormatError,
    RefusalReason,
    RequestError,
    RoundRefusedError,
)
from mtfed.protocol.masking import (
    ENCODER_SEGMENT,
    REQUIRED_ANSWER_COUNT,
    Answer,
    Envelope,
    MaskingTerms,
    ProofClaim,
)
from mtfed.protocol.rounds import Receipt, RoundPlan, Update, UpdateSummary

_ANSWER_OVERHEAD = 4 * 1024**2
"""A bound on the names in an answer."""
_MAXIMUM_CAUSE_LENGTH = 200
"""A decoding error can quote the answer, and the round's record stores it."""


class DisputedEnvelopeError(RoundRefusedError):
    """Only one key holder finds envelopes invalid. Nobody can tell whether it or their site is faulty."""

    def __init__(self, holder_id: str, site_ids: Sequence[str]) -> None:
        message = f"only {holder_id} finds the envelopes of {format_names(site_ids)} invalid"
        super().__init__(RefusalReason.KEY_HOLDERS_LOST, f"{message}, so either side may be faulty")
        self.site_ids = tuple(site_ids)


class AmbiguousAnswersError(RoundRefusedError):
    """Two pairs of answers give different sums with valid checksums, so either sum may be wrong."""

    def __init__(self, holder_ids: Sequence[str]) -> None:
        message = f"the answers of {', '.join(holder_ids)} contradict each other, and any one may be wrong"
        super().__init__(RefusalReason.IMPLAUSIBLE_SUM, message)


@dataclass(frozen=True)
class Release:
    """What the answers of a round reveal."""

    mask_sums: dict[str, Residues] = field(default_factory=dict)
    out_of_range_sites: frozenset[str] = frozenset()
    """If there is one, nothing else is revealed."""
    is_encoder_withheld: bool = False
    tasks_below_minimum: frozenset[str] = frozenset()
    robust_tasks: frozenset[str] | UnsetType = UNSET


def get_held_terms(plan: RoundPlan, site_id: str) -> MaskingTerms:
    if plan.masking is None or site_id not in plan.masking.holder_ids:
        raise RequestError(
            ErrorCode.NOT_MEMBER, f"site {site_id} is not a key holder of round {plan.round_number}"
        )
    return plan.masking


class UpdateEnvelopes(Struct, frozen=True, array_like=True):
    """What the key holders receive of one update."""

    ciphertexts: tuple[bytes, ...]
    proof_claims: dict[str, ProofClaim]

    def select_envelope(self, plan: RoundPlan, receipt: Receipt, holder_index: int) -> Envelope:
        return Envelope(
            site_id=receipt.site_id,
            update_digest=receipt.digest,
            tasks=receipt.summary.tasks,
            ciphertext=self.ciphertexts[holder_index],
            proof_claims=self.proof_claims,
            planned_weight=compute_site_weight(plan, receipt),
        )


def extract_envelopes(
    updates: Sequence[Update], segments: Sequence[Mapping[str, tuple[Residues, int]]]
) -> list[UpdateEnvelopes]:
    """`updates` are validated, and `segments` has the result of `UpdateSum.add_update` for each."""
    envelopes = [UpdateEnvelopes(update.envelopes, {}) for update in updates]
    for name in set().union(*segments):
        indexes = [index for index, parts in enumerate(segments) if name in parts]
        residues, limits = zip(*(segments[index][name] for index in indexes), strict=True)
        proofs = [updates[index].range_proofs[name] for index in indexes]
        claims = create_claims(name, residues, proofs, exponent_limits=limits)
        for index, claim in zip(indexes, claims, strict=True):
            envelopes[index].proof_claims[name] = claim
    return envelopes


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
        if not {*answer.unreadable_sites, *answer.out_of_range_sites} <= {
            receipt.site_id for receipt in receipts
        }:
            raise FormatError("unreadable_sites and out_of_range_sites must be subsets of the sealed set")
    except FormatError as error:
        raise RequestError(ErrorCode.INVALID_UPDATE, str(error)) from error
    return UpdateSummary(tasks=tuple(sorted(filter(None, answer.shares))))


def summarize_answer(
    terms: MaskingTerms, receipts: Collection[Receipt], *, site_id: str, payload: Buffer
) -> UpdateSummary:
    """Like `validate_answer`, but an invalid answer releases no task. Storing it lets the leader name it."""
    try:
        return validate_answer(terms, receipts, site_id=site_id, payload=payload)
    except RequestError:
        return UpdateSummary(tasks=())


def check_stored_answer(
    terms: MaskingTerms, receipts: Collection[Receipt], *, site_id: str, payload: Buffer
) -> None:
    """Raise `RoundRefusedError` if the answer is invalid, so that the other two are tried."""
    try:
        validate_answer(terms, receipts, site_id=site_id, payload=payload)
    except RequestError as error:
        message = f"the answer of {site_id} is invalid: {str(error)[:_MAXIMUM_CAUSE_LENGTH]}"
        raise RoundRefusedError(RefusalReason.IMPLAUSIBLE_SUM, message) from error


def combine_answers(terms: MaskingTerms, payloads: Sequence[Buffer], tasks: Collection[str]) -> Release:
    """Combine two validated answers. `tasks` have their quorum. Raises `RoundRefusedError`."""
    answers = [decode(payload, Answer) for payload in payloads]
    if len(answers) < REQUIRED_ANSWER_COUNT:
        raise RoundRefusedError(
            RefusalReason.KEY_HOLDERS_LOST,
            f"{len(answers)} of the key holders {', '.join(terms.holder_ids)} answered; "
            f"{REQUIRED_ANSWER_COUNT} are required",
        )
    if unreadable_sites := set.intersection(*(set(answer.unreadable_sites) for answer in answers)):
        raise FaultySiteError(unreadable_sites, "the key holders find the envelope invalid")
    for answer in answers:
        if answer.unreadable_sites:
            raise DisputedEnvelopeError(answer.site_id, answer.unreadable_sites)
    first, second = answers
    if _get_verdicts(first) != _get_verdicts(second):
        message = f"the answers of {first.site_id} and {second.site_id} disagree on the sums to release"
        raise RoundRefusedError(RefusalReason.IMPLAUSIBLE_SUM, message)
    if first.out_of_range_sites:
        return Release(out_of_range_sites=frozenset(first.out_of_range_sites))
    below_minimum = frozenset(first.tasks_below_minimum)
    if exposed_tasks := below_minimum.intersection(terms.pooled_tasks):
        raise ClassMinimumError(exposed_tasks)
    names = {*tasks, *(() if first.is_encoder_withheld else (ENCODER_SEGMENT,))} - below_minimum
    for answer in answers:
        if any(len(answer.shares.get(name, b"")) != get_share_size(terms.segments[name]) for name in names):
            raise RoundRefusedError(
                RefusalReason.IMPLAUSIBLE_SUM, f"the answer of {answer.site_id} lacks a whole share"
            )
    indexes = [terms.holder_ids.index(answer.site_id) for answer in answers]

    def combine_segment(name: str) -> Residues:
        segment = terms.segments[name]
        shares = (parse_share(answer.shares[name], segment) for answer in answers)
        return combine_shares(dict(zip(indexes, shares, strict=True)))[: segment.length]

    return Release(
        mask_sums={name: combine_segment(name) for name in names},
        tasks_below_minimum=below_minimum,
        is_encoder_withheld=first.is_encoder_withheld,
        robust_tasks=frozenset(first.robust_tasks),
    )


def check_third_answer(terms: MaskingTerms, first: Buffer, second: Buffer, third: Buffer) -> None:
    """Raise `RoundRefusedError` unless the validated `third` could replace one of two that remove the masks.

    Unless that is an `AmbiguousAnswersError`, `third` is the wrong one.
    """
    tasks = decode(first, Answer).shares.keys() & decode(second, Answer).shares.keys()
    expected, *others = (
        combine_answers(terms, pair, tasks).mask_sums
        for pair in itertools.combinations((first, second, third), 2)
    )
    for name, mask_sum in expected.items():
        differences = [other[name] - mask_sum for other in others]
        if any(difference.any() and not compute_checksum(difference).any() for difference in differences):
            raise AmbiguousAnswersError(terms.holder_ids)
        if differences[0].any():
            message = f"the answer does not remove the masks of {name or 'the encoder'}"
            raise RoundRefusedError(RefusalReason.IMPLAUSIBLE_SUM, message)


def _get_verdicts(answer: Answer) -> tuple[object, ...]:
    """Return what every correct key holder of a round concludes alike."""
    return (
        answer.out_of_range_sites,
        answer.tasks_below_minimum,
        answer.robust_tasks,
        answer.is_encoder_withheld,
    )
