import json
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import zstandard

from mtfed import codec
from mtfed.protocol.errors import FormatError
from tests.codec import reference
from tests.codec.fuzzer import build_payload
from tests.codec.samples import LARGE_LAYOUT, SMALL_LAYOUT, create_delta, decode_delta, encode_delta

FREQUENCIES = (65535, 1)
WORDS = bytes([reference.build_words(FREQUENCIES).index((0,) * 64)]) * 192
FRAME = zstandard.compress(WORDS)
PAYLOAD = build_payload(FREQUENCIES, FRAME)
UNSIZED_FRAME = zstandard.ZstdCompressor(write_content_size=False).compress(WORDS)

MALFORMED_PAYLOADS = {
    "empty": (b"", "truncated"),
    "magic": (b"X" + PAYLOAD[1:], "starts with"),
    "version": (PAYLOAD[:4] + b"\3" + PAYLOAD[5:], "format version 3, expected 2"),
    "mode": (PAYLOAD[:5] + b"\2" + PAYLOAD[6:], "mode 2"),
    "trailing byte": (PAYLOAD + b"\0", "one valid zstd frame"),
    "NaN bias": (PAYLOAD[:16] + b"\xff" * 4 + PAYLOAD[20:], "non-finite"),
    "NaN scale": (build_payload(FREQUENCIES, FRAME, (1, np.nan, 1)), "non-finite"),
    "infinite scale": (build_payload(FREQUENCIES, FRAME, (1, 1, -np.inf)), "non-finite"),
    "zero frequency": (build_payload((1, 0), FRAME), "frequencies"),
    "radius 0": (build_payload((1,), FRAME), "frequencies"),
    "radius 128": (build_payload((1,) * 129, FRAME), "frequencies"),
    "missing word": (
        build_payload(FREQUENCIES, zstandard.compress(WORDS[1:]), word_count=191),
        "do not decode",
    ),
    "extra word": (
        build_payload(FREQUENCIES, zstandard.compress(WORDS + b"\0"), word_count=193),
        "do not decode",
    ),
    "unused word": (
        build_payload(FREQUENCIES, zstandard.compress(b"\xff" + WORDS), word_count=193),
        "do not decode",
    ),
    "two frames": (build_payload(FREQUENCIES, FRAME * 2), "one valid zstd frame"),
    "truncated frame": (build_payload(FREQUENCIES, FRAME[:-1]), "one valid zstd frame"),
    "frame without a size": (build_payload(FREQUENCIES, UNSIZED_FRAME), "declares -1 words"),
    "declared bomb": (build_payload(FREQUENCIES, FRAME, word_count=10**9), "1000000000 words"),
    "decompression bomb": (build_payload(FREQUENCIES, zstandard.compress(bytes(10**7))), "10000000 words"),
}


def test_unmodified_payload_is_valid():
    assert codec.measure_delta_norm(SMALL_LAYOUT, PAYLOAD) == 0


@pytest.mark.parametrize("parse", [codec.measure_delta_norm, decode_delta])
@pytest.mark.parametrize("name", MALFORMED_PAYLOADS)
def test_malformed_delta_is_refused(name, parse):
    payload, message = MALFORMED_PAYLOADS[name]
    with pytest.raises(FormatError, match=message):
        parse(SMALL_LAYOUT, payload)


def test_error_in_a_later_chunk_is_reported_from_a_thread():
    payload = bytearray(encode_delta(LARGE_LAYOUT, create_delta(LARGE_LAYOUT)))
    word_counts = np.frombuffer(payload, "<u4", count=3, offset=16 + 4 * (50 + 269))
    word_counts[1] += 1
    word_counts[2] -= 1
    with pytest.raises(FormatError, match="do not decode"):
        codec.measure_delta_norm(LARGE_LAYOUT, payload)
    with pytest.raises(FormatError, match="do not decode"):
        codec.decode_delta(LARGE_LAYOUT, payload, sign_seed=b"", thread_count=3)
    with pytest.raises(FormatError, match="do not decode"):
        codec.DeltaSum(LARGE_LAYOUT, exponent=12).add_deltas([(1, payload)], thread_count=3)


def test_delta_of_another_layout_is_refused():
    with pytest.raises(FormatError, match="9010 parameters, expected 1100051"):
        codec.measure_delta_norm(LARGE_LAYOUT, PAYLOAD)


def test_fuzzed_parsers_raise_only_format_errors_under_a_memory_limit_and_bounds_checks(tmp_path):
    output = subprocess.check_output(
        [sys.executable, "-W", "error", "-m", "tests.codec.fuzzer", "20000"],
        env=os.environ | {"NUMBA_BOUNDSCHECK": "1", "NUMBA_CACHE_DIR": str(tmp_path)},
        cwd=Path(__file__).parents[2],
    )
    outcomes = json.loads(output)
    assert len(outcomes) == 6
    assert min(outcomes.values()) > 50
