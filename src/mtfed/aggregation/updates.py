"""Encoding and validation of a site's update."""

import math
from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np

from mtfed.aggregation.planning import get_member
from mtfed.codec import (
    Vector,
    derive_sign_seed,
    encode_delta,
    encode_low_rank_delta,
    get_maximum_delta_size,
    measure_delta_norm,
)
from mtfed.protocol.base import Buffer, decode, encode
from mtfed.protocol.definition import BUILTIN_ENCODERS, Definition, Layout
from mtfed.protocol.errors import ErrorCode, FormatError, RequestError
from mtfed.protocol.learning import TaskReport
from mtfed.protocol.rounds import Assignment, HeadUpdate, RoundPlan, Update, UpdateSummary

MAXIMUM_DELTA_NORM = 1e9
"""Far above any trained delta, and so far below the float32 range that no sum of valid deltas overflows."""

_ENVELOPE_SIZE = 1024
"""A bound on the names, keys and scalars of an update, and of each of its heads."""


@dataclass(frozen=True, kw_only=True)
class HeadResult:
    delta: Vector
    training_delta: Vector
    report: TaskReport


@dataclass(frozen=True)
class TrainingResult:
    """An update before its encoding."""

    encoder_delta: Vector
    heads: Mapping[str, HeadResult]


def encode_update(
    definition: Definition,
    assignment: Assignment,
    result: TrainingResult,
    *,
    site_id: str,
    bits: float | None = None,
    thread_count: int = 1,
) -> bytes:
    """Encode the result of local training at `bits`, which defaults to the assigned rate."""
    # Factors cost a replica several times the CPU time, and the built-in encoders keep most of a delta's
    # energy in small matrices, which need none (journal/codec-low-rank.md).
    encode_values = encode_delta if definition.encoder in BUILTIN_ENCODERS else encode_low_rank_delta
    encoded_delta = encode_values(
        definition.layout,
        result.encoder_delta,
        sign_seed=derive_sign_seed(definition.seed, assignment.round_number, "uplink"),
        bits=assignment.uplink_bits if bits is None else bits,
        site_id=site_id,
        thread_count=thread_count,
    )
    return encode(
        Update(
            site_id=site_id,
            round_number=assignment.round_number,
            base_model_hash=assignment.base_model_hash,
            heads={
                task: HeadUpdate(
                    delta=head.delta.astype("<f4").tobytes(),
                    training_delta=head.training_delta.astype("<f4").tobytes(),
                    report=head.report,
                )
                for task, head in result.heads.items()
            },
            encoder_delta=memoryview(encoded_delta),
        )
    )


def get_maximum_update_size(definition: Definition, plan: RoundPlan, site_id: str) -> int:
    member = get_member(plan, site_id)
    correlations_size = len(encode(dict.fromkeys(plan.settings.tasks, 0.0)))
    head_size = 8 * definition.layout.head_size + correlations_size + _ENVELOPE_SIZE
    heads_size = len(member.label_counts) * head_size
    return get_maximum_delta_size(definition.layout, member.uplink_bits) + heads_size + _ENVELOPE_SIZE


def parse_head_delta(layout: Layout, data: bytes) -> Vector:
    if len(data) != 4 * layout.head_size:
        raise FormatError(f"a head delta has {len(data)} bytes, expected {4 * layout.head_size}")
    delta = np.frombuffer(data, "<f4")
    if not np.isfinite(delta).all():
        raise FormatError("a head delta contains NaN or infinity")
    return delta


def measure_head_norm(delta: Vector) -> float:
    """Return the Euclidean norm of `delta`, bit-exact on any CPU."""
    return math.sqrt(math.fsum(np.square(delta, dtype=np.float64).tolist()))


def validate_update(
    definition: Definition, plan: RoundPlan, *, site_id: str, payload: Buffer
) -> UpdateSummary:
    """Check every part of `payload`. An update that passes cannot make aggregation fail.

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
        if not update.heads or not update.heads.keys() <= member.label_counts.keys():
            raise FormatError(f"heads must be a non-empty subset of {sorted(member.label_counts)}")
        for task, head in update.heads.items():
            for data in (head.delta, head.training_delta):
                _check_norm(f"head {task}", measure_head_norm(parse_head_delta(definition.layout, data)))
        encoder_norm = measure_delta_norm(definition.layout, update.encoder_delta)
        _check_norm("the encoder", encoder_norm)
    except FormatError as error:
        raise RequestError(ErrorCode.INVALID_UPDATE, str(error)) from error
    return UpdateSummary(encoder_norm=encoder_norm, tasks=tuple(sorted(update.heads)))


def _check_norm(part: str, norm: float) -> None:
    if not norm <= MAXIMUM_DELTA_NORM:
        raise FormatError(f"the delta of {part} has norm {norm:g}, expected at most {MAXIMUM_DELTA_NORM:g}")
