"""A site's update: residues that add across sites, under masks if the plan has them."""

import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field

import numpy as np
from msgspec import UNSET

from mtfed.codec import Vector
from mtfed.codec.residues import (
    CHECKSUM_LENGTH,
    Residues,
    compute_checksum,
    is_within_bound,
    pack_residues,
)
from mtfed.codec.subspace import TAIL_TENSOR, reduce_layout
from mtfed.masking.envelopes import create_masks
from mtfed.masking.range_proofs import validate_proof
from mtfed.masking.shares import fold_checksum, parse_stream_checksums
from mtfed.protocol.base import Buffer, decode, encode
from mtfed.protocol.definition import Layout
from mtfed.protocol.errors import ErrorCode, FormatError, RequestError
from mtfed.protocol.masking import (
    ENCODER_SEGMENT,
    INPUT_TENSOR,
    KEY_HOLDER_COUNT,
    MAXIMUM_BOUND_EXPONENT,
    ClassCounts,
    EncoderPart,
    RangeProof,
)
from mtfed.protocol.rounds import Assignment, RoundPlan, Update, UpdateSummary, UplinkCode
from mtfed.tasks.statistics import TaskStatistics, flatten_statistics
from mtfed.updates.assignments import get_member
from mtfed.updates.field_limits import FieldLimits
from mtfed.updates.limits import compute_bound_exponent
from mtfed.updates.segments import Segments, SegmentSpec, UpdateCodec, Values

_OVERHEAD_SIZE = 4096
"""A bound on the names, keys, scalars, envelopes and range proof of an update, and of each of its tasks."""
_NO_CLASS_MINIMUM = ClassCounts()


@dataclass(frozen=True, kw_only=True)
class TrainingResult:
    """An update before its encoding. A validation round has no `coefficients` and no `step_scales`."""

    tasks: Mapping[str, TaskStatistics]
    coefficients: Vector
    """The encoder's delta in the round's subspace."""
    step_scales: tuple[float, ...]
    """The magnitude of each tensor's local step. It depends only on the encoder's code."""
    largest_step_sum: float = math.inf
    """A bound on the RMS of `coefficients` without their noise, in step scales. It stays at the site."""
    largest_noise_rms: float = math.inf
    """The same for their noise."""
    field_limits: FieldLimits = field(default_factory=dict)
    is_scaled_down: bool = False
    release_cost: float = 0.0
    """The cost of the release under a privacy budget from which it derives. The upload must claim it."""


def create_untrained_result(tasks: Mapping[str, TaskStatistics]) -> TrainingResult:
    """Return the result of a round that does not train the encoder."""
    return TrainingResult(tasks=tasks, coefficients=np.zeros(0, np.float32), step_scales=())


def _iterate_values(
    codec: UpdateCodec, assignment: Assignment, result: TrainingResult
) -> Iterator[tuple[SegmentSpec, Values]]:
    coefficients = result.coefficients
    if codec.code is not None:
        weight = math.fsum(assignment.task_shares[task] for task in result.tasks)
        coefficients = np.float32(weight) * coefficients / codec.compute_ranges(result.step_scales)
    yield codec.get_segment(ENCODER_SEGMENT), coefficients
    for task, terms in result.tasks.items():
        yield codec.get_segment(task), flatten_statistics(terms)


def measure_residues(layout: Layout, assignment: Assignment, result: TrainingResult) -> dict[str, float]:
    """Return `UpdateCodec.measure_segment` for each segment of `result`."""
    codec = UpdateCodec.from_assignment(layout, assignment)
    return {
        spec.name: codec.measure_segment(spec, values)
        for spec, values in _iterate_values(codec, assignment, result)
    }


def encode_segments(
    layout: Layout, assignment: Assignment, result: TrainingResult, generator: np.random.Generator
) -> Segments:
    """Return the residues of `result`, or raise `FormatError` if it has a non-finite value."""
    codec = UpdateCodec.from_assignment(layout, assignment)
    return {
        spec.name: codec.encode_segment(spec, values, generator)
        for spec, values in _iterate_values(codec, assignment, result)
    }


