"""The test results of a federation, and of the pooled linear models that it is compared with."""

import contextlib
from collections.abc import Sequence

import numpy as np
from scipy.special import expit
from sklearn.linear_model import LogisticRegression, Ridge
from sklearn.metrics import roc_auc_score

from benchmarks.quality.cohort import Cohort
from benchmarks.quality.scoring import standardize_labels
from mtfed.data.dataset import Dataset
from mtfed.data.features import LOG_COUNT, MEAN
from mtfed.protocol.errors import RoundRefusedError
from mtfed.protocol.learning import TaskSettings
from mtfed.simulation.in_process import InProcessFederation

HeadResult = dict[str, float]
_MAXIMUM_ROUND_COUNT = 80
_PENALTY_FACTORS = (3000, 300, 30, 6, 1.5, 0.3, 0.03)


def measure_head(task: TaskSettings, outputs: np.ndarray, labels: np.ndarray) -> HeadResult:
    """`skill` is the fraction of the squared error of the test set's mean that the head removes.

    `calibration_loss` is the skill that a scale and a bias would gain if they were fitted to the test set.
    """
    is_labelled = ~np.isnan(labels)
    outputs, targets = outputs[is_labelled].astype(float), standardize_labels(labels[is_labelled], task)
    means, column = outputs, outputs[:, None]
    if task.type == "binary":
        means = expit(outputs)
        refitted = LogisticRegression(C=100).fit(column, targets).predict_proba(column)[:, 1]
    else:
        refitted = Ridge(1e-3).fit(column, targets).predict(column)
    skill, refitted_skill = (
        1 - np.mean((values - targets) ** 2) / targets.var() for values in (means, refitted)
    )
    return {
        "skill": float(skill),
        "score": float(roc_auc_score(targets, outputs) if task.type == "binary" else skill),
        "calibration_loss": float(refitted_skill - skill),
    }


def run_cycle(federation: InProcessFederation, *, absent_fraction: float) -> int:
    """Run rounds until one has converged heads and no new ones, and return the number of rounds before it."""
    generator = np.random.default_rng([federation.definition.seed, federation.manifest.version])
    has_trained = False
    for round_count in range(_MAXIMUM_ROUND_COUNT):
        absent_sites = {
            site_id for site_id in federation.label_counts if generator.random() < absent_fraction
        }
        with contextlib.suppress(RoundRefusedError):
            federation.run_round(absent_sites=absent_sites)
            has_ended = federation.state.cycle.has_ended
            if has_ended and has_trained:
                return round_count
            has_trained |= not has_ended
    return _MAXIMUM_ROUND_COUNT


def measure_federation(cohort: Cohort, *, absent_fraction: float) -> dict[str, HeadResult]:
    """Return the result of each task that has a head after one cycle with the default settings and policy."""
    federation = InProcessFederation(
        cohort.definition, cohort.initial_model, settings=cohort.settings, datasets=cohort.sites
    )
    if not any(federation.label_counts.values()):
        return {}
    round_count = run_cycle(federation, absent_fraction=absent_fraction)
    return {
        name: measure_head(cohort.settings.tasks[name], outputs, cohort.test.labels[name])
        | {"round_count": round_count}
        for name, outputs in cohort.compute_outputs(federation.model).items()
    }


def measure_linear_models(cohort: Cohort, *, includes_validation: bool) -> dict[str, HeadResult]:
    """Fit each task to the pooled rows of a random configuration, at the best penalty for the test set."""
    parts = [site.training for site in cohort.sites.values()]
    parts += [site.validation for site in cohort.sites.values() if includes_validation]
    inputs, test_inputs, results = _select_inputs(parts), _select_inputs([cohort.test]), {}
    for name, task in cohort.settings.tasks.items():
        labels, candidates = np.concatenate([part.labels[name] for part in parts]), []
        for penalty in inputs.var(0).sum() * np.array(_PENALTY_FACTORS):
            model = LogisticRegression(C=1 / penalty) if task.type == "binary" else Ridge(penalty)
            model.fit(inputs, labels)
            outputs = test_inputs @ model.coef_.ravel() + model.intercept_
            candidates.append(measure_head(task, outputs, cohort.test.labels[name]))
        results[name] = max(candidates, key=lambda result: result["skill"])
    return results


def _select_inputs(parts: Sequence[Dataset]) -> np.ndarray:
    """Return each code's value and a multiple of its presence. The other channels only repeat those two."""
    return np.concatenate(
        [np.c_[part.features[..., MEAN], 0.35 * part.features[..., LOG_COUNT]] for part in parts]
    )
