"""The step that gives a version another model specification.

It describes which entries of the parent's tensors are copied to which indexes, so its size does not depend on
theirs, and it applies to any version of the parent's specification.
"""

import math
from collections.abc import Iterator, Mapping, Sequence
from typing import Literal

import numpy as np
from msgspec import UNSET, UnsetType
from msgspec.structs import replace
from numpy.typing import NDArray

from mtfed.codec.framing import Reader, encode_header
from mtfed.codec.geometry import Vector
from mtfed.codec.heads import split_head
from mtfed.codec.linear_paths import BIAS_INDEX, FILTER_COUNT, WEIGHT_INDEXES, create_path
from mtfed.codec.snapshot import Model, create_initial_model, hash_model
from mtfed.protocol.base import Buffer, Count, Digest, Finite, PositiveCount, Struct
from mtfed.protocol.code_selection import count_path_codes
from mtfed.protocol.definition import Layout, ModelSpecification
from mtfed.protocol.errors import FormatError

MIGRATION_PREAMBLE = b"MTFG\x04"
_VERSION_3_PREAMBLE = b"MTFG\x03"
"""Its header ends with `code_runs`."""
_VERSION_2_PREAMBLE = b"MTFG\x02"
"""Nor has this one's `code_runs`."""
_VERSION_1_PREAMBLE = b"MTFG\x01"
"""Nor has this one's `removed_outputs`."""

Indexes = tuple[NDArray[np.intp], ...]


class IndexRun(Struct, frozen=True, array_like=True):
    """Consecutive indexes of one axis."""

    source_start: Count
    target_start: Count
    length: PositiveCount


AxisRuns = tuple[tuple[IndexRun, ...], ...]
"""The runs of each axis of a tensor. Their Cartesian product is copied."""


class TensorMapping(Struct, frozen=True, kw_only=True):
    """The entries that each named tensor takes from the tensor of the same name in `source_layout`."""

    source_layout: Layout
    runs: dict[str, AxisRuns]


class Migration(Struct, frozen=True, kw_only=True):
    base_specification_version: Count
    """The parent must have this `Manifest.specification_version`."""
    specification: ModelSpecification
    mapping: TensorMapping
    fills: dict[str, Literal["seed", "values"]]
    """The source of the entries that `mapping` does not set, by tensor. They are zero in an absent tensor."""
    seed: Count
    head_runs: tuple[IndexRun, ...]
    """The entries of each head that are copied. The others are zero. Without runs, the heads are removed."""
    removed_outputs: tuple[Finite, ...] | UnsetType = UNSET
    """The mean of each output of the encoder that `head_runs` omits. The biases take over their terms.
    It is unset in format version 1, whose header must encode to its stored bytes."""
    code_runs: tuple[IndexRun, ...] | UnsetType = UNSET
    """The codes that keep their weights in the linear paths, by their indexes among the paths' codes."""
    keeps_output_paths: Literal[True] | UnsetType = UNSET
    """Without it, only the first output of a head keeps its linear path."""
    served_specification: ModelSpecification | UnsetType = UNSET
    """The parent's. With it, the served model stays as it is, and the migrated one is its challenger."""
    compared_model_hash: Digest | UnsetType = UNSET
    """The only served model whose outputs the step is known to preserve, if that depends on the weights."""


def encode_migration(migration: Migration, values: Sequence[Vector] = ()) -> bytes:
    """`values` has the unmapped entries of the tensors whose fill is "values", in the order of the layout."""
    parts = (np.ascontiguousarray(part, "<f4").data for part in values)
    return b"".join([MIGRATION_PREAMBLE, encode_header(migration), *parts])


def parse_migration(step: Buffer) -> tuple[Migration, Reader]:
    """Return the header of `step` and a reader of its values, or raise `FormatError`."""
    reader = Reader(step, "migration")
    reader.read_preamble(MIGRATION_PREAMBLE, _VERSION_3_PREAMBLE, _VERSION_2_PREAMBLE, _VERSION_1_PREAMBLE)
    return reader.read_header(Migration), reader


def defer_migration(step: bytes, served_specification: ModelSpecification) -> bytes:
    """Return a step that applies `step` only to a challenger of its parent."""
    return _replace_header_fields(step, served_specification=served_specification)


def bind_migration(step: bytes, model: Model) -> bytes:
    """Return a step whose `compared_model_hash` is that of the served part of `model`."""
    return _replace_header_fields(step, compared_model_hash=_hash_served_model(model))


def is_comparison_outdated(step: bytes, parent: Model) -> bool:
    """Decide whether `step` is bound to another served model than that of `parent`.

    An earlier release has scheduled its steps without any comparison of the predictions.
    """
    if not step.startswith(MIGRATION_PREAMBLE):
        return bool(parent.heads)
    compared_hash = parse_migration(step)[0].compared_model_hash
    return compared_hash is not UNSET and compared_hash != _hash_served_model(parent)


def _hash_served_model(model: Model) -> Digest:
    return hash_model(Model(model.encoder, model.heads, linear_paths=model.linear_paths))


def _replace_header_fields(step: bytes, **fields: object) -> bytes:
    migration, values = parse_migration(step)
    return b"".join([encode_migration(replace(migration, **fields)), values.read_remainder()])


