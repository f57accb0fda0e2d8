"""A zero-knowledge proof that a segment's masked residues are within the bound that their site states.

It is the interval proof of Brickell, Chaum, Damgård and van de Graaf. For the interval `[0, width)`, each
*trial* has two masked *pads* in a random order: a uniform `t` of that interval, and `t - width`. The hash of
the masked residues and pads, the *challenge*, then decides what each trial opens:

- both pads, which shows that they are well formed, or
- one value of the segment plus the pad that keeps the sum in the interval. That sum is uniform, whatever the
  value. No pad can do this for a value that is more than `width` outside of the interval.

So the opened values depend only on the bound. Only the key holders learn it, and each verifies the proof.
See journal/correct-sites-named-as-faulty.md.
"""

import functools
import secrets
from collections.abc import Sequence
from typing import Any

import blake3
import numpy as np
from msgspec.structs import replace
from numpy.typing import DTypeLike, NDArray

from mtfed.codec.residues import CHECKSUM_LENGTH, Residues, count_zero_bits
from mtfed.protocol.base import Buffer, encode
from mtfed.protocol.errors import FormatError
from mtfed.protocol.masking import (
    ENCODER_SEGMENT,
    KEY_HOLDER_COUNT,
    ProofClaim,
    RangeProof,
    SecretBound,
    SegmentTerms,
)

_ENCODER_TRIAL_COUNT = 128
_TASK_TRIAL_COUNT = 16
_DIGEST_SIZE = 32
_PAD_CHECK_DIVISOR = 4
"""One of this many trials opens its pads."""
_PAD_OFFSETS = np.arange(2)


@functools.lru_cache(maxsize=64)
def get_pad_terms(name: str, segment: SegmentTerms) -> tuple[str, SegmentTerms]:
    """Return the name and the terms of the stream that masks the pads. No task's name has a slash."""
    bits = segment.bits + count_zero_bits(segment.bits)
    return f"{name}/pads", replace(segment, bits=bits, length=2 * _get_trial_count(name))


