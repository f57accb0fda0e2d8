"""The parts of an update: one *segment* of residues for the encoder, and one per task.

Each segment is encoded and decoded by itself, so one can be sent while the others are computed.
"""

import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any, ClassVar, NamedTuple

import numpy as np
from numpy.typing import NDArray

from mtfed.codec import Vector
from mtfed.codec.residues import (
    CHECKSUM_LENGTH,
    FIXED_POINT_SCALE,
    FIXED_POINT_TYPE,
    LANE_COUNT,
    Residues,
    append_checksum,
    decode_fixed_point,
    decode_lanes,
    decode_rotated,
    encode_fixed_point,
    encode_lanes,
    encode_rotated,
    get_packed_size,
    get_residue_type,
    get_rotated_length,
    rotate_values,
    select_half,
    unpack_residues,
)
from mtfed.codec.subspace import reduce_layout
from mtfed.learning.directive import get_directive
from mtfed.learning.linear_path import RESIDUAL_FIELD
from mtfed.protocol.base import Buffer
from mtfed.protocol.definition import Layout
from mtfed.protocol.errors import FormatError
from mtfed.protocol.learning import ExtraFields, TaskSettings
from mtfed.protocol.masking import ENCODER_SEGMENT
from mtfed.protocol.rounds import Assignment, PathRanges, RoundPlan, UplinkCode
from mtfed.tasks import create_task_type
from mtfed.tasks.statistics import TaskStatistics, create_statistics, flatten_statistics
from mtfed.updates.limits import RANGE_FACTOR

Segments = dict[str, Residues]
Values = NDArray[Any]
"""The encoder's are float32, and a task's float64."""


@dataclass(frozen=True)
class SegmentSpec:
    name: str
    """A task's name, or `ENCODER_SEGMENT`."""
    bits: int
    value_count: int
    length: int
    """The residues, with the padding and the checksum. It is even, because a key holder's share consists of
    pairs of residues, and the checksum must cover all of them to show which share is wrong."""
    packed_length: int = 0
    """The first residues, which have a linear path's vectors in lanes. They need no range proof."""
    early_length: int = 0
    """The first of those, which a site can compute without its encoder."""

    @property
    def dtype(self) -> np.dtype[Any]:
        return get_residue_type(self.bits)

    @property
    def size(self) -> int:
        return get_packed_size(self.length, self.bits)

    @property
    def early_size(self) -> int:
        return self.early_length * self.dtype.itemsize

    @property
    def description(self) -> str:
        return f"task {self.name}" if self.name else "the encoder"

    def parse_residues(self, data: Buffer) -> Residues:
        if len(data) != self.size:
            raise FormatError(
                f"the segment of {self.description} has {len(data)} bytes, expected {self.size}"
            )
        return unpack_residues(data, self.bits)


class _Lanes(NamedTuple):
    """The values of a task that are sent in lanes."""

    indexes: NDArray[np.intp]
    ranges: NDArray[np.float64]
    early_count: int


