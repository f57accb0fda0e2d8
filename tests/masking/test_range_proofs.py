"""The proof of a segment's bound accepts every value within it, rejects large ones, and reveals none."""

import numpy as np
import pytest
from scipy.stats import chisquare

from mtfed.codec.residues import append_checksum
from mtfed.masking.range_proofs import (
    Trials,
    check_bounds,
    create_claims,
    create_proof,
    get_pad_terms,
    open_claims,
)
from mtfed.protocol.masking import SegmentTerms

_generator = np.random.default_rng()


def prove_values(name, values, exponent, dtype):
    """Return whether the proof for the integers `values` is valid, its choices and its opened values."""
    residues = append_checksum(np.asarray(values, np.int64).astype(dtype))
    segment = SegmentTerms(bits=8 * residues.itemsize, length=len(residues), quorum=1)
    streams, pad_streams = (
        np.frombuffer(_generator.bytes(3 * length * residues.itemsize), dtype).reshape(3, -1)
        for length in (segment.length, get_pad_terms(name, segment)[1].length)
    )
    proof, bounds = create_proof(name, residues, exponent, streams=streams, pad_streams=pad_streams)
    (claim,) = create_claims(name, [sum(streams, residues)], [proof], exponent_limits=[40])
    trials = Trials(name, [claim.challenge], len(residues))
    selected = np.array([[trials.select_values(0, stream) for stream in streams[1:]]])
    opened, have_digests = open_claims(
        trials,
        [claim],
        bounds[:1],
        holder_index=0,
        selected=selected,
        pad_streams=pad_streams[None, 1:],
        statements=[b""],
    )
    assert have_digests == [True]
    return check_bounds(opened, [claim], [exponent])[0], list(proof.choices), opened[0]


@pytest.mark.parametrize("dtype", ["<u1", "<u2"])
@pytest.mark.parametrize("exponent", [0, 1, 4, 5, 6, 7, 14, 15, 40])
def test_every_residue_within_the_bound_is_accepted(exponent, dtype):
    bound = 1 << exponent
    for values in (np.full(4096, -bound), np.full(4096, bound - 1), _generator.integers(-bound, bound, 4096)):
        assert all(prove_values("", values, exponent, dtype)[0] for _ in range(20))


@pytest.mark.parametrize(("dtype", "exponent"), [("<u1", 1), ("<u1", 5), ("<u2", 13)])
def test_random_residues_are_rejected(dtype, exponent):
    assert not any(
        prove_values("", _generator.integers(0, 2**16, 4096), exponent, dtype)[0] for _ in range(200)
    )


@pytest.mark.parametrize(
    ("value", "expected"), [(2**30 - 1, True), (-(2**30) + 1, True), (3 * 2**30 + 1, False)]
)
def test_the_bound_of_a_task_covers_each_of_its_terms(value, expected):
    for index in range(0, 250, 10):
        assert prove_values("task", value * (np.arange(250) == index), 30, "<u8")[0] == expected


@pytest.mark.parametrize("value", [-8, 0, 7])
def test_the_opened_values_are_uniform_whatever_the_residues(value):
    """A key holder sees each opened sum, and which pad it has."""
    counts = np.zeros((16, 2))
    for _ in range(100):
        _, choices, opened = prove_values("", np.full(4096, value), 3, "<u1")
        np.add.at(counts, (opened[-len(choices) :] + 8, choices), 1)
    assert chisquare(counts.ravel()).pvalue > 1e-9
