"""The sizes of updates and steps, and the limits of a task's sum."""

import numpy as np
import pytest
from msgspec.structs import replace

from mtfed.codec.residues import CHECKSUM_LENGTH, append_checksum
from mtfed.codec.subspace import reduce_layout
from mtfed.learning.directive import get_directive
from mtfed.model.encoders.encoder import Encoder
from mtfed.protocol.base import decode, encode
from mtfed.protocol.errors import RefusalReason, RoundRefusedError
from mtfed.protocol.learning import AggregationSettings
from mtfed.protocol.legacy import reset_former_defaults
from mtfed.protocol.settings import CodecSettings, Settings
from mtfed.tasks.statistics import flatten_statistics
from mtfed.updates.codes import UPDATE_SIZE, compute_pace_gain, plan_code
from mtfed.updates.segments import UpdateCodec
from mtfed.updates.sums import UpdateSum
from tests.aggregation.federation import LARGE_DEFINITION, SITE_IDS, TASKS, Federation
from tests.model.training_setup import create_schema

PARAMETER_COUNT = LARGE_DEFINITION.layout.parameter_count
FIRST_RELEASE_CODEC = {
    "downlink_bits": 0.57,
    "uplink_bits": 0.57,
    "minimum_uplink_bits": 0.24,
    "maximum_uplink_bits": 2.0,
    "ingest_budget_megabytes": 1200.0,
}


def measure_sizes(**settings):
    """Return the bytes of an update without the `extra_fields` of its round, and of a step."""
    federation = Federation(
        reset_former_defaults(Settings(tasks=TASKS, **settings)), definition=LARGE_DEFINITION
    )
    extra_fields = get_directive(federation.plan_round()).extra_fields
    extra_size = 8 * sum(sum(fields.values()) for fields in extra_fields.values())
    aggregate = federation.commit_round(SITE_IDS[:6])
    return aggregate.manifest.updates[0].receipt.size - extra_size, len(aggregate.step)


def test_the_default_update_fills_its_size_at_the_fixed_pace():
    update_size, step_size = measure_sizes(pace="fixed")
    assert update_size == pytest.approx(UPDATE_SIZE, rel=0.03)
    assert step_size < update_size


@pytest.mark.parametrize(("encoder", "fraction"), [("40m", 0.4), ("small", 1)])
def test_continuous_pace_sends_fewer_coefficients_only_of_a_model_that_is_hashed_anyway(encoder, fraction):
    features = create_schema(32)
    definition = replace(LARGE_DEFINITION, features=features, layout=Encoder(encoder, features).layout)
    fixed_count, count = (
        reduce_layout(definition.layout, code.subspace).parameter_count
        for pace in ("fixed", "continuous")
        for code in [
            plan_code(definition, Settings(tasks=TASKS, pace=pace), (), round_number=1, site_count=9)
        ]
    )
    assert 0.6 * fraction * fixed_count < count <= fraction * fixed_count
    gain = compute_pace_gain(definition, Settings(tasks=TASKS, pace="continuous"))
    assert gain == 1 if encoder == "small" else 1.2 < gain < 1.3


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
    assert reset_former_defaults(settings).aggregation.learning_rate == expected


@pytest.mark.parametrize("changes", [{}, {"downlink_bits": 2.0}])
def test_the_stored_defaults_of_the_first_release_select_the_automatic_sizes(changes):
    stored = {
        "codec": decode(encode(FIRST_RELEASE_CODEC | changes), CodecSettings),
        "aggregation": AggregationSettings(annealing_version=60),
    }
    assert measure_sizes(**stored) == measure_sizes(codec=CodecSettings(**changes))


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
