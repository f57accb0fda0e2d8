"""A site's update: residues that add across sites, under masks if the plan has them."""

import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

import numpy as np
from msgspec import UNSET

from mtfed.aggregation.planning import get_member
from mtfed.aggregation.segments import Segments, get_segment_formats
from mtfed.aggregation.terms import Terms, flatten_terms
from mtfed.aggregation.weights import DEFAULT_SQUARED_ERROR
from mtfed.codec import Vector
from mtfed.codec.geometry import check_finite
from mtfed.codec.residues import (
    append_checksum,
    compute_checksum,
    encode_fixed_point,
    encode_rotated,
)
from mtfed.codec.subspace import reduce_layout
from mtfed.masking.envelopes import create_masks
from mtfed.protocol.base import Buffer, decode, encode
from mtfed.protocol.definition import Layout
from mtfed.protocol.errors import ErrorCode, FormatError, RequestError
from mtfed.protocol.learning import TrainingDirective
from mtfed.protocol.masking import ENCODER_SEGMENT, KEY_HOLDER_COUNT, ClassCounts
from mtfed.protocol.rounds import Assignment, RoundPlan, Update, UpdateSummary, UplinkCode

RANGE_FACTOR = {8: 6.0, 16: 96.0}
"""By bit count: the modulus spans plus or minus this multiple of the expected RMS of the sum."""

_SAMPLE_STEP_FACTOR = 8
_LARGEST_STEP_FACTOR = 13
"""Correct sites measured 0.7 to 8.7."""
_OVERHEAD_SIZE = 2048
"""A bound on the names, keys, scalars and envelopes of an update, and of each of its tasks."""
_NO_CLASS_MINIMUM = ClassCounts()


@dataclass(frozen=True, kw_only=True)
class TrainingResult:
    """An update before its encoding. A validation round has no `coefficients` and no `step_scales`."""

    tasks: Mapping[str, Terms]
    coefficients: Vector
    """The encoder's delta in the round's subspace."""
    step_scales: tuple[float, ...]
    """The magnitude of each tensor's local step. It depends only on the encoder's code."""
    is_scaled_down: bool = False


def compute_ranges(layout: Layout, code: UplinkCode, step_scales: Iterable[float]) -> Vector:
    """Return, for each coefficient, the weighted sum that corresponds to half of the modulus."""
    ranges = [
        RANGE_FACTOR[code.bits] * rms * scale
        for rms, scale in zip(code.expected_rms, step_scales, strict=True)
    ]
    sizes = [tensor.size for tensor in reduce_layout(layout, code.subspace).tensors]
    return np.repeat(np.array(ranges, np.float32), sizes)


