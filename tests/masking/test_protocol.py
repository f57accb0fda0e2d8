"""The masking protocol by itself: sites, three key holders, and a coordinator that may ask for too much."""

import itertools

import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from mtfed.aggregation.answers import combine_answers
from mtfed.coordinator.rounds.key_holders import ANSWER_REFUSAL_REASONS
from mtfed.masking.envelopes import create_masks, list_protected_tasks
from mtfed.masking.holder import KeyRing, hash_sealed_set
from mtfed.masking.range_proofs import create_claims
from mtfed.protocol.base import encode, hash_bytes
from mtfed.protocol.errors import RefusalReason, RoundRefusedError, VerificationError
from mtfed.protocol.masking import ClassCounts, Envelope, KeyHolder, KeyOffer, MaskingTerms, SegmentTerms
from mtfed.protocol.signing import create_offer_statement

SITE_KEYS = {f"holder-{index}": Ed25519PrivateKey.generate() for index in range(3)}
SEGMENTS = {
    "": SegmentTerms(bits=8, length=4096, quorum=3),
    "common": SegmentTerms(bits=64, length=57, quorum=3),
    "rare": SegmentTerms(bits=16, length=34, quorum=2),
}


def create_key_holder(site_id, offer):
    return KeyHolder(
        site_id=site_id, site_key=SITE_KEYS[site_id].public_key().public_bytes_raw(), offer=offer
    )


class Round:
    def __init__(self, key_rings=None, round_number=1, pooled_tasks=()):
        self.key_rings = key_rings or {site_id: KeyRing("test", site_id) for site_id in SITE_KEYS}
        self.terms = MaskingTerms(
            round_number=round_number,
            base_model_hash=hash_bytes(b""),
            key_holders=tuple(
                create_key_holder(site_id, ring.create_offer(SITE_KEYS[site_id].sign))
                for site_id, ring in self.key_rings.items()
            ),
            segments=SEGMENTS,
            pooled_tasks=pooled_tasks,
        )
        self.holders = [ring.accept_terms(self.terms) for ring in self.key_rings.values()]
        self.residues, self.masked, self.envelopes = {}, {}, {}

    def add_site(self, counts, *, minimum=11, terms=None, encoder_part="all"):
        site_id = f"site-{len(self.residues)}"
        generator = np.random.default_rng(len(self.residues))
        self.residues[site_id] = {
            name: generator.integers(0, 3, SEGMENTS[name].length).astype(f"<u{SEGMENTS[name].bits // 8}")
            for name in ("", *counts)
        }
        masks, ciphertexts, proofs = create_masks(
            terms or self.terms,
            self.residues[site_id],
            site_id=site_id,
            classes=ClassCounts(minimum=minimum, counts=counts),
            encoder_part=encoder_part,
            encoder_weight=0.1,
            bound_exponents=dict.fromkeys(SEGMENTS, 10),
        )
        self.masked[site_id] = {name: values + masks[name] for name, values in self.residues[site_id].items()}
        digest = hash_bytes(site_id.encode())
        claims = {
            name: create_claims(name, [self.masked[site_id][name]], [proofs[name]], exponent_limits=[10])[0]
            for name in proofs
        }
        self.envelopes[site_id] = [
            Envelope(
                site_id=site_id,
                update_digest=digest,
                tasks=tuple(counts),
                ciphertext=ciphertext,
                proof_claims=claims,
                planned_weight=0.1,
            )
            for ciphertext in ciphertexts
        ]

    def request_answer(self, index, site_ids=None):
        envelopes = [self.envelopes[site_id][index] for site_id in site_ids or self.envelopes]
        self.holders[index].add_envelopes(envelopes)
        return self.holders[index].answer_round(hash_sealed_set(item.update_digest for item in envelopes))


def create_round(site_count=4):
    masked_round = Round()
    for _ in range(site_count):
        masked_round.add_site({"common": 11, "rare": 11})
    return masked_round


def add_segments(segments_by_site, name):
    arrays = [segments[name] for segments in segments_by_site.values()]
    return np.sum(arrays, axis=0, dtype=arrays[0].dtype)


@pytest.mark.parametrize("indexes", list(itertools.permutations(range(3), 2)))
def test_any_two_answers_give_the_exact_sum(indexes):
    masked_round = create_round()
    payloads = [encode(masked_round.request_answer(index)) for index in indexes]
    release = combine_answers(masked_round.terms, payloads, ["common", "rare"])
    for name in SEGMENTS:
        unmasked = add_segments(masked_round.masked, name) - release.mask_sums[name]
        assert np.array_equal(unmasked, add_segments(masked_round.residues, name))


