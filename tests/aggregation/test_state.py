import msgspec
import numpy as np
import pytest

from mtfed.aggregation.state import OptimizerState, copy_state, parse_state
from mtfed.protocol.errors import FormatError
from mtfed.protocol.validation import ValidationReport

REPORT = ValidationReport(
    subject_count=3, is_perturbed=True, label_sum=0.1, prediction_sum=-0.2, loss_sum=0.3
)


def create_state(site_id="医院"):
    state = copy_state(
        OptimizerState(), tensor_names=["b", "a"], parameter_count=3, validation={"task": {site_id: REPORT}}
    )
    state.tensors["b"][:], state.tensors["a"][:] = [1, 2, 3], [4, 5, 6]
    return state


def test_the_bytes_follow_the_documented_format():
    data = bytes(create_state().data)
    header_end = 9 + int.from_bytes(data[5:9], "little")
    header = msgspec.msgpack.decode(data[9:header_end])
    assert data[:5] == b"MTFO\2"
    assert (header["tensor_names"], header["parameter_count"]) == (["b", "a"], 3)
    assert data[header_end:] == bytes(-header_end % 64) + np.arange(1, 7, dtype="<f4").tobytes()


def test_a_state_round_trips_at_every_padding_size():
    for length in range(1, 65):
        state = create_state("x" * length)
        parsed = parse_state(bytes(state.data))
        np.testing.assert_equal(parsed.tensors, state.tensors)
        assert parsed.validation == state.validation


@pytest.mark.parametrize(("parameter_count", "expected"), [(3, [4, 5, 6]), (2, [0, 0])])
def test_a_copy_is_independent_and_keeps_the_tensors_of_the_same_name_and_size(parameter_count, expected):
    previous = create_state()
    state = copy_state(previous, tensor_names=["a", "new"], parameter_count=parameter_count, validation={})
    np.testing.assert_equal(state.tensors, {"a": expected, "new": [0] * parameter_count})
    assert not np.shares_memory(state.tensors["a"], previous.tensors["a"])


def test_an_optimizer_may_have_no_tensors():
    state = copy_state(create_state(), tensor_names=[], parameter_count=3, validation={})
    assert parse_state(state.data).tensors == {}


def test_the_momentum_of_version_1_is_dropped():
    assert parse_state(b"mtfed-optimizer\1" + np.ones(3, "<f4").tobytes()) == OptimizerState()


def test_a_truncated_extended_or_newer_state_is_an_error():
    data = bytes(create_state().data)
    for variant in (*(data[:size] for size in range(len(data))), data + bytes(4), b"MTFO\3" + data[5:]):
        with pytest.raises(FormatError):
            parse_state(variant)
