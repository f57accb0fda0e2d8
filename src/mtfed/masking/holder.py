"""A key holder's side of the protocol. Nothing here may be stored, so that no copy of a site can answer."""

import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from mtfed.codec.residues import Residues, get_residue_type
from mtfed.masking.envelopes import encode_statement, open_envelope
from mtfed.masking.range_proofs import Trials, check_bounds, get_pad_terms, open_claims, validate_claim
from mtfed.masking.shares import (
    StreamBuffer,
    StreamGenerator,
    align_stream,
    compute_stream_checksums,
    create_share,
    parse_stream_checksums,
)
from mtfed.protocol.base import Digest, encode, hash_bytes
from mtfed.protocol.errors import FormatError, VerificationError
from mtfed.protocol.masking import (
    ENCODER_SEGMENT,
    KEY_HOLDER_COUNT,
    Answer,
    ClassCounts,
    EncoderPart,
    Envelope,
    KeyOffer,
    MaskingTerms,
    ProofClaim,
    SecretBound,
    has_dominant_site,
    has_trainer_quorum,
)
from mtfed.protocol.signing import create_offer_statement

_SEED_COUNT = 2
_BATCH_LENGTH = 128
"""The range proofs of this many envelopes are verified in arrays. It bounds memory."""


class _OpenedSegment(NamedTuple):
    """One site's segment, as its envelope describes it."""

    site_id: str
    claim: ProofClaim
    bound: SecretBound
    statement: bytes
    generators: Sequence[StreamGenerator]
    checksums: Residues
    """What the site states for the streams of `generators`."""


def hash_sealed_set(update_digests: Iterable[Digest]) -> Digest:
    return hash_bytes(encode(sorted(update_digests)))