def test_an_update_stays_uniform_without_a_second_answer():
    masked_round = create_round()
    answer = masked_round.request_answer(0)
    masked_sum = add_segments(masked_round.masked, "")
    for values in (
        masked_round.masked["site-0"][""],
        masked_sum - np.frombuffer(answer.shares[""], np.uint8),
    ):
        assert np.bincount(values // 32).min() > 400  # Of 512.
    with pytest.raises(RoundRefusedError) as refusal:
        combine_answers(masked_round.terms, [encode(answer)], [])
    assert refusal.value.reason is RefusalReason.KEY_HOLDERS_LOST


def test_a_key_holder_answers_for_one_sealed_set_and_repeats_only_that_answer():
    masked_round = create_round(5)
    sites = list(masked_round.envelopes)
    answer = masked_round.request_answer(0, sites[:4])
    for other_sites in (sites, sites[:3], sites[1:]):
        with pytest.raises(VerificationError, match="answered for"):
            masked_round.request_answer(0, other_sites)
    assert encode(masked_round.request_answer(0, sites[:4])) == encode(answer)
    assert masked_round.key_rings["holder-0"].accept_terms(masked_round.terms) is None


def test_a_restarted_or_copied_key_holder_has_no_key():
    assert KeyRing("test", "holder-0").accept_terms(create_round().terms) is None


def test_a_key_serves_the_next_round_only_if_the_leader_lacks_its_successor():
    first = create_round()
    ring = first.key_rings["holder-0"]
    assert ring.accept_terms(replace(first.terms, round_number=2)) is not None
    third = Round(first.key_rings, round_number=3)
    assert None not in third.holders and third.terms.key_holders[0] != first.terms.key_holders[0]
    assert ring.accept_terms(replace(first.terms, round_number=4)) is None


def test_envelopes_are_unreadable_in_another_round_or_under_lower_quorums():
    masked_round = create_round()
    ring = masked_round.key_rings["holder-0"]
    masked_round.holders[0] = ring.accept_terms(replace(masked_round.terms, round_number=2))
    answer = masked_round.request_answer(0)
    assert (answer.shares, len(answer.unreadable_sites)) == ({}, 4)

    masked_round = create_round(3)
    stricter = replace(masked_round.terms, segments=SEGMENTS | {"rare": replace(SEGMENTS["rare"], quorum=5)})
    masked_round.add_site({"rare": 11}, terms=stricter)
    answer = masked_round.request_answer(0)
    assert (answer.shares, answer.unreadable_sites) == ({}, ("site-3",))


def test_no_segment_is_released_below_its_quorum():
    assert create_round(2).request_answer(0).shares == {}
    masked_round = Round()
    for counts in ({"common": 11, "rare": 11}, {"common": 11}, {"common": 11}):
        masked_round.add_site(counts)
    assert masked_round.request_answer(0).shares.keys() == {"", "common"}


@pytest.mark.parametrize(
    ("sites", "is_released"),
    [
        ([(11, 11), (11, 11), (0, 11)], True),
        ([(11, 11), (5, 11), (6, 11)], True),
        ([(11, 11), (5, 11), (5, 11)], False),  # The first site could subtract its own terms.
        ([(1, 11), (0, 11), (0, 11)], False),
        ([(1, 0), (0, 0), (0, 0)], True),
        ([(11, 11), (0, 0), (0, 0)], True),  # Two sites with a privacy budget.
        ([(3, 11), (0, 0), (0, 0)], False),
        ([(2, 3), (2, 3), (2, 3)], True),
        ([((0, 11, 11), 11), ((11, 0, 11), 11), ((11, 11, 0), 11)], True),
        ([((0, 11, 11), 11), ((0, 0, 11), 11), ((11, 11, 0), 11)], False),
        ([((0, 11), 11), ((11, 0), 11), ((11, 11, 11), 11)], False),  # The classes differ.
        ([((0, 11), 11), ((11, 0), 11), ((), 11)], False),
    ],
)
def test_the_class_minimum_applies_to_the_sum_without_the_largest_count(sites, is_released):
    masked_round = Round()
    for count, minimum in sites:
        masked_round.add_site({"common": count}, minimum=minimum)
    answer = masked_round.request_answer(1)
    assert answer.shares.keys() == ({"", "common"} if is_released else {""})
    assert answer.tasks_below_minimum == (() if is_released else ("common",))


@pytest.mark.parametrize(("pooled_tasks", "expected"), [(("common",), {"", "common"}), (("rare",), set())])
def test_nothing_is_released_if_a_pooled_task_misses_the_minimum(pooled_tasks, expected):
    masked_round = Round(pooled_tasks=pooled_tasks)
    for _ in range(4):
        masked_round.add_site({"common": 11, "rare": 3})
    answer = masked_round.request_answer(0)
    assert (answer.shares.keys(), answer.tasks_below_minimum) == (expected, ("rare",))


@pytest.mark.parametrize(
    "fields",
    [
        {"tasks_below_minimum": ("rare",)},
        {"robust_tasks": ("common",)},
        {"is_encoder_withheld": True},
        {"out_of_range_sites": ("site-0",)},
        {"shares": {"": memoryview(b"truncated")}},
        {"unreadable_sites": ("site-0",)},
    ],
    ids=lambda fields: next(iter(fields)),
)
def test_one_wrong_field_of_an_answer_fails_each_pair_that_has_it(fields):
    masked_round = create_round()
    wrong, *correct = (masked_round.request_answer(index) for index in range(3))
    for pair in itertools.permutations([replace(wrong, **fields), *correct], 2):
        payloads = list(map(encode, pair))
        if wrong.site_id in {answer.site_id for answer in pair}:
            with pytest.raises(RoundRefusedError) as refusal:
                combine_answers(masked_round.terms, payloads, ["common", "rare"])
            assert refusal.value.reason in ANSWER_REFUSAL_REASONS
        else:
            release = combine_answers(masked_round.terms, payloads, ["common", "rare"])
            assert release.mask_sums.keys() == SEGMENTS.keys()


@pytest.mark.parametrize(
    ("parts", "is_released"),
    [
        ("all none none none none", False),
        ("all all none none none", True),
        ("all all none", False),  # The quorum of 3 is that of 5 or 6 sites.
        ("all inputs inputs inputs", False),
        ("all all inputs", True),
        ("inputs none none", False),
        ("inputs inputs inputs", True),
        ("none none none", True),
    ],
)
def test_only_updates_that_train_the_encoder_count_toward_its_release(parts, is_released):
    masked_round = Round()
    for part in parts.split():
        masked_round.add_site({"common": 11}, encoder_part=part)
    answer = masked_round.request_answer(0)
    assert answer.shares.keys() == ({"", "common"} if is_released else {"common"})
    assert answer.is_encoder_withheld != is_released


def test_a_site_trusts_only_three_distinct_signed_keys_and_quorums_above_one():
    terms = Round().terms
    assert list_protected_tasks("test", terms) == {"common", "rare"}
    for name, expected in (("rare", {"common"}), ("", set())):
        segments = SEGMENTS | {name: replace(SEGMENTS[name], quorum=1)}
        assert list_protected_tasks("test", replace(terms, segments=segments)) == expected

    def sign_key(public_key):
        statement = create_offer_statement("test", site_id="holder-2", public_key=public_key)
        offer = KeyOffer(public_key=public_key, signature=SITE_KEYS["holder-2"].sign(statement))
        return create_key_holder("holder-2", offer)

    first, second, third = terms.key_holders
    unsigned = replace(third, offer=replace(third.offer, public_key=bytes(range(32))))
    for holder in (first, unsigned, sign_key(first.offer.public_key), sign_key(bytes(32))):
        with pytest.raises(VerificationError):
            list_protected_tasks("test", replace(terms, key_holders=(first, second, holder)))
    with pytest.raises(VerificationError):
        list_protected_tasks("another federation", terms)


def _change_claim(envelope, name, **changes):
    claim = envelope.proof_claims[name]
    changes = {field: change(getattr(claim, field)) for field, change in changes.items()}
    return replace(envelope, proof_claims=envelope.proof_claims | {name: replace(claim, **changes)})


@pytest.mark.parametrize("name", ["", "common"])
def test_a_key_holder_names_exactly_the_faulty_sites_of_several_batches(name):
    masked_round = create_round(site_count=140)
    unreadable = {
        "site-0": {"choices": lambda choices: choices[1:]},
        "site-5": {"choices": lambda choices: b"\2" + choices[1:]},
        "site-127": {"masked_opening": lambda opening: opening[1:]},
        "site-128": {"opening_digests": lambda digests: digests[::-1]},
        "site-130": {"challenge": lambda challenge: challenge[::-1]},
    }
    out_of_range = {
        "site-6": {"exponent_limit": lambda limit: limit - 1},
        "site-139": {"masked_opening": lambda opening: bytes(len(opening))},
    }
    for site_id, changes in (unreadable | out_of_range).items():
        masked_round.envelopes[site_id][0] = _change_claim(
            masked_round.envelopes[site_id][0], name, **changes
        )
    answer = masked_round.request_answer(0)
    assert (set(answer.unreadable_sites), set(answer.out_of_range_sites)) == ({*unreadable}, {*out_of_range})
    assert not answer.shares


def test_answers_do_not_depend_on_the_batches_of_envelopes():
    masked_round = create_round(site_count=140)
    for envelopes in masked_round.envelopes.values():
        masked_round.holders[0].add_envelopes([envelopes[0]] * 2)
    payloads = [encode(masked_round.request_answer(index)) for index in (0, 1)]
    release = combine_answers(masked_round.terms, payloads, ["common", "rare"])
    for name in SEGMENTS:
        unmasked = add_segments(masked_round.masked, name) - release.mask_sums[name]
        assert np.array_equal(unmasked, add_segments(masked_round.residues, name))
