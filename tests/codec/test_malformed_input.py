import json
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import zstandard

from mtfed.protocol.errors import FormatError
from tests.codec.fuzzer import build_version_2_payload
from tests.codec.samples import SMALL_LAYOUT, create_delta, create_layout, decode_delta, encode_delta

FREQUENCIES = (65535, 1)
WORDS = bytes([127]) * 192
"""Word 127 of the dictionary of `FREQUENCIES` is 64 zeros."""
FRAME = zstandard.compress(WORDS)
VERSION_2_PAYLOAD = build_version_2_payload(FREQUENCIES, FRAME)
UNSIZED_FRAME = zstandard.ZstdCompressor(write_content_size=False).compress(WORDS)

REPLACEMENTS = {
    "empty": (slice(None), b"", "truncated"),
    "magic": (slice(1), b"X", "starts with"),
    "version": (slice(4, 5), b"\4", "format version 4, expected 3"),
    "mode": (slice(5, 6), b"\3", "mode 3"),
    "zero mode with a body": (slice(5, 6), b"\2", "trailing bytes"),
    "value width": (slice(24, 25), b"\5", "value width 5"),
    "infinite bound": (slice(24, 29), b"\4\0\0\x80\x7f", "group bounds has a non-finite"),
    "scale offset": (slice(25, 27), b"\xff\xff", "non-finite block scale"),
    "NaN bias": (slice(27, 31), b"\xff" * 4, "non-finite"),
    "higher level": (slice(70, 71), b"\xf0", "truncated"),
    "missing byte": (slice(-1, None), b"", "truncated"),
    "trailing byte": (slice(-1, None), b"\0\0", "1 trailing bytes"),
}

MALFORMED_VERSION_2_PAYLOADS = {
    "trailing byte": (VERSION_2_PAYLOAD + b"\0", "one valid zstd frame"),
    "NaN scale": (build_version_2_payload(FREQUENCIES, FRAME, (1, np.nan, 1)), "non-finite"),
    "infinite scale": (build_version_2_payload(FREQUENCIES, FRAME, (1, 1, -np.inf)), "non-finite"),
    "zero frequency": (build_version_2_payload((1, 0), FRAME), "frequencies"),
    "radius 0": (build_version_2_payload((1,), FRAME), "frequencies"),
    "radius 128": (build_version_2_payload((1,) * 129, FRAME), "frequencies"),
    "missing word": (
        build_version_2_payload(FREQUENCIES, zstandard.compress(WORDS[1:]), word_count=191),
        "do not decode",
    ),
    "extra word": (
        build_version_2_payload(FREQUENCIES, zstandard.compress(WORDS + b"\0"), word_count=193),
        "do not decode",
    ),
    "unused word": (
        build_version_2_payload(FREQUENCIES, zstandard.compress(b"\xff" + WORDS), word_count=193),
        "do not decode",
    ),
    "two frames": (build_version_2_payload(FREQUENCIES, FRAME * 2), "one valid zstd frame"),
    "truncated frame": (build_version_2_payload(FREQUENCIES, FRAME[:-1]), "one valid zstd frame"),
    "frame without a size": (build_version_2_payload(FREQUENCIES, UNSIZED_FRAME), "declares -1 words"),
    "declared bomb": (build_version_2_payload(FREQUENCIES, FRAME, word_count=10**9), "1000000000 words"),
    "decompression bomb": (
        build_version_2_payload(FREQUENCIES, zstandard.compress(bytes(10**7))),
        "10000000 words",
    ),
}


@pytest.mark.parametrize("name", REPLACEMENTS)
def test_malformed_delta_is_refused(name):
    payload = bytearray(encode_delta(SMALL_LAYOUT, create_delta(SMALL_LAYOUT)))
    decode_delta(SMALL_LAYOUT, bytes(payload))
    part, replacement, message = REPLACEMENTS[name]
    payload[part] = replacement
    with pytest.raises(FormatError, match=message):
        decode_delta(SMALL_LAYOUT, payload)


@pytest.mark.parametrize("name", MALFORMED_VERSION_2_PAYLOADS)
def test_malformed_version_2_delta_is_refused(name):
    assert not decode_delta(SMALL_LAYOUT, VERSION_2_PAYLOAD).any()
    payload, message = MALFORMED_VERSION_2_PAYLOADS[name]
    with pytest.raises(FormatError, match=message):
        decode_delta(SMALL_LAYOUT, payload)


def test_delta_of_another_layout_is_refused():
    for payload in (VERSION_2_PAYLOAD, encode_delta(SMALL_LAYOUT, create_delta(SMALL_LAYOUT))):
        with pytest.raises(FormatError, match="9010 parameters, expected 9000"):
            decode_delta(create_layout(9000), payload)


def test_fuzzed_parsers_raise_only_format_errors_under_a_memory_limit_and_bounds_checks(tmp_path):
    output = subprocess.check_output(
        [sys.executable, "-W", "error", "-m", "tests.codec.fuzzer", "20000"],
        env=os.environ | {"NUMBA_BOUNDSCHECK": "1", "NUMBA_CACHE_DIR": str(tmp_path)},
        cwd=Path(__file__).parents[2],
    )
    outcomes = json.loads(output)
    assert len(outcomes) == 10
    assert min(outcomes.values()) > 20