def create_proof(
    name: str,
    residues: Residues,
    exponent: int,
    *,
    streams: Sequence[Residues],
    pad_streams: Sequence[Residues],
    statement: bytes = b"",
) -> tuple[RangeProof, list[SecretBound]]:
    """Prove the bound `2 ** exponent` of the unmasked `residues`, whose mask is the sum of `streams`.

    Return the public part, and that of each key holder. The digests also commit to `statement`, which the
    secret openings hide.
    """
    dtype, trial_count = residues.dtype, _get_trial_count(name)
    width = _get_width(exponent, dtype.itemsize)
    offsets, orders = np.frombuffer(secrets.token_bytes(2 * trial_count * dtype.itemsize), dtype).reshape(
        2, -1
    )
    pads = np.repeat(offsets[:, None] % width, 2, axis=1)
    pads[np.arange(trial_count), orders % 2] -= width
    masked_pads = sum(pad_streams, pads.ravel()).tobytes()
    challenge = _compute_challenge(sum(streams, residues), masked_pads)
    trials = Trials(name, [challenge], len(residues))
    values = trials.draw_values(trials.select_values(0, residues)[None, None])[0, 0]
    choices = (values + width // 2 + pads[trials.summed[0], 0] >= width).astype(np.uint8).tobytes()
    selected = np.array([[trials.select_values(0, stream) for stream in streams]])
    openings = [row.tobytes() for row in trials.open_values(selected, np.array([pad_streams]), [choices])[0]]
    first, second, third = (_compute_digest(opening + statement) for opening in openings)
    proof = RangeProof(masked_pads=masked_pads, choices=choices, opening_digests=(first, second, third))
    return proof, [SecretBound(exponent=exponent, missing_opening=opening) for opening in openings]


def validate_proof(name: str, proof: RangeProof, item_size: int) -> None:
    """Raise `FormatError` unless `proof` has the form of one for residues of `item_size` bytes."""
    if (
        len(proof.masked_pads) != 2 * _get_trial_count(name) * item_size
        or not _are_choices_valid(name, proof.choices)
        or {len(digest) for digest in proof.opening_digests} != {_DIGEST_SIZE}
    ):
        raise FormatError(f"the range proof of {name or 'the encoder'} is malformed")


def create_claims(
    name: str, segments: Sequence[Residues], proofs: Sequence[RangeProof], *, exponent_limits: Sequence[int]
) -> list[ProofClaim]:
    """Return the claim of each of the masked `segments`, which have the same `name`."""
    pads = [proof.masked_pads for proof in proofs]
    challenges = list(map(_compute_challenge, segments, pads))
    trials = Trials(name, challenges, len(segments[0]))
    selected = np.array([[trials.select_values(*item)] for item in enumerate(segments)])
    openings = trials.open_values(
        selected, _stack_rows(pads, selected.dtype)[:, None], [proof.choices for proof in proofs]
    )
    return [
        ProofClaim(
            challenge=challenge,
            choices=proof.choices,
            opening_digests=proof.opening_digests,
            stream_checksums=proof.stream_checksums,
            masked_opening=opening.tobytes(),
            exponent_limit=limit,
        )
        for challenge, proof, opening, limit in zip(
            challenges, proofs, openings, exponent_limits, strict=True
        )
    ]


def validate_claim(name: str, claim: ProofClaim, bound: SecretBound, item_size: int) -> None:
    """Raise `FormatError` unless `open_claims` can take them for residues of `item_size` bytes."""
    size = (2 * _get_trial_count(name) - len(claim.choices)) * item_size
    has_size = len(claim.masked_opening) == len(bound.missing_opening) == size
    if not has_size or not _are_choices_valid(name, claim.choices):
        raise FormatError(f"the range proof of {name or 'the encoder'} is malformed")


def open_claims(
    trials: "Trials",
    claims: Sequence[ProofClaim],
    bounds: Sequence[SecretBound],
    *,
    holder_index: int,
    selected: Residues,
    pad_streams: Residues,
    statements: Sequence[bytes],
) -> tuple[Residues, list[bool]]:
    """Unmask the trials with a key holder's two streams of each claim. See `Trials.open_values`.

    Return a row of values for each claim, and whether its site has stated the digests of all three openings.
    """
    openings = trials.open_values(selected, pad_streams, [claim.choices for claim in claims])
    indexes = [(holder_index + offset) % KEY_HOLDER_COUNT for offset in range(KEY_HOLDER_COUNT)]
    have_digests = [
        [
            _compute_digest(item + statement)
            for item in (bound.missing_opening, *map(np.ndarray.tobytes, pair))
        ]
        == [claim.opening_digests[index] for index in indexes]
        for claim, bound, pair, statement in zip(claims, bounds, openings, statements, strict=True)
    ]
    masked = _stack_rows([claim.masked_opening for claim in claims], openings.dtype)
    missing = _stack_rows([bound.missing_opening for bound in bounds], openings.dtype)
    return masked - missing - openings[:, 0] - openings[:, 1], have_digests


def check_bounds(opened: Residues, claims: Sequence[ProofClaim], exponents: Sequence[int]) -> list[bool]:
    """Return whether each row of `open_claims` shows the bound `2 ** exponent`, within its claim's limit."""
    widths = np.array([[_get_width(exponent, opened.itemsize)] for exponent in exponents], opened.dtype)
    pads, sums = np.hsplit(opened, [-len(claims[0].choices)])
    low, high = np.minimum(pads[:, ::2], pads[:, 1::2]), np.maximum(pads[:, ::2], pads[:, 1::2])
    are_pads_valid = ((low < widths) & (low - widths == high)).all(axis=1)
    are_sums_valid = (sums + widths // 2 < widths).all(axis=1)
    return [
        is_valid and exponent <= claim.exponent_limit
        for is_valid, claim, exponent in zip(
            (are_pads_valid & are_sums_valid).tolist(), claims, exponents, strict=True
        )
    ]


def _are_choices_valid(name: str, choices: bytes) -> bool:
    trial_count = _get_trial_count(name)
    return len(choices) == trial_count - trial_count // _PAD_CHECK_DIVISOR and not choices.strip(b"\0\1")


def _stack_rows(rows: Sequence[bytes], dtype: DTypeLike) -> NDArray[Any]:
    return np.frombuffer(b"".join(rows), dtype).reshape(len(rows), -1)


def _get_trial_count(name: str) -> int:
    return _ENCODER_TRIAL_COUNT if name == ENCODER_SEGMENT else _TASK_TRIAL_COUNT


def _get_width(exponent: int, item_size: int) -> int:
    """With half of the modulus, the two pads accept every value."""
    return 1 << min(exponent + 1, 8 * item_size - 1)


def _compute_digest(data: bytes) -> bytes:
    return blake3.blake3(data).digest(_DIGEST_SIZE)


def _compute_challenge(masked_residues: Residues, masked_pads: Buffer) -> bytes:
    return _compute_digest(encode(("mtfed range proof 1", masked_pads, masked_residues.data.cast("B"))))


def _expand_challenges(challenges: Sequence[bytes], purpose: bytes, size: int, dtype: str) -> NDArray[Any]:
    return _stack_rows([blake3.blake3(challenge + purpose).digest(size) for challenge in challenges], dtype)


class Trials:
    """What each of `challenges` opens of a segment that has `length` residues.

    The first axis of every array is that of `challenges`, so that a batch shares each NumPy call.
    """

    def __init__(self, name: str, challenges: Sequence[bytes], length: int) -> None:
        count, value_count = _get_trial_count(name), length - CHECKSUM_LENGTH
        order = _expand_challenges(challenges, b"trials", 8 * count, "<u8").argsort(kind="stable")
        check_count = count // _PAD_CHECK_DIVISOR
        self.summed, sum_count = order[:, check_count:], count - check_count
        self._checked_pads = (2 * order[:, :check_count, None] + _PAD_OFFSETS).reshape(len(challenges), -1)
        self._has_coordinates = name == ENCODER_SEGMENT and value_count > 0
        if self._has_coordinates:
            self._selection = _expand_challenges(challenges, b"values", 4 * sum_count, "<u4") % value_count
        else:
            signs = (_expand_challenges(challenges, b"values", sum_count * value_count, "i1") & 1) * 2 - 1
            self._selection = signs.reshape(len(challenges), sum_count, value_count).astype(np.uint64)

    def select_values(self, index: int, residues: Residues) -> Residues:
        """Copy what challenge `index` reads of each row: the encoder's coordinates, or a task's terms."""
        if self._has_coordinates:
            return np.asarray(residues[..., self._selection[index]])
        return residues[..., :-CHECKSUM_LENGTH].copy()

    def draw_values(self, selected: Residues) -> Residues:
        """Return the coordinates, or randomly signed sums of the terms. The axes are as in `open_values`."""
        if self._has_coordinates:
            return selected
        return np.asarray(selected @ self._selection.mT, selected.dtype)

    def open_values(self, selected: Residues, pads: Residues, choices: Sequence[bytes]) -> Residues:
        """Return the checked pads, and then the sums. It is linear, so it applies to each stream too.

        The axes of the result, `pads` and the `select_values` in `selected` are challenge, stream and value.
        """
        indexes = np.concatenate([self._checked_pads, 2 * self.summed + _stack_rows(choices, "u1")], axis=1)
        row_offsets = np.arange(0, pads.size, pads.shape[2]).reshape(*pads.shape[:2], 1)
        opened: Residues = pads.take(indexes[:, None] + row_offsets)
        opened[..., self._checked_pads.shape[1] :] += self.draw_values(selected)
        return opened
