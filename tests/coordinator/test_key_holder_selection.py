import dataclasses
import itertools
import random
from collections import Counter

import msgspec
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from mtfed.aggregation.answers import DisputedEnvelopeError
from mtfed.coordinator.rounds.holder_selection import select_key_holders
from mtfed.coordinator.rounds.key_holders import (
    KeyHolderHistory,
    compute_answer_timeout,
)
from mtfed.coordinator.rounds.liveness import LivenessTable, RoundContext
from mtfed.coordinator.rounds.round_logic import Finish
from mtfed.masking.holder import KeyRing
from mtfed.protocol.base import hash_bytes
from mtfed.protocol.errors import RefusalReason
from mtfed.protocol.masking import MaskingTerms, SegmentTerms
from mtfed.protocol.settings import SiteSettings
from mtfed.protocol.site_api import Caller, Phase, PollRequest
from mtfed.storage.records import WrongAnswer
from tests.aggregation.federation import Federation
from tests.coordinator.test_round_logic import create_machine, create_plan, create_receipts


def create_context(now):
    return RoundContext(
        now=now,
        round_number=1,
        round_opened_at=0,
        latest_version=0,
        outage_started_at=-99,
        outage_ended_at=-99,
    )


class Sites:
    def __init__(self, rates):
        self.table, self.keys = LivenessTable(1), {}
        for site_id, rate in rates.items():
            self.keys[site_id] = Ed25519PrivateKey.generate()
            self.record_poll(site_id, rate=rate)

    def record_poll(self, site_id, *, now=0, instance_id=1, rate=None, handled_round=0):
        offer = KeyRing("test", site_id).create_offer(self.keys[site_id].sign)
        self.table.record_request(
            Caller(site_id=site_id, known_version=None, instance_id=instance_id),
            Phase.IDLE,
            create_context(now),
            poll=PollRequest(handled_round=handled_round, wait_seconds=0, key_offer=offer),
            uplink_kilobits_per_second=rate,
        )

    def select_holders(self, *, now=0, refusal_counts=None, regions=None, rare_sites=(), last_round=1):
        site_keys = {site_id: key.public_key().public_bytes_raw() for site_id, key in self.keys.items()}
        return select_key_holders(
            "test",
            site_keys,
            self.table,
            dataclasses.replace(create_context(now), round_number=last_round),
            site_tasks={site_id: ["common", "rare"][: 1 + (site_id in rare_sites)] for site_id in site_keys},
            site_settings={
                site_id: SiteSettings(region=region) for site_id, region in (regions or {}).items()
            },
            refusal_counts=refusal_counts or {},
        )

    def select_names(self, **options):
        return "".join(holder.site_id for holder in self.select_holders(**options) or ())


def create_ranked_sites(site_ids):
    """Each site has a slower link than the one before it, so healthy sites are selected in this order."""
    return Sites({site_id: 2000 >> index for index, site_id in enumerate(site_ids)})


def can_answer(holders, answered_sites, table, context, pace="fixed"):
    terms = MaskingTerms(round_number=1, base_model_hash=hash_bytes(b""), key_holders=holders, segments={})
    plan = create_plan(dict.fromkeys("abc", ("common",)), pace=pace)
    decision = create_machine(msgspec.structs.replace(plan, masking=terms), table).decide_finish(
        context, create_receipts(plan, "abc"), answered_sites, sealed_at=0, unchecked_holders=()
    )
    return decision is not Finish.FORCE


@pytest.mark.parametrize(("now", "expected"), [(10, "abc"), (3600, "bcd")])
def test_a_lower_estimate_replaces_a_key_holder_only_if_it_persists(now, expected):
    sites = Sites({"a": 50_000, "b": 50_000, "c": 50_000, "d": 9000})
    for site_id, rate in {"a": 1000, "b": 50_000, "c": 50_000, "d": 9000}.items():
        sites.record_poll(site_id, now=now, rate=rate)
    assert "".join(sorted(sites.select_names(now=now))) == expected


def test_key_holders_are_distinct_running_sites_with_valid_keys_on_the_fastest_links():
    sites = Sites({"a": 1000, "b": 50_000, "c": 900_000, "d": None, "e": 9000, "f": 50_000})
    sites.record_poll("b", instance_id=2, rate=50_000)
    assert sites.select_names() == "bfc"
    sites.keys["c"] = Ed25519PrivateKey.generate()
    assert sites.select_names() == "bfe"
    for site_id in "ad":
        sites.record_poll(site_id, now=20)
    assert sites.select_names(now=20) == ""


def test_a_large_federation_tells_fast_links_apart_although_an_overload_has_lowered_their_estimates():
    fast_ids = {"0700", "0701", "0702"}
    sites = Sites(
        dict.fromkeys((f"{index:04}" for index in range(2000)), 5000) | dict.fromkeys(fast_ids, 7000)
    )
    assert {holder.site_id for holder in sites.select_holders()} == fast_ids


