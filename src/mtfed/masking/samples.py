"""The few values of each update that the key holders open in a round that has an `Inspection`.

They give the size of a site's residues. They are chosen by the update's digest, and so after its masking.
"""

import blake3
import numpy as np

from mtfed.codec.residues import CHECKSUM_LENGTH, Residues
from mtfed.protocol.base import Digest
from mtfed.protocol.masking import ENCODER_SEGMENT, Inspection, MaskingTerms

_ENCODER_SAMPLE_LENGTHS = {None: 0, "coarse": 16, "exact": 16, "follow_up": 64}
_TASK_SAMPLE_LENGTH = 4
_TASK_STEP = 2**28
"""The terms of about 250 subjects."""


def get_sample_size(name: str, terms: MaskingTerms) -> int:
    segment = terms.segments[name]
    encoder_length = min(_ENCODER_SAMPLE_LENGTHS[terms.inspection], segment.length - CHECKSUM_LENGTH)
    return (encoder_length if name == ENCODER_SEGMENT else _TASK_SAMPLE_LENGTH) * segment.bits // 8


def draw_sample(
    name: str, residues: Residues, update_digest: Digest, inspection: Inspection | None
) -> Residues:
    """Return coordinates of the encoder, or randomly signed sums of a task's quarters. It is linear."""
    residues, hasher = residues[:-CHECKSUM_LENGTH], blake3.blake3(update_digest.encode())
    if name != ENCODER_SEGMENT:
        signed = np.where(np.frombuffer(hasher.digest(len(residues)), np.uint8) % 2, residues, -residues)
        return np.array([part.sum() for part in np.array_split(signed, _TASK_SAMPLE_LENGTH)], residues.dtype)
    stream = hasher.digest(4 * min(_ENCODER_SAMPLE_LENGTHS[inspection], len(residues)))
    sample: Residues = residues[np.frombuffer(stream, "<u4") % max(len(residues), 1)]
    return sample


def coarsen_share(name: str, share: Residues, encoder_step: int) -> Residues:
    """Round `share`. It is uniform, so that adds noise of about half a step to the opened values."""
    step = min(encoder_step if name == ENCODER_SEGMENT else _TASK_STEP, np.iinfo(share.dtype).max)
    return (share - share % step + step // 2).astype(share.dtype)