def _find_encoder_part(layout: Layout, code: UplinkCode | None, coefficients: Vector) -> EncoderPart:
    if code is None or not coefficients.any():
        return "none"
    slices = reduce_layout(layout, code.subspace).iterate_slices()
    # A privacy budget trains the tail too, but covers none of the other tensors.
    names = (INPUT_TENSOR, TAIL_TENSOR)
    trains_others = any(coefficients[part].any() for tensor, part in slices if tensor.name not in names)
    return "all" if trains_others else "inputs"


def encode_update(
    layout: Layout,
    assignment: Assignment,
    result: TrainingResult,
    *,
    site_id: str,
    generator: np.random.Generator,
    classes: ClassCounts = _NO_CLASS_MINIMUM,
    mask_seeds: Sequence[bytes] = (),
    starts_with_paths: bool = False,
) -> bytes:
    """Encode the result of local training. `generator` draws the rounding.

    With `starts_with_paths`, each task's `SegmentSpec.early_length` residues precede the encoder's segment.
    """
    segments = encode_segments(layout, assignment, result, generator)
    specs = UpdateCodec.from_assignment(layout, assignment).list_segments(result.tasks)
    return pack_update(
        assignment,
        segments,
        sizes=measure_residues(layout, assignment, result),
        packed_lengths={spec.name: spec.packed_length for spec in specs},
        start_sizes={spec.name: spec.early_size for spec in specs if starts_with_paths and spec.early_size},
        encoder_part=_find_encoder_part(layout, assignment.code, result.coefficients),
        step_scales=result.step_scales,
        site_id=site_id,
        classes=classes,
        is_scaled_down=result.is_scaled_down,
        mask_seeds=mask_seeds,
    )


def _state_bound(assignment: Assignment, name: str, residues: Residues, size: float) -> int:
    """Return the exponent for `size`, or one above every limit if a fault has taken a residue beyond it.

    A range proof opens few coordinates, so it can miss a few corrupt ones. The checksum covers later faults.
    """
    exponent = compute_bound_exponent(assignment, name, size)
    return exponent if is_within_bound(residues[:-CHECKSUM_LENGTH], 1 << exponent) else MAXIMUM_BOUND_EXPONENT


def pack_segment(assignment: Assignment, name: str, residues: Residues) -> memoryview:
    code = assignment.code if name == ENCODER_SEGMENT else None
    return pack_residues(residues, code.bits if code else 8 * residues.itemsize)


def pack_update(
    assignment: Assignment,
    segments: Segments,
    *,
    sizes: Mapping[str, float],
    packed_lengths: Mapping[str, int] = {},
    start_sizes: Mapping[str, int] = {},
    encoder_part: EncoderPart,
    step_scales: tuple[float, ...],
    site_id: str,
    classes: ClassCounts = _NO_CLASS_MINIMUM,
    is_scaled_down: bool = False,
    mask_seeds: Sequence[bytes] = (),
) -> bytes:
    """Return the update that has `segments`, under masks if the round has them. See `measure_residues`."""
    exponents = {
        name: _state_bound(assignment, name, residues[packed_lengths.get(name, 0) :], sizes[name])
        for name, residues in segments.items()
    }
    proofs: dict[str, RangeProof] = {}
    envelopes: tuple[bytes, ...] = ()
    mask_checksums = {}
    if assignment.masking is not None:
        masks, envelopes, proofs = create_masks(
            assignment.masking,
            segments,
            site_id=site_id,
            classes=classes,
            bound_exponents=exponents,
            seeds=mask_seeds,
            encoder_part=encoder_part,
            encoder_weight=math.fsum(assignment.task_shares[task] for task in filter(None, segments)),
        )
        segments = {name: residues + masks[name] for name, residues in segments.items()}
        mask_checksums = {name: compute_checksum(mask).tobytes() for name, mask in masks.items()}
    packed = {name: pack_segment(assignment, name, residues) for name, residues in segments.items()}
    return encode(
        Update(
            site_id=site_id,
            round_number=assignment.round_number,
            base_model_hash=assignment.base_model_hash,
            step_scales=step_scales,
            segment_starts={name: packed[name][:size] for name, size in start_sizes.items()} or UNSET,
            segments={name: data[start_sizes.get(name, 0) :] for name, data in packed.items()},
            bound_exponents={} if assignment.masking else exponents,
            envelopes=envelopes,
            range_proofs=proofs,
            mask_checksums=mask_checksums,
            is_scaled_down=is_scaled_down,
        )
    )


