"""The generative model of subjects and their events.

A subject has latent levels and latent trends. A measurement is a noisy mixture of the levels, plus
the trends times a function of time, plus the site's assay error.
"""

import math
from dataclasses import dataclass

import numpy as np
import polars as pl
from numpy.typing import NDArray

from mtfed.data.store.facts import TIME_TYPE
from mtfed.simulation.synthetic.catalog import CODES, Variant
from mtfed.simulation.synthetic.diagnoses import DiagnosisModel

Matrix = NDArray[np.float64]

LEVEL_COUNT = 14
TREND_COUNT = 6
LATENT_COUNT = LEVEL_COUNT + TREND_COUNT

_STAY_HOURS = 48
_HISTORY_FRACTION = 0.25
_CLUSTER_COUNT = 8
_FIRST_PREDICTION_TIME = np.datetime64("2020-01-01", "us")
_EVENTS_PER_STAY = {"static": 1.0, "vital": 5.0, "lab": 2.6, "flag": 0.4}

_KINDS = np.array([code.kind for code in CODES])
_CENTERS = np.array([code.center for code in CODES])
_SPREADS = np.array([code.spread for code in CODES])
_IS_STATIC, _IS_LAB, _IS_FLAG = (np.isin(_KINDS, kind) for kind in ("static", "lab", "flag"))


@dataclass(frozen=True)
class Subjects:
    subject_ids: NDArray[np.int64]
    site_indexes: NDArray[np.int64]
    prediction_times: NDArray[np.datetime64]
    latents: Matrix
    """[subject_count, LATENT_COUNT]: the levels, then the trends. Level 0 drives informative sampling."""
    diagnoses: NDArray[np.bool_]
    """[subject_count, diagnosis code count]."""
    diagnosis_factors: Matrix
    """The result of `DiagnosisModel.compute_factors`. Both have no columns in a variant without diagnoses."""


def draw_orthonormal_columns(generator: np.random.Generator, row_count: int, column_count: int) -> Matrix:
    columns, triangle = np.linalg.qr(generator.normal(size=(row_count, column_count)))
    return np.asarray(columns * np.sign(np.diag(triangle)))


