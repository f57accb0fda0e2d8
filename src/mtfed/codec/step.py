"""A step defines a version: `decay * parent + decode(step)`, bit for bit on any CPU."""

from collections.abc import Mapping

from mtfed.codec import kernels
from mtfed.codec.delta import decode_delta, encode_delta
from mtfed.codec.framing import Reader, encode_header
from mtfed.codec.geometry import Selection, Vector, check_finite, convert_vector, get_geometry
from mtfed.codec.parallel import open_thread_pool
from mtfed.codec.snapshot import Model, get_head, hash_model
from mtfed.protocol.base import Buffer, Fraction, Name, Struct, hash_bytes
from mtfed.protocol.definition import Layout
from mtfed.protocol.errors import FormatError, VerificationError
from mtfed.protocol.manifest import VersionRecord

_PREAMBLE = b"MTFS\x01"


class _StepHeader(Struct, frozen=True, kw_only=True):
    sign_seed: bytes
    encoder_decay: Fraction
    head_decay: Fraction
    tasks: tuple[Name, ...]


def encode_step(
    layout: Layout,
    *,
    encoder_delta: Vector,
    encoder_decay: float,
    head_deltas: Mapping[str, Vector],
    head_decay: float,
    sign_seed: bytes,
    bits: float,
    thread_count: int = 1,
) -> bytes:
    """Encode a self-describing step. A decay is the factor on the parent: 1 means no decay.

    Raises `FormatError` if a delta has the wrong shape or a non-finite value.
    """
    header = _StepHeader(
        sign_seed=sign_seed,
        encoder_decay=float(encoder_decay),
        head_decay=float(head_decay),
        tasks=tuple(sorted(head_deltas)),
    )
    heads = [
        convert_vector(head_deltas[task], layout.head_size, f"the delta of head {task!r}").data
        for task in header.tasks
    ]
    delta = encode_delta(layout, encoder_delta, sign_seed=sign_seed, bits=bits, thread_count=thread_count)
    return b"".join([_PREAMBLE, encode_header(header), *heads, delta])


def apply_step(layout: Layout, parent: Model, step: Buffer, *, thread_count: int = 1) -> Model:
    """Return the version that follows `parent`. A head that is absent from `step` is shared with `parent`.

    Raises `FormatError` if `step` is malformed or the result has a non-finite value.
    """
    geometry = get_geometry(layout)
    if parent.encoder.shape != (geometry.parameter_count,):
        raise FormatError(
            f"the parent has shape {parent.encoder.shape}, expected ({geometry.parameter_count},)"
        )
    reader = Reader(step, "step")
    reader.read_preamble(_PREAMBLE)
    header = reader.read_header(_StepHeader)
    heads = reader.read_heads(header.tasks, layout.head_size)
    encoder = decode_delta(
        layout, reader.read_remainder(), sign_seed=header.sign_seed, thread_count=thread_count
    )

    def add_parent(selection: Selection) -> None:
        decay = 1.0 if selection is geometry.unquantized else header.encoder_decay
        for part in selection.ranges:
            kernels.add_scaled(encoder[part], decay, parent.encoder[part])
            check_finite(encoder[part], "the encoder after the step")

    with open_thread_pool(thread_count, len(geometry.chunks)) as map_tasks:
        list(map_tasks(add_parent, (*geometry.chunks, geometry.unquantized)))
    for task, head in heads.items():
        parent_head = convert_vector(get_head(layout, parent, task), layout.head_size, f"head {task!r}")
        kernels.add_scaled(head, header.head_decay, parent_head)
        check_finite(head, f"head {task!r} after the step")
    return Model(encoder, {**parent.heads, **heads})


def apply_verified_step(
    layout: Layout, parent: Model, step: Buffer, record: VersionRecord, *, thread_count: int = 1
) -> Model:
    """Like `apply_step`, but raise `VerificationError` unless the step and the result match `record`."""
    if (step_hash := hash_bytes(step)) != record.step_hash:
        raise VerificationError(
            f"the step of version {record.version} has hash {step_hash}, expected {record.step_hash}"
        )
    model = apply_step(layout, parent, step, thread_count=thread_count)
    if (model_hash := hash_model(model)) != record.model_hash:
        raise VerificationError(
            f"version {record.version} has model hash {model_hash}, expected {record.model_hash}"
        )
    return model
