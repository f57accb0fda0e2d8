"""The sums of a round's updates, which are all that learning reads.

Residues add exactly, so the sums depend only on the sealed set: not on the order of the arrivals, and not
on what was added before the seal.
"""

import math
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from statistics import median_low

import numpy as np

from mtfed.aggregation.segments import Segments, get_segment_formats
from mtfed.aggregation.terms import Terms, flatten_terms, parse_terms
from mtfed.aggregation.updates import (
    RANGE_FACTOR,
    compute_ranges,
    parse_segments,
)
from mtfed.aggregation.weights import compute_site_weight
from mtfed.codec import Vector
from mtfed.codec.kernels import sum_squares
from mtfed.codec.residues import (
    CHECKSUM_LENGTH,
    Residues,
    center_residues,
    compute_checksum,
    decode_fixed_point,
    decode_rotated,
)
from mtfed.codec.subspace import reduce_layout
from mtfed.masking.samples import draw_sample
from mtfed.protocol.base import Buffer, decode
from mtfed.protocol.definition import Layout
from mtfed.protocol.errors import RefusalReason, RoundRefusedError
from mtfed.protocol.masking import ENCODER_SEGMENT
from mtfed.protocol.rounds import Receipt, RoundPlan, Update

ReadPayload = Callable[[Receipt], Buffer]

_SATURATED_RMS = 0.45
"""Rotated values with a higher RMS have overflowed too often to be of use. Uniform ones have 0.58."""
_MAXIMUM_TERM = 1e4
"""No correct term exceeds this value per subject. Random residues exceed it by far."""
_MAXIMUM_RMS_FALL = 4
_MINIMUM_RMS = 1e-6


@dataclass(frozen=True, kw_only=True)
class RoundSums:
    tasks: Mapping[str, Terms]
    """The tasks that have their quorum and their class minimum."""
    mean_delta: Vector
    """The weighted mean of the sites' coefficients. It is empty in a validation round."""
    step_scales: tuple[float, ...]
    expected_rms: tuple[float, ...]
    """The `UplinkCode.expected_rms` of the next round."""
    rounding_errors: tuple[float, ...] = ()
    """For each tensor, a bound on the standard deviation of the rounding error in `mean_delta`."""


