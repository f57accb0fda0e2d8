"""The few values of each update that the key holders open in the round after an implausible sum.

They give the size of a site's residues. They are chosen by the update's digest, and so after its masking.
"""

import blake3
import numpy as np

from mtfed.codec.residues import CHECKSUM_LENGTH, Residues
from mtfed.protocol.base import Digest
from mtfed.protocol.masking import ENCODER_SEGMENT, SegmentTerms

_ENCODER_SAMPLE_LENGTH = 16
_HIDDEN_BIT_COUNT = 32
"""The low bits that a task's share omits. That adds noise of about 4,000 subjects' terms to each sum."""


def get_sample_size(name: str, segment: SegmentTerms) -> int:
    length = min(_ENCODER_SAMPLE_LENGTH, segment.length - CHECKSUM_LENGTH) if name == ENCODER_SEGMENT else 2
    return length * segment.bits // 8


def draw_sample(name: str, residues: Residues, update_digest: Digest) -> Residues:
    """Return rotated coordinates of the encoder, or the sums of two halves of a task. Both are linear."""
    residues = residues[:-CHECKSUM_LENGTH]
    if name != ENCODER_SEGMENT:
        return np.array([half.sum() for half in np.array_split(residues, 2)], residues.dtype)
    stream = blake3.blake3(update_digest.encode()).digest(4 * min(_ENCODER_SAMPLE_LENGTH, len(residues)))
    sample: Residues = residues[np.frombuffer(stream, "<u4") % max(len(residues), 1)]
    return sample


def coarsen_share(name: str, share: Residues) -> Residues:
    return share if name == ENCODER_SEGMENT else (share - share % 2**_HIDDEN_BIT_COUNT).astype(share.dtype)
