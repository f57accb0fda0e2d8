"""Faults of one site's update at each stage of its creation, for an `InProcessFederation`."""

import contextlib
import dataclasses
import itertools
from unittest import mock

import numpy as np

from mtfed.codec.residues import CHECKSUM_LENGTH, append_checksum
from mtfed.masking import envelopes
from mtfed.protocol.errors import RequestError, RoundRefusedError
from mtfed.protocol.masking import KEY_HOLDER_COUNT
from mtfed.site.rounds.declines import DeclineError
from mtfed.tasks.statistics import flatten_statistics
from mtfed.updates import encoding as updates

FACTOR = 1000
_generator = np.random.default_rng(0)


def scale_result(part, _site_id, result):
    """`part` is "encoder", "gradient", "training_delta", "deltas", "all" or "garbage"."""
    for terms in result.tasks.values() if len(result.coefficients) else ():
        if part == "garbage":
            flatten_statistics(terms)[:] = _generator.normal(0, FACTOR, len(flatten_statistics(terms)))
        for values in {
            "gradient": [terms["head"]["gradient"], terms["training_delta"]],
            "training_delta": [terms["training_delta"]],
            "deltas": [flatten_statistics(terms["head"]), terms["training_delta"]],
            "all": [flatten_statistics(terms)],
        }.get(part, []):
            values *= FACTOR
    factor = np.float32(1 if part in ("gradient", "training_delta") else FACTOR)
    return dataclasses.replace(result, coefficients=factor * result.coefficients)


@contextlib.contextmanager
def corrupt_residues(kind, part, *, has_valid_checksum, checks_bound=False):
    """`kind` is "scaled", "garbage" or "one_value", and `part` is "encoder" or "tasks".

    Without `checks_bound` the site does not notice, so that only the others can find the fault.
    """
    encode_segments = updates.encode_segments

    def encode_faulty_segments(*arguments):
        segments = encode_segments(*arguments)
        for name, residues in segments.items():
            if (part == "tasks") == bool(name):
                if kind == "scaled":
                    residues = (FACTOR * residues.astype(np.uint64)).astype(residues.dtype)
                elif kind == "one_value":
                    residues[0] ^= 1 << (8 * residues.itemsize - 1)
                else:
                    residues = np.frombuffer(_generator.bytes(residues.nbytes), residues.dtype)
                segments[name] = (
                    append_checksum(residues[:-CHECKSUM_LENGTH]) if has_valid_checksum else residues
                )
        return segments

    is_within_bound = updates.is_within_bound if checks_bound else lambda *_: True
    with mock.patch.multiple(
        updates, encode_segments=encode_faulty_segments, is_within_bound=is_within_bound
    ):
        yield


def corrupt_stream(segment_name, seed_index, *, index):
    """Return a context in which a site's stream of one seed has a wrong bit in the residue at `index`."""
    generate_stream, seed_indexes = envelopes.generate_stream, itertools.cycle(range(KEY_HOLDER_COUNT))

    def generate_wrong_stream(seed, name, segment):
        stream = generate_stream(seed, name, segment)
        if name == segment_name and next(seed_indexes) == seed_index:
            stream[index] ^= 1 << (8 * stream.itemsize - segment.bits)
        return stream

    return mock.patch.object(envelopes, "generate_stream", generate_wrong_stream)


def run_faulty_round(federation, faulty_id, *, transform_result=None, context=contextlib.nullcontext):
    """Return whether the round was committed, and the sites that the administrator is told of."""
    plan, named_sites = federation.open_round(), set()
    payloads = {
        site_id: federation.create_payload(plan, site_id) for site_id in plan.members.keys() - {faulty_id}
    }
    if faulty_id in plan.members:
        try:
            with context():
                payload = federation.create_payload(plan, faulty_id, transform_result=transform_result)
            if updates.validate_update(
                federation.definition.layout, plan, site_id=faulty_id, payload=payload
            ).is_scaled_down:
                named_sites.add(faulty_id)
            payloads[faulty_id] = payload
        except (DeclineError, RequestError):
            named_sites.add(faulty_id)
    try:
        manifest = federation.commit_round(plan, payloads)
    except RoundRefusedError:
        return False, named_sites | federation.suspended_sites
    return True, named_sites | {item.site_id for item in manifest.receipts if item.summary.is_scaled_down}