@pytest.mark.parametrize("seed", range(20))
def test_no_region_whose_loss_leaves_half_of_the_sites_has_two_key_holders(seed):
    generator = random.Random(seed)
    names = ["north", "south", "east", "west"][: generator.randint(2, 4)]
    regions = {f"site-{index:02}": generator.choice(names) for index in range(15)}
    # All fast links are in one region, and the operator's spelling varies.
    sites = Sites({site_id: 50_000 if name == "north" else 1000 for site_id, name in regions.items()})
    spellings = {site_id: generator.choice([name, name.title()]) for site_id, name in regions.items()}
    holder_counts = Counter(regions[holder.site_id] for holder in sites.select_holders(regions=spellings))
    for name, site_count in Counter(regions.values()).items():
        assert holder_counts[name] <= 1 or site_count > len(regions) / 2


def test_a_crash_of_the_rarest_tasks_sites_takes_at_most_one_key_holder():
    sites = Sites(dict.fromkeys("abcdefghijkl"))
    for rare_sites in itertools.islice(itertools.combinations("abcdefghijkl", 7), 0, None, 20):
        assert len(set(sites.select_names(rare_sites=rare_sites)).intersection(rare_sites)) <= 1


def test_without_regions_no_third_of_adjacent_site_ids_has_two_key_holders():
    site_ids = [f"{group}-{index:02}" for group in ("east", "north", "west") for index in range(20)]
    sites = Sites({site_id: 50_000 if index % 5 < 2 else 1000 for index, site_id in enumerate(site_ids)})
    indexes = sorted(site_ids.index(holder.site_id) for holder in sites.select_holders())
    assert all(index % 5 < 2 for index in indexes)
    assert min(second - first for first, second in itertools.pairwise(indexes)) >= len(site_ids) / 3


def test_a_round_waits_while_two_key_holders_have_answered_or_still_have_their_key():
    sites = Sites(dict.fromkeys("abc"))
    holders = sites.select_holders()
    sites.record_poll("a", now=20)
    sites.record_poll("b", now=20, instance_id=2)
    assert not can_answer(holders, (), sites.table, create_context(20))
    assert can_answer(holders, ("c",), sites.table, create_context(20))
    assert not can_answer(holders, ("a", "c"), sites.table, create_context(20))
    assert can_answer(holders, ("b", "c"), sites.table, create_context(20))


def test_a_round_waits_for_silent_key_holders_while_a_replica_is_unreachable():
    sites = Sites(dict.fromkeys("abc"))
    context = dataclasses.replace(create_context(20), has_unreachable_peer=True)
    assert can_answer(sites.select_holders(), (), sites.table, context)


def test_at_continuous_pace_it_waits_only_until_they_could_have_reached_another_replica():
    sites = Sites(dict.fromkeys("abc"))
    for site_id in "abc":
        sites.table.record_delivery(Caller(site_id=site_id, known_version=None, instance_id=1), 1)
    for now, expected in ((8.9, True), (9, False)):
        context = dataclasses.replace(create_context(now), has_unreachable_peer=True)
        assert can_answer(sites.select_holders(), (), sites.table, context, "continuous") is expected


def test_a_key_that_its_site_may_have_deleted_is_not_named():
    """The offers are from round 1, as in the table of a replica that has been cut off since."""
    sites = Sites(dict.fromkeys("abc"))
    site_keys = {site_id: key.public_key().public_bytes_raw() for site_id, key in sites.keys.items()}

    def select_holders(last_round, previous_holders=()):
        context = dataclasses.replace(create_context(1), round_number=last_round)
        return select_key_holders(
            "test",
            site_keys,
            sites.table,
            context,
            site_tasks=dict.fromkeys(site_keys, ()),
            site_settings={},
            refusal_counts={},
            previous_holders=previous_holders,
        )

    assert select_holders(1) is not None
    assert select_holders(2) is None  # Round 1 may have named these keys, and round 2 others.
    for site_id in site_keys:
        sites.record_poll(site_id, handled_round=1)
    assert (holders := select_holders(2)) is not None
    assert select_holders(3) is None
    assert select_holders(3, holders) == holders