class UpdateSum:
    """The modular sum of validated updates of the round `plan`. After an exception it must be discarded."""

    def __init__(self, layout: Layout, plan: RoundPlan) -> None:
        self.plan = plan
        self._layout = layout
        formats = get_segment_formats(layout, plan.code, plan.settings.tasks)
        self._segments: Segments = {
            name: np.zeros(value.length, value.dtype) for name, value in formats.items()
        }
        self._receipts: dict[str, Receipt] = {}
        self._samples: dict[str, Segments] = {}
        self._step_scales: list[tuple[float, ...]] = []

    def add_updates(self, receipts: Iterable[Receipt], read_payload: ReadPayload) -> None:
        """Add those of `receipts` that are not in the sum yet."""
        for receipt in receipts:
            if not self.contains_update(receipt):
                update = decode(read_payload(receipt), Update)
                samples = self._samples[receipt.site_id] = {}
                for name, residues in parse_segments(self._layout, self.plan, update).items():
                    self._segments[name] += residues
                    samples[name] = draw_sample(name, residues, receipt.digest, self.plan.inspection)
                self._receipts[receipt.site_id] = receipt
                self._step_scales.append(update.step_scales)

    def contains_update(self, receipt: Receipt) -> bool:
        return receipt.site_id in self._receipts

    def is_subset(self, receipts: Collection[Receipt]) -> bool:
        """Return whether every update in the sum is one of `receipts`."""
        return {receipt.digest for receipt in self._receipts.values()} <= {
            receipt.digest for receipt in receipts
        }

    def unmask_samples(self, mask_samples: Mapping[str, Segments]) -> dict[str, Segments]:
        """Return each site's samples. In a masked round, those are only the ones in `mask_samples`."""
        return self._samples | {
            site_id: {name: self._samples[site_id][name] - mask for name, mask in masks.items()}
            for site_id, masks in mask_samples.items()
        }

    def decode_sums(self, tasks: Collection[str], mask_sums: Segments) -> RoundSums:
        """Return the sums of the encoder and of `tasks`. Raises `RoundRefusedError` if one is implausible."""
        layout, code = self._layout, self.plan.code
        segments = self._segments | {name: self._segments[name] - mask for name, mask in mask_sums.items()}
        segments = {name: self._remove_checksum(name, segments[name]) for name in (ENCODER_SEGMENT, *tasks)}
        task_sums = {task: self._decode_terms(task, segments[task]) for task in tasks}
        if code is None:
            return RoundSums(
                tasks=task_sums, mean_delta=np.zeros(0, np.float32), step_scales=(), expected_rms=()
            )
        residues, reduced = segments[ENCODER_SEGMENT], reduce_layout(layout, code.subspace)
        if compute_rms(center_residues(residues)) > _SATURATED_RMS:
            raise RoundRefusedError(RefusalReason.IMPLAUSIBLE_SUM, "the encoder's sum has overflowed")
        values = decode_rotated(residues, sign_seed=code.subspace.seed, value_count=reduced.parameter_count)
        weight = math.fsum(compute_site_weight(self.plan, receipt) for receipt in self._receipts.values())
        step_scales = tuple(median_low(scales) for scales in zip(*self._step_scales, strict=True))
        ratios = [
            RANGE_FACTOR[code.bits] * compute_rms(values[part]) / weight
            for _, part in reduced.iterate_slices()
        ]
        error = RANGE_FACTOR[code.bits] * math.sqrt(len(self._receipts)) / 2**code.bits / weight
        return RoundSums(
            rounding_errors=tuple(
                error * rms * scale for rms, scale in zip(code.expected_rms, step_scales, strict=True)
            ),
            tasks=task_sums,
            mean_delta=values * compute_ranges(layout, code, step_scales) / np.float32(weight),
            step_scales=step_scales,
            expected_rms=tuple(
                max(rms * max(ratio or 1, 1 / _MAXIMUM_RMS_FALL), _MINIMUM_RMS)  # Zeros measure nothing.
                for rms, ratio in zip(code.expected_rms, ratios, strict=True)
            ),
        )

    def _remove_checksum(self, name: str, residues: Residues) -> Residues:
        """Each update adds 1 to the checksum, so another value shows that masks remain in the sum."""
        count = sum(name in (ENCODER_SEGMENT, *receipt.summary.tasks) for receipt in self._receipts.values())
        if np.any(compute_checksum(residues) != np.array(count).astype(residues.dtype)):
            message = f"the answers do not remove the masks of {name or 'the encoder'}"
            raise RoundRefusedError(RefusalReason.IMPLAUSIBLE_SUM, message)
        return residues[:-CHECKSUM_LENGTH]

    def _decode_terms(self, task: str, residues: Residues) -> Terms:
        head_size = self._layout.head_size if self.plan.code else None
        terms = parse_terms(decode_fixed_point(residues), head_size)
        if np.abs(flatten_terms(terms)).max() > get_term_limit(self.plan, task):
            raise RoundRefusedError(RefusalReason.IMPLAUSIBLE_SUM, f"the sum of task {task} is out of range")
        return terms


def get_term_limit(plan: RoundPlan, task: str) -> float:
    return _MAXIMUM_TERM * (plan.total_label_counts[task] + 100)


def list_task_sites(plan: RoundPlan, receipts: Sequence[Receipt]) -> dict[str, list[str]]:
    """Return, for each task of `plan`, the sorted sites whose update has it."""
    sites: dict[str, list[str]] = {task: [] for task in sorted(plan.quorums.heads)}
    for receipt in sorted(receipts, key=lambda receipt: receipt.site_id):
        for task in receipt.summary.tasks:
            sites[task].append(receipt.site_id)
    return sites


def compute_rms(values: Vector) -> float:
    return math.sqrt(sum_squares(values) / len(values))
