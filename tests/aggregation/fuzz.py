"""Mutation fuzzing under a memory cap: `python -m tests.aggregation.fuzz update|manifest CASE_COUNT`.

A mutant must be refused with the parser's own error, refuse its round, or be fully usable. Prints how many
were accepted and refused.
"""

import random
import sys

import numpy as np
from msgspec.structs import replace

from mtfed.codec.residues import CHECKSUM_LENGTH, append_checksum
from mtfed.learning.state import read_state
from mtfed.protocol.base import decode, encode
from mtfed.protocol.errors import FormatError, RequestError, RoundRefusedError
from mtfed.protocol.manifest import Manifest
from mtfed.protocol.rounds import Update
from mtfed.updates.encoding import parse_segments, validate_update
from tests.aggregation.federation import LAYOUT, SITE_IDS, Federation, is_model_finite
from tests.support.system import limit_memory_growth

MEMORY_HEADROOM = 512 * 2**20
FRAGMENTS = [
    # 2**32 - 1 items or bytes
    *(bytes([marker]) + b"\xff\xff\xff\xff" for marker in b"\xc6\xc9\xdb\xdd\xdf"),
    b"\x91" * 100_000,  # nested arrays
    b"\xcf" + b"\xff" * 8,
    b"\xcb\x7f\xf8" + bytes(6),
    *(np.float32(value).tobytes() for value in (np.nan, np.inf, 3e38, -1e8, 1e-45, 0)),
]


def mutate_bytes(data, generator):
    mutant = bytearray(data)
    for _ in range(generator.choice([1, 1, 2, 8])):
        start = generator.randrange(len(mutant) + 1)
        fragment = generator.choice(
            [generator.choice(FRAGMENTS), generator.randbytes(generator.choice([1, 4]))]
        )
        replaced_size = generator.choice([len(fragment)] * 6 + [0, 1, len(mutant)])
        mutant[start : start + replaced_size] = fragment
    return bytes(mutant)


def repair_checksums(plan, payload):
    """Let mutated residues reach the aggregation."""
    try:
        update = decode(payload, Update)
        segments = parse_segments(LAYOUT, plan, update)
    except FormatError:
        return payload
    repaired = {
        name: append_checksum(values[:-CHECKSUM_LENGTH]).tobytes() for name, values in segments.items()
    }
    return encode(replace(update, segments=repaired))


def run_fuzzer(parser, case_count):
    federation = Federation()
    federation.label_counts = {site_id: federation.label_counts[site_id] for site_id in SITE_IDS[:2]}
    federation.commit_round()
    plan = federation.plan_round()
    payloads = federation.create_payloads(plan)
    original = payloads[SITE_IDS[0]] if parser == "update" else encode(federation.manifest)
    limit_memory_growth(MEMORY_HEADROOM)

    expected_error = RequestError if parser == "update" else FormatError
    generator, refused_count = random.Random(0), 0
    for _ in range(case_count):
        mutant = mutate_bytes(original, generator)
        try:
            if parser == "update":
                mutant = repair_checksums(plan, mutant)
                validate_update(LAYOUT, plan, site_id=SITE_IDS[0], payload=mutant)
            else:
                manifest = decode(mutant, Manifest)
                read_state(manifest)
        except expected_error:
            refused_count += 1
            continue
        if parser == "update":
            try:
                aggregate = federation.aggregate_payloads(plan, payloads | {SITE_IDS[0]: mutant})
            except RoundRefusedError:
                refused_count += 1
                continue
            assert is_model_finite(aggregate.model)
            manifest = aggregate.manifest
        assert decode(encode(manifest), Manifest) == manifest
    print(case_count - refused_count, refused_count)


if __name__ == "__main__":
    run_fuzzer(sys.argv[1], int(sys.argv[2]))
