"""Updates that cost a replica and a key holder as much as real ones, but take little CPU time to create.

Most have only zeros, and share their masks and range proofs with the other sites of their process. Each has
its own envelopes. A few sites send noise, so that the sum has a size that does not wrap at any site count.
"""

import math
from dataclasses import dataclass

import numpy as np

from mtfed.codec.residues import (
    CHECKSUM_LENGTH,
    Residues,
    append_checksum,
    compute_checksum,
    count_zero_bits,
    pack_residues,
)
from mtfed.masking.envelopes import SegmentMask, create_mask, create_seeds, encode_statement, seal_envelopes
from mtfed.protocol.base import encode
from mtfed.protocol.definition import Layout
from mtfed.protocol.masking import ENCODER_SEGMENT, ClassCounts, EncoderPart, MaskingTerms
from mtfed.protocol.rounds import Assignment, Update
from mtfed.simulation.load_generator.workload import LoadSite
from mtfed.updates.encoding import pack_update
from mtfed.updates.limits import compute_residue_limit
from mtfed.updates.segments import SegmentSpec, UpdateCodec

_STEP_SCALE = 1e-3
_NOISY_SITE_INTERVAL = 64


@dataclass(frozen=True)
class _MaskedZeros:
    data: memoryview
    mask: SegmentMask
    checksum: bytes


class UpdateFactory:
    def __init__(self) -> None:
        self._terms: MaskingTerms | None = None
        self._seeds: list[bytes] = []
        self._segments: dict[str, _MaskedZeros] = {}

    def create_update(self, layout: Layout, assignment: Assignment, site: LoadSite) -> bytes:
        codec, terms = UpdateCodec.from_assignment(layout, assignment), assignment.masking
        step_scales = (_STEP_SCALE,) * len(layout.tensors) if assignment.code else ()
        part: EncoderPart = "all" if assignment.code else "none"
        unit = 1 << count_zero_bits(codec.get_segment(ENCODER_SEGMENT).bits)
        is_noisy = site.index % _NOISY_SITE_INTERVAL == 1 and compute_residue_limit(assignment, "") >= unit
        if is_noisy or terms is None:
            segments = {
                spec.name: _create_zeros(spec) for spec in codec.list_segments(assignment.task_shares)
            }
            if is_noisy:
                encoder = segments[ENCODER_SEGMENT][:-CHECKSUM_LENGTH]
                noise = np.random.default_rng([assignment.round_number, site.index]).integers(
                    -1, 2, len(encoder)
                )
                segments[ENCODER_SEGMENT] = append_checksum((unit * noise).astype(encoder.dtype))
            sizes = dict.fromkeys(segments, 0.0) | {ENCODER_SEGMENT: float(unit * is_noisy)}
            return pack_update(
                assignment,
                segments,
                sizes=sizes,
                encoder_part=part,
                step_scales=step_scales,
                site_id=site.site_id,
            )
        shared = {name: self._get_segment(codec, terms, name, part) for name in ("", *assignment.task_shares)}
        envelopes = seal_envelopes(
            terms,
            self._seeds,
            {name: item.mask for name, item in shared.items()},
            site_id=site.site_id,
            classes=ClassCounts(),
            encoder_part=part,
            encoder_weight=math.fsum(assignment.task_shares.values()),
        )
        update = Update(
            site_id=site.site_id,
            round_number=assignment.round_number,
            base_model_hash=assignment.base_model_hash,
            step_scales=step_scales,
            segments={name: item.data for name, item in shared.items()},
            envelopes=envelopes,
            range_proofs={name: item.mask.proof for name, item in shared.items()},
            mask_checksums={name: item.checksum for name, item in shared.items()},
        )
        return encode(update)

    def _get_segment(
        self, codec: UpdateCodec, terms: MaskingTerms, name: str, part: EncoderPart
    ) -> _MaskedZeros:
        if self._terms is None or self._terms.round_number != terms.round_number:
            self._terms, self._segments = terms, {}
            self._seeds = create_seeds()
        if name not in self._segments:
            zeros = _create_zeros(codec.get_segment(name))
            mask = create_mask(
                terms,
                self._seeds,
                name,
                zeros,
                bound_exponent=1 + count_zero_bits(terms.segments[name].bits),
                statement=encode_statement(ClassCounts(), part),
            )
            masked = pack_residues(zeros + mask.residues, terms.segments[name].bits)
            self._segments[name] = _MaskedZeros(masked, mask, compute_checksum(mask.residues).tobytes())
        return self._segments[name]


def _create_zeros(spec: SegmentSpec) -> Residues:
    return append_checksum(np.zeros(spec.length - CHECKSUM_LENGTH, spec.dtype))
