"""A step defines a version, bit for bit on any CPU.

It replaces the fresh heads and the parent's pending change, which it applies to the parent's encoder.
If the parent has a challenger, the step applies to that instead.
`codec.migration` and `codec.challenger` have the other kinds of step.
"""

import dataclasses
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from mtfed.codec.challenger import CHALLENGER_PREAMBLE, apply_challenger_step
from mtfed.codec.delta import decode_delta, encode_delta
from mtfed.codec.framing import Reader, encode_header
from mtfed.codec.geometry import Vector
from mtfed.codec.heads import OutputCounts, encode_heads, list_output_counts, read_heads
from mtfed.codec.kernels import sum_squares
from mtfed.codec.legacy import steps as legacy_steps
from mtfed.codec.migration import (
    MIGRATION_PREAMBLE,
    Migration,
    TensorMapping,
    copy_mapped_entries,
    migrate_encoder,
    migrate_heads,
    migrate_paths,
    parse_migration,
)
from mtfed.codec.path_changes import encode_path_changes, read_path_changes
from mtfed.codec.residues import decode_rotated, encode_rotated
from mtfed.codec.snapshot import Model, hash_model
from mtfed.codec.subspace import add_coefficients, reduce_layout
from mtfed.protocol.base import Buffer, Fraction, Name, Struct, hash_bytes
from mtfed.protocol.definition import Layout, Subspace, TensorSpec
from mtfed.protocol.errors import FormatError, VerificationError
from mtfed.protocol.manifest import VersionRecord

_AMENDED_STEP_PREAMBLE = b"MTFS\x06"
"""It has heads and linear paths, which replace those that result from the step after them."""
_AMENDED_STEP_PREAMBLES = (b"MTFS\x05", _AMENDED_STEP_PREAMBLE)
"""Version 5 differs only in that no path has a derived row."""
_PREAMBLE = b"MTFS\x03"

UNCHANGED_STEP = _PREAMBLE
"""The step of a validation round. Its version has the model of its parent, with any pending change."""
UNCHANGED_STEP_HASH = hash_bytes(UNCHANGED_STEP)


class _StepHeader(Struct, frozen=True, kw_only=True):
    tasks: tuple[Name, ...]
    output_counts: OutputCounts | UnsetType = UNSET


class _ChangeHeader(Struct, frozen=True, kw_only=True, omit_defaults=True):
    sign_seed: bytes
    parent_factors: tuple[Fraction, ...]
    mappings: tuple[TensorMapping, ...] = ()
    """The migrations since the delta was encoded, oldest first."""
    subspace: Subspace | None = None


def encode_step(
    layout: Layout,
    *,
    subspace: Subspace,
    coefficients: Vector,
    parent_factors: Sequence[float],
    heads: Mapping[str, Vector],
    training_heads: Mapping[str, Vector],
    sign_seed: bytes,
    bits: float,
    thread_count: int = 1,
) -> bytes:
    """Encode a self-describing step.

    `parent_factors` has the factor on each tensor of the training encoder.
    `heads` and `training_heads` have the same tasks, and replace the parent's.
    Raises `FormatError` for a wrong shape or a non-finite value.
    """
    header = _StepHeader(tasks=tuple(sorted(heads)), output_counts=list_output_counts(heads))
    factors = tuple(map(float, parent_factors))
    change_header = _ChangeHeader(sign_seed=sign_seed, parent_factors=factors, subspace=subspace)
    vectors = [
        data
        for group in (heads, training_heads)
        for data in encode_heads(group, layout.head_size, header.output_counts)
    ]
    delta = encode_delta(
        reduce_layout(layout, subspace),
        coefficients,
        sign_seed=sign_seed,
        bits=bits,
        thread_count=thread_count,
    )
    return b"".join([_PREAMBLE, encode_header(header), *vectors, encode_header(change_header), delta])


def amend_step(
    layout: Layout,
    step: bytes,
    *,
    heads: Mapping[str, Vector],
    linear_paths: Mapping[str, Vector],
    parent_paths: Mapping[str, Vector] | None = None,
) -> bytes:
    """Encode `step`, followed by the replacement of `heads` and `linear_paths`. The training heads stay.

    With `parent_paths`, those of the model that the step applies to, the paths' changes are rounded.
    """
    if not heads and not linear_paths:
        return step
    header = _StepHeader(tasks=tuple(sorted(heads)), output_counts=list_output_counts(heads))
    vectors = encode_heads(heads, layout.head_size, header.output_counts)
    paths = encode_path_changes(linear_paths, parent_paths, dither_seed=hash_bytes(step).encode())
    return b"".join([_AMENDED_STEP_PREAMBLE, encode_header(header), *vectors, *paths, step])


