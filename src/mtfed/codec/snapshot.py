"""A model in memory, version 0, and the snapshot format whose hash identifies a model."""

from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass, field, replace
from typing import Literal

import blake3
import numpy as np
from msgspec import UNSET, UnsetType

from mtfed.codec.buffers import allocate_vector
from mtfed.codec.framing import Reader, encode_header
from mtfed.codec.geometry import CHUNK_SIZE, Vector
from mtfed.codec.hash_stream import read_hash_stream
from mtfed.codec.heads import OutputCounts, get_head_shape, list_output_counts, read_heads, split_head
from mtfed.codec.linear_paths import encode_paths, read_paths
from mtfed.protocol.base import Buffer, Count, Digest, Name, Struct, hash_bytes
from mtfed.protocol.definition import Layout, ModelSpecification
from mtfed.protocol.errors import FormatError

_PREAMBLE = b"MTFM\x02"
_VERSION_1_PREAMBLE = b"MTFM\x01"
"""A model without training state has this version."""
_MIGRATED_PREAMBLE = b"MTFM\x03"
"""The specification follows it, and the training state is optional."""
_PATHS_PREAMBLE = b"MTFM\x04"
"""The linear paths follow it, and then the snapshot of the model without them."""
_PARALLEL_HASH_SIZE = 8 * 1024**2
"""A smaller encoder is hashed in less time than a pool of threads needs to start."""


@dataclass(frozen=True)
class Model:
    encoder: Vector
    """The tensors of the layout, flattened, in order."""
    heads: Mapping[str, Vector]
    """See `mtfed.codec.heads`. An absent head is all zeros."""
    training_heads: Mapping[str, Vector] = field(default_factory=dict)
    """The heads that the encoder trains against. An absent one equals the task's head."""
    pending_change: bytes = b""
    """The encoded difference from `encoder` to the training encoder, which is the next version's `encoder`.

    The heads are fitted to an encoder that the sites already hold, so the encoder that makes a version's
    predictions is one round behind the one that they train.
    """
    specification: ModelSpecification | None = None
    """None until the first migration."""
    linear_paths: Mapping[str, Vector] = field(default_factory=dict)
    """See `mtfed.codec.linear_paths`. A path belongs to its task's head, and changes only with it."""
    challenger: "Model | None" = None
    """The model that a later cycle trains. No prediction uses it until a step promotes it."""
    training_encoder_cache: dict[Layout, Vector] = field(
        default_factory=dict, init=False, repr=False, compare=False
    )
    """The result of `compute_training_encoder`, until the next version takes it as its `encoder`."""

    @property
    def trained(self) -> "Model":
        """The model to which training steps apply."""
        return self.challenger or self

    @property
    def in_force(self) -> "Model":
        """The model with the newest specification. A migration may have given that only to the challenger."""
        return self if self.trained.specification == self.specification else self.trained

    @property
    def has_training_state(self) -> bool:
        return bool(self.training_heads or self.pending_change or self.challenger)

    def is_constant(self, task: str) -> bool:
        """Return whether the task has a head that gives all rows the same outputs."""
        return task in self.heads and not (
            split_head(self.heads[task]).weights.any() or task in self.linear_paths
        )

    def remove_heads(self, tasks: Collection[str]) -> "Model":
        def select_heads(heads: Mapping[str, Vector]) -> dict[str, Vector]:
            return {task: head for task, head in heads.items() if task not in tasks}

        return replace(
            self,
            heads=select_heads(self.heads),
            training_heads=select_heads(self.training_heads),
            linear_paths=select_heads(self.linear_paths),
        )

    def get_layout(self, initial_layout: Layout) -> Layout:
        """Return the model's layout, given that of version 0."""
        return initial_layout if self.specification is None else self.specification.layout


class _SnapshotHeader(Struct, frozen=True, kw_only=True):
    parameter_count: Count
    tasks: tuple[Name, ...]
    output_counts: OutputCounts | UnsetType = UNSET


class _TrainingHeader(Struct, frozen=True, kw_only=True):
    tasks: tuple[Name, ...]
    pending_size: Count
    output_counts: OutputCounts | UnsetType = UNSET
    has_challenger: Literal[True] | UnsetType = UNSET
    """Whether the challenger's snapshot follows the pending change."""


def get_head(layout: Layout, model: Model, task: str, output_count: int = 1) -> Vector:
    return model.heads.get(task, np.zeros(get_head_shape(layout.head_size, output_count), np.float32))


def get_training_head(layout: Layout, model: Model, task: str, output_count: int = 1) -> Vector:
    return model.training_heads.get(task, get_head(layout, model, task, output_count))


def create_initial_model(layout: Layout, seed: int) -> Model:
    """Derive version 0 from `seed`. The result is the same on any CPU and under any NumPy."""
    stream_seed = f"mtfed/1/initial/{seed}".encode()
    encoder = allocate_vector(layout.parameter_count)
    offset = 0
    for tensor in layout.tensors:
        end = offset + tensor.size
        for start in range(offset, end, CHUNK_SIZE):
            values = encoder[start : min(start + CHUNK_SIZE, end)]
            values[:] = np.frombuffer(read_hash_stream(stream_seed, 2 * start, 2 * values.size), dtype="<u2")
            values -= np.float32(32767.5)
            values *= np.float32(tensor.initial_bound / 32768)
            values += np.float32(tensor.initial_mean)
        offset = end
    return Model(encoder, {})


