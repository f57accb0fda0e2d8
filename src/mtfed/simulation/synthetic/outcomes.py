"""The generative model of labels.

A task's risk score mixes the shared factors with a factor of its own. Each factor has a linear part,
along its own direction of the latent space. The shared factors, and the own factors of the rare and
unrelated tasks, add a nonlinear function of a level and a trend, or of two levels. In a variant with
diagnoses, each factor also has a part that depends on them, and the rare task has only that part.
"""

import numpy as np

from mtfed.simulation.synthetic.catalog import SHARED_FACTORS, TASKS, Variant
from mtfed.simulation.synthetic.population import (
    LATENT_COUNT,
    LEVEL_COUNT,
    TREND_COUNT,
    Matrix,
    Subjects,
    draw_orthonormal_columns,
)

_RARE_DIAGNOSIS_SCALE = 0.6
_REGRESSION_SIGNAL = 0.42
_REGRESSION_NOISE = 0.18
_HIDDEN_UNIT_COUNT = 3
_FACTOR_COUNT = len(SHARED_FACTORS) + len(TASKS)
_IS_BINARY = np.array([task.type == "binary" for task in TASKS])
_IS_RARE = np.array([task.group == "rare" for task in TASKS])


class OutcomeModel:
    def __init__(
        self, variant: Variant, site_count: int, generator: np.random.Generator, reference: Subjects
    ) -> None:
        """Draw the model, and calibrate its scales and prevalences on `reference`."""
        self._variant = variant
        self._centers = np.array([task.center for task in variant.tasks])
        self._directions = draw_orthonormal_columns(generator, LATENT_COUNT, _FACTOR_COUNT)
        self._task_loadings = _draw_task_loadings(variant, generator)
        has_nonlinear_part = [True] * len(SHARED_FACTORS) + [
            task.group in ("rare", "unrelated") for task in TASKS
        ]
        self._nonlinear_factors = np.flatnonzero(has_nonlinear_part)
        count = len(self._nonlinear_factors)
        levels = generator.permutation(LEVEL_COUNT)
        trends = LEVEL_COUNT + generator.permutation(TREND_COUNT)
        self._first_inputs = levels[:count]
        # The rare task is the last factor with a nonlinear part, so its second input is a trend.
        self._second_inputs = np.concatenate([levels[count:], trends[: 2 * count - LEVEL_COUNT]])
        self._hidden_weights = generator.normal(size=(3, _HIDDEN_UNIT_COUNT, 1, count))
        self._site_intercepts = generator.normal(0, variant.prevalence_shift, (site_count, len(TASKS)))

        # Subtracting the linear fit keeps unrelated tasks uncorrelated, whatever the nonlinearity.
        inputs = _append_constant(reference.latents)
        terms = self._compute_nonlinear_terms(reference.latents)
        self._linear_fit = np.linalg.lstsq(inputs, terms, rcond=None)[0]
        self._term_scales = (terms - inputs @ self._linear_fit).std(axis=0)
        factors = self._compute_factors(reference.latents)
        self._factor_means = factors.mean(axis=0)
        eigenvalues, eigenvectors = np.linalg.eigh(np.cov(factors.T))
        self._whitening = eigenvectors / np.sqrt(eigenvalues) @ eigenvectors.T
        self._correlations = self._task_loadings @ self._task_loadings.T
        if variant.diagnoses:
            effects = reference.diagnosis_factors @ self._task_loadings.T
            self._effect_means, self._effect_scales = effects.mean(axis=0), effects.std(axis=0)
            self._correlations = np.asarray(np.corrcoef(self.compute_scores(reference).T))
        noisy_logits = self._variant.logit_scale * self.compute_scores(reference)
        noisy_logits += generator.logistic(size=noisy_logits.shape)
        prevalences = np.where(_IS_BINARY, self._centers, 0.5)
        self._thresholds = np.diag(np.quantile(noisy_logits, 1 - prevalences, axis=0))

    def get_correlations(self) -> Matrix:
        """Return the correlation matrix of the risk scores, in the order of `TASKS`."""
        return self._correlations

    def compute_scores(self, subjects: Subjects) -> Matrix:
        """Return [subject_count, task_count] noise-free risk scores with a variance of at most about 1."""
        factors = (self._compute_factors(subjects.latents) - self._factor_means) @ self._whitening
        scores = factors @ self._task_loadings.T
        if diagnoses := self._variant.diagnoses:
            effects = subjects.diagnosis_factors @ self._task_loadings.T
            effects = (effects - self._effect_means) / self._effect_scales
            scores = (
                np.sqrt(1 - diagnoses.signal_fraction) * scores + np.sqrt(diagnoses.signal_fraction) * effects
            )
            scores = np.where(_IS_RARE, _RARE_DIAGNOSIS_SCALE * effects, scores)
        return np.asarray(scores)

    def draw_labels(self, generator: np.random.Generator, subjects: Subjects, *, is_noisy: bool) -> Matrix:
        scores = (
            self.compute_scores(subjects)
            + self._site_intercepts[subjects.site_indexes] / self._variant.logit_scale
        )
        is_positive = (
            self._variant.logit_scale * scores + generator.logistic(size=scores.shape) > self._thresholds
        )
        exponents = _REGRESSION_SIGNAL * np.clip(scores, -3, 3) + generator.normal(
            0, _REGRESSION_NOISE, scores.shape
        )
        labels = np.where(_IS_BINARY, is_positive, (self._centers * np.exp(exponents)).round(2))
        if is_noisy:
            is_replaced = generator.random(labels.shape) < self._variant.label_noise
            labels = np.where(is_replaced, generator.permuted(labels, axis=0), labels)
        return labels

    def _compute_factors(self, latents: Matrix) -> Matrix:
        factors = latents @ self._directions
        terms = self._compute_nonlinear_terms(latents) - _append_constant(latents) @ self._linear_fit
        fraction = self._variant.nonlinear_fraction
        factors[:, self._nonlinear_factors] *= np.sqrt(1 - fraction)
        factors[:, self._nonlinear_factors] += np.sqrt(fraction) * terms / self._term_scales
        return factors

    def _compute_nonlinear_terms(self, latents: Matrix) -> Matrix:
        first, second = latents[:, self._first_inputs], latents[:, self._second_inputs]
        match self._variant.nonlinearity:
            case "product":
                terms = np.tanh(first / 1.5) * np.tanh(second / 1.5)
            case "threshold":
                terms = np.maximum(np.minimum(first, second), 0)
            case "magnitude":
                terms = np.abs(first) + np.abs(second)
            case "network":
                first_weights, second_weights, biases = self._hidden_weights
                activations = np.maximum(first_weights * first + second_weights * second + biases / 2, 0)
                terms = activations.sum(axis=0)
        return np.asarray(terms)


def _append_constant(latents: Matrix) -> Matrix:
    return np.column_stack([latents, np.ones(len(latents))])


def _draw_task_loadings(variant: Variant, generator: np.random.Generator) -> Matrix:
    """Return unit rows, one per task, over the shared factors and then each task's own factor."""
    shared = np.array([task.loadings for task in variant.tasks], np.float64)
    shared = np.sign(shared) * np.abs(shared + generator.normal(0, variant.loading_noise, shared.shape))
    shared /= np.maximum(np.linalg.norm(shared, axis=1, keepdims=True), 1e-9)
    own_fractions = np.array([task.own_fraction for task in variant.tasks])
    return np.hstack([shared * np.sqrt(1 - own_fractions)[:, None], np.diag(np.sqrt(own_fractions))])
