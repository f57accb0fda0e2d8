"""The sums of a round's updates, which are all that learning reads.

Residues add exactly, so the sums depend only on the sealed set: not on the order of the arrivals, and not
on what was added before the seal.
"""

import math
from collections.abc import Callable, Collection, Iterable, Sequence
from statistics import median_low

import numpy as np

from mtfed.codec.residues import CHECKSUM_LENGTH, Residues, compute_checksum, is_within_bound
from mtfed.codec.subspace import TAIL_TENSOR, reduce_layout
from mtfed.learning.sums import RoundSums
from mtfed.learning.weights import compute_site_weight
from mtfed.protocol.base import Buffer, Struct, decode
from mtfed.protocol.definition import Layout
from mtfed.protocol.errors import RefusalReason, RoundRefusedError
from mtfed.protocol.masking import ENCODER_SEGMENT, INPUT_TENSOR
from mtfed.protocol.rounds import Receipt, RoundPlan, Update
from mtfed.tasks.statistics import TaskStatistics
from mtfed.updates.assignments import create_assignment
from mtfed.updates.encoding import parse_segments
from mtfed.updates.limits import RANGE_FACTOR, compute_exponent_limit
from mtfed.updates.ranges import has_wrapped, measure_rms
from mtfed.updates.segments import Segments, UpdateCodec

ReadPayload = Callable[[Receipt], Buffer]


class PartialSum(Struct, frozen=True, kw_only=True):
    """An `UpdateSum` of some of a round's updates, as a message. In a masked round it is still masked."""

    segments: dict[str, bytes]
    exponent_limits: dict[str, list[int]]
    step_scales: dict[str, tuple[float, ...]]
    """By site. It has every site of the sum."""
    out_of_range_sites: set[str]