def iterate_snapshot_parts(model: Model) -> Iterator[Buffer]:
    """Yield the bytes of `serialize_model(model)` without copying the parameters."""
    if model.linear_paths:
        yield _PATHS_PREAMBLE
        yield from encode_paths(model.linear_paths)
    if model.specification is None:
        yield _PREAMBLE if model.has_training_state else _VERSION_1_PREAMBLE
    else:
        yield _MIGRATED_PREAMBLE + encode_header(model.specification)
    yield encode_header(
        _SnapshotHeader(
            parameter_count=model.encoder.size,
            tasks=tuple(sorted(model.heads)),
            output_counts=list_output_counts(model.heads),
        )
    )
    yield _get_bytes(model.encoder)
    yield from (_get_bytes(model.heads[task]) for task in sorted(model.heads))
    if model.has_training_state:
        yield from _iterate_training_parts(model)


def serialize_training_state(model: Model) -> bytes:
    """Return the parts of `model` that no prediction uses."""
    return b"".join(_iterate_training_parts(model))


def _iterate_training_parts(model: Model) -> Iterator[Buffer]:
    tasks = tuple(sorted(model.training_heads))
    yield encode_header(
        _TrainingHeader(
            tasks=tasks,
            pending_size=len(model.pending_change),
            output_counts=list_output_counts(model.training_heads),
            has_challenger=True if model.challenger else UNSET,
        )
    )
    yield from (_get_bytes(model.training_heads[task]) for task in tasks)
    yield model.pending_change
    if model.challenger:
        yield from iterate_snapshot_parts(model.challenger)


def add_training_state(layout: Layout, model: Model, data: Buffer, *, is_challenger: bool = False) -> Model:
    """Return `model` with the result of `serialize_training_state`, or raise `FormatError`."""
    reader = Reader(data, "training state")
    header = reader.read_header(_TrainingHeader)
    if not (header.tasks or header.pending_size or header.has_challenger):
        raise FormatError("the training state is empty")
    if is_challenger and header.has_challenger:
        raise FormatError("the challenger has a challenger of its own")
    training_heads = read_heads(reader, header.tasks, layout.head_size, header.output_counts)
    pending_change = bytes(reader.read_bytes(header.pending_size))
    challenger = None
    if header.has_challenger:
        challenger = parse_model(layout, reader.read_remainder(), is_challenger=True)
    reader.check_end()
    return replace(model, training_heads=training_heads, pending_change=pending_change, challenger=challenger)


def _get_bytes(vector: Vector) -> memoryview:
    return np.ascontiguousarray(vector, dtype="<f4").data.cast("B")


def serialize_model(model: Model) -> bytes:
    return b"".join(iterate_snapshot_parts(model))


def measure_snapshot_size(model: Model) -> int:
    """Return `len(serialize_model(model))`."""
    return sum(memoryview(part).nbytes for part in iterate_snapshot_parts(model))


def hash_model(model: Model, *, thread_count: int = 1) -> Digest:
    """Return `hash_bytes(serialize_model(model))`."""
    hasher = blake3.blake3(max_threads=thread_count if model.encoder.nbytes >= _PARALLEL_HASH_SIZE else 1)
    for part in iterate_snapshot_parts(model):
        hasher.update(part)
    return hasher.hexdigest()


def hash_head(layout: Layout, model: Model, task: str) -> Digest:
    """Return the hash of the parameters that only `task` predicts with."""
    path = model.linear_paths[task].tobytes() if task in model.linear_paths else b""
    return hash_bytes(get_head(layout, model, task).tobytes() + path)


def parse_model(initial_layout: Layout, data: Buffer, *, is_challenger: bool = False) -> Model:
    """Parse a snapshot into arrays that do not refer to `data`, or raise `FormatError`."""
    reader = Reader(data, "snapshot")
    if data[: len(_PATHS_PREAMBLE)] != _PATHS_PREAMBLE:
        return _read_model(initial_layout, reader, is_challenger)
    reader.read_preamble(_PATHS_PREAMBLE)
    if not (paths := read_paths(reader)) or not all(map(len, paths.values())):
        raise FormatError("the snapshot has no linear path, or one without rows")
    return replace(_read_model(initial_layout, reader, is_challenger), linear_paths=paths)


def _read_model(initial_layout: Layout, reader: Reader, is_challenger: bool) -> Model:
    version = reader.read_preamble(_VERSION_1_PREAMBLE, _PREAMBLE, _MIGRATED_PREAMBLE)
    specification = reader.read_header(ModelSpecification) if version == 3 else None
    layout = initial_layout if specification is None else specification.layout
    header = reader.read_header(_SnapshotHeader)
    if header.parameter_count != layout.parameter_count:
        raise FormatError(
            f"the snapshot has {header.parameter_count} parameters, expected {layout.parameter_count}"
        )
    encoder = reader.read_floats(header.parameter_count)
    heads = read_heads(reader, header.tasks, layout.head_size, header.output_counts)
    model = Model(encoder.copy(), heads, specification=specification)
    if version == 1:
        reader.check_end()
    training_state = reader.read_remainder()
    if training_state or version == 2:
        return add_training_state(layout, model, training_state, is_challenger=is_challenger)
    return model