def compute_sample_step(code: UplinkCode, weight: float) -> int:
    """Return the step of coarse samples. With three answers, their noise is about twice a site's residues."""
    half_modulus = 1 << (code.bits - 1)
    step = _SAMPLE_STEP_FACTOR * math.sqrt(weight) * half_modulus / RANGE_FACTOR[code.bits]
    return min(max(round(step), 1), half_modulus // 2)


def estimate_largest_delta(directive: TrainingDirective, subject_counts: Mapping[str, float]) -> float:
    """Return the largest size of a correct site's coefficients, in step scales. It grows with their noise."""
    settings = directive.training
    draw_count = settings.step_count * settings.batch_size
    noise_ratio = math.fsum(
        directive.loss_weights[task]
        * directive.encoder_noise_variances.get(task, 0)
        / directive.squared_errors.get(task, DEFAULT_SQUARED_ERROR)
        * max(draw_count / count, 2)
        for task, count in subject_counts.items()
    )
    sampling_ratio = min(max(4 * draw_count / max(subject_counts.values()), 1), 8)  # As `SiteScale.gain`.
    return (
        _LARGEST_STEP_FACTOR
        * settings.learning_rate
        * settings.step_count
        * math.sqrt((1 + noise_ratio) * sampling_ratio)
    )


def encode_segments(
    layout: Layout, assignment: Assignment, result: TrainingResult, generator: np.random.Generator
) -> Segments:
    """Return the residues of `result`, or raise `FormatError` if it has a non-finite value."""
    code, formats = assignment.code, get_segment_formats(layout, assignment.code, result.tasks)
    segments: Segments = {ENCODER_SEGMENT: np.zeros(0, formats[ENCODER_SEGMENT].dtype)}
    if code is not None:
        check_finite(result.coefficients, "the encoder delta")
        weight = math.fsum(assignment.task_shares[task] for task in result.tasks)
        values = np.float32(weight) * result.coefficients / compute_ranges(layout, code, result.step_scales)
        segments[ENCODER_SEGMENT] = encode_rotated(
            values, sign_seed=code.subspace.seed, dtype=formats[ENCODER_SEGMENT].dtype, generator=generator
        )
    for task, terms in result.tasks.items():
        if not np.isfinite(flatten_terms(terms)).all():
            raise FormatError(f"the terms of task {task} have a non-finite value")
        segments[task] = encode_fixed_point(flatten_terms(terms))
    return {name: append_checksum(residues) for name, residues in segments.items()}


def encode_update(
    layout: Layout,
    assignment: Assignment,
    result: TrainingResult,
    *,
    site_id: str,
    generator: np.random.Generator,
    classes: ClassCounts = _NO_CLASS_MINIMUM,
) -> bytes:
    """Encode the result of local training. `generator` draws the rounding."""
    segments = encode_segments(layout, assignment, result, generator)
    return pack_update(
        assignment,
        segments,
        step_scales=result.step_scales,
        site_id=site_id,
        classes=classes,
        is_scaled_down=result.is_scaled_down,
    )


def pack_update(
    assignment: Assignment,
    segments: Segments,
    *,
    step_scales: tuple[float, ...],
    site_id: str,
    classes: ClassCounts = _NO_CLASS_MINIMUM,
    is_scaled_down: bool = False,
) -> bytes:
    """Return the update that has `segments`, under masks if the round has them."""
    envelopes: tuple[bytes, ...] = ()
    mask_checksums = {}
    if assignment.masking is not None:
        step = 1
        if assignment.code is not None and not assignment.masking.has_exact_samples(site_id):
            weight = math.fsum(assignment.task_shares.get(name, 0) for name in segments)
            step = compute_sample_step(assignment.code, weight)
        masks, envelopes = create_masks(
            assignment.masking, segments, site_id=site_id, classes=classes, sample_step=step
        )
        segments = {name: residues + masks[name] for name, residues in segments.items()}
        mask_checksums = {name: compute_checksum(mask).tobytes() for name, mask in masks.items()}
    return encode(
        Update(
            site_id=site_id,
            round_number=assignment.round_number,
            base_model_hash=assignment.base_model_hash,
            step_scales=step_scales,
            segments={name: residues.data.cast("B") for name, residues in segments.items()},
            envelopes=envelopes,
            mask_checksums=mask_checksums,
            is_scaled_down=is_scaled_down,
        )
    )


def parse_segments(layout: Layout, plan: RoundPlan, update: Update) -> Segments:
    """Return read-only views of the update's residues, or raise `FormatError`."""
    formats = get_segment_formats(layout, plan.code, update.tasks)
    return {
        name: value.parse_residues(update.segments.get(name, b""), name) for name, value in formats.items()
    }


def get_update_size(layout: Layout, code: UplinkCode | None, tasks: Iterable[str]) -> int:
    """Return a size that an update with `tasks` never exceeds."""
    formats = get_segment_formats(layout, code, tasks).values()
    return sum(value.size + _OVERHEAD_SIZE for value in formats) + 9 * len(layout.tensors)


def validate_update(layout: Layout, plan: RoundPlan, *, site_id: str, payload: Buffer) -> UpdateSummary:
    """Check the form and the checksums of `payload`. Only the sum shows whether the residues are plausible.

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
        if len(update.step_scales) != (expected_count := len(layout.tensors) if plan.code else 0):
            raise FormatError(f"step_scales has {len(update.step_scales)} values, expected {expected_count}")
        if len(update.envelopes) != (expected_count := KEY_HOLDER_COUNT if plan.masking else 0):
            raise FormatError(f"the update has {len(update.envelopes)} envelopes, expected {expected_count}")
        for name, residues in parse_segments(layout, plan, update).items():
            offset = compute_checksum(residues) - 1
            if offset.tobytes() != (
                update.mask_checksums.get(name) if plan.masking else bytes(offset.nbytes)
            ):
                raise FormatError(f"the segment of {name or 'the encoder'} has changed since its encoding")
    except FormatError as error:
        raise RequestError(ErrorCode.INVALID_UPDATE, str(error)) from error
    return UpdateSummary(tasks=update.tasks, is_scaled_down=update.is_scaled_down or UNSET)
