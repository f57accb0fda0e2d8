"""How the entries of an encoder's tensors correspond under two feature schemas."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field, replace
from typing import Literal

import msgspec
import numpy as np

from mtfed.codec.migration import AxisRuns, IndexRun
from mtfed.codec.subspace import TAIL_TENSOR
from mtfed.data.rules.codes import CodeMatcher
from mtfed.model.encoders.architectures import BuiltinEncoder
from mtfed.model.encoders.code_rows import RowRanges
from mtfed.model.encoders.encoder import Encoder
from mtfed.model.encoders.factories import BUILTIN_FACTORIES
from mtfed.protocol.base import Count, Struct
from mtfed.protocol.code_selection import PATH_LIMITS, mark_first_codes
from mtfed.protocol.definition import BUILTIN_ENCODERS, Definition, FeatureSpec
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.masking import INPUT_TENSOR

EMBEDDING = "<output>"
"""The name of the encoder's output, which is mapped like a tensor so that the heads can follow it."""


class AxisOrder(Struct, frozen=True, kw_only=True):
    """A value of a module's `code_axes`: the order of an axis that grows with the code count."""

    order: Literal["by_code", "by_channel"] = "by_code"
    """With "by_code", the entries of one code are adjacent, as after `features.flatten(1)`."""
    offset: Count = 0
    """The number of other entries, such as a class token, that precede those of the codes."""


@dataclass(frozen=True, kw_only=True)
class CodePairs:
    source_count: int
    target_count: int
    target_indexes: dict[int, int]
    """The new index of each code that both schemas have, by its old index."""
    row_runs: dict[str, tuple[IndexRun, ...]] = field(default_factory=dict)
    """Between two built-in encoders, whose codes differ in their rows: the runs of those, by tensor."""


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


def pair_input_rows(source: Definition, target: Encoder, codes: CodePairs) -> CodePairs:
    """Return `codes` with their `row_runs`, if both encoders are built in."""
    if source.encoder not in BUILTIN_ENCODERS or not isinstance(target.module, BuiltinEncoder):
        return codes
    module = BUILTIN_FACTORIES[source.encoder, source.format_version](source.features)
    pairs = {
        INPUT_TENSOR: module.code_rows.pair_rows(target.module.code_rows, codes.target_indexes),
        TAIL_TENSOR: module.tail_rows.pair_rows(target.module.tail_rows, codes.target_indexes),
    }
    return replace(codes, row_runs={name: merge_runs(rows) for name, rows in pairs.items()})


def pair_path_codes(
    source: Sequence[FeatureSpec], target: Sequence[FeatureSpec], codes: CodePairs
) -> tuple[IndexRun, ...]:
    """Return `Migration.code_runs`."""
    source_rows, target_rows = (RowRanges(mark_first_codes(specs, PATH_LIMITS)) for specs in (source, target))
    return merge_runs(source_rows.pair_rows(target_rows, codes.target_indexes))