def parse_segments(layout: Layout, plan: RoundPlan, update: Update) -> Segments:
    """Return read-only views of the update's residues, or raise `FormatError`."""
    specs = UpdateCodec.from_plan(layout, plan).list_segments(update.tasks)
    return {spec.name: spec.parse_residues(update.get_segment(spec.name)) for spec in specs}


def get_update_size(codec: UpdateCodec, tasks: Iterable[str]) -> int:
    """Return a size that an update with `tasks` never exceeds."""
    specs = codec.list_segments(tasks)
    return sum(spec.size + _OVERHEAD_SIZE for spec in specs) + 9 * len(codec.layout.tensors)


def validate_update(layout: Layout, plan: RoundPlan, *, site_id: str, payload: Buffer) -> UpdateSummary:
    """Check the form and the checksums of `payload`. Aggregation checks the size of its residues.

    Raises `RequestError`: `LATE` for another round or base version, otherwise `INVALID_UPDATE`.
    """
    member = get_member(plan, site_id)
    try:
        update = decode(payload, Update)
        if (update.round_number, update.base_model_hash) != (plan.round_number, plan.base_model_hash):
            raise RequestError(
                ErrorCode.LATE,
                f"the update is for round {update.round_number} on model {update.base_model_hash}, "
                f"expected round {plan.round_number} on model {plan.base_model_hash}",
            )
        if update.site_id != site_id:
            raise FormatError(f"site_id is {update.site_id}, expected {site_id}")
        if not update.tasks or not set(update.tasks) <= member.label_counts.keys():
            raise FormatError(f"the tasks must be a non-empty subset of {sorted(member.label_counts)}")
        if not set(update.segment_starts or ()) <= set(update.tasks):
            raise FormatError("segment_starts has a task that segments lacks")
        if len(update.step_scales) != (expected_count := len(layout.tensors) if plan.code else 0):
            raise FormatError(f"step_scales has {len(update.step_scales)} values, expected {expected_count}")
        if len(update.envelopes) != (expected_count := KEY_HOLDER_COUNT if plan.masking else 0):
            raise FormatError(f"the update has {len(update.envelopes)} envelopes, expected {expected_count}")
        segments = parse_segments(layout, plan, update)
        if update.bound_exponents.keys() != set(() if plan.masking else segments):
            raise FormatError("bound_exponents must have an entry for each unmasked segment")
        if update.range_proofs.keys() != set(segments if plan.masking else ()):
            raise FormatError("range_proofs must have an entry for each masked segment")
        for name, proof in update.range_proofs.items():
            validate_proof(name, proof, segments[name].itemsize)
        for name, residues in segments.items():
            offset = compute_checksum(residues) - 1
            if offset.tobytes() != (
                update.mask_checksums.get(name) if plan.masking else bytes(offset.nbytes)
            ):
                raise FormatError(f"the segment of {name or 'the encoder'} has changed since its encoding")
            if plan.masking:
                checksums = parse_stream_checksums(update.range_proofs[name].stream_checksums, residues.dtype)
                if np.any(checksums.sum(0, residues.dtype) != fold_checksum(offset)):
                    raise FormatError(f"the mask of {name or 'the encoder'} is not the sum of its streams")
    except FormatError as error:
        raise RequestError(ErrorCode.INVALID_UPDATE, str(error)) from error
    return UpdateSummary(tasks=update.tasks, is_scaled_down=update.is_scaled_down or UNSET)