@pytest.mark.parametrize("received_poll_count", range(1, 5))
def test_every_named_key_exists_whichever_polls_the_leader_has_missed(received_poll_count):
    """Each site polls for round 1, which names it, after it, for round 2, which does not, and after it."""
    sites = Sites(dict.fromkeys("abc"))
    other_holders = Sites(dict.fromkeys("xyz")).select_holders()
    key_rings = {site_id: KeyRing("test", site_id) for site_id in sites.keys}

    def accept_terms(round_number, key_holders):
        terms = MaskingTerms(
            round_number=round_number, base_model_hash=hash_bytes(b""), key_holders=key_holders, segments={}
        )
        return [key_ring.accept_terms(terms) for key_ring in key_rings.values()]

    def record_polls(round_number, handled_round):
        for site_id, key_ring in key_rings.items():
            offer = key_ring.create_offer(sites.keys[site_id].sign)
            sites.table.record_request(
                Caller(site_id=site_id, known_version=None, instance_id=1),
                Phase.IDLE,
                dataclasses.replace(create_context(0), round_number=round_number),
                poll=PollRequest(handled_round=handled_round, wait_seconds=0, key_offer=offer),
            )

    for index, (round_number, handled_round) in enumerate([(1, 0), (1, 1), (2, 1), (2, 2)]):
        if index < received_poll_count:
            record_polls(round_number, handled_round)
        if round_number > handled_round:
            accept_terms(round_number, sites.select_holders() if round_number == 1 else other_holders)
    if (holders := sites.select_holders(last_round=2)) is None:
        assert received_poll_count == 1
        record_polls(2, 2)
        holders = sites.select_holders(last_round=2)
    assert None not in accept_terms(3, holders)


def test_a_heartbeat_at_a_replica_with_an_old_offer_does_not_bring_that_offer_back():
    sites, peer_table = Sites({"a": None}), LivenessTable(2)
    peer_table.merge_process(*sites.table.list_processes("a"))
    sites.record_poll("a", now=1)
    (expected,) = sites.table.list_processes("a")
    caller = Caller(site_id="a", known_version=None, instance_id=1)
    peer_table.record_request(caller, Phase.TRAINING, create_context(2))
    sites.table.merge_process(*peer_table.list_processes("a"))
    (merged,) = sites.table.list_processes("a")
    assert (merged.key_offer, merged.phase) == (expected.key_offer, Phase.TRAINING)


def test_a_key_holder_that_gives_wrong_answers_is_soon_avoided():
    sites, history, names = create_ranked_sites("abcde"), KeyHolderHistory(), []
    for round_number in range(1, 6):
        holders = sites.select_holders(refusal_counts=history.count_refusals(round_number))
        history.last_terms = terms = MaskingTerms(
            round_number=round_number, base_model_hash=hash_bytes(b""), key_holders=holders, segments={}
        )
        names.append("".join(terms.holder_ids))
        history.record_outcome(round_number, RefusalReason.IMPLAUSIBLE_SUM if "a" in names[-1] else None)
    assert names == ["abc", "dea", "bcd", "bcd", "bcd"]


def test_a_stored_wrong_answer_keeps_its_key_holder_out_of_the_next_1000_rounds():
    sites, history = create_ranked_sites("abcd"), KeyHolderHistory()
    history.adopt_wrong_answers({"a": WrongAnswer(round_number=7, description="")})
    for round_number, expected in ((8, "bcd"), (1007, "bcd"), (1008, "abc")):
        holders = sites.select_holders(refusal_counts=history.count_refusals(round_number))
        assert "".join(holder.site_id for holder in holders) == expected


def test_the_key_holders_that_were_lost_stay_avoided_and_those_that_answered_do_not():
    sites, history, names = create_ranked_sites("abcdefg"), KeyHolderHistory(), []
    for round_number in range(1, 9):
        holders = sites.select_holders(refusal_counts=history.count_refusals(round_number))
        history.last_terms = terms = MaskingTerms(
            round_number=round_number, base_model_hash=hash_bytes(b""), key_holders=holders, segments={}
        )
        names.append("".join(terms.holder_ids))
        history.answered_sites = set(terms.holder_ids) - set("abde")
        is_refused = len(history.answered_sites) < 2
        history.record_outcome(round_number, RefusalReason.KEY_HOLDERS_LOST if is_refused else None)
    assert names == ["abc", "cde"] + ["cfg"] * 6


def test_a_wrong_answer_outweighs_earlier_refusals_but_not_later_ones():
    sites, history = create_ranked_sites("abcde"), KeyHolderHistory()

    def lose_key_holders(round_numbers):
        for round_number in round_numbers:
            history.last_terms = MaskingTerms(
                round_number=round_number,
                base_model_hash=hash_bytes(b""),
                key_holders=sites.select_holders(refusal_counts={"a": 1, "b": 1}),
                segments={},
            )
            history.answered_sites = {"c"}
            history.record_outcome(round_number, RefusalReason.KEY_HOLDERS_LOST)

    lose_key_holders([1, 2])
    history.adopt_wrong_answers({"a": WrongAnswer(round_number=3, description="")})
    assert sites.select_names(refusal_counts=history.count_refusals(4)) == "bcd"
    lose_key_holders([4, 5])
    assert sites.select_names(refusal_counts=history.count_refusals(6)) == "bca"


