"""The generative model of sparse diagnosis codes and of their effect on the risk scores.

Disjoint groups of codes raise the shared factors, each unrelated task and the rare task. The other codes
have no effect. The codes of a single task are independent of the latents, so no other input reveals them.
"""

import numpy as np
import polars as pl
from numpy.typing import NDArray

from mtfed.data.store.facts import TIME_TYPE
from mtfed.simulation.synthetic.catalog import SHARED_FACTORS, TASKS, Diagnoses

_MAXIMUM_FREQUENCY = 0.25
_ZIPF_OFFSET = 2
_SHARED_GROUP_SIZE = 16
_UNRELATED_GROUP_SIZE = 6
_RARE_GROUP_SIZE = 16
_EXCLUSIVE_RANKS = np.arange(10, 70)
"""The frequency ranks from which the codes of single tasks are drawn."""
_LATENT_EFFECT = 0.5
_SITE_FREQUENCY_SIGMA = 0.4
_CLUSTER_COUNT = 12
_MINIMUM_AGE_HOURS, _MAXIMUM_AGE_HOURS = 48, 3 * 365 * 24


class DiagnosisModel:
    def __init__(
        self, settings: Diagnoses, site_count: int, latent_count: int, generator: np.random.Generator
    ) -> None:
        self._settings = settings
        code_count = settings.code_count
        self._factor_indexes = _assign_factors(generator, code_count)
        self._effects = generator.uniform(0.5, 1.5, code_count)
        is_shared = self._factor_indexes < len(SHARED_FACTORS)
        loadings = generator.normal(0, _LATENT_EFFECT / np.sqrt(latent_count), (latent_count, code_count))
        clusters = np.eye(_CLUSTER_COUNT)[:, generator.integers(_CLUSTER_COUNT, size=code_count)]
        self._loadings = np.vstack([loadings, settings.cluster_effect * clusters]) * is_shared
        frequencies = (
            _MAXIMUM_FREQUENCY / (1 + np.arange(code_count) / _ZIPF_OFFSET) ** settings.zipf_exponent
        )
        variances = (self._loadings**2).sum(axis=0) + _SITE_FREQUENCY_SIGMA**2
        site_offsets = generator.normal(0, _SITE_FREQUENCY_SIGMA, (site_count, code_count))
        self._log_frequencies = np.log(frequencies) + site_offsets - variances / 2

    def draw_diagnoses(
        self, generator: np.random.Generator, site_indexes: NDArray[np.int64], latents: NDArray[np.float64]
    ) -> NDArray[np.bool_]:
        """Return [subject_count, code_count] indicators."""
        inputs = np.hstack([latents, generator.normal(size=(len(latents), _CLUSTER_COUNT))])
        probabilities = np.exp(self._log_frequencies[site_indexes] + inputs @ self._loadings)
        return np.asarray(generator.random(probabilities.shape) < probabilities)

    def compute_factors(self, diagnoses: NDArray[np.bool_]) -> NDArray[np.float64]:
        """Return the unscaled effect on each shared factor, and then on each task's own factor."""
        reduction = np.maximum if self._settings.combination == "maximum" else np.add
        groups = (self._factor_indexes == index for index in range(len(SHARED_FACTORS) + len(TASKS)))
        return np.column_stack(
            [
                reduction.reduce(diagnoses[:, group] * self._effects[group], axis=1, initial=0)
                for group in groups
            ]
        )

    def draw_events(
        self,
        generator: np.random.Generator,
        diagnoses: NDArray[np.bool_],
        subject_ids: NDArray[np.int64],
        prediction_times: NDArray[np.datetime64],
    ) -> pl.DataFrame:
        """Return events without a value, all of which precede the stay."""
        rows, codes = np.nonzero(diagnoses)
        is_recorded = generator.random(len(rows)) < self._settings.recorded_fraction
        counts = is_recorded * (1 + generator.poisson(self._settings.repeat_rate, len(rows)))
        rows, codes = np.repeat(rows, counts), np.repeat(codes, counts)
        hours = np.exp(generator.uniform(np.log(_MINIMUM_AGE_HOURS), np.log(_MAXIMUM_AGE_HOURS), len(rows)))
        return pl.DataFrame(
            {
                "subject_id": subject_ids[rows],
                "time": pl.Series(prediction_times[rows] - hours.astype("timedelta64[h]"), dtype=TIME_TYPE),
                "code": pl.Series(self._settings.list_codes()).gather(codes),
            }
        )


def _assign_factors(generator: np.random.Generator, code_count: int) -> NDArray[np.int64]:
    """Return each code's factor index, which is -1 for a code without an effect."""
    factor_indexes = np.full(code_count, -1)
    group_sizes = {"rare": _RARE_GROUP_SIZE, "unrelated": _UNRELATED_GROUP_SIZE}
    task_indexes = np.repeat(np.arange(len(TASKS)), [group_sizes.get(task.group, 0) for task in TASKS])
    codes = generator.choice(_EXCLUSIVE_RANKS, len(task_indexes), replace=False)
    factor_indexes[codes] = len(SHARED_FACTORS) + task_indexes
    shared_indexes = np.repeat(np.arange(len(SHARED_FACTORS)), _SHARED_GROUP_SIZE)
    codes = generator.choice(np.flatnonzero(factor_indexes < 0), len(shared_indexes), replace=False)
    factor_indexes[codes] = shared_indexes
    return factor_indexes
