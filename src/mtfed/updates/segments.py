"""The parts of an update: one *segment* of residues for the encoder, and one per task."""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

import numpy as np

from mtfed.codec.residues import (
    CHECKSUM_LENGTH,
    FIXED_POINT_TYPE,
    Residues,
    decode_fixed_point,
    encode_fixed_point,
    get_rotated_length,
)
from mtfed.codec.subspace import reduce_layout
from mtfed.protocol.base import Buffer
from mtfed.protocol.definition import Layout
from mtfed.protocol.errors import FormatError
from mtfed.protocol.masking import ENCODER_SEGMENT
from mtfed.protocol.rounds import UplinkCode
from mtfed.tasks.statistics import Doubles, TaskStatistics, get_statistics_dtype, parse_statistics

Segments = dict[str, Residues]


@dataclass(frozen=True)
class SegmentFormat:
    dtype: np.dtype[Any]
    length: int

    @property
    def size(self) -> int:
        return self.length * self.dtype.itemsize

    def parse_residues(self, data: Buffer, name: str) -> Residues:
        if len(data) != self.size:
            raise FormatError(
                f"the segment of {name or 'the encoder'} has {len(data)} bytes, expected {self.size}"
            )
        return np.frombuffer(data, self.dtype)


def get_segment_formats(
    layout: Layout, code: UplinkCode | None, tasks: Iterable[str]
) -> dict[str, SegmentFormat]:
    """Return the segments of an update that has `tasks`. Each ends with its checksum.

    Without a `code`, the encoder's segment has nothing else. Every length is even, because a share consists
    of pairs of residues, and the checksum must cover all of them to show which share is wrong.
    """
    encoder_format = SegmentFormat(np.dtype("<u1"), CHECKSUM_LENGTH)
    if code is not None:
        value_count = reduce_layout(layout, code.subspace).parameter_count
        encoder_format = SegmentFormat(
            np.dtype(f"<u{code.bits // 8}"), get_rotated_length(value_count) + CHECKSUM_LENGTH
        )
    term_count = _count_terms(None if code is None else layout.head_size)
    return {ENCODER_SEGMENT: encoder_format} | dict.fromkeys(
        tasks, SegmentFormat(FIXED_POINT_TYPE, term_count + term_count % 2 + CHECKSUM_LENGTH)
    )


def encode_statistics(values: Doubles) -> Residues:
    """Return the segment of a task's flattened terms, without its checksum."""
    return encode_fixed_point(np.pad(values, (0, len(values) % 2)))


def decode_statistics(residues: Residues, head_size: int | None) -> TaskStatistics:
    """Return the terms at the start of a task's segment."""
    return parse_statistics(decode_fixed_point(residues[: _count_terms(head_size)]), head_size)


def _count_terms(head_size: int | None) -> int:
    return get_statistics_dtype(head_size).itemsize // FIXED_POINT_TYPE.itemsize