def apply_step(initial_layout: Layout, parent: Model, step: Buffer, *, thread_count: int = 1) -> Model:
    """Return the version that follows `parent`. A head that is absent from `step` is shared with `parent`.

    Raises `FormatError` if `step` is malformed or the result has a non-finite value. The step's own pending
    change is parsed only by `compute_training_encoder`.
    """
    layout = parent.get_layout(initial_layout)
    if parent.encoder.shape != (layout.parameter_count,):
        raise FormatError(
            f"the parent has shape {parent.encoder.shape}, expected ({layout.parameter_count},)"
        )
    if step[:4] == MIGRATION_PREAMBLE[:4]:
        return _apply_migration(layout, parent, step)
    if step[:4] == CHALLENGER_PREAMBLE[:4]:
        parent, step = apply_challenger_step(layout, parent, step)
        if not len(step):
            return parent
    if parent.challenger is not None and step != UNCHANGED_STEP:
        challenger = apply_step(layout, parent.challenger, step, thread_count=thread_count)
        return dataclasses.replace(parent, challenger=challenger)
    reader = Reader(step, "step")
    if step[: len(_AMENDED_STEP_PREAMBLE)] not in _AMENDED_STEP_PREAMBLES:
        return _apply_plain_step(layout, parent, step, thread_count)
    reader.read_preamble(*_AMENDED_STEP_PREAMBLES)
    header = reader.read_header(_StepHeader)
    heads, paths = (
        read_heads(reader, header.tasks, layout.head_size, header.output_counts),
        read_path_changes(reader, parent.linear_paths),
    )
    model = _apply_plain_step(layout, parent, reader.read_remainder(), thread_count)
    return dataclasses.replace(
        model,
        heads={**model.heads, **heads},
        linear_paths={task: path for task, path in {**model.linear_paths, **paths}.items() if len(path)},
    )


def _apply_plain_step(layout: Layout, parent: Model, step: Buffer, thread_count: int) -> Model:
    if step == UNCHANGED_STEP:
        return parent
    reader = Reader(step, "step")
    version = reader.read_preamble(*legacy_steps.PREAMBLES, _PREAMBLE)
    if version == 4:
        return legacy_steps.apply_version_4_step(layout, parent, reader)
    if version == 1:
        heads, sign_seed, factors = legacy_steps.read_version_1_step(layout, parent, reader)
        change = _ChangeHeader(sign_seed=sign_seed, parent_factors=factors)
        encoder = _apply_change(layout, parent.encoder, change, reader.read_remainder(), thread_count)
        return Model(encoder, {**parent.heads, **heads})
    header = reader.read_header(_StepHeader)
    heads, training_heads = (
        read_heads(reader, header.tasks, layout.head_size, header.output_counts) for _ in range(2)
    )
    encoder = compute_training_encoder(layout, parent, thread_count=thread_count)
    parent.training_encoder_cache.clear()  # Otherwise an anchor would retain two encoders.
    return Model(
        encoder=encoder,
        heads={**parent.heads, **heads},
        training_heads={**parent.training_heads, **training_heads},
        pending_change=bytes(reader.read_remainder()),
        specification=parent.specification,
        linear_paths=parent.linear_paths,
    )


def _apply_migration(layout: Layout, parent: Model, step: Buffer) -> Model:
    migration, values = parse_migration(step)
    source = parent.in_force
    if migration.mapping.source_layout != source.get_layout(layout):
        raise FormatError("the migration is for another layout than that of the parent")
    migrated = _migrate_model(migration, values, source)
    if source is parent and not migration.served_specification:
        return migrated
    # The served model states even the specification of version 0, because the one in force differs.
    specification = parent.specification or migration.served_specification or None
    return dataclasses.replace(parent, specification=specification, challenger=migrated)


def _migrate_model(migration: Migration, values: Reader, parent: Model) -> Model:
    return Model(
        encoder=migrate_encoder(migration, values, parent.encoder),
        heads=migrate_heads(migration, parent.heads),
        training_heads=migrate_heads(migration, parent.training_heads),
        pending_change=_migrate_pending_change(migration, parent.pending_change),
        specification=migration.specification,
        linear_paths=migrate_paths(migration, parent.linear_paths, parent.heads),
    )


