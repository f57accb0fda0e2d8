"""No size of the encoder's sum refuses a round, and no wrapped sum is applied."""

import numpy as np
import pytest
from msgspec.structs import replace

from mtfed.codec.residues import decode_rotated, encode_rotated
from mtfed.codec.subspace import reduce_layout
from mtfed.coordinator.api.site_status import list_encoder_alerts
from mtfed.protocol.definition import Layout, TensorSpec
from mtfed.protocol.learning import TrainingSettings
from mtfed.protocol.masking import ENCODER_SEGMENT
from mtfed.protocol.settings import Settings
from mtfed.updates.assignments import create_assignment
from mtfed.updates.codes import select_sum_bits
from mtfed.updates.limits import compute_delta_limit
from mtfed.updates.ranges import has_wrapped
from mtfed.updates.segments import UpdateCodec
from mtfed.updates.sums import UpdateSum
from tests.aggregation.federation import DEFINITION, LARGE_DEFINITION, STEP_SCALE, TASKS, Federation


def draw_delta(federation, rms, *, dense_fraction=1.0):
    """Return coefficients whose RMS in step scales is `rms`. Only the last `dense_fraction` are not zero."""
    count = reduce_layout(federation.layout, federation.plan_round().code.subspace).parameter_count
    delta = np.random.default_rng(federation.manifest.version).standard_normal(count, np.float32)
    delta[: round(count * (1 - dense_fraction))] = 0
    return delta * np.float32(rms * STEP_SCALE / np.sqrt(np.mean(delta**2)))


def commit_delta(federation, delta):
    """Let every site send `delta`. Return the cosine of the decoded mean with it, and their norms' ratio."""
    plan = federation.plan_round()
    payloads = {item: federation.create_payload(plan, item, coefficients=delta) for item in plan.members}
    update_sum = UpdateSum(federation.layout, plan)
    update_sum.add_updates(federation.create_receipts(plan, payloads), lambda item: payloads[item.site_id])
    mean = update_sum.decode_sums([], {}).mean_delta.astype(np.float64)
    federation.commit_payloads(plan, payloads)
    norm, expected_norm = np.linalg.norm(mean), np.linalg.norm(delta)
    return mean @ delta / (norm * expected_norm or 1), norm / expected_norm


def get_smallest_limit(federation):
    plan = federation.plan_round()
    return min(
        compute_delta_limit(create_assignment(plan, item, seconds_remaining=1)) for item in plan.members
    )


@pytest.mark.parametrize("dense_fraction", [1, 0.001])
@pytest.mark.parametrize("limit_fraction", [0.01, 1])
@pytest.mark.parametrize(("definition", "expected_cosine"), [(DEFINITION, 1), (LARGE_DEFINITION, 0.5**0.5)])
def test_the_first_round_holds_any_permitted_sum_and_measures_it(
    definition, expected_cosine, limit_fraction, dense_fraction
):
    federation = Federation(definition=definition)
    rms = limit_fraction * get_smallest_limit(federation)
    cosine, norm_ratio = commit_delta(federation, draw_delta(federation, rms, dense_fraction=dense_fraction))
    assert (cosine, norm_ratio) == (pytest.approx(expected_cosine, abs=0.06), pytest.approx(1, abs=0.08))
    assert commit_delta(federation, draw_delta(federation, rms, dense_fraction=dense_fraction))[0] > 0.99


def test_the_first_round_sends_no_more_bytes_than_the_next():
    federation = Federation(definition=LARGE_DEFINITION)
    first, second = (federation.commit_round().manifest.receipts[0].size for _ in range(2))
    assert first == pytest.approx(second, rel=0.012)


@pytest.mark.parametrize("growth_factors", [[0.5] * 5, [2] * 5, [0.01, 100] * 2])
def test_the_range_follows_the_sums(growth_factors):
    federation, rms = Federation(definition=LARGE_DEFINITION), 0.03
    commit_delta(federation, draw_delta(federation, rms))
    for factor in growth_factors:
        rms *= factor
        cosine, _ = commit_delta(federation, draw_delta(federation, rms))
        assert cosine > 0.97 or factor < 0.5


def test_a_sum_whose_energy_moves_into_few_coefficients_fits():
    """As that of an input layer with many codes does, from one round to the next."""
    federation = Federation(definition=LARGE_DEFINITION)
    commit_delta(federation, draw_delta(federation, 0.1))
    for dense_fraction in (1, 1e-2, 1e-4):
        assert commit_delta(federation, draw_delta(federation, 0.1, dense_fraction=dense_fraction))[0] > 0.99


