import msgspec
import numpy as np
import pytest

from mtfed.learning.optimizer_state import parse_state, serialize_state
from mtfed.protocol.errors import FormatError

TENSORS = {"b": np.float32([4, 5]), "a": np.float32([1, 2, 3])}


def test_the_bytes_follow_the_documented_format():
    data = serialize_state(TENSORS)
    header_end = 9 + int.from_bytes(data[5:9], "little")
    assert data[:5] == b"MTFO\3"
    assert msgspec.msgpack.decode(data[9:header_end]) == {"sizes": {"a": 3, "b": 2}}
    assert data[header_end:] == np.arange(1, 6, dtype="<f4").tobytes()


@pytest.mark.parametrize("tensors", [TENSORS, {}])
def test_a_state_round_trips_into_writable_tensors(tensors):
    parsed = parse_state(serialize_state(tensors))
    np.testing.assert_equal(parsed, tensors)
    assert all(tensor.flags.writeable for tensor in parsed.values())


@pytest.mark.parametrize("preamble", [b"mtfed-optimizer\1", b"MTFO\2"])
def test_the_momentum_of_an_earlier_format_is_dropped(preamble):
    assert parse_state(preamble + np.ones(3, "<f4").tobytes()) == {}


def test_a_truncated_extended_or_newer_state_is_an_error():
    data = serialize_state(TENSORS)
    for variant in (*(data[:size] for size in range(len(data))), data + bytes(4), b"MTFO\4" + data[5:]):
        with pytest.raises(FormatError):
            parse_state(variant)
