"""The range of the encoder's sum. It is either derived from the sites' limits, or measured.

A round without a measurement is *bounded*: its range holds the sum of the largest deltas that the sites may
send. Each later round has the range that its predecessor measured. See journal/bounded-ranges.md.
"""

import math
from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from mtfed.codec import Vector
from mtfed.codec.geometry import BLOCK_SIZE
from mtfed.codec.kernels import sum_squares
from mtfed.codec.residues import Residues
from mtfed.learning.directive import Directive
from mtfed.learning.linear_path import get_vector_bounds
from mtfed.protocol.definition import Layout
from mtfed.protocol.outputs import get_task_name
from mtfed.protocol.rounds import PathRanges, RoundPlan, UplinkCode
from mtfed.updates.assignments import create_assignment
from mtfed.updates.limits import MAXIMUM_DELTA_RMS, NOISE_SUBJECT_COUNT, RANGE_FACTOR, compute_delta_limit

_BOUNDED_RMS = 1 / 4
"""Of the largest sum of a bounded round. Like the next, it is relative to half of the modulus."""
_WRAPPED_RMS = 0.4
"""Up to this RMS, at most 1.3% of a block's values wrap, which adds white noise. Uniform ones have 0.58."""
_STABLE_SITE_COUNT = 32
"""The sum of fewer sites varies more, so it gets the wider range that has the rounding error of this many."""
_FIRST_MEASURED_MARGIN = 1.5
"""The smallest factor on the range after a bounded round. The first round trains against heads that start at
zero, and the next sum can be 2.5 times as large."""
_MAXIMUM_RMS_FALL = 2
"""The range then still holds a sum that returns to its previous size."""
_MINIMUM_RMS = 1e-6


def bound_range(plan: RoundPlan) -> RoundPlan:
    """Return `plan` with the range of its members' limits, if its code `is_bounded`."""
    if (code := plan.code) is None or not code.is_bounded:
        return plan
    assignments = (create_assignment(plan, site_id, seconds_remaining=0) for site_id in plan.members)
    largest_rms = math.fsum(
        math.fsum(assignment.task_shares.values()) * compute_delta_limit(assignment)
        for assignment in assignments
    )
    if code.is_halved:  # The half that is sent may have all of a delta's energy.
        largest_rms *= math.sqrt(2)
    rms = max(largest_rms / _BOUNDED_RMS / RANGE_FACTOR[code.bits], _MINIMUM_RMS)
    return replace(plan, code=replace(code, expected_rms=(rms,) * len(code.expected_rms)))


def compute_path_ranges(directive: Directive, label_counts: Mapping[str, Mapping[str, int]]) -> PathRanges:
    """Return `RoundPlan.path_ranges`. The bound on a subject's whole vector also bounds each value."""
    ranges: PathRanges = {}
    for output, state in directive.path_states.items():
        task = get_task_name(output)
        count = sum(counts[task] + NOISE_SUBJECT_COUNT for counts in label_counts.values() if task in counts)
        for field, bound in get_vector_bounds(state).items():
            if field in directive.extra_fields.get(task, {}):
                fields = ranges.setdefault(task, {})
                fields[field] = max(fields.get(field, _MINIMUM_RMS), count * bound)
    return ranges


def has_wrapped(residues: Residues) -> bool:
    """Return whether a block of the sum `residues` is too large to be decoded. It is exact on any CPU."""
    blocks = residues.view(f"<i{residues.itemsize}").reshape(-1, BLOCK_SIZE)
    energy = np.einsum("ij,ij->i", blocks, blocks, dtype=np.int64).max()
    return math.sqrt(energy / BLOCK_SIZE) > _WRAPPED_RMS * (1 << (8 * residues.itemsize - 1))


def measure_rms(
    reduced_layout: Layout, code: UplinkCode, values: Vector, *, weight: float, site_count: int
) -> tuple[float, ...]:
    """Return the next `UplinkCode.expected_rms`, from the decoded sum of updates with a total `weight`."""
    margin = 1.0
    if code.bits < 16 or code.is_halved:
        margin = math.sqrt(max(_STABLE_SITE_COUNT * weight**2 / site_count, 1))
    if code.is_halved:
        margin = max(margin, _FIRST_MEASURED_MARGIN)
    next_rms = []
    for rms, (tensor, indexes) in zip(code.expected_rms, reduced_layout.iterate_slices(), strict=True):
        ratio = RANGE_FACTOR[code.bits] * math.sqrt(sum_squares(values[indexes]) / tensor.size) / weight
        ratio = margin * ratio or 1  # Zeros measure nothing.
        if not code.is_bounded:
            ratio = max(ratio, 1 / _MAXIMUM_RMS_FALL)
        next_rms.append(min(max(rms * ratio, _MINIMUM_RMS), MAXIMUM_DELTA_RMS))
    return tuple(next_rms)