def test_the_answer_timeout_covers_the_key_holders_own_links():
    federation = Federation(label_counts={site_id: {"common": 100} for site_id in "abc"})
    plan = federation.plan_round()
    receipts = [
        msgspec.structs.replace(receipt, uplink_kilobits_per_second=32)
        for receipt in federation.create_receipts(plan, federation.create_payloads(plan))
    ]
    terms = MaskingTerms(
        round_number=1,
        base_model_hash=plan.base_model_hash,
        key_holders=Sites(dict.fromkeys("abc")).select_holders(refusal_counts={}),
        segments={"": SegmentTerms(bits=8, length=400_000, quorum=2)},
    )
    assert compute_answer_timeout(terms, receipts, 510) > 400_000 * 8 / 32_000


@pytest.mark.parametrize(
    ("disputes", "expected_holders", "expected_alert"),
    [
        (["ae"], "abc", "a site and a key holder disagree: round 1"),
        (["ae", "ae"], "bcd", "a site and a key holder disagree: round 2"),
        (["ae", "ae", "be"], "abc", "sites sent invalid envelopes to several key holders: e"),
        (["ade"], "bcd", "key holders gave a wrong answer, and are avoided: a in round 1"),
        (["ad", "ae"], "bcd", "key holders gave a wrong answer, and are avoided: a in round 2"),
    ],
)
def test_disputed_envelopes_blame_the_side_that_they_have_in_common(
    disputes, expected_holders, expected_alert
):
    """Each dispute has a key holder, and then the sites whose envelope it finds invalid."""
    sites, stored = create_ranked_sites("abcde"), {}
    for round_number, (holder_id, *site_ids) in enumerate(disputes, 1):
        history = KeyHolderHistory()  # Each round has a new leader.
        history.adopt_wrong_answers(stored)
        for _ in range(2):
            history.record_wrong_answer(holder_id, round_number, DisputedEnvelopeError(holder_id, site_ids))
        stored = history.list_wrong_answers(round_number)
    holders = sites.select_holders(refusal_counts=history.count_refusals(9))
    assert "".join(holder.site_id for holder in holders) == expected_holders
    assert history.describe_wrong_answers(9).startswith(expected_alert)


@pytest.mark.parametrize("answers_if_awaited", [True, False])
def test_one_round_in_a_hundred_waits_for_a_key_holder_that_is_always_last(answers_if_awaited):
    holders, history, awaited_rounds = Sites(dict.fromkeys("abc")).select_holders(), KeyHolderHistory(), []
    for round_number in range(1, 250):
        terms = MaskingTerms(
            round_number=round_number, base_model_hash=hash_bytes(b""), key_holders=holders, segments={}
        )
        if is_awaited := "c" in history.list_unchecked_holders(terms):
            awaited_rounds.append(round_number)
        history.record_checked_answers(terms, set("abc" if is_awaited and answers_if_awaited else "ab"))
    assert awaited_rounds == [2, 102, 202]


@pytest.mark.parametrize("seed", range(10))
def test_estimates_that_a_busy_replica_has_lowered_give_the_rarest_task_no_second_key_holder(seed):
    generator = random.Random(seed)
    sites = Sites({site_id: generator.randint(3000, 25_000) for site_id in "abcdefghijkl"})
    rare_sites = generator.sample("abcdefghijkl", 7)
    assert len(set(sites.select_names(rare_sites=rare_sites)).intersection(rare_sites)) <= 1


def test_the_rarest_task_has_a_second_key_holder_rather_than_two_on_links_of_one_megabit():
    sites = Sites(dict.fromkeys("abc", 50_000) | dict.fromkeys("defg", 1000))
    assert len(set(sites.select_names(rare_sites="abc")).intersection("abc")) >= 2


@pytest.mark.parametrize("lowest_rate", [2100, 5000, 12_000])
def test_the_key_holders_do_not_follow_the_estimates_of_equal_links(lowest_rate):
    """A busy replica lowers the estimates of equal links, by factors that differ by up to 4."""
    generator, site_ids = random.Random(lowest_rate), "abcdefghij"
    expected = Sites(dict.fromkeys(site_ids, 50_000)).select_names()
    for _ in range(20):
        sites = Sites({site_id: generator.randint(lowest_rate, 4 * lowest_rate) for site_id in site_ids})
        assert sites.select_names() == expected


@pytest.mark.parametrize(("fast_rate", "other_rate"), [(100_000, 10_000), (10_000, 2400), (3000, 1000)])
def test_the_key_holders_have_the_links_that_are_faster_than_a_busy_replica_explains(fast_rate, other_rate):
    sites = Sites(dict.fromkeys("abcdefghij", other_rate) | dict.fromkeys("bcd", fast_rate))
    assert sorted(sites.select_names()) == list("bcd")
