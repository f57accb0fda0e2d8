"""The sizes of updates and steps, and the range of a round's sum."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from mtfed.codec import compute_training_encoder
from mtfed.codec.residues import CHECKSUM_LENGTH, append_checksum, encode_rotated
from mtfed.learning.lifecycle import create_learner
from mtfed.protocol.base import decode, encode
from mtfed.protocol.errors import RefusalReason, RoundRefusedError
from mtfed.protocol.learning import AggregationSettings, TrainingSettings
from mtfed.protocol.settings import CodecSettings, Settings
from mtfed.tasks.statistics import flatten_statistics
from mtfed.updates.codes import UPDATE_SIZE
from mtfed.updates.ranges import RangeOverflowError, check_range
from mtfed.updates.segments import UpdateCodec
from mtfed.updates.sums import UpdateSum
from tests.aggregation.federation import LARGE_DEFINITION, SITE_IDS, STEP_SCALE, TASKS, Federation

PARAMETER_COUNT = LARGE_DEFINITION.layout.parameter_count
FIRST_RELEASE_CODEC = {
    "downlink_bits": 0.57,
    "uplink_bits": 0.57,
    "minimum_uplink_bits": 0.24,
    "maximum_uplink_bits": 2.0,
    "ingest_budget_megabytes": 1200.0,
}


def measure_sizes(**settings):
    """Return the bytes of an update and of a step."""
    federation = Federation(
        Settings(tasks=TASKS, **settings).reset_former_defaults(), definition=LARGE_DEFINITION
    )
    aggregate = federation.commit_round(SITE_IDS[:6])
    return aggregate.manifest.updates[0].receipt.size, len(aggregate.step)


def commit_delta(federation, rms, *, retry_rms=()):
    """Let every site send one delta, whose RMS is relative to the step scale. Return the relative error."""
    plan = federation.plan_round(retry_rms=retry_rms)
    results = {site_id: federation.create_result(plan, site_id) for site_id in SITE_IDS[:6]}
    delta = results[SITE_IDS[0]].coefficients
    delta = delta * np.float32(rms * STEP_SCALE / delta.std())
    results = {
        site_id: dataclasses.replace(result, coefficients=delta) for site_id, result in results.items()
    }
    model = federation.commit_results(plan, results, learner=create_learner(lambda _: [])).model
    change = compute_training_encoder(federation.layout, model) - model.encoder
    size = federation.layout.tensors[0].size
    return np.linalg.norm(change[:size] - delta[:size]) / np.linalg.norm(delta[:size])


def create_large_federation(**training):
    settings = Settings(
        tasks=TASKS, training=TrainingSettings(**training), codec=CodecSettings(downlink_bits=32)
    )
    return Federation(settings, definition=LARGE_DEFINITION)


@pytest.mark.parametrize("pace", ["fixed", "continuous"])
def test_the_default_update_fills_its_size_at_any_pace(pace):
    update_size, step_size = measure_sizes(pace=pace)
    assert update_size == pytest.approx(UPDATE_SIZE, rel=0.03)
    assert step_size < update_size


@pytest.mark.parametrize("changes", [{}, {"uplink_bits": 2.0, "downlink_bits": 1.0}])
def test_explicit_rates_are_honoured_even_if_they_equal_the_defaults_of_the_first_release(changes):
    codec = decode(encode(FIRST_RELEASE_CODEC | changes), CodecSettings)
    expected = [bits * PARAMETER_COUNT / 8 for bits in (codec.uplink_bits, codec.downlink_bits)]
    assert measure_sizes(codec=codec) == pytest.approx(expected, abs=8000)


@pytest.mark.parametrize(
    ("codec", "learning_rate", "expected"),
    [(FIRST_RELEASE_CODEC, 1.4, 1.0), (dict.fromkeys(FIRST_RELEASE_CODEC), 0.7, 0.7), ({}, 1.4, 1.4)],
)
def test_only_a_learning_rate_that_an_earlier_release_stored_as_its_default_is_reset(
    codec, learning_rate, expected
):
    aggregation = AggregationSettings(learning_rate=learning_rate)
    settings = Settings(tasks=TASKS, codec=CodecSettings(**codec), aggregation=aggregation)
    assert settings.reset_former_defaults().aggregation.learning_rate == expected


@pytest.mark.parametrize("changes", [{}, {"downlink_bits": 2.0}])
def test_the_stored_defaults_of_the_first_release_select_the_automatic_sizes(changes):
    stored = {
        "codec": decode(encode(FIRST_RELEASE_CODEC | changes), CodecSettings),
        "aggregation": AggregationSettings(annealing_version=60),
    }
    assert measure_sizes(**stored) == measure_sizes(codec=CodecSettings(**changes))


@pytest.mark.parametrize("growth_factor", [0.5, 1.4])
def test_the_range_follows_the_sums(growth_factor):
    federation = create_large_federation()
    initial_rms = federation.plan_round().code.expected_rms[0]
    assert max(commit_delta(federation, initial_rms * growth_factor**index) for index in range(6)) < 0.3


@pytest.mark.parametrize("training", [{}, {"learning_rate": 0.2}, {"step_count": 500}])
def test_an_overflow_refuses_the_round_and_the_next_one_commits(training):
    """The sites' steps grow with these settings, which change after the range has adapted to small sums."""
    federation = create_large_federation()
    for rms in (0.03, 0.01):
        commit_delta(federation, rms)
    federation.settings = create_large_federation(**training).settings
    rms = 6 * federation.settings.training.learning_rate * federation.settings.training.step_count
    with pytest.raises(RoundRefusedError, match="overflowed") as error:
        commit_delta(federation, rms)
    assert (error.value.reason, federation.manifest.version) == (RefusalReason.IMPLAUSIBLE_SUM, 2)
    assert commit_delta(federation, rms, retry_rms=error.value.retry_rms) < 0.2
    assert commit_delta(federation, rms) < 0.2