class Population:
    def __init__(self, variant: Variant, site_count: int, generator: np.random.Generator) -> None:
        self._variant = variant
        self._level_loadings = _draw_loadings(generator, LEVEL_COUNT, np.ones(len(CODES), bool))
        self._trend_loadings = _draw_loadings(generator, TREND_COUNT, ~_IS_STATIC & ~_IS_FLAG)
        self._cluster_centers = generator.normal(0, 0.6, (_CLUSTER_COUNT, LATENT_COUNT))
        self._cluster_weights = generator.dirichlet(np.ones(_CLUSTER_COUNT), site_count).cumsum(axis=1)
        self._case_mixes = generator.normal(0, variant.case_mix_shift, (site_count, LATENT_COUNT))
        shape = (site_count, len(CODES))
        self._assay_offsets = generator.normal(0, variant.assay_offset, shape)
        self._assay_gains = generator.lognormal(0, variant.assay_gain, shape)
        is_recorded = ~_IS_LAB | (generator.random(shape) >= variant.missing_lab_fraction)
        base_rates = variant.measurement_rate * np.array([_EVENTS_PER_STAY[code.kind] for code in CODES])
        self._event_rates = base_rates * generator.lognormal(0, 0.25, shape) * is_recorded
        self._diagnoses = (
            DiagnosisModel(variant.diagnoses, site_count, LATENT_COUNT, generator)
            if variant.diagnoses
            else None
        )

    def draw_subjects(
        self, generator: np.random.Generator, site_indexes: NDArray[np.int64], first_subject_id: int
    ) -> Subjects:
        count = len(site_indexes)
        latents = generator.normal(size=(count, LATENT_COUNT))
        if self._variant.latent == "mixture":
            clusters = (generator.random((count, 1)) > self._cluster_weights[site_indexes, :-1]).sum(axis=1)
            latents = 0.8 * latents + self._cluster_centers[clusters]
        elif self._variant.latent == "student":
            latents *= np.sqrt(6 / generator.chisquare(8, latents.shape))
        minutes = generator.integers(5 * 365 * 24 * 60, size=count).astype("timedelta64[m]")
        latents = (latents + self._case_mixes[site_indexes]) / np.hypot(1, self._variant.case_mix_shift)
        diagnoses, diagnosis_factors = np.zeros((count, 0), bool), np.zeros((count, 0))
        if self._diagnoses:
            diagnoses = self._diagnoses.draw_diagnoses(generator, site_indexes, latents)
            diagnosis_factors = self._diagnoses.compute_factors(diagnoses)
        return Subjects(
            subject_ids=first_subject_id + np.arange(count),
            site_indexes=site_indexes,
            prediction_times=_FIRST_PREDICTION_TIME + minutes,
            latents=latents,
            diagnoses=diagnoses,
            diagnosis_factors=diagnosis_factors,
        )

    def draw_events(self, generator: np.random.Generator, subjects: Subjects) -> pl.DataFrame:
        events = self._draw_measurements(generator, subjects)
        if self._diagnoses is None:
            return events
        diagnoses = self._diagnoses.draw_events(
            generator, subjects.diagnoses, subjects.subject_ids, subjects.prediction_times
        )
        return pl.concat([events, diagnoses], how="diagonal")

    def _draw_measurements(self, generator: np.random.Generator, subjects: Subjects) -> pl.DataFrame:
        variant = self._variant
        levels = subjects.latents[:, :LEVEL_COUNT] @ self._level_loadings.T
        trends = subjects.latents[:, LEVEL_COUNT:] @ self._trend_loadings.T
        log_rates = np.where(_IS_FLAG, levels, variant.informative_sampling * subjects.latents[:, :1])
        counts = generator.poisson(
            self._event_rates[subjects.site_indexes] * np.exp(np.minimum(log_rates, 2))
        )
        counts[:, _IS_STATIC] = 1
        rows, codes = np.divmod(np.repeat(np.arange(counts.size), counts.ravel()), len(CODES))
        event_count, sites = len(rows), subjects.site_indexes[rows]

        hours = generator.uniform(0, _STAY_HOURS, event_count)
        if variant.history_days:
            exponents = generator.random(event_count)
            history_hours = _STAY_HOURS * (24 * variant.history_days / _STAY_HOURS) ** exponents
            hours = np.where(generator.random(event_count) < _HISTORY_FRACTION, history_hours, hours)

        scores = 0.8 * levels[rows, codes] + 0.6 * trends[rows, codes] * self._compute_trajectory(hours)
        if variant.is_saturating:
            scores = 1.6 * np.tanh(scores / 1.3)
        scores += (
            generator.normal(0, variant.measurement_noise, event_count) * np.where(_IS_STATIC, 0.5, 1)[codes]
        )
        scores = scores * self._assay_gains[sites, codes] + self._assay_offsets[sites, codes]
        deviations = _SPREADS[codes] * scores
        values = np.where(_IS_LAB[codes], _CENTERS[codes] * np.exp(deviations), _CENTERS[codes] + deviations)
        if variant.outlier_fraction:
            values *= np.where(generator.random(event_count) < variant.outlier_fraction, 10, 1)
        times = subjects.prediction_times[rows] - (hours * 60).astype("timedelta64[m]")
        return pl.DataFrame(
            {
                "subject_id": subjects.subject_ids[rows],
                "time": pl.Series(
                    np.where(_IS_STATIC[codes], np.datetime64("NaT", "us"), times), dtype=TIME_TYPE
                ),
                "code": pl.Series([code.name for code in CODES]).gather(codes),
                "numeric_value": pl.Series(
                    np.where(_IS_FLAG[codes], np.nan, values.round(3)).astype(np.float32), nan_to_null=True
                ),
            }
        )

    def _compute_trajectory(self, hours: Matrix) -> Matrix:
        """Return the trend's factor, with a variance near 1, at `hours` before the prediction time."""
        if self._variant.trajectory == "exponential":
            return 3.6 * np.exp(-hours / 14) - 1
        if self._variant.trajectory == "step":
            return np.where(hours < 20, 1.2, -0.85)
        return np.asarray(math.sqrt(3) * (1 - 2 * np.minimum(hours / _STAY_HOURS, 1)))


def _draw_loadings(generator: np.random.Generator, latent_count: int, is_loaded: NDArray[np.bool_]) -> Matrix:
    """Draw unit rows in which one latent dominates, so that several codes measure each latent."""
    loadings = generator.normal(0, 0.8 / np.sqrt(latent_count), (len(CODES), latent_count))
    codes = np.concatenate(
        [generator.permutation(np.flatnonzero(is_loaded & mask)) for mask in (~_IS_FLAG, _IS_FLAG)]
    )
    loadings[codes, np.arange(len(codes)) % latent_count] = generator.choice([-1, 1], len(codes))
    return np.asarray(loadings / np.linalg.norm(loadings, axis=1, keepdims=True) * is_loaded[:, None])