class UpdateSum:
    """The modular sum of validated updates of the round `plan`. After an exception it must be discarded."""

    def __init__(self, layout: Layout, plan: RoundPlan) -> None:
        self.plan = plan
        self._layout = layout
        self._codec = UpdateCodec.from_plan(layout, plan)
        self._segments: Segments = {
            spec.name: np.zeros(spec.length, spec.dtype)
            for spec in self._codec.list_segments(plan.settings.tasks)
        }
        self._receipts: dict[str, Receipt] = {}
        self._exponent_limits: dict[str, list[int]] = {name: [] for name in self._segments}
        self.out_of_range_sites: set[str] = set()
        """The sites whose unmasked residues exceed their stated bound, or whose bound exceeds its limit."""
        self._step_scales: dict[str, tuple[float, ...]] = {}

    def add_updates(self, receipts: Iterable[Receipt], read_payload: ReadPayload) -> None:
        """Add those of `receipts` that are not in the sum yet."""
        for receipt in receipts:
            if not self.contains_update(receipt):
                self.add_update(receipt, decode(read_payload(receipt), Update))

    def add_update(self, receipt: Receipt, update: Update) -> dict[str, tuple[Residues, int]]:
        """Return the bounded residues and the `compute_exponent_limit` of each of the update's segments."""
        assignment, segments = create_assignment(self.plan, receipt.site_id, seconds_remaining=0), {}
        for name, residues in parse_segments(self._layout, self.plan, update).items():
            self._segments[name] += residues
            limit = compute_exponent_limit(assignment, name)
            bounded = residues[self._codec.get_segment(name).packed_length :]
            segments[name] = bounded, limit
            self._exponent_limits[name].append(limit)
            exponent = update.bound_exponents.get(name)
            if exponent is not None and (
                exponent > limit or not is_within_bound(bounded[:-CHECKSUM_LENGTH], 1 << exponent)
            ):
                self.out_of_range_sites.add(receipt.site_id)
        self._receipts[receipt.site_id] = receipt
        self._step_scales[receipt.site_id] = update.step_scales
        return segments

    def get_partial_sum(self) -> PartialSum:
        names = [name for name, limits in self._exponent_limits.items() if limits]
        return PartialSum(
            segments={name: self._segments[name].tobytes() for name in names},
            exponent_limits={name: self._exponent_limits[name] for name in names},
            step_scales=self._step_scales,
            out_of_range_sites=self.out_of_range_sites,
        )

    def add_partial_sum(self, part: PartialSum, receipts: Iterable[Receipt]) -> None:
        """Add the sum of some of `receipts`, none of which is in this sum yet."""
        added = {receipt.site_id: receipt for receipt in receipts if receipt.site_id in part.step_scales}
        assert len(added) == len(part.step_scales) and self._receipts.keys().isdisjoint(added)
        for name, data in part.segments.items():
            self._segments[name] += np.frombuffer(data, self._segments[name].dtype)
            self._exponent_limits[name] += part.exponent_limits[name]
        self._receipts |= added
        self._step_scales |= part.step_scales
        self.out_of_range_sites |= part.out_of_range_sites

    def contains_update(self, receipt: Receipt) -> bool:
        return receipt.site_id in self._receipts

    def is_subset(self, receipts: Collection[Receipt]) -> bool:
        """Return whether every update in the sum is one of `receipts`."""
        return {receipt.digest for receipt in self._receipts.values()} <= {
            receipt.digest for receipt in receipts
        }

    def decode_sums(
        self, tasks: Collection[str], mask_sums: Segments, *, is_encoder_withheld: bool = False
    ) -> RoundSums:
        """Return the sums of the encoder and of `tasks`. Raises `RoundRefusedError` if one is implausible."""
        layout, code = self._layout, self.plan.code
        segments = self._segments | {name: self._segments[name] - mask for name, mask in mask_sums.items()}
        task_sums = {task: self._decode_terms(task, segments[task]) for task in tasks}
        residues = segments[ENCODER_SEGMENT]
        if is_encoder_withheld:
            residues = np.zeros_like(residues)
        else:
            self._verify_checksum(ENCODER_SEGMENT, residues)
        if code is None:
            return RoundSums(
                outputs=task_sums, mean_delta=np.zeros(0, np.float32), step_scales=(), expected_rms=()
            )
        reduced = reduce_layout(layout, code.subspace)
        is_wrapped = has_wrapped(residues[:-CHECKSUM_LENGTH])
        values = self._codec.decode_sum(self._codec.get_segment(ENCODER_SEGMENT), residues)
        for tensor, indexes in reduced.iterate_slices():
            if is_wrapped or (
                self.plan.trains_only_inputs and tensor.name not in (INPUT_TENSOR, TAIL_TENSOR)
            ):
                values[indexes] = 0
        weight = math.fsum(compute_site_weight(self.plan, receipt) for receipt in self._receipts.values())
        weight = weight or 1.0  # Sites that have only untrained tasks send zeros.
        step_scales = tuple(median_low(scales) for scales in zip(*self._step_scales.values(), strict=True))
        error = RANGE_FACTOR[code.bits] * math.sqrt(len(self._receipts)) / 2**code.bits / weight
        error *= math.sqrt(2) if code.is_halved else 1
        next_rms = measure_rms(reduced, code, values, weight=weight, site_count=len(self._receipts))
        return RoundSums(
            rounding_errors=tuple(
                error * rms * scale for rms, scale in zip(code.expected_rms, step_scales, strict=True)
            ),
            outputs=task_sums,
            mean_delta=values * self._codec.compute_ranges(step_scales) / np.float32(weight),
            step_scales=step_scales,
            expected_rms=() if is_wrapped or (code.is_bounded and not values.any()) else next_rms,
            is_wrapped=is_wrapped,
        )

    def _verify_checksum(self, name: str, residues: Residues) -> None:
        """Each update adds 1 to the checksum, so another value shows that masks remain in the sum."""
        count = len(self._exponent_limits[name])
        if np.any(compute_checksum(residues) != np.array(count).astype(residues.dtype)):
            message = f"the answers do not remove the masks of {name or 'the encoder'}"
            raise RoundRefusedError(RefusalReason.IMPLAUSIBLE_SUM, message)

    def _decode_terms(self, task: str, residues: Residues) -> TaskStatistics:
        self._verify_checksum(task, residues)
        limit = sum(1 << exponent for exponent in self._exponent_limits[task])
        if not is_within_bound(
            residues[self._codec.get_segment(task).packed_length : -CHECKSUM_LENGTH], limit
        ):
            raise RoundRefusedError(RefusalReason.IMPLAUSIBLE_SUM, f"the sum of task {task} is out of range")
        return self._codec.decode_statistics(task, residues)


def list_task_sites(plan: RoundPlan, receipts: Sequence[Receipt]) -> dict[str, list[str]]:
    """Return, for each task of `plan`, the sorted sites whose update has it."""
    sites: dict[str, list[str]] = {task: [] for task in sorted(plan.quorums.heads)}
    for receipt in sorted(receipts, key=lambda receipt: receipt.site_id):
        for task in receipt.summary.tasks:
            sites[task].append(receipt.site_id)
    return sites
