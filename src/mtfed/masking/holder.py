"""A key holder's side of the protocol. Nothing here may be stored, so that no copy of a site can answer."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from mtfed.codec.residues import Residues
from mtfed.masking.envelopes import open_envelope
from mtfed.masking.range_proofs import get_pad_terms, is_bound_proven, open_claim
from mtfed.masking.shares import StreamGenerator, create_share
from mtfed.protocol.base import Digest, encode, hash_bytes
from mtfed.protocol.errors import FormatError, VerificationError
from mtfed.protocol.masking import (
    ENCODER_SEGMENT,
    Answer,
    ClassCounts,
    EncoderPart,
    Envelope,
    KeyOffer,
    MaskingTerms,
    SecretBound,
    has_dominant_site,
    has_trainer_quorum,
)
from mtfed.protocol.signing import create_offer_statement


def hash_sealed_set(update_digests: Iterable[Digest]) -> Digest:
    return hash_bytes(encode(sorted(update_digests)))


class HeldRound:
    """The sums of one round's streams. It gives one answer, and after that only the same one."""

    def __init__(self, terms: MaskingTerms, index: int, private_key: X25519PrivateKey) -> None:
        self.terms = terms
        self._index, self._site_id = index, terms.holder_ids[index]
        self._private_key: X25519PrivateKey | None = private_key
        self._digests: dict[str, Digest] = {}
        self._unreadable_sites: list[str] = []
        self._out_of_range_sites: set[str] = set()
        self._classes: defaultdict[str, list[ClassCounts]] = defaultdict(list)
        """By segment, an entry for each site that has it."""
        self._encoder_weights: defaultdict[EncoderPart, list[float]] = defaultdict(list)
        self._smallest_encoder_sum = 1
        """The fewest updates in a released sum of deltas, whatever the quorum."""
        self._sums: tuple[dict[str, Residues], dict[str, Residues]] = ({}, {})
        self._answer: Answer | None = None

    @property
    def envelope_count(self) -> int:
        return len(self._digests)

    def add_envelopes(self, envelopes: Iterable[Envelope]) -> None:
        """Add the streams of each site's first envelope, unless the answer has been given."""
        for envelope in envelopes:
            if self._private_key is None or envelope.site_id in self._digests:
                continue
            self._digests[envelope.site_id] = envelope.update_digest
            try:
                contents = open_envelope(self.terms, envelope, self._private_key)
                self._encoder_weights[contents.encoder_part].append(contents.encoder_weight)
                if contents.encoder_part != "none" and not contents.classes.allows_single_site:
                    self._smallest_encoder_sum = 2
                generators = list(map(StreamGenerator, contents.seeds))
                for name in {ENCODER_SEGMENT, *envelope.tasks}:
                    self._classes[name].append(contents.classes)
                    self._add_streams(envelope, name, contents.bounds.get(name), generators)
            except FormatError:
                self._unreadable_sites.append(envelope.site_id)

    def _add_streams(
        self, envelope: Envelope, name: str, bound: SecretBound | None, generators: Sequence[StreamGenerator]
    ) -> None:
        """Also verify the segment's range proof, or raise `FormatError` if it is invalid."""
        segment, claim = self.terms.segments[name], envelope.proof_claims.get(name)
        if claim is None or bound is None:
            raise FormatError(f"the envelope of site {envelope.site_id} lacks a range proof")
        streams = [generator.generate_stream(name, segment) for generator in generators]
        opened = open_claim(
            name,
            claim,
            bound,
            holder_index=self._index,
            streams=[stream[segment.packed_length : segment.length] for stream in streams],
            pad_streams=[
                generator.generate_stream(*get_pad_terms(name, segment)) for generator in generators
            ],
        )
        if not is_bound_proven(opened, claim, bound.exponent):
            self._out_of_range_sites.add(envelope.site_id)
        for stream, sums in zip(streams, self._sums, strict=True):
            if name in sums:
                sums[name] += stream
            else:
                sums[name] = stream.copy()

    def answer_round(self, sealed_set_hash: Digest) -> Answer:
        """Return the answer, or raise `VerificationError` if the added envelopes are another set."""
        if sealed_set_hash != hash_sealed_set(self._digests.values()):
            raise VerificationError(
                f"the sealed set of round {self.terms.round_number} is not the one that "
                f"key holder {self._site_id} has {'answered for' if self._answer else 'the envelopes of'}"
            )
        if self._answer is None:
            self._answer = self._create_answer(sealed_set_hash)
            self._private_key, self._sums = None, ({}, {})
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
        first_sums, second_sums = self._sums
        return Answer(
            site_id=self._site_id,
            round_number=self.terms.round_number,
            sealed_set_hash=sealed_set_hash,
            shares={
                name: memoryview(create_share(first_sums[name], second_sums[name]).tobytes())
                for name in released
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


def _meets_minimum(task: str, sites: Sequence[ClassCounts]) -> bool:
    """Return whether each site has its minimum by itself, or in the sum without the largest count.

    That count is left out because its site could subtract its own terms from the sum.
    """
    counts = [site.counts.get(task, 0) for site in sites]
    shared_count = sum(counts) - max(counts)
    return all(max(count, shared_count) >= site.minimum for count, site in zip(counts, sites, strict=True))


def _exposes_site(sites: Sequence[ClassCounts]) -> bool:
    return len(sites) == 1 and not sites[0].allows_single_site


def _has_margin(task: str, sites: Sequence[ClassCounts]) -> bool:
    counts = sorted(site.counts.get(task, 0) for site in sites)
    return sum(counts[:-2]) >= max(site.minimum for site in sites)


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