def migrate_encoder(migration: Migration, values: Reader, parent: Vector) -> Vector:
    """Return the encoder in the new layout. Raise `FormatError` if `migration` is inconsistent."""
    layout = migration.specification.layout
    if "seed" in migration.fills.values():
        encoder = create_initial_model(layout, migration.seed).encoder
    else:
        encoder = np.empty(layout.parameter_count, np.float32)
    for name, tensor in iterate_tensors(layout, encoder):
        if name not in migration.fills:
            tensor[...] = 0
        elif migration.fills[name] == "values":
            is_unmapped = mark_unmapped_entries(tensor.shape, migration.mapping.runs.get(name))
            tensor[is_unmapped] = values.read_floats(int(is_unmapped.sum()))
    values.check_end()
    copy_mapped_entries(migration.mapping, parent, layout, encoder)
    return encoder


def migrate_heads(migration: Migration, heads: Mapping[str, Vector]) -> dict[str, Vector]:
    runs, migrated_heads = (migration.head_runs,), {}
    for task, source in heads.items() if migration.head_runs else ():
        head_size = migration.specification.layout.head_size
        head = migrated_heads[task] = np.zeros((*source.shape[:-1], head_size), np.float32)
        for index, (source_row, row) in enumerate(
            zip(np.atleast_2d(source), np.atleast_2d(head), strict=True)
        ):
            _copy_entries(runs, source_row, row)
            if migration.removed_outputs:
                bias = split_head(head).bias
                bias[index] = float(bias[index]) + _sum_removed_terms(migration, source_row)
    return migrated_heads


def migrate_paths(
    migration: Migration, paths: Mapping[str, Vector], heads: Mapping[str, Vector]
) -> dict[str, Vector]:
    """Return each output's predicting row, for the new codes. The paths are removed with the heads."""
    migrated_paths, code_count = {}, count_path_codes(migration.specification.features)
    for task, source in paths.items() if migration.head_runs else ():
        output_count = len(np.atleast_2d(heads[task])) if migration.keeps_output_paths else 1
        path = migrated_paths[task] = create_path(min(output_count, len(source)), code_count)
        for source_row, row in zip(source, path, strict=False):
            row[BIAS_INDEX:] = source_row[BIAS_INDEX:]
            if migration.code_runs:
                weights = (values[WEIGHT_INDEXES].reshape(-1, FILTER_COUNT) for values in (source_row, row))
                _copy_entries((migration.code_runs, (IndexRun(0, 0, FILTER_COUNT),)), *weights)
    return migrated_paths


def _sum_removed_terms(migration: Migration, head: Vector) -> float:
    assert migration.removed_outputs is not UNSET
    weights = np.delete(head, expand_runs((migration.head_runs,), "source_start", head.shape)[0])
    if len(weights) != len(migration.removed_outputs):
        raise FormatError(
            f"the migration has {len(migration.removed_outputs)} removed outputs, expected {len(weights)}"
        )
    return math.fsum((weights * np.array(migration.removed_outputs)).tolist())


def copy_mapped_entries(mapping: TensorMapping, source: Vector, layout: Layout, target: Vector) -> None:
    """Copy from `source` to `target`, which has `layout`."""
    sources = dict(iterate_tensors(mapping.source_layout, source))
    targets = dict(iterate_tensors(layout, target))
    for name, runs in mapping.runs.items():
        if name not in sources or name not in targets:
            raise FormatError(f"the migration copies tensor {name}, which is not in both layouts")
        _copy_entries(runs, sources[name], targets[name])


def _copy_entries(runs: AxisRuns, source: Vector, target: Vector) -> None:
    entries = source[expand_runs(runs, "source_start", source.shape)]
    target[expand_runs(runs, "target_start", target.shape)] = entries


def iterate_tensors(layout: Layout, vector: Vector) -> Iterator[tuple[str, Vector]]:
    """Yield the name of each tensor, and a view of `vector` that has its shape."""
    for tensor, indexes in layout.iterate_slices():
        yield tensor.name, vector[indexes].reshape(tensor.shape)


def mark_unmapped_entries(shape: Sequence[int], runs: AxisRuns | None) -> NDArray[np.bool_]:
    is_unmapped = np.ones(shape, np.bool_)
    if runs is not None:
        is_unmapped[expand_runs(runs, "target_start", shape)] = False
    return is_unmapped


def expand_runs(
    runs: AxisRuns, start_field: Literal["source_start", "target_start"], shape: Sequence[int]
) -> Indexes:
    """Return an index of the entries that `runs` reads or writes in a tensor of `shape`."""
    if len(runs) != len(shape):
        raise FormatError(f"the migration maps {len(runs)} axes of a tensor of shape {list(shape)}")
    axes = []
    for axis_runs, size in zip(runs, shape, strict=True):
        ranges = [range(start := getattr(run, start_field), start + run.length) for run in axis_runs]
        if sum(map(len, ranges)) > size or max((item.stop for item in ranges), default=math.inf) > size:
            raise FormatError(f"the migration has no valid indexes for an axis of size {size}")
        indexes = np.concatenate([np.arange(item.start, item.stop) for item in ranges])
        if len(np.unique(indexes)) < len(indexes):
            raise FormatError(f"the migration repeats an index of an axis of size {size}")
        axes.append(indexes)
    return np.ix_(*axes)