@dataclass(frozen=True)
class UpdateCodec:
    """One round's code. The modular sum of `encode_segment` results decodes to the sum of their values.

        codec = UpdateCodec.from_assignment(layout, assignment)
        residues = codec.encode_segment(codec.get_segment(task), flatten_statistics(terms), generator)

    A task's values are its flattened statistics. The encoder's are its weighted coefficients, divided by
    `compute_ranges`. Without a `code`, the encoder's segment has only its checksum.
    """

    layout: Layout
    code: UplinkCode | None
    extra_fields: ExtraFields = field(default_factory=dict)
    tasks: Mapping[str, TaskSettings] = field(default_factory=dict)
    """Any other task has one output."""
    path_ranges: PathRanges = field(default_factory=dict)
    _specs: dict[str, SegmentSpec] = field(default_factory=dict, init=False, repr=False, compare=False)
    _last_of_plan: ClassVar[tuple[RoundPlan, "UpdateCodec"] | None] = None

    @classmethod
    def from_plan(cls, layout: Layout, plan: RoundPlan) -> "UpdateCodec":
        """A replica calls it for each update, so the last result is kept."""
        last = cls._last_of_plan
        if last is None or last[0] is not plan or last[1].layout != layout:
            codec = cls(
                layout, plan.code, get_directive(plan).extra_fields, plan.settings.tasks, plan.path_ranges
            )
            last = cls._last_of_plan = (plan, codec)
        return last[1]

    @classmethod
    def from_assignment(cls, layout: Layout, assignment: Assignment) -> "UpdateCodec":
        directive = assignment.directive
        return cls(layout, assignment.code, directive.extra_fields, directive.tasks, assignment.path_ranges)

    @property
    def head_size(self) -> int | None:
        """None if the round trains no head."""
        return None if self.code is None else self.layout.head_size

    def create_statistics(self, task: str) -> TaskStatistics:
        statistics = create_statistics(self.head_size, self.extra_fields.get(task, {}))
        count = create_task_type(self.tasks[task]).output_count if task in self.tasks else 1
        return statistics if count == 1 else np.repeat(statistics, count)

    def decode_statistics(self, task: str, total: Residues) -> TaskStatistics:
        statistics = self.create_statistics(task)
        flatten_statistics(statistics)[:] = self.decode_sum(self.get_segment(task), total)
        return statistics

    def list_segments(self, tasks: Iterable[str]) -> list[SegmentSpec]:
        """Return the segments of an update that has `tasks`, the encoder's first."""
        return [self.get_segment(name) for name in (ENCODER_SEGMENT, *tasks)]

    def get_segment(self, name: str) -> SegmentSpec:
        if name not in self._specs:
            self._specs[name] = self._create_spec(name)
        return self._specs[name]

    def _create_spec(self, name: str) -> SegmentSpec:
        if name != ENCODER_SEGMENT:
            lanes, value_count = (
                self._locate_lanes(name),
                len(flatten_statistics(self.create_statistics(name))),
            )
            packed_length = -(-len(lanes.indexes) // LANE_COUNT)
            length = packed_length + value_count - len(lanes.indexes)
            length += length % 2 + CHECKSUM_LENGTH
            bits, early_length = 8 * FIXED_POINT_TYPE.itemsize, lanes.early_count // LANE_COUNT
            return SegmentSpec(name, bits, value_count, length, packed_length, early_length)
        if self.code is None:
            return SegmentSpec(name, 8, 0, CHECKSUM_LENGTH)
        count = reduce_layout(self.layout, self.code.subspace).parameter_count
        sent_count = -(-count // 2) if self.code.is_halved else count
        return SegmentSpec(name, self.code.bits, count, get_rotated_length(sent_count) + CHECKSUM_LENGTH)

    def _locate_lanes(self, task: str) -> _Lanes:
        """The residual's values are last, because they need the head's outputs."""
        ranges, residual_flags = self.create_statistics(task), self.create_statistics(task)
        for name, value_range in self.path_ranges.get(task, {}).items():
            ranges[name], residual_flags[name] = value_range, name == RESIDUAL_FIELD
        values, is_residual = flatten_statistics(ranges), flatten_statistics(residual_flags) != 0
        early_indexes = np.flatnonzero((values != 0) & ~is_residual)
        indexes = np.concatenate([early_indexes, np.flatnonzero(is_residual)])
        return _Lanes(indexes, values[indexes], len(early_indexes))

    def compute_ranges(self, step_scales: Iterable[float]) -> Vector:
        """Return, for each coefficient, the weighted sum that corresponds to half of the modulus."""
        code = self.code
        assert code is not None, "a round without a code has no coefficients"
        ranges = [
            RANGE_FACTOR[code.bits] * rms * scale
            for rms, scale in zip(code.expected_rms, step_scales, strict=True)
        ]
        sizes = [tensor.size for tensor in reduce_layout(self.layout, code.subspace).tensors]
        return np.repeat(np.array(ranges, np.float32), sizes)

    def measure_segment(self, spec: SegmentSpec, values: Values) -> float:
        """Return the size of the residues of `values`, before the rounding and the modulus.

        It is the encoder's largest residue, or the sum of the magnitudes of a task's, each rounded up.
        """
        _check_values(spec, values)
        if spec.name != ENCODER_SEGMENT:
            terms = np.delete(values, self._locate_lanes(spec.name).indexes)
            return float(np.ceil(FIXED_POINT_SCALE * np.abs(terms)).sum())
        if self.code is None:
            return 0.0
        rotated = rotate_values(values[self._select_sent(spec)], sign_seed=self.code.subspace.seed)
        return float(np.abs(rotated).max()) * (1 << (8 * spec.dtype.itemsize - 1))

    def encode_segment(self, spec: SegmentSpec, values: Values, generator: np.random.Generator) -> Residues:
        """Return the residues of `values`, with their checksum. `generator` draws the rounding."""
        _check_values(spec, values)
        residues = np.zeros(0, spec.dtype)
        if spec.name != ENCODER_SEGMENT:
            indexes, ranges, _ = self._locate_lanes(spec.name)
            lanes = encode_lanes(values[indexes] / ranges, generator)
            residues = np.concatenate([lanes, encode_fixed_point(np.delete(values, indexes))])
            residues = np.pad(residues, (0, len(residues) % 2))
        elif self.code is not None:
            sent, seed = values[self._select_sent(spec)], self.code.subspace.seed
            residues = encode_rotated(sent, sign_seed=seed, bits=spec.bits, generator=generator)
        return append_checksum(residues)

    def decode_sum(self, spec: SegmentSpec, total: Residues) -> Values:
        """Return the sum of the values of the unmasked segments whose modular sum is `total`.

        If the code `is_halved`, the values that were not sent are zero, and the others keep the sum's norm.
        """
        if spec.name != ENCODER_SEGMENT:
            return self._decode_terms(spec, total)
        if self.code is None:
            return np.zeros(0, np.float32)
        values, indexes = np.zeros(spec.value_count, np.float32), self._select_sent(spec)
        values[indexes] = decode_rotated(
            total[:-CHECKSUM_LENGTH], sign_seed=self.code.subspace.seed, value_count=len(values[indexes])
        )
        return values * np.float32(math.sqrt(2)) if self.code.is_halved else values

    def _decode_terms(self, spec: SegmentSpec, total: Residues) -> Values:
        terms, (indexes, ranges, _) = np.empty(spec.value_count), self._locate_lanes(spec.name)
        lanes, others = np.split(total, [spec.packed_length])
        other_indexes = np.delete(np.arange(spec.value_count), indexes)
        terms[indexes] = ranges * decode_lanes(lanes, len(indexes))
        terms[other_indexes] = decode_fixed_point(others[: len(other_indexes)])
        return terms

    def _select_sent(self, spec: SegmentSpec) -> NDArray[np.intp] | slice:
        if self.code is None or not self.code.is_halved:
            return slice(None)
        return select_half(spec.value_count, sign_seed=self.code.subspace.seed)


def _check_values(spec: SegmentSpec, values: Values) -> None:
    if values.shape != (spec.value_count,):
        raise FormatError(f"{spec.description} has {values.size} values, expected {spec.value_count}")
    if not np.isfinite(values).all():
        raise FormatError(f"{spec.description} has a non-finite value")