class HeldRound:
    """The sums of one round's streams. It gives one answer, and after that only the same one."""

    def __init__(self, terms: MaskingTerms, index: int, private_key: X25519PrivateKey) -> None:
        self.terms = terms
        self._index, self._site_id = index, terms.holder_ids[index]
        self._private_key: X25519PrivateKey | None = private_key
        self._digests: dict[str, Digest] = {}
        self._unreadable_sites: set[str] = set()
        self._out_of_range_sites: set[str] = set()
        self._classes: defaultdict[str, list[ClassCounts]] = defaultdict(list)
        """By segment, an entry for each site that has it."""
        self._encoder_weights: defaultdict[EncoderPart, list[float]] = defaultdict(list)
        self._smallest_encoder_sum = 1
        """The fewest updates in a released sum of deltas, whatever the quorum."""
        self._sums: dict[str, Residues] = {}
        """By segment, a row for the first and one for the second streams, before `align_stream`."""
        self._answer: Answer | None = None

    @property
    def envelope_count(self) -> int:
        return len(self._digests)

    def add_envelopes(self, envelopes: Iterable[Envelope]) -> None:
        """Add the streams of each site's first envelope, unless the answer has been given."""
        remaining = iter(envelopes)
        while self._private_key is not None and (batch := list(itertools.islice(remaining, _BATCH_LENGTH))):
            segments = defaultdict[str, list[_OpenedSegment]](list)
            for envelope in batch:
                if envelope.site_id not in self._digests:
                    self._digests[envelope.site_id] = envelope.update_digest
                    try:
                        for name, segment in self._open_segments(envelope, self._private_key).items():
                            segments[name].append(segment)
                    except FormatError:
                        self._unreadable_sites.add(envelope.site_id)
            for name, sites in segments.items():
                self._add_streams(name, sites)

    def _open_segments(self, envelope: Envelope, private_key: X25519PrivateKey) -> dict[str, _OpenedSegment]:
        """Record the site's weight and classes, or raise `FormatError` if the envelope is invalid."""
        contents, segments = open_envelope(self.terms, envelope, private_key), {}
        if not math.isclose(contents.encoder_weight, envelope.planned_weight):
            raise FormatError(f"the encoder_weight of site {envelope.site_id} is not that of the plan")
        self._encoder_weights[contents.encoder_part].append(contents.encoder_weight)
        if contents.encoder_part != "none" and not contents.classes.allows_single_site:
            self._smallest_encoder_sum = 2
        generators = list(map(StreamGenerator, contents.seeds))
        statement = encode_statement(contents.classes, contents.encoder_part)
        seed_indexes = [(self._index + offset) % KEY_HOLDER_COUNT for offset in (1, 2)]
        for name in {ENCODER_SEGMENT, *envelope.tasks}:
            self._classes[name].append(contents.classes)
            claim, bound = envelope.proof_claims.get(name), contents.bounds.get(name)
            if claim is None or bound is None:
                raise FormatError(f"the envelope of site {envelope.site_id} lacks a range proof")
            dtype = get_residue_type(self.terms.segments[name].bits)
            validate_claim(name, claim, bound, dtype.itemsize)
            checksums = parse_stream_checksums(claim.stream_checksums, dtype)[seed_indexes]
            segments[name] = _OpenedSegment(envelope.site_id, claim, bound, statement, generators, checksums)
        return segments

    def _add_streams(self, name: str, sites: Sequence[_OpenedSegment]) -> None:
        """Also verify the range proofs of the segment `name`."""
        segment, claims = self.terms.segments[name], [site.claim for site in sites]
        trials = Trials(name, [claim.challenge for claim in claims], segment.length - segment.packed_length)
        buffer = StreamBuffer(name, segment, row_count=_SEED_COUNT)
        pad_buffer = StreamBuffer(*get_pad_terms(name, segment), row_count=_SEED_COUNT)
        sums, bounded = (
            np.zeros_like(buffer.streams),
            buffer.streams[:, segment.packed_length : segment.length],
        )
        selected, pad_streams = [], []
        for index, site in enumerate(sites):
            buffer.write_streams(site.generators)
            pad_buffer.write_streams(site.generators)
            sums += buffer.streams
            selected.append(trials.select_values(index, bounded))
            pad_streams.append(pad_buffer.streams.copy())
        self._check_streams(name, sites, sums)
        self._sums[name] = sums + self._sums[name] if name in self._sums else sums
        opened, have_digests = open_claims(
            trials,
            claims,
            [site.bound for site in sites],
            holder_index=self._index,
            selected=align_stream(np.array(selected), segment),
            pad_streams=np.array(pad_streams),
            statements=[site.statement for site in sites],
        )
        are_proven = check_bounds(opened, claims, [site.bound.exponent for site in sites])
        for site, has_digests, is_proven in zip(sites, have_digests, are_proven, strict=True):
            if not has_digests:
                self._unreadable_sites.add(site.site_id)
            elif not is_proven:
                self._out_of_range_sites.add(site.site_id)

    def _check_streams(self, name: str, sites: Sequence[_OpenedSegment], sums: Residues) -> None:
        """Find the sites whose masks are not their seeds' streams. One check of `sums` usually suffices."""
        segment = self.terms.segments[name]

        def has_checksums(streams: Residues, checksums: Residues) -> bool:
            return np.array_equal(
                compute_stream_checksums(align_stream(streams, segment), segment), checksums
            )

        if not has_checksums(sums, np.sum([site.checksums for site in sites], axis=0, dtype=sums.dtype)):
            buffer = StreamBuffer(name, segment, row_count=_SEED_COUNT)
            for site in sites:
                buffer.write_streams(site.generators)
                if not has_checksums(buffer.streams, site.checksums):
                    self._unreadable_sites.add(site.site_id)

    def answer_round(self, sealed_set_hash: Digest) -> Answer:
        """Return the answer, or raise `VerificationError` if the added envelopes are another set."""
        if sealed_set_hash != hash_sealed_set(self._digests.values()):
            raise VerificationError(
                f"the sealed set of round {self.terms.round_number} is not the one that "
                f"key holder {self._site_id} has {'answered for' if self._answer else 'the envelopes of'}"
            )
        if self._answer is None:
            self._answer = self._create_answer(sealed_set_hash)
            self._private_key, self._sums = None, {}
        return self._answer

    def _create_answer(self, sealed_set_hash: Digest) -> Answer:
        tasks = sorted(self._classes.keys() - {ENCODER_SEGMENT})
        below_minimum = tuple(
            task
            for task in tasks
            if not _meets_minimum(task, self._classes[task])
            or (self.terms.segments[task].quorum == 1 and _exposes_site(self._classes[task]))
        )
        released = {
            name
            for name, sites in self._classes.items()
            if len(sites) >= self.terms.segments[name].quorum and name not in below_minimum
        }
        has_exposed_labels = not set(below_minimum).isdisjoint(self.terms.pooled_tasks)
        has_faulty_site = bool(self._unreadable_sites or self._out_of_range_sites)
        if ENCODER_SEGMENT not in released or has_exposed_labels or has_faulty_site:
            released.clear()
        quorum = max(self.terms.segments[ENCODER_SEGMENT].quorum, self._smallest_encoder_sum)
        is_encoder_withheld = bool(released) and not _has_enough_trainers(self._encoder_weights, quorum)
        if is_encoder_withheld:
            released.remove(ENCODER_SEGMENT)
        shares = {name: create_share(*self._sums[name]) for name in released}
        return Answer(
            site_id=self._site_id,
            round_number=self.terms.round_number,
            sealed_set_hash=sealed_set_hash,
            shares={
                name: memoryview(align_stream(share, self.terms.segments[name]).tobytes())
                for name, share in shares.items()
            },
            is_encoder_withheld=is_encoder_withheld,
            tasks_below_minimum=below_minimum,
            robust_tasks=tuple(task for task in tasks if _has_margin(task, self._classes[task])),
            out_of_range_sites=tuple(sorted(self._out_of_range_sites)),
            unreadable_sites=tuple(sorted(self._unreadable_sites)),
        )


