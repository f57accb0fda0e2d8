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
from numpy.typing import NDArray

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
) -> tuple[RangeProof, list[SecretBound]]:
    """Prove the bound `2 ** exponent` of the unmasked `residues`, whose mask is the sum of `streams`.

    Return the public part, and that of each key holder.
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
    trials = _Trials(name, challenge, len(residues))
    sums = trials.draw_values(residues) + width // 2 + pads[trials.summed, 0]
    choices = (sums >= width).astype(np.uint8).tobytes()
    openings = [
        trials.open_values(stream, pad_stream, choices).tobytes()
        for stream, pad_stream in zip(streams, pad_streams, strict=True)
    ]
    first, second, third = map(_compute_digest, openings)
    proof = RangeProof(masked_pads=masked_pads, choices=choices, opening_digests=(first, second, third))
    return proof, [SecretBound(exponent=exponent, missing_opening=opening) for opening in openings]


def validate_proof(name: str, proof: RangeProof, item_size: int) -> None:
    """Raise `FormatError` unless `proof` has the form of one for residues of `item_size` bytes."""
    trial_count = _get_trial_count(name)
    pad_check_count = trial_count // _PAD_CHECK_DIVISOR
    if (
        len(proof.masked_pads) != 2 * trial_count * item_size
        or len(proof.choices) != trial_count - pad_check_count
        or max(proof.choices) > 1
        or {len(digest) for digest in proof.opening_digests} != {_DIGEST_SIZE}
    ):
        raise FormatError(f"the range proof of {name or 'the encoder'} is malformed")


def create_claim(
    name: str, masked_residues: Residues, proof: RangeProof, *, exponent_limit: int
) -> ProofClaim:
    challenge = _compute_challenge(masked_residues, proof.masked_pads)
    pads = np.frombuffer(proof.masked_pads, masked_residues.dtype)
    trials = _Trials(name, challenge, len(masked_residues))
    return ProofClaim(
        challenge=challenge,
        choices=proof.choices,
        opening_digests=proof.opening_digests,
        masked_opening=trials.open_values(masked_residues, pads, proof.choices).tobytes(),
        exponent_limit=exponent_limit,
    )


def open_claim(
    name: str,
    claim: ProofClaim,
    bound: SecretBound,
    *,
    holder_index: int,
    streams: Sequence[Residues],
    pad_streams: Sequence[Residues],
) -> Residues:
    """Unmask the trials with a key holder's two streams. Raise `FormatError` if the site misstates one."""
    trials = _Trials(name, claim.challenge, len(streams[0]))
    openings = [bound.missing_opening] + [
        trials.open_values(stream, pad_stream, claim.choices).tobytes()
        for stream, pad_stream in zip(streams, pad_streams, strict=True)
    ]
    for index, opening in enumerate(openings, holder_index):
        has_digest = _compute_digest(opening) == claim.opening_digests[index % KEY_HOLDER_COUNT]
        if not has_digest or len(opening) != len(claim.masked_opening):
            raise FormatError(f"the range proof of {name or 'the encoder'} does not fit its seeds")
    terms = np.frombuffer(b"".join([claim.masked_opening, *openings]), streams[0].dtype).reshape(4, -1)
    return np.asarray(terms[0] - terms[1] - terms[2] - terms[3])


def is_bound_proven(opened: Residues, claim: ProofClaim, exponent: int) -> bool:
    """Return whether the values of `open_claim` show the bound `2 ** exponent`, within its limit."""
    width, sum_count = _get_width(exponent, opened.itemsize), len(claim.choices)
    modulus, values = 1 << 8 * opened.itemsize, opened[:-sum_count].tolist()
    pads = map(sorted, zip(values[::2], values[1::2], strict=True))
    are_pads_valid = all(low < width and (low - width) % modulus == high for low, high in pads)
    are_sums_valid = int((opened[-sum_count:] + opened.dtype.type(width // 2)).max()) < width
    return are_pads_valid and are_sums_valid and exponent <= claim.exponent_limit


def _get_trial_count(name: str) -> int:
    return _ENCODER_TRIAL_COUNT if name == ENCODER_SEGMENT else _TASK_TRIAL_COUNT


def _get_width(exponent: int, item_size: int) -> int:
    """With half of the modulus, the two pads accept every value."""
    return 1 << min(exponent + 1, 8 * item_size - 1)


def _compute_digest(data: bytes) -> bytes:
    return blake3.blake3(data).digest(_DIGEST_SIZE)


def _compute_challenge(masked_residues: Residues, masked_pads: Buffer) -> bytes:
    return _compute_digest(encode(("mtfed range proof 1", masked_pads, masked_residues.data.cast("B"))))


def _expand_challenge(challenge: bytes, purpose: str, size: int) -> bytes:
    return blake3.blake3(challenge + purpose.encode()).digest(size)


class _Trials:
    """What `challenge` opens of a segment that has `length` residues."""

    def __init__(self, name: str, challenge: bytes, length: int) -> None:
        count, value_count = _get_trial_count(name), length - CHECKSUM_LENGTH
        order = np.frombuffer(_expand_challenge(challenge, "trials", 8 * count), "<u8").argsort(kind="stable")
        self._checked, self.summed = (
            order[: count // _PAD_CHECK_DIVISOR],
            order[count // _PAD_CHECK_DIVISOR :],
        )
        self._has_coordinates = name == ENCODER_SEGMENT and value_count > 0
        data = _expand_challenge(
            challenge, "values", len(self.summed) * (4 if self._has_coordinates else value_count)
        )
        self._selection: NDArray[Any]
        if self._has_coordinates:
            self._selection = np.frombuffer(data, "<u4") % value_count
        else:
            signs = (np.frombuffer(data, np.int8) & 1) * 2 - 1
            self._selection = signs.reshape(len(self.summed), value_count).astype(np.uint64)

    def draw_values(self, residues: Residues) -> Residues:
        """Return coordinates of the encoder, or randomly signed sums of all of a task's terms."""
        if self._has_coordinates:
            return residues.take(self._selection)
        return np.asarray(self._selection @ residues[:-CHECKSUM_LENGTH], residues.dtype)

    def open_values(self, residues: Residues, pads: Residues, choices: bytes) -> Residues:
        """Return the checked pads, and then the sums. It is linear, so it applies to each stream too."""
        choice_indexes = 2 * self.summed + np.frombuffer(choices, np.uint8)
        checked_pads = pads.reshape(-1, 2).take(self._checked, axis=0).ravel()
        opened: Residues = np.concatenate(
            [checked_pads, self.draw_values(residues) + pads.take(choice_indexes)]
        )
        return opened
