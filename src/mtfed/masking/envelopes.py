"""A site's side of the protocol: checking the terms, drawing its masks and encrypting the seeds."""

import itertools
import secrets
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from msgspec.structs import replace

from mtfed.codec.residues import Residues, get_residue_type
from mtfed.masking.range_proofs import create_proof, get_pad_terms
from mtfed.masking.shares import compute_stream_checksums, generate_stream
from mtfed.protocol.base import decode, encode
from mtfed.protocol.errors import FormatError, VerificationError
from mtfed.protocol.masking import (
    ENCODER_SEGMENT,
    KEY_HOLDER_COUNT,
    ClassCounts,
    EncoderPart,
    Envelope,
    EnvelopeContents,
    KeyHolder,
    MaskingTerms,
    RangeProof,
    SecretBound,
)
from mtfed.protocol.signing import create_offer_statement, verify_signature

_SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_256_GCM)


def verify_key_holder(federation_id: str, holder: KeyHolder) -> None:
    """Raise `VerificationError` unless the site has signed its key, and the key is usable."""
    verify_signature(
        holder.site_key,
        signature=holder.offer.signature,
        statement=create_offer_statement(
            federation_id, site_id=holder.site_id, public_key=holder.offer.public_key
        ),
        subject=f"the key of key holder {holder.site_id}",
    )
    try:
        X25519PrivateKey.generate().exchange(X25519PublicKey.from_public_bytes(holder.offer.public_key))
    except ValueError as error:
        raise VerificationError(f"the key of key holder {holder.site_id} has a low order") from error


def verify_key_holders(federation_id: str, terms: MaskingTerms) -> None:
    """Raise `VerificationError` unless it takes two of three sites to remove the masks."""
    for holder in terms.key_holders:
        verify_key_holder(federation_id, holder)
    if not all(itertools.starmap(KeyHolder.is_distinct, itertools.combinations(terms.key_holders, 2))):
        raise VerificationError(f"the key holders {', '.join(terms.holder_ids)} are not distinct")


def list_protected_tasks(federation_id: str, terms: MaskingTerms) -> set[str]:
    """Return the tasks that `terms` never release for one site alone, or raise `VerificationError`."""
    verify_key_holders(federation_id, terms)
    protected = {name for name, segment in terms.segments.items() if segment.quorum > 1}
    return protected - {ENCODER_SEGMENT} if ENCODER_SEGMENT in protected else set()


@dataclass(frozen=True)
class SegmentMask:
    residues: Residues
    proof: RangeProof
    bounds: Sequence[SecretBound]
    """By key holder."""


def create_seeds() -> list[bytes]:
    return [secrets.token_bytes(32) for _ in range(KEY_HOLDER_COUNT)]


def encode_statement(classes: ClassCounts, encoder_part: EncoderPart) -> bytes:
    """Return what all envelopes of an update must state alike. Each of its proofs commits to that."""
    return encode((classes, encoder_part))


def create_masks(
    terms: MaskingTerms,
    segments: Mapping[str, Residues],
    *,
    site_id: str,
    classes: ClassCounts,
    bound_exponents: Mapping[str, int],
    encoder_part: EncoderPart,
    encoder_weight: float,
    seeds: Sequence[bytes] = (),
) -> tuple[dict[str, Residues], tuple[bytes, ...], dict[str, RangeProof]]:
    """Return a new mask for each of `segments`, each key holder's ciphertext, and each segment's proof.

    Without `seeds` it draws new ones. No two different values may leave the site under the same seeds.
    """
    seeds = seeds or create_seeds()
    statement = encode_statement(classes, encoder_part)
    masks = {
        name: create_mask(
            terms, seeds, name, residues, bound_exponent=bound_exponents[name], statement=statement
        )
        for name, residues in segments.items()
    }
    ciphertexts = seal_envelopes(
        terms,
        seeds,
        masks,
        site_id=site_id,
        classes=classes,
        encoder_part=encoder_part,
        encoder_weight=encoder_weight,
    )
    proofs = {name: mask.proof for name, mask in masks.items()}
    return {name: mask.residues for name, mask in masks.items()}, ciphertexts, proofs


def create_mask(
    terms: MaskingTerms,
    seeds: Sequence[bytes],
    name: str,
    residues: Residues,
    *,
    bound_exponent: int,
    statement: bytes,
) -> SegmentMask:
    segment = terms.segments.get(name)
    if segment is None or (get_residue_type(segment.bits), segment.length) != (residues.dtype, len(residues)):
        raise FormatError(f"the masking terms do not fit the segment of {name or 'the encoder'}")
    first, second, third = (generate_stream(seed, name, segment)[: len(residues)] for seed in seeds)
    proof, bounds = create_proof(
        name,
        residues[segment.packed_length :],
        bound_exponent,
        streams=[stream[segment.packed_length :] for stream in (first, second, third)],
        pad_streams=[generate_stream(seed, *get_pad_terms(name, segment)) for seed in seeds],
        statement=statement,
    )
    checksums = compute_stream_checksums((first, second, third), segment).tobytes()
    return SegmentMask(first + second + third, replace(proof, stream_checksums=checksums), bounds)


def seal_envelopes(
    terms: MaskingTerms,
    seeds: Sequence[bytes],
    masks: Mapping[str, SegmentMask],
    *,
    site_id: str,
    classes: ClassCounts,
    encoder_part: EncoderPart,
    encoder_weight: float,
) -> tuple[bytes, ...]:
    """Return each key holder's ciphertext."""
    context = _create_context(terms, site_id, masks)
    ciphertexts = []
    for index, holder in enumerate(terms.key_holders):
        first_seed, second_seed = (seeds[(index + offset) % KEY_HOLDER_COUNT] for offset in (1, 2))
        contents = EnvelopeContents(
            seeds=(first_seed, second_seed),
            classes=classes,
            encoder_part=encoder_part,
            encoder_weight=encoder_weight,
            bounds={name: mask.bounds[index] for name, mask in masks.items()},
        )
        public_key = X25519PublicKey.from_public_bytes(holder.offer.public_key)
        ciphertexts.append(_SUITE.encrypt(encode(contents), public_key, info=context))
    return tuple(ciphertexts)


def open_envelope(terms: MaskingTerms, envelope: Envelope, private_key: X25519PrivateKey) -> EnvelopeContents:
    """Decrypt `envelope`, or raise `FormatError`."""
    if not set(envelope.tasks) <= terms.segments.keys():
        raise FormatError(f"the envelope of site {envelope.site_id} has a task that the terms lack")
    try:
        context = _create_context(terms, envelope.site_id, envelope.tasks)
        return decode(_SUITE.decrypt(envelope.ciphertext, private_key, info=context), EnvelopeContents)
    except InvalidTag as error:
        raise FormatError(f"the envelope of site {envelope.site_id} cannot be decrypted") from error


def _create_context(terms: MaskingTerms, site_id: str, tasks: Iterable[str]) -> bytes:
    return encode(("mtfed envelope 3", terms, site_id, sorted(filter(None, tasks))))