@pytest.mark.parametrize("factor", [1, 1000])
@pytest.mark.parametrize(
    ("settings", "rms", "minimum_retry_count"), [({}, 1, 1), ({}, 2, 2), ({"clip_factor": 100}, 10, 2)]
)
def test_the_range_widens_until_the_sum_fits(factor, settings, rms, minimum_retry_count):
    federation = create_large_federation()
    federation.settings = replace(federation.settings, aggregation=AggregationSettings(**settings))
    for _ in range(6):
        commit_delta(federation, 0.1 / factor)
    retry_rms, retry_count, errors = (), 0, []
    while not errors:
        assert max(retry_rms, default=0) < 100
        try:
            errors.append(commit_delta(federation, rms, retry_rms=retry_rms))
        except RoundRefusedError as error:
            assert error.retry_rms[0] > max(retry_rms[:1], default=0)
            retry_rms, retry_count = error.retry_rms, retry_count + 1
    assert retry_count >= minimum_retry_count and errors[0] < 0.2


@pytest.mark.parametrize("factor", [8, 1000])
def test_one_wrapped_block_refuses_the_round_and_later_ranges_fit_it(factor):
    """All other blocks of the sum keep their size."""
    federation = create_large_federation()

    def commit_large_block(factor, retry_rms=()):
        plan = federation.plan_round(retry_rms=retry_rms)
        result = federation.create_result(plan, SITE_IDS[0])
        result.coefficients[:] *= 0.01
        result.coefficients[-20_000:-12_000] *= factor
        results = {
            site_id: dataclasses.replace(
                federation.create_result(plan, site_id), coefficients=result.coefficients
            )
            for site_id in SITE_IDS
        }
        federation.commit_results(plan, results)

    for _ in range(4):
        commit_large_block(1)
    with pytest.raises(RoundRefusedError, match=r"overflowed in [1-3] of") as refusal:
        commit_large_block(factor)
    retry_rms = refusal.value.retry_rms
    while federation.manifest.version == 4:
        try:
            commit_large_block(factor, retry_rms)
        except RoundRefusedError as error:
            retry_rms = error.retry_rms
    for _ in range(4):
        commit_large_block(factor)


def test_a_task_sum_that_is_out_of_range_refuses_the_round():
    """Wrong masks with a valid checksum could give such a sum."""
    federation = Federation()
    plan = federation.plan_round()
    payloads, update_sum = federation.create_payloads(plan), UpdateSum(federation.layout, plan)
    update_sum.add_updates(
        federation.create_receipts(plan, payloads), lambda receipt: payloads[receipt.site_id]
    )
    length = UpdateCodec.from_plan(federation.layout, plan).get_segment("rare").length - CHECKSUM_LENGTH
    mask = append_checksum(np.full(length, 2**62, "<u8")) - append_checksum(np.zeros(length, "<u8"))
    with pytest.raises(RoundRefusedError, match="task rare is out of range") as error:
        update_sum.decode_sums(["rare"], {"rare": mask})
    assert error.value.reason == RefusalReason.IMPLAUSIBLE_SUM


def test_a_task_update_that_is_out_of_range_refuses_the_round():
    federation = Federation()
    plan = federation.plan_round()
    results = {site_id: federation.create_result(plan, site_id) for site_id in SITE_IDS}
    flatten_statistics(results[SITE_IDS[0]].tasks["rare"])[-1] = 1e12
    with pytest.raises(RoundRefusedError, match=f"of {SITE_IDS[0]} are out of range") as error:
        federation.commit_results(plan, results)
    assert error.value.reason == RefusalReason.SUSPECT_UPDATE


@pytest.mark.parametrize("bits", [8, 16])
def test_one_coefficient_cannot_wrap_its_block_unnoticed(bits):
    """The second round of signs spreads it over unequal values, so they do not all wrap alike."""
    federation, generator = Federation(), np.random.default_rng(0)
    code = replace(federation.plan_round().code, bits=bits)
    values, seed = np.zeros(federation.layout.parameter_count, np.float32), code.subspace.seed
    for magnitude in range(20, 1000, 4):
        values[-1] = magnitude
        residues = encode_rotated(
            values, sign_seed=seed, dtype=np.dtype(f"<u{bits // 8}"), generator=generator
        )
        with pytest.raises(RangeOverflowError):
            check_range(federation.layout, code, TrainingSettings(), residues)
