"""A zero-knowledge proof that a segment's masked residues are within the bound that their site states.

It is the interval proof of Brickell, Chaum, Damgård and van de Graaf. For the interval `[0, width)`, each
*trial* has two masked *pads* in a random order: a uniform `t` of that interval, and `t - width`. The hash of
the masked residues and pads, the *challenge*, then decides what each trial opens:

- both pads, which shows that they are well formed, or
- one value of the segment plus the pad that keeps the sum in the interval. That sum is uniform, whatever the
  value. No pad can do this for a value that is more than `width` outside of the interval.

So the opened values depend on no data. See journal/correct-sites-named-as-faulty.md.
"""

import secrets
from collections.abc import Sequence

import blake3
import numpy as np
from msgspec.structs import replace

from mtfed.codec.residues import CHECKSUM_LENGTH, Residues
from mtfed.protocol.base import Buffer, Digest, encode, hash_bytes
from mtfed.protocol.errors import FormatError
from mtfed.protocol.masking import ENCODER_SEGMENT, KEY_HOLDER_COUNT, ProofClaim, RangeProof, SegmentTerms

_ENCODER_TRIAL_COUNT = 128
_TASK_TRIAL_COUNT = 32
_PAD_CHECK_DIVISOR = 4
"""One of this many trials opens its pads."""


def get_pad_terms(name: str, segment: SegmentTerms) -> tuple[str, SegmentTerms]:
    """Return the name and the terms of the stream that masks the pads. No task's name has a slash."""
    return f"{name}/pads", replace(segment, length=2 * _get_trial_count(name))


def create_proof(
    name: str,
    residues: Residues,
    exponent: int,
    *,
    streams: Sequence[Residues],
    pad_streams: Sequence[Residues],
) -> RangeProof:
    """Prove the bound `2 ** exponent` of the unmasked `residues`, whose mask is the sum of `streams`."""
    dtype, trial_count = residues.dtype, _get_trial_count(name)
    width = _get_width(exponent, dtype.itemsize)
    offsets, orders = np.frombuffer(secrets.token_bytes(2 * trial_count * dtype.itemsize), dtype).reshape(
        2, -1
    )
    pads = np.repeat(offsets[:, None] % width, 2, axis=1)
    pads[np.arange(trial_count), orders % 2] -= width
    masked_pads = sum(pad_streams, pads.ravel()).tobytes()
    challenge = _compute_challenge(sum(streams, residues), masked_pads, exponent)
    _, trials = _split_trials(name, challenge)
    sums = _draw_values(name, residues, challenge) + width // 2 + pads[trials, 0]
    choices = (sums >= width).astype(np.uint8).tobytes()
    first, second, third = (
        _open_trials(name, stream, pad_stream, challenge, choices).tobytes()
        for stream, pad_stream in zip(streams, pad_streams, strict=True)
    )
    return RangeProof(masked_pads=masked_pads, choices=choices, stream_openings=(first, second, third))


def validate_proof(name: str, proof: RangeProof, item_size: int) -> None:
    """Raise `FormatError` unless `proof` has the form of one for residues of `item_size` bytes."""
    trial_count = _get_trial_count(name)
    pad_check_count = trial_count // _PAD_CHECK_DIVISOR
    if (
        len(proof.masked_pads) != 2 * trial_count * item_size
        or len(proof.choices) != trial_count - pad_check_count
        or max(proof.choices) > 1
        or {len(data) for data in proof.stream_openings} != {(trial_count + pad_check_count) * item_size}
    ):
        raise FormatError(f"the range proof of {name or 'the encoder'} is malformed")