def _migrate_pending_change(migration: Migration, pending_change: bytes) -> bytes:
    """Return a change that has the same effect on each copied entry, so that no update is lost."""
    mapping = migration.mapping
    if not pending_change or not mapping.runs:
        return b""
    reader = Reader(pending_change, "pending change")
    header = reader.read_header(_ChangeHeader)
    factors = {
        tensor.name: factor
        for tensor, factor in zip(mapping.source_layout.tensors, header.parent_factors, strict=True)
        if tensor.name in mapping.runs
    }
    header = replace(
        header,
        parent_factors=tuple(
            factors.get(tensor.name, 1.0) for tensor in migration.specification.layout.tensors
        ),
        mappings=(*header.mappings, mapping),
    )
    return encode_header(header) + reader.read_remainder()


def compute_training_encoder(layout: Layout, model: Model, *, thread_count: int = 1) -> Vector:
    """Return the encoder of `model` after its pending change. It is cached, so do not write to it.

    Raises `FormatError` if the change is malformed or the result has a non-finite value.
    """
    if not model.pending_change:
        return model.encoder
    if (encoder := model.training_encoder_cache.get(layout)) is None:
        reader = Reader(model.pending_change, "pending change")
        header = reader.read_header(_ChangeHeader)
        encoder = _apply_change(layout, model.encoder, header, reader.read_remainder(), thread_count)
        model.training_encoder_cache[layout] = encoder
    return encoder


def _apply_change(
    layout: Layout, parent: Vector, header: _ChangeHeader, delta: Buffer, thread_count: int
) -> Vector:
    if len(header.parent_factors) != len(layout.tensors):
        raise FormatError(
            f"the step has {len(header.parent_factors)} factors, expected {len(layout.tensors)}"
        )
    delta_layout, *later_layouts = (*(mapping.source_layout for mapping in header.mappings), layout)
    subspace = header.subspace or Subspace()
    reduced_layout = reduce_layout(delta_layout, subspace)
    coefficients = decode_delta(reduced_layout, delta, sign_seed=header.sign_seed, thread_count=thread_count)
    if header.mappings:
        zeros = np.full(delta_layout.parameter_count, -0.0, np.float32)  # Adding -0 keeps the sign of a zero.
        factors = [1.0] * len(delta_layout.tensors)
        coefficients, subspace = (
            add_coefficients(delta_layout, subspace, coefficients, zeros, factors),
            Subspace(),
        )
    for mapping, later_layout in zip(header.mappings, later_layouts, strict=True):
        source, coefficients = coefficients, np.zeros(later_layout.parameter_count, np.float32)
        copy_mapped_entries(mapping, source, later_layout, coefficients)
    return add_coefficients(
        layout, subspace, coefficients, parent, header.parent_factors, thread_count=thread_count
    )


def apply_verified_step(
    initial_layout: Layout, parent: Model, step: Buffer, record: VersionRecord, *, thread_count: int = 1
) -> Model:
    """Like `apply_step`, but raise `VerificationError` unless the step and the result match `record`."""
    if (step_hash := hash_bytes(step)) != record.step_hash:
        raise VerificationError(
            f"the step of version {record.version} has hash {step_hash}, expected {record.step_hash}"
        )
    try:
        model = apply_step(initial_layout, parent, step, thread_count=thread_count)
    except FormatError as error:  # After a restore, a site's model may have another specification.
        raise VerificationError(f"the step of version {record.version} does not apply: {error}") from error
    if (model_hash := hash_model(model)) != record.model_hash:
        raise VerificationError(
            f"version {record.version} has model hash {model_hash}, expected {record.model_hash}"
        )
    return model


def compile_kernels() -> None:
    """Compile or load every kernel now. It starts no thread, so the process can fork afterwards."""
    layout = Layout(tensors=(TensorSpec(name="weight", shape=(1,), is_quantized=True),), head_size=1)
    values = np.ones(1, np.float32)
    decode_delta(layout, encode_delta(layout, values, sign_seed=b"", bits=1), sign_seed=b"")
    sum_squares(values)
    add_coefficients(layout, Subspace(), values, values, [1.0])
    residues = encode_rotated(values, sign_seed=b"", bits=8, generator=np.random.default_rng())
    decode_rotated(residues, sign_seed=b"", value_count=1)
