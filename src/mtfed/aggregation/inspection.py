"""Finding the site behind an implausible sum, in the next round. See journal/faulty-sites.md."""

import math
from collections.abc import Iterator, Mapping, Sequence

import numpy as np

from mtfed.aggregation.segments import Segments
from mtfed.aggregation.sums import ReadPayload, compute_rms, get_term_limit
from mtfed.aggregation.updates import RANGE_FACTOR, parse_segments
from mtfed.aggregation.weights import compute_site_weight
from mtfed.codec.residues import center_residues, decode_fixed_point
from mtfed.masking.samples import draw_sample
from mtfed.protocol.base import decode
from mtfed.protocol.definition import Layout
from mtfed.protocol.errors import FaultySiteError
from mtfed.protocol.masking import ENCODER_SEGMENT
from mtfed.protocol.rounds import Receipt, RoundPlan, Update

_EXPECTED_RMS_FACTOR = 5
_OTHER_SITES_FACTOR = 10
"""A faulty delta exceeds both that multiple of the expected mean delta and this one of the others' deltas."""


def inspect_updates(
    layout: Layout,
    plan: RoundPlan,
    receipts: Sequence[Receipt],
    read_payload: ReadPayload,
    mask_samples: Mapping[str, Segments],
) -> None:
    """Raise `FaultySiteError` if the samples of an update are out of range. `mask_samples` is by site."""
    samples = {}
    for receipt in receipts:
        segments = parse_segments(layout, plan, decode(read_payload(receipt), Update))
        drawn = {name: draw_sample(name, residues, receipt.digest) for name, residues in segments.items()}
        if plan.masking is not None:
            drawn = {name: drawn[name] - mask for name, mask in mask_samples[receipt.site_id].items()}
        samples[receipt.site_id] = drawn
    faulty_sites = {
        site_id
        for site_id, drawn in samples.items()
        for task in drawn.keys() - {ENCODER_SEGMENT}
        if np.abs(decode_fixed_point(drawn[task])).max() > get_term_limit(plan, task) / 2
    }
    if faulty_sites := faulty_sites.union(_list_large_deltas(plan, receipts, samples)):
        raise FaultySiteError(faulty_sites, "the update is far out of range")


def _list_large_deltas(
    plan: RoundPlan, receipts: Sequence[Receipt], samples: Mapping[str, Segments]
) -> Iterator[str]:
    if plan.code is None:
        return
    weights = {receipt.site_id: compute_site_weight(plan, receipt) for receipt in receipts}
    sizes = {site_id: compute_rms(center_residues(samples[site_id][ENCODER_SEGMENT])) for site_id in weights}
    total_weight, total_size = math.fsum(weights.values()), math.fsum(sizes.values())
    rounding_error = 2 / 2**plan.code.bits
    for site_id, weight in weights.items():
        other_rms = (total_size - sizes[site_id]) / (total_weight - weight or 1)
        limit = max(_EXPECTED_RMS_FACTOR / RANGE_FACTOR[plan.code.bits], _OTHER_SITES_FACTOR * other_rms)
        if sizes[site_id] > weight * limit + rounding_error:
            yield site_id