def _has_enough_trainers(weights: Mapping[EncoderPart, list[float]], quorum: int) -> bool:
    """Return whether the encoder's sum is zero, or meets `quorum` with the updates that train it.

    No tensor's sum may be in effect that of one site, unless `quorum` is 1.
    """
    input_weights = weights["all"] + weights["inputs"]
    if not input_weights or quorum == 1:
        return True
    has_quorum = has_trainer_quorum(
        trainer_count=len(input_weights), idle_count=len(weights["none"]), quorum=quorum
    )
    return has_quorum and not has_dominant_site(input_weights) and not has_dominant_site(weights["all"])


def _list_class_counts(task: str, sites: Sequence[ClassCounts]) -> list[list[int]]:
    """Return the sites' counts of each class. A site that states other classes has its lowest in each."""
    stated = [site.counts.get(task, 0) for site in sites]
    rows = [counts if isinstance(counts, tuple) else (counts,) for counts in stated]
    class_count = max(1, *map(len, rows))
    return [
        [row[index] if len(row) == class_count else min(row, default=0) for row in rows]
        for index in range(class_count)
    ]


def _meets_minimum(task: str, sites: Sequence[ClassCounts]) -> bool:
    """Return whether each site has its minimum in each class, alone or in the sum without the largest count.

    That count is left out because its site could subtract its own terms from the sum.
    """
    return all(
        max(count, shared_count) >= site.minimum
        for counts in _list_class_counts(task, sites)
        for shared_count in [sum(counts) - max(counts)]
        for count, site in zip(counts, sites, strict=True)
    )


def _exposes_site(sites: Sequence[ClassCounts]) -> bool:
    return len(sites) == 1 and not sites[0].allows_single_site


def _has_margin(task: str, sites: Sequence[ClassCounts]) -> bool:
    minimum = max(site.minimum for site in sites)
    return all(sum(sorted(counts)[:-2]) >= minimum for counts in _list_class_counts(task, sites))


class KeyRing:
    """The keys of one site process. A key is replaced once a plan names it, so it serves few rounds."""

    def __init__(self, federation_id: str, site_id: str) -> None:
        self._federation_id, self._site_id = federation_id, site_id
        self._offered_key = X25519PrivateKey.generate()
        self._named_key: X25519PrivateKey | None = None
        """The next plan names it again if the leader has not received the new offer yet."""
        self._round_number = 0

    def create_offer(self, sign_statement: Callable[[bytes], bytes]) -> KeyOffer:
        public_key = _get_public_key(self._offered_key)
        statement = create_offer_statement(self._federation_id, site_id=self._site_id, public_key=public_key)
        return KeyOffer(public_key=public_key, signature=sign_statement(statement))

    def accept_terms(self, terms: MaskingTerms) -> HeldRound | None:
        """Return the round's state if `terms` name one of the keys. Each round number is accepted once."""
        if terms.round_number <= self._round_number:
            return None
        keys = {_get_public_key(key): key for key in (self._offered_key, self._named_key) if key}
        self._round_number, self._named_key = terms.round_number, None
        for index, holder in enumerate(terms.key_holders):
            if holder.site_id == self._site_id and (key := keys.get(holder.offer.public_key)):
                if key is self._offered_key:
                    self._offered_key = X25519PrivateKey.generate()
                self._named_key = key
                return HeldRound(terms, index, key)
        return None


def _get_public_key(private_key: X25519PrivateKey) -> bytes:
    return private_key.public_key().public_bytes_raw()
