"""The ways in which the entries of a tensor can correspond under two feature schemas."""

import itertools
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from mtfed.codec.migration import AxisRuns, IndexRun
from mtfed.data.codes import CodeMatcher
from mtfed.protocol.definition import FeatureSpec


class Arrangement(NamedTuple):
    """The order of an axis that has a fixed number of entries for each code, and possibly other entries."""

    is_code_major: bool
    """Whether the entries of one code are adjacent, as after `features.flatten(1)`."""
    starts_with_codes: bool
    """It is False if the other entries, such as a class token, precede those of the codes."""


ARRANGEMENTS = tuple(itertools.starmap(Arrangement, itertools.product((True, False), repeat=2)))


@dataclass(frozen=True, kw_only=True)
class CodePairs:
    source_count: int
    target_count: int
    target_indexes: dict[int, int]
    """The new index of each code that both schemas have, by its old index."""


def pair_codes(source: Sequence[FeatureSpec], target: Sequence[FeatureSpec]) -> CodePairs:
    """Pair the codes that match the same events."""
    source_matcher, target_matcher = CodeMatcher(source), CodeMatcher(target)
    target_indexes = {
        source_index: target_index
        for source_index, feature in enumerate(source)
        if (target_index := target_matcher.find_index(feature.code)) is not None
        and source_matcher.find_index(target[target_index].code) == source_index
    }
    return CodePairs(source_count=len(source), target_count=len(target), target_indexes=target_indexes)


def map_tensor(
    codes: CodePairs,
    arrangement: Arrangement,
    *,
    source_shape: Sequence[int],
    target_shape: Sequence[int],
    sizes_per_code: Sequence[int],
) -> AxisRuns | None:
    """Return the runs that copy a tensor, or None if it does not fit into `target_shape`.

    `sizes_per_code` has the number of entries by which each axis of the target grows with one more code.
    """
    if len(source_shape) != len(target_shape):
        return None
    runs = tuple(
        _map_axis(codes, arrangement, *sizes)
        for sizes in zip(source_shape, target_shape, sizes_per_code, strict=True)
    )
    return runs if all(runs) else None


def _map_axis(
    codes: CodePairs, arrangement: Arrangement, source_size: int, target_size: int, size_per_code: int
) -> tuple[IndexRun, ...]:
    source_rest = source_size - size_per_code * codes.source_count
    target_rest = target_size - size_per_code * codes.target_count
    if (
        size_per_code < 0
        or not 0 <= source_rest <= target_rest
        or (size_per_code and source_rest != target_rest)
    ):
        return ()

    def get_index(code_index: int, entry_index: int, code_count: int) -> int:
        offset = 0 if arrangement.starts_with_codes else source_rest
        if arrangement.is_code_major:
            return offset + code_index * size_per_code + entry_index
        return offset + entry_index * code_count + code_index

    pairs = [
        (get_index(source, entry, codes.source_count), get_index(target, entry, codes.target_count))
        for source, target in codes.target_indexes.items()
        for entry in range(size_per_code)
    ]
    stride = size_per_code if arrangement.starts_with_codes else 0
    pairs += [
        (stride * codes.source_count + index, stride * codes.target_count + index)
        for index in range(source_rest)
    ]
    return _merge_runs(sorted(pairs))


def _merge_runs(pairs: Iterable[tuple[int, int]]) -> tuple[IndexRun, ...]:
    runs: list[IndexRun] = []
    for source, target in pairs:
        if runs and source - runs[-1].source_start == target - runs[-1].target_start == runs[-1].length:
            runs[-1] = IndexRun(runs[-1].source_start, runs[-1].target_start, runs[-1].length + 1)
        else:
            runs.append(IndexRun(source, target, 1))
    return tuple(runs)
