"""Scores each candidate's membership at a probe, from the samples that the key holders open of its update.

The samples are exact, as in a cycle's first round or for a suspect, and need no absence. The observer
compares them with the noise-free update of a *shadow* site for each candidate.
"""

import itertools
from collections import defaultdict
from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from benchmarks.exposure.probes import COMMON_TASK, SUBJECT_COUNT, Design
from benchmarks.exposure.recording import RoundRecord
from mtfed.codec.residues import append_checksum, center_residues, encode_rotated
from mtfed.data.dataset import Dataset, SiteDataset
from mtfed.masking.samples import draw_sample
from mtfed.model.noise import derive_key
from mtfed.model.training.trainer import LocalRound, LocalTrainer
from mtfed.protocol.definition import Definition, Subspace
from mtfed.protocol.learning import TrainingDirective
from mtfed.protocol.masking import ENCODER_SEGMENT
from mtfed.site.configuration import Policy

_NON_MEMBER_COUNT = 150
_DRAW_COUNT = 20
"""The AUROC is a mean over this many draws of the sampled coordinates."""
_RANGE_FACTOR = 30
"""The modulus spans this multiple of an update's RMS."""


def measure_sample_aurocs(
    definition: Definition, design: Design, sites: Mapping[str, SiteDataset], record: RoundRecord
) -> dict[str, float]:
    """Return the AUROC of the common task's only positives in the round `record`, by kind of inspection.

    A control takes another probe's positive for the target.
    """
    probes = {site_id: probe for site_id, probe in design.probes.items() if probe.task == COMMON_TASK}
    targets = [probe.targets for probe in probes.values()]
    candidates = np.concatenate([design.non_members[COMMON_TASK][:_NON_MEMBER_COUNT], *targets])
    test, directive = design.population, record.directives[COMMON_TASK]
    negatives = design.reference[test.labels[COMMON_TASK][design.reference] == 0][: SUBJECT_COUNT - 1]
    # The expected RMS, by which a site divides each tensor, follows that of the sums.
    ranges = np.concatenate(
        [
            np.full(spec.size, record.sums.encoder[indexes].std())
            for spec, indexes in definition.layout.iterate_slices()
        ]
    )

    def train_site(name: str, dataset: Dataset, directive: TrainingDirective) -> np.ndarray:
        trainer = LocalTrainer(
            definition,
            SiteDataset.split_at(dataset, dataset.row_count),
            secret_seed=derive_key(b"sample", name),
            minimum_subject_count=Policy().minimum_subject_count,
            reports_metrics=False,
            device="cpu",
        )
        inputs = LocalRound(
            round_number=record.cycle_index + 1,
            base=record.base,
            base_model_hash="",
            directive=directive,
            subspace=Subspace(),
            is_masked=True,
        )
        return (trainer.train_round(inputs).coefficients / ranges).astype(np.float32)

    noise_free = replace(directive, encoder_noise_variances={})
    deltas = [train_site("shadow", test.select_rows(np.r_[row, negatives]), noise_free) for row in candidates]
    deltas += [train_site(site_id, sites[site_id].training, directive) for site_id in probes]
    unit, generator = _RANGE_FACTOR * np.std(deltas[len(candidates) :]), np.random.default_rng(0)
    residues = [
        append_checksum(
            encode_rotated(delta / unit, sign_seed=bytes(32), dtype=np.dtype("<u2"), generator=generator)
        )
        for delta in deltas
    ]
    aurocs = defaultdict(float)
    for inspection, draw_index in itertools.product(("exact", "follow_up"), range(_DRAW_COUNT)):
        digest = derive_key(b"draw", str(draw_index)).hex()
        samples = [
            center_residues(draw_sample(ENCODER_SEGMENT, item, digest, inspection)) for item in residues
        ]
        scores = _score_samples(*np.split(np.array(samples), [len(candidates)]))
        others, members = np.split(scores, [_NON_MEMBER_COUNT], axis=1)
        for name, shift in ((inspection, 0), (f"{inspection} control", 1)):
            aurocs[name] += (
                others < np.roll(members, shift, axis=1).diagonal()[:, None]
            ).mean() / _DRAW_COUNT
    return aurocs


def _score_samples(shadows: np.ndarray, updates: np.ndarray) -> np.ndarray:
    """Return the cosine of each update and each shadow, after centering and whitening both."""
    shadows, updates = shadows - shadows.mean(0), updates - updates.mean(0)
    covariance = np.cov(updates.T)
    covariance += covariance.diagonal().mean() * np.eye(len(covariance))
    weights = np.linalg.solve(covariance, shadows.T)
    return updates @ weights / np.sqrt((weights * shadows.T).sum(0))
