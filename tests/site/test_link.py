"""The link estimate, the upload budget and the choice of a preferred replica."""

from collections import Counter

import pytest

from mtfed.admin.certificates import CertificateAuthority
from mtfed.protocol.definition import Layout, TensorSpec
from mtfed.protocol.learning import TrainingDirective, TrainingSettings
from mtfed.protocol.rounds import Assignment
from mtfed.simulation.egress import create_unlogged_egress
from mtfed.site.client import SiteClient
from mtfed.site.configuration import NetworkSettings
from mtfed.site.link import LinkEstimator, UploadBudget
from mtfed.site.state import Credential, Identity

LAYOUT = Layout(tensors=(TensorSpec(name="weight", shape=(40_000_000,), is_quantized=True),), head_size=65)


def create_link(megabits):
    link = LinkEstimator()
    if megabits is not None:
        link.add_sample(500_000, 4 / megabits)
    return link


def create_budget(megabits, *, layout=LAYOUT, bits=0.57):
    directive = TrainingDirective(
        training=TrainingSettings(),
        tasks={},
        loss_weights={"sepsis": 1},
        total_label_counts={},
        affinity={},
    )
    assignment = Assignment(
        epoch=1,
        round_number=1,
        base_version=0,
        base_model_hash="",
        seconds_remaining=510,
        uplink_bits=bits,
        minimum_uplink_bits=0.24,
        directive=directive,
    )
    return UploadBudget(layout, assignment, create_link(megabits))


def test_a_small_transfer_leaves_the_link_unknown():
    link = LinkEstimator()
    link.add_sample(10_000, 0.001)
    assert link.kilobits_per_second is None


def test_one_slow_piece_outweighs_many_fast_ones():
    link = create_link(100)
    for _ in range(20):
        link.add_sample(768 * 1024, 0.06)
    link.add_sample(768 * 1024, 25)
    assert link.kilobits_per_second < 700


@pytest.mark.parametrize("megabits", [0.05, 0.1, 0.25, 1, 100])
@pytest.mark.parametrize("seconds_remaining", [30, 60, 120, 300, 510])
def test_training_and_upload_together_meet_every_deadline_that_can_be_met(megabits, seconds_remaining):
    budget = create_budget(megabits)
    training_seconds = budget.get_training_seconds(seconds_remaining)
    bits = budget.choose_bits(seconds_remaining - training_seconds)
    fastest_seconds = 40 * 0.24 / megabits

    assert 0.24 <= bits <= 0.57
    if fastest_seconds < seconds_remaining:
        assert budget.is_feasible(seconds_remaining)
        assert training_seconds + 40 * bits / megabits < seconds_remaining
    elif fastest_seconds > seconds_remaining + 5:
        assert not budget.is_feasible(seconds_remaining)


@pytest.mark.parametrize("megabits", [None, 0.25, 1])
def test_the_assigned_rate_is_kept_while_there_is_time(megabits):
    budget = create_budget(megabits)
    training_seconds = budget.get_training_seconds(510)
    assert training_seconds > 350
    assert budget.choose_bits(510 - training_seconds) == pytest.approx(0.57, abs=2e-4)


@pytest.mark.parametrize(
    ("parameter_count", "bits", "expected"),
    [(40_000_000, 0.08, True), (40_000_000, 1, False), (9000, 8, False)],
)
def test_the_probe_is_skipped_if_the_upload_can_safely_measure_the_link(parameter_count, bits, expected):
    layout = Layout(
        tensors=(TensorSpec(name="a", shape=(parameter_count,), is_quantized=True),), head_size=65
    )
    assert create_budget(None, layout=layout, bits=bits).can_skip_probe(510) == expected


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
        rankings.append(SiteClient(create_unlogged_egress(identity, NetworkSettings())).urls)

    counts = Counter(tuple(urls[:2]) for urls in rankings)
    assert len(counts) == 6 and all(70 < count < 130 for count in counts.values())


def test_pieces_start_short_then_grow_and_end_short():
    link, sizes = create_link(1), []
    while (unsent_size := 2_840_000 - sum(sizes)) > 0:
        sizes.append(
            min(unsent_size, link.get_piece_size(acknowledged_size=sum(sizes), unsent_size=unsent_size))
        )
    seconds = [link.get_transfer_seconds(size) for size in sizes]
    assert (seconds[0], max(seconds), len(seconds)) == (1.5, 5, 7)
    assert seconds[-1] <= 1.5