class CodeAxes:
    """The axes of an encoder's tensors that index the codes. The shapes give them, but not their order."""

    def __init__(self, definition: Definition, encoder: Encoder) -> None:
        self.shapes = _list_shapes(encoder)
        is_builtin = definition.encoder in BUILTIN_ENCODERS  # It has `CodePairs.row_runs` instead.
        larger_shapes = self.shapes if is_builtin else _list_larger_shapes(definition) or self.shapes
        self.has_tensors_per_code = larger_shapes.keys() != self.shapes.keys()
        """Whether a code adds tensors, as in a `ModuleList`. A migration cannot move one to another name."""
        self.sizes_per_code = _measure_sizes_per_code(self.shapes, larger_shapes)
        """For each tensor that has such an axis, the number of entries that a code adds to each axis."""
        self._code_count = len(definition.features)
        self.is_declared = hasattr(encoder.module, "code_axes")
        subject = f"code_axes of encoder {definition.encoder!r}"
        try:
            self._orders = msgspec.convert(getattr(encoder.module, "code_axes", {}), dict[str, AxisOrder])
        except msgspec.ValidationError as error:
            raise ConfigurationError(f"{subject}: {error}") from error
        for key, order in self._orders.items():
            other_counts = [other_count for _, other_count in self._list_axes(key)]
            if order.offset > min(other_counts, default=-1):
                raise ConfigurationError(
                    f"{subject} names {key!r}, which has no axis with the codes' entries at offset "
                    f"{order.offset}; these grow with code_count: {', '.join(self.sizes_per_code)}"
                )

    def is_ambiguous(self, key: str) -> bool:
        """Return whether the tensor's runs depend on its `AxisOrder`."""
        return any(axis != (1, 0) for axis in self._list_axes(key))

    def _list_axes(self, key: str) -> list[tuple[int, int]]:
        """Return the number of entries per code, and of other entries, on each code axis of a tensor."""
        sizes = zip(self.sizes_per_code.get(key, ()), self.shapes.get(key, ()), strict=False)
        return [(per_code, size - per_code * self._code_count) for per_code, size in sizes if per_code]

    def map_tensor(self, key: str, source_shape: Sequence[int], codes: CodePairs) -> AxisRuns | None:
        """Return the runs that copy a tensor of `source_shape` to tensor `key`, or None if none fit."""
        shape, order = self.shapes[key], self._orders.get(key, AxisOrder())
        if len(source_shape) != len(shape):
            return None
        axes = zip(source_shape, shape, self.sizes_per_code.get(key, [0] * len(shape)), strict=True)
        runs = tuple(_map_axis(codes, order, *sizes) for sizes in axes)
        if key in codes.row_runs:
            runs = (codes.row_runs[key], *runs[1:])
        return runs if all(runs) else None


def _list_shapes(encoder: Encoder) -> dict[str, Sequence[int]]:
    """Return the shapes of the embedding, the trainable tensors and the constants."""
    tensors = encoder.parameters | encoder.get_constants()
    return {EMBEDDING: (encoder.layout.head_size - 1,), **{key: tensors[key].shape for key in tensors}}


def _list_larger_shapes(definition: Definition) -> dict[str, Sequence[int]]:
    """Return the shapes of the encoder for one more code."""
    features, version = (*definition.features, FeatureSpec(code="")), definition.format_version
    try:
        return _list_shapes(Encoder(definition.encoder, features, definition_version=version))
    except ConfigurationError:  # The factory supports only one code count.
        return {}


def _measure_sizes_per_code(
    shapes: dict[str, Sequence[int]], larger_shapes: dict[str, Sequence[int]]
) -> dict[str, list[int]]:
    return {
        key: np.subtract(larger_shape, shape).tolist()
        for key, shape in shapes.items()
        if (larger_shape := larger_shapes.get(key, shape)) != shape and len(larger_shape) == len(shape)
    }


def _map_axis(
    codes: CodePairs, order: AxisOrder, source_size: int, target_size: int, size_per_code: int
) -> tuple[IndexRun, ...]:
    """Return no runs if the source does not fit. Only an axis without codes can gain other entries."""
    if not size_per_code:
        return (IndexRun(0, 0, source_size),) if 0 < source_size <= target_size else ()
    other_count = source_size - size_per_code * codes.source_count
    if size_per_code < 0 or not 0 <= other_count == target_size - size_per_code * codes.target_count:
        return ()

    def list_indexes(size: int, code_indexes: Iterable[int]) -> list[int]:
        """Return the indexes of the entries of `code_indexes`, and then those of the other entries."""
        entries = np.arange(size - other_count) + order.offset
        by_code = entries.reshape(-1, size_per_code, order="C" if order.order == "by_code" else "F")
        return [*by_code[list(code_indexes)].ravel().tolist(), *np.delete(np.arange(size), entries).tolist()]

    sources = list_indexes(source_size, codes.target_indexes)
    targets = list_indexes(target_size, codes.target_indexes.values())
    return merge_runs(sorted(zip(sources, targets, strict=True)))


def merge_runs(pairs: Iterable[tuple[int, int]]) -> tuple[IndexRun, ...]:
    runs: list[IndexRun] = []
    for source, target in pairs:
        if runs and source - runs[-1].source_start == target - runs[-1].target_start == runs[-1].length:
            runs[-1] = IndexRun(runs[-1].source_start, runs[-1].target_start, runs[-1].length + 1)
        else:
            runs.append(IndexRun(source, target, 1))
    return tuple(runs)
