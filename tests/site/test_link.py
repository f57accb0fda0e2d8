"""The link estimate, the time limit of training and the choice of a preferred replica."""

from collections import Counter

import pytest

from mtfed.admin.certificates import CertificateAuthority
from mtfed.simulation.egress import UnloggedEgress
from mtfed.site.client import SiteClient
from mtfed.site.configuration import NetworkSettings
from mtfed.site.link import LinkEstimator
from mtfed.site.state import Credential, Identity

UPDATE_SIZE = 400_000


def create_link(megabits):
    link = LinkEstimator()
    if megabits is not None:
        link.add_sample(500_000, 4 / megabits)
    return link


def test_a_small_transfer_leaves_the_link_unknown():
    link = LinkEstimator()
    link.add_sample(10_000, 0.001)
    assert link.kilobits_per_second is None


def test_only_a_measured_link_has_a_transfer_time():
    assert [create_link(megabits).get_best_seconds(500_000) for megabits in (None, 1, 10)] == [0, 4, 0.4]


def test_a_stalled_piece_does_not_make_a_link_slow():
    link = create_link(10)
    link.add_sample(768 * 1024, 25)
    assert link.get_best_seconds(500_000) == 0.4
    for _ in range(10):
        link.add_sample(125_000, 1)
    assert link.get_best_seconds(500_000) == 4


def test_one_slow_piece_outweighs_many_fast_ones():
    link = create_link(100)
    for _ in range(20):
        link.add_sample(768 * 1024, 0.06)
    link.add_sample(768 * 1024, 25)
    assert link.kilobits_per_second < 700


@pytest.mark.parametrize("megabits", [0.05, 0.1, 0.25, 1, 100])
@pytest.mark.parametrize("seconds_remaining", [120, 300, 510])
def test_training_leaves_time_for_the_upload(megabits, seconds_remaining):
    link = create_link(megabits)
    training_seconds = link.get_training_seconds(UPDATE_SIZE, seconds_remaining)
    assert 0 < training_seconds < seconds_remaining - link.get_transfer_seconds(UPDATE_SIZE)


def test_a_low_estimate_does_not_keep_a_site_from_training():
    assert create_link(0.001).get_training_seconds(UPDATE_SIZE, 510) > 100


def test_sites_spread_evenly_over_the_replicas_and_over_the_survivors():
    certificate = CertificateAuthority.create_root("test").serialize_certificate().decode()
    rankings = []
    for index in range(600):
        identity = Identity(
            federation_id="test",
            definition_hash="",
            site_id=f"site-{index}",
            urls=("https://a", "https://b", "https://c", "http://unencrypted"),
            ca_certificate=certificate,
            credentials=(Credential(private_key=bytes(32), token_hash=""),),
        )
        rankings.append(SiteClient(UnloggedEgress(identity, NetworkSettings())).urls)

    counts = Counter(tuple(urls[:2]) for urls in rankings)
    assert len(counts) == 6 and all(70 < count < 130 for count in counts.values())


def test_slow_responses_shrink_the_pieces_only_after_a_failure():
    link = LinkEstimator()
    for _ in range(20):
        link.add_sample(187_500, 10)
    sizes = [
        link.get_piece_size(acknowledged_size=0, unsent_size=UPDATE_SIZE, has_failed=has_failed)
        for has_failed in (False, True)
    ]
    assert sizes == [187_500, 32 * 1024]


def test_pieces_start_short_then_grow_and_end_short():
    link, sizes = create_link(1), []
    while (unsent_size := 2_840_000 - sum(sizes)) > 0:
        sizes.append(
            min(unsent_size, link.get_piece_size(acknowledged_size=sum(sizes), unsent_size=unsent_size))
        )
    seconds = [link.get_transfer_seconds(size) for size in sizes]
    assert (seconds[0], max(seconds), len(seconds)) == (1.5, 5, 7)
    assert seconds[-1] <= 1.5
