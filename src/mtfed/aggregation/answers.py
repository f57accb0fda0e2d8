"""The coordinator's side of `mtfed.masking`: forwarding envelopes, and reading the key holders' answers."""

from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field

import numpy as np
from msgspec import UNSET, UnsetType

from mtfed.codec.residues import Residues
from mtfed.masking.holder import hash_sealed_set
from mtfed.masking.samples import get_sample_size
from mtfed.masking.shares import combine_shares, get_share_size, parse_share
from mtfed.protocol.base import Buffer, decode
from mtfed.protocol.errors import (
    ClassMinimumError,
    ErrorCode,
    FaultySiteError,
    FormatError,
    RefusalReason,
    RequestError,
    RoundRefusedError,
)
from mtfed.protocol.masking import ENCODER_SEGMENT, REQUIRED_ANSWER_COUNT, Answer, Envelope, MaskingTerms
from mtfed.protocol.rounds import Receipt, RoundPlan, Update, UpdateSummary

_ANSWER_OVERHEAD = 4 * 1024**2
"""A bound on the names and the samples in an answer."""


@dataclass(frozen=True)
class Release:
    """What the answers of a round reveal."""

    mask_sums: dict[str, Residues] = field(default_factory=dict)
    tasks_below_minimum: frozenset[str] = frozenset()
    robust_tasks: frozenset[str] | UnsetType = UNSET
    """Those of every answer. They differ if a site has sent each key holder other class counts."""
    mask_samples: dict[str, dict[str, Residues]] = field(default_factory=dict)
    """By site and segment."""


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
        for receipt in receipts if terms.inspection else ():
            samples = answer.samples.get(receipt.site_id, {})
            for name in answer.shares.keys() & {ENCODER_SEGMENT, *receipt.summary.tasks}:
                if name not in samples or len(samples[name]) != get_sample_size(name, terms):
                    raise FormatError(f"the samples of site {receipt.site_id} are incomplete")
    except FormatError as error:
        raise RequestError(ErrorCode.INVALID_UPDATE, str(error)) from error
    return UpdateSummary(tasks=tuple(sorted(filter(None, answer.shares))))


def combine_answers(
    terms: MaskingTerms, payloads: Sequence[Buffer], tasks: Collection[str], receipts: Iterable[Receipt] = ()
) -> Release:
    """Combine validated answers. `tasks` have their quorum. Raises `RoundRefusedError`."""
    answers = [decode(payload, Answer) for payload in payloads]
    if len(answers) < REQUIRED_ANSWER_COUNT:
        raise RoundRefusedError(
            RefusalReason.KEY_HOLDERS_LOST,
            f"{len(answers)} of the key holders {', '.join(terms.holder_ids)} answered; "
            f"{REQUIRED_ANSWER_COUNT} are required",
        )
    if unreadable_sites := set.intersection(*(set(answer.unreadable_sites) for answer in answers)):
        raise FaultySiteError(unreadable_sites, "the key holders cannot decrypt the envelope")
    below_minimum = frozenset(task for answer in answers for task in answer.tasks_below_minimum)
    if exposed_tasks := below_minimum.intersection(terms.pooled_tasks):
        raise ClassMinimumError(exposed_tasks)
    names = {ENCODER_SEGMENT, *tasks} - below_minimum
    for answer in answers:
        if not names <= answer.shares.keys():
            raise RoundRefusedError(
                RefusalReason.KEY_HOLDERS_LOST,
                f"the answer of {answer.site_id} lacks a share; it could not decrypt the envelopes of "
                f"{', '.join(answer.unreadable_sites) or 'no site'}",
            )
    indexes = [terms.holder_ids.index(answer.site_id) for answer in answers]

    def combine_segment(name: str, shares: Iterable[Mapping[str, Buffer]]) -> Residues:
        arrays = (np.frombuffer(item[name], f"<u{terms.segments[name].bits // 8}") for item in shares)
        return combine_shares(dict(zip(indexes, arrays, strict=True)))

    return Release(
        mask_sums={
            name: combine_segment(name, (answer.shares for answer in answers))[: terms.segments[name].length]
            for name in names
        },
        tasks_below_minimum=below_minimum,
        robust_tasks=frozenset.intersection(*(frozenset(answer.robust_tasks) for answer in answers)),
        mask_samples={
            receipt.site_id: {
                name: combine_segment(name, (answer.samples[receipt.site_id] for answer in answers))
                for name in names & {ENCODER_SEGMENT, *receipt.summary.tasks}
            }
            for receipt in (receipts if terms.inspection else ())
        },
    )
