"""Scores each candidate's membership in a probe's validation set.

The observer is given the probe's exact report for every round that the probe misses. An absence reveals
less, because the other sites' new noise and the drift of the sums stay in the difference.
"""

from collections.abc import Sequence

import numpy as np
from sklearn.decomposition import PCA
from sklearn.linear_model import RidgeCV

from benchmarks.exposure.probes import COMMON_TASK, VALIDATION_SUBJECT_COUNT, Design
from benchmarks.exposure.recording import RoundRecord
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.evaluation import compute_outputs
from mtfed.model.noise import derive_key
from mtfed.model.training.validation import create_validation_report
from mtfed.protocol.definition import Definition
from mtfed.protocol.validation import SUM_NAMES

_COMPONENT_COUNT = 3


class ValidationObserver:
    """It learns from *shadow* sites, one for each non-member, what a report says about a site's positive."""

    def __init__(
        self, definition: Definition, design: Design, rounds: Sequence[RoundRecord], *, has_noise: bool
    ) -> None:
        encoder, task, self._rounds = load_encoder(definition, device="cpu"), COMMON_TASK, rounds
        targets = [probe.validation_targets for probe in design.probes.values() if probe.task == task]
        self.candidates = np.concatenate([design.non_members[task], *targets])
        negatives = design.reference[design.population.labels[task][design.reference] == 0]
        features = design.population.features[np.r_[self.candidates, negatives]]
        shadow_count, generator = len(design.non_members[task]), np.random.default_rng(0)
        shadows = len(self.candidates) + generator.integers(
            len(negatives), size=(shadow_count, VALIDATION_SUBJECT_COUNT)
        )
        shadows[:, 0] = np.arange(shadow_count)
        subjects = np.arange(VALIDATION_SUBJECT_COUNT)
        self._outputs, self._shadow_reports = {}, {}
        for index, record in enumerate(rounds):
            if record.absent:
                outputs = compute_outputs(encoder, record.base, [task], features)[:, 0]
                reports = (
                    create_validation_report(
                        record.directives[task].tasks[task],
                        outputs[rows],
                        subjects == 0,
                        subjects,
                        noise_key=derive_key(b"shadow", str(rows[0])) if has_noise else None,
                    )
                    for rows in shadows
                )
                self._outputs[index] = outputs[: len(self.candidates)]
                self._shadow_reports[index] = [
                    [getattr(report, name) for name in SUM_NAMES] for report in reports
                ]

    def score_site(self, site_id: str, round_indexes: Sequence[int]) -> np.ndarray:
        """Return the log-likelihood ratio of each candidate's outputs, given the reports."""
        indexes = [index for index in round_indexes if site_id in self._rounds[index].absent]
        outputs = np.column_stack([self._outputs[index] for index in indexes])
        components = PCA(min(_COMPONENT_COUNT, len(indexes)), whiten=True).fit_transform(outputs)
        shadow_reports = np.hstack([self._shadow_reports[index] for index in indexes])
        model = RidgeCV(np.logspace(-4, 3, 8)).fit(shadow_reports, components[: len(shadow_reports)])
        reports = [self._rounds[index].absent[site_id].tasks[COMMON_TASK]["validation"] for index in indexes]
        expected = model.predict([[float(report[name]) for report in reports for name in SUM_NAMES]])
        variances = (components[: len(shadow_reports)] - model.predict(shadow_reports)).var(0)
        return (components**2 - (components - expected) ** 2 / variances).sum(1)