def is_proof_valid(name: str, masked_residues: Residues, exponent: int, proof: RangeProof) -> bool:
    """Return whether `proof` shows the bound, provided that the key holders confirm its `ProofClaim`."""
    dtype = masked_residues.dtype
    challenge = _compute_challenge(masked_residues, proof.masked_pads, exponent)
    opened = _open_trials(
        name, masked_residues, np.frombuffer(proof.masked_pads, dtype), challenge, proof.choices
    ) - sum(np.frombuffer(data, dtype) for data in proof.stream_openings)
    width, sum_count = _get_width(exponent, dtype.itemsize), len(proof.choices)
    pads = np.sort(opened[:-sum_count].reshape(-1, 2), axis=1)
    are_pads_valid = np.all(pads[:, 0] < width) and np.all(pads[:, 0] - width == pads[:, 1])
    return bool(are_pads_valid and np.all(opened[-sum_count:] + width // 2 < width))


def create_claim(masked_residues: Residues, exponent: int, proof: RangeProof) -> ProofClaim:
    first, second, third = map(hash_bytes, proof.stream_openings)
    return ProofClaim(
        challenge=_compute_challenge(masked_residues, proof.masked_pads, exponent),
        choices=proof.choices,
        opening_hashes=(first, second, third),
    )


def is_claim_true(
    name: str, claim: ProofClaim, seed_index: int, stream: Residues, pad_stream: Residues
) -> bool:
    """Return whether the site has opened the streams of its seed `seed_index` truthfully."""
    opening = _open_trials(name, stream, pad_stream, claim.challenge, claim.choices)
    return hash_bytes(opening.tobytes()) == claim.opening_hashes[seed_index % KEY_HOLDER_COUNT]


def _get_trial_count(name: str) -> int:
    return _ENCODER_TRIAL_COUNT if name == ENCODER_SEGMENT else _TASK_TRIAL_COUNT


def _get_width(exponent: int, item_size: int) -> int:
    """With half of the modulus, the two pads accept every value."""
    return 1 << min(exponent + 1, 8 * item_size - 1)


def _compute_challenge(masked_residues: Residues, masked_pads: Buffer, exponent: int) -> Digest:
    return hash_bytes(encode(("mtfed range proof 1", exponent, masked_pads, masked_residues.data.cast("B"))))


def _expand_challenge(challenge: Digest, purpose: str, size: int) -> bytes:
    return blake3.blake3(f"{challenge}/{purpose}".encode()).digest(size)


def _split_trials(name: str, challenge: Digest) -> list[np.typing.NDArray[np.intp]]:
    """Return the trials that open their pads, and those that open a sum."""
    count = _get_trial_count(name)
    order = np.frombuffer(_expand_challenge(challenge, "trials", 8 * count), "<u8").argsort(kind="stable")
    return np.split(order, [count // _PAD_CHECK_DIVISOR])


def _draw_values(name: str, residues: Residues, challenge: Digest) -> Residues:
    """Return coordinates of the encoder, or randomly signed sums of all of a task's terms. It is linear."""
    residues, trial_count = residues[:-CHECKSUM_LENGTH], _get_trial_count(name)
    count = trial_count - trial_count // _PAD_CHECK_DIVISOR
    if name == ENCODER_SEGMENT and len(residues):
        indexes = np.frombuffer(_expand_challenge(challenge, "values", 4 * count), "<u4")
        return np.asarray(residues[indexes % len(residues)])
    signs = np.frombuffer(_expand_challenge(challenge, "values", count * len(residues)), np.uint8) % 2
    signed = np.where(signs.reshape(count, -1), residues, -residues)
    return np.asarray(signed.sum(axis=1, dtype=residues.dtype))


def _open_trials(
    name: str, residues: Residues, pads: Residues, challenge: Digest, choices: bytes
) -> Residues:
    """Return the checked pads, and then the sums. It is linear, so it applies to each stream too."""
    pads, (checked, trials) = pads.reshape(-1, 2), _split_trials(name, challenge)
    sums = _draw_values(name, residues, challenge) + pads[trials, np.frombuffer(choices, np.uint8)]
    opened: Residues = np.concatenate([pads[checked].ravel(), sums])
    return opened