@pytest.mark.parametrize("training", [{"learning_rate": 0.2}, {"step_count": 500}])
def test_a_change_of_the_local_steps_loses_no_step(training):
    federation = Federation(definition=LARGE_DEFINITION)
    for _ in range(2):
        commit_delta(federation, draw_delta(federation, 0.01))
    federation.settings = Settings(tasks=TASKS, training=TrainingSettings(**training))
    cosines = [commit_delta(federation, draw_delta(federation, 10))[0] for _ in range(2)]
    assert cosines[0] > 0.7 and cosines[1] > 0.99


@pytest.mark.parametrize("factor", [5, 1000])
def test_a_sum_that_outgrows_its_measured_range_costs_one_step_of_the_encoder(factor):
    federation = Federation(definition=LARGE_DEFINITION)
    for _ in range(2):
        commit_delta(federation, draw_delta(federation, 1 / factor))
    assert commit_delta(federation, draw_delta(federation, 1)) == (0, 0)
    manifest = federation.manifest
    assert {head.changed_version for head in manifest.heads.values()} == {3}
    assert {update.weight for update in manifest.updates} == {0}
    assert "grew beyond its range" in list_encoder_alerts(manifest)[0]
    cosines = [commit_delta(federation, draw_delta(federation, 1))[0] for _ in range(2)]
    assert cosines[0] > 0.7 and cosines[1] > 0.99 and not list_encoder_alerts(federation.manifest)


def test_the_bounded_range_holds_and_resolves_the_sum_of_5000_sites():
    """The largest sum has equal deltas at their limit. An ordinary one has independent deltas far below."""
    layout = Layout(tensors=(TensorSpec(name="bias", shape=(4096,), is_quantized=False),), head_size=9)
    federation = Federation(
        label_counts={f"site-{index}": {"common": 500} for index in range(5000)},
        definition=replace(DEFINITION, layout=layout),
    )
    codec, generator = UpdateCodec.from_plan(layout, federation.plan_round()), np.random.default_rng(0)
    spec, ranges = codec.get_segment(ENCODER_SEGMENT), codec.compute_ranges([1.0])
    common_delta = generator.standard_normal(4096)
    for shared_rms, own_rms in ((get_smallest_limit(federation), 0), (0.04, 0.5)):
        values = (shared_rms * common_delta + generator.normal(0, own_rms, (5000, 4096))) / ranges / 5000
        total = np.sum(
            [codec.encode_segment(spec, row, generator) for row in values], axis=0, dtype=spec.dtype
        )
        assert np.corrcoef(codec.decode_sum(spec, total), values.sum(axis=0))[0, 1] > 0.85


@pytest.mark.parametrize("site_count", [1000, 5000])
def test_the_rounding_error_of_many_sites_is_about_that_of_240(site_count):
    def measure_error(site_count):
        bits, generator = select_sum_bits(site_count), np.random.default_rng(0)
        values = np.float32(generator.standard_normal((site_count, 4096)) / 6 / site_count**0.5)
        residues = [encode_rotated(row, sign_seed=b"", bits=bits, generator=generator) for row in values]
        total = np.sum(residues, axis=0, dtype=residues[0].dtype)
        return np.std(decode_rotated(total, sign_seed=b"", value_count=4096) - values.sum(axis=0))

    assert measure_error(site_count) < 1.2 * measure_error(240)


@pytest.mark.parametrize("bits", [8, 9, 16])
def test_one_coefficient_cannot_wrap_the_sum_unnoticed(bits):
    values, generator = np.zeros(9090, np.float32), np.random.default_rng(0)
    for magnitude in range(60, 2000, 8):
        values[-1] = magnitude
        assert has_wrapped(encode_rotated(values, sign_seed=bytes(32), bits=bits, generator=generator))


@pytest.mark.parametrize("factor", [2, 2.7, 3.3])
def test_the_second_round_of_many_sites_holds_the_growth_of_a_cohort_with_rare_outcomes(factor):
    label_counts = {f"site-{index:02}": dict.fromkeys(TASKS, 100) for index in range(32)}
    federation = Federation(definition=LARGE_DEFINITION, label_counts=label_counts)
    commit_delta(federation, draw_delta(federation, 0.3))
    assert commit_delta(federation, draw_delta(federation, 0.3 * factor))[0] > 0.5
