"""Finding a site whose residues are far too large, from a few samples. See journal/faulty-sites.md."""

import math
from collections.abc import Iterator, Mapping, Sequence

import numpy as np

from mtfed.aggregation.planning import create_assignment
from mtfed.aggregation.segments import Segments
from mtfed.aggregation.sums import get_term_limit
from mtfed.aggregation.updates import RANGE_FACTOR, compute_sample_step, estimate_largest_delta
from mtfed.aggregation.weights import compute_site_weight
from mtfed.codec.residues import center_residues, decode_fixed_point
from mtfed.codec.subspace import reduce_layout
from mtfed.protocol.definition import Layout
from mtfed.protocol.masking import ENCODER_SEGMENT
from mtfed.protocol.rounds import Receipt, RoundPlan

_TERM_LIMIT = 30
"""For each of a site's subjects, and for 100 more that cover its noise. Correct sites measured up to 7.4."""
_OTHER_SITES_FACTOR = 8
"""The limit of exact samples, relative to the other sites'. A correct site has up to 2.5 times theirs."""
_SAMPLE_STEP_FRACTION = 0.8
"""The limit of coarse samples. Their noise alone has a mean size of 0.37 steps."""
_SUSPECT_STEP_FRACTION = 0.1
"""The limit of a suspect's exact samples. In the wider range after an overflow, a correct site has about
0.01 steps, and one with 24 times its residues 0.2."""
_LARGEST_SITE_COUNT = 2


def list_faulty_sites(
    layout: Layout, plan: RoundPlan, receipts: Sequence[Receipt], samples: Mapping[str, Segments]
) -> set[str]:
    """Return the sites whose unmasked `samples` are out of range."""
    site_ids = {*_list_large_terms(plan, samples), *_list_large_deltas(layout, plan, receipts, samples)}
    return site_ids if len(site_ids) <= len(receipts) / 2 else set()  # More show a key holder's wrong answer.


def list_largest_sites(
    plan: RoundPlan, receipts: Sequence[Receipt], samples: Mapping[str, Segments]
) -> list[str]:
    """Return the likeliest causes of an implausible sum in which no site's samples are out of range."""
    if (code := plan.code) is None:
        return []
    sizes = {
        site_id: size / compute_sample_step(code, weight)
        for site_id, size, weight in _measure_deltas(plan, receipts, samples)
    }
    return sorted(sorted(sizes), key=sizes.__getitem__)[-_LARGEST_SITE_COUNT:]


def _measure_deltas(
    plan: RoundPlan, receipts: Sequence[Receipt], samples: Mapping[str, Segments]
) -> list[tuple[str, float, float]]:
    """Return the ID, the samples' mean size and the weight of each site that has trained the encoder."""
    return [
        (receipt.site_id, size, compute_site_weight(plan, receipt))
        for receipt in receipts
        if (size := float(np.abs(center_residues(samples[receipt.site_id][ENCODER_SEGMENT])).mean()))
    ]


def _list_large_terms(plan: RoundPlan, samples: Mapping[str, Segments]) -> Iterator[str]:
    """The first half of a task's terms has its count of rows, which the subjects do not bound."""
    for site_id, drawn in samples.items():
        member = plan.members[site_id]
        for task in drawn.keys() - {ENCODER_SEGMENT}:
            sizes = np.abs(decode_fixed_point(drawn[task])).tolist()
            limit = _TERM_LIMIT * (member.uncapped_counts.get(task, member.label_counts[task]) + 100)
            if max(sizes) > get_term_limit(plan, task) / 2 or (
                plan.code and max(sizes[len(sizes) // 2 :]) > limit
            ):
                yield site_id


def _list_large_deltas(
    layout: Layout, plan: RoundPlan, receipts: Sequence[Receipt], samples: Mapping[str, Segments]
) -> Iterator[str]:
    """A faulty delta stands out from the other sites', and is also too large for the training settings."""
    if (code := plan.code) is None:
        return
    deltas = _measure_deltas(plan, receipts, samples)
    # Sampling noise dominates a delta, so a site's residues grow with the root of its weight.
    total_size = math.fsum(size for _, size, _ in deltas)
    total_root = math.fsum(math.sqrt(weight) for _, _, weight in deltas)
    tensor_sizes = [tensor.size for tensor in reduce_layout(layout, code.subspace).tensors]
    value_range = RANGE_FACTOR[code.bits] * math.sqrt(
        np.average(np.square(code.expected_rms), weights=tensor_sizes)
    )
    unit = 2 / 2**code.bits
    for site_id, size, weight in deltas:
        root = math.sqrt(weight)
        fraction = _SUSPECT_STEP_FRACTION if site_id in plan.suspect_sites else _SAMPLE_STEP_FRACTION
        limit = fraction * compute_sample_step(code, weight) * unit
        if plan.inspection == "exact":
            limit = _OTHER_SITES_FACTOR * root * (total_size - size) / (total_root - root or 1)
        if size > limit + unit:
            directive = create_assignment(plan, site_id, seconds_remaining=0).directive
            if size * value_range > weight * estimate_largest_delta(
                directive, plan.members[site_id].label_counts
            ):
                yield site_id
